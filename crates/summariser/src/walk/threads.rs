//! Shares a day's periods between threads. Each takes a run of consecutive ones, to keep its lanes warm.

use std::panic::resume_unwind;
use std::thread;

use super::{Job, Steps, Walked, Walker};
use crate::Error;

/// A walk's first period costs about as much as this many others.
pub const COLD_START: usize = 8;
/// A shorter walk wouldn't repay its start.
const SHORTEST_WALK: usize = 6;

impl Job<'_> {
    /// Proves some periods, on `threads` and on any cores that turn out to be spare.
    pub fn walk(&self, periods: Vec<usize>, threads: usize) -> Result<Vec<Walked>, Error> {
        let walker = Walker::new(self, periods.len());
        let length = periods.len().div_ceil(threads.max(1)).max(SHORTEST_WALK);
        let steps = periods.into_iter().map(|period| (period, None));
        walker.share(steps.collect(), length)
    }
}

impl Walker<'_> {
    /// Walks `steps`, but hands runs of `length` to new threads. The first failure stops them all.
    fn share(mut self, mut steps: Steps, mut length: usize) -> Result<Vec<Walked>, Error> {
        let job = self.job;
        thread::scope(|scope| {
            let mut others = Vec::new();
            let mut own = Ok(());
            while own.is_ok() && !steps.is_empty() {
                let head_start = if self.walked.is_empty() {
                    0
                } else {
                    COLD_START
                };
                while steps.len() > length + head_start {
                    let share = length as f64 / steps.len() as f64;
                    let spare_use = *self.attempts.spare_use() * share;
                    *self.attempts.spare_use() -= spare_use;
                    let (given, is_weak) = (steps.split_off(steps.len() - length), self.is_weak());
                    others.push(scope.spawn(move || {
                        let mut other = Walker::new(job, 0);
                        other.attempts.drafts.is_weak = is_weak;
                        *other.attempts.spare_use() = spare_use;
                        other.share(given, length)
                    }));
                }
                length = spare_length(job, steps.len().saturating_sub(head_start));
                if steps.len() <= length + head_start {
                    own = self.step(&mut steps).inspect_err(|_| job.run.meter.stop());
                }
            }
            let others = others.into_iter().rev();
            let others = others.map(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic)));
            gather(
                [own.map(|()| self.walked)]
                    .into_iter()
                    .chain(others)
                    .collect(),
            )
        })
    }
}

/// The length of each run, if this thread and all spare cores are to end so many periods together.
fn spare_length(job: &Job, periods: usize) -> usize {
    let mut threads = 1;
    while periods >= (threads + 1) * COLD_START && job.run.meter.has_spare_core() {
        threads += 1;
    }
    periods.div_ceil(threads)
}

/// Joins what several threads have walked. A failure counts before the stops that it caused.
fn gather(walks: Vec<Result<Vec<Walked>, Error>>) -> Result<Vec<Walked>, Error> {
    let mut failures = walks.iter().filter_map(|walk| walk.as_ref().err());
    if let Some(failure) = failures.find(|failure| **failure != Error::Cancelled) {
        return Err(failure.clone());
    }
    let walks: Vec<Vec<Walked>> = walks.into_iter().collect::<Result<_, _>>()?;
    Ok(walks.into_iter().flatten().collect())
}
