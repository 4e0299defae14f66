//! What the two copies say to each other. A change here needs a new name for the link's protocol.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow};
use documents::{Document, Id, Inventory};
use jiff::Timestamp;
use protocol::{Error, Transport};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use station::inputs::Switch;
use station::record::Entry;
use station::state::Homes;
use summary::Digest;

use super::manifest::Manifest;

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Answered with a [`CopyStatus`].
    Ask,
    /// The same, once it has taken in what lies in its folder. It comes from a handover, with how long that
    /// has been clear of any gate, unless one is near.
    Look(Option<Duration>),
    /// The incarnation that began with one of these tokens gives way, so its silence need not be waited for.
    /// This summary may stay current.
    GiveWay(Vec<u64>, Option<Digest>),
    /// Answered with a [`Receipt`].
    Update(Update),
    /// Answered with a [`Reply`].
    OutputsLock(Offer),
    /// Answered with whether the standby has synced them all as accepted.
    Has(Vec<Id>),
    /// A document was sent to the standby. Answered with what to tell its sender.
    Judge(Id),
    /// Every file that the standby should have, and whether it must keep them for good. Answered with those
    /// that it lacks.
    Offer(FileBatch, Vec<Item>, bool),
    /// Part of a file, from this offset on.
    Piece(Item, u64, ByteBuf),
    /// The active copy's archive. Answered with the digests of the proofs that only the standby has.
    Compare(super::archives::Catalogue),
    /// Answered with the files of some of those.
    Describe(std::collections::BTreeSet<Digest>),
    /// Answered with that part of a file.
    Read(Item, std::ops::Range<u64>),
    /// The active copy's manifest. Answered with [`super::manifest::Findings`].
    Survey(Manifest),
    /// Answered with the sound pages of that archived proof, but for those at these places.
    Pages(Digest, proofs::pages::Places),
    /// Answered once they are synced.
    Readings(agent::MeterHistory),
    /// From a copy that would leave. Answered with what it must ask of the other named copy.
    Relieve(Manifest),
    /// The names of proofs, from a copy that the registry refuses. Answered with their fates.
    Fates(std::collections::BTreeSet<String>),
}

/// Goes with each request. In a pool, more than two machines may have a copy for a while.
#[derive(Default, Serialize, Deserialize)]
pub struct Origin {
    pub machine: Option<String>,
    pub homes: Option<Homes>,
    /// Whether another folder has taken its place under that machine's name.
    pub is_replaced: bool,
    /// Whether the registry refuses its key.
    pub is_refused: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Role {
    /// The registry has yet to say.
    Unknown,
    Waiting {
        behind: u64,
    },
    Active {
        incarnation: u64,
        token: u64,
    },
}

/// Orders records by how much they know: the writer, the last cycle, its summaries, the last confirmation,
/// and the last heartbeat.
pub type Freshness = (u64, u64, (Timestamp, u64), [Option<Timestamp>; 2]);

#[derive(Serialize, Deserialize)]
pub struct CopyStatus {
    pub role: Role,
    /// Where it reaches the other copy.
    pub peer: Option<String>,
    /// Whether it is asking for the area, and the registry answers it.
    pub is_candidate: bool,
    pub freshness: Freshness,
    /// The registry's.
    pub time: Timestamp,
    /// Why the other copy lacks something that this one has.
    pub lag: Option<String>,
    /// Its documents that the other copy lacks, if it was asked to [`Request::Look`].
    pub unshared: Vec<Id>,
    /// The incarnation that its outputs name.
    pub named: Option<u64>,
    /// The cycle for which it has a summary in the registry.
    pub saved_in: Option<u64>,
    /// The last full summary, if it has all that a successor needs of that.
    pub proved: Option<Digest>,
    /// Whether new input has kept ending its summaries while a handover waited for one.
    pub is_outrun: bool,
    pub trouble: Option<String>,
    /// Whether it has refused or missed a file that there can be no outputs without.
    pub is_stopped: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Update {
    /// The sender's incarnation, and how many updates it has tried to send.
    pub number: (u64, u64),
    /// Whether it replaces the record. Otherwise it follows the update before it.
    pub is_whole: bool,
    pub entries: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
pub struct Receipt {
    /// Whether the standby reaches the registry.
    pub is_in_touch: bool,
    /// As [`station::state::State::own_switches`].
    pub switches: Vec<Switch>,
    /// As [`station::state::State::points_ahead`].
    pub points: Option<Arc<station::telecontrol::Points>>,
    /// How many its meter's log has.
    pub readings: usize,
}

/// What one copy tells the other of its documents.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stock {
    pub is_active: bool,
    pub inventory: Inventory,
    /// Of those that the other was last known to hold: each that it has retired, and whether as accepted.
    pub spent: Vec<(Id, bool)>,
    /// Of the same: each of revision 0 that it has never had.
    pub strangers: Vec<Id>,
    /// A first file that it has set aside, and that may have been a delivery.
    pub replaced: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Offer {
    pub stock: Stock,
    /// Those that the last [`Reply`] wanted.
    pub documents: Vec<Document>,
    /// The present, by the clock that dated their arrival.
    pub clock: SystemTime,
}

#[derive(Serialize, Deserialize)]
pub struct Reply {
    pub stock: Stock,
    pub wanted: Vec<Id>,
}

/// Files that are offered together.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum FileBatch {
    Proofs,
    Archive,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Item {
    pub batch: FileBatch,
    /// Whether it is a file of pages. Otherwise it is a proof.
    pub is_pack: bool,
    pub name: String,
    pub length: u64,
}

const RECORD: &str = "journal and inputs";

impl FileBatch {
    pub fn holding(self) -> pool::Holding {
        match self {
            Self::Proofs => pool::Holding::Proofs,
            Self::Archive => pool::Holding::Archive,
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Proofs => "proofs",
            Self::Archive => "archive",
        }
    }
}

/// A copy, as its callers see it.
#[derive(Clone)]
pub struct Remote {
    pub link: Arc<dyn Transport>,
    pub address: String,
}

impl Remote {
    /// Another copy, by the same link.
    pub(super) fn at(&self, address: &str) -> Self {
        Self {
            link: self.link.clone(),
            address: address.into(),
        }
    }

    pub(super) async fn call<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        self.call_from(Origin::default(), request).await
    }

    pub(super) async fn call_from<T: DeserializeOwned>(
        &self,
        origin: Origin,
        request: Request,
    ) -> Result<T> {
        let (lane, room) = match &request {
            Request::Ask | Request::Look(_) | Request::GiveWay(..) | Request::Update(_) => {
                (RECORD, 0)
            }
            Request::OutputsLock(it) => {
                (RECORD, it.documents.iter().map(|it| it.bytes.len()).sum())
            }
            Request::Has(_) | Request::Judge(_) => ("answers", 0),
            Request::Survey(_) => ("surveys", 0),
            Request::Readings(_) | Request::Relieve(_) | Request::Pages(..) | Request::Fates(_) => {
                ("moves", 0)
            }
            Request::Compare(_) | Request::Describe(_) | Request::Read(..) => {
                (FileBatch::Archive.name(), 0)
            }
            Request::Offer(batch, ..) => (batch.name(), 0),
            Request::Piece(item, _, bytes) => (item.batch.name(), bytes.len()),
        };
        let bytes = postcard::to_extend(&(origin, request), Vec::with_capacity(room + 256))?;
        let reply = match self.link.call(&self.address, lane, bytes.into()).await {
            Err(Error::Unknown(cause)) => return Err(anyhow!(cause)),
            reply => reply?,
        };
        postcard::from_bytes::<Result<T, String>>(&reply)?.map_err(|it| anyhow!(it))
    }

    pub(super) async fn ask(&self) -> Result<CopyStatus> {
        self.call(Request::Ask).await
    }
}
