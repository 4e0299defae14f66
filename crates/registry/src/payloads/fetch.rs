//! Finds payloads on this disk or another's, or else decides whether they can still turn up.
//!
//! An acknowledged payload was synced by a majority, and a replica that loses its copy fetches it
//! again before it runs. So if a running majority never had a payload, it was never acknowledged.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use summary::{Digest, MAX_SUMMARY_BYTES};
use tokio::time::{Instant, sleep, timeout};

use crate::consensus::LogStore;
use crate::peers::{Lane, Peers, call};
use crate::rule::{ReplicaId, are_enough};
use crate::store::{Holding, Payload, Purpose, Store, lock};
use crate::vault::Vault;

/// How long one replica is given to supply a payload before the next is asked as well.
pub const PATIENCE: Duration = Duration::from_millis(100);
/// After a slow fetch, it is given up to this much longer, for so long.
const LONGEST_PACE: Duration = Duration::from_secs(2);
const PACE_LIFE: Duration = Duration::from_secs(3);
/// How long a catch-up waits for a slow disk. To give up would only start the same read again.
pub(super) const GRACE: Duration = Duration::from_mins(1);
/// An answer takes no further payloads once it has this many bytes.
const ANSWER_BYTES: usize = 2 << 20;

/// The answer is what the replica has of each of the first few. It comes with its grace.
#[derive(Serialize, Deserialize)]
pub struct Fetch(Vec<Digest>, #[serde(skip)] Duration);
call!(Fetch -> Vec<Holding>, _, 5, fn lane(&self) -> Lane {
    lane_for(self.1)
}, fn reply_bytes(&self) -> usize {
    MAX_SUMMARY_BYTES
}, fn grace(&self) -> Duration {
    self.1
});

/// Only a catch-up has any grace, and no caller is waiting for that.
fn lane_for(grace: Duration) -> Lane {
    match grace.is_zero() {
        true => Lane::Bulk,
        false => Lane::Background,
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Missing {
    #[error("no replica within reach has payload {0}")]
    ForNow(Digest),
    #[error("the registry holds no payload {0}")]
    ForGood(Digest),
    #[error("{0} may be in the history's stores, which can't be read: {1}")]
    InStores(Digest, String),
}

impl From<Missing> for io::Error {
    fn from(missing: Missing) -> Self {
        Self::other(missing)
    }
}

/// For each replica that answered, whether it can vouch that it never had each payload asked for.
pub(super) struct Denials(BTreeMap<ReplicaId, Vec<bool>>);

pub struct Fetcher {
    pub store: Arc<Store>,
    pub vault: Vault,
    me: ReplicaId,
    peers: Arc<Peers>,
    log: LogStore,
    /// The count of the store's losses that it has made good. `u64::MAX` until it has recovered.
    recovered_from: AtomicU64,
    /// When a fetch for a caller last ended, and how much more patience it earned the next.
    pace: Mutex<Option<(Instant, Duration)>>,
}

impl Fetcher {
    pub fn new(
        me: ReplicaId,
        store: Arc<Store>,
        vault: Vault,
        peers: Arc<Peers>,
        log: LogStore,
    ) -> Self {
        Self {
            store,
            vault,
            me,
            peers,
            log,
            recovered_from: AtomicU64::new(u64::MAX),
            pace: Mutex::default(),
        }
    }

    /// Call it once this replica has fetched all that this many [`Store::losses`] may have taken.
    pub(super) fn mark_recovered(&self, losses: u64) {
        self.recovered_from.store(losses, SeqCst);
    }

    /// The bytes of a payload that the log names. If they had to be fetched, they are saved here.
    pub async fn get(&self, digest: Digest) -> Result<Bytes, Missing> {
        self.complete(digest, self.own(digest).await, true).await
    }

    /// The bytes of any payload. It may be an unused upload, so a copy is only repaired, not made.
    ///
    /// A gate may be waiting, so if this disk is slow the other replicas are asked as well.
    pub async fn look_up(&self, digest: Digest) -> Result<Bytes, Missing> {
        let (wanted, own) = ([digest], self.own(digest));
        let elsewhere = sleep(PATIENCE).then(|()| self.fetch_for_a_caller(&wanted));
        let own = tokio::select! {
            biased;
            own = own => own,
            Ok(payloads) = elsewhere => return Ok(payloads[0].bytes().clone()),
        };
        let saves = matches!(own, Holding::Damaged);
        self.complete(digest, own, saves).await
    }

    pub async fn answer(&self, Fetch(digests, _): Fetch) -> io::Result<Vec<Holding>> {
        // Read first, since recovery may end while the disk is being searched.
        let recovered_from = self.recovered_from.load(SeqCst);
        let mut holdings = self.store.holdings(digests, ANSWER_BYTES).await?;
        let recovered = recovered_from == self.store.losses();
        for holding in &mut holdings {
            if !recovered && *holding == Holding::Nothing {
                *holding = Holding::NotYet;
            }
        }
        Ok(holdings)
    }

    async fn own(&self, digest: Digest) -> Holding {
        let own = self.answer(Fetch(vec![digest], Duration::ZERO)).await.ok();
        own.and_then(|mut it| it.pop()).unwrap_or(Holding::Damaged)
    }

    /// The bytes of this replica's `own` copy, or else of another's.
    async fn complete(&self, digest: Digest, own: Holding, saves: bool) -> Result<Bytes, Missing> {
        if let Holding::Intact(bytes) = own {
            return Ok(bytes);
        }
        let payload = self.fetch_one(digest).await?;
        let bytes = payload.bytes().clone();
        if saves && let Err(error) = self.store.put(vec![payload], Purpose::Summary).await {
            tracing::warn!(%digest, %error, "a fetched payload could not be saved");
        }
        Ok(bytes)
    }

    async fn fetch_one(&self, digest: Digest) -> Result<Payload, Missing> {
        match self.fetch_for_a_caller(&[digest]).await {
            Ok(mut found) => Ok(found.remove(0)),
            Err(denials) => Err(self
                .judge(&[digest], denials, &self.voters())
                .await
                .remove(0)),
        }
    }

    /// On a link that is short, asking two replicas for the same bytes would only slow it further.
    async fn fetch_for_a_caller(&self, digests: &[Digest]) -> Result<Vec<Payload>, Denials> {
        let (began, last) = (Instant::now(), *lock(&self.pace));
        let pace = last.filter(|it| it.0.elapsed() < PACE_LIFE);
        let patience = PATIENCE + pace.map_or(Duration::ZERO, |it| it.1);
        let found = self.fetch_some(digests, patience, Duration::ZERO).await?;
        // Time that went on waiting for a silent replica says nothing of the link.
        let took = began.elapsed();
        let took = took.checked_sub(patience).unwrap_or(took);
        *lock(&self.pace) = Some((Instant::now(), LONGEST_PACE.min(2 * took)));
        Ok(found)
    }

    pub(super) fn voters(&self) -> Vec<BTreeSet<ReplicaId>> {
        self.log.voters()
    }

    /// Some of the payloads, or else what the other replicas said of them.
    ///
    /// It asks the others in turn, the least busy first, so that a quick link carries more, and gives each this
    /// `patience` before it asks the next as well.
    pub(super) async fn fetch_some(
        &self,
        digests: &[Digest],
        patience: Duration,
        grace: Duration,
    ) -> Result<Vec<Payload>, Denials> {
        let mut others = self.peers.others();
        let first = usize::from(digests[0].0[0]) % others.len().max(1);
        others.rotate_left(first);
        others.sort_by_key(|&id| {
            (
                self.peers.unfitness(id),
                self.peers.load(id, lane_for(grace)),
            )
        });
        let ask = async |id| {
            (
                id,
                self.peers.call(id, Fetch(digests.to_vec(), grace)).await,
            )
        };
        let (mut others, mut calls) = (others.into_iter().map(ask), FuturesUnordered::new());
        let mut never_had = BTreeMap::new();
        loop {
            calls.extend(others.next());
            match timeout(patience, calls.next()).await {
                Ok(Some((id, Ok(holdings)))) => {
                    let nothing = denied(&holdings);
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
        Err(Denials(never_had))
    }

    /// Why each of the payloads can't be had.
    pub(super) async fn judge(
        &self,
        digests: &[Digest],
        Denials(mut never_had): Denials,
        voters: &[BTreeSet<ReplicaId>],
    ) -> Vec<Missing> {
        if let Ok(own) = self.answer(Fetch(digests.to_vec(), Duration::ZERO)).await {
            never_had.insert(self.me, denied(&own));
        }
        let judge = |(index, &digest): (usize, &Digest)| match are_enough(voters, |id| {
            never_had.get(&id)?.get(index).copied()
        }) {
            true => Missing::ForGood(digest),
            false => Missing::ForNow(digest),
        };
        digests.iter().enumerate().map(judge).collect()
    }
}

fn denied(holdings: &[Holding]) -> Vec<bool> {
    holdings.iter().map(|it| *it == Holding::Nothing).collect()
}

fn intact(answers: Vec<(Digest, Holding)>) -> Vec<Payload> {
    let check = |(digest, holding)| match holding {
        Holding::Intact(bytes) => Some(Payload::new(bytes)).filter(|it| it.digest() == digest),
        _ => None,
    };
    answers.into_iter().filter_map(check).collect()
}
