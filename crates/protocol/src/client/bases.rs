//! Fetches a summary as the patch that its area sent, if the summary before it is at hand.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use summary::{Digest, MAX_SUMMARY_BYTES, StoredSummary};

use crate::calls::{Fetch, Payloads, With};
use crate::{Client, Error, patch};

/// The last summary that was fetched of each area.
#[derive(Default)]
pub struct Bases(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    by_area: HashMap<String, Digest>,
    by_digest: HashMap<Digest, Bytes>,
}

impl Bases {
    /// As [`Client::fetch`], for as many as one call takes. Any that a patch doesn't give are fetched whole.
    pub async fn fetch(&self, client: &Client, digests: &[Digest]) -> Result<Vec<Bytes>, Error> {
        let mut found = vec![None; digests.len()];
        if !self.kept().by_digest.is_empty() {
            let fetch = Fetch {
                digests: digests.into(),
            };
            let Payloads { payloads, bases } = client.call(With(fetch, true)).await?;
            let bases = bases.into_iter().chain(std::iter::repeat(None));
            for (((found, digest), bytes), base) in
                found.iter_mut().zip(digests).zip(payloads).zip(bases)
            {
                *found = self
                    .unpatched(bytes, base)
                    .filter(|it| Digest::of(it) == *digest);
            }
        }
        let lacking = digests.iter().zip(&found).filter(|it| it.1.is_none());
        let mut whole = client
            .fetch(&Vec::from_iter(lacking.map(|it| *it.0)))
            .await?
            .into_iter();
        // A copy, since one slice of a reply would keep all of that in memory.
        let mut next = || whole.next().map(|it| Bytes::copy_from_slice(&it));
        let found = Vec::from_iter(found.into_iter().filter_map(|it| it.or_else(&mut next)));
        digests
            .iter()
            .zip(&found)
            .for_each(|(digest, bytes)| self.keep(*digest, bytes));
        Ok(found)
    }

    fn unpatched(&self, bytes: Bytes, base: Option<Digest>) -> Option<Bytes> {
        let Some(base) = base else {
            return Some(Bytes::copy_from_slice(&bytes));
        };
        let base = self.kept().by_digest.get(&base)?.clone();
        patch::apply(&base, &bytes, MAX_SUMMARY_BYTES)
            .ok()
            .map(Bytes::from)
    }

    fn keep(&self, digest: Digest, bytes: &Bytes) {
        let Ok(summary) = StoredSummary::open(bytes) else {
            return;
        };
        let mut kept = self.kept();
        if let Some(last) = kept.by_area.insert(summary.area().into(), digest) {
            kept.by_digest.remove(&last);
        }
        kept.by_digest.insert(digest, bytes.clone());
    }

    fn kept(&self) -> MutexGuard<'_, Kept> {
        self.0.lock().expect("no holder panics")
    }
}
