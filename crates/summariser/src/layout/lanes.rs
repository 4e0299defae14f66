//! Which lane of the tracer each probe runs in.
//!
//! A batch costs as much for one probe as for sixteen, and as much as its slowest lane. So the
//! boundary's fine probes come first, the inner rings' rough ones fill up the lanes after them, and a
//! probe that would open another batch of its kind must be worth more than an ordinary one.

use std::ops::Range;
use std::sync::Arc;

use tracer::{LANES, Ring, Seed};

use super::{Layout, Probe};

/// The most batches of either kind. Witnesses are numbered in one byte.
const MOST_BATCHES: usize = 7;
/// A ring never needs more probes than this over the root of its tolerance, unless it is a mere curve.
const AMPLE_PROBES: f64 = 4.3;
/// A last batch with no more probes than this is worth closing.
const STRAGGLERS: usize = 5;
/// How many ordinary lanes each of those costs.
const INNER_OPENING: f64 = 2.5;
const BOUNDARY_OPENING: f64 = 1.3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Inner,
    Boundary,
}

/// The lanes' warm state. A probe's index is its lane, counted through all batches. Legs that wait share theirs.
#[derive(Clone, Default)]
pub struct Batches([Arc<Ring>; 2 * MOST_BATCHES]);

impl Layout {
    /// Each batch's warm state and probes, in the order of the probes.
    pub fn batches(&mut self) -> impl Iterator<Item = (&mut Ring, &mut [Probe])> {
        let batches = self.batches.0.iter_mut().zip(self.probes.chunks_mut(LANES));
        batches.map(|(ring, probes)| (Arc::make_mut(ring), probes))
    }

    pub(super) fn kind(&self, level: usize) -> Kind {
        if level + 1 == self.levels {
            Kind::Boundary
        } else {
            Kind::Inner
        }
    }

    pub(super) fn members(&self, kind: Kind) -> Range<usize> {
        let boundary =
            (self.probes).partition_point(|probe| self.kind(probe.level) == Kind::Boundary);
        match kind {
            Kind::Boundary => 0..boundary,
            Kind::Inner => boundary..self.probes.len(),
        }
    }

    /// What one more probe of a kind would cost, in ordinary lanes.
    pub(super) fn price_of_another(&self, kind: Kind) -> f64 {
        self.price(kind, self.members(kind).len() + 1)
    }

    /// What one fewer would save.
    pub(super) fn price_of_last(&self, kind: Kind) -> f64 {
        self.price(kind, self.members(kind).len())
    }

    /// What the last of `count` probes costs.
    fn price(&self, kind: Kind, count: usize) -> f64 {
        let ample = (AMPLE_PROBES / self.tolerance.sqrt()) as usize;
        if count > ample.clamp(LANES, MOST_BATCHES * LANES) {
            f64::INFINITY
        } else if count > LANES && (1..=STRAGGLERS).contains(&(count % LANES)) {
            [INNER_OPENING, BOUNDARY_OPENING][kind as usize]
        } else {
            1.0
        }
    }

    pub(super) fn seed(&self, probe: usize) -> Seed {
        self.batches.0[probe / LANES].seed(probe % LANES)
    }

    pub(super) fn restart(&mut self, probe: usize, seed: &Seed) {
        Arc::make_mut(&mut self.batches.0[probe / LANES]).set(probe % LANES, seed);
    }

    /// An inner probe may move to the end to make room for it.
    pub(super) fn add(&mut self, probe: Probe, seed: &Seed) {
        let place = self.members(self.kind(probe.level)).end;
        self.probes.push(probe);
        self.shift(place, self.probes.len() - 1);
        self.probes[place] = probe;
        self.restart(place, seed);
    }

    /// The last of its kind takes over its lane, and the last of all that one's.
    pub(super) fn remove(&mut self, probe: usize) {
        let last = self.members(self.kind(self.probes[probe].level)).end - 1;
        self.shift(last, probe);
        self.shift(self.probes.len() - 1, last);
        self.probes.pop();
    }

    /// Puts a probe, with its warm state, in another lane.
    fn shift(&mut self, from: usize, to: usize) {
        if from != to {
            self.probes[to] = self.probes[from];
            self.restart(to, &self.seed(from));
        }
    }
}
