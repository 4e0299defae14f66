//! Work that nothing waits for. It has a core only while no summary or verification on the machine wants one.

use std::cell::{Cell, RefCell};
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use dispatcher::Pause;
use station::Urgency;

use super::Solver;
use super::pace::STRETCH;

/// A machine's cores are also free while a gate is solved, and as the last areas of a rush end theirs. Work that
/// starts then slows those, and the next schedule makes it useless. So it waits for a lull of this length.
const LULL: Duration = Duration::from_secs(2);
/// A machine that is never without a rush gives it the gaps after all.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

impl Solver {
    /// Does `work` that pauses often, on a thread of a summary's priority. It blocks, and gives `None` once that
    /// is no longer wanted.
    pub fn at_leisure<T: Send>(
        &self,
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
                    if began.elapsed() < LONGEST_WAIT && self.board.was_crowded_within(LULL) {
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
