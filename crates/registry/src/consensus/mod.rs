//! Raft, from openraft: its types and timing, and our log, state machine and network beneath it.

mod changes;
mod committed;
mod compaction;
mod contact;
mod image;
mod lag;
mod log_store;
mod machine;
mod network;
mod node;
mod reach;
mod supervisor;
mod waiters;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use openraft::{BasicNode, SnapshotPolicy, TokioRuntime, alias};
use openraft_rt::deterministic_rng::DeterministicRng;
use serde::{Deserialize, Serialize};

pub use changes::{Change, change_members, finish_changes};
pub use committed::{keep_noting_commits, read_committed};
pub use compaction::compact_by_cycles;
pub use image::{FORMAT as LOG_FORMAT, Image, Replayed, Snapshot};
pub use log_store::{LOG_FILE, LogStore};
pub use machine::{Machine, State};
pub use network::{Append, Ask, Beat, HandOver, Install, Sound};
pub use node::{Node, replaced};
pub use reach::{PROBE_EVERY, Probe};
pub use supervisor::supervise;
pub use waiters::Topic;

use crate::Tuning;
use crate::rule::{Ballot, Position, ReplicaId};

/// The longest that a follower stands by a silent leader, or a leader goes on without a majority.
const LEASE: Duration = Duration::from_millis(700);
const HEARTBEAT: Duration = Duration::from_millis(50);
/// No heartbeat is sent this soon after an append.
const HEARTBEAT_SPARED: Duration = Duration::from_millis(25);

openraft::declare_raft_types!(
    pub Types:
        D = Proposal,
        R = Option<ledger::Outcome>,
        AsyncRuntime = DeterministicRng<TokioRuntime>,
);

pub type Raft = openraft::Raft<Types, Machine>;
pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Membership = openraft::Membership<ReplicaId, BasicNode>;

/// A ledger entry on its way through the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal(pub ledger::Entry);

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.0, f)
    }
}

async fn start(
    id: ReplicaId,
    seed: u64,
    tuning: &Tuning,
    network: network::Network,
    machine: Machine,
) -> io::Result<Raft> {
    let lease = LEASE.as_millis() as u64;
    // Replicas take their snapshots at different times, so that a majority is never busy with one.
    let snapshot_every = tuning.snapshot_every + seed % (tuning.snapshot_every / 2 + 1);
    let config = openraft::Config {
        heartbeat_interval: HEARTBEAT.as_millis() as u64,
        heartbeat_min_interval: Some(HEARTBEAT_SPARED.as_millis() as u64),
        election_timeout_min: lease / 2,
        election_timeout_max: lease,
        enable_elect: false,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // A leader that sends but can't hear falls silent, so that the others can replace it.
        quorum_loss_probe_interval: Some(3 * lease),
        broadcast_submitted_on_append: Some(true),
        backoff: Some("50ms".into()),
        max_payload_entries: 1000,
        install_snapshot_timeout: 60_000,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(snapshot_every),
        max_in_snapshot_log_to_keep: tuning.snapshot_every / 2,
        replication_lag_threshold: 2 * tuning.snapshot_every,
        ..Default::default()
    };
    let config = Arc::new(config.validate().map_err(io::Error::other)?);
    let log = network.log.clone();
    let raft = Raft::new(id, config, network, log, machine);
    DeterministicRng::<TokioRuntime>::scope(seed, raft)
        .await
        .map_err(io::Error::other)
}

pub fn ballot_of(vote: &Vote) -> Ballot {
    Ballot {
        term: vote.leader_id.term,
        candidate: vote.leader_id.node_id,
    }
}

pub fn position_of(LogId { leader_id, index }: LogId) -> Position {
    Position {
        written_under: Ballot {
            term: leader_id.term,
            candidate: leader_id.node_id,
        },
        index,
    }
}

pub fn addresses_of(membership: &Membership) -> BTreeMap<ReplicaId, String> {
    let nodes = membership.nodes();
    nodes.map(|(&id, node)| (id, node.addr.clone())).collect()
}
