//! The cycles that an area owes a result for.

use serde::{Deserialize, Serialize};

/// Kept as ascending runs of cycles, so an area that is down for a year costs one run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Owed(Vec<(u64, u64)>);

impl Owed {
    /// `cycle` must be later than any before it.
    pub fn push(&mut self, cycle: u64) {
        match self.0.last_mut() {
            Some((_, last)) if *last + 1 == cycle => *last = cycle,
            _ => self.0.push((cycle, cycle)),
        }
    }

    fn run_of(&self, cycle: u64) -> Option<usize> {
        let holds = |&(first, last): &(u64, u64)| first <= cycle && cycle <= last;
        self.0.iter().position(holds)
    }

    pub fn has(&self, cycle: u64) -> bool {
        self.run_of(cycle).is_some()
    }

    /// Returns whether the cycle was owed.
    pub fn remove(&mut self, cycle: u64) -> bool {
        let Some(index) = self.run_of(cycle) else {
            return false;
        };
        let (first, last) = self.0[index];
        let rest = [(first, cycle - 1), (cycle + 1, last)];
        let rest = rest.into_iter().filter(|(first, last)| first <= last);
        self.0.splice(index..=index, rest);
        true
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|(first, last)| last - first + 1).sum()
    }

    pub fn newest_first(&self) -> impl Iterator<Item = u64> {
        let runs = self.0.iter().rev();
        runs.flat_map(|&(first, last)| (first..=last).rev())
    }
}
