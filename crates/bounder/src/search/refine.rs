//! Fits the prices and the ceilings' slopes to each other. Safety doesn't depend on anything here.
//!
//! A hint's prices are best for the true network. Where losses are heavy, the ceilings change the
//! problem enough that other prices are better. So this takes primal and dual steps on that problem:
//! devices move along their prices, a line loses what its ceiling allows wherever that helps, and
//! the price of each limit follows its excess. The laterals keep their ceilings, and the hint's prices of current.

use std::iter::zip;

use certificate::exact::{self, along, conj_over, fused};
use grid::cache::{ahead, prefetch_one};
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::care::Care;
use super::idle::Idle;
use super::steps::{DEVICE_PACE, Steps};
use super::{Search, terms};
use crate::bound::sum::Sum;
use crate::ceilings::envelope::{Cap, Envelope};
use crate::ceilings::totals::Totals;
use crate::network::Lines;
use crate::network::cycles::Loops;
use crate::polygon::Curve;
use crate::{Hinted, LANES, Problem};

/// The rounds between two bounds. After fewer, the prices are often no better than at the start.
const ROUNDS: usize = 6;
/// The caps cost most to move, and matter least, so they move only after this many rounds of a stage.
/// A patient pass moves them half as far, and at the start of a stage too.
const CAP_ROUNDS: usize = 3;
/// A cap's centre and the totals' prices first move by these shares of their way, and then by less.
const CAP_STRIDE: f32 = 0.04;
const TOTAL_STRIDE: f32 = 0.06;
const DECAY: f32 = 0.95;
/// Power is dearer within the network than at the interface, and so are its losses.
const FIRST_TOTAL_PRICE: f32 = 1.1;
const DEVICES_AHEAD: usize = 8;

/// Working space, with one direction in each lane.
#[derive(Clone, Debug)]
pub struct Refiner {
    care: Care,
    idle: Idle,
    steps: Steps,
    direction: C32s,
    round: usize,
    decay: f32,
    /// By bus, for the bound.
    voltages: Vec<F32s>,
    /// By line of the trunk: the price of its greatest l, and how much more l it has than its flow explains.
    current_prices: Vec<F32s>,
    excesses: Vec<F32s>,
    /// For each hanging line of the trunk, its corners, and the blend of those that its cap touches.
    envelopes: Vec<Envelope>,
    touched: Vec<C32s>,
    total_prices: C32s,
}

impl Refiner {
    pub fn new(lines: &Lines, care: Care) -> Self {
        Self {
            care,
            idle: Idle::new(lines),
            steps: Steps::new(lines),
            direction: C32s::ZERO,
            round: 0,
            decay: 1.0,
            voltages: vec![F32s::ZERO; lines.buses.len()],
            current_prices: vec![F32s::ZERO; lines.trunk_lines],
            excesses: vec![F32s::ZERO; lines.trunk_lines],
            envelopes: vec![Envelope::default(); lines.trunk_lines - lines.core_lines],
            touched: vec![C32s::ZERO; lines.trunk_lines - lines.core_lines],
            total_prices: C32s::ZERO,
        }
    }

    /// Takes some more rounds, and proves the bounds from their prices.
    #[inline(always)]
    pub fn advance<S: Simd>(
        &mut self,
        simd: S,
        search: &mut Search,
        (problem, totals, loops): (&Problem, &Totals, &Loops),
    ) -> [[Curve; 2]; LANES] {
        for _ in 0..ROUNDS {
            if self.round > 0 {
                search.move_slopes(simd, problem);
                self.move_devices(simd, search, problem);
                self.move_limits(simd, search, problem);
                self.move_totals(simd, search, (problem, totals), TOTAL_STRIDE * self.decay);
                let (is_due, stride) = match self.care {
                    Care::Usual => (self.round % ROUNDS == CAP_ROUNDS, CAP_STRIDE),
                    Care::Patient => (self.round.is_multiple_of(CAP_ROUNDS), 0.5 * CAP_STRIDE),
                };
                if is_due {
                    self.move_caps(simd, search, problem.lines, stride * self.decay);
                }
                self.decay *= DECAY;
            }
            self.round += 1;
            let priced = (totals, self.total_prices.load(simd));
            (search.prices).price_currents(problem, &self.current_prices, priced);
            self.reprice(simd, search, problem, loops);
        }
        self.voltages.fill(F32s::ZERO);
        let into = (Sum::new(simd), &mut self.voltages[..]);
        problem
            .curves(problem.lines.whole(), &search.prices, into)
            .0
    }

    /// Aims at the directions of up to sixteen hints.
    #[inline(always)]
    pub fn start<S: Simd>(
        &mut self,
        simd: S,
        search: &mut Search,
        problem: &Problem,
        hints: &[Hinted],
    ) {
        search.start(simd, (problem, problem.lines.whole()), hints);
        search.part_slopes(simd, problem);
        self.idle.start(simd, problem.lines, search);
        (self.round, self.decay) = (0, 1.0);
        let (lines, prices) = (problem.lines, &mut search.prices);
        for (line, price) in self.current_prices.iter_mut().enumerate() {
            price.store(prices.of_current(simd, line));
        }
        self.excesses.fill(F32s::ZERO);
        self.steps.measure(problem);
        let direction = -prices.power[0].load(simd);
        self.direction.store(direction);
        (self.total_prices)
            .store(C32::new(direction.re.max(0.0), direction.im.max(0.0)) * FIRST_TOTAL_PRICE);

        lines.fit_envelopes(simd, &problem.flows, &mut self.envelopes);

        let cap = |envelope: &Envelope| Cap {
            centre: C32s::splat(envelope.middle()),
            ..Cap::default()
        };
        prices.caps.extend(self.envelopes.iter().map(cap));
        self.move_caps(simd, search, lines, 0.0);
    }

    /// The feed's losses become a curvature, so the interface's price makes up for their tangent.
    #[inline(always)]
    fn reprice<S: Simd>(&mut self, simd: S, search: &mut Search, problem: &Problem, loops: &Loops) {
        let (lines, prices) = (problem.lines, &mut search.prices);
        if let Some(feed) = lines.feed {
            let losses = terms(simd, prices, (feed, &lines.lines[feed]), None)
                .losses
                .max(0.0);
            let slope = prices.flows[lines.lines[feed].slot].load(simd) * (losses * 2.0);
            prices.power[0].store(slope - self.direction.load(simd));
        }
        // The first round finds what the idle lines add, and a bound needs their prices.
        let is_whole = self.round == 1 || self.round.is_multiple_of(ROUNDS);
        match is_whole {
            true => self.idle.unfold(simd, &mut search.voltage_prices),
            false => self.idle.stand_in(simd, search),
        }
        let part = if is_whole {
            lines.whole()
        } else {
            lines.busy()
        };
        search.reprice(simd, (problem, part), Some(loops), true);
        if is_whole {
            self.idle.fold(simd, lines, search);
        }
    }

    /// Moves each device along its price, and the state after them.
    #[inline(always)]
    fn move_devices<S: Simd>(&mut self, simd: S, search: &mut Search, problem: &Problem) {
        let (
            lines,
            Search {
                prices,
                state,
                outputs,
                ..
            },
        ) = (problem.lines, search);
        let (powers, currents) = (&mut state.powers[..], &mut prices.flows[..]);
        let (outputs, prices) = (&mut outputs[..], &prices.power[..]);

        for (index, range) in problem.ranges.iter().enumerate() {
            if let Some(later) = problem.ranges.get(index + DEVICES_AHEAD).map(ahead) {
                prefetch_one(prices, later.bus);
                prefetch_one(powers, later.bus);
                prefetch_one(outputs, later.device);
            }
            let (price, before) = (
                prices[range.bus].load(simd),
                outputs[range.device].load(simd),
            );
            let moved = range.nearest(before + price * (range.size * DEVICE_PACE));
            outputs[range.device].store(moved);
            powers[range.bus].accumulate(moved - before);
        }
        for bus in lines.busy().buses() {
            ahead(&mut currents[bus]).store(conj_over(
                ahead(&powers[bus]).load(simd),
                ahead(&state.voltages[bus]).load(simd),
            ));
        }
        for (line, excess) in zip(&lines.lines, &self.excesses).skip(lines.core_lines) {
            let lost = C32::splat(simd, -line.impedance) * excess.load(simd);
            currents[line.parent]
                .accumulate(conj_over(lost, state.voltages[line.parent].load(simd)));
        }
        state.round(simd, (lines, lines.busy()), currents, true);
    }

    /// Moves the price of each limit by its excess.
    #[inline(always)]
    fn move_limits<S: Simd>(&mut self, simd: S, search: &mut Search, problem: &Problem) {
        let (lines, prices, state) = (problem.lines, &search.prices, &mut search.state);
        let zero = F32::splat(simd, 0.0);
        self.steps.share(
            simd,
            problem,
            (state, &prices.flows),
            (&search.voltage_prices, &self.idle.limits),
        );

        for bus in lines.busy().tree.iter().map(|line| line.child) {
            let (before, price) = (&mut state.squares[bus], &mut search.voltage_prices[bus]);
            let square = exact::square(state.voltages[bus].load(simd));
            let ([least, most], step) =
                (self.idle.limits[bus], self.steps.voltages[bus].load(simd));
            // Looking one round ahead keeps the steps from circling.
            let next = square * 2.0 - before.load(simd);
            let above = fused(next - most, step, price.load(simd)).max(0.0);
            let below = fused(next - least, step, price.load(simd)).min(0.0);
            price.store(above + below);
            before.store(square);
        }
        for (index, line) in lines.trunk().lines.iter().enumerate() {
            let (flow, square) = (
                prices.flows[line.slot].load(simd),
                state.squares[line.child].load(simd),
            );
            let (least, limit) = (
                exact::square(flow) * square,
                problem.flows.ceilings[index].current.powi(2),
            );
            let most = match index.checked_sub(lines.core_lines) {
                Some(hanging) if lines.feed != Some(index) => {
                    prices.caps[hanging].at(flow, square).max(least)
                }
                _ => least,
            };
            // Until its price has used up the gain from its losses, a line loses the most it can.
            let price = self.current_prices[index].load(simd);
            let gain = terms(simd, prices, (index, line), None).losses + price;
            let step = self.steps.of_current(simd, problem, index);
            let [low, high] = [
                fused(least - limit, step, price),
                fused(most - limit, step, price),
            ];
            self.current_prices[index].store(gain.max(low).min(high).max(0.0));
            let excess = (most.min(limit) - least).max(0.0);
            self.excesses[index].store(gain.simd_gt(0.0).select(excess, zero));
        }
    }

    /// Raises the totals' prices while that saves more on the lines' own ceilings than it costs.
    #[inline(always)]
    fn move_totals<S: Simd>(
        &mut self,
        simd: S,
        search: &Search,
        (problem, totals): (&Problem, &Totals),
        stride: f32,
    ) {
        let (lines, prices) = (problem.lines, &search.prices);
        let mut costs = [
            F32::splat(simd, totals.bounds[0] as f32),
            F32::splat(simd, totals.bounds[1] as f32),
        ];
        let mut savings = [F32::splat(simd, 0.0); 2];
        for (index, (line, rows)) in zip(&lines.lines, &totals.rows).enumerate() {
            let (flow, square) = (
                prices.flows[line.slot].load(simd),
                search.state.squares[line.child].load(simd),
            );
            let (own, ceiling) = (exact::square(flow) * square, &problem.flows.ceilings[index]);
            let most = fused(
                along(flow, ceiling.centre * 2.0),
                square,
                F32::splat(simd, ceiling.bound),
            )
            .min(ceiling.current.powi(2));
            let is_capped = terms(simd, prices, (index, line), None).losses.simd_gt(0.0);
            let excess = is_capped.select(most, own) - own;
            for (row, (cost, saving)) in zip(rows, zip(&mut costs, &mut savings)) {
                *cost -= fused(
                    along(flow, row.power) + row.voltage,
                    square,
                    own * row.current,
                );
                *saving = fused(excess, row.current, *saving);
            }
        }
        let prices = [&mut self.total_prices.re, &mut self.total_prices.im];
        for (price, (cost, saving)) in zip(prices, zip(costs, savings)) {
            let push = (saving - cost) / (saving.abs() + cost.abs() + f32::MIN_POSITIVE);
            price.store(fused(push, stride, price.load(simd)).max(0.0));
        }
    }

    /// Tilts each cap, so that it falls at the line's flow.
    #[inline(always)]
    fn move_caps<S: Simd>(&mut self, simd: S, search: &mut Search, lines: &Lines, stride: f32) {
        let prices = &mut search.prices;
        for (hanging, line) in lines.trunk().lines[lines.core_lines..].iter().enumerate() {
            let (cap, square) = (
                &mut prices.caps[hanging],
                search.state.squares[line.child].load(simd),
            );
            if let Some(later) = self.envelopes.get(hanging + 2) {
                later.prefetch();
            }
            if stride > 0.0 {
                let power = prices.flows[line.slot].load(simd) * square;
                cap.centre
                    .accumulate((self.touched[hanging].load(simd) - power) * stride);
            }
            self.touched[hanging].store(self.envelopes[hanging].lower(line, cap, square));
        }
    }
}
