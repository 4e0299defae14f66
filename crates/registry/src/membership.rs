//! What an administrator does to the cluster itself: form it, change its members, override a wait.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use protocol::Member;
use tokio::time::{sleep, timeout};

use crate::Unavailable;
use crate::consensus::{Membership, Node};
use crate::leader::{Change, Leader};
use crate::payloads::{IsWhole, Repair};
use crate::peers::Peers;
use crate::recovery::Recovery;
use crate::rule::{ReplicaId, is_majority};

/// How long a call waits for its effect. Each of them can be repeated, and then carries on.
const WAIT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(20);

pub struct Members {
    node: Arc<Node>,
    peers: Arc<Peers>,
    leader: Arc<Leader>,
    repair: Arc<Repair>,
    recovery: Arc<Recovery>,
}

impl Members {
    pub fn new(
        node: &Arc<Node>,
        peers: &Arc<Peers>,
        leader: &Arc<Leader>,
        repair: &Arc<Repair>,
        recovery: &Arc<Recovery>,
    ) -> Self {
        Self {
            node: node.clone(),
            peers: peers.clone(),
            leader: leader.clone(),
            repair: repair.clone(),
            recovery: recovery.clone(),
        }
    }

    /// Forms a cluster of these replicas, and waits until it serves.
    ///
    /// All of them must answer. If any has a log already, nothing is formed anew.
    pub async fn form_cluster(&self, members: Vec<Member>) -> anyhow::Result<()> {
        let count = members.len();
        let members: BTreeMap<_, _> = members.into_iter().map(|it| (it.id, it.address)).collect();
        ensure!(members.len() == count, "a replica is listed twice");
        ensure!(!members.contains_key(&0), "replicas are numbered from 1");
        let me = self.node.id;
        ensure!(members.contains_key(&me), "replica {me} is not listed");
        self.recovery.found(members).await?;
        let serving = until(|| async { self.leader.catch_up().await.is_ok() }).await;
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
        self.recovery.force();
        let joined = until(|| async { self.node.has_joined() }).await;
        joined.context("the order stands, but the replica is still copying what it lacks")
    }

    async fn members(&self) -> Result<Membership, Unavailable> {
        self.leader.catch_up().await?;
        self.node.membership()
    }

    async fn change(&self, change: Change) -> Result<(), Unavailable> {
        self.leader.change_members(change).await
    }

    async fn is_whole(&self, id: ReplicaId) -> bool {
        if id == self.node.id {
            return self.repair.missing() == Some(0);
        }
        self.peers.call(id, IsWhole).await.unwrap_or(false)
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
