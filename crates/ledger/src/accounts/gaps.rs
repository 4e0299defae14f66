//! The periods that an area's meter has passed with no reading under log version 6.

use std::ops::Range;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::PERIOD;

/// By the periods' starts, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Gaps(Vec<Range<Timestamp>>);

impl Gaps {
    /// It also forgets those that end before the `oldest` period that can take a reading.
    pub fn add(&mut self, gap: Range<Timestamp>, oldest: Timestamp) {
        self.0.push(gap);
        self.0.retain(|it| !it.is_empty() && it.end > oldest);
    }

    /// Returns whether the period was missing.
    pub fn fill(&mut self, start: Timestamp) -> bool {
        let Some(at) = self.0.iter().position(|it| it.contains(&start)) else {
            return false;
        };
        let rest = [self.0[at].start..start, start + PERIOD..self.0[at].end];
        self.0.splice(at..=at, rest);
        true
    }
}
