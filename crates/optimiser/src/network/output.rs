//! Eight supplies' outputs. Each answers to its own buses' prices, so the Newton matrix leaves it out.

use grid::Complex;

use super::block::{Block, PRICE};
use super::wide::Spot;
use crate::barrier::{Aim, Step, Tally};
use crate::conditions::Conditions;
use crate::lanes::*;
use crate::limit::Hard;
use crate::transmission::{Outlook, Supply};

/// Gives an output whose limits are equal an inside, in MW.
const LEAST_ROOM: f64 = 1e-6;
/// Shortens steps but doesn't move the optimum. Without it, the rounding in a price would throw an
/// output with a linear cost, and far from its limits, by whole MW.
const LEAST_CURVATURE: f64 = 1e-6;

#[derive(Clone)]
pub struct Outputs<'a> {
    pub supplies: [&'a Supply; LANES],
    pub value: F64s,
    change: F64s,
    cost: [F64s; 3],
    low: Hard,
    high: Hard,
    /// What [ramps](crate::ramp) add to each price, to that along the direction, and to each curvature.
    pub toll: F64s,
    pub toll_rise: F64s,
    pub drag: F64s,
}

/// The outputs' two limits, whose slacks say where they are.
pub type Levels = [Hard; 2];

impl<'a> Outputs<'a> {
    /// Generation starts as near this share of its limit, and all else as near zero, as stays well
    /// inside the limits.
    pub fn new(
        supplies: [&'a Supply; LANES],
        outlook: &Conditions,
        share: f64,
        money: f64,
        barrier: f64,
    ) -> Self {
        let limits = supplies.map(|supply| supply.limits_in(outlook));
        let costs = supplies.map(|supply| supply.cost_in(outlook, outlook.worth_of_plans));
        let least = by_lane(|lane| limits[lane][0]).0;
        let most = by_lane(|lane| limits[lane][1].max(least[lane] + LEAST_ROOM)).0;
        let value = by_lane(|lane| {
            let inset = (0.2 * (most[lane] - least[lane])).min(100.0);
            let wanted = share * most[lane] * f64::from(supplies[lane].is_generation());
            wanted.clamp(least[lane] + inset, most[lane] - inset)
        });
        Self {
            supplies,
            value,
            change: F64s::ZERO,
            toll: F64s::ZERO,
            toll_rise: F64s::ZERO,
            drag: F64s::ZERO,
            cost: [0, 1, 2].map(|power| by_lane(|lane| costs[lane][power] / money)),
            low: Hard::centred(by_lane(|lane| value.0[lane] - least[lane]), barrier),
            high: Hard::centred(by_lane(|lane| most[lane] - value.0[lane]), barrier),
        }
    }

    pub fn levels(&self) -> Levels {
        [self.low, self.high]
    }

    /// `scale` multiplies the multipliers. Each output takes the same share of its own range.
    pub fn set_levels(&mut self, limits: &Levels, scale: f64) {
        let room = |[low, high]: &Levels, lane: usize| low.slack.0[lane] + high.slack.0[lane];
        let own = self.levels();
        [self.low, self.high] = limits.map(|it| {
            let slack = by_lane(|lane| it.slack.0[lane] * room(&own, lane) / room(limits, lane));
            Hard::centred(
                slack,
                by_lane(|lane| scale * it.dual.0[lane] * it.slack.0[lane]),
            )
        });
        self.value =
            by_lane(|lane| self.value.0[lane] - own[0].slack.0[lane] + self.low.slack.0[lane]);
    }

    /// Takes narrower limits, whose multipliers then stand for the tolls. No output is left nearer to one than `room` needs.
    pub fn confine(&mut self, outlook: &Outlook, barrier: f64, room: f64) {
        for (lane, supply) in self
            .supplies
            .iter()
            .enumerate()
            .filter(|it| it.1.is_generation())
        {
            let [least, most] = supply.limits_in(outlook);
            let (most, toll) = (most.max(least + LEAST_ROOM), self.toll.0[lane]);
            let inset = |it: &Hard| room.min(0.25 * (most - least)).min(it.slack.0[lane]);
            let value = self.value.0[lane]
                .max(least + inset(&self.low))
                .min(most - inset(&self.high));
            self.value.0[lane] = value;
            for (limit, slack, toll) in [
                (&mut self.low, value - least, toll),
                (&mut self.high, most - value, -toll),
            ] {
                let least = barrier * (slack.recip() - limit.slack.0[lane].recip());
                limit.dual.0[lane] += toll.max(least).max(0.0);
                limit.slack.0[lane] = slack;
            }
        }
        [self.toll, self.toll_rise, self.drag] = [F64s::ZERO; 3];
    }

    /// Exactly as it was, whatever has become of it since.
    pub fn go_back(&mut self, value: F64s, limits: &Levels) {
        (self.value, [self.low, self.high]) = (value, *limits);
    }

    /// Sets each supply's price to its own, and this much more.
    /// It takes each one's bus. One that gets no price is drawn to its `origin`, by `pull` times its distance squared.
    pub fn tilt(
        &mut self,
        (outlook, money): (&Conditions, f64),
        mut extra: impl FnMut(usize) -> Option<f64>,
        origin: F64s,
        pull: f64,
    ) {
        for (lane, supply) in self.supplies.iter().enumerate() {
            let more = extra(supply.feeds[0].bus)
                .map_or([-2.0 * pull * origin.0[lane], pull], |it| [it, 0.0]);
            for power in [1, 2] {
                self.cost[power].0[lane] = supply.cost_in(outlook, outlook.worth_of_plans)[power]
                    / money
                    + more[power - 1];
            }
        }
    }

    /// Each output's own price, among the buses'.
    #[inline(always)]
    pub fn price<S: Simd>(&self, simd: S, prices: &[Complex]) -> F64<S> {
        by_lane(|lane| self.supplies[lane].worth(|bus| prices[bus])).load(simd)
            + self.toll.load(simd)
    }

    /// Calls `give` with each bus that these outputs would feed, and the power.
    #[inline(always)]
    pub fn feed(&self, values: [f64; LANES], mut give: impl FnMut(usize, Complex)) {
        for (supply, value) in self.supplies.iter().zip(values) {
            for feed in &supply.feeds {
                give(feed.bus, feed.power * value);
            }
        }
    }

    /// Subtracts the elasticities from the prices' part of the matrix.
    #[inline(always)]
    pub fn assemble<S: Simd>(
        &self,
        simd: S,
        spot: impl Fn(usize, usize) -> Spot,
        blocks: &mut [Block],
    ) {
        for (supply, elasticity) in self.supplies.iter().zip(self.elasticity(simd).to_array()) {
            for row in &supply.feeds {
                for column in supply.feeds.iter().filter(|feed| feed.bus <= row.bus) {
                    let [a, b] = [row, column].map(|it| [it.power.re, it.power.im]);
                    spot(row.bus, column.bus).add(blocks, PRICE, |i, j| -elasticity * a[i] * b[j]);
                }
            }
        }
    }

    #[inline(always)]
    pub fn cost<S: Simd>(&self, simd: S) -> F64<S> {
        let (value, [fixed, linear, quadratic]) = (self.value.load(simd), &self.cost);
        fixed.load(simd) + value * (linear.load(simd) + value * quadratic.load(simd))
    }

    /// The sum of the logarithms of the slacks.
    pub fn log_room(&self) -> f64 {
        self.low.log_room() + self.high.log_room()
    }

    /// How much the output rises for a unit rise in its price.
    #[inline(always)]
    pub fn elasticity<S: Simd>(&self, simd: S) -> F64<S> {
        (self.cost[2].load(simd) * 2.0
            + self.low.weight(simd)
            + self.high.weight(simd)
            + self.drag.load(simd)
            + LEAST_CURVATURE)
            .recip()
    }

    /// The change in output that this price calls for.
    #[inline(always)]
    pub fn change_at<S: Simd>(&self, price: F64<S>, aim: Aim) -> F64<S> {
        let simd = price.simd;
        (self.profit(price + self.toll_rise.load(simd)) - self.high.force(simd, aim)
            + self.low.force(simd, aim))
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
    pub fn advance<S: Simd>(&mut self, simd: S, step: Step, least: f64) {
        self.value.accumulate(self.change.load(simd) * step.primal);
        for limit in [&mut self.low, &mut self.high] {
            limit.advance(simd, step);
            limit.loosen(simd, least);
        }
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
