//! How much of the history has moved to object stores. The registry does the moving.

use std::collections::BTreeSet;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::outcome::require;
use crate::record::Step;
use crate::{EventKind, Ledger, Outcome, Record, Reply, Shelf};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Horizon {
    /// The manifest of each move, oldest first.
    pub moves: Vec<Digest>,
    pub extent: Extent,
    pub audit: Audit,
    /// How many steps the audit must take without a rest, since damage was found.
    pub urgent_steps: usize,
}

/// What the stores hold after a move.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    /// All before this cycle has moved, but for results that came later and pages with a lost payload.
    pub cycle: u64,
    /// Nothing from this cycle on has.
    pub due: u64,
    /// These pages have, with all that is beneath them.
    pub pages: BTreeSet<Digest>,
    /// The root of the index that says which move took each digest.
    pub index: Option<Digest>,
    /// The size of a full page, with which a reader of the log can make the latest ones again.
    pub page_bytes: usize,
}

/// Every store has given back all that its manifest lists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    pub previous: Option<Digest>,
    pub manifest: Digest,
    pub extent: Extent,
}

/// How far the slow reading of the stores has come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Audit {
    /// The place in [`Horizon::moves`] of the next to be read.
    pub next: usize,
    pub rested_since: Timestamp,
    /// The places of those with an object that no store has whole.
    pub beyond_repair: BTreeSet<usize>,
}

/// Names a horizon, by its last move and that one's place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark(Option<(usize, Digest)>);

impl Mark {
    pub fn last(self) -> Option<Digest> {
        self.0.map(|(_, manifest)| manifest)
    }

    pub fn moves(self) -> usize {
        self.0.map_or(0, |(place, _)| place + 1)
    }
}

impl Horizon {
    pub fn mark(&self) -> Mark {
        Mark(self.moves.iter().copied().enumerate().next_back())
    }

    /// Whether it has all of that one's moves. After a restore or an override it may not.
    pub fn includes(&self, Mark(last): Mark) -> bool {
        last.is_none_or(|(place, manifest)| self.moves.get(place) == Some(&manifest))
    }
}

impl Ledger {
    pub fn horizon(&self) -> &Horizon {
        &self.horizon
    }

    /// Whether a payload is known to be in no store. It is for each summary that a gate may need, so
    /// that word of its loss never waits for one.
    pub fn has_not_moved(&self, digest: Digest) -> bool {
        let mut latest = self
            .areas
            .values()
            .filter_map(|it| it.last_version.as_ref());
        self.horizon.moves.is_empty()
            || latest.any(|it| it.digest == digest && it.cycle >= self.horizon.extent.due)
    }

    pub(crate) fn seal(shelves: Vec<Shelf>, before: u64, step: &mut Step) -> Outcome {
        let seals = shelves.into_iter().map(|it| Record::Seal(it, before));
        step.records.extend(seals);
        Ok(Reply::Done)
    }

    pub(crate) fn take_move(&mut self, made: Move, step: &mut Step) -> Outcome {
        let horizon = &mut self.horizon;
        require!(
            made.previous.as_ref() == horizon.moves.last(),
            Overtaken,
            "another move was recorded first"
        );
        if made.extent.cycle > horizon.extent.cycle {
            let detail = format!(
                "the history before cycle {} is in the stores",
                made.extent.cycle
            );
            step.announce(EventKind::Upkeep, detail);
        }
        horizon.moves.push(made.manifest);
        horizon.extent = made.extent;
        // The way round has grown.
        horizon.urgent_steps += usize::from(horizon.urgent_steps > 0);
        Ok(Reply::Done)
    }

    pub(crate) fn doubt_stores(&mut self) -> Outcome {
        // One more, for a step that began before the damage.
        self.horizon.urgent_steps = match self.horizon.moves.len() {
            0 => 0,
            moves => moves + 1,
        };
        Ok(Reply::Done)
    }

    pub(crate) fn note_audit(&mut self, audit: Audit) -> Outcome {
        let horizon = &mut self.horizon;
        // The filling of a store notes only what is beyond repair, and is no step.
        if (audit.next, audit.rested_since) != (horizon.audit.next, horizon.audit.rested_since) {
            horizon.urgent_steps = horizon.urgent_steps.saturating_sub(1);
        }
        horizon.audit = audit;
        Ok(Reply::Done)
    }
}
