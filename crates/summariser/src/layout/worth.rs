//! Which probes are worth their lanes, and where another would be.
//!
//! Between two neighbours, the boundary lies within the triangle of their chord and their tangents,
//! which bounds what another probe could gain.

use certificate::polygon::{dot, length};
use grid::Complex;
use tracer::Seed;

use super::rings::{LONGEST_SIDE, beyond, sides};
use super::{Kind, Layout, Probe};

/// Inner rings may leave out this many times the share that the outermost may.
const INNER_TOLERANCE: f64 = 10.0;
/// A ring that is thinner than this share of the outermost is judged as if it were not.
const THIN_SHARE: f64 = 0.35;
/// The share of a ring's tolerance that a new probe must gain, and that an old one must hold.
const WORTH_ADDING: f64 = 0.07;
const WORTH_KEEPING: f64 = 0.03;
/// A probe on a flat side holds no area, but shows that none lies beyond. The outer bound needs that.
const DOUBT_WEIGHT: f64 = 0.15;
/// How much more area counts where an inner ring's side faces straight towards export.
const EXPORT_DEMAND: f64 = 3.0;

/// A side of a ring, and what a probe across it would gain.
struct Gap {
    /// The lowest whose ring has it.
    level: usize,
    side: [usize; 2],
    worth: f64,
}

impl Layout {
    /// What a unit of area is worth in each ring: more while the ring is beyond its tolerance.
    pub(super) fn weigh(&self, rings: &[Vec<usize>]) -> Vec<f64> {
        let top = self.levels - 1;
        let least = (THIN_SHARE * self.area(&rings[top])).max(0.01 * self.diameter.powi(2));
        let weigh = |(level, ring): (usize, &Vec<usize>)| {
            let tolerance = self.tolerance * if level == top { 1.0 } else { INNER_TOLERANCE };
            let weight = (tolerance * self.area(ring).max(least)).recip();
            let error = weight * sides(ring).map(|side| self.gap(side)).sum::<f64>();
            weight * error.clamp(0.5, 1.4).powi(2)
        };
        rings.iter().enumerate().map(weigh).collect()
    }

    /// What area along a chord counts for. Stored energy is bought for its active power, so on an
    /// inner ring the side of most export counts most.
    fn demand(&self, level: usize, chord: Complex) -> f64 {
        let faces_export = self.kind(level) == Kind::Inner && level > 0 && chord.im < 0.0;
        let squareness = (chord.im.powi(2) / chord.norm_sqr().max(f64::MIN_POSITIVE)).powi(2);
        1.0 + if faces_export {
            EXPORT_DEMAND * squareness
        } else {
            0.0
        }
    }

    /// What a new probe across each side would gain. Rings may share a side.
    fn gaps(&self, rings: &[Vec<usize>], weights: &[f64]) -> Vec<Gap> {
        let mut gaps: Vec<Gap> = Vec::new();
        for (level, ring) in rings.iter().enumerate() {
            let lower = gaps.len();
            for side in sides(ring) {
                let chord = self.probes[side[1]].point - self.probes[side[0]].point;
                let worth = 0.75 * weights[level] * self.demand(level, chord) * self.gap(side);
                match gaps[..lower].iter_mut().find(|gap| gap.side == side) {
                    Some(shared) => shared.worth += worth,
                    None => gaps.push(Gap { level, side, worth }),
                }
            }
        }
        gaps
    }

    /// A probe across a gap. It starts from the neighbour most like it.
    fn split(&self, &Gap { level, side, .. }: &Gap) -> (Probe, Seed) {
        let [tail, head] = side.map(|lane| self.probes[lane]);
        let outward = (head.point - tail.point) * -Complex::I;
        let likeness = |probe: Probe| (probe.level, dot(probe.direction, outward));
        let probe = Probe {
            dent: tail.dent,
            ..Probe::new(level, outward.arg(), (tail.point + head.point) / 2.0)
        };
        let like = side[usize::from(likeness(head) > likeness(tail))];
        (probe, self.seed(like))
    }

    /// The probe that holds least area, if that isn't worth its lane.
    pub(super) fn least_useful(&self, rings: &[Vec<usize>], weights: &[f64]) -> Option<usize> {
        let mut worths = vec![0.0; self.probes.len()];
        for (level, ring) in rings.iter().enumerate() {
            let below = rings[..level]
                .last()
                .filter(|_| level + 1 < self.levels)
                .into_iter()
                .flatten();
            let hidden: Vec<&Probe> = below
                .filter(|lane| !ring.contains(lane))
                .map(|&lane| &self.probes[lane])
                .collect();
            for (place, &lane) in ring.iter().enumerate() {
                // A lower level's probe that this one hides would take its place.
                let [before, own, after] = self.around(ring, place);
                let along = |probe: &Probe| dot(probe.point, after.point - before.point);
                let between = hidden
                    .iter()
                    .filter(|probe| (along(before)..along(after)).contains(&along(probe)));
                let instead = between
                    .map(|probe| self.held([before, probe, after]))
                    .fold(0.0, f64::max);
                let is_needed = level + 1 == self.levels
                    && length(after.point - before.point) > 0.9 * LONGEST_SIDE * self.diameter;
                worths[lane] += if is_needed {
                    f64::INFINITY
                } else {
                    let demand = self.demand(level, after.point - before.point);
                    let doubt =
                        f64::from(level + 1 == self.levels) * DOUBT_WEIGHT * beyond(before, after);
                    weights[level] * demand * (self.held([before, own, after]) - instead).max(doubt)
                };
            }
        }
        // With no lane free, a probe also makes way for one that would gain far more.
        let gaps = self.gaps(rings, weights);
        let prices = [Kind::Inner, Kind::Boundary].map(|kind| {
            let own = gaps.iter().filter(|gap| self.kind(gap.level) == kind);
            let offer = own.map(|gap| gap.worth / WORTH_ADDING).fold(0.0, f64::max);
            (offer.min(self.price_of_another(kind))).max(self.price_of_last(kind))
        });
        let merit =
            |lane: usize| worths[lane] / prices[self.kind(self.probes[lane].level) as usize];
        let spare =
            (0..worths.len()).filter(|&lane| merit(lane) < WORTH_KEEPING && self.is_spare(lane));
        spare.min_by(|&a, &b| merit(a).total_cmp(&merit(b)))
    }

    /// Splits the best gaps that are worth their lanes. Returns whether there were any.
    pub(super) fn fill_gaps(&mut self, rings: &[Vec<usize>], weights: &[f64], most: usize) -> bool {
        let mut prices = [Kind::Inner, Kind::Boundary].map(|kind| self.price_of_another(kind));
        let mut gaps = self.gaps(rings, weights);
        gaps.retain(|gap| gap.worth > WORTH_ADDING * prices[self.kind(gap.level) as usize]);
        gaps.sort_by(|a, b| b.worth.total_cmp(&a.worth));
        gaps.truncate(most);
        let splits: Vec<_> = gaps.iter().map(|gap| self.split(gap)).collect();
        for (gap, (probe, seed)) in gaps.iter().zip(splits) {
            let kind = self.kind(gap.level);
            if gap.worth > WORTH_ADDING * prices[kind as usize] {
                self.add(probe, &seed);
                prices[kind as usize] = self.price_of_another(kind);
            }
        }
        !gaps.is_empty()
    }
}
