//! Does most of a day's solve before its summaries are all in.
//!
//! A *rehearsal* solves the day with a stand-in for each set that is still to come. It makes every choice that
//! may take further solves, and leaves a [waypoint](crate::joint::Waypoint) from a few steps before its end.
//! The real day is then solved once from there. Its setpoints, its bound and its checks rest only on the real sets.
//! The choices are taken over only if the real plans and loads are [much like](setting) the rehearsal's, and the schedule stands
//! only if it is [as good](standard). Otherwise the day is solved from nothing.

mod setting;
mod standard;
mod start;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

pub(crate) use start::Start;

use crate::attempts::Attempts;
use crate::margin::Lack;
use crate::{Haste, Hurry, Leads, Outcome, Problem};
use standard::Standard;

/// What rehearsals have left. Areas are known by their places, so it helps only while those stay the same.
#[derive(Default)]
pub struct HeadStart {
    left: Mutex<Left>,
    has_changed: Condvar,
}

#[derive(Default)]
struct Left {
    start: Option<Start>,
    /// Whether a rehearsal is taking steps, and whether it has left a start. If not, it will within a step of being cancelled.
    is_stepping: bool,
    is_past_first: bool,
}

impl HeadStart {
    /// Solves a day that has stand-ins. If it is cancelled, it leaves as much as it has done.
    pub fn rehearse(&self, leads: &Leads, problem: Problem, haste: Hurry) {
        *self.left() = Left::default();
        let rehearsal = Some(self);
        let solve = || {
            Attempts {
                leads,
                problem,
                rehearsal,
            }
            .solve(None, haste)
        };
        // Absurd plans may cost time, but must not keep the real solve waiting.
        match catch_unwind(AssertUnwindSafe(solve)) {
            Ok(_) if haste() == Haste::Cancelled => {}
            Ok(outcome) => self.leave_outcome(&outcome, outcome.lack),
            Err(_) => self.left().start = None,
        }
        self.left().is_stepping = false;
        self.has_changed.notify_all();
    }

    /// Whether a rehearsal is under way that has left its waypoint. The rest of it only makes choices, which most days don't need.
    pub fn is_past_waypoint(&self) -> bool {
        let left = self.left();
        left.is_stepping && left.start.as_ref().is_some_and(|it| !it.is_early())
    }

    /// Whether a rehearsal has made all of its choices.
    pub fn has_chosen(&self) -> bool {
        (self.left().start.as_ref()).is_some_and(|it| it.standard.is_some())
    }

    /// Takes in the sets that have come since, with this share of the areas still to come.
    /// Returns false if the day needs another rehearsal, since it has changed too much or none has left anything.
    pub fn catch_up(&self, problem: Problem, to_come: f64, haste: Hurry) -> bool {
        let start = self.left().start.clone();
        let next = start.and_then(|it| it.caught_up(problem, to_come, haste));
        next.map(|it| self.left().start = Some(it)).is_some()
    }

    /// One that starts where this is now, and goes its own way.
    pub fn copy(&self) -> Self {
        let copy = Self::default();
        copy.left().start.clone_from(&self.left().start);
        copy
    }

    /// Any rehearsal that is under way must have been cancelled.
    pub(crate) fn latest(&self) -> Option<Start> {
        let left = self
            .has_changed
            .wait_while(self.left(), |it| it.is_stepping && !it.is_past_first);
        left.expect("no holder panics").start.clone()
    }

    /// Only the ordinary solve can be resumed, and that isn't enough for a day with a violation.
    pub(crate) fn leave_outcome(&self, outcome: &Outcome, lack: Lack) {
        let start = outcome
            .start
            .clone()
            .filter(|_| outcome.violations.is_none());
        let standard = Some(Arc::new(Standard {
            lack,
            ..Standard::of(outcome)
        }));
        *self.left() = Left {
            start: start.map(|it| Start { standard, ..it }),
            is_stepping: false,
            is_past_first: true,
        };
        self.has_changed.notify_all();
    }

    pub(crate) fn note_step(&self) {
        self.left().is_stepping = true;
    }

    /// The first solve's stands until there is an outcome, since the others try choices that may be undone.
    pub(crate) fn leave(&self, start: &Start) {
        let mut left = self.left();
        if !std::mem::replace(&mut left.is_past_first, true) {
            left.start = Some(start.clone());
        }
        self.has_changed.notify_all();
    }

    fn left(&self) -> MutexGuard<'_, Left> {
        self.left.lock().expect("no holder panics")
    }
}

impl std::fmt::Debug for Start {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("Start")
    }
}
