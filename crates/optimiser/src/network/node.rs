//! Eight buses: their voltages, their balances of power, and their voltage limits.

use super::Penalties;
use super::block::{ANGLE, Block, PRICE, VOLTAGE, Vector};
use crate::barrier::{Aim, Step, Tally};
use crate::lanes::*;
use crate::limit::Soft;
use crate::margin::voltage::{Rule, capped, lacks_room};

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
pub struct Nodes {
    pub angle: F64s,
    pub voltage: F64s,
    pub load: C64s,
    /// What the shunts draw at 1 pu.
    pub shunt: C64s,
    pub is_anchor: [bool; LANES],
    /// The cost of any imbalance in P and in Q. Their multipliers are the buses' prices.
    pub balance: [Soft; 2],
    range: [F64s; 2],
    /// The margins inside its two ends.
    room: [F64s; 2],
    /// Below what those leave of the range, and above it.
    pub limits: [Soft; 2],
}

impl Nodes {
    /// With no load or shunt.
    pub fn new(
        log_voltage: C64s,
        (range, room): ([F64s; 2], [F64s; 2]),
        price: F64s,
        penalties: Penalties,
        barrier: f64,
    ) -> Self {
        let most = penalties.unserved_per_mw;
        let voltage = F64s(log_voltage.re.0.map(f64::exp));
        let limit = |end: usize, sign: f64| {
            let excess = |lane: usize| sign * (range[end].0[lane] - voltage.0[lane]);
            let value = by_lane(|lane| (excess(lane) + room[end].0[lane]) * PER_PU);
            Soft::new(
                value,
                0.05 * PER_PU,
                penalties.voltage_per_pu / PER_PU,
                barrier,
            )
        };
        let balance = |price: F64s| {
            let dual = F64s(price.0.map(|price| most + price));
            Soft::with_dual(F64s::ZERO, dual, 2.0 * most, barrier)
        };
        Self {
            angle: log_voltage.im,
            voltage,
            load: C64s::ZERO,
            shunt: C64s::ZERO,
            is_anchor: [false; LANES],
            balance: [price, F64s::ZERO].map(balance),
            range,
            room,
            limits: [limit(0, 1.0), limit(1, -1.0)],
        }
    }

    /// Changes each bus's margins by a rule that takes them and its need. It must then be measured.
    pub fn keep_room(&mut self, needs: &[[f64; 2]], rule: Rule) {
        for (lane, need) in needs.iter().enumerate() {
            let [range, kept] = self.range_and_room(lane);
            [self.room[0].0[lane], self.room[1].0[lane]] = capped(rule(kept, *need), range);
        }
    }

    pub fn lack_room(&self, needs: &[[f64; 2]]) -> bool {
        needs.iter().enumerate().any(|(lane, need)| {
            let [range, kept] = self.range_and_room(lane);
            lacks_room(self.voltage.0[lane], range, kept, *need)
        })
    }

    fn range_and_room(&self, lane: usize) -> [[f64; 2]; 2] {
        [self.range, self.room].map(|it| it.map(|end| end.0[lane]))
    }

    #[inline(always)]
    pub fn price<S: Simd>(&self, simd: S) -> C64<S> {
        C64::new(
            self.balance[0].signed_dual(simd),
            self.balance[1].signed_dual(simd),
        )
    }

    /// How far the voltage is below its range, and above it.
    #[inline(always)]
    pub fn excesses<S: Simd>(&self, simd: S) -> [F64<S>; 2] {
        let voltage = self.voltage.load(simd);
        [
            self.range[0].load(simd) - voltage,
            voltage - self.range[1].load(simd),
        ]
    }

    /// The same, past its margins.
    #[inline(always)]
    fn entries<S: Simd>(&self, simd: S) -> [F64<S>; 2] {
        let [below, above] = self.excesses(simd);
        [
            below + self.room[0].load(simd),
            above + self.room[1].load(simd),
        ]
    }

    /// How much higher its limits' values are than they would be with no margins.
    #[inline(always)]
    fn margins<S: Simd>(&self, simd: S) -> [F64<S>; 2] {
        let (with, without) = (self.entries(simd), self.excesses(simd));
        [
            steepened(with[0]) - steepened(without[0]),
            steepened(with[1]) - steepened(without[1]),
        ]
    }

    /// The part of its limits' excess that is within margins.
    #[inline(always)]
    pub fn entered<S: Simd>(&self, simd: S) -> f64 {
        let mut sum = zero(simd);
        for (limit, margin) in self.limits.iter().zip(self.margins(simd)) {
            sum += limit.excess(simd).min(margin).max(0.0);
        }
        sum.reduce_sum()
    }

    /// Its margins, at those of its limits' multipliers that are at least this.
    #[inline(always)]
    pub fn rent<S: Simd>(&self, simd: S, least: f64) -> f64 {
        let [below, above] = self.margins(simd);
        (below * self.limits[0].dual_from(simd, least)
            + above * self.limits[1].dual_from(simd, least))
        .reduce_sum()
    }

    /// Evaluates the limits and the balances, given what is drawn besides the load and the shunt.
    #[inline(always)]
    pub fn measure<S: Simd>(&mut self, simd: S, drawn: C64<S>) {
        let voltage = self.voltage.load(simd);
        let drawn = drawn + self.load.load(simd) + self.shunt.load(simd) * (voltage * voltage);
        self.balance[0].value.store(drawn.re);
        self.balance[1].value.store(drawn.im);
        for (excess, limit) in self.entries(simd).into_iter().zip(&mut self.limits) {
            limit.value.store(steepened(excess));
        }
    }

    /// Sets the lower triangles of the diagonal blocks to the buses' own parts.
    #[inline(always)]
    pub fn assemble<S: Simd>(&self, simd: S, damping: f64, blocks: &mut [Block; LANES]) {
        let shunt = self.shunt.load(simd);
        let price = self.price(simd);
        let damping = (price.re.abs() + price.im.abs()) * damping;
        let mut bend = price.dot(shunt).mul_add(2.0, damping);
        for (limit, slope) in self.limits.iter().zip(self.slopes(simd)) {
            let steepening = limit.dual(simd) * (PER_PU / STEEPENING_PU);
            let is_passed = limit.value.load(simd).simd_gt(0.0);
            bend +=
                slope * slope / limit.compliance(simd) + is_passed.select(steepening, zero(simd));
        }
        let (bend, slope) = (
            bend.to_array(),
            C64s::from(shunt * (self.voltage.load(simd) * 2.0)),
        );
        let give_p = self.balance[0].compliance(simd).to_array();
        let give_q = self.balance[1].compliance(simd).to_array();
        for (lane, block) in blocks.iter_mut().enumerate() {
            let anchor = if self.is_anchor[lane] {
                ANCHOR_WEIGHT
            } else {
                0.0
            };
            *block = Block([
                [anchor, 0.0, 0.0, 0.0],
                [0.0, bend[lane], 0.0, 0.0],
                [0.0, slope.re.0[lane], -give_p[lane], 0.0],
                [0.0, slope.im.0[lane], 0.0, -give_q[lane]],
            ]);
        }
    }

    /// Sets the buses' own parts of a right-hand side: minus the gradient in the voltage, and with
    /// an aim, minus the balances' strains.
    #[inline(always)]
    pub fn pull<S: Simd>(&self, simd: S, aim: Option<Aim>, pulls: &mut [Vector; LANES]) {
        let mut pull = self.voltage.load(simd) * self.price(simd).dot(self.shunt.load(simd)) * -2.0;
        for (limit, slope) in self.limits.iter().zip(self.slopes(simd)) {
            pull -= (limit.dual(simd) + limit.shift(simd, aim)) * slope;
        }
        let mut strains = [F64s::ZERO; 2];
        if let Some(aim) = aim {
            strains[0].store(self.balance[0].strain(simd, aim));
            strains[1].store(self.balance[1].strain(simd, aim));
        }
        for (lane, (whole, pull)) in pulls.iter_mut().zip(pull.to_array()).enumerate() {
            *whole = [0.0, pull, -strains[0].0[lane], -strains[1].0[lane]];
        }
    }

    #[inline(always)]
    pub fn respond<S: Simd>(&mut self, changes: &[Vector; LANES], aim: Aim, tally: &mut Tally<S>) {
        let simd = tally.simd;
        for (axis, balance) in self.balance.iter_mut().enumerate() {
            balance.respond_to_dual(part(simd, changes, PRICE + axis), aim, tally);
        }
        let rise = part(simd, changes, VOLTAGE);
        for (slope, limit) in self.slopes(simd).into_iter().zip(&mut self.limits) {
            limit.respond(slope * rise, aim, tally);
        }
        tally.restrict(rise / (self.voltage.load(simd) * MOST_VOLTAGE_STEP));
    }

    #[inline(always)]
    pub fn advance<S: Simd>(&mut self, simd: S, changes: &[Vector; LANES], step: Step, least: f64) {
        self.angle
            .accumulate(part(simd, changes, ANGLE) * step.primal);
        self.voltage
            .accumulate(part(simd, changes, VOLTAGE) * step.primal);
        for soft in self.balance.iter_mut().chain(&mut self.limits) {
            soft.advance(simd, step);
            soft.loosen(simd, least);
        }
    }

    #[inline(always)]
    fn slopes<S: Simd>(&self, simd: S) -> [F64<S>; 2] {
        let [below, above] = self.entries(simd);
        [
            -below.max(0.0).mul_add(PER_PU / STEEPENING_PU, PER_PU),
            above.max(0.0).mul_add(PER_PU / STEEPENING_PU, PER_PU),
        ]
    }
}

#[inline(always)]
fn part<S: Simd>(simd: S, vectors: &[Vector; LANES], index: usize) -> F64<S> {
    by_lane(|lane| vectors[lane][index]).load(simd)
}

/// A limit's value at this excess.
#[inline(always)]
fn steepened<S: Simd>(excess: F64<S>) -> F64<S> {
    (excess + excess.max(0.0) * excess * (0.5 / STEEPENING_PU)) * PER_PU
}
