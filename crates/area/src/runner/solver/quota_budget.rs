//! Spreads the last of a cycle's quota, so that some is left for the input that stands at the gate.

use std::time::{Duration, Instant};

use jiff::Timestamp;
use ledger::MAX_BYTES_PER_CYCLE;

/// A restart may forget less than this, so that an area with calm input saves nothing.
const WORTH_SAVING: u64 = RESERVE / 4;
/// Summaries are made as fast as input comes, until only this much of the quota is left.
const RESERVE: u64 = MAX_BYTES_PER_CYCLE / 4;
/// How long the reserve must last, unless the gate is known to be sooner.
const LONGEST: Duration = Duration::from_mins(10);

#[derive(Default)]
pub struct QuotaBudget {
    /// The cycle's start.
    start: Timestamp,
    used: u64,
    /// When the last summary was made, and its size.
    last: Option<(Instant, u64)>,
}

impl QuotaBudget {
    pub fn resume(&mut self, (start, used): (Timestamp, u64)) {
        (self.start, self.used) = (start, used);
    }

    /// What a restart should know.
    pub fn to_save(&self) -> Option<(Timestamp, u64)> {
        (self.used >= WORTH_SAVING).then_some((self.start, self.used))
    }

    pub fn note(&mut self, start: Timestamp, bytes: u64) {
        let used = if start == self.start { self.used } else { 0 };
        *self = Self {
            start,
            used: used + bytes,
            last: Some((Instant::now(), bytes)),
        };
    }

    /// How long the next summary must wait.
    pub fn wait(&self, start: Timestamp, to_gate: Option<Duration>) -> Duration {
        let left = MAX_BYTES_PER_CYCLE.saturating_sub(self.used);
        let Some((made_at, bytes)) = self.last.filter(|_| start == self.start && left < RESERVE)
        else {
            return Duration::ZERO;
        };
        // Lasting past the gate keeps some in hand when it comes.
        let lasting = to_gate.map_or(LONGEST, |it| LONGEST.min(2 * it));
        let pause = lasting.mul_f64(bytes as f64 / left.max(2 * bytes).max(1) as f64);
        pause.saturating_sub(made_at.elapsed())
    }
}

#[test]
fn input_every_second_leaves_room_at_the_gate() {
    let (start, bytes) = (Timestamp::UNIX_EPOCH, 180_000);
    let (mut quota_budget, mut to_gate) = (QuotaBudget::default(), Duration::from_mins(15));
    while !to_gate.is_zero() {
        quota_budget.note(start, bytes);
        let wait = quota_budget.wait(start, Some(to_gate));
        assert!(wait < Duration::from_secs(15));
        to_gate = to_gate.saturating_sub(wait.max(Duration::from_secs(1)));
    }
    assert!(quota_budget.used <= MAX_BYTES_PER_CYCLE);
}
