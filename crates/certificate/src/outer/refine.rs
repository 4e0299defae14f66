//! Fits the prices and the ceilings' slopes to each other. Safety doesn't depend on anything here.
//!
//! A hint's prices are best for the true network. Where losses are heavy, the ceilings change the
//! problem enough that other prices are better. So this takes primal and dual steps on that problem:
//! devices move along their prices, a line loses what its ceiling allows wherever that helps, and
//! the price of each limit follows its excess.

use std::iter::zip;

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use grid::narrow;

use super::envelope::{Cap, Corners};
use super::lines::Lines;
use super::polygon::Curve;

use super::search::{Search, gathered};
use super::steps::{DEVICE_PACE, Steps};
use super::totals::Totals;
use super::{Hinted, Problem, state};
use crate::exact::{self, along, conj_over, fused};

/// Twenty rounds take 0.2% of the diameter more off the error, and sixty about 0.5%.
const ROUNDS: usize = 12;
/// The caps cost most to move, and matter least, so they move once in this many rounds.
const CAP_ROUNDS: usize = 3;
/// A cap's centre first moves by this share of its way, and then by less.
const FIRST_STRIDE: f32 = 0.12;
const DECAY: f32 = 0.93;
/// It starts at this share of the first pass's centre, which is that of the least w.
const FIRST_CENTRE: f32 = 0.8;
/// Power is dearer within the network than at the interface, and so are its losses.
const FIRST_TOTAL_PRICE: f32 = 1.1;

/// Working space, with one direction in each lane.
#[derive(Clone, Debug)]
pub struct Refiner {
    search: Search,
    steps: Steps,
    direction: C32s,
    outputs: Vec<C32s>,
    voltages: Vec<C32s>,
    /// By bus: its w, the same a round ahead, and its price, which is negative at the lower limit.
    squares: Vec<F32s>,
    ahead: Vec<F32s>,
    voltage_prices: Vec<F32s>,
    /// By line: the price of its greatest l, and how much more l it has than its flow explains.
    current_prices: Vec<F32s>,
    excesses: Vec<F32s>,
    /// For each hanging line, its corners and those that its cap touches, weighed by its w.
    corners: Vec<Corners>,
    touched: Vec<C32s>,
    total_prices: C32s,
}

impl Refiner {
    pub fn new(lines: &Lines) -> Self {
        let (buses, count) = (lines.buses.len(), lines.lines.len());
        let mut search = Search::new(lines);
        search.is_careful = true;
        Self {
            search,
            steps: Steps::new(lines),
            direction: C32s::ZERO,
            outputs: Vec::new(),
            voltages: vec![C32s::ZERO; buses],
            squares: vec![F32s::ZERO; buses],
            ahead: vec![F32s::ZERO; buses],
            voltage_prices: vec![F32s::ZERO; buses],
            current_prices: vec![F32s::ZERO; count],
            excesses: vec![F32s::ZERO; count],
            corners: Vec::new(),
            touched: Vec::new(),
            total_prices: C32s::ZERO,
        }
    }

    /// Bounds near the directions of up to sixteen hints.
    #[inline(always)]
    pub fn run<S: Simd>(
        &mut self,
        simd: S,
        problem: &Problem,
        totals: &Totals,
        hints: &[Hinted],
    ) -> Vec<Curve> {
        self.start(simd, problem, hints);
        let mut stride = FIRST_STRIDE;
        for left in (0..ROUNDS).rev() {
            let prices = &mut self.search.prices;
            let priced = (totals, self.total_prices.load(simd));
            prices.price_currents(problem, &self.current_prices, priced);
            self.reprice(simd, problem);
            if left > 0 {
                self.move_devices(simd, problem);
                self.move_limits(simd, problem);
                self.move_totals(simd, problem, totals, 0.5 * stride);
            }
            if left % CAP_ROUNDS == 2 {
                self.move_caps(simd, problem.lines, stride);
            }
            stride *= DECAY;
        }
        let (curves, _) = problem.curves(simd, &self.search.prices, &mut self.ahead);
        curves[..hints.len()].concat()
    }

    #[inline(always)]
    fn start<S: Simd>(&mut self, simd: S, problem: &Problem, hints: &[Hinted]) {
        let lines = problem.lines;
        self.search.find_state(simd, problem, hints);
        self.voltages.copy_from_slice(&self.search.prices.power);
        for (square, voltage) in zip(&mut self.squares, &self.voltages) {
            square.store(exact::square(voltage.load(simd)));
        }
        self.outputs.clear();
        (self.outputs).extend((0..problem.ranges.len()).map(gathered(hints)));

        self.search.enter_all(lines, hints);
        self.voltage_prices.fill(F32s::ZERO);
        for (bus, lane, price) in self.search.limited.drain(..) {
            self.voltage_prices[bus].0[lane] += price;
        }
        let prices = &mut self.search.prices;
        for (line, price) in self.current_prices.iter_mut().enumerate() {
            price.store(prices.of_current(simd, line));
        }
        self.excesses.fill(F32s::ZERO);
        let direction = -prices.power[0].load(simd);
        self.direction.store(direction);
        (self.total_prices)
            .store(C32::new(direction.re.max(0.0), direction.im.max(0.0)) * FIRST_TOTAL_PRICE);
        self.steps.measure(problem);

        self.corners = lines.corners(simd, &problem.flows);
        self.touched.resize(self.corners.len(), C32s::ZERO);
        prices.caps.resize(self.corners.len(), Cap::default());
        for (cap, ceiling) in zip(
            &mut prices.caps,
            &problem.flows.ceilings[lines.core_lines..],
        ) {
            cap.centre = C32s::splat(ceiling.centre * FIRST_CENTRE);
        }
        self.move_caps(simd, lines, 0.0);
    }

    /// The feed's losses become a curvature, so the interface's price makes up for their tangent.
    #[inline(always)]
    fn reprice<S: Simd>(&mut self, simd: S, problem: &Problem) {
        let (lines, prices) = (problem.lines, &mut self.search.prices);
        if let Some(feed) = lines.feed {
            let losses = prices.terms(simd, lines, feed, None).losses.max(0.0);
            let slope = prices.flows[lines.lines[feed].slot].load(simd) * (losses * 2.0);
            prices.power[0].store(slope - self.direction.load(simd));
        }
        for (source, price) in zip(&mut self.search.sources, &self.voltage_prices) {
            source.accumulate(price.load(simd));
        }
        self.search.reprice::<S, true>(simd, problem);
    }

    /// Moves each device along its price, and the state after them.
    #[inline(always)]
    fn move_devices<S: Simd>(&mut self, simd: S, problem: &Problem) {
        let (lines, Search { prices, core, .. }) = (problem.lines, &mut self.search);
        let currents = &mut prices.flows;
        for (power, &fixed) in zip(&mut *currents, &problem.period.fixed) {
            *power = C32s::splat(narrow(fixed));
        }
        currents[lines.buses.len()..].fill(C32s::ZERO);
        for (output, range) in zip(&mut self.outputs, &problem.ranges) {
            let step = prices.power[range.bus].load(simd) * (range.size * DEVICE_PACE);
            let moved = range.nearest(output.load(simd) + step);
            output.store(moved);
            currents[range.bus].accumulate(moved);
        }
        for (line, excess) in zip(&lines.lines, &self.excesses).skip(lines.core_lines) {
            currents[line.parent].accumulate(C32::splat(simd, -line.impedance) * excess.load(simd));
        }
        for (current, voltage) in zip(&mut *currents, &self.voltages) {
            current.store(conj_over(current.load(simd), voltage.load(simd)));
        }
        state::flow(simd, lines, (&mut self.voltages, currents), None, core);
    }

    /// Moves the price of each limit by its excess.
    #[inline(always)]
    fn move_limits<S: Simd>(&mut self, simd: S, problem: &Problem) {
        let (lines, prices) = (problem.lines, &self.search.prices);
        let zero = F32::splat(simd, 0.0);
        for (index, bus) in lines.buses.iter().enumerate().skip(1) {
            let square = exact::square(self.voltages[index].load(simd));
            // Looking one round ahead keeps the steps from circling.
            let ahead = square * 2.0 - self.squares[index].load(simd);
            let excess = (ahead - bus.squares[1])
                .max(-ahead + bus.squares[0])
                .max(0.0);
            self.steps
                .push(index, excess + self.voltage_prices[index].load(simd).abs());
            self.ahead[index].store(ahead);
            self.squares[index].store(square);
        }
        self.steps
            .share(simd, problem, &prices.flows, &self.squares);
        for (index, bus) in lines.buses.iter().enumerate().skip(1) {
            let (price, step) = (
                self.voltage_prices[index].load(simd),
                self.steps.of_voltage(simd, index),
            );
            let ahead = self.ahead[index].load(simd);
            let above = fused(ahead - bus.squares[1], step, price).max(0.0);
            let below = fused(ahead - bus.squares[0], step, price).min(0.0);
            self.voltage_prices[index].store(above + below);
        }
        for (index, line) in lines.lines.iter().enumerate() {
            let (flow, square) = (
                prices.flows[line.slot].load(simd),
                self.squares[line.child].load(simd),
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
            let gain = prices.terms(simd, lines, index, None).losses + price;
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
    fn move_totals<S: Simd>(&mut self, simd: S, problem: &Problem, totals: &Totals, stride: f32) {
        let (lines, prices) = (problem.lines, &self.search.prices);
        let (mut cost, mut saving) = (C32::splat(simd, narrow(totals.bound)), C32::zero(simd));
        for (index, (line, &centre)) in zip(&lines.lines, &totals.centres).enumerate() {
            let (flow, square) = (
                prices.flows[line.slot].load(simd),
                self.squares[line.child].load(simd),
            );
            let (weight, ceiling) = (
                C32::splat(simd, lines.weight(index)),
                &problem.flows.ceilings[index],
            );
            let own = exact::square(flow) * square;
            cost -= weight * (own - along(flow, centre * 2.0) * square);
            let most = (along(flow, ceiling.centre * 2.0) * square + ceiling.bound)
                .min(ceiling.current.powi(2));
            let is_capped = prices.terms(simd, lines, index, None).losses.simd_gt(0.0);
            saving += weight * (is_capped.select(most, own) - own);
        }
        for (price, cost, saving) in [
            (&mut self.total_prices.re, cost.re, saving.re),
            (&mut self.total_prices.im, cost.im, saving.im),
        ] {
            let push = (saving - cost) / (saving.abs() + cost.abs() + f32::MIN_POSITIVE);
            price.store(fused(push, stride, price.load(simd)).max(0.0));
        }
    }

    /// Tilts each cap, so that it falls at the line's flow.
    #[inline(always)]
    fn move_caps<S: Simd>(&mut self, simd: S, lines: &Lines, stride: f32) {
        let prices = &mut self.search.prices;
        for (hanging, line) in lines.lines[lines.core_lines..].iter().enumerate() {
            let (bus, square) = (
                &lines.buses[line.child],
                self.squares[line.child].load(simd),
            );
            let mut centre = prices.caps[hanging].centre.load(simd);
            if stride > 0.0 {
                let power = prices.flows[line.slot].load(simd) * square;
                centre += (self.touched[hanging].load(simd) - power) * stride;
            }
            let (cap, [low, high]) = self.corners[hanging].cap(line, bus, centre);
            let share = (square - bus.squares[0]) / (bus.squares[1] - bus.squares[0]);
            self.touched[hanging].store(low + (high - low) * share.max(0.0).min(1.0));
            prices.caps[hanging] = cap;
        }
    }
}
