//! Proves an outer bound: no exchange that the area could carry in a period lies outside it.
//!
//! It holds whatever the stores lawfully did before. No set's safety rests on it.
//! `docs/internals/outer-bound.md` has the theorem, whose steps the modules follow:
//!
//! | steps | module | |
//! | --- | --- | --- |
//! | 1 | `network` | The equations of each line, in a trunk and its laterals |
//! | 2, 5 | `ceilings` | Each line's flow is enclosed, which bounds its losses and gives a loose polygon |
//! | 3 | `bound` | Any prices then give a bound |
//! | 6 | `slopes` | Responses are tied to their voltages, for further bounds |
//! | 4 | `polygon` | The bounds cut the polygon |
//! | | `search` | Good prices follow from a [`Hint`]. A bound holds whatever they are |

mod bound;
mod ceilings;
mod network;
mod polygon;
mod problem;
mod search;
mod slopes;
#[cfg(test)]
mod tests;

use std::sync::{Arc, Mutex, OnceLock};

use certificate::outer::{Bounds, Curbed, Hint, Hinted};
use certificate::physics::Unproven;
use certificate::{Checker, Last, Rejected};
use grid::lanes::{F32s, Level, dispatch, level};
use grid::{Complex, Day, Period, Response};
use summary::polygon::{Polygon, dot};

use network::Lines;
use network::cycles::Loops;
use polygon::{Curve, Side};
use problem::Problem;

use ceilings::totals::Rooted;
use search::care::{Care, Progress, Strain, is_pressing};
use search::refine::Refiner;
use search::{Search, aims};

const LANES: usize = F32s::LANES;
/// The laterals' share of the losses. It adds 0.01% of the diameter to an ordinary error. Twice the share
/// would save a fifth of the first pass's time, but add up to 0.3% after the careful pass.
const LATERAL_SHARE: f64 = 0.05;
/// The careful pass needs this many only where the hints leave out a whole side of the region.
const MOST_STAGES: usize = 10;
/// Across a wider band a hint's own end may reach well beyond what the other does, which hides a gap.
/// So it always gets the careful pass.
const WIDE_BAND: f64 = 0.045;

/// Spare lanes repeat the last hint.
#[inline(always)]
fn of_lane<'a>(hints: &[Hinted<'a>], lane: usize) -> Hinted<'a> {
    hints[lane.min(hints.len() - 1)]
}

/// A day's network, ready for outer bounds. Build it once and share it between threads.
#[derive(Debug)]
pub struct Bounder<'a> {
    day: &'a Day,
    lines: Arc<Lines>,
    care: Care,
    /// Whether the careful pass runs only where it [is pressing](is_pressing).
    is_hasty: bool,

    /// Every instruction set gets the same bits, so that `check` finds a summary's bound again at once.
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

/// A checker whose summaries have this outer bound.
pub fn checker(day: &Day) -> Result<Checker<'_>, Rejected> {
    Checker::new(day, Bounder::new(day)?)
}

impl Bounds for Bounder<'_> {
    fn bound(
        &self,
        period: &Period,
        curbed: &[Curbed],
        guide: (&[Hinted], &Polygon),
        tolerance_mva: f64,
    ) -> Vec<[f64; 3]> {
        self.enclose(period, curbed, guide, tolerance_mva, &[]).0
    }
}

impl<'a> Bounder<'a> {
    pub fn new(day: &'a Day) -> Result<Self, Unproven> {
        Self::with_care(day, LATERAL_SHARE, Care::Usual)
    }

    /// One for a summary that a gate waits for. No scheduler reads its bound, so that only has to keep the error moderate.
    pub fn hasty(day: &'a Day) -> Result<Self, Unproven> {
        Ok(Self {
            is_hasty: true,
            ..Self::new(day)?
        })
    }

    /// One whose careful pass starts sooner and goes on longer, as it did up to 0.3.0.
    pub fn patient(day: &'a Day) -> Result<Self, Unproven> {
        Self::with_laterals(day, LATERAL_SHARE)
    }

    /// The same with every line in the trunk. It is slower, and mostly a little tighter.
    pub fn in_full(day: &'a Day) -> Result<Self, Unproven> {
        Self::with_laterals(day, 0.0)
    }

    fn with_laterals(day: &'a Day, share: f64) -> Result<Self, Unproven> {
        Self::with_care(day, share, Care::Patient)
    }

    fn with_care(day: &'a Day, share: f64, care: Care) -> Result<Self, Unproven> {
        type Key = ([u8; 32], Vec<Response>, f64, Care);
        static LAST: Last<Key, Lines> = Last::empty();
        let (digest, responses) = (day.lasting_digest(), day.responses(0));
        // Nothing that the key leaves out may go into them.
        let build = || Lines::new(&day.lasting(), &responses, share, care).map(Arc::new);
        Ok(Self {
            day,
            lines: LAST.or_build((digest, responses.clone(), share, care), build)?,
            care,
            is_hasty: false,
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
        self.bound(period, &[], (hints, &Polygon(Vec::new())), tolerance_mva)
    }

    /// The facets, and in MVA the corners of the tighter polygon that they are rounded out from.
    /// It spares no effort in the `disputed` unit directions.
    pub fn enclose(
        &self,
        period: &Period,
        curbed: &[Curbed],
        guide: (&[Hinted], &Polygon),
        tolerance_mva: f64,
        disputed: &[Complex],
    ) -> (Vec<[f64; 3]>, Polygon) {
        let mut problem = self.problem(period, curbed, tolerance_mva);
        let widen = |&(normal, reach): &Side| (normal, reach + problem.tolerance);
        let mut loose: Vec<Side> = problem.flows.exchange.iter().map(widen).collect();
        let base = self.day.network.base_mva;
        let corners = Polygon::within(loose.iter().copied()).0;
        let limits = &self.day.outer_limits.exchange;
        let limits = (limits.sides()).map(|(normal, mva)| widen(&(normal, mva / base)));
        loose.extend(limits.filter(|side| corners.iter().any(|&it| dot(side.0, it) > side.1)));
        let mut hull = Polygon::within(loose.iter().copied());
        // Care gains next to nothing while curves are untied, but earlier releases' polygons had it.
        hull = self.cut(&problem, hull, guide, disputed, !self.day.is_compared());
        // This comes second, so that the polygon lies within an earlier release's.
        if !period.responses.is_empty() {
            problem.tie_responses(self.day);
            hull = self.cut(&problem, hull, guide, disputed, true);
        }
        let Polygon(hull) = hull;
        let facets = polygon::facets(&polygon::sides(&loose, &hull), base);
        (
            facets,
            Polygon(hull.into_iter().map(|corner| corner * base).collect()),
        )
    }

    /// Cuts a polygon by the first pass's bounds, and by the careful pass's where those may gain, if it `is_careful`.
    fn cut(
        &self,
        problem: &Problem,
        hull: Polygon,
        (hints, offered): (&[Hinted], &Polygon),
        disputed: &[Complex],
        is_careful: bool,
    ) -> Polygon {
        let (curves, slack, exchanges) = self.curves(problem, hints);
        let base = self.day.network.base_mva;
        let mut hull = polygon::cut(hull, &curves);
        let tangents = problem.feed_tangents(&hull.0);
        hull = polygon::cut(hull, &tangents);

        let is_wide = self.day.band[1] - self.day.band[0] > WIDE_BAND;
        let strain = match 2 * self.lines.core_lines > self.lines.lines.len() {
            _ if is_wide => Strain::WideBand,
            true => Strain::StreetGrid,
            false => Strain::Ordinary,
        };
        let outline = Polygon(exchanges);
        let is_loose = self.care.starts(slack, &hull, &outline);
        let outline = match self.care == Care::Patient || offered.0.is_empty() {
            true => outline,
            false => Polygon(offered.0.iter().map(|corner| corner / base).collect()),
        };
        let is_wanted = |hull: &Polygon| !self.is_hasty || is_pressing(slack, hull, &outline);
        for pass in 0..if is_wide {
            2
        } else {
            usize::from(is_loose && is_careful)
        } {
            if !is_wanted(&hull) {
                break;
            }
            let mut aims = aims::widest(hints, &outline.0, &hull);
            // Far from any hint, the other end of the band may be the one that binds.
            let is_far = self.care == Care::Patient || aims::any_is_far(&aims, hints);
            if pass == 1 && !is_far {
                break;
            }
            aims.iter_mut().for_each(|(hint, _)| hint.end ^= pass);
            let aims = Vec::from_iter(aims.iter().map(|(hint, outputs)| (hint, *outputs)));
            let mut progress = Progress::new(self.care, strain, &hull, &outline);
            self.refine(problem, &aims, |curves| {
                hull = polygon::cut(hull.clone(), curves);
                progress.goes_on(curves, &hull) && is_wanted(&hull)
            });
        }
        for pass in (0..=usize::from(is_wide)).filter(|_| !disputed.is_empty()) {
            let mut aims = aims::towards(hints, disputed.iter().copied());
            aims.iter_mut().for_each(|(hint, _)| hint.end ^= pass);
            let aims = Vec::from_iter(aims.iter().map(|(hint, outputs)| (hint, *outputs)));
            self.refine(problem, &aims, |curves| {
                hull = polygon::cut(hull.clone(), curves);
                true
            });
        }
        hull
    }

    /// The bounds from the hints' own prices, about the most that ceilings add to one of them, and about their exchanges.
    fn curves(&self, problem: &Problem, hints: &[Hinted]) -> (Vec<Curve>, f64, Vec<Complex>) {
        let (mut curves, mut slack, mut exchanges) = (Vec::new(), 0.0, Vec::new());
        for hints in hints.chunks(LANES) {
            let run = |search: &mut Search| dispatch!(self.level, simd => search.run(simd, problem, hints));
            let found = self.searches.lend(|| Search::new(&self.lines), run);
            for (lane, own) in found.curves[..hints.len()].iter().enumerate() {
                curves.extend(own);
                exchanges.push(grid::widen(found.exchanges.lane(lane)));
                if own[0].bound.is_finite() {
                    slack = found.slacks.0[lane].max(slack);
                }
            }
        }
        (curves, slack.into(), exchanges)
    }

    /// The careful pass. It offers bounds from better and better prices, for as long as `take` wants more.
    fn refine(&self, problem: &Problem, aims: &[Hinted], mut take: impl FnMut(&[Curve]) -> bool) {
        let rooted = self
            .rooted
            .get_or_init(|| Rooted::new(self.day, &self.lines).ok());
        let Some(rooted) = rooted.as_ref().filter(|_| !aims.is_empty()) else {
            return;
        };
        let totals =
            dispatch!(self.level, simd => rooted.totals(simd, &self.lines, &problem.flows));
        let loops = Loops::new(&self.lines, &problem.flows.ceilings, true);
        let mut run = |search: &mut Search, refiner: &mut Refiner| {
            dispatch!(self.level, simd => refiner.start(simd, search, problem, aims));
            for _ in 0..MOST_STAGES {
                let given = (problem, &totals, &loops);
                let curves = dispatch!(self.level, simd => refiner.advance(simd, search, given));
                if !take(curves[..aims.len()].as_flattened()) {
                    break;
                }
            }
        };
        let with_refiner = |search: &mut Search| {
            (self.refiners).lend(
                || Refiner::new(&self.lines, self.care),
                |refiner| run(search, refiner),
            )
        };
        self.searches
            .lend(|| Search::new(&self.lines), with_refiner)
    }
}
