//! Gets an uploaded payload onto the disks of a majority.
//!
//! A replica with time to spare sends it to every voter at once. In a burst it sends only as many
//! copies as make a majority, to the least busy replicas, and repair makes the rest afterwards.
//! Operators take turns. A summary that came as a small patch goes on as that, to every voter.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use ledger::Cycle;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use summary::Digest;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::copies::Copies;
use super::patches::{Patch, Patches};
use super::turns::{Turn, Turns};
use crate::peers::{Lane, Peers, call};
use crate::rule::{Boot, ReplicaId, is_majority};
use crate::store::{Destination, Payload, Purpose, Store};

/// How many bytes may still be on their way to slow replicas after a majority has them.
const BACKLOG_BYTES: usize = 16 << 20;
/// How many of one operator's summaries are taken in at once. The others together get one more.
const ARRIVING: usize = 4;
/// An operator is sending little while it holds no more than one part in this many of what may be passed on
/// at once. That much more room is kept beyond what any one may hold.
const LITTLE: usize = 8;
/// How long the chosen replicas have before one that is quicker is sent a copy after all.
const PATIENCE: Duration = Duration::from_millis(200);

/// A payload that no entry names yet. The answer is the digest of what was synced, and by whom.
#[derive(Clone, Serialize, Deserialize)]
pub struct Upload {
    purpose: Purpose,
    destination: Option<Destination>,
    bytes: Bytes,
    #[serde(skip)]
    is_express: bool,
}
call!(Upload -> (Digest, Boot), _, 10, fn lane(&self) -> Lane {
    lane_for(self.is_express)
});

/// The same for a summary, as a patch. It has no answer from a replica that needs the whole.
#[derive(Serialize, Deserialize)]
pub struct UploadPatch(Patch, Option<Destination>, #[serde(skip)] bool);
call!(UploadPatch -> Option<(Digest, Boot)>, _, 10, fn lane(&self) -> Lane {
    lane_for(self.2)
});

fn lane_for(is_express: bool) -> Lane {
    match is_express {
        true => Lane::Express,
        false => Lane::Bulk,
    }
}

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
    arriving: Arc<Turns>,
    spreading: Arc<Turns>,
    backlog: Arc<Semaphore>,
    copies: Copies,
    pub patches: Patches,
    hedged: Counter,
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
            arriving: Turns::new(ARRIVING, 1),
            spreading: Turns::new(spreading_bytes, spreading_bytes / LITTLE),
            backlog: Arc::new(Semaphore::new(BACKLOG_BYTES)),
            copies: Copies::default(),
            patches: Patches::default(),
            hedged: Counter::default(),
        })
    }

    pub fn register(&self, registry: &mut Registry) {
        let [unread, read] = [&self.arriving, &self.spreading].map(|it| it.waiting.clone());
        registry.register(
            "waiting",
            "Summaries that are still with their senders",
            unread,
        );
        registry.register("queued", "Those that wait to be passed on", read);
        let hedged = self.hedged.clone();
        registry.register("hedged", "Copies sent because another was slow", hedged);
    }

    /// Waits for the uploads that are queueing now to have their turn.
    pub async fn let_uploads_pass(&self) {
        self.spreading.let_all_pass().await;
    }

    /// Lets the remaining copies go on if there is room. If not, repair makes them later.
    fn finish_later(&self, copies: impl Future<Output = usize> + Send + 'static, bytes: u32) {
        if let Ok(room) = self.backlog.clone().try_acquire_many_owned(bytes) {
            tokio::spawn(copies.map(|_| drop(room)));
        }
    }

    /// Takes summaries in only as fast as they are passed on. The rest of a burst waits with its
    /// senders, where it takes none of the memory or the threads that small writes need.
    pub async fn turn_to_upload(&self, operator: &str, bytes: usize) -> Turn {
        let turn = self.arriving.take(operator, bytes, 1).await;
        (self
            .spreading
            .let_rivals_pass(operator, bytes, 2 * ARRIVING + 1))
        .await;
        turn
    }

    /// Waits until an operator may pass on a summary of so many bytes.
    pub async fn turn_to_spread(&self, operator: &str, bytes: usize) -> Turn {
        self.spreading.take(operator, bytes, bytes).await
    }

    /// Returns once a majority of the voters has synced the payload. A summary needs a `turn`.
    pub async fn spread(
        self: &Arc<Self>,
        voters: &[BTreeSet<ReplicaId>],
        (bytes, patch): (Bytes, Option<Patch>),
        (purpose, turn): (Purpose, Option<Turn>),
        cycle: Option<&Cycle>,
    ) -> io::Result<Stored> {
        let size = bytes.len();
        let patch = patch
            .filter(|it| it.is_worthwhile(size))
            .inspect(|it| self.patches.keep(it));
        // A copy that is spared is fetched whole later.
        let is_burst = patch.is_none()
            && (turn.as_ref()).is_some_and(|it| it.has_waited || self.arriving.is_crowded());
        let upload = Upload {
            purpose,
            destination: cycle.map(Destination::of),
            bytes,
            is_express: (turn.as_ref()).is_none_or(|it| it.held <= self.spreading_bytes / LITTLE),
        };
        let mut unsent = self.best_first(voters);
        let at_first = BTreeMap::from_iter(unsent.iter().map(|&id| (id, self.copies.to(id))));
        let (mut copies, mut failures) = (FuturesUnordered::new(), Vec::new());
        let (mut hoped_for, mut holders) = (BTreeSet::new(), Holders::default());
        // Once the chosen are late: how many bytes another must have saved meanwhile to count as quicker.
        let mut overdue = None;
        loop {
            for id in std::mem::take(&mut unsent) {
                let is_wanted = !is_majority(voters, |id| hoped_for.contains(&id))
                    || !is_burst && !self.peers.is_slow(id);
                // If the link is short, or all are as slow, a further copy would only add to the wait.
                let now = self.copies.to(id);
                let is_quicker =
                    |bytes| now.under_way == 0 || now.saved - at_first[&id].saved > bytes;
                if !is_wanted && !overdue.is_some_and(is_quicker) {
                    unsent.push(id);
                    continue;
                }
                self.hedged.inc_by((!is_wanted).into());
                hoped_for.insert(id);
                let under_way = self.copies.begin(id, size);
                copies.push(self.clone().put_on(id, upload.clone(), patch.clone()).map(
                    move |copied| {
                        under_way.end(copied.is_ok());
                        (id, copied)
                    },
                ));
            }
            match timeout(PATIENCE, copies.next()).await {
                Ok(Some((_, Ok((digest, boot))))) => {
                    holders.0.push(boot);
                    if holders.are_majority(voters, &self.peers) {
                        self.finish_later(copies.count(), size.min(self.spreading_bytes) as u32);
                        return Ok(Stored { digest, holders });
                    }
                    if !self.peers.is_latest(boot) {
                        hoped_for.remove(&boot.replica);
                        failures.push(format!("replica {} is starting", boot.replica));
                    }
                }
                Ok(Some((id, Err(error)))) => {
                    hoped_for.remove(&id);
                    failures.push(format!("replica {id}: {error}"));
                }
                Ok(None) => {
                    let message =
                        format!("no majority saved the payload ({})", failures.join("; "));
                    return Err(io::Error::other(message));
                }
                Err(_) => {
                    let is_late = |id: &&ReplicaId| holders.0.iter().all(|it| it.replica != **id);
                    let owed = |id: &ReplicaId| match self.peers.unfitness(*id) {
                        (false, false) => 2 * (at_first[id].under_way + size),
                        _ => 0,
                    };
                    overdue = hoped_for.iter().filter(is_late).map(owed).min();
                }
            }
        }
    }

    /// The voters, beginning with this replica, and then those with the least to take.
    fn best_first(&self, voters: &[BTreeSet<ReplicaId>]) -> Vec<ReplicaId> {
        let everyone: BTreeSet<_> = voters.iter().flatten().copied().collect();
        let mut everyone = Vec::from_iter(everyone);
        everyone.sort_by_cached_key(|&id| {
            // Ties go to the replicas that follow this one, so that no one is everyone's choice.
            let (owed, distance) = (self.copies.to(id).owed(), id.wrapping_sub(self.me));
            (id != self.me, self.peers.unfitness(id), owed, distance)
        });
        everyone
    }

    async fn put_on(
        self: Arc<Self>,
        id: ReplicaId,
        upload: Upload,
        patch: Option<Patch>,
    ) -> io::Result<(Digest, Boot)> {
        if id == self.me {
            return self.keep(upload).await;
        }
        if let Some(patch) = patch
            && let Some(saved) = (self.peers.call(
                id,
                UploadPatch(patch, upload.destination, upload.is_express),
            ))
            .await?
        {
            return Ok(saved);
        }
        self.peers.call(id, upload).await
    }

    pub async fn keep_patched(
        &self,
        UploadPatch(patch, destination, _): UploadPatch,
    ) -> io::Result<Option<(Digest, Boot)>> {
        let Some(payload) = patch.apply(&self.store).await else {
            return Ok(None);
        };
        self.patches.keep(&patch);
        (self
            .store
            .put_upload(payload, Purpose::Summary, destination))
        .await?;
        Ok(Some((patch.digest, self.peers.own_boot())))
    }

    /// Syncs this replica's own copy.
    pub async fn keep(&self, upload: Upload) -> io::Result<(Digest, Boot)> {
        let payload = Payload::new(upload.bytes);
        let digest = payload.digest();
        let saving = (self.store).put_upload(payload, upload.purpose, upload.destination);
        saving.await.map(|()| (digest, self.peers.own_boot()))
    }
}
