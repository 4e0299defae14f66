//! How margins change when generators take up a miss by other shares than those that they were first found for:
//! since some are at their limits, or have other ranges in this period.
//!
//! If the areas miss by `D` in all, that moves `c · D` more onto a branch than full shares would, so each bus's
//! share `a` of that branch becomes `a + c`. Whatever adds up as `Σ x · |a + c|` is convex in `c`, and linear once every
//! `a + c` has one sign. So its values at 0 and at that knot bound it, and no sum has to be taken again for a new dispatch.

use std::sync::Arc;

use super::sums::ALLOWANCE;
use super::{Margin, Margins, Needs};
use crate::audit::Stated;
use crate::audit::of_loads;
use crate::outage::{Point, Topology};
use crate::{GridState, Outlook, Rules, Transmission};

/// Generators reach their limits one by one, so these shares of the largest miss are each tried.
const MISS_SHARES: [f64; 3] = [0.25, 0.5, 1.0];

/// Sums over buses of what may be missed of P, each times some weight.
#[derive(Clone, Copy, Default)]
pub struct Parts {
    pub middle: f64,
    /// What adds in full.
    pub full: f64,
    /// The loads' errors, and their squares.
    pub loads: f64,
    pub squares: f64,
}

impl Parts {
    /// The least and the most that they come to.
    fn range(self, are_loads_independent: bool) -> [f64; 2] {
        let spread = self.full + of_loads(self.loads, self.squares, are_loads_independent);
        [self.middle - spread, self.middle + spread]
    }
}

/// How one branch's margin depends on who responds.
#[derive(Clone, Copy, Default)]
pub struct Exposure {
    /// If every generator gives its full share.
    pub margin: Margin,
    /// Weighted as in that margin, and by each bus's `a` with its sign.
    pub sizes: Parts,
    pub signed: Parts,
    /// The least and the greatest `a`.
    pub shares: [f64; 2],
}

/// One period's misses, as far as they don't depend on its dispatch.
#[derive(Default)]
pub struct Misses {
    /// By each branch's place.
    pub branches: Vec<Exposure>,
    pub islands: Arc<[Topology]>,
    /// For each of them, with a weight of 1.
    pub totals: Vec<Parts>,
    /// For each of them, the generators' buses and full shares.
    pub weights: Arc<[Vec<(usize, f64)>]>,
    pub are_loads_independent: bool,
    pub stated: Stated,
}

impl Exposure {
    /// How much further P may go each way once `c` is added to every share.
    fn growth(&self, total: Parts, c: f64, are_loads_independent: bool) -> [f64; 2] {
        let knot = (-c.signum() * self.shares[usize::from(c < 0.0)]).max(0.0);
        let bound = |part: fn(&Parts) -> f64| {
            let beyond = |size: f64| c.signum() * part(&self.signed) + size * part(&total);
            match c.abs() < knot {
                true => part(&self.sizes) + (beyond(knot) - part(&self.sizes)) * c.abs() / knot,
                false => beyond(c.abs()),
            }
        };
        let squares = self.sizes.squares + c * (2.0 * self.signed.squares + c * total.squares);
        let moved = Parts {
            middle: self.signed.middle + c * total.middle,
            full: bound(|it| it.full),
            loads: bound(|it| it.loads),
            squares: squares.max(0.0),
        };
        let [[low, high], [least, most]] =
            [self.sizes, moved].map(|it| it.range(are_loads_independent));
        [low - least, most - high]
    }
}

impl Misses {
    /// Each branch's margin with the headroom that this dispatch leaves.
    fn at(
        &self,
        given: (&Transmission, &Rules),
        outlook: &Outlook,
        state: &GridState,
    ) -> Vec<Margin> {
        let mut growths = vec![[0.0_f64; 2]; self.branches.len()];
        let are_independent = self.are_loads_independent;
        for ((island, total), weights) in self.islands.iter().zip(&self.totals).zip(&*self.weights)
        {
            let point = Point::new((given.0, island), outlook, &given.1.responses, state);
            let flow_rises = point.flow_rises();
            for most in total
                .range(are_independent)
                .into_iter()
                .filter(|it| *it != 0.0)
            {
                let tried = MISS_SHARES.map(|share| {
                    let mw = share * most;
                    let full = weights.iter().map(|it| (it.0, (it.1 * mw).into()));
                    (mw, flow_rises(&mut full.chain(point.shortfalls(mw))))
                });
                let each = self.branches.iter().zip(&mut growths).enumerate();
                for (place, (exposure, growth)) in each.filter(|it| island.is_closed[it.0]) {
                    for (way, sign) in [-1.0, 1.0].into_iter().enumerate() {
                        let rises = tried.iter().map(|it| (it.0, sign * it.1[place]));
                        let (mw, c) = rises.fold((0.0, 0.0), |(mw, c): (f64, f64), (all, rise)| {
                            (mw.max(rise), c.max(rise / all.abs()))
                        });
                        if mw > 0.0 {
                            let bound =
                                exposure.growth(*total, sign * most.signum() * c, are_independent)
                                    [way];
                            growth[way] = growth[way].max(mw.min(bound));
                        }
                    }
                }
            }
        }
        let each = self.branches.iter().zip(growths);
        Vec::from_iter(each.map(|(it, growth)| it.margin.swept(growth)))
    }
}

impl Margins {
    /// What the misses may add to a generator's P, if it gives its full share.
    pub fn of_generator(&self, point: &Point, row: usize) -> Margin {
        let Misses {
            islands,
            totals,
            are_loads_independent,
            ..
        } = &*self.misses;
        let margin = point.units[row].and_then(|unit| {
            let total = totals[islands.iter().position(|it| it.is_live[unit.bus])?];
            let [least, most] = total.range(*are_loads_independent);
            let share = ALLOWANCE * unit.weights[0];
            Some(Margin::default().swept([-least * share, most * share]))
        });
        margin.unwrap_or_default()
    }

    /// What the intact grid needs at this dispatch.
    pub fn needs_at(
        &self,
        given: (&Transmission, &Rules),
        outlook: &Outlook,
        state: &GridState,
    ) -> Needs {
        Needs {
            intact: self.misses.at(given, outlook, state),
            after_trips: Vec::new(),
        }
    }
}
