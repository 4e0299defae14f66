//! All of a replica's Raft state as one value: what its log file holds, and what recovery copies.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};

use bytes::Bytes;
use disk::{Disk, Format, Log};
use ledger::Record;
use openraft::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::{BasicNode, EntryPayload, StoredMembership};
use serde::{Deserialize, Serialize};

use super::{Entry, LOG_FILE, LogId, Membership, State, Types, addresses_of, position_of};
use crate::archive::Held;
use crate::rule::{Ballot, ClusterId, Name, Position, ReplicaId};

/// The version covers the layout of the ledger, its entries and its records too.
pub const FORMAT: Format = Format {
    name: "registry log",
    version: 9,
};
/// Their entries are among the present ones, and the ledger knows its snapshots by their first bytes.
const OLD_VERSIONS: [u32; 6] = [8, 7, 6, 5, 4, 3];

/// The encoded state machine, and where in the log it stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub meta: SnapshotMetaOf<Types>,
    pub state: Bytes,
}

impl From<Snapshot> for SnapshotOf<Types, Bytes> {
    fn from(Snapshot { meta, state }: Snapshot) -> Self {
        Self {
            meta,
            snapshot: state,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Image {
    /// The default while it is empty, or as 0.2.0 or earlier left it.
    pub cluster: ClusterId,
    /// Where it ended when it was last restored.
    pub restored_at: Option<Position>,
    /// The version of the file that it was read from, if an earlier release wrote that.
    #[serde(skip)]
    pub old_version: Option<u32>,
    pub ballot: Ballot,
    pub snapshot: Option<Snapshot>,
    /// The entries that follow the snapshot, with no gaps.
    pub entries: Vec<Entry>,
}

/// One record of the log file. The first is always an image.
#[derive(Serialize, Deserialize)]
pub enum Change {
    /// An image as 0.2.0 and earlier wrote it.
    Unnamed(Box<Contents>),
    Ballot(Ballot),
    Append(Vec<Entry>),
    /// Drops the entries from this index on.
    Truncate(u64),
    /// An image as 0.3.0 wrote it.
    Named(Box<(Name, Option<Position>, Contents)>),
    Image(Box<Image>),
}

type Contents = (Ballot, Option<Snapshot>, Vec<Entry>);

/// What a log comes to. The archive is still the snapshot's, without the later records.
pub struct Replayed {
    pub state: State,
    pub records: Vec<Record>,
}

impl Replayed {
    pub fn held(&self) -> io::Result<Held> {
        Held::with_later(&self.state.archive, &self.state.ledger, &self.records)
    }

    /// The pages that the later records fill, each before the page that links to it.
    pub fn into_new_pages(mut self, page_bytes: usize) -> io::Result<Vec<Bytes>> {
        let mut pages = Vec::new();
        for record in self.records {
            pages.extend(self.state.archive.push(record, page_bytes)?);
        }
        Ok(pages)
    }
}

impl Image {
    /// The log of a newly formed cluster, whose identity has yet to be minted.
    pub fn founding(replicas: BTreeMap<ReplicaId, String>) -> io::Result<Self> {
        let (cluster, voters) = (Name::of(&replicas), replicas.keys().copied().collect());
        let nodes = replicas
            .into_iter()
            .map(|(id, at)| (id, BasicNode::new(at)));
        let membership = Membership::new(vec![voters], nodes.collect::<BTreeMap<_, _>>());
        let entry = Entry {
            log_id: LogId::new(openraft::vote::RaftLeaderId::new(0, 0), 0),
            payload: EntryPayload::Membership(membership.map_err(io::Error::other)?),
        };
        Ok(Self {
            cluster: cluster.into(),
            entries: vec![entry],
            ..Self::default()
        })
    }

    /// This log's membership, with a snapshot of `state` in place of its entries.
    pub fn with_state(self, state: &State) -> io::Result<Self> {
        let (last_log_id, membership) = (self.last_log_id(), self.membership().cloned());
        let meta = SnapshotMetaOf::<Types> {
            last_log_id,
            last_membership: StoredMembership::new(last_log_id, membership.unwrap_or_default()),
        };
        let state = state.encode()?.into();
        Ok(Self {
            snapshot: Some(Snapshot { meta, state }),
            entries: Vec::new(),
            ..self
        })
    }

    /// Reads the log file up to any damage. What follows is lost, as if the disk were an old one.
    pub fn load(disk: &dyn Disk) -> io::Result<Self> {
        Self::load_from(disk, LOG_FILE)
    }

    /// [`Self::load`], from a file of another name.
    pub fn load_from(disk: &dyn Disk, path: &str) -> io::Result<Self> {
        let mut changes = Log::read(disk, path, FORMAT);
        let (mut image, mut old_version) = (Self::default(), None);
        for version in OLD_VERSIONS {
            changes = changes.or_else(|error| match error.kind() {
                ErrorKind::Unsupported => {
                    old_version = Some(version);
                    Log::read(disk, path, Format { version, ..FORMAT }).or(Err(error))
                }
                _ => Err(error),
            });
        }
        let changes = match changes {
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                tracing::warn!(%error, "taking the log to be empty");
                Vec::new()
            }
            changes => changes?,
        };
        for change in changes {
            match change {
                Change::Unnamed(whole) => (image.ballot, image.snapshot, image.entries) = *whole,
                Change::Named(whole) => {
                    (image.cluster, image.restored_at) = (whole.0.into(), whole.1);
                    (image.ballot, image.snapshot, image.entries) = whole.2;
                }
                Change::Image(whole) => image = *whole,
                Change::Ballot(ballot) => image.ballot = ballot,
                Change::Append(entries) => image.entries.extend(entries),
                Change::Truncate(from) => image.entries.retain(|entry| entry.log_id.index < from),
            }
        }
        Ok(Self {
            old_version,
            ..image
        })
    }

    /// Writes a log file that holds only this image.
    pub fn save(self, disk: &dyn Disk) -> io::Result<()> {
        self.save_as(disk, LOG_FILE)
    }

    /// [`Self::save`], under another name.
    pub fn save_as(self, disk: &dyn Disk, path: &str) -> io::Result<()> {
        Log::create(disk, path, FORMAT, &[Change::Image(Box::new(self))], 0).map(drop)
    }

    pub fn snapshot_end(&self) -> Option<LogId> {
        self.snapshot.as_ref()?.meta.last_log_id
    }

    pub fn last_log_id(&self) -> Option<LogId> {
        let last = self.entries.last().map(|entry| entry.log_id);
        last.max(self.snapshot_end())
    }

    pub fn last(&self) -> Option<Position> {
        self.last_log_id().map(position_of)
    }

    /// Whether its last write up to `index` is of an earlier era than `ballot`. Later ones may be lost.
    pub fn ends_before_era(&self, index: u64, ballot: Ballot) -> bool {
        let mut entries = (self.entries.iter().rev()).filter(|it| it.log_id.index <= index);
        let written = entries.find(|it| matches!(it.payload, EntryPayload::Normal(_)));
        let written = written.map(|it| it.log_id).max(self.snapshot_end());
        written.is_some_and(|it| position_of(it).written_under.era() < ballot.era())
    }

    /// The identity that it has, or else is to be given. `None` while it is empty.
    pub fn identity(&self) -> Option<ClusterId> {
        let given = Some(self.cluster).filter(|&it| it != ClusterId::default());
        given.or_else(|| Some(Name::of(&addresses_of(self.membership()?)).into()))
    }

    /// Applies all its entries, committed or not.
    pub fn replay(&self) -> io::Result<Replayed> {
        let snapshot = self.snapshot.as_ref().map(|it| State::decode(&it.state));
        let mut state = snapshot.transpose()?.unwrap_or_default();
        let mut records = Vec::new();
        for entry in &self.entries {
            if let EntryPayload::Normal(proposal) = &entry.payload {
                _ = state.ledger.apply(proposal.0.clone(), &mut records);
            }
        }
        Ok(Replayed { state, records })
    }

    /// One set, or two while they are being changed.
    pub fn voters(&self) -> Vec<BTreeSet<ReplicaId>> {
        let voters = self.membership().map(|it| it.get_joint_config().clone());
        voters.unwrap_or_default()
    }

    /// Whether the members have never been changed.
    pub fn is_as_founded(&self) -> bool {
        self.members_set_by().is_none_or(|entry| entry.index == 0)
    }

    /// The entry of the latest membership.
    pub fn members_set_by(&self) -> Option<LogId> {
        let is_change = |it: &&Entry| matches!(it.payload, EntryPayload::Membership(_));
        let logged = self.entries.iter().rfind(is_change).map(|it| it.log_id);
        logged.or_else(|| *self.snapshot.as_ref()?.meta.last_membership.log_id())
    }

    /// The latest membership, committed or not.
    pub fn membership(&self) -> Option<&Membership> {
        let logged = self
            .entries
            .iter()
            .rev()
            .find_map(|entry| match &entry.payload {
                EntryPayload::Membership(membership) => Some(membership),
                _ => None,
            });
        logged.or_else(|| Some(self.snapshot.as_ref()?.meta.last_membership.membership()))
    }
}
