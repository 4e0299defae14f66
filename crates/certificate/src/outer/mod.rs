//! Proves an outer bound: no exchange that the area could carry in a period lies outside it.
//!
//! It holds whatever the `stores` lawfully did before.
//! `flows` and `mesh` enclose the flow in each of the `lines`, which gives a loose polygon.
//! `lagrangian` proves a tight bound from any `prices`, and `search` derives good ones from a
//! [`Hint`]. `docs/internals/outer-bound.md` has the theorem.

mod flows;
mod lagrangian;
mod lines;
mod mesh;
mod polygon;
mod prices;
mod reach;
mod search;
mod stores;

use std::sync::Mutex;

use grid::lanes::dispatch;
use grid::{Complex, Day, Limit, Period};
use num_complex::Complex32;
use serde::{Deserialize, Serialize};

use crate::physics::Unproven;
use crate::physics::disc::abs;
use crate::polygon::{Polygon, dot};
use flows::Flows;
use lines::Lines;
use polygon::{Curve, Side};
use reach::Range;
use search::{LANES, Search};
pub(crate) use stores::{Curbed, curbed};

/// What a search for the boundary learnt at one point. A wrong hint only loosens the bound.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    /// An exchange counts as carried if the area comes within `tolerance_mva` of it. Every store has its full power.
    ///
    /// # Panics
    /// If a hint comes with fewer outputs than there are devices.
    pub fn facets(&self, period: &Period, hints: &[Hinted], tolerance_mva: f64) -> Vec<[f64; 3]> {
        self.enclose(period, &[], hints, tolerance_mva).0
    }

    /// The facets, and in MVA the corners of the tighter polygon that they are rounded out from.
    pub(crate) fn enclose(
        &self,
        period: &Period,
        curbed: &[Curbed],
        hints: &[Hinted],
        tolerance_mva: f64,
    ) -> (Vec<[f64; 3]>, Vec<Complex>) {
        let mut ranges = Range::of_all(self.day, period);
        let flows = dispatch!(simd => self.lines.flows(simd, period, &ranges, !hints.is_empty()));
        // The flows set the prices, so with those unchanged a curb can only shrink the polygon.
        for store in curbed {
            ranges[store.device].curb(store.powers);
        }
        let problem = Problem {
            lines: &self.lines,
            band: self.day.band,
            tolerance: tolerance_mva / self.day.network.base_mva,
            flows,
            period,
            ranges,
        };
        let curves = hints
            .chunks(LANES)
            .flat_map(|hints| self.curves(&problem, hints));
        let widen = |&(normal, reach): &Side| (normal, reach + problem.tolerance);
        let mut loose: Vec<Side> = problem.flows.exchange.iter().map(widen).collect();
        let base = self.day.network.base_mva;
        let corners = Polygon::within(loose.iter().copied()).0;
        let limits = self
            .day
            .exchange
            .sides()
            .map(|(normal, mva)| widen(&(normal, mva / base)));
        loose.extend(limits.filter(|side| corners.iter().any(|&it| dot(side.0, it) > side.1)));
        let hull = polygon::hull(&loose, &curves.collect::<Vec<_>>());
        let facets = polygon::facets(&polygon::sides(&loose, &hull), base);
        (
            facets,
            hull.into_iter().map(|corner| corner * base).collect(),
        )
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
