//! Which lane of the tracer each probe runs in.
//!
//! A batch costs as much for one probe as for sixteen, and as much as its slowest lane. So the
//! inner rings' rough probes and the rim's fine ones have batches of their own, and a probe that
//! would open another batch must be worth more than an ordinary one.

use std::ops::Range;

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
const RIM_OPENING: f64 = 1.3;

/// The kinds of probe, in their order within the layout.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Inner,
    Rim,
}

/// The warm state of each kind's lanes.
#[derive(Default)]
pub struct Batches([[Ring; MOST_BATCHES]; 2]);

impl Layout {
    /// Each batch's kind, warm state and probes, in the order of the probes.
    pub fn batches(&mut self) -> impl Iterator<Item = (Kind, &mut Ring, &mut [Probe])> {
        let first_of_rim = self.members(Kind::Rim).start;
        let (inner, rim) = self.probes.split_at_mut(first_of_rim);
        let kinds = [(Kind::Inner, inner), (Kind::Rim, rim)].into_iter();
        kinds
            .zip(&mut self.batches.0)
            .flat_map(|((kind, probes), rings)| {
                let batches = rings.iter_mut().zip(probes.chunks_mut(LANES));
                batches.map(move |(ring, probes)| (kind, ring, probes))
            })
    }

    pub(super) fn kind(&self, level: usize) -> Kind {
        if level + 1 == self.levels {
            Kind::Rim
        } else {
            Kind::Inner
        }
    }

    pub(super) fn members(&self, kind: Kind) -> Range<usize> {
        let inner = (self.probes).partition_point(|probe| self.kind(probe.level) == Kind::Inner);
        match kind {
            Kind::Inner => 0..inner,
            Kind::Rim => inner..self.probes.len(),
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
            [INNER_OPENING, RIM_OPENING][kind as usize]
        } else {
            1.0
        }
    }

    /// A probe's batch and lane.
    fn lane(&mut self, probe: usize) -> (&mut Ring, usize) {
        let kind = self.kind(self.probes[probe].level);
        let place = probe - self.members(kind).start;
        (
            &mut self.batches.0[kind as usize][place / LANES],
            place % LANES,
        )
    }

    pub(super) fn seed(&mut self, probe: usize) -> Seed {
        let (ring, lane) = self.lane(probe);
        ring.seed(lane)
    }

    pub(super) fn restart(&mut self, probe: usize, seed: &Seed) {
        let (ring, lane) = self.lane(probe);
        ring.set(lane, seed);
    }

    /// Renumbers the probes after it.
    pub(super) fn add(&mut self, probe: Probe, seed: &Seed) {
        let place = self.members(self.kind(probe.level)).end;
        self.probes.insert(place, probe);
        self.restart(place, seed);
    }

    /// The last of its kind takes over its lane, and the probes after that are renumbered.
    pub(super) fn remove(&mut self, probe: usize) {
        let last = self.members(self.kind(self.probes[probe].level)).end - 1;
        if last != probe {
            let seed = self.seed(last);
            self.restart(probe, &seed);
        }
        self.probes.swap(probe, last);
        self.probes.remove(last);
    }
}
