//! One bus: its voltage, its balance of power, and its voltage limits.

use grid::Complex;

use super::Penalties;
use super::block::{ANGLE, Block, PRICE, VOLTAGE, Vector};
use super::flow::along;
use crate::barrier::{Aim, Reach, Soft, Step};

/// Voltage limits count in thousandths of a per unit, which are worth about as much as a MW.
pub const PER_PU: f64 = 1e3;
/// The penalty's slope grows by its first value for each such excess, in per unit. A small excess
/// is then preferred to unserved load, but an absurd voltage is not.
const STEEPENING_PU: f64 = 0.01;
/// The most that one step may change a voltage by, as a share of it.
const MOST_VOLTAGE_STEP: f64 = 0.15;
/// Holds one angle in each island. Nothing pulls against it, so its size hardly matters.
const ANCHOR_WEIGHT: f64 = 1e12;

#[derive(Clone)]
pub struct Node {
    pub angle: f64,
    pub voltage: f64,
    pub load: Complex,
    /// What its shunt draws at 1 pu.
    pub shunt: Complex,
    pub is_anchor: bool,
    /// The cost of any imbalance in P and in Q. Their multipliers are the bus's prices.
    pub balance: [Soft; 2],
    range: [f64; 2],
    /// Below the range, and above it.
    pub limits: [Soft; 2],
}

impl Node {
    /// At 1 pu, with no load or shunt.
    pub fn new(range: [f64; 2], price: f64, penalties: Penalties, barrier: f64) -> Self {
        let most = penalties.unserved_per_mw;
        let limit = |excess: f64| {
            Soft::new(
                excess * PER_PU,
                0.05 * PER_PU,
                penalties.voltage_per_pu / PER_PU,
                barrier,
            )
        };
        Self {
            angle: 0.0,
            voltage: 1.0,
            load: Complex::ZERO,
            shunt: Complex::ZERO,
            is_anchor: false,
            balance: [price, 0.0]
                .map(|price| Soft::with_dual(0.0, most + price, 2.0 * most, barrier)),
            range,
            limits: [limit(range[0] - 1.0), limit(1.0 - range[1])],
        }
    }

    #[inline(always)]
    pub fn price(&self) -> Complex {
        Complex::new(self.balance[0].signed_dual(), self.balance[1].signed_dual())
    }

    /// How far the voltage is below its range, and above it.
    #[inline(always)]
    pub fn excesses(&self) -> [f64; 2] {
        [self.range[0] - self.voltage, self.voltage - self.range[1]]
    }

    /// Evaluates the limits, and starts the balance with the bus's own load and shunt.
    #[inline(always)]
    pub fn measure(&mut self) {
        let drawn = self.load + self.shunt * self.voltage.powi(2);
        (self.balance[0].value, self.balance[1].value) = (drawn.re, drawn.im);
        for (excess, limit) in self.excesses().into_iter().zip(&mut self.limits) {
            limit.value = PER_PU * (excess + excess.max(0.0).powi(2) * (0.5 / STEEPENING_PU));
        }
    }

    #[inline(always)]
    pub fn draw(&mut self, power: Complex) {
        self.balance[0].value += power.re;
        self.balance[1].value += power.im;
    }

    /// The bus's own part of its diagonal block.
    #[inline(always)]
    pub fn block(&self, damping: f64) -> Block {
        let mut bend = 2.0 * along(self.price(), self.shunt) + damping;
        for (limit, slope) in self.limits.iter().zip(self.slopes()) {
            bend += slope * slope / limit.compliance();
            if limit.value > 0.0 {
                bend += limit.dual() * (PER_PU / STEEPENING_PU);
            }
        }
        let slope = self.shunt * (2.0 * self.voltage);
        let anchor = if self.is_anchor { ANCHOR_WEIGHT } else { 0.0 };
        Block([
            [anchor, 0.0, 0.0, 0.0],
            [0.0, bend, slope.re, slope.im],
            [0.0, slope.re, -self.balance[0].compliance(), 0.0],
            [0.0, slope.im, 0.0, -self.balance[1].compliance()],
        ])
    }

    /// Minus the gradient, in its voltage, of its shunt's cost and of its limits at `dual`.
    #[inline(always)]
    pub fn pull(&self, dual: impl Fn(&Soft) -> f64) -> f64 {
        let ([below, above], slopes) = (&self.limits, self.slopes());
        -dual(below) * slopes[0]
            - dual(above) * slopes[1]
            - 2.0 * self.voltage * along(self.price(), self.shunt)
    }

    #[inline(always)]
    pub fn respond(&mut self, change: &Vector, aim: Aim, reach: &mut Reach) {
        self.balance[0].respond_to_dual(change[PRICE], aim, reach);
        self.balance[1].respond_to_dual(change[PRICE + 1], aim, reach);
        for (slope, limit) in self.slopes().into_iter().zip(&mut self.limits) {
            limit.respond(slope * change[VOLTAGE], aim, reach);
        }
        reach.restrict(change[VOLTAGE], MOST_VOLTAGE_STEP * self.voltage);
    }

    #[inline(always)]
    pub fn advance(&mut self, change: &Vector, step: Step) {
        self.angle += step.primal * change[ANGLE];
        self.voltage += step.primal * change[VOLTAGE];
        self.balance.iter_mut().for_each(|soft| soft.advance(step));
        self.limits.iter_mut().for_each(|soft| soft.advance(step));
    }

    #[inline(always)]
    fn slopes(&self) -> [f64; 2] {
        let [below, above] = self.excesses();
        let steepness = |excess: f64| PER_PU + excess.max(0.0) * (PER_PU / STEEPENING_PU);
        [-steepness(below), steepness(above)]
    }
}
