//! Tells the caller how the work goes, and lets it end the work.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

use bounder::Bounder;
use certificate::Rejected;
use grid::Day;

use crate::{Cause, Error};

/// Hears from every worker thread, several times a period. It may sleep, or end the work.
pub trait Progress: Sync {
    fn step(&self, periods_done: usize, periods: usize) -> ControlFlow<()>;

    /// Asked before each period, by a thread with much left to do. Each yes starts another.
    fn has_spare_core(&self) -> bool {
        false
    }

    /// Whether a gate waits for the summary. Its sets are the same then, but its outer bound is [looser](Bounder::hasty).
    fn is_awaited(&self) -> bool {
        false
    }

    /// Hears from a thread that has nothing to do until its next step.
    fn rest(&self) {}

    /// Hears of work that has been done. Unlike the time, its sum is the same on any machine.
    fn count(&self, _work: Work) {}

    /// Hears why, for each period that a full summary sets out to prove.
    fn proves(&self, _cause: Cause) {}
}

/// What a summary's time mostly goes on.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Work {
    /// The tracer's Newton steps, each in sixteen lanes.
    pub steps: usize,
    /// Proofs of a whole period.
    pub proofs: usize,
}

/// Adds up the work, and never ends it.
impl Progress for Mutex<Work> {
    fn step(&self, _: usize, _: usize) -> ControlFlow<()> {
        ControlFlow::Continue(())
    }

    fn count(&self, work: Work) {
        let mut sum = self.lock().unwrap_or_else(PoisonError::into_inner);
        sum.steps += work.steps;
        sum.proofs += work.proofs;
    }
}

impl<F: Fn(usize, usize) -> ControlFlow<()> + Sync> Progress for F {
    fn step(&self, periods_done: usize, periods: usize) -> ControlFlow<()> {
        self(periods_done, periods)
    }
}

/// Lists the causes, and never ends the work.
impl Progress for Mutex<Vec<Cause>> {
    fn step(&self, _: usize, _: usize) -> ControlFlow<()> {
        ControlFlow::Continue(())
    }

    fn proves(&self, cause: Cause) {
        let mut causes = self.lock().unwrap_or_else(PoisonError::into_inner);
        causes.push(cause);
    }
}

/// Hears nothing, and never ends the work.
impl Progress for () {
    fn step(&self, _: usize, _: usize) -> ControlFlow<()> {
        ControlFlow::Continue(())
    }
}

/// Counts the finished periods of all threads.
pub struct Meter<'a> {
    progress: &'a dyn Progress,
    periods: usize,
    done: AtomicUsize,
    stopped: AtomicBool,
}

impl<'a> Meter<'a> {
    pub fn new(progress: &'a dyn Progress, periods: usize) -> Self {
        Self {
            progress,
            periods,
            done: 0.into(),
            stopped: false.into(),
        }
    }

    /// A new one for the same work, even if this has stopped.
    pub fn again(&self) -> Self {
        Self::new(self.progress, self.periods)
    }

    pub fn pulse(&self) -> Result<(), Error> {
        if self.stopped.load(Relaxed)
            || self
                .progress
                .step(self.done.load(Relaxed).min(self.periods), self.periods)
                .is_break()
        {
            self.stop();
            return Err(Error::Cancelled);
        }
        Ok(())
    }

    /// One that takes as much care as the caller has time for.
    pub fn bounder<'d>(&self, day: &'d Day) -> Result<Bounder<'d>, Rejected> {
        Ok(match self.progress.is_awaited() {
            true => Bounder::hasty(day),
            false => Bounder::new(day),
        }?)
    }

    pub fn has_spare_core(&self) -> bool {
        self.progress.has_spare_core()
    }

    pub fn rest(&self) {
        self.progress.rest();
    }

    pub fn count(&self, steps: usize, proofs: usize) {
        self.progress.count(Work { steps, proofs });
    }

    pub fn proves(&self, cause: Cause) {
        self.progress.proves(cause);
    }

    pub fn finish(&self, periods: usize) -> Result<(), Error> {
        self.done.fetch_add(periods, Relaxed);
        self.pulse()
    }

    /// Makes every thread's next pulse fail.
    pub fn stop(&self) {
        self.stopped.store(true, Relaxed);
    }
}
