//! Where the witnesses go: a ring of probes at each level of energy use, placed by error.
//!
//! Between two probes, the boundary lies within the triangle of their chord and their tangents. That
//! bounds what a further probe could gain. From one period to the next, each probe turns towards
//! its best place between its neighbours, and the least useful ones move to the largest gaps.

use std::f64::consts::TAU;

use certificate::polygon::{Polygon, cross, dot};
use grid::Complex;
use tracer::{Goal, LANES, Ring};

/// Inner rings may leave out this many times the share that the outermost may.
const INNER_TOLERANCE: f64 = 3.0;
/// A ring that is thinner than this share of the outermost is judged as if it were not.
const THIN_SHARE: f64 = 0.35;
const FEWEST_PROBES: usize = 4;
/// A probe moves only for this many times the area that it holds now.
const WORTH_MOVING: f64 = 2.5;
/// How many periods a side that a probe found flat is left alone.
const FLAT_PERIODS: usize = 16;

/// One lane's task, and where it last ended. Exchanges are per unit.
#[derive(Clone, Debug)]
pub struct Probe {
    pub lane: usize,
    pub goal: Goal,
    direction: Complex,
    pub point: Complex,
    /// For how many more periods the side to the next probe is known to have nothing to gain.
    flat_for: usize,
}

impl Probe {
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
    /// The most probes that move to another gap.
    pub moves: usize,
}

pub struct Layout {
    /// From the lowest level up, each anticlockwise.
    pub rings: Vec<Vec<Probe>>,
    /// The warm state of every lane.
    pub batches: Vec<Ring>,
    /// Blending two exchanges that are d apart lowers them by up to `loss × |d|² / 4`.
    pub loss: Complex,
    tolerance: f64,
    most_batches: usize,
}

impl Layout {
    /// Evenly spread directions, as many as the fewest batches hold.
    pub fn new(levels: usize, tolerance: f64, most_batches: usize) -> Self {
        let batches = levels.div_ceil(2).min(most_batches);
        let each = batches * LANES / levels;
        let probe = |level: usize, place: usize| {
            let direction = Complex::cis(TAU * (place as f64 + 0.5) / each as f64);
            let goal = Goal::Support([direction.re, direction.im]);
            Probe {
                lane: level * each + place,
                goal,
                direction,
                point: Complex::ZERO,
                flat_for: 0,
            }
        };
        Self {
            rings: (0..levels)
                .map(|level| (0..each).map(|place| probe(level, place)).collect())
                .collect(),
            batches: vec![Ring::default(); batches],
            loss: Complex::ZERO,
            tolerance,
            most_batches,
        }
    }

    pub fn probes(&self) -> usize {
        self.rings.iter().map(Vec::len).sum()
    }

    /// Adds, moves, drops and turns probes, given where they all last ended.
    pub fn adapt(&mut self, pace: Pace) {
        let (weights, errors) = self.weigh();
        let worst = errors.iter().copied().fold(0.0, f64::max);
        let (count, batches) = (self.probes(), self.batches.len());
        // The error falls with the square of the number of probes.
        let fewer = (batches as f64 / (batches - 1) as f64).powi(2);
        let wanted = match batches {
            _ if worst > 1.0 && count == batches * LANES => (batches + 1).min(self.most_batches),
            _ if worst * fewer < 0.7
                && (batches - 1) * LANES > FEWEST_PROBES * self.rings.len() =>
            {
                batches - 1
            }
            _ => batches,
        };
        self.batches.resize_with(wanted.max(batches), Ring::default);
        while self.probes() > wanted * LANES && self.drop_least_useful(&weights, f64::INFINITY) {}

        let mut gaps = self.gaps(&weights);
        let mut added = Vec::new();
        let mut moves = pace.moves;
        while let Some((gain, level, probe)) = gaps.pop() {
            if self.probes() + added.len() >= wanted * LANES {
                if moves == 0 || !self.drop_least_useful(&weights, gain / WORTH_MOVING) {
                    break;
                }
                moves -= 1;
            }
            added.push((level, probe));
        }
        self.seat(added);
        self.batches.truncate(wanted);
        self.steer(pace.turn);
    }

    /// What a unit of area is worth in each ring, and each ring's error over its tolerance.
    fn weigh(&self) -> (Vec<f64>, Vec<f64>) {
        let area =
            |ring: &Vec<Probe>| Polygon(ring.iter().map(|probe| probe.point).collect()).area();
        let top = self.rings.len() - 1;
        let least = (THIN_SHARE * area(&self.rings[top])).max(1e-3 * self.diameter().powi(2));
        let weigh = |(level, ring): (usize, &Vec<Probe>)| {
            let tolerance = self.tolerance * if level == top { 1.0 } else { INNER_TOLERANCE };
            let weight = (tolerance * area(ring).max(least)).recip();
            let error = weight
                * pairs(ring)
                    .map(|(tail, head)| self.gap(tail, head))
                    .sum::<f64>();
            (weight * error.max(0.3), error)
        };
        self.rings.iter().enumerate().map(weigh).unzip()
    }

    /// The area likely lost between two probes: beyond their chord, and by the sag of their blend.
    fn gap(&self, tail: &Probe, head: &Probe) -> f64 {
        let chord = head.point - tail.point;
        let outward = chord * -Complex::I;
        let slope = |a: Complex, b: Complex| (a.conj() * b).arg().clamp(1e-9, 1.3).tan();
        let (before, after) = (slope(tail.normal(), outward), slope(outward, head.normal()));
        let beyond = if tail.flat_for > 0 {
            0.0
        } else {
            before * after / (before + after) / 3.0
        };
        chord.norm_sqr() * beyond + self.sag_area(chord)
    }

    fn sag_area(&self, chord: Complex) -> f64 {
        dot(self.loss, chord * -Complex::I).max(0.0) * chord.norm_sqr() / 4.0
    }

    /// A new probe for each gap, with its worth. The best is last. Its lane is the one to start from.
    fn gaps(&self, weights: &[f64]) -> Vec<(f64, usize, Probe)> {
        let mut gaps = Vec::new();
        for (level, ring) in self.rings.iter().enumerate() {
            for (tail, head) in pairs(ring) {
                let gain = 0.75 * weights[level] * self.gap(tail, head);
                let chord = head.point - tail.point;
                let direction = chord * -Complex::I / chord.norm();
                if gain > 0.0 && direction.is_finite() {
                    let point = (tail.point + head.point) / 2.0;
                    let nearer = if dot(tail.direction - head.direction, direction) > 0.0 {
                        tail
                    } else {
                        head
                    };
                    gaps.push((
                        gain,
                        level,
                        Probe {
                            direction,
                            point,
                            flat_for: 0,
                            ..*nearer
                        },
                    ));
                }
            }
        }
        gaps.sort_by(|a, b| a.0.total_cmp(&b.0));
        gaps
    }

    /// Drops the probe that holds least area, if that is worth less than `most`.
    fn drop_least_useful(&mut self, weights: &[f64], most: f64) -> bool {
        let mut least = (most, None);
        for (level, ring) in self
            .rings
            .iter()
            .enumerate()
            .filter(|(_, ring)| ring.len() > FEWEST_PROBES)
        {
            for place in 0..ring.len() {
                let [before, own, after] = around(ring, place).map(|probe| probe.point);
                let sags = self.sag_area(after - before)
                    - self.sag_area(own - before)
                    - self.sag_area(after - own);
                let held = weights[level] * (cross(own - before, after - own) / 2.0 + sags);
                if held < least.0 {
                    least = (held, Some((level, place)));
                }
            }
        }
        let Some((level, place)) = least.1 else {
            return false;
        };
        let ring = &mut self.rings[level];
        ring.remove(place);
        let before = (place + ring.len() - 1) % ring.len();
        ring[before].flat_for = FLAT_PERIODS;
        true
    }

    /// Gives the new probes lanes, and closes up the lanes so that none is left empty.
    fn seat(&mut self, added: Vec<(usize, Probe)>) {
        let count = self.probes() + added.len();
        let mut homeless = added;
        for (level, ring) in self.rings.iter_mut().enumerate() {
            homeless.extend(
                ring.extract_if(.., |probe| probe.lane >= count)
                    .map(|probe| (level, probe)),
            );
        }
        let seed =
            |(_, probe): &(usize, Probe)| self.batches[probe.lane / LANES].seed(probe.lane % LANES);
        let seeds: Vec<_> = homeless.iter().map(seed).collect();
        let taken: Vec<usize> = self
            .rings
            .iter()
            .flatten()
            .map(|probe| probe.lane)
            .collect();
        let free = (0..count).filter(|lane| !taken.contains(lane));
        for (((level, probe), seed), lane) in homeless.into_iter().zip(seeds).zip(free) {
            self.batches[lane / LANES].set(lane % LANES, &seed);
            self.rings[level].push(Probe { lane, ..probe });
        }
        for ring in &mut self.rings {
            let middle = ring.iter().map(|probe| probe.point).sum::<Complex>() / ring.len() as f64;
            // Probes that share a corner keep the order of their directions.
            let spread = ring
                .iter()
                .map(|probe| (probe.point - middle).norm())
                .fold(1e-12, f64::max);
            let angle =
                |probe: &Probe| (probe.point - middle + probe.direction * (0.2 * spread)).arg();
            ring.sort_by(|a, b| angle(a).total_cmp(&angle(b)));
        }
    }

    /// A probe holds most area where the boundary is parallel to its neighbours' chord. Where blends
    /// sag, a tether also draws it towards that chord's middle.
    fn steer(&mut self, most_turn: f64) {
        let diameter = self.diameter();
        for ring in &mut self.rings {
            let steered = |place: usize| {
                let [before, own, after] = around(ring, place);
                let chord = after.point - before.point;
                let mut probe = Probe {
                    flat_for: own.flat_for.saturating_sub(1),
                    ..*own
                };
                if chord.norm() > 1e-3 * diameter {
                    let turn = (own.direction.conj() * chord * -Complex::I).arg();
                    probe.direction *= Complex::cis((0.6 * turn).clamp(-most_turn, most_turn));
                }
                let along = probe.direction * Complex::I;
                let point =
                    own.point + along * dot(along, (before.point + after.point) / 2.0 - own.point);
                probe.goal = Goal::Tethered {
                    direction: [probe.direction.re, probe.direction.im],
                    point: [point.re, point.im],
                    stiffness: 0.15 / diameter + 6.0 * dot(self.loss, probe.direction).max(0.0),
                };
                probe
            };
            *ring = (0..ring.len()).map(steered).collect();
        }
    }

    fn diameter(&self) -> f64 {
        let outermost = &self.rings[self.rings.len() - 1];
        let spans = outermost
            .iter()
            .flat_map(|a| outermost.iter().map(|b| (a.point - b.point).norm_sqr()));
        spans.fold(1e-12, f64::max).sqrt()
    }
}

fn pairs(ring: &[Probe]) -> impl Iterator<Item = (&Probe, &Probe)> {
    ring.iter().zip(ring.iter().cycle().skip(1))
}

/// A probe between its neighbours.
fn around(ring: &[Probe], place: usize) -> [&Probe; 3] {
    [ring.len() - 1, 0, 1].map(|step| &ring[(place + step) % ring.len()])
}
