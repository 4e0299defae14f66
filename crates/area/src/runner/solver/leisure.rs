//! Work that nothing waits for. It has a core only while no summary or verification on the machine wants one.

use std::cell::{Cell, RefCell};
use std::ops::ControlFlow;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use dispatcher::Pause;
use station::Urgency;

use super::Solver;
use super::pace::STRETCH;

/// How long work waits after a rush. A machine's cores are also free while other machines end theirs, and while
/// the gate is solved. Work that starts then slows those, and the next schedule makes it useless.
#[derive(Clone, Copy)]
pub struct Patience {
    lull: Duration,
    /// A machine that is never without a rush gives it the gaps after so long.
    at_most: Duration,
}

impl Patience {
    pub const SHORT: Self = Self {
        lull: Duration::from_secs(2),
        at_most: Duration::from_secs(30),
    };
    /// For work that costs as much as a summary.
    pub const LONG: Self = Self {
        lull: Duration::from_mins(1),
        at_most: Duration::from_mins(2),
    };

    /// What is left of it for work that has been owed for a while.
    pub fn after(self, owed: Duration) -> Self {
        let at_most = self.at_most.saturating_sub(owed);
        Self { at_most, ..self }
    }

    fn waits_on(self, waited: Duration, lull: Duration, is_gate_closed: bool) -> bool {
        let needed = if is_gate_closed {
            self.at_most
        } else {
            self.lull
        };
        waited < self.at_most && lull < needed
    }
}

/// The cycle whose later periods wait for a dear search, and since when. New input replaces the search, but not its wait.
#[derive(Default)]
pub struct Owed(Option<(u64, Instant)>);

impl Owed {
    pub fn so_far(&mut self, cycle: u64, now: Instant) -> Duration {
        self.0.take_if(|it| it.0 != cycle);
        now - self.0.get_or_insert((cycle, now)).1
    }
}

impl Solver {
    /// Does `work` that pauses often, on a thread of a summary's priority. It blocks, and gives `None` once that
    /// is no longer wanted.
    pub fn at_leisure<T: Send>(
        &self,
        patience: Patience,
        is_wanted: &(dyn Fn() -> bool + Sync),
        work: impl FnOnce(Pause) -> T + Send,
    ) -> Option<T> {
        let run = || {
            let claim = RefCell::new(self.board.claim(Duration::ZERO));
            let (began, resumed) = (Instant::now(), Cell::new(None::<Instant>));
            let pause = || {
                while is_wanted() {
                    if resumed.get().is_some_and(|it| it.elapsed() < STRETCH) {
                        return ControlFlow::Continue(());
                    }
                    let mut claim = claim.borrow_mut();
                    let is_gate_closed = self.is_gate_closed.load(Relaxed);
                    if patience.waits_on(began.elapsed(), self.board.lull(), is_gate_closed) {
                        claim.withdraw();
                    } else if claim.renew(Urgency::Outlook) {
                        resumed.set(Some(Instant::now()));
                        return ControlFlow::Continue(());
                    }
                    claim.nap();
                }
                ControlFlow::Break(())
            };
            pause().continue_value()?;
            Some(work(&pause)).filter(|_| is_wanted())
        };
        if !self.has_threads {
            return run();
        }
        // A thread can't have its priority back, so this one ends with the work.
        std::thread::scope(|scope| {
            let own = scope.spawn(|| {
                crate::os::work_in_background();
                run()
            });
            own.join()
                .unwrap_or_else(|it| std::panic::resume_unwind(it))
        })
    }
}

#[test]
fn dear_work_sits_out_a_storm_and_no_work_starts_in_the_solve_that_follows() {
    let waits = |patience: Patience, seconds: [u64; 2], is_gate_closed| {
        let [waited, lull] = seconds.map(Duration::from_secs);
        patience.waits_on(waited, lull, is_gate_closed)
    };
    let both = |seconds, is_gate_closed| {
        [Patience::SHORT, Patience::LONG].map(|it| waits(it, seconds, is_gate_closed))
    };
    assert_eq!(both([20, 10], false), [false, true]);
    assert_eq!(both([20, 10], true), [true, true]);
    assert_eq!(both([70, 65], false), [false, false]);
    // Neither a quiet machine nor a gate that is never solved keeps it for long.
    assert_eq!(both([0, 900], true), [false, false]);
    assert_eq!(both([121, 0], true), [false, false]);
}

#[test]
fn a_search_that_replaces_another_goes_on_with_its_wait() {
    let (mut owed, began) = (Owed::default(), Instant::now());
    let mut waits = |cycle, seconds| {
        let so_far = owed.so_far(cycle, began + Duration::from_secs(seconds));
        (Patience::LONG.after(so_far)).waits_on(Duration::ZERO, Duration::ZERO, false)
    };
    let found = [(1, 0), (1, 100), (1, 121), (2, 130)].map(|it| waits(it.0, it.1));
    assert_eq!(found, [true, true, false, true]);
}
