//! Who takes up a miss. A generator gives its share only as far as its limit, and the others give the rest.
//!
//! If the areas miss by `D` in all, that moves `c · D` more onto a branch than full shares would, so each bus's
//! share `a` of that branch becomes `a + c`. Whatever adds up as `Σ x · |a + c|` is convex in `c`, and linear once every
//! `a + c` has one sign. So its values at 0 and at that knot bound it, and no sum has to be taken again for a new dispatch.

use std::sync::Arc;

use grid::Complex;

use super::sums::of_loads;
use super::{Margin, Margins};
use crate::outage::{Point, Topology, Unit};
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
    fn range(self) -> [f64; 2] {
        let spread = self.full + of_loads(self.loads, self.squares);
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
}

impl Exposure {
    /// How much further P may go each way once `c` is added to every share.
    fn growth(&self, total: Parts, c: f64) -> [f64; 2] {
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
        let ([low, high], [least, most]) = (self.sizes.range(), moved.range());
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
        for (island, total) in self.islands.iter().zip(&self.totals) {
            let point = Point::new((given.0, island), outlook, &given.1.responses, state);
            let flow_rises = point.flow_rises();
            for most in total.range().into_iter().filter(|it| *it != 0.0) {
                let tried = MISS_SHARES.map(|share| {
                    let mw = share * most;
                    (mw, flow_rises(&mut shortfalls(&point, mw).into_iter()))
                });
                let each = self.branches.iter().zip(&mut growths).enumerate();
                for (place, (exposure, growth)) in each.filter(|it| island.is_closed[it.0]) {
                    for (way, sign) in [-1.0, 1.0].into_iter().enumerate() {
                        let rises = tried.iter().map(|it| (it.0, sign * it.1[place]));
                        let (mw, c) = rises.fold((0.0, 0.0), |(mw, c): (f64, f64), (all, rise)| {
                            (mw.max(rise), c.max(rise / all.abs()))
                        });
                        if mw > 0.0 {
                            let bound = exposure.growth(*total, sign * most.signum() * c)[way];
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
    /// What each branch needs at this dispatch, by its place.
    pub fn needs_at(
        &self,
        given: (&Transmission, &Rules),
        outlook: &Outlook,
        state: &GridState,
    ) -> Arc<[Margin]> {
        self.misses.at(given, outlook, state).into()
    }
}

/// By bus, how much less the generators give than their full shares of a miss of so many MW. That sums to nothing.
pub fn shortfalls(point: &Point, mw: f64) -> Vec<(usize, Complex)> {
    let headroom = |it: &Unit| {
        let limit = it.range[usize::from(mw > 0.0)];
        (mw.signum() * (limit - it.output.re)).max(0.0)
    };
    let mut units = Vec::from_iter(point.running().map(|(_, it)| (it, headroom(it), 0.0)));
    let mut left = mw.abs();
    // Once those with a stated response are spent, the rest share by their ranges.
    for kind in 0..2 {
        let lasts = |it: &(&Unit, f64, f64)| (it.1 - it.2) / it.0.weights[kind].max(1e-12);
        units.sort_by(|a, b| lasts(a).total_cmp(&lasts(b)));
        let mut weights: f64 = units.iter().map(|it| it.0.weights[kind]).sum();
        for (unit, headroom, given) in units.iter_mut().filter(|it| it.0.weights[kind] > 0.0) {
            let share = unit.weights[kind] / weights.max(unit.weights[kind]);
            let more = (share * left).min(*headroom - *given);
            (*given, left, weights) = (*given + more, left - more, weights - unit.weights[kind]);
        }
    }
    // What nobody has headroom for stays in full shares.
    let lack = |(unit, _, given): (&Unit, f64, f64)| {
        let lack = unit.weights[0] * (mw.abs() - left) - given;
        (unit.bus, Complex::from(mw.signum() * lack))
    };
    units.into_iter().map(lack).collect()
}
