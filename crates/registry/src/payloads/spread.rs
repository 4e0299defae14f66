//! Gets an uploaded payload onto the disks of a majority.
//!
//! A replica with time to spare sends it to every voter at once. In a burst it sends only as many
//! copies as make a majority, to the least busy replicas, and repair makes the rest afterwards.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use ledger::Cycle;
use serde::{Deserialize, Serialize};
use summary::Digest;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::peers::{Peers, call};
use crate::rule::{Boot, ReplicaId, is_majority};
use crate::store::{Destination, Payload, Purpose, Store};

/// How many bytes may still be on their way to slow replicas after a majority has them.
const BACKLOG_BYTES: usize = 16 << 20;
/// How many summaries are taken in at once.
const ARRIVING: usize = 4;
/// How long the chosen replicas have before the others are sent a copy after all.
const PATIENCE: Duration = Duration::from_millis(200);

/// A payload that no entry names yet. The answer is the digest of what was synced, and by whom.
#[derive(Clone, Serialize, Deserialize)]
pub struct Upload {
    purpose: Purpose,
    destination: Option<Destination>,
    bytes: Bytes,
}
call!(Upload -> (Digest, Boot), Bulk, 10);

impl Upload {
    /// The schedulers' inputs have the same purpose, but are for no cycle.
    pub fn schedule(&self) -> Option<Bytes> {
        let is_one = self.purpose == Purpose::Schedule && self.destination.is_some();
        is_one.then(|| self.bytes.clone())
    }
}

/// A payload that a majority has synced.
pub struct Stored {
    pub digest: Digest,
    pub holders: Holders,
}

/// The processes that have synced a payload.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Holders(Vec<Boot>);

impl Holders {
    /// A replica that has started since doesn't count: its copy may have gone with its disk.
    pub fn are_majority(&self, voters: &[BTreeSet<ReplicaId>], peers: &Peers) -> bool {
        let holds = |id, &boot: &Boot| boot.replica == id && peers.is_latest(boot);
        is_majority(voters, |id| self.0.iter().any(|boot| holds(id, boot)))
    }
}

pub struct Spreader {
    me: ReplicaId,
    store: Arc<Store>,
    peers: Arc<Peers>,
    spreading_bytes: usize,
    arriving: Arc<Semaphore>,
    spreading: Semaphore,
    backlog: Arc<Semaphore>,
    /// Each copy on its way to a replica holds a clone of that replica's token.
    tokens: Mutex<BTreeMap<ReplicaId, Arc<()>>>,
}

impl Spreader {
    pub fn new(
        me: ReplicaId,
        store: Arc<Store>,
        peers: Arc<Peers>,
        spreading_bytes: usize,
    ) -> Arc<Self> {
        Arc::new(Self {
            me,
            store,
            peers,
            spreading_bytes,
            arriving: Arc::new(Semaphore::new(ARRIVING)),
            spreading: Semaphore::new(spreading_bytes),
            backlog: Arc::new(Semaphore::new(BACKLOG_BYTES)),
            tokens: Mutex::default(),
        })
    }

    /// Waits for the uploads that are queueing now to have their turn.
    pub async fn let_uploads_pass(&self) {
        _ = self.spreading.acquire().await;
    }

    fn token(&self, id: ReplicaId) -> Arc<()> {
        let mut tokens = self.tokens.lock().unwrap_or_else(PoisonError::into_inner);
        tokens.entry(id).or_default().clone()
    }

    /// Lets the remaining copies go on if there is room. If not, repair makes them later.
    fn finish_later(&self, copies: impl Future<Output = usize> + Send + 'static, bytes: u32) {
        if let Ok(room) = self.backlog.clone().try_acquire_many_owned(bytes) {
            tokio::spawn(copies.map(|_| drop(room)));
        }
    }

    /// Takes summaries in only as fast as they are passed on. The rest of a burst waits with its
    /// senders, where it takes none of the memory or the threads that small writes need.
    pub async fn turn_to_upload(self: Arc<Self>) -> Option<OwnedSemaphorePermit> {
        let turn = self.arriving.clone().acquire_owned().await.ok();
        self.let_uploads_pass().await;
        turn
    }

    /// Returns once a majority of the voters has synced the payload.
    pub async fn spread(
        self: &Arc<Self>,
        voters: &[BTreeSet<ReplicaId>],
        bytes: Bytes,
        purpose: Purpose,
        cycle: Option<&Cycle>,
    ) -> io::Result<Stored> {
        let destination = cycle.map(Destination::of);
        let upload = Upload {
            purpose,
            destination,
            bytes,
        };
        let size = upload.bytes.len().min(self.spreading_bytes) as u32;
        let is_summary = upload.purpose == Purpose::Summary;
        let (_turn, mut sparing) = match self.spreading.try_acquire_many(size) {
            Err(_) if is_summary => (self.spreading.acquire_many(size).await.ok(), true),
            turn => (
                turn.ok(),
                is_summary && self.arriving.available_permits() == 0,
            ),
        };
        let mut unsent = self.best_last(voters);
        let (mut copies, mut failures) = (FuturesUnordered::new(), Vec::new());
        let (mut hoped_for, mut holders) = (BTreeSet::new(), Holders::default());
        loop {
            while !(sparing && is_majority(voters, |id| hoped_for.contains(&id)))
                && let Some(id) = unsent.pop()
            {
                hoped_for.insert(id);
                let token = self.token(id);
                let copy = self.clone().put_on(id, upload.clone());
                copies.push(copy.map(move |copied| (id, copied, token)));
            }
            match timeout(PATIENCE, copies.next()).await {
                Ok(Some((_, Ok((digest, boot)), _))) => {
                    holders.0.push(boot);
                    if holders.are_majority(voters, &self.peers) {
                        self.finish_later(copies.count(), size);
                        return Ok(Stored { digest, holders });
                    }
                    if !self.peers.is_latest(boot) {
                        hoped_for.remove(&boot.replica);
                        failures.push(format!("replica {} is starting", boot.replica));
                    }
                }
                Ok(Some((id, Err(error), _))) => {
                    hoped_for.remove(&id);
                    failures.push(format!("replica {id}: {error}"));
                }
                Ok(None) => {
                    let message =
                        format!("no majority saved the payload ({})", failures.join("; "));
                    return Err(io::Error::other(message));
                }
                Err(_) => sparing = false,
            }
        }
    }

    /// The voters, ending with this replica and, before it, those with the fewest copies to take.
    fn best_last(&self, voters: &[BTreeSet<ReplicaId>]) -> Vec<ReplicaId> {
        let everyone: BTreeSet<_> = voters.iter().flatten().copied().collect();
        let mut everyone = Vec::from_iter(everyone);
        everyone.sort_by_cached_key(|&id| {
            let busy = Arc::strong_count(&self.token(id));
            // Ties go to the replicas that follow this one, so that no one is everyone's choice.
            let distance = id.wrapping_sub(self.me);
            Reverse((id != self.me, !self.peers.is_in_touch(id), busy, distance))
        });
        everyone
    }

    async fn put_on(self: Arc<Self>, id: ReplicaId, upload: Upload) -> io::Result<(Digest, Boot)> {
        match id == self.me {
            true => self.keep(upload).await,
            false => self.peers.call(id, upload).await,
        }
    }

    /// Syncs this replica's own copy.
    pub async fn keep(&self, upload: Upload) -> io::Result<(Digest, Boot)> {
        let payload = Payload::new(upload.bytes);
        let digest = payload.digest();
        let saving = (self.store).put_upload(payload, upload.purpose, upload.destination);
        saving.await.map(|()| (digest, self.peers.own_boot()))
    }
}
