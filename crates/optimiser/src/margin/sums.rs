//! Adds the areas' misses up on each branch.
//!
//! The weather's part, and tolerances, add in full, since one front crosses many areas. Loads' errors are each area's own,
//! so they count for three times the root of the sum of their squares, where that is less than their sum. It never is for nine
//! areas or fewer. By Hoeffding's inequality, independent and unbiased errors pass it with a chance under 1.2%, even if
//! each is always at an end of its range.

use std::collections::BTreeMap;
use std::sync::Arc;

use grid::Complex;
use summary::Miss;

use super::headroom::{Exposure, Misses, Parts};
use super::{Margin, Margins, stretch};
use crate::crew::Crew;
use crate::lanes::*;
use crate::outage::{Pair, Point, Topology};
use crate::transmission::Conditions;
use crate::{Area, GridState, Offer, Outlook, Rules, Transmission};

/// Shares are those of the idle grid. This multiple allows for losses and a loaded one.
pub(super) const ALLOWANCE: f64 = 1.1;
const DEVIATIONS: f64 = 3.0;
/// So many buses' shares are held at once, and a thread adds them to so many branches.
const BUSES_AT_ONCE: usize = 64;
const BRANCHES_AT_ONCE: usize = 64;

/// What may be missed at a bus or on a branch, in eight periods.
#[derive(Clone, Copy)]
struct Sums {
    /// The middle of the box of the weather's part, and its half widths.
    middle: C64s,
    half: C64s,
    /// Radii: of the tolerances, and of the loads' errors and their squares.
    tolerance: F64s,
    loads: F64s,
    squares: F64s,
}

/// What may be missed on a branch.
#[derive(Clone)]
struct OnBranch {
    /// For each eight periods: the sums, and [`Exposure::signed`]'s four parts.
    blocks: Vec<(Sums, [F64s; 4])>,
    /// The least and the greatest share of any bus's P.
    shares: [f64; 2],
}

/// Of a bus's miss on one branch.
struct Share {
    /// The bus's own generators may be at a limit, so here the others give it all.
    first_end: Pair,
    /// Of its P, if they do take part.
    plain: f64,
    /// The most for each MVA, at either end.
    size: f64,
    /// On an island where no generator responds there are no shares, so any branch may take the whole.
    takes_whole: bool,
}

/// For each period, or for none if no area may miss.
pub fn margins(
    crew: &Crew,
    grid: &Transmission,
    rules: &Rules,
    outlooks: &[Outlook],
    areas: &[Area],
) -> Vec<Margins> {
    let (idle, mut all) = (GridState::idle(grid.case()), Vec::new());
    let outlooks = Vec::from_iter(outlooks.iter().map(Conditions::from));
    if by_bus(areas, 0..outlooks.len()).is_empty() {
        return all;
    }
    for alike in outlooks.chunk_by(Conditions::has_equipment_of) {
        let (outlook, blocks) = (&alike[alike.len() / 2], alike.len().div_ceil(LANES));
        let buses = by_bus(areas, all.len()..all.len() + alike.len());
        let is_fed = Vec::from_iter(grid.islands(outlook).iter().map(Option::is_some));
        let none = OnBranch {
            blocks: vec![(Sums::NONE, [F64s::ZERO; 4]); blocks],
            shares: [0.0; 2],
        };
        let mut branches = vec![none; grid.branches.len()];
        let islands = Topology::of_islands(grid, &outlook.branches_out, &is_fed, &[]);
        let on =
            |island: &Topology| Vec::from_iter(buses.iter().filter(|it| island.is_live[*it.0]));
        let (live, islands) = (
            Vec::from_iter(islands.iter().map(on)),
            Arc::<[_]>::from(islands),
        );
        for (island, live) in islands.iter().zip(&live) {
            let point = Point::new((grid, island), outlook, &rules.responses, &idle);
            add_island(crew, &point, live, &mut branches);
        }
        all.extend(crew.map(0..alike.len(), |period| {
            let (block, lane) = (period / LANES, period % LANES);
            let total = |buses: &Vec<(_, &Vec<Sums>)>| {
                let each = buses.iter().map(|it| it.1[block].parts(lane));
                each.fold(Parts::default(), |sum, it| Parts {
                    middle: sum.middle + it.middle,
                    full: sum.full + it.full,
                    loads: sum.loads + it.loads,
                    squares: sum.squares + it.squares,
                })
            };
            let misses = Misses {
                branches: branches.iter().map(|it| it.exposure(block, lane)).collect(),
                islands: islands.clone(),
                totals: live.iter().map(total).collect(),
            };
            let needed = misses.branches.iter().map(|it| it.margin).collect();
            Margins {
                misses: misses.into(),
                kept: Clone::clone(&needed),
                needed,
                ..Margins::default()
            }
        }));
    }
    all
}

fn add_island(
    crew: &Crew,
    point: &Point,
    buses: &[(&usize, &Vec<Sums>)],
    branches: &mut [OnBranch],
) {
    let shares = point.shares();
    for buses in buses.chunks(BUSES_AT_ONCE) {
        let shares = crew.map(buses, |it| {
            let others = point.weight_of_others(*it.0);
            Vec::from_iter(shares(*it.0).into_iter().map(|it| Share::new(it, others)))
        });
        crew.map(
            branches.chunks_mut(BRANCHES_AT_ONCE).enumerate(),
            |(chunk, branches)| {
                let places = (chunk * BRANCHES_AT_ONCE..).zip(branches);
                for (place, own) in places.filter(|it| point.topology.is_closed[it.0]) {
                    dispatch!(simd => {
                        for ((_, at_bus), shares) in buses.iter().zip(&shares) {
                            own.add_share(simd, at_bus, &shares[place]);
                        }
                    });
                }
            },
        );
    }
}

/// Leaves out the buses at which nothing may be missed.
fn by_bus(areas: &[Area], periods: std::ops::Range<usize>) -> BTreeMap<usize, Vec<Sums>> {
    let mut all = BTreeMap::new();
    for area in areas {
        for (index, period) in periods.clone().enumerate() {
            let (tolerance, miss) = area.may_miss(period);
            if tolerance > 0.0 || miss != Miss::default() {
                let none = || vec![Sums::NONE; periods.len().div_ceil(LANES)];
                let sums = all.entry(area.bus.0).or_insert_with(none);
                sums[index / LANES].add_area(index % LANES, tolerance, miss);
            }
        }
    }
    all
}

impl Area<'_> {
    /// Its tolerance in MVA, and what its stated errors add.
    pub(super) fn may_miss(&self, period: usize) -> (f64, Miss) {
        match self.offer {
            Offer::Flexible { set, .. } => (
                set.shape.tolerances_mva[period],
                *set.shape.misses.get(period).unwrap_or(&self.miss),
            ),
            Offer::Fixed(_) => (0.0, self.miss),
        }
    }
}

/// What the loads' errors come to, from their sum and that of their squares.
pub(super) fn of_loads(sum: f64, squares: f64) -> f64 {
    sum.min(DEVIATIONS * squares.sqrt())
}

impl Share {
    /// Takes the part of the response that generators on other buses give.
    fn new(plain: [Pair; 2], others: f64) -> Self {
        let mw = if others > 1e-6 { others.recip() } else { 1.0 };
        let ends = plain.map(|[p, q]| [p * mw, q]);
        let size = stretch(ends[0]).max(stretch(ends[1]));
        let takes_whole = !size.is_finite();
        let [first_end, plain] = match takes_whole {
            true => [Pair::default(); 2],
            false => [ends[0], plain[0]],
        };
        Self {
            first_end,
            plain: plain[0].re,
            size: if takes_whole { 1.0 } else { size },
            takes_whole,
        }
    }
}

impl OnBranch {
    #[inline(always)]
    fn add_share<S: Simd>(&mut self, simd: S, at_bus: &[Sums], share: &Share) {
        let [least, most] = self.shares;
        self.shares = [least.min(share.plain), most.max(share.plain)];
        for ((sums, signed), at_bus) in self.blocks.iter_mut().zip(at_bus) {
            sums.add_share(simd, at_bus, share);
            let full = at_bus.half.re.load(simd) + at_bus.tolerance.load(simd);
            signed[0].accumulate(at_bus.middle.re.load(simd) * share.plain);
            signed[1].accumulate(full * share.plain);
            signed[2].accumulate(at_bus.loads.load(simd) * share.plain);
            signed[3].accumulate(at_bus.squares.load(simd) * share.plain);
        }
    }

    fn exposure(&self, block: usize, lane: usize) -> Exposure {
        let (sums, signed) = &self.blocks[block];
        let [middle, full, loads, squares] = signed.map(|it| it.0[lane]);
        Exposure {
            margin: sums.margin(lane),
            sizes: sums.parts(lane),
            signed: Parts {
                middle,
                full,
                loads,
                squares,
            },
            shares: self.shares,
        }
    }
}

impl Sums {
    const NONE: Self = Self {
        middle: C64s::ZERO,
        half: C64s::ZERO,
        tolerance: F64s::ZERO,
        loads: F64s::ZERO,
        squares: F64s::ZERO,
    };

    fn add_area(&mut self, lane: usize, tolerance: f64, miss: Miss) {
        let loads = miss.of_loads_mva;
        let [under, over] = [0, 1].map(|way| {
            let [p, q] = [miss.p_mw, miss.q_mvar].map(|it| (it[way] - loads).max(0.0));
            Complex::new(p, q)
        });
        (self.middle).set_lane(lane, self.middle.lane(lane) + 0.5 * (over - under));
        (self.half).set_lane(lane, self.half.lane(lane) + 0.5 * (over + under));
        self.tolerance.0[lane] += tolerance;
        self.loads.0[lane] += loads;
        self.squares.0[lane] += loads * loads;
    }

    #[inline(always)]
    fn add_share<S: Simd>(&mut self, simd: S, at_bus: &Self, share: &Share) {
        let ([p, q], size) = (share.first_end, share.size);
        let (middle, half) = (at_bus.middle.load(simd), at_bus.half.load(simd));
        let moved = C64::new(
            middle.re * p.re + middle.im * q.re,
            middle.re * p.im + middle.im * q.im,
        );
        let widened = C64::new(
            half.re * p.re.abs() + half.im * q.re.abs(),
            half.re * p.im.abs() + half.im * q.im.abs(),
        );
        self.middle.store(self.middle.load(simd) + moved);
        self.half.store(self.half.load(simd) + widened);
        let mut tolerance = at_bus.tolerance.load(simd) * size;
        if share.takes_whole {
            tolerance += middle.norm_sqr().sqrt() + half.norm_sqr().sqrt();
        }
        self.tolerance.store(self.tolerance.load(simd) + tolerance);
        (self.loads).store(self.loads.load(simd) + at_bus.loads.load(simd) * size);
        (self.squares).store(self.squares.load(simd) + at_bus.squares.load(simd) * (size * size));
    }

    fn parts(&self, lane: usize) -> Parts {
        Parts {
            middle: self.middle.re.0[lane],
            full: self.half.re.0[lane] + self.tolerance.0[lane],
            loads: self.loads.0[lane],
            squares: self.squares.0[lane],
        }
    }

    fn margin(&self, lane: usize) -> Margin {
        let loads = of_loads(self.loads.0[lane], self.squares.0[lane]);
        let weather = self.half.lane(lane).norm_sqr().sqrt();
        Margin {
            shift: ALLOWANCE * self.middle.lane(lane),
            spread: ALLOWANCE * (weather + self.tolerance.0[lane] + loads),
        }
    }
}
