//! How long a verification may search for outputs, where new input has left the proof's own unfit.
//!
//! The area's next summary waits for the result, and so do its neighbours' for the core.

use std::cell::{Cell, RefCell};
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use dispatcher::{NO_PAUSE, Pause};
use station::Urgency;

use super::Solver;
use super::pace::STRETCH;
use crate::os::thread_time;
use crate::turns::Claim;

#[derive(Clone, Copy)]
pub struct Allowance {
    /// The processor time that it has whatever else waits.
    pub sure: Duration,
    /// How long it may go on in all, while no other work wants its core.
    pub at_most: Duration,
}

impl Allowance {
    pub const USUAL: Self = Self {
        sure: Duration::from_millis(500),
        at_most: Duration::from_secs(10),
    };

    /// A large area is sure of as long as its summary `takes`.
    pub fn for_summary_that(self, takes: Duration) -> Self {
        Self {
            sure: self.sure.max(takes.min(self.at_most)),
            ..self
        }
    }

    /// For a result that may never be needed.
    pub fn for_draft(self) -> Self {
        Self {
            at_most: Duration::ZERO,
            ..self
        }
    }

    /// Does `work` on this thread, in a `turn` that has come. Once its pause has ended it, that lasts.
    fn spend<T>(self, (turn, urgency): (Claim, Urgency), work: impl FnOnce(Pause) -> T) -> T {
        let (turn, began, used) = (RefCell::new(turn), Instant::now(), thread_time());
        let (looked, is_spent) = (Cell::new(None::<Instant>), Cell::new(false));
        work(&|| {
            if !is_spent.get() && looked.get().is_none_or(|it| it.elapsed() >= STRETCH) {
                let mut turn = turn.borrow_mut();
                let is_sure = thread_time() - used < self.sure;
                let is_spare = |turn: &mut Claim| {
                    began.elapsed() < self.at_most && turn.renew(Urgency::Outlook)
                };
                is_spent.set(!is_sure && !is_spare(&mut turn));
                if is_sure || is_spent.get() {
                    turn.renew(urgency);
                }
                looked.set(Some(Instant::now()));
            }
            match is_spent.get() {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        })
    }
}

impl Solver {
    /// A simulation must not depend on real time, so there it has no bound.
    pub fn within<T>(
        &self,
        allowance: Allowance,
        turn: (Claim, Urgency),
        work: impl FnOnce(Pause) -> T,
    ) -> T {
        match self.has_threads {
            true => allowance.spend(turn, work),
            false => work(NO_PAUSE),
        }
    }
}

#[test]
fn only_its_sure_time_keeps_a_summary_waiting() {
    let folder = tempfile::tempdir().unwrap();
    let board = crate::turns::Board::in_folder(&folder, 1).patient();
    let goes_on = |hours: [u64; 2]| {
        let [sure, at_most] = hours.map(Duration::from_hours);
        let turn = (board.claim(Duration::ZERO), Urgency::Verification);
        Allowance { sure, at_most }.spend(turn, |pause| pause().is_continue())
    };
    assert_eq!([[1, 0], [0, 1], [0, 0]].map(goes_on), [true, true, false]);
    let mut summary = board.claim(Duration::ZERO);
    summary.renew(Urgency::Refinement);
    assert_eq!([[1, 0], [0, 1]].map(goes_on), [true, false]);
}
