//! Changes of members, as the leader writes them.
//!
//! The voters always change by way of an entry that names both the old set and the new, though Raft
//! itself could change one in a single step. A starting replica takes the voters from the best log
//! that it hears of, and waits for all of those. After a single step, a log that ends just before
//! or just after it can leave out a replica that holds the only sound copy of a write.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::errors::RaftError;
use openraft::{BasicNode, EntryPayload, Precondition};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{LogId, Membership, Raft};
use crate::Unavailable;
use crate::rule::ReplicaId;

const RETRY: Duration = Duration::from_millis(20);

#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    AddLearner(ReplicaId, String),
    Promote(ReplicaId),
    Remove(ReplicaId),
}

/// Makes a change, if the members are still those that the entry `seen` set.
pub async fn change_members(
    raft: &Raft,
    change: Change,
    seen: Option<LogId>,
) -> Result<(), Unavailable> {
    let mut metrics = raft.server_metrics();
    let members = metrics.borrow_watched().membership_config.clone();
    let [voters] = &members.membership().get_joint_config()[..] else {
        return Err(Unavailable::because("a change of members is under way"));
    };
    let (mut next, mut nodes) = (voters.clone(), nodes_of(members.membership()));
    match change {
        Change::AddLearner(id, at) => _ = nodes.entry(id).or_insert(BasicNode::new(at)),
        Change::Promote(id) => _ = next.insert(id),
        Change::Remove(id) if voters.contains(&id) => _ = next.remove(&id),
        Change::Remove(id) => _ = nodes.remove(&id),
    }
    let mut sets = vec![voters.clone(), next];
    sets.dedup();
    if *members.log_id() != seen {
        return Err(Unavailable::because("the members have changed meanwhile"));
    }
    let written = append(raft, sets, nodes, seen).await?;
    loop {
        let committed = metrics.borrow_watched().committed_membership_config.clone();
        if *committed.log_id() >= Some(written) && !is_joint(committed.membership()) {
            return Ok(());
        }
        metrics.changed().await.map_err(Unavailable::in_doubt)?;
    }
}

/// Runs until Raft stops. While this replica leads, it takes the second step of any change.
pub async fn finish_changes(raft: &Raft) {
    let mut metrics = raft.server_metrics();
    loop {
        let now = metrics.borrow_watched().clone();
        let members = now.committed_membership_config;
        if let [old, new] = &members.membership().get_joint_config()[..]
            && now.state.is_leader()
        {
            let mut nodes = nodes_of(members.membership());
            nodes.retain(|id, _| new.contains(id) || !old.contains(id));
            _ = append(raft, vec![new.clone()], nodes, *members.log_id()).await;
            sleep(RETRY).await;
        } else if metrics.changed().await.is_err() {
            return;
        }
    }
}

async fn append(
    raft: &Raft,
    voters: Vec<BTreeSet<ReplicaId>>,
    nodes: BTreeMap<ReplicaId, BasicNode>,
    last_membership_log_id: Option<LogId>,
) -> Result<LogId, Unavailable> {
    let members = Membership::new(voters, nodes).map_err(Unavailable::because)?;
    let unchanged = [Precondition::LastMembershipLogId {
        last_membership_log_id,
    }];
    match raft
        .append_membership(members, EntryPayload::Blank, unchanged)
        .await
    {
        Ok(written) => Ok(written.log_id),
        Err(RaftError::APIError(error)) => Err(error.into()),
        Err(stopped) => Err(Unavailable::in_doubt(stopped)),
    }
}

fn nodes_of(members: &Membership) -> BTreeMap<ReplicaId, BasicNode> {
    (members.nodes().map(|(&id, node)| (id, node.clone()))).collect()
}

fn is_joint(members: &Membership) -> bool {
    members.get_joint_config().len() > 1
}
