//! Finds payloads on this disk or another's, or else decides whether they can still turn up.
//!
//! An acknowledged payload was synced by a majority, and a replica that loses its copy fetches it
//! again before it runs. So if a running majority never had a payload, it was never acknowledged.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use summary::{Digest, MAX_SUMMARY_BYTES};
use tokio::time::{sleep, timeout};

use crate::consensus::LogStore;
use crate::peers::{Peers, call};
use crate::rule::{ReplicaId, are_enough};
use crate::store::{Holding, Payload, Purpose, Store};

/// How long one replica is given to supply a payload before the next is asked as well.
pub const PATIENCE: Duration = Duration::from_millis(100);
/// An answer takes no further payloads once it has this many bytes.
const ANSWER_BYTES: usize = 2 << 20;

/// The answer is what the replica has of each of the first few.
#[derive(Serialize, Deserialize)]
pub struct Fetch(Vec<Digest>);
call!(Fetch -> Vec<Holding>, Bulk, 5, fn reply_bytes(&self) -> usize {
    MAX_SUMMARY_BYTES
});

#[derive(Debug, thiserror::Error)]
pub enum Missing {
    #[error("no replica within reach has payload {0}")]
    ForNow(Digest),
    #[error("the registry holds no payload {0}")]
    ForGood(Digest),
}

impl From<Missing> for io::Error {
    fn from(missing: Missing) -> Self {
        Self::other(missing)
    }
}

pub struct Fetcher {
    pub store: Arc<Store>,
    me: ReplicaId,
    peers: Arc<Peers>,
    log: LogStore,
    recovered: AtomicBool,
}

impl Fetcher {
    pub fn new(me: ReplicaId, store: Arc<Store>, peers: Arc<Peers>, log: LogStore) -> Self {
        Self {
            store,
            me,
            peers,
            log,
            recovered: AtomicBool::new(false),
        }
    }

    /// Call it once this replica has fetched all that it may have lost before it started.
    pub fn mark_recovered(&self) {
        self.recovered.store(true, Relaxed);
    }

    /// The bytes of a payload that the log names. If they had to be fetched, they are saved here.
    pub async fn get(&self, digest: Digest) -> Result<Bytes, Missing> {
        self.find(digest, |_| true).await
    }

    /// The bytes of any payload. It may be an unused upload, so a copy is only repaired, not made.
    ///
    /// A gate may be waiting, so if this disk is slow the other replicas are asked as well.
    pub async fn look_up(&self, digest: Digest) -> Result<Bytes, Missing> {
        let elsewhere = sleep(PATIENCE).then(|()| self.fetch_one(digest, false));
        tokio::select! {
            biased;
            found = self.find(digest, |own| matches!(own, Holding::Damaged)) => found,
            Ok(payload) = elsewhere => Ok(payload.bytes().clone()),
        }
    }

    pub async fn answer(&self, Fetch(digests): Fetch) -> io::Result<Vec<Holding>> {
        // Read first, since recovery may end while the disk is being searched.
        let recovered = self.recovered.load(Relaxed);
        let mut holdings = self.store.holdings(digests, ANSWER_BYTES).await?;
        for holding in &mut holdings {
            if !recovered && *holding == Holding::Nothing {
                *holding = Holding::NotYet;
            }
        }
        Ok(holdings)
    }

    async fn find(&self, digest: Digest, saves: fn(&Holding) -> bool) -> Result<Bytes, Missing> {
        let own = self.answer(Fetch(vec![digest])).await.ok();
        let own = match own.and_then(|mut it| it.pop()) {
            Some(Holding::Intact(bytes)) => return Ok(bytes),
            own => own.unwrap_or(Holding::Damaged),
        };
        let payload = self.fetch_one(digest, own == Holding::Nothing).await?;
        let bytes = payload.bytes().clone();
        if saves(&own)
            && let Err(error) = self.store.put(vec![payload], Purpose::Summary).await
        {
            tracing::warn!(%digest, %error, "a fetched payload could not be saved");
        }
        Ok(bytes)
    }

    async fn fetch_one(&self, digest: Digest, never_had: bool) -> Result<Payload, Missing> {
        match self.fetch_some(&[digest], never_had, PATIENCE).await {
            Ok(mut found) => Ok(found.remove(0)),
            Err(mut missing) => Err(missing.remove(0)),
        }
    }

    /// Some of the payloads, or else why each can't be had. This replica `never_had` them if it
    /// can vouch for that.
    ///
    /// It asks the others in turn, the least busy first, so that a quick link carries more, and gives each this
    /// `patience` before it asks the next as well.
    pub(super) async fn fetch_some(
        &self,
        digests: &[Digest],
        never_had: bool,
        patience: Duration,
    ) -> Result<Vec<Payload>, Vec<Missing>> {
        let mut others = self.peers.others();
        let first = usize::from(digests[0].0[0]) % others.len().max(1);
        others.rotate_left(first);
        others.sort_by_key(|&id| (!self.peers.is_in_touch(id), self.peers.load(id)));
        let ask = async |id| (id, self.peers.call(id, Fetch(digests.to_vec())).await);
        let (mut others, mut calls) = (others.into_iter().map(ask), FuturesUnordered::new());
        let mut never_had = BTreeMap::from([(self.me, vec![never_had; digests.len()])]);
        loop {
            calls.extend(others.next());
            match timeout(patience, calls.next()).await {
                Ok(Some((id, Ok(holdings)))) => {
                    let nothing = holdings.iter().map(|it| *it == Holding::Nothing).collect();
                    // A task of its own, so that the hashing of many answers can overlap.
                    let asked: Vec<_> = digests.iter().copied().zip(holdings).collect();
                    let found = tokio::spawn(async { intact(asked) })
                        .await
                        .unwrap_or_default();
                    if !found.is_empty() {
                        return Ok(found);
                    }
                    never_had.insert(id, nothing);
                }
                Ok(None) => break,
                _ => {}
            }
        }
        let voters = self.log.voters();
        let judge = |(index, &digest): (usize, &Digest)| match are_enough(&voters, |id| {
            never_had.get(&id)?.get(index).copied()
        }) {
            true => Missing::ForGood(digest),
            false => Missing::ForNow(digest),
        };
        Err(digests.iter().enumerate().map(judge).collect())
    }
}

fn intact(answers: Vec<(Digest, Holding)>) -> Vec<Payload> {
    let check = |(digest, holding)| match holding {
        Holding::Intact(bytes) => Some(Payload::new(bytes)).filter(|it| it.digest() == digest),
        _ => None,
    };
    answers.into_iter().filter_map(check).collect()
}
