//! A short time after the gate in which nothing goes stale, so that a schedule can't be overtaken.
//!
//! A write that would undo the frozen state is put off: it does nothing, and its sender gets no answer yet.
//! So a schedule still names no summary whose withdrawal was acknowledged. The clock only ends a lull,
//! and publishing checks the frozen state all the same.

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use crate::record::Step;
use crate::{Command, Ledger, Outcome, Reply, Submit, Withdraw};

pub const LONGEST_LULL: SignedDuration = SignedDuration::from_secs(30);
/// Or a scheduler that can't publish would keep withdrawals and switches out for good.
const MOST_IN_A_CYCLE: SignedDuration = SignedDuration::from_secs(60);

/// Freezes again what has gone stale since the gate, and begins a lull unless one is under way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Refreeze {
    pub cycle: u64,
    pub lull_ms: u32,
}

/// Those of the present cycle.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lulls {
    /// When it began, and its length.
    last: Option<(Timestamp, SignedDuration)>,
    spent: SignedDuration,
}

impl Lulls {
    /// An entry may be stamped before the one that it follows. A clock that has gone far back ends the lull.
    fn cover(&self, time: Timestamp) -> bool {
        (self.last).is_some_and(|(began, length)| time.duration_since(began).abs() < length)
    }
}

impl Ledger {
    pub(crate) fn refreeze_for_lull(&mut self, order: Refreeze, step: &mut Step) -> Outcome {
        self.frozen(order.cycle)?;
        self.refreeze(step);
        if !self.lulls.cover(step.at) {
            let asked = SignedDuration::from_millis(order.lull_ms.into());
            let length = (asked.min(LONGEST_LULL)).min(MOST_IN_A_CYCLE - self.lulls.spent);
            self.lulls.last = Some((step.at, length));
            self.lulls.spent += length;
        }
        Ok(Reply::Done)
    }

    /// Whether this command must wait for the end of a lull.
    pub fn puts_off(&self, command: &Command, time: Timestamp) -> bool {
        let Some(frozen) = self.frozen.as_ref().filter(|_| self.lulls.cover(time)) else {
            return false;
        };
        let is_named =
            |id: &String| (frozen.areas.get(id)).is_some_and(|it| it.basis.version().is_some());
        match command {
            Command::Withdraw(Withdraw { stamp, .. })
            | Command::Submit(Submit { stamp, .. }, _) => is_named(&stamp.area),
            Command::Start(start) => is_named(&start.area),
            Command::Claim(claim, _) => is_named(&claim.start.area),
            Command::CallRoll(found) => found.iter().any(|it| it.is_silent && is_named(&it.area)),
            Command::Switch(..) | Command::ReportSwitch(..) | Command::SetFeeder(_) => true,
            other => other.is_order(),
        }
    }
}
