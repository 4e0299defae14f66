//! Shares a walk's legs between threads. Which thread takes a leg, and when, has no effect on it.

use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, Scope};

use super::route::Leg;
use super::{Job, Stance, Walked, Walker};
use crate::Error;
use crate::attempt::Attempt;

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
    /// Periods that are left for idle threads to bound.
    unbounded: Vec<Walked<Attempt>>,
    /// The threads that have a leg, those that have none, and those that may yet start without a spare core.
    busy: usize,
    idle: usize,
    unstarted: usize,
    walked: Vec<Walked>,
    /// Each with its period.
    failures: Vec<(usize, Error)>,
}

enum Chore {
    Walk(Box<Leg>),
    Bound(Box<Walked<Attempt>>),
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
        while let Some((chore, _busy)) = self.take() {
            match chore {
                Chore::Bound(walked) => self.bound(*walked),
                Chore::Walk(leg) => {
                    let mut walker = Walker::new(self.job, *leg, tools.take());
                    self.walk(&mut walker, scope);
                    tools = Some(walker.into_tools());
                }
            }
        }
    }

    fn walk<'s>(&'s self, walker: &mut Walker, scope: &'s Scope<'s, '_>) {
        let fork = |legs: Vec<Leg>| {
            self.lock().waiting.extend(legs);
            self.changed.notify_all();
            while self.has_room_for_another() {
                scope.spawn(|| self.work(scope));
            }
        };
        while let Some(&(period, _)) = walker.leg.steps.get(walker.leg.next) {
            let walked = match walker.step(self.spare_use, &fork) {
                Ok(walked) => walked,
                Err(failure) => return self.lock().failures.push((period, failure)),
            };
            fork(Vec::from_iter(walker.leg.pass()));
            let mut state = self.lock();
            if state.idle > state.waiting.len() + state.unbounded.len() {
                state.unbounded.push(walked);
                self.changed.notify_all();
            } else {
                drop(state);
                self.bound(walked);
            }
        }
    }

    fn bound(&self, walked: Walked<Attempt>) {
        let period = walked.period;
        match walked.bound(self.job.run) {
            Ok(walked) => self.lock().walked.push(walked),
            Err(failure) => self.lock().failures.push((period, failure)),
        }
    }

    /// Waits for a chore, unless none can come any more.
    fn take(&self) -> Option<(Chore, Busy<'_, 'a>)> {
        let is_early =
            |it: &mut State| it.waiting.is_empty() && it.unbounded.is_empty() && it.busy > 0;
        if is_early(&mut self.lock()) {
            self.job.run.meter.rest();
        }
        let state = self.changed.wait_while(self.lock(), is_early);
        let mut state = state.unwrap_or_else(PoisonError::into_inner);
        // The longest leads to most others. A lone thread takes the shortest, to keep few copies of its lanes.
        let is_alone = state.busy + state.idle == 1;
        state.waiting.sort_by_key(|leg| leg.steps.len());
        let chore = match state.waiting.len().checked_sub(1) {
            Some(last) => Chore::Walk(state.waiting.remove(if is_alone { 0 } else { last }).into()),
            None => Chore::Bound(state.unbounded.pop()?.into()),
        };
        (state.busy, state.idle) = (state.busy + 1, state.idle - 1);
        Some((chore, Busy(self)))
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
