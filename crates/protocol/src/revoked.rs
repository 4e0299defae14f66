//! The certificates that a process knows to be revoked.

use std::collections::BTreeMap;
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};

/// Serial numbers, each with the authority's notice if it has one. Clones share one set, which
/// only grows.
#[derive(Clone, Default)]
pub struct Revoked(Arc<RwLock<BTreeMap<String, Option<String>>>>);

impl Revoked {
    pub fn contains(&self, serial: &str) -> bool {
        self.read().contains_key(serial)
    }

    pub fn insert(&self, serial: String, notice: Option<String>) {
        let mut all = self.0.write().unwrap_or_else(PoisonError::into_inner);
        let known = all.entry(serial).or_default();
        *known = notice.or(known.take());
    }

    pub fn notices(&self) -> Vec<String> {
        self.read().values().flatten().cloned().collect()
    }

    fn read(&self) -> RwLockReadGuard<'_, BTreeMap<String, Option<String>>> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }
}
