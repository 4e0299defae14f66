//! Eight generators' P or Q. Each answers to its own bus's price, so the Newton matrix leaves it out.

use grid::Complex;

use crate::barrier::{Aim, Step, Tally};
use crate::lanes::*;
use crate::limit::Hard;
use crate::transmission::Supply;

/// Gives an output whose limits are equal an inside, in MW.
const LEAST_ROOM: f64 = 1e-6;

#[derive(Clone)]
pub struct Outputs<'a> {
    pub supplies: [&'a Supply; LANES],
    pub value: F64s,
    change: F64s,
    cost: [F64s; 3],
    low: Hard,
    high: Hard,
}

impl<'a> Outputs<'a> {
    /// P starts as near this share of its limit, and Q as near zero, as stays well inside the limits.
    pub fn new(supplies: [&'a Supply; LANES], share: f64, barrier: f64) -> Self {
        let least = by_lane(|lane| supplies[lane].limits[0]).0;
        let most = by_lane(|lane| supplies[lane].limits[1].max(least[lane] + LEAST_ROOM)).0;
        let value = by_lane(|lane| {
            let inset = (0.2 * (most[lane] - least[lane])).min(100.0);
            let wanted = [share * most[lane], 0.0][supplies[lane].axis];
            wanted.clamp(least[lane] + inset, most[lane] - inset)
        });
        Self {
            supplies,
            value,
            change: F64s::ZERO,
            cost: [0, 1, 2].map(|power| by_lane(|lane| supplies[lane].cost[power])),
            low: Hard::centred(by_lane(|lane| value.0[lane] - least[lane]), barrier),
            high: Hard::centred(by_lane(|lane| most[lane] - value.0[lane]), barrier),
        }
    }

    /// Each output's own price, among the buses'.
    #[inline(always)]
    pub fn price<S: Simd>(&self, simd: S, prices: &[Complex]) -> F64<S> {
        let price = |supply: &Supply| [prices[supply.bus].re, prices[supply.bus].im][supply.axis];
        by_lane(|lane| price(self.supplies[lane])).load(simd)
    }

    #[inline(always)]
    pub fn cost<S: Simd>(&self, simd: S) -> F64<S> {
        let (value, [fixed, linear, quadratic]) = (self.value.load(simd), &self.cost);
        fixed.load(simd) + value * (linear.load(simd) + value * quadratic.load(simd))
    }

    /// How much the output rises for a unit rise in its price.
    #[inline(always)]
    pub fn elasticity<S: Simd>(&self, simd: S) -> F64<S> {
        (self.cost[2].load(simd) * 2.0 + self.low.weight(simd) + self.high.weight(simd)).recip()
    }

    /// The change in output that this price calls for.
    #[inline(always)]
    pub fn change_at<S: Simd>(&self, price: F64<S>, aim: Aim) -> F64<S> {
        let simd = price.simd;
        (self.profit(price) - self.high.force(simd, aim) + self.low.force(simd, aim))
            * self.elasticity(simd)
    }

    #[inline(always)]
    pub fn respond<S: Simd>(&mut self, price: F64<S>, aim: Aim, tally: &mut Tally<S>) {
        let change = self.change_at(price, aim);
        self.change.store(change);
        self.low.respond(-change, aim, tally);
        self.high.respond(change, aim, tally);
    }

    #[inline(always)]
    pub fn advance<S: Simd>(&mut self, simd: S, step: Step) {
        self.value.accumulate(self.change.load(simd) * step.primal);
        self.low.advance(simd, step);
        self.high.advance(simd, step);
    }

    /// How much more the best output within the limits would earn at this price.
    #[inline(always)]
    pub fn regret<S: Simd>(&self, price: F64<S>) -> F64<S> {
        let (simd, profit) = (price.simd, self.profit(price));
        let curvature = self.cost[2].load(simd).max(f64::MIN_POSITIVE);
        let best = (profit * 0.5 / curvature)
            .max(-self.low.slack.load(simd))
            .min(self.high.slack.load(simd));
        best * (profit - best * curvature)
    }

    #[inline(always)]
    fn profit<S: Simd>(&self, price: F64<S>) -> F64<S> {
        let simd = price.simd;
        price - self.cost[1].load(simd) - self.cost[2].load(simd) * self.value.load(simd) * 2.0
    }
}
