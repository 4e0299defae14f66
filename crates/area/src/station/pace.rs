//! When a summary's threads may work: in their turn, at a drill's pace, and until it is abandoned.

use std::cell::Cell;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use summariser::Error;

use super::lock;
use crate::turns::{Claim, Urgency};

/// How long a summary works between looks at the board.
const STRETCH: Duration = Duration::from_millis(10);
/// How soon a slowed summary notices a new factor, or that it is abandoned.
const NAP: Duration = Duration::from_millis(50);

thread_local! {
    /// When this thread last went back to work, and its processor time by then.
    static RESUMED: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

/// Unlike the wall clock, it leaves out pauses and waits for other threads.
fn processor_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().unwrap_or_default()
}

pub struct Pace<'a> {
    /// Until then the input is likely to change again.
    restless_until: Instant,
    is_abandoned: &'a (dyn Fn() -> bool + Sync),
    state: Mutex<State>,
}

struct State {
    claim: Claim,
    urgency: Urgency,
    slowness: Slowness,
}

impl<'a> Pace<'a> {
    pub fn new(
        claim: Claim,
        restless_until: Instant,
        slow_file: Option<PathBuf>,
        is_abandoned: &'a (dyn Fn() -> bool + Sync),
    ) -> Self {
        let state = State {
            claim,
            urgency: Urgency::FirstSummary,
            slowness: Slowness::new(slow_file),
        };
        Self {
            restless_until,
            is_abandoned,
            state: Mutex::new(state),
        }
    }

    /// Lets every area that has no summary yet go first.
    pub fn refine(&self) -> Result<(), Error> {
        lock(&self.state).urgency = Urgency::Refinement;
        self.await_turn()
    }

    /// Blocks until this thread may work again.
    pub fn await_turn(&self) -> Result<(), Error> {
        let before = RESUMED.get().map_or(Duration::ZERO, |(_, time)| time);
        let (stopped, worked) = (Instant::now(), processor_time() - before);
        loop {
            if (self.is_abandoned)() {
                return Err(Error::Cancelled);
            }
            let Some(wait) = self.next_wait(worked, stopped) else {
                RESUMED.set(Some((Instant::now(), processor_time())));
                return Ok(());
            };
            std::thread::sleep(wait);
        }
    }

    fn next_wait(&self, worked: Duration, stopped: Instant) -> Option<Duration> {
        let mut state = lock(&self.state);
        let owed = worked.mul_f64(state.slowness.factor() - 1.0);
        if owed > stopped.elapsed() {
            state.claim.stand_aside();
            return Some(owed.saturating_sub(stopped.elapsed()).min(NAP));
        }
        let urgency = match Instant::now() < self.restless_until {
            true => Urgency::Speculation,
            false => state.urgency,
        };
        state.claim.renew(urgency)
    }
}

impl summariser::Progress for Pace<'_> {
    fn step(&self, _: usize, _: usize) -> ControlFlow<()> {
        let may_go_on = RESUMED.get().is_some_and(|(at, _)| at.elapsed() < STRETCH);
        match may_go_on || self.await_turn().is_ok() {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        }
    }
}

/// How many times longer a drill's `slow` event makes the work take.
struct Slowness {
    file: Option<PathBuf>,
    last_read: Option<(Instant, f64)>,
}

impl Slowness {
    fn new(file: Option<PathBuf>) -> Self {
        Self {
            file,
            last_read: None,
        }
    }

    fn factor(&mut self) -> f64 {
        let Some(file) = &self.file else { return 1.0 };
        self.last_read.take_if(|(at, _)| at.elapsed() > 5 * NAP);
        let read = || {
            let text = std::fs::read_to_string(file).unwrap_or_default();
            let factor = text.trim().parse().ok();
            let factor = factor.filter(|factor| (1.0..1e6).contains(factor));
            (Instant::now(), factor.unwrap_or(1.0))
        };
        self.last_read.get_or_insert_with(read).1
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;
    use crate::turns::Board;

    const LARGE: usize = 1_000_000;
    const HOUR: Duration = Duration::from_hours(1);

    /// Whether a small area could refine now.
    fn has_room(board: &Board) -> bool {
        board.claim(0).renew(Urgency::Refinement).is_none()
    }

    #[test]
    fn a_slowed_summary_sleeps_off_its_work_and_leaves_its_core_to_others() {
        let folder = tempfile::tempdir().unwrap();
        let (board, file) = (Board::in_folder(&folder, 1), folder.path().join("slow"));
        std::fs::write(&file, "10").unwrap();
        let pace = Pace::new(board.claim(LARGE), Instant::now(), Some(file), &|| false);
        pace.await_turn().unwrap();
        assert_eq!(pace.next_wait(HOUR, Instant::now()), Some(NAP));
        assert!(has_room(&board));
    }

    #[test]
    fn restless_input_gives_way_even_to_refinement() {
        let folder = tempfile::tempdir().unwrap();
        let board = Board::in_folder(&folder, 1);
        let pace = Pace::new(board.claim(LARGE), Instant::now() + HOUR, None, &|| false);
        pace.await_turn().unwrap();
        assert!(has_room(&board));
    }

    #[test]
    fn a_summary_can_be_abandoned_while_it_sleeps() {
        let folder = tempfile::tempdir().unwrap();
        let (board, file) = (Board::in_folder(&folder, 1), folder.path().join("slow"));
        std::fs::write(&file, "999999").unwrap();
        let asked = AtomicUsize::new(0);
        let is_abandoned = || asked.fetch_add(1, Relaxed) == 2;
        let pace = Pace::new(board.claim(0), Instant::now(), Some(file), &is_abandoned);
        while processor_time() < STRETCH {}
        assert_eq!(pace.await_turn(), Err(Error::Cancelled));
    }
}
