//! How the copies that this replica sends are getting on, at each replica and on its own disk.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use crate::rule::ReplicaId;
use crate::store::lock;

#[derive(Clone, Default)]
pub struct Copies(Arc<Mutex<BTreeMap<ReplicaId, Progress>>>);

/// In bytes.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub under_way: usize,
    /// Those that were given up since it last saved one. Without them, a dead replica would look idle.
    given_up: usize,
    pub saved: usize,
}

/// One copy on its way.
pub struct UnderWay {
    copies: Copies,
    to: ReplicaId,
    bytes: usize,
    is_saved: bool,
}

impl Progress {
    /// What a new copy may have to wait behind.
    pub fn owed(self) -> usize {
        self.under_way + self.given_up
    }
}

impl Copies {
    pub fn to(&self, id: ReplicaId) -> Progress {
        lock(&self.0).get(&id).copied().unwrap_or_default()
    }

    pub fn begin(&self, to: ReplicaId, bytes: usize) -> UnderWay {
        lock(&self.0).entry(to).or_default().under_way += bytes;
        UnderWay {
            copies: self.clone(),
            to,
            bytes,
            is_saved: false,
        }
    }
}

impl UnderWay {
    pub fn end(mut self, is_saved: bool) {
        self.is_saved = is_saved;
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        let mut all = lock(&self.copies.0);
        let progress = all.entry(self.to).or_default();
        progress.under_way -= self.bytes;
        match self.is_saved {
            true => (progress.saved, progress.given_up) = (progress.saved + self.bytes, 0),
            false => progress.given_up += self.bytes,
        }
    }
}
