//! Where the witnesses go: probes at each level of energy use, placed by error.
//!
//! A level's *ring* is the outline of its own probes and of those lower ones that reach as far, as
//! they do wherever the network binds before the stores. The outermost ring has only its own.
//! Between two neighbours, the boundary lies
//! within the triangle of their chord and their tangents, which bounds what another probe could
//! gain. From one period to the next, each probe turns towards its best place between its
//! neighbours, and the least useful ones move to the largest gaps.

mod lanes;
mod rings;

use std::f64::consts::TAU;
use std::sync::Arc;

use certificate::polygon::{Polygon, dot, length};
use grid::Complex;
use tracer::{Goal, LANES, Seed};

use lanes::Batches;
pub use lanes::Kind;
use rings::{LONGEST_SIDE, sides};

/// Inner rings may leave out this many times the share that the outermost may.
const INNER_TOLERANCE: f64 = 9.0;
/// A ring that is thinner than this share of the outermost is judged as if it were not.
const THIN_SHARE: f64 = 0.8;
/// Each level keeps its directions at most this far apart, so it notices when a side opens up.
const WIDEST_TURN: f64 = 0.3 * TAU;
/// The share of a ring's tolerance that a new probe must gain, and that an old one must hold.
const WORTH_ADDING: f64 = 0.07;
const WORTH_KEEPING: f64 = 0.03;
/// How much more area counts where an inner ring's side faces straight towards export.
const EXPORT_DEMAND: f64 = 3.0;
/// A side may sag by this share of the diameter more than its length explains.
const DEEPEST_DENT: f64 = 0.005;
/// The share of a probe's strain that lasts a period, the share of a pull that adds to it, and its limit.
const STRAIN_KEPT: f64 = 0.8;
const STRAIN_GAIN: f64 = 0.5;
const MOST_STRAIN: f64 = 0.15;
/// How many periods a side that a probe found flat is left alone.
const FLAT_PERIODS: usize = 12;

/// One lane's task, and where it last ended. Exchanges are per unit.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    pub level: usize,
    pub goal: Goal,
    direction: Complex,
    /// The angle of its direction.
    heading: f64,
    pub point: Complex,
    /// For how many more periods the side to the next probe is known to have nothing to gain.
    flat_for: usize,
    /// How deep the proof found the side to the next probe to sag, for its squared length.
    dent: f64,
    /// How far the proof would lately have pulled it in, had it left no extra margin.
    pub strain: f64,
}

impl Probe {
    fn new(level: usize, heading: f64, point: Complex) -> Self {
        let direction = Complex::cis(heading);
        Self {
            level,
            goal: Goal::Support([direction.re, direction.im]),
            direction,
            heading,
            point,
            flat_for: 0,
            dent: 0.0,
            strain: 0.0,
        }
    }

    /// The boundary's outward normal at its point.
    fn normal(&self) -> Complex {
        match self.goal {
            Goal::Tethered {
                point: [p, q],
                stiffness,
                ..
            } => self.direction - (self.point - Complex::new(p, q)) * stiffness,
            _ => self.direction,
        }
    }
}

/// How boldly the layout changes.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// The most that a probe turns, in radians.
    pub turn: f64,
    /// The most probes that come, and the most that go.
    pub moves: usize,
}

/// A side of a ring, and what a probe across it would gain.
struct Gap {
    /// The lowest whose ring has it.
    level: usize,
    side: [usize; 2],
    worth: f64,
}

/// A layout without its lanes' warm state, which is small enough to keep for the next run.
#[derive(Clone, Debug)]
pub struct Outline {
    probes: Arc<[Probe]>,
    loss: Complex,
    levels: usize,
}

pub struct Layout {
    /// Those of the inner rings, then those of the rim.
    probes: Vec<Probe>,
    batches: Batches,
    /// Blending two exchanges that are d apart lowers them by up to `loss × |d|² / 4`.
    pub loss: Complex,
    /// The largest distance between two probes, when last adapted.
    diameter: f64,
    levels: usize,
    tolerance: f64,
}

impl Layout {
    /// Evenly spread directions: a batch for the inner levels, and one and a half for the rim.
    pub fn new(levels: usize, tolerance: f64) -> Self {
        let ring = |level: usize| {
            let count = if level + 1 == levels {
                LANES + LANES / 2
            } else {
                (LANES / (levels - 1)).min(8)
            };
            let heading = move |place: usize| TAU * (place as f64 + 0.5) / count as f64;
            (0..count).map(move |place| Probe::new(level, heading(place), Complex::ZERO))
        };
        Self {
            probes: (0..levels).flat_map(ring).collect(),
            batches: Batches::default(),
            loss: Complex::ZERO,
            diameter: f64::MAX.sqrt(),
            levels,
            tolerance,
        }
    }

    pub fn outline(&self) -> Outline {
        Outline {
            probes: self.probes[..].into(),
            loss: self.loss,
            levels: self.levels,
        }
    }

    /// Takes up an outline with cold lanes, if it has as many levels. Returns whether it has.
    pub fn resume(&mut self, outline: &Outline) -> bool {
        let fits = outline.levels == self.levels;
        if fits {
            (self.probes, self.loss) = (outline.probes.to_vec(), outline.loss);
            (self.batches, self.diameter) = (Batches::default(), self.measure_diameter());
        }
        fits
    }

    /// Notes how far the proof pulled an inner probe's witness.
    pub fn note_pull(&mut self, probe: usize, pull: f64) {
        if let Some(probe) = self.probes.get_mut(probe) {
            probe.strain = (STRAIN_KEPT * probe.strain + STRAIN_GAIN * pull).min(MOST_STRAIN);
        }
    }

    /// Notes how deep the proof's side from one probe to the next lies within their chord.
    pub fn note_dent(&mut self, [tail, head]: [usize; 2], depth: f64) {
        let Some(head) = self.probes.get(head).map(|head| head.point) else {
            return;
        };
        if let Some(tail) = self.probes.get_mut(tail) {
            tail.dent = (depth / (head - tail.point).norm_sqr().max(1e-12)).max(0.7 * tail.dent);
        }
    }

    /// Adds, drops and turns probes, given where they all last ended.
    pub fn adapt(&mut self, pace: Pace) {
        self.diameter = self.measure_diameter();
        let mut rings = self.rings();
        let weights = self.weigh(&rings);
        self.reconcile(&rings[self.levels - 1]);
        for _ in 0..pace.moves {
            let Some(spare) = self.least_useful(&rings, &weights) else {
                break;
            };
            if let Some([before, _]) =
                sides(&rings[self.probes[spare].level]).find(|side| side[1] == spare)
            {
                self.probes[before].flat_for = FLAT_PERIODS;
            }
            self.remove(spare);
            rings = self.rings();
        }
        if self.fill_gaps(&rings, &weights, pace.moves) {
            rings = self.rings();
        }
        self.steer(&rings, pace.turn);
    }

    /// Splits the best gaps that are worth their lanes. Returns whether there were any.
    fn fill_gaps(&mut self, rings: &[Vec<usize>], weights: &[f64], most: usize) -> bool {
        let mut prices = [Kind::Inner, Kind::Rim].map(|kind| self.price_of_another(kind));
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

    /// Where losses are to be large, lanes can settle on different local optima, and their blend sags
    /// however near they are. Starting one from the other brings them back on one path.
    fn reconcile(&mut self, ring: &[usize]) {
        let deepest = DEEPEST_DENT * self.diameter;
        let mut has_moved = None;
        for [tail, head] in sides(ring) {
            let chord = self.probes[head].point - self.probes[tail].point;
            let typical = self.sag_area(chord, 0.0) / length(chord);
            let is_dented = self.probes[tail].dent * chord.norm_sqr() > deepest + typical;
            if is_dented && has_moved != Some(tail) {
                let seed = self.seed(tail);
                self.restart(head, &seed);
                has_moved = Some(head);
            }
        }
    }

    /// What a unit of area is worth in each ring: more while the ring is beyond its tolerance.
    fn weigh(&self, rings: &[Vec<usize>]) -> Vec<f64> {
        let area = |ring: &Vec<usize>| {
            Polygon(ring.iter().map(|&lane| self.probes[lane].point).collect()).area()
        };
        let top = self.levels - 1;
        let least = (THIN_SHARE * area(&rings[top])).max(0.01 * self.diameter.powi(2));
        let weigh = |(level, ring): (usize, &Vec<usize>)| {
            let tolerance = self.tolerance * if level == top { 1.0 } else { INNER_TOLERANCE };
            let weight = (tolerance * area(ring).max(least)).recip();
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
    fn split(&mut self, &Gap { level, side, .. }: &Gap) -> (Probe, Seed) {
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
    fn least_useful(&self, rings: &[Vec<usize>], weights: &[f64]) -> Option<usize> {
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
                    weights[level] * demand * (self.held([before, own, after]) - instead)
                };
            }
        }
        // With no lane free, a probe also makes way for one that would gain far more.
        let gaps = self.gaps(rings, weights);
        let prices = [Kind::Inner, Kind::Rim].map(|kind| {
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

    /// Whether its level's directions stay close enough together without it.
    fn is_spare(&self, lane: usize) -> bool {
        self.turns_to_neighbours(lane).iter().sum::<f64>() <= WIDEST_TURN
    }

    /// The angles from its direction to the nearest of its level: clockwise, then anticlockwise.
    fn turns_to_neighbours(&self, lane: usize) -> [f64; 2] {
        let own = self.probes[lane];
        let others = self
            .probes
            .iter()
            .enumerate()
            .filter(|(other, probe)| *other != lane && probe.level == own.level);
        let turns = others.map(|(_, probe)| {
            let turn = probe.heading - own.heading;
            turn - TAU * (turn / TAU).floor()
        });
        turns.fold([TAU; 2], |[back, on], turn| {
            [back.min(TAU - turn), on.min(turn)]
        })
    }

    /// A probe holds most area where the boundary is parallel to its neighbours' chord. Where blends
    /// sag, a tether also draws it towards that chord's middle.
    fn steer(&mut self, rings: &[Vec<usize>], most_turn: f64) {
        let diameter = self.diameter;
        let mut steered = self.probes.clone();
        for (level, ring) in rings.iter().enumerate() {
            for (place, &lane) in ring
                .iter()
                .enumerate()
                .filter(|(_, lane)| self.probes[**lane].level == level)
            {
                let ([before, _, after], probe) = (self.around(ring, place), &mut steered[lane]);
                let chord = after.point - before.point;
                if length(chord) > 1e-3 * diameter {
                    let turn = (probe.direction.conj() * chord * -Complex::I).arg();
                    // Its neighbours may turn away from it too, so it takes half of the angle to spare.
                    let [on, back] = self
                        .turns_to_neighbours(lane)
                        .map(|gap| ((WIDEST_TURN - gap) / 2.0).clamp(0.0, most_turn));
                    probe.heading += (0.6 * turn).clamp(-back, on);
                    probe.direction = Complex::cis(probe.heading);
                }
                let along = probe.direction * Complex::I;
                let point = probe.point
                    + along * dot(along, (before.point + after.point) / 2.0 - probe.point);
                probe.flat_for = probe.flat_for.saturating_sub(1);
                probe.goal = Goal::Tethered {
                    direction: [probe.direction.re, probe.direction.im],
                    point: [point.re, point.im],
                    stiffness: 0.15 / diameter + 6.0 * dot(self.loss, probe.direction).abs(),
                };
            }
        }
        self.probes = steered;
    }

    fn measure_diameter(&self) -> f64 {
        let spans = self
            .probes
            .iter()
            .flat_map(|a| self.probes.iter().map(|b| (a.point - b.point).norm_sqr()));
        spans.fold(1e-12, f64::max).sqrt()
    }
}
