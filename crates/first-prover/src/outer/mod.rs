//! Proves an outer bound: no exchange that the area could carry in a period lies outside it.
//!
//! It allows every store its full power, so it holds whatever the stores did before.
//! `flows` and `mesh` enclose the flow in each of the `lines`, which gives a loose polygon.
//! `lagrangian` proves a tight bound from any `prices`, and `search` derives good ones from a
//! [`Hint`]. `docs/internals/first-prover.md` has the theorem.

mod flows;
mod lagrangian;
mod lines;
mod mesh;
mod polygon;
mod prices;
mod reach;
mod search;

use std::sync::Mutex;

use grid::{Complex, Day, Limit, Period};
use num_complex::Complex32;

use crate::physics::Unproven;
use crate::physics::disc::abs;
use flows::Flows;
use lines::Lines;
use polygon::{Curve, Side};
use reach::Range;
use search::{LANES, Search};

use crate::lanes::dispatch;

/// What a search for the boundary learnt at one point. A wrong hint only loosens the bound.
#[derive(Clone, Debug, PartialEq)]
pub struct Hint {
    /// The direction in (P, Q) along which the point is farthest.
    pub direction: [f32; 2],
    /// 0 for the low end of the band, and 1 for the high.
    pub end: usize,
    /// What that reach gains for one unit more of each binding limit: a squared voltage, or
    /// the square of a current's share of its rating.
    pub prices: Vec<(Limit, f32)>,
}

/// A hint, with every flexible device's output at its point.
pub type Hinted<'a> = (&'a Hint, &'a [Complex32]);

impl Hint {
    /// Its direction, with length 1.
    pub fn unit(&self) -> Complex {
        let direction = Complex::new(self.direction[0].into(), self.direction[1].into());
        direction / abs(direction)
    }
}

/// A day's network, ready for outer bounds. Build it once and share it between threads.
#[derive(Debug)]
pub struct Bounder<'a> {
    day: &'a Day,
    lines: Lines,
    /// Working space that no thread is using.
    spare: Mutex<Vec<Search>>,
}

/// All that one period's bounds depend on.
struct Problem<'a> {
    lines: &'a Lines,
    band: [f64; 2],
    /// How far from an exchange the area may be, per unit.
    tolerance: f64,
    period: &'a Period,
    ranges: Vec<Range>,
    flows: Flows,
}

impl<'a> Bounder<'a> {
    pub fn new(day: &'a Day) -> Result<Self, Unproven> {
        Ok(Self {
            day,
            lines: Lines::new(day)?,
            spare: Mutex::default(),
        })
    }

    /// Facets `[a, b, c]`, which mean `a P + b Q <= c` in MVA, anticlockwise and with normals of about unit length.
    /// Each hint tightens them near its own point. Sixteen hints cost the same as one.
    /// An exchange counts as carried if the area comes within `tolerance_mva` of it.
    ///
    /// # Panics
    /// If a hint comes with fewer outputs than there are devices.
    pub fn facets(&self, period: &Period, hints: &[Hinted], tolerance_mva: f64) -> Vec<[f64; 3]> {
        let ranges = Range::of_all(self.day, period);
        let problem = Problem {
            lines: &self.lines,
            band: self.day.band,
            tolerance: tolerance_mva / self.day.network.base_mva,
            flows: dispatch!(simd => self.lines.flows(simd, period, &ranges, !hints.is_empty())),
            period,
            ranges,
        };
        let curves = hints
            .chunks(LANES)
            .flat_map(|hints| self.curves(&problem, hints));
        let widen = |&(normal, reach): &Side| (normal, reach + problem.tolerance);
        let loose: Vec<Side> = problem.flows.exchange.iter().map(widen).collect();
        let sides = polygon::sides(&loose, &curves.collect::<Vec<_>>());
        polygon::facets(&sides, self.day.network.base_mva)
    }

    fn curves(&self, problem: &Problem, hints: &[Hinted]) -> impl Iterator<Item = Curve> + use<> {
        let spare = || self.spare.lock().expect("nothing panics under this lock");
        let search = spare().pop();
        let mut search = search.unwrap_or_else(|| Search::new(&self.lines));
        let curves = dispatch!(simd => search.run(simd, problem, hints));
        spare().push(search);
        let curves = curves.into_iter().take(hints.len()).flatten();
        curves.filter(|curve| curve.bound.is_finite())
    }
}
