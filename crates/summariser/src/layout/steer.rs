//! Turns each probe towards its best place between its neighbours.

use std::f64::consts::TAU;

use certificate::polygon::{dot, length};
use grid::Complex;
use tracer::Goal;

use super::{Layout, Probe};

/// Each level keeps its directions at most this far apart, so it notices when a side opens up.
const WIDEST_TURN: f64 = 0.3 * TAU;
/// A side that sags more than usual is hollow, and a probe would slide off it. So its dent stiffens
/// the tether, if the side is this share of the diameter. A shorter one's is mostly noise.
const DENTED_SIDE: f64 = 0.08;
const DENT_WEIGHT: f64 = 1.0;
/// A tether's stiffness where nothing sags, times the diameter, and what each unit of sag adds.
const LEAST_STIFFNESS: f64 = 0.15;
const SAG_STIFFNESS: f64 = 6.0;
/// The share of the way by which a probe turns to face its neighbours' chord, and moves to its middle.
const TURNING: f64 = 0.3;
const CENTRING: f64 = 0.8;
/// The cosine between the normals on either side of a corner.
const CORNER: f64 = 0.6;

/// Whether it may go, and its level's directions stay close enough together without it.
pub fn is_spare(probes: &[Probe], lane: usize) -> bool {
    !probes[lane].is_pinned && turns_to_neighbours(probes, lane).iter().sum::<f64>() <= WIDEST_TURN
}

/// The angles from its direction to the nearest of its level: clockwise, then anticlockwise.
fn turns_to_neighbours(probes: &[Probe], lane: usize) -> [f64; 2] {
    let own = &probes[lane];
    let others = probes
        .iter()
        .enumerate()
        .filter(|(other, probe)| *other != lane && probe.level == own.level);
    let turns = others.map(|(_, probe)| {
        let turn = probe.heading - own.heading;
        if turn < 0.0 { turn + TAU } else { turn }
    });
    turns.fold([TAU; 2], |[back, on], turn| {
        [back.min(TAU - turn), on.min(turn)]
    })
}

impl Layout {
    /// A probe holds most area where the boundary is parallel to its neighbours' chord. Where blends
    /// sag, a tether also draws it towards that chord's middle.
    pub(super) fn steer(&mut self, rings: &[Vec<usize>], most_turn: f64) {
        let diameter = self.diameter;
        let mut steered = self.probes.clone();
        for (level, ring) in rings.iter().enumerate() {
            let is_own =
                |lane: usize| self.probes[lane].level == level && !self.probes[lane].is_pinned;
            for (place, &lane) in ring.iter().enumerate().filter(|(_, lane)| is_own(**lane)) {
                let ([before, _, after], probe) = (self.around(ring, place), &mut steered[lane]);
                let chord = after.point - before.point;
                if length(chord) > 1e-3 * diameter {
                    let turn = (probe.direction.conj() * chord * -Complex::I).arg();
                    // Its neighbours may turn away from it too, so it takes half of the angle to spare.
                    let [on, back] = turns_to_neighbours(&self.probes, lane)
                        .map(|gap| ((WIDEST_TURN - gap) / 2.0).clamp(0.0, most_turn));
                    probe.heading =
                        (probe.heading + (TURNING * turn).clamp(-back, on)).rem_euclid(TAU);
                    probe.direction = Complex::cis(probe.heading);
                }
                let dent = |tail: &Probe, head: &Probe| match length(head.point - tail.point)
                    > DENTED_SIDE * diameter
                {
                    // A dent may have been learnt on a side that had next to no length.
                    true => {
                        DENT_WEIGHT
                            * tail
                                .dent
                                .min(self.deepest_dent / length(head.point - tail.point))
                    }
                    false => 0.0,
                };
                let sag = dot(self.loss, probe.direction)
                    .abs()
                    .max(dent(before, probe))
                    .max(dent(probe, after));
                // A corner holds a probe by itself, and a tether would only keep it off the tip.
                let cosine = (after.normal() * before.normal().conj()).arg().cos();
                let flatness = ((cosine - CORNER) / (1.0 - CORNER) * 2.0).clamp(0.1, 1.0);
                let along = probe.direction * Complex::I;
                let point = probe.point
                    + along
                        * CENTRING
                        * dot(along, (before.point + after.point) / 2.0 - probe.point);
                probe.goal = Goal::Guided {
                    direction: [probe.direction.re, probe.direction.im],
                    point: [point.re, point.im],
                    stiffness: flatness * (LEAST_STIFFNESS / diameter + SAG_STIFFNESS * sag),
                };
            }
        }
        self.probes = steered;
    }
}
