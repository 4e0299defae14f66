//! What the active copy has the registry keep of its inputs. So a claimant knows that it is behind,
//! whatever its disk says and though the other copy is dead.

mod earlier;

use std::ops::Range;

use documents::{Id, Revision};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::{EarlierHomes, Homes};
use crate::record::Carriers;
use crate::telecontrol::{LastMove, NotedMove};

/// No note of a release before 0.6.0 begins so.
const FORMAT: &[u8] = b"note 2\n";

/// All that 0.6.0 reads and writes. A standby of that release may take over, and would replace a note that it
/// can't read. So whatever is new follows this, as the [`Tail`].
type Head = (
    Vec<Citation>,
    Option<LastMove>,
    Carriers,
    Option<EarlierHomes>,
);
type Tail = (Option<NotedMove>, Option<Homes>);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Note {
    /// By file, and then in rising revision. Only a forecast has more than one.
    cited: Vec<Citation>,
    pub points: Option<NotedMove>,
    pub carriers: Carriers,
    /// Only in a pool. The station leaves these to its runner.
    pub homes: Option<Homes>,
}

/// A document that has been in use.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Citation {
    pub file: String,
    pub revision: Revision,
    /// Those of a forecast's rows. With none, any higher revision replaces all of it.
    pub periods: Option<Range<Timestamp>>,
    /// Tells which network salted the `tag`. Earlier releases didn't say.
    salt: Option<[u8; 8]>,
    tag: [u8; 16],
}

fn shortened<const N: usize>(digest: Digest) -> [u8; N] {
    *digest.0.first_chunk().expect("it is longer")
}

/// It is salted with the network, since the registry could guess a short list from its plain digest.
fn tag<const N: usize>(file: &str, network: Digest, digest: Option<Digest>) -> [u8; N] {
    let salted = postcard::to_stdvec(&(file, [Some(network), digest]));
    shortened(Digest::of(&salted.expect("it is plain data")))
}

impl Citation {
    pub fn of(id: &Id, periods: Option<Range<Timestamp>>, network: &Id) -> Self {
        Self {
            file: id.name.file.clone(),
            revision: id.name.revision,
            periods,
            salt: Some(tag("", network.digest, None)),
            tag: tag(&id.name.file, network.digest, Some(id.digest)),
        }
    }

    /// Whether it cites these bytes. With no `digest`: whether it is an earlier release's, of a list
    /// that had been removed.
    pub fn has_bytes(&self, digest: Option<Digest>, network: &Id) -> bool {
        self.tag == tag(&self.file, network.digest, digest)
    }

    /// Whether a copy that uses `own`, of this revision or a lower one, has what is cited.
    pub fn is_met_by(&self, own: Option<&Id>, network: &Id) -> bool {
        let has_salt = match self.salt {
            _ if self.file == network.name.file => true,
            Some(salt) => salt == tag("", network.digest, None),
            None => network.name.revision == Revision::FIRST,
        };
        // Once another network has come, only the revision can be compared.
        self.has_bytes(own.map(|it| it.digest), network)
            || !has_salt && own.is_some_and(|it| it.name.revision == self.revision)
    }

    /// The first of its periods from `start` on for which none of the `higher` ones has a row.
    pub fn first_uncovered<'a>(
        &self,
        start: Timestamp,
        higher: impl Iterator<Item = &'a Option<Range<Timestamp>>>,
    ) -> Option<Timestamp> {
        let mut higher = Vec::from_iter(higher);
        let Some(own) = &self.periods else {
            return higher.is_empty().then_some(start);
        };
        higher.sort_by_key(|it| it.as_ref().map(|it| it.start));
        let mut first = start.max(own.start);
        for other in higher.into_iter().flatten() {
            if other.contains(&first) {
                first = other.end;
            }
        }
        (first < own.end).then_some(first)
    }
}

impl Note {
    pub fn encode(&self) -> Vec<u8> {
        let homes = self.homes.as_ref().map(Into::into);
        let head: Head = (
            self.cited.clone(),
            self.last_move(),
            self.carriers.clone(),
            homes,
        );
        let tail: Tail = (self.points.clone(), self.homes.clone());
        postcard::to_extend(&(head, tail), FORMAT.to_vec()).expect("it is plain data")
    }

    fn from_parts(bytes: &[u8]) -> Option<Self> {
        let ((cited, last_move, carriers, homes), tail) =
            postcard::take_from_bytes::<Head>(bytes).ok()?;
        let (points, homes): Tail = match tail {
            [] => (last_move.map(Into::into), homes.map(Into::into)),
            _ => postcard::from_bytes(tail).ok()?,
        };
        Some(Self {
            cited,
            points,
            carriers,
            homes,
        })
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let note = match bytes.strip_prefix(FORMAT) {
            Some(rest) => Self::from_parts(rest),
            None if bytes.is_empty() => Some(Self::default()),
            None => earlier::decode(bytes),
        };
        note.unwrap_or_else(earlier::unreadable)
    }

    /// Whether a release that numbers its documents has added to it.
    pub fn is_numbered(&self) -> bool {
        self.cited.iter().any(|it| it.salt.is_some())
    }

    /// Drops what it cites, if that is all from before documents.
    pub fn forget_earlier_release(&mut self) {
        if !self.is_numbered() && self.cited != earlier::unreadable().cited {
            self.cited.clear();
        }
    }

    pub fn cited(&self) -> &[Citation] {
        &self.cited
    }

    pub fn last_move(&self) -> Option<LastMove> {
        self.points.as_ref().map(|it| it.last)
    }

    pub fn highest(&self, file: &str) -> Option<Revision> {
        let last = self.cited.iter().rfind(|it| it.file == file);
        last.map(|it| it.revision)
    }

    /// The periods of each that is cited above `own`.
    pub fn above<'a>(
        &'a self,
        own: &'a Citation,
    ) -> impl Iterator<Item = &'a Option<Range<Timestamp>>> {
        let is_higher = |it: &&Citation| it.file == own.file && it.revision > own.revision;
        self.cited.iter().filter(is_higher).map(|it| &it.periods)
    }

    /// Views may come out of order, or from a registry that was restored, so it forgets nothing.
    pub fn hear(&mut self, other: Self) {
        other.cited.into_iter().for_each(|it| self.cite(it));
        self.points = self.points.take().max(other.points);
        self.carriers = other.carriers.max(self.carriers.clone());
    }

    /// It takes the place of one with the same revision.
    pub fn cite(&mut self, new: Citation) {
        let order = |it: &Citation| (&it.file, it.revision).cmp(&(&new.file, new.revision));
        match self.cited.binary_search_by(order) {
            Ok(place) => self.cited[place] = new,
            Err(place) => self.cited.insert(place, new),
        }
    }

    pub fn retain(&mut self, is_kept: impl FnMut(&Citation) -> bool) {
        self.cited.retain(is_kept);
    }

    /// Drops those that higher ones have replaced from `start` on. Each file's highest stays.
    pub fn prune(&mut self, start: Timestamp) {
        let all = self.clone();
        self.retain(|it| {
            all.above(it).next().is_none() || it.first_uncovered(start, all.above(it)).is_some()
        });
    }
}
