//! Carries Raft's messages to other replicas, each under the boots that its ballot is tied to.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, Stream, StreamExt};
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, stream_append_sequential};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{AnyError, BasicNode, RaftNetworkFactory, RaftNetworkV2};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use super::{LogId, LogStore, Snapshot, Types, Vote, ballot_of};
use crate::peers::{Peers, Request, Response};
use crate::recovery::rule::ReplicaId;

/// The least time between appends to one follower. Each costs it a sync, and both sides a call.
const APPEND_GAP: Duration = Duration::from_millis(5);

pub type Append = AppendEntriesRequest<Types>;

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
    /// `None` if the ballot is void or the call failed. Raft treats both as a lost message.
    async fn send(&self, vote: Vote, request: Request) -> Option<Response> {
        let boots = self.peers.tag(ballot_of(&vote))?;
        self.peers
            .call_under(boots, self.target, request)
            .await
            .ok()
    }
}

type Answers<'a> = BoxStream<'a, Result<AppendResult<Types>, RPCError<Types>>>;

/// Each request holds all that is new when it is taken, so a pause lets entries share one.
fn paced(requests: impl Stream<Item = Append> + Unpin) -> impl Stream<Item = Append> {
    stream::unfold((requests, None), async |(mut requests, last)| {
        // A heartbeat is a stream of one, and a read waits for its end.
        if let Some(last) = last.filter(|_| requests.size_hint().1 != Some(0)) {
            sleep_until(last + APPEND_GAP).await;
        }
        let request = requests.next().await?;
        Some((request, (requests, Some(Instant::now()))))
    })
}

fn lost<E: From<Unreachable<Types>>>() -> E {
    Unreachable::new(&AnyError::error("no answer")).into()
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: Append,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        match self.send(request.vote, Request::Append(request)).await {
            Some(Response::Appended(appended)) => Ok(appended.into_result()),
            _ => Err(lost()),
        }
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Result<Answers<'s>, RPCError<Types>>>
    where
        S: Stream<Item = Append> + Send + Unpin + 'static,
    {
        stream_append_sequential(self, Box::pin(paced(requests)), option)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let vote = request.vote;
        let response = self.send(vote, Request::Vote(request)).await;
        // No one may lead on the strength of an own vote that a power cut could take back.
        self.log.until_saved(ballot_of(&vote)).await;
        match response {
            Some(Response::Vote(response)) => Ok(response),
            _ => Err(lost()),
        }
    }

    /// A pre-vote promises nothing, so it ties no ballot to the boots.
    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let (boots, request) = (self.peers.fingerprint(), Request::PreVote(request));
        match self.peers.call_under(boots, self.target, request).await {
            Ok(Response::Vote(response)) => Ok(response),
            _ => Err(lost()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Bytes>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let snapshot = Box::new(Snapshot {
            meta: snapshot.meta,
            state: snapshot.snapshot,
        });
        tokio::select! {
            closed = cancel => Err(closed.into()),
            response = self.send(vote, Request::Install(vote, snapshot)) => match response {
                Some(Response::Installed(response)) => Ok(response),
                _ => Err(lost()),
            },
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self
            .send(*request.from_leader(), Request::HandOver(request))
            .await
        {
            Some(Response::HandedOver(response)) => Ok(response),
            _ => Err(lost()),
        }
    }
}
