//! Lets work through in groups, so that each group can share its messages and its syncs.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

pub struct Pacer {
    gap: Duration,
    /// When the latest group went, or will go.
    latest: Mutex<Option<Instant>>,
}

impl Pacer {
    pub fn new(gap: Duration) -> Self {
        let latest = Mutex::default();
        Self { gap, latest }
    }

    /// Returns at once after a lull, and otherwise with the next group, a gap after the last.
    pub async fn wait(&self) {
        let now = Instant::now();
        let turn = {
            let mut latest = self.latest.lock().unwrap_or_else(PoisonError::into_inner);
            let turn = match *latest {
                Some(coming) if coming > now => coming,
                Some(gone) => now.max(gone + self.gap),
                None => now,
            };
            *latest.insert(turn)
        };
        if turn > now {
            sleep_until(turn).await;
        }
    }
}
