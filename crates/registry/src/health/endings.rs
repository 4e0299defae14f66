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
pub struct Endings(Mutex<BTreeMap<Identity, Ending>>);

struct Ending {
    end: Timestamp,
    is_overdue: bool,
    called: Instant,
    /// When a process last said that it renews this certificate.
    renewer_called: Option<Instant>,
}

impl Ending {
    fn needs_a_person(&self) -> bool {
        self.is_overdue || (self.renewer_called).is_none_or(|it| it.elapsed() >= IN_USE_FOR)
    }
}

impl Endings {
    /// An identity's latest call speaks for it, so a rotation ends the warning.
    pub fn note(&self, caller: &Caller, now: Timestamp) {
        let mut all = self.lock();
        let last = all.remove(&caller.identity);
        if caller.ends_soon(now) {
            let ending = Ending {
                end: caller.expires,
                is_overdue: caller.is_overdue(now),
                called: Instant::now(),
                renewer_called: match caller.renewal {
                    Some(_) => Some(Instant::now()),
                    None => last.and_then(|it| it.renewer_called),
                },
            };
            all.insert(caller.identity.clone(), ending);
        }
    }

    pub fn note_renewer(&self, caller: &Caller) {
        if let Some(ending) = self.lock().get_mut(&caller.identity) {
            ending.renewer_called = Some(Instant::now());
        }
    }

    pub fn of(&self, identity: &Identity) -> Option<(Identity, Timestamp)> {
        let end = self
            .lock()
            .get(identity)
            .filter(|it| it.needs_a_person())?
            .end;
        Some((identity.clone(), end))
    }

    pub fn list(&self) -> Vec<(Identity, Timestamp)> {
        let mut all = self.lock();
        all.retain(|_, it| it.called.elapsed() < IN_USE_FOR);
        let near = all.iter().filter(|it| it.1.needs_a_person());
        near.map(|(who, it)| (who.clone(), it.end)).collect()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Identity, Ending>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
