//! Which cycles are void, since they were scheduled while the clocks were ahead.

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use summary::PERIOD;

use crate::Ledger;

/// How long an area is told of one. No orders are kept for longer.
const TOLD_FOR: SignedDuration = SignedDuration::from_hours(48);

/// The cycles before this one are void, if their periods had not ended by then.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Void {
    pub before_cycle: u64,
    pub from: Timestamp,
    /// An administrator has said that the clocks were ahead. Until then they may only be behind now.
    pub is_confirmed: bool,
}

impl Void {
    /// Whether it covers what this cycle gave the period that starts then.
    pub fn covers(&self, cycle: u64, start: Timestamp) -> bool {
        cycle < self.before_cycle && self.from.duration_since(start) < PERIOD
    }
}

impl Ledger {
    /// One for each time that the exchange has gone back, and one for each leap that was confirmed.
    pub fn voids(&self) -> impl Iterator<Item = Void> {
        let void = |is_confirmed| {
            move |(before_cycle, from)| Void {
                before_cycle,
                from,
                is_confirmed,
            }
        };
        let turns = (self.calendar.turns.iter()).map(|&((cycle, _), next)| (cycle, next));
        let leaps = self
            .clocks_put_right
            .iter()
            .map(|(&cycle, &at)| (cycle, at));
        turns.map(void(false)).chain(leaps.map(void(true)))
    }

    pub(crate) fn recent_voids(&self) -> Vec<Void> {
        let is_recent = |void: &Void| {
            let since = |start: Timestamp| start.duration_since(void.from);
            self.cycle().is_some_and(|it| since(it.start) < TOLD_FOR)
        };
        self.voids().filter(is_recent).collect()
    }

    /// Whether two cycles may start then, and so name the same payload.
    pub fn may_come_twice(&self, start: Timestamp) -> bool {
        (self.calendar.turns.iter()).any(|&((_, left), next)| (next..=left).contains(&start))
    }
}
