//! Adds the areas' misses up on each branch.
//!
//! They add in full, since one front crosses many areas, and a cold snap raises all of their loads.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::headroom::{Exposure, Misses, Parts};
use super::{Margin, Margins, Sway, stretch};
use crate::audit::{Site, Stated, of_loads};
use crate::conditions::Conditions;
use crate::crew::Crew;
use crate::lanes::*;
use crate::outage::{Pair, Point, Topology};
use crate::{Area, GridState, Outlook, Rules, Transmission};

/// Shares are those of the idle grid. This multiple allows for losses and a loaded one.
pub(super) const ALLOWANCE: f64 = 1.1;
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
#[derive(Clone, Copy)]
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
    let (idle, mut all) = (GridState::idle(grid), Vec::new());
    let outlooks = Vec::from_iter(outlooks.iter().map(Conditions::from));
    let stated = stated(rules, outlooks.len(), areas);
    let are_loads_independent = rules.are_loads_independent;
    if stated.iter().all(|it| it.sites.is_empty()) {
        return all;
    }
    for alike in outlooks.chunk_by(Conditions::has_equipment_of) {
        let (outlook, blocks) = (&alike[alike.len() / 2], alike.len().div_ceil(LANES));
        let buses = by_bus(&stated[all.len()..][..alike.len()]);
        let is_fed = Vec::from_iter(
            grid.islands(outlook, &outlook.dc_ways_closed)
                .iter()
                .map(Option::is_some),
        );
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
        let weights = islands.iter().zip(&live).map(|(island, live)| {
            let point = Point::new((grid, island), outlook, &rules.responses, &idle);
            add_island(crew, &point, live, &mut branches);
            Vec::from_iter(point.running().map(|(_, it)| (it.bus, it.weights[0])))
        });
        let weights: Arc<[_]> = weights.collect();
        let stated = &stated[all.len()..];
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
                branches: branches
                    .iter()
                    .map(|it| it.exposure(block, lane, are_loads_independent))
                    .collect(),
                islands: islands.clone(),
                totals: live.iter().map(total).collect(),
                weights: weights.clone(),
                stated: stated[period].clone(),
                are_loads_independent,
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
                let first = chunk * BRANCHES_AT_ONCE;
                let places = (first..first + branches.len()).zip(branches);
                let closed = places.filter(|it| point.topology.is_closed[it.0]);
                let of_buses = |place: usize| Vec::from_iter(shares.iter().map(|it| it[place]));
                let mut closed = Vec::from_iter(closed.map(|(place, own)| (own, of_buses(place))));
                for (own, shares) in &mut closed {
                    let wider = |[least, most]: [f64; 2], it: &Share| {
                        [least.min(it.plain), most.max(it.plain)]
                    };
                    own.shares = shares.iter().fold(own.shares, wider);
                }
                // One block of all these buses fits the nearest cache, and a branch's sums fit the registers.
                for block in 0..buses[0].1.len() {
                    let at_buses = Vec::from_iter(buses.iter().map(|it| &it.1[block]));
                    dispatch!(simd => for (own, shares) in &mut closed {
                        own.add_shares(simd, block, &at_buses, shares);
                    });
                }
            },
        );
    }
}

/// By period.
pub fn stated(rules: &Rules, periods: usize, areas: &[Area]) -> Vec<Stated> {
    let mut order = Vec::from_iter(areas);
    order.sort_by_key(|it| it.bus);
    let mut all = vec![Stated::none(rules.are_loads_independent); periods];
    for area in order {
        for (period, stated) in all.iter_mut().enumerate() {
            stated.add(area.bus.0, area.may_miss(period));
        }
    }
    all
}

fn by_bus(periods: &[Stated]) -> BTreeMap<usize, Vec<Sums>> {
    let mut all = BTreeMap::new();
    for (index, stated) in periods.iter().enumerate() {
        for site in &stated.sites {
            let none = || vec![Sums::NONE; periods.len().div_ceil(LANES)];
            all.entry(site.bus).or_insert_with(none)[index / LANES].set(index % LANES, site);
        }
    }
    all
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
    fn add_shares<S: Simd>(&mut self, simd: S, block: usize, buses: &[&Sums], shares: &[Share]) {
        let (sums, signed) = &mut self.blocks[block];
        let (mut middle, mut half) = (sums.middle.load(simd), sums.half.load(simd));
        let mut radii = widen_all(simd, &[sums.tolerance, sums.loads, sums.squares]);
        let mut of_p = widen_all(simd, signed);
        for (bus, share) in buses.iter().zip(shares) {
            let ([p, q], size) = (share.first_end, share.size);
            let (own, wide) = (bus.middle.load(simd), bus.half.load(simd));
            let tolerance = bus.tolerance.load(simd);
            let (loads, squares) = (bus.loads.load(simd), bus.squares.load(simd));
            middle.re = own.re.mul_add(p.re, own.im.mul_add(q.re, middle.re));
            middle.im = own.re.mul_add(p.im, own.im.mul_add(q.im, middle.im));
            half.re = (wide.re).mul_add(p.re.abs(), wide.im.mul_add(q.re.abs(), half.re));
            half.im = (wide.re).mul_add(p.im.abs(), wide.im.mul_add(q.im.abs(), half.im));
            radii[0] = tolerance.mul_add(size, radii[0]);
            radii[1] = loads.mul_add(size, radii[1]);
            radii[2] = squares.mul_add(size * size, radii[2]);
            if share.takes_whole {
                radii[0] += own.norm() + wide.norm();
            }
            for (sum, part) in of_p
                .iter_mut()
                .zip([own.re, wide.re + tolerance, loads, squares])
            {
                *sum = part.mul_add(share.plain, *sum);
            }
        }
        sums.middle.store(middle);
        sums.half.store(half);
        (sums.tolerance, sums.loads, sums.squares) =
            (radii[0].into(), radii[1].into(), radii[2].into());
        for (stored, sum) in signed.iter_mut().zip(of_p) {
            stored.store(sum);
        }
    }

    fn exposure(&self, block: usize, lane: usize, are_loads_independent: bool) -> Exposure {
        let (sums, signed) = &self.blocks[block];
        let [middle, full, loads, squares] = signed.map(|it| it.0[lane]);
        Exposure {
            margin: sums.margin(lane, are_loads_independent),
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

    fn set(&mut self, lane: usize, site: &Site) {
        self.middle.set_lane(lane, site.middle);
        self.half.set_lane(lane, site.half);
        self.tolerance.0[lane] = site.tolerance;
        self.loads.0[lane] = site.loads;
        self.squares.0[lane] = site.squares;
    }

    fn parts(&self, lane: usize) -> Parts {
        Parts {
            middle: self.middle.re.0[lane],
            full: self.half.re.0[lane] + self.tolerance.0[lane],
            loads: self.loads.0[lane],
            squares: self.squares.0[lane],
        }
    }

    fn margin(&self, lane: usize, are_loads_independent: bool) -> Margin {
        let loads = of_loads(
            self.loads.0[lane],
            self.squares.0[lane],
            are_loads_independent,
        );
        Margin {
            shift: ALLOWANCE * self.middle.lane(lane),
            sway: Sway(ALLOWANCE * self.half.lane(lane)),
            spread: ALLOWANCE * (self.tolerance.0[lane] + loads),
        }
    }
}
