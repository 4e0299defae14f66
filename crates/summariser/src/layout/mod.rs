//! Where the witnesses go: probes at each level of energy use, placed by error.
//!
//! A level's *ring* is the outline of its own probes and of those lower ones that reach as far, as
//! they do wherever the network binds before the stores. The outermost ring has only its own.
//! As the periods go by, the probes move to the best places along each ring (`course`), in the numbers
//! that are worth their time (`worth`), and each turns towards its neighbours' chord (`steer`).

mod course;
mod dents;
mod lanes;
mod rings;
mod steer;
mod worth;

use std::f64::consts::{PI, TAU};
use std::sync::Arc;

use certificate::polygon::Polygon;
use grid::Complex;
use tracer::{Goal, LANES};

use lanes::Batches;
pub use rings::bearing;

/// The share of a probe's strain that lasts a period, the share of a pull that adds to it, and its limit.
const STRAIN_KEPT: f64 = 0.9;
const STRAIN_GAIN: f64 = 0.5;
const MOST_STRAIN: f64 = 0.15;
/// The least share of its diameter that a broad region's width is. A square's is a half.
const BROAD: f64 = 0.25;

/// One lane's task, and where it last ended. Exchanges are per unit.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    pub level: usize,
    pub goal: Goal,
    pub direction: Complex,
    /// The angle of its direction, from 0 to a full turn.
    heading: f64,
    pub point: Complex,
    /// The lane whose warm state it starts from. Between adaptations that is its own.
    lane: usize,
    /// The share of what their tangents suggest that is known to lie beyond the side to the next probe.
    bulge: f64,
    /// How deep the proof found the side to the next probe to sag, for its squared length.
    dent: f64,
    /// How far the proof would lately have pulled it in, had it left no extra margin.
    pub strain: f64,
    /// Stored energy is bought for its active power, so each inner ring that uses any has a probe
    /// that always seeks the most export. On a strained network so has the lowest.
    pub is_pinned: bool,
}

impl Probe {
    fn new(level: usize, heading: f64, point: Complex) -> Self {
        let direction = Complex::cis(heading);
        Self {
            level,
            goal: Goal::Support([direction.re, direction.im]),
            direction,
            heading: heading.rem_euclid(TAU),
            point,
            lane: 0,
            bulge: 1.0,
            dent: 0.0,
            strain: 0.0,
            is_pinned: false,
        }
    }

    /// The boundary's outward normal at its point.
    fn normal(&self) -> Complex {
        let normal = self.goal.normal([self.point.re, self.point.im]);
        normal.map_or(self.direction, |[p, q]| Complex::new(p, q))
    }
}

/// How boldly the layout changes.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// The most that a probe turns, in radians.
    pub turn: f64,
    /// What a probe must gain by moving, in witnesses' time.
    pub inertia: f64,
}

/// A layout without its lanes' warm state, which is small enough to keep for the next run.
#[derive(Clone, Debug)]
pub struct Outline {
    probes: Arc<[Probe]>,
    loss: Complex,
    levels: usize,
}

#[derive(Clone)]
pub struct Layout {
    /// Those of the boundary, then those of the inner rings.
    probes: Vec<Probe>,
    batches: Batches,
    /// Blending two exchanges that are d apart lowers them by up to `loss × |d|² / 4`.
    pub loss: Complex,
    /// The largest distance between two of the boundary's probes, when last adapted.
    pub diameter: f64,
    /// The boundary's area over that. A dent costs in proportion to its depth over this.
    width: f64,
    pub poles: usize,
    /// The most that a tether takes a side to sag, as a share of its length.
    pub deepest_dent: f64,
    /// How far the proof last pulled the plan, which is a witness but no probe.
    pub plan_pull: f64,
    levels: usize,
    pub tolerance: f64,
}

impl Layout {
    /// Evenly spread directions: a batch for the inner levels, and one and a half for the boundary.
    pub fn new(levels: usize, tolerance: f64) -> Self {
        let ring = |level: usize| {
            let count = if level + 1 == levels {
                LANES + LANES / 2
            } else {
                (LANES / (levels - 1)).min(8)
            };
            let heading = move |place: usize| TAU * (place as f64 + 0.5) / count as f64;
            (0..count).map(move |place| {
                let is_pinned = (1..levels - 1).contains(&level) && place == count / 2;
                let heading = if is_pinned { PI } else { heading(place) };
                Probe {
                    is_pinned,
                    ..Probe::new(level, heading, Complex::ZERO)
                }
            })
        };
        let probes = (0..levels).rev().flat_map(ring).enumerate();
        Self {
            probes: probes.map(|(lane, it)| Probe { lane, ..it }).collect(),
            poles: 0,
            deepest_dent: f64::INFINITY,
            plan_pull: 0.0,
            batches: Batches::default(),
            loss: Complex::ZERO,
            diameter: f64::MAX.sqrt(),
            width: f64::MAX.sqrt(),
            levels,
            tolerance,
        }
    }

    /// For a strained network: gives it so many `levels`, and pins a probe of the lowest ring. The plan
    /// breaks a limit there, so only that probe finds the least curtailment.
    pub fn refine(&mut self, levels: usize) {
        let ground = self.probes.iter_mut().filter(|it| it.level == 0);
        let nearest = ground.min_by(|a, b| a.direction.re.total_cmp(&b.direction.re));
        if let Some(probe) = nearest.filter(|it| !it.is_pinned && self.levels > 1) {
            *probe = Probe {
                is_pinned: true,
                lane: probe.lane,
                ..Probe::new(0, PI, probe.point)
            };
        }
        while self.levels < levels {
            // A copy of the highest inner ring goes between that and the boundary.
            let top = self.levels - 1;
            let copies = self.probes.iter().filter(|it| it.level + 1 == top);
            let raised = |it: &Probe| Probe {
                level: it.level + 1,
                ..*it
            };
            let (boundary, inner) = self.probes.split_at(self.boundary().len());
            let probes = boundary.iter().map(raised).chain(inner.iter().copied());
            let probes = Vec::from_iter(probes.chain(copies.map(raised)));
            if self
                .time(boundary.len(), probes.len() - boundary.len())
                .is_infinite()
            {
                *self = Self::new(levels, self.tolerance);
                return self.refine(levels);
            }
            self.levels += 1;
            self.replace(probes);
        }
    }

    /// Whether the boundary was far from slender when last adapted.
    pub fn is_broad(&self) -> bool {
        self.width < self.diameter && self.width > BROAD * self.diameter
    }

    pub fn levels(&self) -> usize {
        self.levels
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

    /// Notes how far the proof pulled a probe's witness.
    pub fn note_pull(&mut self, probe: usize, pull: f64) {
        if let Some(probe) = self.probes.get_mut(probe) {
            probe.strain = (STRAIN_KEPT * probe.strain + STRAIN_GAIN * pull).min(MOST_STRAIN);
        } else {
            self.plan_pull = pull;
        }
    }

    pub fn forget_pulls(&mut self) {
        self.probes.iter_mut().for_each(|probe| probe.strain = 0.0);
    }

    /// For a period whose region may have another shape.
    pub fn forget_flats(&mut self) {
        self.plan_pull = 0.0;
        self.probes.iter_mut().for_each(|probe| probe.bulge = 1.0);
    }

    /// Adds, drops and turns probes, given where they all last ended.
    pub fn adapt(&mut self, pace: Pace) {
        self.diameter = self.measure_diameter();
        let rings = self.rings();
        self.width = self.area(&rings[self.levels - 1]).abs() / self.diameter;
        self.reconcile(&rings[self.levels - 1]);
        self.replace(self.best_probes(&rings, pace.inertia));
        self.steer(&self.rings(), pace.turn);
    }

    fn area(&self, ring: &[usize]) -> f64 {
        Polygon(ring.iter().map(|&lane| self.probes[lane].point).collect()).area()
    }

    fn measure_diameter(&self) -> f64 {
        let boundary = self.boundary();
        let pairs =
            (0..boundary.len()).flat_map(|a| boundary[..a].iter().map(move |b| (&boundary[a], b)));
        let spans = pairs.map(|(a, b)| (a.point - b.point).norm_sqr());
        spans.fold(1e-12, f64::max).sqrt()
    }
}
