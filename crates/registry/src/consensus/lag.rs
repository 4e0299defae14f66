//! Whether a follower keeps up with what its leader has committed. Heartbeats wait for no disk, so
//! one whose disk hangs still hears them.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::Instant;

/// Its clients hear of nothing for this long before they are sent elsewhere.
const TOO_LONG: Duration = Duration::from_secs(2);

/// A count of committed entries that the follower had yet to apply, and when it heard of that.
#[derive(Default)]
pub struct Lag(Mutex<Option<(u64, Instant)>>);

impl Lag {
    pub fn hear(&self, committed: u64, applied: u64) {
        let mut owed = self.owed();
        if owed.is_none_or(|(count, _)| count <= applied) {
            *owed = Some((committed, Instant::now()));
        }
    }

    pub fn is_too_long(&self, applied: u64) -> bool {
        (self.owed()).is_some_and(|(count, since)| count > applied && since.elapsed() > TOO_LONG)
    }

    fn owed(&self) -> MutexGuard<'_, Option<(u64, Instant)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
