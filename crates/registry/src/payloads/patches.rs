//! The patches that areas have lately sent, which go on to replicas and schedulers in place of summaries.
//!
//! They exist only on the wire and in memory. Whoever gets one checks the digest of what it gives, and
//! stores that whole.

use std::collections::{HashMap, VecDeque};
use std::sync::Mutex;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use summary::{Digest, MAX_SUMMARY_BYTES};

use crate::store::{Holding, Payload, Store, lock};

/// A calm cycle of 10,000 areas needs about half of this.
const KEPT_BYTES: usize = 64 << 20;
/// What one takes beside its own bytes.
const OVERHEAD_BYTES: usize = 200;

#[derive(Clone, Serialize, Deserialize)]
pub struct Patch {
    pub base: Digest,
    /// Of what it gives.
    pub digest: Digest,
    pub bytes: Bytes,
}

#[derive(Default)]
pub struct Patches(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    by_digest: HashMap<Digest, Patch>,
    oldest_first: VecDeque<Digest>,
    bytes: usize,
}

impl Patch {
    /// After a storm a patch saves too little to be worth each receiver's reading of the base.
    pub fn is_worthwhile(&self, whole_bytes: usize) -> bool {
        self.bytes.len() <= whole_bytes / 2
    }

    /// `None` unless this disk has the base, and the result has the digest.
    pub async fn apply(&self, store: &Store) -> Option<Payload> {
        let Holding::Intact(base) = store
            .holdings(vec![self.base], usize::MAX)
            .await
            .ok()?
            .pop()?
        else {
            return None;
        };
        let bytes = protocol::patch::apply(&base, &self.bytes, MAX_SUMMARY_BYTES).ok()?;
        Some(Payload::new(bytes.into())).filter(|it| it.digest() == self.digest)
    }
}

impl Patches {
    pub fn get(&self, digest: Digest) -> Option<Patch> {
        lock(&self.0).by_digest.get(&digest).cloned()
    }

    pub fn keep(&self, patch: &Patch) {
        let (mut kept, size) = (lock(&self.0), |it: &Patch| it.bytes.len() + OVERHEAD_BYTES);
        if kept.by_digest.contains_key(&patch.digest) {
            return;
        }
        // A copy, since a slice would keep its whole buffer in memory.
        let bytes = Bytes::copy_from_slice(&patch.bytes);
        kept.by_digest
            .insert(patch.digest, Patch { bytes, ..*patch });
        kept.oldest_first.push_back(patch.digest);
        kept.bytes += size(patch);
        while kept.bytes > KEPT_BYTES
            && let Some(oldest) = kept.oldest_first.pop_front()
        {
            kept.bytes -= kept.by_digest.remove(&oldest).as_ref().map_or(0, size);
        }
    }
}

#[test]
fn only_the_latest_are_kept() {
    let (patches, digest) = (Patches::default(), |it: u8| Digest::of(&[it]));
    for number in 0..100 {
        let (base, bytes) = (digest(0), vec![0; 1 << 20].into());
        patches.keep(&Patch {
            base,
            digest: digest(number),
            bytes,
        });
    }
    assert!(
        (0..100)
            .filter(|&it| patches.get(digest(it)).is_some())
            .eq(37..100)
    );
}
