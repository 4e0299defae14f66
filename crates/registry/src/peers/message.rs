//! What replicas say to each other.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use jiff::Timestamp;
use openraft::raft::{
    SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use summary::{Digest, Part};

use crate::consensus::{Append, Appended, Image, Snapshot, Types, Vote};
use crate::containment::Finding;
use crate::leader::{Task, TaskResult};
use crate::payloads::{Holding, Upload};
use crate::recovery::rule::{Answer, Boots, Fingerprint, ReplicaId};

/// The one method that replicas call on each other. Its name carries the messages' version.
pub const METHOD: &str = "/flexgate.peer.v3.Replica/Call";

#[derive(Serialize, Deserialize)]
pub struct Envelope {
    /// Guards against a wrong address, through which one replica could be counted as two.
    pub to: ReplicaId,
    /// If given, the request is served only under exactly these boots.
    pub under: Option<Fingerprint>,
    /// The sender's boots in full, for a receiver that lacks some.
    pub boots: Option<Boots>,
    pub request: Request,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    Append(Append),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    Install(Vote, Box<Snapshot>),
    HandOver(TransferLeaderRequest<Types>),
    Recover,
    CopyLog,
    Lead(Task),
    Store(Upload),
    Fetch(Digest),
    Check(Vec<Part>),
    IsWhole,
    Time,
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    /// The receiver knows these boots, which are not those of the request.
    OtherBoots(Boots),
    Failed(String),
    Appended(Appended),
    Vote(VoteResponse<Types>),
    Installed(SnapshotResponse<Types>),
    HandedOver(TransferLeaderResponse<Types>),
    /// With the addresses in the replica's log.
    Answer(Answer, BTreeMap<ReplicaId, String>),
    Image(Box<Image>),
    Led(TaskResult),
    Stored(Digest),
    Payload(Holding),
    Checked(Finding),
    IsWhole(bool),
    Time(Timestamp),
}

impl Request {
    /// Whether it goes over the connections kept for large messages.
    pub fn is_bulk(&self) -> bool {
        matches!(
            self,
            Self::Install(..) | Self::CopyLog | Self::Store(..) | Self::Fetch(_) | Self::Check(_)
        )
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_secs(match self {
            Self::Recover | Self::PreVote(_) | Self::IsWhole | Self::Time => 1,
            Self::Append(_) | Self::HandOver(_) => 2,
            Self::CopyLog | Self::Lead(_) | Self::Fetch(_) => 5,
            // A vote that a slow disk makes late still saves a second election.
            Self::Vote(_) | Self::Install(..) | Self::Store(..) | Self::Check(_) => 10,
        })
    }
}

impl Response {
    /// The error for an answer of the wrong kind.
    pub fn unexpected(self) -> io::Error {
        match self {
            Self::Failed(reason) => io::Error::other(reason),
            _ => io::Error::other("the replica answered a different question"),
        }
    }
}
