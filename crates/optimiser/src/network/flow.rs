//! The power that enters each end of eight branches, with its derivatives and its limit.
//!
//! An end's derivatives are in the angle across the branch, the near voltage and the far voltage.
//! Its limit is `(|S|² − rating²) / (2 · rating) ≤ 0`, which is smooth, and near the rating is in MVA.

use grid::Complex;

use super::block::{ANGLE, Block, PRICE, VOLTAGE, Vector};
use super::node::Nodes;
use super::turn::Turns;
use crate::barrier::{Aim, Step, Tally};
use crate::lanes::*;
use crate::limit::Soft;
use crate::margin::{Margin, Sway};
use crate::outage::{End, Pair};
use crate::transmission::Branches;

/// The most that one step may change the angle across a branch by.
const MOST_ANGLE_STEP: f64 = 0.6;
/// The weights, in a branch's damping, of its own negative curvature and of its price.
const CONCAVE_WEIGHT: f64 = 5.0;
pub const EVEN_WEIGHT: f64 = 0.01;

#[derive(Clone)]
pub struct Flows<'a> {
    pub branches: &'a Branches,
    /// 1 for a branch that carries power in this period, and otherwise 0.
    pub live: F64s,
    pub power: [C64s; 2],
    pub limits: [Soft; 2],
    pub turns: Vec<Turns>,
    /// What `|S + shift|² / (2 · rating)` may reach at the first end, with its [`Sway`]. At the other the shift is taken off.
    most: F64s,
    shift: C64s,
    sway: C64s,
    /// Each end's weights of P and Q in that square, over the rating.
    weights: [C64s; 2],
    /// The part of `power` that the far bus takes part in.
    across: [C64s; 2],
    /// The reciprocal of each end's voltage.
    reciprocals: [F64s; 2],
    /// What guards add to the price of `power`.
    tolls: Option<Box<[C64s; 2]>>,
}

impl<'a> Flows<'a> {
    pub fn new(
        branches: &'a Branches,
        live: F64s,
        margins: [Margin; LANES],
        penalty: f64,
        barrier: f64,
    ) -> Self {
        let usable = |lane: usize| 1.0 - margins[lane].spread * branches.per_rating.0[lane];
        let most = by_lane(|lane| branches.half_rating.0[lane] * usable(lane).powi(2));
        let unloaded = F64s(most.0.map(|it| -it));
        let turns = |limits| Turns::new(limits, live, penalty, barrier);
        Self {
            turns: branches.angle_limits.iter().map(turns).collect(),
            branches,
            live,
            most,
            shift: pairs_by_lane(|lane| margins[lane].shift),
            sway: pairs_by_lane(|lane| margins[lane].sway.0),
            weights: [C64s::ZERO; 2],
            power: [C64s::ZERO; 2],
            limits: [Soft::new(unloaded, 0.0, penalty, barrier); 2],
            across: [C64s::ZERO; 2],
            reciprocals: [F64s::splat(1.0); 2],
            tolls: None,
        }
    }

    /// The power into one end, and its slopes in the angle and the voltage there and at the far end.
    pub fn end(&self, lane: usize, end: usize) -> (Complex, [Pair; 2]) {
        let (power, across) = (self.power[end].lane(lane), self.across[end].lane(lane));
        let [mut near, mut far] = End { power, across }.slopes();
        near[VOLTAGE] *= self.reciprocals[end].0[lane];
        far[VOLTAGE] *= self.reciprocals[1 - end].0[lane];
        (power, [near, far])
    }

    /// The power into one end, in the middle of where the areas' misses may take it.
    #[inline(always)]
    fn shifted<S: Simd>(&self, simd: S, end: usize) -> C64<S> {
        self.power[end].load(simd) + self.shift.load(simd) * [1.0, -1.0][end]
    }

    /// The square of one end's worst loading, and its weights.
    #[inline(always)]
    fn square<S: Simd>(&self, simd: S, end: usize) -> (F64<S>, C64<S>) {
        Sway::squares(self.shifted(simd, end), self.sway.load(simd))
    }

    /// How much its limits ease for one more MVA of rating.
    pub fn per_mva(&self, lane: usize) -> f64 {
        (self.most.0[lane] / self.branches.half_rating.0[lane]).sqrt()
    }

    /// How much nearer to its limit one end is, at this power, than it would be with no margin.
    #[inline(always)]
    fn margin<S: Simd>(&self, simd: S, end: usize) -> F64<S> {
        let more = self.square(simd, end).0 - self.power[end].load(simd).norm_sqr();
        let less = self.branches.half_rating.load(simd) - self.most.load(simd);
        (more * self.branches.per_rating.load(simd) * 0.5 + less).max(0.0)
    }

    /// The part of its limits' excess that is within margins.
    #[inline(always)]
    pub fn entered<S: Simd>(&self, simd: S) -> f64 {
        let mut sum = zero(simd);
        for (end, limit) in self.limits.iter().enumerate() {
            sum += limit.excess(simd).min(self.margin(simd, end)).max(0.0);
        }
        sum.reduce_sum()
    }

    /// Its margins, at those of its limits' multipliers that are at least this.
    #[inline(always)]
    pub fn rent<S: Simd>(&self, simd: S, least: f64) -> f64 {
        let [first, second] = &self.limits;
        (self.margin(simd, 0) * first.dual_from(simd, least)
            + self.margin(simd, 1) * second.dual_from(simd, least))
        .reduce_sum()
    }

    pub fn clear_tolls(&mut self) {
        self.tolls.iter_mut().for_each(|it| **it = [C64s::ZERO; 2]);
    }

    pub fn add_toll(&mut self, lane: usize, end: usize, toll: Complex) {
        let tolls = &mut self.tolls.get_or_insert_default()[end];
        tolls.set_lane(lane, tolls.lane(lane) + toll);
    }

    /// On the power at each end, and on the angle.
    pub fn all_limits(&self) -> impl Iterator<Item = &Soft> {
        let turns = self.turns.iter().map(|turns| &turns.limit);
        self.limits.iter().chain(turns)
    }

    pub fn all_limits_mut(&mut self) -> impl Iterator<Item = &mut Soft> {
        let turns = self.turns.iter_mut().map(|turns| &mut turns.limit);
        self.limits.iter_mut().chain(turns)
    }

    /// Takes each bus's voltage, and adds to what is drawn from it.
    #[inline(always)]
    pub fn measure<S: Simd>(
        &mut self,
        simd: S,
        (nodes, phasors): (&[Nodes], &[Complex]),
        drawn: &mut [Complex],
    ) {
        let (branches, live) = (self.branches, self.live.load(simd));
        let buses = &branches.buses;
        let ends = [
            gather_pairs(simd, &buses[0], phasors),
            gather_pairs(simd, &buses[1], phasors),
        ];
        for turns in &mut self.turns {
            let angle = |bus: usize| nodes[bus / LANES].angle.0[bus % LANES];
            turns.measure(gather(simd, &buses[0], angle) - gather(simd, &buses[1], angle));
        }
        for end in 0..2 {
            let square = ends[end].norm_sqr();
            let across = branches.across[end].load(simd) * ends[end].mul_conj(ends[1 - end]) * live;
            let power = branches.own[end].load(simd) * (square * live) + across;
            self.across[end].store(across);
            self.power[end].store(power);
            self.reciprocals[end].store(square.sqrt().recip());
            let (square, weights) = self.square(simd, end);
            let loading = square * branches.per_rating.load(simd);
            self.weights[end].store(weights * branches.per_rating.load(simd));
            self.limits[end]
                .value
                .store(loading.mul_sub(0.5, self.most.load(simd)));
            for (lane, &bus) in buses[end].iter().enumerate() {
                drawn[bus as usize] += self.power[end].lane(lane);
            }
        }
    }

    /// Adds the Jacobian and the curvature. `damping` scales the extra curvature.
    #[inline(always)]
    pub fn assemble<S: Simd>(
        &self,
        simd: S,
        prices: &[Complex],
        damping: f64,
        blocks: &mut [Block],
    ) {
        let damping = self.concavity(simd, prices) * damping;
        let ([aa0, an0, af0, nn0, nf0, ff0], [angle0, near0, far0]) = (
            self.curvature(simd, 0, prices, damping),
            self.slopes(simd, 0),
        );
        let ([aa1, an1, af1, nn1, nf1, ff1], [angle1, near1, far1]) = (
            self.curvature(simd, 1, prices, damping),
            self.slopes(simd, 1),
        );
        let (mut aa, a0, a1) = (aa0 + aa1, an0 - af1, af0 - an1);
        for Turns { slope, limit, .. } in &self.turns {
            aa += slope.load(simd) * slope.load(simd) / limit.compliance(simd);
        }
        let buses = &self.branches.buses;
        add_diagonal(blocks, &buses[0], [aa, a0, nn0 + ff1], [angle0, near0]);
        add_diagonal(blocks, &buses[1], [aa, -a1, ff0 + nn1], [angle1, near1]);
        // Its rows are the first end's, and its columns the second's.
        let joint = [
            [-aa, a1, -angle1.re, -angle1.im],
            [-a0, nf0 + nf1, far1.re, far1.im],
            [-angle0.re, far0.re, zero(simd), zero(simd)],
            [-angle0.im, far0.im, zero(simd), zero(simd)],
        ];
        for (lane, &position) in self.branches.positions.iter().enumerate() {
            for (sums, row) in blocks[position as usize].0.iter_mut().zip(&joint) {
                for (sum, lanes) in sums.iter_mut().zip(row) {
                    *sum += lanes[lane];
                }
            }
            // From a bus to itself, the mirror image falls in the same block.
            if buses[0][lane] == buses[1][lane] {
                for (row, sums) in blocks[position as usize].0.iter_mut().enumerate() {
                    for (sum, column) in sums.iter_mut().zip(&joint) {
                        *sum += column[row][lane];
                    }
                }
            }
        }
    }

    /// Subtracts the gradient of the powers at their prices, and of the limits at their multipliers.
    #[inline(always)]
    pub fn pull<S: Simd>(
        &self,
        simd: S,
        prices: &[Complex],
        aim: Option<Aim>,
        pull: &mut [Vector],
    ) {
        let (mut by_angle, mut by_voltage) = ([zero(simd); 2], [zero(simd); 2]);
        for (end, limit) in self.limits.iter().enumerate() {
            let price = self.price(simd, end, prices, limit.dual(simd) + limit.shift(simd, aim));
            let [angle, near, far] = self.slopes(simd, end);
            by_angle[end] += price.dot(angle);
            by_angle[1 - end] -= price.dot(angle);
            by_voltage[end] += price.dot(near);
            by_voltage[1 - end] += price.dot(far);
        }
        for Turns { slope, limit, .. } in &self.turns {
            let force = (limit.dual(simd) + limit.shift(simd, aim)) * slope.load(simd);
            by_angle[0] += force;
            by_angle[1] -= force;
        }
        for (end, buses) in self.branches.buses.iter().enumerate() {
            for (lane, &bus) in buses.iter().enumerate() {
                let pull = &mut pull[bus as usize];
                pull[ANGLE] -= by_angle[end][lane];
                pull[VOLTAGE] -= by_voltage[end][lane];
            }
        }
    }

    #[inline(always)]
    pub fn respond<S: Simd>(&mut self, direction: &[Vector], aim: Aim, tally: &mut Tally<S>) {
        let (simd, [first, second]) = (tally.simd, &self.branches.buses);
        let turn = gather(simd, first, |bus| direction[bus][ANGLE])
            - gather(simd, second, |bus| direction[bus][ANGLE]);
        let rises = [
            gather(simd, first, |bus| direction[bus][VOLTAGE]),
            gather(simd, second, |bus| direction[bus][VOLTAGE]),
        ];
        for (end, turn) in [turn, -turn].into_iter().enumerate() {
            let [angle, near, far] = self.limit_slopes(simd, end);
            let change = angle * turn + near * rises[end] + far * rises[1 - end];
            self.limits[end].respond(change, aim, tally);
        }
        for Turns { slope, limit, .. } in &mut self.turns {
            limit.respond(slope.load(simd) * turn, aim, tally);
        }
        tally.restrict(turn * self.live.load(simd) * MOST_ANGLE_STEP.recip());
    }

    #[inline(always)]
    pub fn advance<S: Simd>(&mut self, simd: S, step: Step, least: f64) {
        for limit in &mut self.limits {
            limit.advance(simd, step);
            limit.loosen(simd, least);
        }
        for turns in &mut self.turns {
            turns.limit.advance(simd, step);
            turns.limit.loosen(simd, least);
        }
    }

    /// Each branch's part in the damping, as a price. It goes mostly to those that bend the wrong
    /// way, so that one such pocket doesn't hold back the rest of a large grid.
    #[inline(always)]
    fn concavity<S: Simd>(&self, simd: S, prices: &[Complex]) -> F64<S> {
        let (mut size, mut bend) = (zero(simd), zero(simd));
        for (end, limit) in self.limits.iter().enumerate() {
            let price = self.price(simd, end, prices, limit.dual(simd));
            size += (price.re.abs() + price.im.abs()) * 0.5;
            bend += price.dot(self.across[end].load(simd));
        }
        let admittance = self.branches.across[0].load(simd);
        // A spare branch has none.
        let admittance = admittance.re.abs() + admittance.im.abs() + 1e-9;
        size * EVEN_WEIGHT + bend.max(0.0) / admittance * CONCAVE_WEIGHT
    }

    /// One end's second derivatives, in the order of an upper triangle's rows.
    #[inline(always)]
    fn curvature<S: Simd>(
        &self,
        simd: S,
        end: usize,
        prices: &[Complex],
        damping: F64<S>,
    ) -> [F64<S>; 6] {
        let (branches, live, limit) = (self.branches, self.live.load(simd), &self.limits[end]);
        let (slopes, rises) = (self.slopes(simd, end), self.limit_slopes(simd, end));
        let price = self.price(simd, end, prices, limit.dual(simd));
        let (near, far) = (
            self.reciprocals[end].load(simd),
            self.reciprocals[1 - end].load(simd),
        );
        let (value, turned) = (price.dot(self.across[end].load(simd)), price.dot(slopes[0]));
        let admittance = branches.across[end].load(simd);
        let damping = (admittance.re.abs() + admittance.im.abs()) * live * damping;
        let mut curvature = [
            damping - value,
            turned * near,
            turned * far,
            price.dot(branches.own[end].load(simd)) * live * 2.0 + damping,
            value * near * far - damping,
            damping,
        ];
        let bends = self.weights[end].load(simd) * limit.dual(simd);
        let weight = limit.compliance(simd).recip();
        let pairs = [(0, 0), (0, 1), (0, 2), (1, 1), (1, 2), (2, 2)];
        for (entry, (i, j)) in curvature.iter_mut().zip(pairs) {
            *entry += weighted(slopes[i], bends).dot(slopes[j]) + weight * rises[i] * rises[j];
        }
        curvature
    }

    #[inline(always)]
    fn slopes<S: Simd>(&self, simd: S, end: usize) -> [C64<S>; 3] {
        let (power, across) = (self.power[end].load(simd), self.across[end].load(simd));
        [
            C64::new(-across.im, across.re),
            (power * 2.0 - across) * self.reciprocals[end].load(simd),
            across * self.reciprocals[1 - end].load(simd),
        ]
    }

    #[inline(always)]
    fn limit_slopes<S: Simd>(&self, simd: S, end: usize) -> [F64<S>; 3] {
        let (loading, [angle, near, far]) = (self.loading(simd, end), self.slopes(simd, end));
        [loading.dot(angle), loading.dot(near), loading.dot(far)]
    }

    /// To first order, a limit with this multiplier only adds to the price of the power.
    #[inline(always)]
    fn price<S: Simd>(&self, simd: S, end: usize, prices: &[Complex], dual: F64<S>) -> C64<S> {
        let price =
            gather_pairs(simd, &self.branches.buses[end], prices) + self.loading(simd, end) * dual;
        match &self.tolls {
            Some(tolls) => price + tolls[end].load(simd),
            None => price,
        }
    }

    #[inline(always)]
    fn loading<S: Simd>(&self, simd: S, end: usize) -> C64<S> {
        weighted(self.shifted(simd, end), self.weights[end].load(simd))
    }
}

#[inline(always)]
fn weighted<S: Simd>(power: C64<S>, weights: C64<S>) -> C64<S> {
    C64::new(power.re * weights.re, power.im * weights.im)
}

/// Adds curvature in the angle and the voltage, and slopes in them, to the lower triangles.
#[inline(always)]
fn add_diagonal<S: Simd>(
    blocks: &mut [Block],
    buses: &Places,
    [aa, av, vv]: [F64<S>; 3],
    [angle, voltage]: [C64<S>; 2],
) {
    for (lane, &bus) in buses.iter().enumerate() {
        let block = &mut blocks[bus as usize].0;
        block[ANGLE][ANGLE] += aa[lane];
        block[VOLTAGE][ANGLE] += av[lane];
        block[VOLTAGE][VOLTAGE] += vv[lane];
        block[PRICE][ANGLE] += angle.re[lane];
        block[PRICE][VOLTAGE] += voltage.re[lane];
        block[PRICE + 1][ANGLE] += angle.im[lane];
        block[PRICE + 1][VOLTAGE] += voltage.im[lane];
    }
}
