//! When a summary's threads may work: each in its turn, and until the summary is abandoned.

use std::cell::RefCell;
use std::ops::ControlFlow;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use summariser::{COLD_START, Error};

use super::lock;
use crate::turns::{Claim, Urgency};

/// How long a thread works between looks at the board.
const STRETCH: Duration = Duration::from_millis(10);
/// A summary keeps to one thread until it has had a core this long, which shows its pace.
const SPREAD_AFTER: Duration = Duration::from_millis(200);
/// Only one that would take longer than this spreads. Each further thread needs as much memory again,
/// and starts cold.
const SLOW_RUN: Duration = Duration::from_secs(2);

thread_local! {
    /// A summary's threads end with it, and that gives up their places.
    static TURN: RefCell<Option<Turn>> = const { RefCell::new(None) };
}

struct Turn {
    claim: Claim,
    /// When it last went back to work.
    resumed: Option<Instant>,
    /// Whether this thread makes the coarse summary.
    is_coarse: bool,
}

/// How things stood when a summary first asked for another core, and when it may next have one.
struct Spread {
    began: Instant,
    waited: Duration,
    open: usize,
    is_slow: bool,
    next: Instant,
}

pub struct Pace<'a> {
    /// Each thread's place is just behind this one.
    place: Claim,
    threads: AtomicUsize,
    /// Until then the input is likely to change again.
    restless_until: Instant,
    is_abandoned: &'a (dyn Fn() -> bool + Sync),
    /// Whether it takes idle cores.
    may_spread: bool,
    spread: Mutex<Option<Spread>>,
    /// How many threads wait for a core, and how long the others did.
    naps: Mutex<(usize, Duration)>,
    is_refining: AtomicBool,
    is_over: AtomicBool,
    periods_left: AtomicUsize,
}

impl<'a> Pace<'a> {
    pub fn new(
        place: Claim,
        restless_until: Instant,
        is_abandoned: &'a (dyn Fn() -> bool + Sync),
    ) -> Self {
        Self {
            place,
            threads: 0.into(),
            restless_until,
            is_abandoned,
            may_spread: false,
            spread: Mutex::default(),
            naps: Mutex::default(),
            is_refining: false.into(),
            is_over: false.into(),
            periods_left: usize::MAX.into(),
        }
    }

    pub fn spreading(self, may_spread: bool) -> Self {
        Self { may_spread, ..self }
    }

    pub fn periods_left(&self) -> usize {
        self.periods_left.load(Relaxed)
    }

    /// Makes the coarse summary on this thread. From now on, the full one lets every area that has
    /// no summary go first.
    pub fn coarsely<T>(&self, work: impl FnOnce() -> T) -> T {
        self.is_refining.store(true, Relaxed);
        self.with_turn(|turn| turn.is_coarse = true);
        let done = work();
        self.with_turn(|turn| (turn.is_coarse, turn.resumed) = (false, None));
        done
    }

    /// Ends whatever work is left.
    pub fn end(&self) {
        self.is_over.store(true, Relaxed);
    }

    /// Blocks until this thread may work again.
    pub fn await_turn(&self) -> Result<(), Error> {
        self.with_turn(|turn| {
            while !self.is_over.load(Relaxed) {
                if turn.resumed.is_some_and(|at| at.elapsed() < STRETCH) {
                    return Ok(());
                }
                if (self.is_abandoned)() {
                    break;
                }
                match turn.claim.renew(self.urgency(turn.is_coarse)) {
                    true => turn.resumed = Some(Instant::now()),
                    false => self.nap(&turn.claim),
                }
            }
            Err(Error::Cancelled)
        })
    }

    fn nap(&self, claim: &Claim) {
        let began = Instant::now();
        lock(&self.naps).0 += 1;
        claim.nap();
        let mut naps = lock(&self.naps);
        *naps = (naps.0 - 1, naps.1 + began.elapsed());
    }

    /// How long its threads have waited for a core, or `None` while one does.
    pub fn waited(&self) -> Option<Duration> {
        let (napping, waited) = *lock(&self.naps);
        (napping == 0).then_some(waited)
    }

    fn urgency(&self, is_coarse: bool) -> Urgency {
        match self.is_refining.load(Relaxed) && !is_coarse {
            _ if Instant::now() < self.restless_until => Urgency::Speculation,
            true => Urgency::Refinement,
            false => Urgency::FirstSummary,
        }
    }

    fn with_turn<T>(&self, work: impl FnOnce(&mut Turn) -> T) -> T {
        let new = || Turn {
            claim: self.place.behind(self.threads.fetch_add(1, Relaxed)),
            resumed: None,
            is_coarse: false,
        };
        TURN.with_borrow_mut(|turn| work(turn.get_or_insert_with(new)))
    }
}

impl summariser::Progress for Pace<'_> {
    fn step(&self, periods_done: usize, periods: usize) -> ControlFlow<()> {
        let left = periods.saturating_sub(periods_done);
        self.periods_left.store(left, Relaxed);
        match self.await_turn() {
            Ok(()) => ControlFlow::Continue(()),
            Err(_) => ControlFlow::Break(()),
        }
    }

    fn has_spare_core(&self) -> bool {
        let (now, waited, left) = (Instant::now(), lock(&self.naps).1, self.periods_left());
        let mut spread = lock(&self.spread);
        let spread = spread.get_or_insert(Spread {
            began: now,
            waited,
            open: left,
            is_slow: false,
            next: now,
        });
        let worked = (now - spread.began).saturating_sub(waited - spread.waited);
        // The first period costs as much as several others.
        let [all, done] =
            [spread.open, spread.open.saturating_sub(left)].map(|it| it as f64 + COLD_START as f64);
        spread.is_slow |=
            worked >= SPREAD_AFTER && worked.as_secs_f64() * all / done > SLOW_RUN.as_secs_f64();
        if !(self.may_spread && spread.is_slow) || now < spread.next.max(self.restless_until) {
            return false;
        }
        // By then a thread that starts now is on the board.
        spread.next = now + STRETCH;
        self.place.has_spare_core()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::turns::Board;

    const LARGE: usize = 1_000_000;
    const HOUR: Duration = Duration::from_hours(1);

    /// Whether a small area could work now.
    fn has_room(board: &Board, urgency: Urgency) -> bool {
        board.claim(0).renew(urgency)
    }

    #[test]
    fn restless_input_gives_way_even_to_refinement() {
        let folder = tempfile::tempdir().unwrap();
        let board = Board::in_folder(&folder, 1);
        let pace = Pace::new(board.claim(LARGE), Instant::now() + HOUR, &|| false);
        pace.await_turn().unwrap();
        assert!(has_room(&board, Urgency::Refinement));
    }

    #[test]
    fn an_area_with_a_coarse_summary_gives_way_to_one_with_none() {
        let folder = tempfile::tempdir().unwrap();
        let board = Board::in_folder(&folder, 1);
        let pace = Pace::new(board.claim(LARGE), Instant::now(), &|| false);
        pace.coarsely(|| assert_eq!(pace.urgency(true), Urgency::FirstSummary));
        pace.await_turn().unwrap();
        assert!(has_room(&board, Urgency::FirstSummary));
    }

    #[test]
    fn a_summary_spreads_only_to_a_core_that_nobody_wants() {
        use summariser::Progress;
        let folder = tempfile::tempdir().unwrap();
        let board = Board::in_folder(&folder, 2);
        let pace = Pace::new(board.claim(0), Instant::now(), &|| false).spreading(true);
        assert!(!pace.has_spare_core());
        std::thread::sleep(SPREAD_AFTER);
        pace.await_turn().unwrap();
        assert!(pace.has_spare_core());
        std::thread::sleep(STRETCH);
        pace.await_turn().unwrap();
        let mut other = board.claim(0);
        other.await_turn(Urgency::Speculation);
        assert!(!pace.has_spare_core());
    }

    #[test]
    fn a_quick_summary_keeps_to_one_thread() {
        use summariser::Progress;
        let folder = tempfile::tempdir().unwrap();
        let board = Board::in_folder(&folder, 2);
        let pace = Pace::new(board.claim(0), Instant::now(), &|| false).spreading(true);
        assert!(pace.step(0, 96).is_continue() && !pace.has_spare_core());
        // Half done after a fifth of a second.
        lock(&pace.spread).as_mut().unwrap().began = Instant::now() - SPREAD_AFTER;
        pace.periods_left.store(48, Relaxed);
        assert!(!pace.has_spare_core());
    }

    #[test]
    fn a_summary_can_be_abandoned_while_it_waits() {
        let folder = tempfile::tempdir().unwrap();
        let board = Board::in_folder(&folder, 1);
        let ahead = std::sync::Mutex::new(board.claim(LARGE));
        let asked = AtomicUsize::new(0);
        let is_abandoned = || {
            ahead.lock().unwrap().renew(Urgency::Verification);
            asked.fetch_add(1, Relaxed) == 2
        };
        let pace = Pace::new(board.claim(0), Instant::now(), &is_abandoned);
        assert_eq!(pace.await_turn(), Err(Error::Cancelled));
    }
}
