//! The rings that the probes outline, and the area that each probe holds and each side loses.

use certificate::polygon::{cross, dot, length};
use grid::Complex;

use super::{Layout, Probe};

/// A side shorter than this share of the diameter won't sag less for being split.
const SHORTEST_SIDE: f64 = 0.06;
/// No side counts as sagging by more than this share of its length, or one bad proof would cost a tip its probes.
const DEEPEST_SAG: f64 = 0.1;
/// How far a probe may lie within its neighbours' chord, as a share of the diameter. On the boundary it is of the width.
const DEEPEST_HOLLOW: f64 = 0.01;
const DEEPEST_IN_BOUNDARY: f64 = 0.008;
/// The tolerances that the sides may seem to leave out. The period is traced again if one has more than its share, or a whole one.
const MOST_MISSED: f64 = 16.0;
/// In spreading probes, a straight side counts as turning by this much, since losses bend it.
const LEAST_TURN: f64 = 0.2;

impl Layout {
    /// Each level's lanes, anticlockwise.
    pub fn rings(&self) -> Vec<Vec<usize>> {
        let mut rings: Vec<Vec<usize>> = Vec::new();
        for level in 0..self.levels {
            let below = rings.last().filter(|_| level + 1 < self.levels);
            rings.push(self.ring(level, below.map_or(&[], Vec::as_slice)));
        }
        rings
    }

    /// The outline of a level's own probes and some lower ones.
    fn ring(&self, level: usize, lower: &[usize]) -> Vec<usize> {
        let mut ring = Vec::with_capacity(self.probes.len());
        ring.extend(lower);
        ring.extend((0..self.probes.len()).filter(|&lane| self.probes[lane].level == level));
        // The lowest ring can be a mere curve, whose two sides only the directions tell apart.
        self.sort_round(&mut ring, if level == 0 { 0.5 } else { 1e-3 });
        while level > 0
            && let Some(place) = self.most_sunken(&ring, level)
        {
            ring.remove(place);
        }
        ring
    }

    /// At most so many of the boundary's probes, well spread. The first to go is the one whose
    /// neighbours are closest, in place and in direction.
    pub fn spread(&self, most: usize) -> Vec<usize> {
        let mut ring = self.ring(self.levels - 1, &[]);
        let gap = |ring: &[usize], place: usize| {
            let [before, _, after] = self.around(ring, place);
            // Two tangents meet beyond their chord by the tangent of half their turn.
            let turn = 2.0 * length(after.direction - before.direction)
                / length(after.direction + before.direction).max(0.2);
            length(after.point - before.point) * (turn + LEAST_TURN)
        };
        let mut gaps: Vec<f64> = (0..ring.len()).map(|place| gap(&ring, place)).collect();
        while ring.len() > most {
            let closest = (0..ring.len()).min_by(|&a, &b| gaps[a].total_cmp(&gaps[b]));
            let closest = closest.unwrap_or_default();
            ring.remove(closest);
            gaps.remove(closest);
            for place in [closest + ring.len() - 1, closest].map(|place| place % ring.len()) {
                gaps[place] = gap(&ring, place);
            }
        }
        ring
    }

    /// Orders probes by their angle, once each is pushed along its direction by a share of the radius.
    fn sort_round(&self, lanes: &mut [usize], push: f64) {
        let points = || lanes.iter().map(|&lane| self.probes[lane].point);
        let middle = points().sum::<Complex>() / lanes.len() as f64;
        let spread = points()
            .map(|point| (point - middle).l1_norm())
            .fold(1e-12, f64::max);
        lanes.sort_by_cached_key(|&lane| {
            let Probe {
                point, direction, ..
            } = self.probes[lane];
            bearing(point - middle + direction * (push * spread))
        });
    }

    /// The place of the probe that most takes away from the ring, if any does. One of the ring's own
    /// level stays unless it has fallen well short, since the boundary may really be hollow there.
    fn most_sunken(&self, ring: &[usize], level: usize) -> Option<usize> {
        let worth = |place: usize| {
            let probes @ [before, own, after] = self.around(ring, place);
            let allowed = match (own.level == level, level + 1 == self.levels) {
                (true, true) => DEEPEST_IN_BOUNDARY * self.width,
                (true, false) => DEEPEST_HOLLOW * self.diameter,
                (false, _) => 0.0,
            };
            (
                self.held(probes) + allowed * (after.point - before.point).l1_norm() / 2.0,
                place,
            )
        };
        let sunken = (0..ring.len())
            .map(worth)
            .filter(|(worth, _)| *worth < 0.0 && ring.len() > 3);
        sunken
            .min_by(|a, b| a.0.total_cmp(&b.0))
            .map(|(_, place)| place)
    }

    /// A probe between its neighbours.
    pub(super) fn around(&self, ring: &[usize], place: usize) -> [&Probe; 3] {
        let before = ring[place.checked_sub(1).unwrap_or(ring.len() - 1)];
        let after = *ring.get(place + 1).unwrap_or(&ring[0]);
        [
            &self.probes[before],
            &self.probes[ring[place]],
            &self.probes[after],
        ]
    }

    /// The area that a probe adds between two others.
    pub(super) fn held(&self, probes: [&Probe; 3]) -> f64 {
        let [before, own, after] = probes.map(|probe| probe.point);
        let sag = |chord| self.sag_area(chord, probes[0].dent.min(probes[1].dent));
        cross(own - before, after - own) / 2.0 + sag(after - before)
            - sag(own - before)
            - sag(after - own)
    }

    /// The area that blending loses along a chord.
    pub(super) fn sag_area(&self, chord: Complex, dent: f64) -> f64 {
        let outward = chord * -Complex::I;
        let typical = dot(self.loss, outward).max(-0.5 * dot(self.loss, outward)) / 4.0;
        let length = length(chord);
        let found = if length > SHORTEST_SIDE * self.diameter {
            (dent * length).min(DEEPEST_SAG)
        } else {
            0.0
        };
        typical.max(found) * chord.norm_sqr()
    }

    /// Whether the boundary seems to have a corner that no probe has found.
    pub fn misses_corner(&self, ring: &[usize]) -> bool {
        let share = self.tolerance * (MOST_MISSED / ring.len() as f64).min(1.0);
        let most = share * self.area(ring).max(0.01 * self.diameter.powi(2));
        sides(ring).any(|[tail, head]| beyond(&self.probes[tail], &self.probes[head]) > most)
    }
}

/// The area that likely lies beyond the chord of two probes, by their tangents.
pub fn beyond(tail: &Probe, head: &Probe) -> f64 {
    (head.point - tail.point).norm_sqr() * (-apex(tail, head).im).max(0.0) / 3.0
}

/// Where two probes' tangents meet, as a multiple of their chord. It is midway if they don't.
pub fn apex(tail: &Probe, head: &Probe) -> Complex {
    let outward = (head.point - tail.point) * -Complex::I;
    let slope = |a: Complex, b: Complex| (cross(a, b) / dot(a, b).max(1e-30)).clamp(0.0, 3.0);
    let (mut before, mut after) = (slope(tail.normal(), outward), slope(outward, head.normal()));
    // A lower level's tangent says nothing of this level's boundary.
    match tail.level.cmp(&head.level) {
        std::cmp::Ordering::Less => before = before.max(after / 2.0),
        std::cmp::Ordering::Greater => after = after.max(before / 2.0),
        std::cmp::Ordering::Equal => {}
    }
    match before * after > 0.0 {
        true => Complex::new(after, -before * after) / (before + after),
        false => 0.5.into(),
    }
}

pub fn sides(ring: &[usize]) -> impl Iterator<Item = [usize; 2]> {
    ring.iter()
        .zip(ring.iter().cycle().skip(1))
        .map(|(&tail, &head)| [tail, head])
}

/// A key that rises with a vector's angle, and is much quicker to work out.
pub fn bearing(vector: Complex) -> i64 {
    let turn = (1.0 - vector.re / vector.l1_norm().max(f64::MIN_POSITIVE)).copysign(vector.im);
    (turn * 1e15) as i64
}
