//! Where the witnesses go: probes at each level of energy use, placed by error.
//!
//! A level's *ring* is the outline of its own probes and of those lower ones that reach as far, as
//! they do wherever the network binds before the stores. Between two neighbours, the boundary lies
//! within the triangle of their chord and their tangents, which bounds what another probe could
//! gain. From one period to the next, each probe turns towards its best place between its
//! neighbours, and the least useful ones move to the largest gaps.

use std::collections::BTreeMap;
use std::f64::consts::TAU;

use certificate::polygon::{Polygon, cross, dot};
use grid::Complex;
use tracer::{Goal, LANES, Ring};

/// Inner rings may leave out this many times the share that the outermost may.
const INNER_TOLERANCE: f64 = 3.0;
/// A ring that is thinner than this share of the outermost is judged as if it were not.
const THIN_SHARE: f64 = 0.35;
/// Each level keeps its directions at most this far apart, so it notices when a side opens up.
const WIDEST_TURN: f64 = 0.33 * TAU;
/// A probe moves only for this many times the area that it holds now.
const WORTH_MOVING: f64 = 2.0;
/// How many periods a side that a probe found flat is left alone.
const FLAT_PERIODS: usize = 12;

/// One lane's task, and where it last ended. Exchanges are per unit.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    pub level: usize,
    pub goal: Goal,
    direction: Complex,
    pub point: Complex,
    /// For how many more periods the side to the next probe is known to have nothing to gain.
    flat_for: usize,
}

impl Probe {
    fn new(level: usize, direction: Complex, point: Complex) -> Self {
        Self {
            level,
            goal: Goal::Support([direction.re, direction.im]),
            direction,
            point,
            flat_for: 0,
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
    /// The most probes that move to another gap.
    pub moves: usize,
}

pub struct Layout {
    /// One for each lane.
    pub probes: Vec<Probe>,
    /// The warm state of the lanes.
    pub batches: Vec<Ring>,
    /// Blending two exchanges that are d apart lowers them by up to `loss × |d|² / 4`.
    pub loss: Complex,
    levels: usize,
    tolerance: f64,
    most_batches: usize,
}

impl Layout {
    /// Evenly spread directions, as many as the fewest batches hold.
    pub fn new(levels: usize, tolerance: f64, most_batches: usize) -> Self {
        let batches = levels.div_ceil(2).min(most_batches);
        let each = batches * LANES / levels;
        let probe = |lane: usize| {
            let direction = Complex::cis(TAU * (lane as f64 + 0.5) / each as f64);
            Probe::new(lane / each, direction, Complex::ZERO)
        };
        Self {
            probes: (0..levels * each).map(probe).collect(),
            batches: vec![Ring::default(); batches],
            loss: Complex::ZERO,
            levels,
            tolerance,
            most_batches,
        }
    }

    /// Each level's lanes, anticlockwise.
    pub fn rings(&self) -> Vec<Vec<usize>> {
        let mut rings: Vec<Vec<usize>> = Vec::new();
        for level in 0..self.levels {
            let below = rings.last().filter(|_| level + 1 < self.levels);
            let mut ring = below.cloned().unwrap_or_default();
            ring.extend((0..self.probes.len()).filter(|&lane| self.probes[lane].level == level));
            self.sort_round(&mut ring);
            while let Some(place) = self.most_sunken(&ring, level) {
                ring.remove(place);
            }
            rings.push(ring);
        }
        rings
    }

    fn sort_round(&self, lanes: &mut [usize]) {
        let points = || lanes.iter().map(|&lane| self.probes[lane].point);
        let middle = points().sum::<Complex>() / lanes.len() as f64;
        let spread = points()
            .map(|point| (point - middle).l1_norm())
            .fold(1e-12, f64::max);
        // Probes that share a corner keep the order of their directions.
        lanes.sort_by_cached_key(|&lane| {
            let Probe {
                point, direction, ..
            } = self.probes[lane];
            ((point - middle + direction * (1e-3 * spread)).arg() * 1e15) as i64
        });
    }

    /// The place of the lower level's probe that most takes away from the ring, if any does.
    fn most_sunken(&self, ring: &[usize], level: usize) -> Option<usize> {
        let lower = (0..ring.len()).filter(|&place| self.probes[ring[place]].level < level);
        let held = lower.map(|place| {
            (
                self.held(self.around(ring, place).map(|probe| probe.point)),
                place,
            )
        });
        held.filter(|(held, _)| *held <= 0.0)
            .min_by(|a, b| a.0.total_cmp(&b.0))
            .map(|(_, place)| place)
    }

    /// A probe between its neighbours.
    fn around(&self, ring: &[usize], place: usize) -> [&Probe; 3] {
        [ring.len() - 1, 0, 1].map(|step| &self.probes[ring[(place + step) % ring.len()]])
    }

    /// The area that a point adds between two others.
    fn held(&self, [before, own, after]: [Complex; 3]) -> f64 {
        let sags = self.sag_area(after - before)
            - self.sag_area(own - before)
            - self.sag_area(after - own);
        cross(own - before, after - own) / 2.0 + sags
    }

    /// The area that blending loses along a chord. Where the exchange bulges outwards, so do the
    /// voltages, and the margin that they need costs about as much.
    fn sag_area(&self, chord: Complex) -> f64 {
        dot(self.loss, chord * -Complex::I).abs() * chord.norm_sqr() / 4.0
    }

    /// The area likely lost between two neighbours of a ring.
    fn gap(&self, [tail, head]: [usize; 2]) -> f64 {
        let [tail, head] = [tail, head].map(|lane| &self.probes[lane]);
        let chord = head.point - tail.point;
        let outward = chord * -Complex::I;
        let slope = |a: Complex, b: Complex| (cross(a, b) / dot(a, b).max(1e-30)).clamp(1e-9, 3.0);
        let (mut before, mut after) =
            (slope(tail.normal(), outward), slope(outward, head.normal()));
        // A lower level's tangent says nothing of this level's boundary.
        match tail.level.cmp(&head.level) {
            std::cmp::Ordering::Less => before = before.max(after / 2.0),
            std::cmp::Ordering::Greater => after = after.max(before / 2.0),
            std::cmp::Ordering::Equal => {}
        }
        let beyond = if tail.flat_for > 0 {
            0.0
        } else {
            before * after / (before + after) / 3.0
        };
        chord.norm_sqr() * beyond + self.sag_area(chord)
    }

    /// Adds, moves, drops and turns probes, given where they all last ended.
    pub fn adapt(&mut self, pace: Pace) {
        let (weights, error) = self.weigh(&self.rings());
        let batches = self.batches.len();
        // The error falls with the square of the number of probes.
        let with_fewer = error * (batches as f64 / (batches - 1) as f64).powi(2);
        let wanted = match self.probes.len() == batches * LANES {
            true if error > 1.15 => (batches + 1).min(self.most_batches),
            _ if with_fewer < 0.85 && batches > self.levels.div_ceil(2) => batches - 1,
            _ => batches,
        };
        self.batches.resize_with(wanted.max(batches), Ring::default);
        while self.probes.len() > wanted * LANES && self.drop_least_useful(&weights, f64::INFINITY)
        {
        }
        for (gain, ..) in self
            .gaps(&weights)
            .into_iter()
            .take(pace.moves)
            .skip((wanted * LANES).saturating_sub(self.probes.len()))
        {
            if !self.drop_least_useful(&weights, gain / WORTH_MOVING) {
                break;
            }
        }
        self.fill(&weights, wanted);
        self.batches
            .truncate(self.probes.len().div_ceil(LANES).max(wanted));
        self.steer(pace.turn);
    }

    /// What a unit of area is worth in each ring, and the worst ring's error over its tolerance.
    fn weigh(&self, rings: &[Vec<usize>]) -> (Vec<f64>, f64) {
        let area = |ring: &Vec<usize>| {
            Polygon(ring.iter().map(|&lane| self.probes[lane].point).collect()).area()
        };
        let top = self.levels - 1;
        let least = (THIN_SHARE * area(&rings[top])).max(0.01 * self.diameter().powi(2));
        let mut worst = 0.0_f64;
        let weigh = |(level, ring): (usize, &Vec<usize>)| {
            let tolerance = self.tolerance
                * if level == top {
                    1.0
                } else {
                    crate::knob("IT", INNER_TOLERANCE)
                };
            let weight = (tolerance * area(ring).max(least)).recip();
            let error = weight * sides(ring).map(|side| self.gap(side)).sum::<f64>();
            worst = worst.max(error);
            weight * error.max(0.3).powi(2)
        };
        (rings.iter().enumerate().map(weigh).collect(), worst)
    }

    /// Each side's worth to every ring that has it, and the lowest such level. The best is first.
    fn gaps(&self, weights: &[f64]) -> Vec<(f64, usize, [usize; 2])> {
        let mut gaps = BTreeMap::new();
        for (level, ring) in self.rings().iter().enumerate() {
            for side in sides(ring) {
                gaps.entry(side).or_insert((0.0, level, side)).0 +=
                    0.75 * weights[level] * self.gap(side);
            }
        }
        let mut gaps: Vec<_> = gaps.into_values().filter(|gap| gap.0 > 0.0).collect();
        gaps.sort_by(|a, b| b.0.total_cmp(&a.0));
        gaps
    }

    /// Gives the free lanes to the best gaps. Each starts from the neighbour most like it.
    fn fill(&mut self, weights: &[f64], batches: usize) {
        let free = (batches * LANES).saturating_sub(self.probes.len());
        for (_, level, side) in self.gaps(weights).into_iter().take(free) {
            let [tail, head] = side.map(|lane| self.probes[lane]);
            let chord = head.point - tail.point;
            let direction = chord * -Complex::I / chord.norm();
            let likeness = |probe: Probe| (probe.level, dot(probe.direction, direction));
            self.copy_lane(
                side[usize::from(likeness(head) > likeness(tail))],
                self.probes.len(),
            );
            self.probes.push(Probe::new(
                level,
                direction,
                (tail.point + head.point) / 2.0,
            ));
        }
    }

    /// Drops the probe that holds least area, if that is worth less than `most`.
    fn drop_least_useful(&mut self, weights: &[f64], most: f64) -> bool {
        let rings = self.rings();
        let mut worths = vec![0.0; self.probes.len()];
        for (level, ring) in rings.iter().enumerate() {
            for (place, &lane) in ring.iter().enumerate() {
                let [before, own, after] = self.around(ring, place).map(|probe| probe.point);
                // A lower level's probe that this one hides would take its place.
                let is_between = |point: &Complex| {
                    dot(point - before, after - before) > 0.0
                        && dot(point - after, after - before) < 0.0
                };
                let hidden = rings[..level]
                    .last()
                    .filter(|_| level + 1 < self.levels)
                    .into_iter()
                    .flatten()
                    .filter(|lower| !ring.contains(lower));
                let hidden = hidden
                    .map(|&lower| self.probes[lower].point)
                    .filter(is_between);
                let instead = hidden
                    .map(|point| self.held([before, point, after]))
                    .fold(0.0, f64::max);
                worths[lane] += weights[level] * (self.held([before, own, after]) - instead);
            }
        }
        let mut lanes: Vec<usize> = (0..worths.len())
            .filter(|&lane| worths[lane] < most)
            .collect();
        lanes.sort_by(|&a, &b| worths[a].total_cmp(&worths[b]));
        let Some(lane) = lanes.into_iter().find(|&lane| self.is_spare(lane)) else {
            return false;
        };
        let ring = &rings[self.probes[lane].level];
        if let Some([before, _]) = sides(ring).find(|side| side[1] == lane) {
            self.probes[before].flat_for = FLAT_PERIODS;
        }
        self.probes.swap_remove(lane);
        self.copy_lane(self.probes.len(), lane);
        true
    }

    /// Whether its level's directions stay close enough together without it.
    fn is_spare(&self, lane: usize) -> bool {
        let own = self.probes[lane];
        let others = self
            .probes
            .iter()
            .enumerate()
            .filter(|(other, probe)| *other != lane && probe.level == own.level);
        let turns = others.map(|(_, probe)| {
            (own.direction.conj() * probe.direction)
                .arg()
                .rem_euclid(TAU)
        });
        let (next, last) = turns.fold((TAU, 0.0_f64), |(next, last), turn| {
            (next.min(turn), last.max(turn))
        });
        next + TAU - last <= WIDEST_TURN
    }

    fn copy_lane(&mut self, from: usize, to: usize) {
        let seed = self.batches[from / LANES].seed(from % LANES);
        self.batches[to / LANES].set(to % LANES, &seed);
    }

    /// A probe holds most area where the boundary is parallel to its neighbours' chord. Where blends
    /// sag, a tether also draws it towards that chord's middle.
    fn steer(&mut self, most_turn: f64) {
        let diameter = self.diameter();
        let mut steered = self.probes.clone();
        for (level, ring) in self.rings().iter().enumerate() {
            for (place, &lane) in ring
                .iter()
                .enumerate()
                .filter(|(_, lane)| self.probes[**lane].level == level)
            {
                let ([before, _, after], probe) = (self.around(ring, place), &mut steered[lane]);
                let chord = after.point - before.point;
                if chord.norm() > 1e-3 * diameter {
                    let turn = (probe.direction.conj() * chord * -Complex::I).arg();
                    probe.direction *= Complex::cis((0.6 * turn).clamp(-most_turn, most_turn));
                }
                let along = probe.direction * Complex::I;
                let point = probe.point
                    + along * dot(along, (before.point + after.point) / 2.0 - probe.point);
                probe.flat_for = probe.flat_for.saturating_sub(1);
                probe.goal = Goal::Tethered {
                    direction: [probe.direction.re, probe.direction.im],
                    point: [point.re, point.im],
                    stiffness: crate::knob("K0", 0.15) / diameter
                        + crate::knob("K1", 6.0) * dot(self.loss, probe.direction).abs(),
                };
            }
        }
        self.probes = steered;
    }

    fn diameter(&self) -> f64 {
        let spans = self
            .probes
            .iter()
            .flat_map(|a| self.probes.iter().map(|b| (a.point - b.point).norm_sqr()));
        spans.fold(1e-12, f64::max).sqrt()
    }
}

fn sides(ring: &[usize]) -> impl Iterator<Item = [usize; 2]> {
    ring.iter()
        .zip(ring.iter().cycle().skip(1))
        .map(|(&tail, &head)| [tail, head])
}
