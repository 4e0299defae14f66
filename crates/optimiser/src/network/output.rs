//! One generator's P or Q. It answers to its own bus's price, so the Newton matrix leaves it out.

use crate::barrier::{Aim, Hard, Reach, Step};

/// Gives an output whose limits are equal an inside, in MW.
const LEAST_ROOM: f64 = 1e-6;

#[derive(Clone)]
pub struct Output {
    pub row: usize,
    pub bus: usize,
    /// 0 for P and 1 for Q.
    pub axis: usize,
    pub value: f64,
    change: f64,
    cost: [f64; 3],
    low: Hard,
    high: Hard,
}

impl Output {
    /// Starts as near `wanted` as stays well inside the limits.
    pub fn new(
        row: usize,
        bus: usize,
        axis: usize,
        limits: [f64; 2],
        cost: [f64; 3],
        wanted: f64,
        barrier: f64,
    ) -> Self {
        let (least, most) = (limits[0], limits[1].max(limits[0] + LEAST_ROOM));
        let inset = (0.2 * (most - least)).min(100.0);
        let value = wanted.clamp(least + inset, most - inset);
        Self {
            row,
            bus,
            axis,
            value,
            change: 0.0,
            cost,
            low: Hard::centred(value - least, barrier),
            high: Hard::centred(most - value, barrier),
        }
    }

    pub fn cost(&self) -> f64 {
        self.cost[0] + self.value * (self.cost[1] + self.value * self.cost[2])
    }

    /// How much the output rises for a unit rise in its price.
    pub fn elasticity(&self) -> f64 {
        1.0 / (2.0 * self.cost[2] + self.low.weight() + self.high.weight())
    }

    /// The change in output that this price calls for.
    pub fn change_at(&self, price: f64, aim: Aim) -> f64 {
        (self.profit(price) - self.high.force(aim) + self.low.force(aim)) * self.elasticity()
    }

    pub fn respond(&mut self, price: f64, aim: Aim, reach: &mut Reach) {
        self.change = self.change_at(price, aim);
        self.low.respond(-self.change, aim, reach);
        self.high.respond(self.change, aim, reach);
    }

    pub fn advance(&mut self, step: Step) {
        self.value += step.primal * self.change;
        self.low.advance(step);
        self.high.advance(step);
    }

    /// How much more the best output within the limits would earn at this price.
    pub fn regret(&self, price: f64) -> f64 {
        let (profit, curvature) = (self.profit(price), self.cost[2].max(f64::MIN_POSITIVE));
        let best = (0.5 * profit / curvature)
            .max(-self.low.slack)
            .min(self.high.slack);
        best * (profit - best * curvature)
    }

    fn profit(&self, price: f64) -> f64 {
        price - self.cost[1] - 2.0 * self.cost[2] * self.value
    }
}
