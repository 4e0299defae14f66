//! How old the documents in use were, by clocks that nobody sets. Their own stamps are by the machine's
//! time of day, which may be set before the next process reads them.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::clock::Moment;

/// By the stamp that a document has on this machine.
pub type Arrivals = BTreeMap<SystemTime, Aged>;

/// A document's age at one moment.
#[derive(Clone, Serialize, Deserialize)]
pub struct Aged {
    pub age: Duration,
    pub at: Moment,
    /// Empty if the machine doesn't say.
    pub boot: String,
}

impl Aged {
    /// `None` if neither the boot clock nor the registry's time reaches back to that moment.
    pub fn age_at(&self, now: Moment, boot: &str) -> Option<Duration> {
        let is_told = self.at.clock.is_told() && now.clock.is_told();
        let by_replicas = is_told.then(|| now.time().duration_since(self.at.time()).unsigned_abs());
        let counted = now.now.steady.checked_sub(self.at.now.steady);
        let Some(counted) = counted.filter(|_| !boot.is_empty() && boot == self.boot) else {
            return Some(self.age + by_replicas?);
        };
        // A paused machine has missed time, if both its own clock and the replicas' show that.
        let stamped = now.now.files.duration_since(self.at.now.files);
        let shown = stamped
            .unwrap_or_default()
            .min(by_replicas.unwrap_or_default());
        Some(self.age + counted.max(shown))
    }
}
