//! The last few values that were asked for by digest. Callers that want one together load it once.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use summary::Digest;
use tokio::sync::OnceCell;

use crate::store::lock;

pub struct Recent<T, const KEPT: usize>(Mutex<VecDeque<(Digest, Slot<T>)>>);

type Slot<T> = Arc<OnceCell<Arc<T>>>;

impl<T, const KEPT: usize> Default for Recent<T, KEPT> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T, const KEPT: usize> Recent<T, KEPT> {
    pub fn slot(&self, id: Digest) -> Slot<T> {
        let mut recent = lock(&self.0);
        let known = recent.iter().position(|(known, _)| *known == id);
        let entry = known.and_then(|index| recent.remove(index));
        recent.push_front(entry.unwrap_or((id, Slot::default())));
        recent.truncate(KEPT);
        recent[0].1.clone()
    }

    /// Forgets those that are loaded and that `is_spent` picks.
    pub fn forget(&self, is_spent: impl Fn(Digest, &T) -> bool) {
        lock(&self.0).retain(|(id, slot)| !slot.get().is_some_and(|it| is_spent(*id, it)));
    }

    pub fn loaded(&self) -> Vec<Arc<T>> {
        let recent = lock(&self.0);
        recent.iter().filter_map(|it| it.1.get().cloned()).collect()
    }
}
