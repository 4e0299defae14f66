//! A large schedule as it travels and is stored: shares of its areas, slices of its grid's part, and a
//! head that names them. Put together, they give the same ID as the whole.
//!
//! A share says nothing of the header, the grid or the findings, so it can be stored and checked
//! before those are known. Each piece names its cycle, since only that one can accept it.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::{GridPart, Part, Schedule, ScheduleId, leaves_of, on_all_cores};
use crate::envelope::Envelope;
use crate::stored_part::StoredPart;
use crate::{DecodeError, Digest};

const HEAD: Envelope = Envelope {
    magic: *b"FGHD",
    version: 1,
};
const SHARE: Envelope = Envelope {
    magic: *b"FGSH",
    version: 1,
};
const SLICE: Envelope = Envelope {
    magic: *b"FGGR",
    version: 1,
};
const SLICE_BYTES: usize = 1 << 20;
/// Enough for 200,000 areas.
const MAX_PIECES: usize = 1024;
const MISMATCHED: DecodeError = DecodeError::Malformed("they are not the pieces of one schedule");

/// A cycle's number and its start.
type Cycle = (u64, Timestamp);

#[derive(Clone)]
pub enum Piece {
    Head(Box<Head>),
    Share(Share),
    Slice(Cycle),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Head {
    /// As its sender says. [`Self::assemble`] checks it.
    pub id: ScheduleId,
    /// The schedule with no areas, and with only the digest of a grid's part that is in slices.
    pub rest: Schedule,
    /// In order of area.
    pub shares: Vec<Digest>,
    pub slices: Vec<Digest>,
}

/// The parts of areas that follow each other.
#[derive(Clone, Debug, PartialEq)]
pub struct Share {
    cycle: Cycle,
    parts: Vec<Part>,
    leaves: Vec<Digest>,
}

#[derive(Serialize, Deserialize)]
struct Raw<'a>(#[serde(with = "serde_bytes")] &'a [u8]);

impl Piece {
    pub fn is_in(bytes: &[u8]) -> bool {
        [HEAD, SHARE, SLICE]
            .iter()
            .any(|it| bytes.starts_with(&it.magic))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if Share::is_in(bytes) {
            return Share::decode(bytes).map(Self::Share);
        }
        match Head::decode(bytes)? {
            Some(head) => Ok(Self::Head(head.into())),
            None => SLICE.open(bytes).map(|(cycle, Raw(_))| Self::Slice(cycle)),
        }
    }

    pub fn cycle(&self) -> Cycle {
        match self {
            Self::Head(head) => head.rest.cycle(),
            Self::Share(share) => share.cycle,
            Self::Slice(cycle) => *cycle,
        }
    }

    pub fn parts(&self) -> &[Part] {
        match self {
            Self::Share(share) => &share.parts,
            _ => &[],
        }
    }
}

impl Share {
    /// Takes all of a schedule's parts, in order of area, and puts `each` in a share.
    pub fn encode_all(cycle: Cycle, parts: &[Part], each: usize) -> Vec<Vec<u8>> {
        on_all_cores(&Vec::from_iter(parts.chunks(each)), parts.len(), |parts| {
            SHARE.seal(&(cycle, Vec::from_iter(parts.iter().map(StoredPart::new))))
        })
    }

    pub fn parts(&self) -> &[Part] {
        &self.parts
    }

    pub fn is_in(bytes: &[u8]) -> bool {
        bytes.starts_with(&SHARE.magic)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (cycle, parts) = SHARE.open(bytes)?;
        let parts = StoredPart::unpack_all(parts)?;
        Ok(Self {
            cycle,
            leaves: leaves_of(&parts),
            parts,
        })
    }
}

impl Schedule {
    fn cycle(&self) -> Cycle {
        (self.header.cycle, self.header.start)
    }

    /// Its head, and the bytes of the [`Head::pieces`], with `each` areas in a share.
    pub fn split(&self, each: usize) -> (Head, Vec<Vec<u8>>) {
        let shares = Share::encode_all(self.cycle(), &self.parts, each);
        let slices = self.grid().unwrap_or_default().chunks(SLICE_BYTES);
        let slices = Vec::from_iter(slices.map(|it| SLICE.seal(&(self.cycle(), Raw(it)))));
        let grid = match self.grid() {
            Some(bytes) if !bytes.is_empty() => Some(GridPart::Digested(Digest::of(bytes))),
            _ => self.grid.clone(),
        };
        let digests = |all: &[Vec<u8>]| all.iter().map(|it| Digest::of(it)).collect();
        let head = Head {
            id: self.id(),
            rest: Self::of(self.header.clone(), Vec::new(), grid, self.findings.clone()),
            shares: digests(&shares),
            slices: digests(&slices),
        };
        (head, shares.into_iter().chain(slices).collect())
    }
}

impl Head {
    pub fn encode(&self) -> Vec<u8> {
        HEAD.seal(&(
            self.id,
            Raw(&self.rest.encode()),
            &self.shares,
            &self.slices,
        ))
    }

    /// `None` if the bytes are of another kind, such as a whole schedule.
    pub fn decode(bytes: &[u8]) -> Result<Option<Self>, DecodeError> {
        if !bytes.starts_with(&HEAD.magic) {
            return Ok(None);
        }
        let (id, Raw(rest), shares, slices) = HEAD.open(bytes)?;
        let head = Self {
            id,
            rest: Schedule::decode(rest)?,
            shares,
            slices,
        };
        match head.rest.parts.is_empty() && head.pieces().count() <= MAX_PIECES {
            true => Ok(Some(head)),
            false => Err(DecodeError::Malformed(
                "they are a head with areas, or with over 1,024 pieces",
            )),
        }
    }

    pub fn pieces(&self) -> impl Iterator<Item = Digest> {
        self.shares.iter().chain(&self.slices).copied()
    }

    /// As [`Schedule::for_parties`].
    pub fn for_parties(&self) -> Self {
        Self {
            id: self.id,
            rest: self.rest.for_parties(),
            shares: self.shares.clone(),
            slices: Vec::new(),
        }
    }

    /// The schedule, with its grid's part withheld if that is in slices.
    pub fn assemble(&self, shares: Vec<Share>) -> Result<Schedule, DecodeError> {
        let (rest, mut parts, mut leaves) = (self.rest.clone(), Vec::new(), Vec::new());
        for share in shares {
            (share.cycle == rest.cycle())
                .then_some(())
                .ok_or(MISMATCHED)?;
            parts.extend(share.parts);
            leaves.extend(share.leaves);
        }
        let is_in_order = parts.is_sorted_by(|a, b| a.area <= b.area);
        let whole = Schedule::with_leaves(rest.header, (parts, leaves), rest.grid, rest.findings);
        (is_in_order && whole.id() == self.id)
            .then_some(whole)
            .ok_or(MISMATCHED)
    }
}

impl Schedule {
    /// Takes the bytes of its [`Head::slices`], if it has any.
    pub fn with_slices(self, slices: &[impl AsRef<[u8]>]) -> Result<Self, DecodeError> {
        let grid = self.grid_in(slices)?.map(GridPart::Whole).or(self.grid);
        Ok(Self { grid, ..self })
    }

    /// Fails unless the slices make the grid's part that its ID covers.
    pub fn grid_in(&self, slices: &[impl AsRef<[u8]>]) -> Result<Option<Vec<u8>>, DecodeError> {
        if slices.is_empty() {
            return Ok(None);
        }
        let mut grid = Vec::with_capacity(slices.iter().map(|it| it.as_ref().len()).sum());
        for slice in slices {
            let (cycle, Raw(bytes)): (Cycle, _) = SLICE.open(slice.as_ref())?;
            (cycle == self.cycle()).then_some(()).ok_or(MISMATCHED)?;
            grid.extend_from_slice(bytes);
        }
        let is_covered = self.grid == Some(GridPart::Digested(Digest::of(&grid)));
        is_covered.then_some(Some(grid)).ok_or(MISMATCHED)
    }
}
