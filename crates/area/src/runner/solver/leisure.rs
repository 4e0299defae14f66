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

    fn waits_on(self, waited: Duration, lull: Duration, is_gate_closed: bool) -> bool {
        let needed = if is_gate_closed {
            self.at_most
        } else {
            self.lull
        };
        waited < self.at_most && lull < needed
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
