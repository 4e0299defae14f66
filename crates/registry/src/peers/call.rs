//! The form of a call between replicas. Each part of a replica defines the calls that it makes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use protocol::Transport;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::rule::{Boots, ClusterId, Fingerprint, Position, ReplicaId};

/// Starts the name of every call. The version of the messages follows it.
pub const PREFIX: &str = "/flexgate.peer.";

/// Separate connections, so that no call queues behind a less urgent one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Votes and small writes.
    Control,
    /// Schedules, and the summaries of operators that are sending little.
    Express,
    /// Other summaries, payloads that a caller is waiting for, and snapshots.
    Bulk,
    /// Repair, and the copying of history.
    Background,
    /// Echoes, which must wait for nothing but the link and the process.
    Trial,
    /// It judges certificates by the log's time, and so carries only a question about the time.
    Dating,
}

/// A transport for each [`Lane`].
pub struct Lanes(BTreeMap<Lane, Arc<dyn Transport>>);

impl Lanes {
    pub fn new<E>(open: impl Fn(Lane) -> Result<Arc<dyn Transport>, E>) -> Result<Self, E> {
        use Lane::*;
        let all = [Control, Express, Bulk, Background, Trial, Dating].into_iter();
        let all = all.map(|lane| Ok((lane, open(lane)?)));
        all.collect::<Result<_, E>>().map(Self)
    }

    /// One transport for all, where calls don't queue.
    pub fn shared(transport: Arc<dyn Transport>) -> Self {
        let Ok(lanes) = Self::new(|_| Ok::<_, Infallible>(transport.clone()));
        lanes
    }

    pub(super) fn of(&self, lane: Lane) -> &dyn Transport {
        &*self.0[&lane]
    }
}

pub trait Call: Serialize + DeserializeOwned + Send + Sync {
    type Reply: Serialize + DeserializeOwned + Send;
    const METHOD: &'static str;
    /// How long the answer may take, beside the time for the bytes to cross.
    const TIMEOUT: Duration;

    fn lane(&self) -> Lane;

    /// About how large the answer can be, if that is more than a few packets.
    fn reply_bytes(&self) -> usize {
        0
    }

    /// How much longer the answer may take, while the replica goes on answering other calls.
    fn grace(&self) -> Duration {
        Duration::ZERO
    }
}

/// Makes a type a call: its name, its reply, its lane, its timeout in seconds, and any methods.
/// With `_` for the lane, one of the methods chooses that.
macro_rules! call {
    ($name:ident -> $reply:ty, $lane:ident, $seconds:literal $(, $method:item)*) => {
        $crate::peers::call!($name -> $reply, _, $seconds, fn lane(&self) -> $crate::peers::Lane {
            $crate::peers::Lane::$lane
        } $(, $method)*);
    };
    ($name:ident -> $reply:ty, _, $seconds:literal $(, $method:item)*) => {
        impl $crate::peers::Call for $name {
            type Reply = $reply;
            const METHOD: &'static str = concat!("/flexgate.peer.v9/", stringify!($name));
            const TIMEOUT: std::time::Duration = std::time::Duration::from_secs($seconds);
            $($method)*
        }
    };
}
pub(crate) use call;

#[derive(Serialize, Deserialize)]
pub struct Envelope<C> {
    /// Guards against a wrong address, through which one replica could be counted as two.
    pub to: ReplicaId,
    /// The sender's cluster. Without one, the call is for a replica of any.
    pub cluster: Option<ClusterId>,
    /// If given, the request is served only under exactly these boots.
    pub under: Option<Fingerprint>,
    /// For a receiver that lacks some of the sender's boots.
    pub news: Option<News>,
    pub call: C,
}

#[derive(Serialize, Deserialize)]
pub struct News {
    pub from: ReplicaId,
    /// The cluster that these boots are of. No one takes those of a replica that has entered none.
    pub cluster: Option<ClusterId>,
    /// The entry that sets the members in the sender's log.
    pub members_set_by: Option<Position>,
    pub era: Option<Era>,
    pub boots: Boots,
    /// The members' addresses. An empty replica's config may list only replicas that have gone.
    pub addresses: BTreeMap<ReplicaId, String>,
}

impl News {
    /// Whether its sender served in an earlier era, and knows starts that would stop a replica of the later.
    pub fn is_left_behind_by(&self, other: &Self) -> bool {
        let is_earlier = |(own, theirs): (Era, Era)| own.has_served && own.number < theirs.number;
        self.era.zip(other.era).is_some_and(is_earlier)
            && self.boots.conflicts_beside(self.from, &other.boots)
    }
}

/// That of a replica's ballot, once it has recovered its log.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Era {
    pub number: u64,
    /// Whether the replica has had a leader in it.
    pub has_served: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Response<R> {
    Reply(R),
    /// The receiver knows other boots than those of the request.
    OtherBoots(Box<News>),
    OtherCluster,
    Failed(String),
}
