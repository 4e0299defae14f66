//! What an administrator does to the cluster itself: form it, change its members, override a wait.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use protocol::Member;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::Unavailable;
use crate::barrier::PROMPT;
use crate::consensus::{Change, LogId, Membership, Node};
use crate::landmark::Landmark;
use crate::leader::Leader;
use crate::payloads::{IsWhole, Repair};
use crate::peers::{Peers, call};
use crate::recovery::Recovery;
use crate::rule::{ReplicaId, must_all_know};

/// How long a call waits for its effect. Each of them can be repeated, and then carries on.
const WAIT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(20);
/// A removal is refused after this long. A replica that lacks nothing can say so within a second.
const WHOLE_WITHIN: Duration = Duration::from_secs(3);

/// Asks a running replica which entry sets the members, by both its log on disk and its landmark.
#[derive(Serialize, Deserialize)]
pub struct StoredMembers;
call!(StoredMembers -> Option<LogId>, Control, 5);

/// The cluster at one moment. A change that is judged by it applies only to these members.
struct Seen {
    members: Membership,
    set_by: Option<LogId>,
    /// The length of a log that holds all that had been acknowledged.
    entries: u64,
}

#[derive(Debug, thiserror::Error)]
#[error("the members have changed since this order was given")]
pub struct Overtaken;

pub struct Members {
    node: Arc<Node>,
    peers: Arc<Peers>,
    leader: Arc<Leader>,
    repair: Arc<Repair>,
    landmark: Arc<Landmark>,
    recovery: Arc<Recovery>,
}

impl Members {
    pub fn new(
        node: &Arc<Node>,
        peers: &Arc<Peers>,
        leader: &Arc<Leader>,
        repair: &Arc<Repair>,
        landmark: &Arc<Landmark>,
        recovery: &Arc<Recovery>,
    ) -> Self {
        Self {
            node: node.clone(),
            peers: peers.clone(),
            leader: leader.clone(),
            repair: repair.clone(),
            landmark: landmark.clone(),
            recovery: recovery.clone(),
        }
    }

    /// Forms a cluster of these replicas, and waits until it serves.
    ///
    /// All of them must answer. If any has a log already, nothing is formed anew, and it
    /// fails unless those are the voters.
    pub async fn form_cluster(&self, members: Vec<Member>) -> anyhow::Result<()> {
        let count = members.len();
        let members: BTreeMap<_, _> = members.into_iter().map(|it| (it.id, it.address)).collect();
        ensure!(members.len() == count, "a replica is listed twice");
        ensure!(!members.contains_key(&0), "replicas are numbered from 1");
        let me = self.node.id;
        ensure!(members.contains_key(&me), "replica {me} is not listed");
        let listed: Vec<_> = members.keys().copied().collect();
        // These fail while a replica has yet to start, so they are worth repeating.
        let found = self.recovery.found(members).await;
        found.map_err(|error| Unavailable::because(format!("{error:#}")))?;
        let serving = until(WAIT, || async { self.leader.catch_up().await.is_ok() }).await;
        serving.ok_or(Unavailable::because(
            "the cluster is formed, but has no leader yet",
        ))?;
        let voters: Vec<_> = self.see()?.members.voter_ids().collect();
        ensure!(
            voters == listed,
            "a cluster is formed already, of replicas {voters:?} and not {listed:?}: change it with `admin add-replica` and `admin remove-replica`"
        );
        Ok(())
    }

    /// Adds a running replica. It votes only once it holds the log and every payload.
    pub async fn add_replica(
        &self,
        id: ReplicaId,
        address: String,
        sent_at: Option<u64>,
    ) -> anyhow::Result<()> {
        ensure!(id > 0, "replicas are numbered from 1");
        let mut seen = self.look_since(sent_at).await?;
        match seen.members.get_node(&id) {
            Some(node) => ensure!(node.addr == address, "replica {id} is at {}", node.addr),
            None => {
                ensure!(
                    !self
                        .recovery
                        .belonging
                        .is_of_another_cluster(id, &address)
                        .await,
                    "replica {id} holds the history of another cluster: start it on an empty state folder"
                );
                (self.change(Change::AddLearner(id, address.clone()), &seen)).await?;
                seen = self.look().await?;
            }
        }
        self.peers.learn_addresses([(id, address)]);
        let whole = until(WAIT, || self.is_whole(id, seen.entries)).await;
        whole.with_context(|| format!("replica {id} hasn't copied the history yet: ask again"))?;
        let voters: BTreeSet<_> = seen.members.voter_ids().collect();
        if !voters.contains(&id) {
            let seen = &seen;
            let knows = |it| until(WHOLE_WITHIN, move || self.has_stored(it, seen));
            let each = voters.iter().filter(|_| must_all_know(voters.len()));
            for &voter in each {
                knows(voter).await.with_context(|| {
                    format!("replica {id} can't vote while replica {voter} is away, or can't write in its identity folder: start, mend or remove that one, and ask again")
                })?;
            }
            let enough = knows(id).await.is_some() && holds_for_majority(&voters, knows).await;
            ensure!(
                enough,
                Unavailable::because(
                    "too few replicas have stored the members yet: each must be able to write in its identity folder"
                )
            );
        }
        Ok(self.change(Change::Promote(id), &seen).await?)
    }

    /// Removes a replica, provided that those that stay can do without it.
    pub async fn remove_replica(&self, id: ReplicaId, sent_at: Option<u64>) -> anyhow::Result<()> {
        let seen = self.look_since(sent_at).await?;
        let voters = || seen.members.voter_ids();
        let staying = BTreeSet::from_iter(voters().filter(|&other| other != id));
        if voters().any(|voter| voter == id) {
            let seen = &seen;
            let is_whole = |other| async move {
                until(WHOLE_WITHIN, || self.is_whole(other, seen.entries)).await?;
                // The one that leaves may be wiped, and what it knew of earlier changes with it.
                until(WHOLE_WITHIN, || self.has_stored(other, seen)).await
            };
            ensure!(
                holds_for_majority(&staying, is_whole).await,
                "without replica {id}, no majority is running and holds every payload, and can write in its identity folder"
            );
        }
        // Even if it is no member, so that an earlier order to add it is overtaken.
        Ok(self.change(Change::Remove(id), &seen).await?)
    }

    /// Makes this starting replica join with the answers that it can get, though they are too few,
    /// and with it as many others as a majority takes. It returns once the cluster serves.
    ///
    /// Whatever was acknowledged and is held only by the silent replicas is lost.
    pub async fn force_join(&self) {
        self.recovery.force();
        while !self.node.has_joined() {
            sleep(POLL).await;
        }
        loop {
            self.recovery.pass_on_override().await;
            if self.leader.catch_up().await.is_ok() {
                return;
            }
        }
    }

    /// The answer to [`StoredMembers`].
    pub async fn stored(&self) -> anyhow::Result<Option<LogId>> {
        self.node.raft()?;
        let set_by = self.landmark.store().await?;
        self.node.log.flush().await?;
        Ok(set_by)
    }

    async fn look(&self) -> Result<Seen, Unavailable> {
        self.leader.catch_up().await?;
        self.see()
    }

    /// The same, for an order whose sender knew the log as far as the index `sent_at`.
    async fn look_since(&self, sent_at: Option<u64>) -> anyhow::Result<Seen> {
        let (arrived, own) = (Instant::now(), self.see()?.set_by);
        let seen = self.look().await?;
        if sent_at.is_none() && seen.set_by != own && arrived.elapsed() >= PROMPT {
            return Err(Unavailable::because(Overtaken).into());
        }
        let set_at = seen.set_by.map_or(0, |id| id.index);
        ensure!(sent_at.is_none_or(|index| set_at <= index), Overtaken);
        Ok(seen)
    }

    fn see(&self) -> Result<Seen, Unavailable> {
        let metrics = self.node.raft()?.server_metrics();
        let stored = metrics.borrow_watched().membership_config.clone();
        Ok(Seen {
            members: stored.membership().clone(),
            set_by: *stored.log_id(),
            entries: *self.node.machine.progress().borrow(),
        })
    }

    async fn change(&self, change: Change, seen: &Seen) -> Result<(), Unavailable> {
        self.leader.change_members(change, seen.set_by).await
    }

    async fn is_whole(&self, id: ReplicaId, entries: u64) -> bool {
        if id == self.node.id {
            return self.repair.is_whole(IsWhole(entries)).await;
        }
        self.peers.call(id, IsWhole(entries)).await.unwrap_or(false)
    }

    async fn has_stored(&self, id: ReplicaId, seen: &Seen) -> bool {
        let set_by = match id == self.node.id {
            true => self.stored().await.ok(),
            false => self.peers.call(id, StoredMembers).await.ok(),
        };
        set_by >= Some(seen.set_by)
    }
}

async fn holds_for_majority<F: Future<Output = Option<()>>>(
    replicas: &BTreeSet<ReplicaId>,
    holds: impl Fn(ReplicaId) -> F,
) -> bool {
    let answers: FuturesUnordered<_> = replicas.iter().map(|&id| holds(id)).collect();
    let majority = replicas.len() / 2 + 1;
    answers.filter_map(ready).take(majority).count().await == majority
}

async fn until<F: Future<Output = bool>>(limit: Duration, holds: impl Fn() -> F) -> Option<()> {
    let poll = async {
        while !holds().await {
            sleep(POLL).await;
        }
    };
    timeout(limit, poll).await.ok()
}
