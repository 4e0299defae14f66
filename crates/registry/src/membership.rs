//! What an administrator does to the cluster itself: form it, change its members, override a wait.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, ChangeMembers};
use protocol::Member;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::Replica;
use crate::consensus::{Image, LEASE, Membership};
use crate::leader::{Task, Unavailable, replaced};
use crate::peers::{Request, Response};
use crate::recovery::rule::{ReplicaId, is_majority};

/// How long a call waits for its effect. Each of them can be repeated, and then carries on.
const WAIT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(20);

#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    AddLearner(ReplicaId, String),
    Promote(ReplicaId),
    Demote(ReplicaId),
    Forget(ReplicaId),
}

impl Change {
    pub fn into_raft(self) -> ChangeMembers<ReplicaId, BasicNode> {
        match self {
            Self::AddLearner(id, at) => ChangeMembers::AddNodes([(id, BasicNode::new(at))].into()),
            Self::Promote(id) => ChangeMembers::AddVoterIds([id].into()),
            Self::Demote(id) => ChangeMembers::RemoveVoters([id].into()),
            Self::Forget(id) => ChangeMembers::RemoveNodes([id].into()),
        }
    }
}

impl Replica {
    /// Forms a cluster of these replicas, and waits until it serves.
    ///
    /// All of them must answer. If any has a log already, nothing is formed anew.
    pub async fn form_cluster(&self, members: Vec<Member>) -> anyhow::Result<()> {
        let count = members.len();
        let members: BTreeMap<_, _> = members.into_iter().map(|it| (it.id, it.address)).collect();
        ensure!(members.len() == count, "a replica is listed twice");
        ensure!(!members.contains_key(&0), "replicas are numbered from 1");
        ensure!(
            members.contains_key(&self.id),
            "replica {} is not listed",
            self.id
        );
        let turn = self.starting.lock().await;
        if !self.has_joined() {
            // A replica with an empty disk has only its config to find the others by.
            let known = self.peers.others();
            for id in members.keys().filter(|&&id| id != self.id) {
                ensure!(
                    known.contains(id),
                    "`replicas` in replica {}'s config lacks {id}",
                    self.id
                );
            }
            let round = self.ask_around().await;
            if round.best_so_far().is_none() {
                let silent = self.silent_in(&round);
                ensure!(silent.is_empty(), "replicas {silent:?} don't answer");
                self.log.adopt(Image::founding(members)?).await?;
                tracing::info!("formed a new cluster");
            }
        }
        drop(turn);
        let serving = until(|| async { self.catch_up().await.is_ok() }).await;
        serving.context("the cluster is formed, but has no leader yet")
    }

    /// Adds a running replica. It votes only once it holds the log and every payload.
    pub async fn add_replica(&self, id: ReplicaId, address: String) -> anyhow::Result<()> {
        ensure!(id > 0, "replicas are numbered from 1");
        match self.members().await?.get_node(&id) {
            Some(node) => ensure!(node.addr == address, "replica {id} is at {}", node.addr),
            None => self.change(Change::AddLearner(id, address.clone())).await?,
        }
        self.peers.learn_addresses([(id, address)]);
        let whole = until(|| async { self.is_whole(id).await }).await;
        whole.with_context(|| format!("replica {id} hasn't copied the history yet: ask again"))?;
        Ok(self.change(Change::Promote(id)).await?)
    }

    /// Removes a replica, provided that those that stay can do without it.
    pub async fn remove_replica(&self, id: ReplicaId) -> anyhow::Result<()> {
        let members = self.members().await?;
        let staying: BTreeSet<_> = members.voter_ids().filter(|&other| other != id).collect();
        if members.voter_ids().any(|voter| voter == id) {
            let mut whole = BTreeSet::new();
            for &other in &staying {
                whole.extend(self.is_whole(other).await.then_some(other));
            }
            if !is_majority(&[staying], |id| whole.contains(&id)) {
                bail!("without replica {id}, no majority is running and holds every payload");
            }
            self.change(Change::Demote(id)).await?;
        } else if members.get_node(&id).is_some() {
            self.change(Change::Forget(id)).await?;
        }
        Ok(())
    }

    /// Makes this starting replica join with the answers that it can get, though they are too few.
    ///
    /// Whatever was acknowledged and is held only by the silent replicas is lost.
    pub async fn force_join(&self) -> anyhow::Result<()> {
        self.forced.store(true, Ordering::Relaxed);
        let joined = until(|| async { self.has_joined() }).await;
        joined.context("the order stands, but the replica is still copying what it lacks")
    }

    /// If this replica leads, passes the lead on, so that stopping it costs no election timeout.
    pub async fn hand_over(&self) {
        let Some(raft) = self.raft.get() else { return };
        let metrics = raft.metrics().borrow_watched().clone();
        let voters: BTreeSet<_> = metrics.membership_config.voter_ids().collect();
        let heir = (metrics.replication.into_iter().flatten())
            .filter(|(id, _)| *id != self.id && voters.contains(id))
            .max_by_key(|&(id, matched)| (self.peers.is_in_touch(id), matched));
        if let Some((heir, _)) = heir
            && raft.trigger().transfer_leader(heir).await.is_ok()
        {
            _ = timeout(LEASE, replaced(raft, self.id)).await;
        }
    }

    /// The membership as this replica's log has it.
    pub(crate) fn membership(&self) -> Result<Membership, Unavailable> {
        let metrics = self.running()?.server_metrics();
        Ok(metrics
            .borrow_watched()
            .membership_config
            .membership()
            .clone())
    }

    async fn members(&self) -> Result<Membership, Unavailable> {
        self.catch_up().await?;
        self.membership()
    }

    async fn change(&self, change: Change) -> Result<(), Unavailable> {
        self.ask_leader(Task::ChangeMembers(change)).await.map(drop)
    }

    async fn is_whole(&self, id: ReplicaId) -> bool {
        if id == self.id {
            return self.repair.missing() == Some(0);
        }
        matches!(
            self.peers.call(id, Request::IsWhole).await,
            Ok(Response::IsWhole(true))
        )
    }
}

async fn until<F: Future<Output = bool>>(holds: impl Fn() -> F) -> Option<()> {
    let poll = async {
        while !holds().await {
            sleep(POLL).await;
        }
    };
    timeout(WAIT, poll).await.ok()
}
