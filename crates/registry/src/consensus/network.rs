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

#[derive(Serialize, Deserialize)]
pub struct Append(pub AppendEntriesRequest<Types>);
call!(Append -> Appended, Control, 2);

/// Asks for a pre-vote.
#[derive(Serialize, Deserialize)]
pub struct Sound(pub VoteRequest<Types>);
call!(Sound -> VoteResponse<Types>, Control, 1);

/// Asks for a vote. One that a slow disk makes late still saves a second election.
#[derive(Serialize, Deserialize)]
pub struct Ask(pub VoteRequest<Types>);
call!(Ask -> VoteResponse<Types>, Control, 10);

#[derive(Serialize, Deserialize)]
pub struct Install(pub Vote, pub Snapshot);
call!(Install -> SnapshotResponse<Types>, Bulk, 10);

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
    pub peers: Arc<Peers>,
    pub log: LogStore,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, target: ReplicaId, node: &BasicNode) -> Link {
        self.peers.learn_addresses([(target, node.addr.clone())]);
        Link {
            peers: self.peers.clone(),
            log: self.log.clone(),
            target,
        }
    }
}

pub struct Link {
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
        Ok(self
            .send(request.vote, Append(request))
            .await?
            .into_result())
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
        Ok(response?)
    }

    /// A pre-vote promises nothing, so it ties no ballot to the boots.
    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let boots = self.peers.fingerprint();
        let response = self.peers.call_under(boots, self.target, Sound(request));
        Ok(response.await.map_err(|_| lost())?)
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
        tokio::select! {
            closed = cancel => Err(closed.into()),
            response = self.send(vote, Install(vote, snapshot)) => Ok(response?),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.send(*request.from_leader(), HandOver(request)).await?)
    }
}
