//! The certificates in use that are near their end. A replica sees those of all its callers.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use jiff::Timestamp;
use protocol::{Caller, Identity};
use tokio::time::Instant;

/// A running client asks each replica for revocations more often than this.
const IN_USE_FOR: Duration = Duration::from_mins(10);

#[derive(Default)]
pub struct Endings(Mutex<BTreeMap<Identity, (Timestamp, Instant)>>);

impl Endings {
    /// An identity's latest call speaks for it, so a rotation ends the warning.
    pub fn note(&self, caller: &Caller, now: Timestamp) {
        let (identity, end) = (&caller.identity, caller.expires);
        match caller.is_ending(now) {
            true => self.lock().insert(identity.clone(), (end, Instant::now())),
            false => self.lock().remove(identity),
        };
    }

    pub fn of(&self, identity: &Identity) -> Option<(Identity, Timestamp)> {
        Some((identity.clone(), self.lock().get(identity)?.0))
    }

    pub fn list(&self) -> Vec<(Identity, Timestamp)> {
        let mut all = self.lock();
        all.retain(|_, (_, called)| called.elapsed() < IN_USE_FOR);
        let ends = all.iter().map(|(who, (end, _))| (who.clone(), *end));
        ends.collect()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Identity, (Timestamp, Instant)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
