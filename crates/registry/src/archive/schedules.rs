//! Finds a schedule's cycle from its ID, with three bytes for each cycle: 1 MB in ten years.
//!
//! It may name too many cycles, and is on no page, so replicas need not agree on it.

use std::ops::RangeInclusive;

use bytes::BytesMut;
use ledger::Record;
use serde::{Deserialize, Serialize};
use summary::{Digest, ScheduleId};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Schedules {
    /// The cycle of the first tag. An earlier release ended those before it.
    first: u64,
    /// End to end, so that a snapshot copies them in one piece.
    tags: BytesMut,
}

impl Schedules {
    pub fn add(&mut self, record: &Record) {
        let Record::Ended(ended) = record else { return };
        if ended.cycle.number != self.first + self.tags.len() as u64 / 3 {
            (self.first, self.tags) = (ended.cycle.number, BytesMut::new());
        }
        let schedule = ended.schedule.as_ref();
        self.tags.extend(schedule.map_or([0; 3], |it| tag(it.id)));
    }

    /// The cycles that may have published it.
    pub fn cycles_of(&self, id: ScheduleId) -> Vec<RangeInclusive<u64>> {
        let untagged = match self.tags.is_empty() {
            true => 0..=u64::MAX,
            false => 0..=self.first.saturating_sub(1),
        };
        let alike = (self.first..)
            .zip(self.tags.chunks(3))
            .filter(|it| it.1 == tag(id));
        let alike = alike.map(|(cycle, _)| cycle..=cycle);
        [untagged].into_iter().chain(alike).collect()
    }
}

fn tag(Digest([a, b, c, ..]): ScheduleId) -> [u8; 3] {
    [a, b, c]
}
