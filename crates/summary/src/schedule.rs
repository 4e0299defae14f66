//! What a scheduler publishes, and the piece of it that one area receives.
//!
//! A schedule's ID is a Merkle root over its header and parts. An area gets the header, its own
//! part and a proof, because sending everyone the whole would grow with the square of the fleet.
//!
//! The root also covers the transmission grid's own schedule. Only schedulers may read that, so
//! everyone else gets its hash in its place, which gives the same ID.
//!
//! Areas of every release read a delivery by position, so nothing in one may change. Whatever else a
//! schedule says is a further leaf, which they see only as a hash in their proof.

mod pieces;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::envelope::{Envelope, to_bytes};
use crate::stored_part::StoredPart;
use crate::{DecodeError, Digest, Findings, Quality, Violations, findings, merkle};

pub use pieces::{Head, Piece, Share};

pub type ScheduleId = Digest;

const SCHEDULE: Envelope = Envelope {
    magic: *b"FGSC",
    version: 2,
};
/// The same, followed by the grid's part.
const WITH_GRID: Envelope = Envelope {
    version: 3,
    ..SCHEDULE
};
/// The same, followed by its findings.
const WITH_FINDINGS: Envelope = Envelope {
    version: 4,
    ..SCHEDULE
};
/// The same, with only the digest of its findings.
const FINDINGS_DIGESTED: Envelope = Envelope {
    version: 6,
    ..SCHEDULE
};
/// The same with their leaf, as 0.4.0 gave it.
const FINDINGS_WITHHELD: Envelope = Envelope {
    version: 5,
    ..SCHEDULE
};
/// The first, with its parts as they are. A schedule has the same ID in either form.
const UNPACKED: Envelope = Envelope {
    version: 1,
    ..SCHEDULE
};
const DELIVERY: Envelope = Envelope {
    magic: *b"FGDL",
    version: 1,
};

/// What every area is told. Keep it small: its size is multiplied by the fleet's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    pub cycle: u64,
    /// When the first period starts.
    pub start: Timestamp,
    pub costs: Costs,
    /// The most congested transmission lines.
    pub congested: Vec<Congestion>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Costs {
    /// The schedule's objective.
    pub cost: f64,
    /// The objective with every area as near its plan as its set allows.
    pub cost_on_plan: f64,
    /// No schedule over the same model and summaries costs less.
    pub cost_lower_bound: f64,
    /// The worst transmission overload, in MVA.
    pub overload_mw: f64,
    /// The most active power that fails to balance in any period. `overload_mw` is at least this.
    pub unserved_mw: f64,
    /// How far the worst transmission voltage is outside its range.
    pub voltage_excess_pu: f64,
}

impl Costs {
    /// With the figures of these violations. Only the findings have room for the Mvar.
    pub fn with(self, totals: Violations) -> Self {
        Self {
            overload_mw: totals.overload_mva.max(totals.unserved_mw),
            unserved_mw: totals.unserved_mw,
            voltage_excess_pu: totals.voltage_pu,
            ..self
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Congestion {
    /// The branch's row in the transmission case, from 1.
    pub branch: u32,
    pub from_bus: u64,
    pub to_bus: u64,
    /// 0 for a branch that passes an angle limit. Its peak is then the MW that the excess drives.
    pub rating_mva: f64,
    pub peak_mva: f64,
    /// How many periods it spends at its limit.
    pub periods: u32,
}

/// One area's share of a schedule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub area: String,
    pub basis: Basis,
    /// The feeding area of each of this area's ties, as frozen at the gate.
    pub ties: BTreeMap<String, String>,
    /// For each period, a value for each of the summary's columns. On fallback, P and Q only.
    pub setpoints: Vec<Vec<f64>>,
}

impl Part {
    fn as_delivered(&self) -> Cow<'_, Self> {
        match self.basis.as_delivered() {
            basis if basis == self.basis => Cow::Borrowed(self),
            basis => Cow::Owned(Self {
                basis,
                ..self.clone()
            }),
        }
    }
}

/// What an area's setpoints rest on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Basis {
    Summary {
        version: u64,
        digest: Digest,
        quality: Quality,
    },
    Fallback(FallbackReason),
}

impl Basis {
    pub fn version(&self) -> Option<u64> {
        match self {
            Self::Summary { version, .. } => Some(*version),
            Self::Fallback(_) => None,
        }
    }

    pub fn reason(&self) -> Option<FallbackReason> {
        match self {
            Self::Summary { .. } => None,
            Self::Fallback(reason) => Some(*reason),
        }
    }
}

/// Why an area had no usable summary. Add new reasons at the end: schedules store the position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FallbackReason {
    Missing,
    OtherCycle,
    Withdrawn,
    Uncertified,
    Restarted,
    TieSwitched,
    Manual,
    Revoked,
    Unusable,
    Silent,
    Retired,
    Unlisted,
}

impl Basis {
    /// With only the reasons that an area of any release can read.
    pub fn as_delivered(self) -> Self {
        use FallbackReason::*;
        match self {
            Self::Fallback(Silent | Unlisted) => Self::Fallback(Unusable),
            Self::Fallback(Retired) => Self::Fallback(Withdrawn),
            known => known,
        }
    }
}

impl fmt::Display for FallbackReason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Missing => "it has never saved a summary",
            Self::OtherCycle => "its last summary was for an earlier cycle",
            Self::Withdrawn => "it withdrew its summary and had not saved a new one",
            Self::Uncertified => "it could not certify a summary for its input",
            Self::Restarted => "it restarted and had not saved a new summary",
            Self::TieSwitched => "a tie switched and it had not saved a new summary",
            Self::Manual => "an administrator put it on fallback",
            Self::Revoked => "its identity was revoked",
            Self::Unusable => "the scheduler could not use its summary",
            Self::Silent => "no replica had heard from it for a minute",
            Self::Retired => "it had been retired and had not saved a new summary",
            Self::Unlisted => "the scheduler has no bus for it",
        })
    }
}

/// The generators' outputs, flows and prices behind a schedule, in the scheduler's own form.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum GridPart {
    Whole(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Its leaf, as releases up to 0.4.0 gave it. Nothing shows that it is no inner node.
    Withheld(Digest),
    Digested(Digest),
    /// With the part that the next cycle needs, which the ID does not cover.
    Abridged(Digest, #[serde(with = "serde_bytes")] Vec<u8>),
}

impl GridPart {
    fn leaf(&self) -> Digest {
        match self {
            Self::Whole(bytes) => named_leaf("grid", Digest::of(bytes)),
            Self::Digested(digest) | Self::Abridged(digest, _) => named_leaf("grid", *digest),
            Self::Withheld(leaf) => *leaf,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
enum FindingsPart {
    /// With the JSON that they were read from.
    Whole(Box<Findings>, String),
    /// Their leaf, as in [`GridPart::Withheld`].
    Withheld(Digest),
    /// With their [`Stamped::edition`].
    Digested(Digest, u8),
}

/// That of the schedules which this release makes.
const EDITION: u8 = 6;

#[derive(Serialize, Deserialize)]
struct Stamped<T> {
    edition: u8,
    #[serde(flatten)]
    findings: T,
}

impl FindingsPart {
    fn leaf(&self) -> Digest {
        match self {
            Self::Whole(_, json) => named_leaf("findings", Digest::of(json.as_bytes())),
            Self::Digested(digest, _) => named_leaf("findings", *digest),
            Self::Withheld(leaf) => *leaf,
        }
    }
}

/// A whole schedule. It can't be changed, so its ID always matches its contents.
#[derive(Clone, Debug, PartialEq)]
pub struct Schedule {
    header: Header,
    parts: Vec<Part>,
    grid: Option<GridPart>,
    findings: Option<FindingsPart>,
    /// Its first leaf is the header, so it has a root even when there are no areas.
    tree: merkle::Tree,
}

impl Schedule {
    /// Sorts the parts by area, so that equal contents give equal bytes.
    pub fn new(header: Header, parts: Vec<Part>) -> Self {
        Self::of(header, parts, None, None)
    }

    /// The same, with the grid's own schedule and what the scheduler found.
    pub fn with_grid(header: Header, parts: Vec<Part>, grid: Vec<u8>, findings: Findings) -> Self {
        let stamped = Stamped {
            edition: EDITION,
            findings: &findings,
        };
        let json = serde_json::to_string(&stamped).expect("findings always encode");
        Self::of(
            header,
            parts,
            Some(GridPart::Whole(grid)),
            Some(FindingsPart::Whole(findings.into(), json)),
        )
    }

    fn of(
        header: Header,
        mut parts: Vec<Part>,
        grid: Option<GridPart>,
        findings: Option<FindingsPart>,
    ) -> Self {
        parts.sort_by(|a, b| a.area.cmp(&b.area));
        let leaves = leaves_of(&parts);
        Self::with_leaves(header, (parts, leaves), grid, findings)
    }

    /// The parts are in order, each with its leaf.
    fn with_leaves(
        header: Header,
        (parts, mut leaves): (Vec<Part>, Vec<Digest>),
        grid: Option<GridPart>,
        findings: Option<FindingsPart>,
    ) -> Self {
        leaves.insert(0, leaf(&header));
        let bases: Vec<_> = parts.iter().map(|part| part.basis).collect();
        if bases.iter().any(|it| *it != it.as_delivered()) {
            leaves.push(named_leaf("bases", Digest::of(&to_bytes(&bases))));
        }
        leaves.extend(findings.as_ref().map(FindingsPart::leaf));
        leaves.extend(grid.as_ref().map(GridPart::leaf));
        let tree = merkle::Tree::new(leaves);
        Self {
            header,
            parts,
            grid,
            findings,
            tree,
        }
    }

    pub fn id(&self) -> ScheduleId {
        identify(&self.header, self.tree.root())
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    /// `None` in a schedule of release 0.3.0 or before, or if they are withheld.
    pub fn findings(&self) -> Option<&Findings> {
        match &self.findings {
            Some(FindingsPart::Whole(findings, _)) => Some(findings),
            _ => None,
        }
    }

    pub fn withholds_findings(&self) -> bool {
        matches!(
            self.findings,
            Some(FindingsPart::Withheld(_) | FindingsPart::Digested(..))
        )
    }

    /// Which reading of areas' files its scheduler's release had: 3 up to 0.3.0, 4 in 0.4.0, and so on.
    pub fn edition(&self) -> u8 {
        match &self.findings {
            None => 3,
            Some(FindingsPart::Withheld(_)) => 4,
            Some(FindingsPart::Digested(_, edition)) => *edition,
            Some(FindingsPart::Whole(_, json)) => {
                serde_json::from_str(json).map_or(4, |it: Stamped<()>| it.edition)
            }
        }
    }

    /// Whether a bare hash follows its last area, at a place where an inner node gives the same ID.
    pub fn may_hide_areas(&self) -> bool {
        let is_bare = match &self.findings {
            Some(findings) => matches!(findings, FindingsPart::Withheld(_)),
            None => matches!(self.grid, Some(GridPart::Withheld(_))),
        };
        // After the header and an even number of areas, it is the sibling of a leaf.
        is_bare && self.parts.len() % 2 == 1
    }

    /// Each kind of limit that it breaks, however slightly, and whether that may be avoidable.
    /// Each goes on from "The schedule".
    pub fn alarms(&self) -> Vec<String> {
        findings::alarms(&self.header, self.findings())
    }

    /// In order of area ID.
    pub fn parts(&self) -> &[Part] {
        &self.parts
    }

    /// `None` if it has none, or that is withheld.
    pub fn grid(&self) -> Option<&[u8]> {
        match &self.grid {
            Some(GridPart::Whole(bytes)) => Some(bytes),
            _ => None,
        }
    }

    pub fn part(&self, area: &str) -> Option<&Part> {
        self.position(area).map(|index| &self.parts[index])
    }

    pub fn delivery(&self, area: &str) -> Option<Delivery> {
        let index = self.position(area)?;
        Some(Delivery {
            header: self.header.clone(),
            part: self.parts[index].as_delivered().into_owned(),
            proof: self.tree.proof(index + 1),
        })
    }

    /// It has the same ID, and no [`Self::grid`].
    pub fn withholding_grid(&self) -> Self {
        Self {
            header: self.header.clone(),
            parts: self.parts.clone(),
            grid: self.grid.as_ref().map(|it| match it {
                GridPart::Whole(bytes) => GridPart::Digested(Digest::of(bytes)),
                GridPart::Abridged(digest, _) => GridPart::Digested(*digest),
                withheld => withheld.clone(),
            }),
            findings: self.findings.clone(),
            tree: self.tree.clone(),
        }
    }

    /// The same, but with this [extract](Self::grid_or_extract) in its place.
    pub fn abridging_grid(&self, extract: Vec<u8>) -> Self {
        let mut it = self.withholding_grid();
        if let Some(GridPart::Digested(digest)) = it.grid {
            it.grid = Some(GridPart::Abridged(digest, extract));
        }
        it
    }

    /// What the next cycle starts from.
    pub fn grid_or_extract(&self) -> Option<&[u8]> {
        match &self.grid {
            Some(GridPart::Abridged(_, extract)) => Some(extract),
            _ => self.grid(),
        }
    }

    /// As areas and operators get it: with the same ID, and neither [`Self::grid`] nor [`Self::findings`].
    pub fn for_parties(&self) -> Self {
        let findings = self.findings.as_ref().map(|it| match it {
            FindingsPart::Whole(_, json) => {
                FindingsPart::Digested(Digest::of(json.as_bytes()), self.edition())
            }
            withheld => withheld.clone(),
        });
        Self {
            findings,
            ..self.withholding_grid()
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let parts: Vec<_> = self.parts.iter().map(StoredPart::new).collect();
        match (&self.grid, &self.findings) {
            (Some(grid), Some(FindingsPart::Withheld(leaf))) => {
                FINDINGS_WITHHELD.seal(&(&self.header, parts, grid, leaf))
            }
            (Some(grid), Some(FindingsPart::Digested(digest, edition))) => {
                FINDINGS_DIGESTED.seal(&(&self.header, parts, grid, digest, edition))
            }
            (Some(grid), Some(FindingsPart::Whole(_, json))) => {
                WITH_FINDINGS.seal(&(&self.header, parts, grid, json))
            }
            (Some(grid), None) => WITH_GRID.seal(&(&self.header, parts, grid)),
            (None, _) => SCHEDULE.seal(&(&self.header, parts)),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if UNPACKED.contents(bytes).is_ok() {
            let (header, parts) = UNPACKED.open(bytes)?;
            return Ok(Self::new(header, parts));
        }
        if WITH_GRID.contents(bytes).is_ok() {
            let (header, parts, grid) = WITH_GRID.open(bytes)?;
            return Ok(Self::of(
                header,
                StoredPart::unpack_all(parts)?,
                Some(grid),
                None,
            ));
        }
        if WITH_FINDINGS.contents(bytes).is_ok() {
            let (header, parts, grid, json): (_, _, _, String) = WITH_FINDINGS.open(bytes)?;
            let findings = serde_json::from_str(&json)
                .map_err(|_| DecodeError::Malformed("their findings can't be read"))?;
            let parts = StoredPart::unpack_all(parts)?;
            return Ok(Self::of(
                header,
                parts,
                Some(grid),
                Some(FindingsPart::Whole(findings, json)),
            ));
        }
        if FINDINGS_WITHHELD.contents(bytes).is_ok() {
            let (header, parts, grid, leaf) = FINDINGS_WITHHELD.open(bytes)?;
            let (parts, findings) = (StoredPart::unpack_all(parts)?, FindingsPart::Withheld(leaf));
            return Ok(Self::of(header, parts, Some(grid), Some(findings)));
        }
        if FINDINGS_DIGESTED.contents(bytes).is_ok() {
            let (header, parts, grid, digest, edition) = FINDINGS_DIGESTED.open(bytes)?;
            let findings = FindingsPart::Digested(digest, edition);
            let parts = StoredPart::unpack_all(parts)?;
            return Ok(Self::of(header, parts, Some(grid), Some(findings)));
        }
        let (header, parts) = SCHEDULE.open(bytes)?;
        Ok(Self::new(header, StoredPart::unpack_all(parts)?))
    }

    fn position(&self, area: &str) -> Option<usize> {
        let found = self.parts.binary_search_by(|p| p.area.as_str().cmp(area));
        found.ok()
    }
}

/// One area's part, with what ties it to the schedule's ID.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delivery {
    pub header: Header,
    pub part: Part,
    proof: Vec<(bool, Digest)>,
}

impl Delivery {
    /// Computed from the contents, so comparing it with a published ID checks the proof.
    pub fn id(&self) -> ScheduleId {
        identify(&self.header, merkle::climb(leaf(&self.part), &self.proof))
    }

    pub fn encode(&self) -> Vec<u8> {
        DELIVERY.seal(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        DELIVERY.open(bytes)
    }
}

fn leaves_of(parts: &[Part]) -> Vec<Digest> {
    on_all_cores(parts, parts.len(), |part| leaf(&part.as_delivered()))
}

/// Maps items that have so many `parts` between them. A few aren't worth a thread.
fn on_all_cores<T: Sync, R: Send>(
    items: &[T],
    parts: usize,
    map: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    const PARTS_A_THREAD: usize = 130;
    let threads = match parts / PARTS_A_THREAD {
        0 | 1 => return items.iter().map(map).collect(),
        most => most.min(std::thread::available_parallelism().map_or(1, usize::from)),
    };
    std::thread::scope(|scope| {
        let chunks = items.chunks(items.len().div_ceil(threads));
        let map = &map;
        let each = chunks.map(|chunk| scope.spawn(move || Vec::from_iter(chunk.iter().map(map))));
        let each = Vec::from_iter(each).into_iter();
        each.flat_map(|it| it.join().expect("no map panics"))
            .collect()
    })
}

fn identify(header: &Header, root: Digest) -> ScheduleId {
    merkle::node(leaf(header), root)
}

fn named_leaf(name: &str, contents: Digest) -> Digest {
    merkle::leaf(&[name.as_bytes(), &contents.0[..]].concat())
}

fn leaf(value: &impl Serialize) -> Digest {
    merkle::leaf(&to_bytes(value))
}
