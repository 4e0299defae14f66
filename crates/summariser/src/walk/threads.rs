//! Shares a walk's legs between threads. Which thread takes a leg, and when, has no effect on it.

use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, Scope};

use super::route::Leg;
use super::{Job, Stance, Walked, Walker};
use crate::Error;

/// A walk's first period costs about as much as this many others.
pub const COLD_START: usize = 8;

struct Crew<'a> {
    job: &'a Job<'a>,
    /// The standing use that each period may draw beyond its own share.
    spare_use: f64,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    waiting: Vec<Leg>,
    /// The threads that have a leg, those that have none, and those that may yet start without a spare core.
    busy: usize,
    idle: usize,
    unstarted: usize,
    walked: Vec<Walked>,
    /// Each with its period.
    failures: Vec<(usize, Error)>,
}

/// Counts a thread as busy until it is dropped, so that a panic leaves no other waiting.
struct Busy<'c, 'a>(&'c Crew<'a>);

impl Drop for Busy<'_, '_> {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        (state.busy, state.idle) = (state.busy - 1, state.idle + 1);
        self.0.changed.notify_all();
    }
}

impl Job<'_> {
    /// Proves some periods, on `threads` and on any cores that turn out to be spare.
    pub(super) fn share(
        &self,
        periods: &[usize],
        spare_use: f64,
        threads: usize,
    ) -> Result<Vec<Walked>, Error> {
        let state = State {
            waiting: vec![Leg::first(Stance::new(self), periods)],
            idle: 1,
            unstarted: threads.saturating_sub(1),
            ..State::default()
        };
        let crew = Crew {
            job: self,
            spare_use,
            state: state.into(),
            changed: Condvar::new(),
        };
        thread::scope(|scope| crew.work(scope));
        let State {
            mut walked,
            failures,
            ..
        } = std::mem::take(&mut *crew.lock());
        walked.sort_by_key(|it| it.period);
        // A failure ends only its own leg, so the same ones are met every time.
        let first = failures
            .into_iter()
            .min_by_key(|it| (it.1 != Error::Cancelled, it.0));
        first.map_or(Ok(walked), |(_, failure)| Err(failure))
    }
}

impl<'a> Crew<'a> {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn work<'s>(&'s self, scope: &'s Scope<'s, '_>) {
        let mut tools = None;
        while let Some((leg, _busy)) = self.take() {
            let mut walker = Walker::new(self.job, leg, tools.take());
            while let Some(&(period, _)) = walker.leg.steps.get(walker.leg.next) {
                while self.has_room_for_another() {
                    scope.spawn(|| self.work(scope));
                }
                match walker.step(self.spare_use) {
                    Ok(walked) => {
                        let (others, mut state) = (walker.leg.pass(), self.lock());
                        state.walked.push(walked);
                        state.waiting.extend(others);
                        self.changed.notify_all();
                    }
                    Err(failure) => {
                        self.lock().failures.push((period, failure));
                        break;
                    }
                }
            }
            tools = Some(walker.into_tools());
        }
    }

    /// Waits for a leg, unless none can come any more.
    fn take(&self) -> Option<(Leg, Busy<'_, 'a>)> {
        let is_early = |it: &mut State| it.waiting.is_empty() && it.busy > 0;
        let state = self.changed.wait_while(self.lock(), is_early);
        let mut state = state.unwrap_or_else(PoisonError::into_inner);
        // The longest leads to most others. A lone thread takes the shortest, to keep few copies of its lanes.
        let is_alone = state.busy + state.idle == 1;
        state.waiting.sort_by_key(|leg| leg.steps.len());
        let last = state.waiting.len().checked_sub(1)?;
        let leg = state.waiting.remove(if is_alone { 0 } else { last });
        (state.busy, state.idle) = (state.busy + 1, state.idle - 1);
        Some((leg, Busy(self)))
    }

    /// Whether a leg waits for a thread that may start. If so, the caller must start it.
    fn has_room_for_another(&self) -> bool {
        let mut state = self.lock();
        let has_room = state.waiting.len() > state.idle
            && (state.unstarted > 0 || self.job.run.meter.has_spare_core());
        if has_room {
            (state.idle, state.unstarted) = (state.idle + 1, state.unstarted.saturating_sub(1));
        }
        has_room
    }
}
