//! Carries Raft's messages to other replicas, each under the boots that its ballot is tied to.

use std::sync::Arc;

use bytes::Bytes;
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{AnyError, BasicNode, RaftNetworkFactory, RaftNetworkV2};
use serde::{Deserialize, Serialize};

use super::{LogId, LogStore, Snapshot, Types, Vote, ballot_of};
use crate::peers::{Call, Peers, call};
use crate::rule::ReplicaId;

/// The answer waits for a sync. If that were given up, the next would have newer entries to sync,
/// and a slow disk would never be counted.
#[derive(Serialize, Deserialize)]
pub struct Append(pub AppendEntriesRequest<Types>);
call!(Append -> Appended, Control, 60);

/// An append with no entries. One that hangs holds up the next heartbeat.
#[derive(Serialize, Deserialize)]
pub struct Beat(pub AppendEntriesRequest<Types>);
call!(Beat -> Appended, Control, 2);

/// Asks for a pre-vote.
#[derive(Serialize, Deserialize)]
pub struct Sound(pub VoteRequest<Types>);
call!(Sound -> VoteResponse<Types>, Control, 1);

/// Asks for a vote. One that a slow disk makes late still saves a second election.
#[derive(Serialize, Deserialize)]
pub struct Ask(pub VoteRequest<Types>);
call!(Ask -> VoteResponse<Types>, Control, 60);

#[derive(Serialize, Deserialize)]
pub struct Install(pub Vote, pub Snapshot);
call!(Install -> SnapshotResponse<Types>, Bulk, 60);

#[derive(Serialize, Deserialize)]
pub struct HandOver(pub TransferLeaderRequest<Types>);
call!(HandOver -> TransferLeaderResponse<Types>, Control, 2);

/// openraft's answer to an append, in a form that can be sent.
#[derive(Debug, Serialize, Deserialize)]
pub enum Appended {
    Matched(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(matched) => Self::Matched(matched),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
        }
    }
}

impl Appended {
    fn into_result(self) -> AppendResult<Types> {
        match self {
            Self::Matched(matched) => Ok(matched),
            Self::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
            Self::Conflict(log_id, hint) => Err(AppendError::Conflict {
                log_id,
                hint: hint.map(ConflictHint::new),
            }),
        }
    }
}

pub struct Network {
    pub id: ReplicaId,
    pub peers: Arc<Peers>,
    pub log: LogStore,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, target: ReplicaId, node: &BasicNode) -> Link {
        self.peers.learn_addresses([(target, node.addr.clone())]);
        Link {
            me: self.id,
            peers: self.peers.clone(),
            log: self.log.clone(),
            target,
        }
    }
}

pub struct Link {
    me: ReplicaId,
    peers: Arc<Peers>,
    log: LogStore,
    target: ReplicaId,
}

impl Link {
    /// It fails if the ballot is void. Raft treats that as a lost message too.
    async fn send<C: Call>(&self, vote: Vote, call: C) -> Result<C::Reply, Unreachable<Types>> {
        let boots = self.peers.tag(ballot_of(&vote)).ok_or_else(lost)?;
        let reply = self.peers.call_under(boots, self.target, call).await;
        reply.map_err(|_| lost())
    }

    /// A ballot that names this replica and is above its own comes from a life that it has
    /// forgotten. openraft would go on leading, and take no write. It yields to one of replica 0.
    fn disown(&self, theirs: &mut Vote) {
        let ballot = ballot_of(theirs);
        if ballot.candidate == self.me && ballot > self.log.ballot() {
            *theirs = Vote::new(ballot.term + 1, 0);
        }
    }
}

fn lost() -> Unreachable<Types> {
    Unreachable::new(&AnyError::error("no answer"))
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let mut appended = match request.entries.is_empty() {
            true => self.send(request.vote, Beat(request)).await?,
            false => self.send(request.vote, Append(request)).await?,
        };
        if let Appended::HigherVote(theirs) = &mut appended {
            self.disown(theirs);
        }
        Ok(appended.into_result())
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let vote = request.vote;
        let response = self.send(vote, Ask(request)).await;
        // No one may lead on the strength of an own vote that a power cut could take back.
        self.log.until_saved(ballot_of(&vote)).await;
        let mut response = response?;
        self.disown(&mut response.vote);
        Ok(response)
    }

    /// A pre-vote promises nothing, so it ties no ballot to the boots.
    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let boots = self.peers.fingerprint();
        let response = self.peers.call_under(boots, self.target, Sound(request));
        let mut response = response.await.map_err(|_| lost())?;
        self.disown(&mut response.vote);
        Ok(response)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Bytes>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let snapshot = Snapshot {
            meta: snapshot.meta,
            state: snapshot.snapshot,
        };
        let mut response = tokio::select! {
            closed = cancel => return Err(closed.into()),
            response = self.send(vote, Install(vote, snapshot)) => response?,
        };
        self.disown(&mut response.vote);
        Ok(response)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.send(*request.from_leader(), HandOver(request)).await?)
    }
}
