//! Proves an outer bound: no exchange that the area could carry in a period lies outside it.
//!
//! It holds whatever the `stores` lawfully did before.
//! `flows` and `mesh` enclose the flow in each of the `lines`, which gives a loose polygon.
//! `lagrangian` proves a tight bound from any `prices`, and `search` derives good ones from a
//! [`Hint`]. Where losses are heavy, a careful pass cuts further: `envelope` and `totals` prove lower
//! ceilings, and `refine` fits the prices to them.
//! `docs/internals/outer-bound.md` has the theorem.

mod aims;
mod cycles;
mod envelope;
mod flows;
mod lagrangian;
mod lines;
mod mesh;
mod polygon;
mod prices;
mod reach;
mod refine;
mod search;
mod state;
mod steps;
mod stores;
mod sum;
#[cfg(test)]
mod tests;
mod totals;

use std::sync::{Mutex, OnceLock};

use grid::lanes::fearless_simd::dispatch;
use grid::lanes::{F32s, Level, level};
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
use refine::Refiner;
use search::{LANES, Search};
pub(crate) use stores::{Curbed, curbed};
use totals::Rooted;

/// Ceilings that cost more than this share of the polygon's diameter call for the careful pass, which
/// takes several times as long. They cost 0.1 to 0.2% on ordinary networks, and 1 to 11% on strained ones.
const MOST_SLACK: f64 = 0.006;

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
    /// Every instruction set gets the same bits, or `check` could not find a summary's bound again.
    level: Level,
    /// For the careful pass, once that is needed.
    rooted: OnceLock<Option<Rooted>>,
    /// Working space that no thread is using.
    searches: Spares<Search>,
    refiners: Spares<Refiner>,
}

#[derive(Debug)]
struct Spares<T>(Mutex<Vec<T>>);

impl<T> Spares<T> {
    fn lend<R>(&self, new: impl FnOnce() -> T, work: impl FnOnce(&mut T) -> R) -> R {
        let spares = || self.0.lock().expect("nothing panics under this lock");
        let spare = spares().pop();
        let mut spare = spare.unwrap_or_else(new);
        let result = work(&mut spare);
        spares().push(spare);
        result
    }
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
            level: level(),
            rooted: OnceLock::new(),
            searches: Spares(Mutex::default()),
            refiners: Spares(Mutex::default()),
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
        let problem = self.problem(period, curbed, !hints.is_empty(), tolerance_mva);
        let (curves, slack) = self.curves(&problem, hints);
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
        let mut hull = polygon::cut(Polygon::within(loose.iter().copied()), &curves);
        let tangents = problem.feed_tangents(&hull.0);
        hull = polygon::cut(hull, &tangents);
        if slack > MOST_SLACK * hull.diameter() {
            let curves = self.refined(&problem, hints, &hull);
            hull = polygon::cut(hull, &curves);
        }
        let Polygon(hull) = hull;
        let facets = polygon::facets(&polygon::sides(&loose, &hull), base);
        (
            facets,
            hull.into_iter().map(|corner| corner * base).collect(),
        )
    }

    fn problem<'b>(
        &'b self,
        period: &'b Period,
        curbed: &[Curbed],
        is_hinted: bool,
        tolerance_mva: f64,
    ) -> Problem<'b> {
        let mut ranges = Range::of_all(self.day, period);
        let flows =
            dispatch!(self.level, simd => self.lines.flows(simd, period, &ranges, is_hinted));
        // The flows set the first pass's prices, so with those unchanged a curb can only shrink its polygon.
        for store in curbed {
            ranges[store.device].curb(store.powers);
        }
        Problem {
            lines: &self.lines,
            band: self.day.band,
            tolerance: tolerance_mva / self.day.network.base_mva,
            flows,
            period,
            ranges,
        }
    }

    /// The bounds from the hints' own prices, and about the most that ceilings add to one of them.
    fn curves(&self, problem: &Problem, hints: &[Hinted]) -> (Vec<Curve>, f64) {
        let (mut curves, mut slack) = (Vec::new(), 0.0);
        for hints in hints.chunks(LANES) {
            let run = |search: &mut Search| dispatch!(self.level, simd => search.run(simd, problem, hints));
            let (found, F32s(slacks)) = self.searches.lend(|| Search::new(&self.lines), run);
            let found = &found[..hints.len()];
            curves.extend(found.as_flattened());
            let proved =
                (found.iter().zip(slacks)).filter(|(curves, _)| curves[0].bound.is_finite());
            slack = proved.fold(slack, |most, (_, own)| own.max(most));
        }
        (curves, slack.into())
    }

    /// The careful pass: bounds from better prices and ceilings, where the hull is furthest from the hints.
    fn refined(&self, problem: &Problem, hints: &[Hinted], hull: &Polygon) -> Vec<Curve> {
        let mut exchanges = Vec::new();
        for hints in hints.chunks(LANES) {
            let run = |search: &mut Search| dispatch!(self.level, simd => search.exchanges(simd, problem, hints));
            let found = self.searches.lend(|| Search::new(&self.lines), run);
            exchanges.extend((0..hints.len()).map(|lane| grid::widen(found.lane(lane))));
        }
        let aims = aims::widest(hints, &exchanges, hull);
        let aims: Vec<Hinted> = aims
            .iter()
            .map(|(hint, outputs)| (hint, *outputs))
            .collect();
        self.refine(problem, &aims)
    }

    fn refine(&self, problem: &Problem, aims: &[Hinted]) -> Vec<Curve> {
        let rooted = self
            .rooted
            .get_or_init(|| Rooted::new(self.day, &self.lines).ok());
        let Some(rooted) = rooted.as_ref().filter(|_| !aims.is_empty()) else {
            return Vec::new();
        };
        let totals = rooted.totals(&self.lines, &problem.flows);
        let run = |refiner: &mut Refiner| dispatch!(self.level, simd => refiner.run(simd, problem, &totals, aims));
        self.refiners.lend(|| Refiner::new(&self.lines), run)
    }
}
