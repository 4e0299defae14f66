//! Turns short hints into a full set of prices. Safety doesn't depend on anything here.
//!
//! The bound is tight when the hint's own state maximises the sum. So a few sweeps find that
//! state, and a few more find the prices that make it stationary: those of the drops add up
//! towards the interface, as currents do, and those of power follow outwards, as voltages do.

use std::array::from_fn;

use grid::{Limit, narrow};

use super::lines::{End, Lines};
use super::polygon::Curve;
use super::prices::Prices;
use super::{Hint, Hinted, Problem};
use crate::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

pub const LANES: usize = F32s::LANES;
/// Rounds towards the state, towards its prices, and towards those that allow for the ceilings.
const FLOW_ROUNDS: usize = 3;
const TANGENT_ROUNDS: usize = 2;
const CAPPED_ROUNDS: usize = 2;

/// Working space, with one hint in each lane.
#[derive(Clone, Debug)]
pub struct Search {
    prices: Prices,
    /// What each bus injects.
    powers: Vec<C32s>,
    /// The hints' prices of squared voltages, each with its bus and lane.
    limited: Vec<(usize, usize, f32)>,
    /// By slot: what the last round's losses and limits add to the price of a squared voltage.
    sources: Vec<F32s>,
    /// The price of each loop.
    loops: Vec<F32s>,
    /// The slots of the core's sweep.
    core: Vec<C32s>,
}

impl Search {
    pub fn new(lines: &Lines) -> Self {
        Self {
            prices: Prices::new(lines),
            powers: vec![C32s::ZERO; lines.buses.len()],
            limited: Vec::new(),
            sources: vec![F32s::ZERO; lines.slots()],
            loops: vec![F32s::ZERO; lines.loops.len()],
            core: vec![C32s::ZERO; lines.core.slots],
        }
    }

    /// The bounds from up to sixteen hints, in the first lanes.
    #[inline(always)]
    pub fn run<S: Simd>(
        &mut self,
        simd: S,
        problem: &Problem,
        hints: &[Hinted],
    ) -> [[Curve; 2]; LANES] {
        let hint = |lane: usize| hints[lane.min(hints.len() - 1)].0;
        let ends: [usize; LANES] = from_fn(|lane| hint(lane).end.min(1));
        self.load(simd, problem, hints);
        self.find_state(
            simd,
            problem.lines,
            F32s(ends.map(|end| problem.band[end] as f32)),
        );
        self.prices.clear();
        self.limited.clear();
        for (lane, (hint, _)) in hints.iter().enumerate() {
            self.enter(problem.lines, lane, hint);
        }
        self.prices.drops.fill(F32s::ZERO);
        self.sources.fill(F32s::ZERO);
        self.loops.fill(F32s::ZERO);
        for lane in 0..LANES {
            self.prices.power[0].set_lane(lane, -narrow(hint(lane).unit()));
        }

        for _ in 0..TANGENT_ROUNDS {
            self.reprice::<S, false>(simd, problem);
        }
        let hinted_price = self.mean_price(simd, problem);
        for round in 0..CAPPED_ROUNDS {
            // Ceilings shift the prices that devices see, which would move them off the hint's
            // outputs. Any direction gives a valid bound, so turn it to cancel the mean shift.
            if round > 0 {
                let shift = hinted_price - self.mean_price(simd, problem);
                self.prices.power[0].accumulate(shift);
            }
            self.reprice::<S, true>(simd, problem);
        }
        problem.curves(simd, &self.prices, &mut self.sources)
    }

    #[inline(always)]
    fn load<S: Simd>(&mut self, simd: S, problem: &Problem, hints: &[Hinted]) {
        for (power, &fixed) in self.powers.iter_mut().zip(&problem.period.fixed) {
            *power = C32s::splat(narrow(fixed));
        }
        let count = problem.ranges.len();
        let outputs: [_; LANES] = from_fn(|lane| &hints[lane.min(hints.len() - 1)].1[..count]);
        for (index, range) in problem.ranges.iter().enumerate() {
            let mut lanes = C32s::ZERO;
            for (lane, outputs) in outputs.iter().enumerate() {
                lanes.set_lane(lane, outputs[index]);
            }
            self.powers[range.bus].accumulate(lanes.load(simd));
        }
    }

    /// Leaves each line's `S / w` in the prices' flows, and each bus's voltage in place of its price.
    #[inline(always)]
    fn find_state<S: Simd>(&mut self, simd: S, lines: &Lines, interface: F32s) {
        let Prices {
            power: voltages,
            flows: currents,
            ..
        } = &mut self.prices;
        let (chords, tree) = lines.lines.split_at(lines.loops.len());
        voltages[0] = C32s {
            re: interface,
            im: F32s::ZERO,
        };
        let scale = interface.load(simd).recip();
        for (current, power) in currents.iter_mut().zip(&self.powers) {
            current.store(power.load(simd).conj() * scale);
        }
        currents[voltages.len()..].fill(C32s::ZERO);
        for rounds_left in (0..FLOW_ROUNDS).rev() {
            for line in chords {
                let current = currents[line.slot].load(simd);
                currents[line.child].accumulate(-current);
                currents[line.parent].accumulate(current * line.ratio);
            }
            for line in tree.iter().rev() {
                let current = currents[line.slot].load(simd) * line.ratio;
                currents[line.parent].accumulate(current);
            }
            let mut drops = vec![C32s::ZERO; chords.len()];
            for (drop, path) in drops.iter_mut().zip(&lines.loops) {
                for &(index, sign) in path {
                    let line = &lines.lines[index];
                    drop.accumulate(currents[line.slot].load(simd) * (line.impedance * sign));
                }
            }
            for (line, change) in lines
                .lines
                .iter()
                .zip(close(simd, lines, &drops, &mut self.core))
            {
                currents[line.slot].accumulate(change.load(simd));
            }
            for line in tree {
                let current = currents[line.slot].load(simd);
                let voltage = current.mul_add(line.impedance, voltages[line.parent].load(simd));
                voltages[line.child].store(voltage);
                let next = match rounds_left {
                    0 => current,
                    _ => self.powers[line.child].load(simd),
                };
                currents[line.slot].store((next / voltage).conj());
            }
        }
        for line in chords {
            let flow = currents[line.slot].load(simd) / voltages[line.child].load(simd);
            currents[line.slot].store(flow.conj());
        }
    }

    /// Enters the prices of a hint's limits, ignoring any that the network doesn't have.
    #[inline(always)]
    fn enter(&mut self, lines: &Lines, lane: usize, hint: &Hint) {
        for &(limit, price) in &hint.prices {
            match limit {
                Limit::HighVoltage(bus) | Limit::LowVoltage(bus) if bus < lines.buses.len() => {
                    let sign = if limit == Limit::HighVoltage(bus) {
                        1.0
                    } else {
                        -1.0
                    };
                    self.limited
                        .push((bus, lane, sign * price * lines.buses[bus].scale));
                }
                Limit::Current(branch) if branch < lines.ends.len() => {
                    let ends = &lines.ends[branch];
                    let flow = self.prices.flows[lines.lines[ends[0].line].slot].lane(lane);
                    let loading = |end: &End| {
                        (end.power.conj() * flow).re + end.current * flow.norm_sqr() + end.voltage
                    };
                    let end = &ends[usize::from(loading(&ends[1]) > loading(&ends[0]))];
                    self.prices.price_limit(lane, end, price);
                }
                _ => {}
            }
        }
    }

    /// One round towards stationary prices, with the losses' ceilings or with tangents alone.
    #[inline(always)]
    fn reprice<S: Simd, const CAPPED: bool>(&mut self, simd: S, problem: &Problem) {
        let lines = problem.lines;
        let (buses, chords) = (lines.buses.len(), lines.loops.len());
        std::mem::swap(&mut self.prices.drops, &mut self.sources);
        let drops = &mut self.prices.drops;
        drops[buses..].copy_from_slice(&self.sources[buses..]);
        for &(bus, lane, price) in &self.limited {
            drops[bus].0[lane] += price;
        }
        for line in &lines.lines[..chords] {
            let drop = drops[line.slot].load(simd);
            drops[line.child].accumulate(-drop);
            drops[line.parent].accumulate(drop);
        }
        for line in lines.lines[chords..].iter().rev() {
            let drop = drops[line.slot].load(simd);
            drops[line.parent].accumulate(drop);
        }

        // Each chord's price of power must agree with the tree's.
        self.follow::<S, CAPPED>(simd, problem, lines.core_lines);
        let mut excesses = vec![C32s::ZERO; chords];
        for (index, (excess, line)) in excesses.iter_mut().zip(&lines.lines).enumerate() {
            let ceiling = CAPPED.then_some(&problem.flows.ceilings[index]);
            let own = self.prices.terms(simd, lines, index, ceiling).power;
            excess.store((self.prices.power[line.child].load(simd) - own) * 0.5);
        }
        let changes = close(simd, lines, &excesses, &mut self.core);
        for (line, change) in lines.lines.iter().zip(changes) {
            self.prices.drops[line.slot].accumulate(change.re.load(simd));
        }
        for (price, change) in self.loops.iter_mut().zip(changes) {
            price.accumulate(change.im.load(simd));
        }
        self.prices
            .price_loops(simd, lines, &problem.flows.ceilings, &self.loops);

        self.follow::<S, CAPPED>(simd, problem, lines.lines.len());
        for (index, line) in lines.lines[..chords].iter().enumerate() {
            let ceiling = CAPPED.then_some(&problem.flows.ceilings[index]);
            let terms = self.prices.terms(simd, lines, index, ceiling);
            self.sources[line.child].accumulate(-terms.voltage);
        }
    }

    /// Carries the price of power outwards along the tree, up to a given line.
    #[inline(always)]
    fn follow<S: Simd, const CAPPED: bool>(&mut self, simd: S, problem: &Problem, end: usize) {
        let lines = problem.lines;
        for index in lines.loops.len()..end {
            let (child, ceiling) = (lines.lines[index].child, problem.ceiling(index));
            let terms = self
                .prices
                .terms(simd, lines, index, CAPPED.then_some(&ceiling));
            self.prices.power[child].store(terms.power);
            self.sources[child].store(-terms.voltage);
        }
    }

    /// The mean price at the devices, by their size.
    #[inline(always)]
    fn mean_price<S: Simd>(&self, simd: S, problem: &Problem) -> C32<S> {
        let (mut sum, mut size) = (C32::zero(simd), f32::MIN_POSITIVE);
        for range in &problem.ranges {
            sum += self.prices.power[range.bus].load(simd) * range.size;
            size += range.size;
        }
        sum * F32::splat(simd, size.recip())
    }
}

/// The currents in the core's lines that cancel a given drop round each loop.
#[inline(always)]
fn close<'a, S: Simd>(simd: S, lines: &Lines, drops: &[C32s], slots: &'a mut [C32s]) -> &'a [C32s] {
    slots.fill(C32s::ZERO);
    for (line, drop) in lines.lines.iter().zip(drops) {
        let current = drop.load(simd) * line.impedance.inv();
        slots[line.child].accumulate(current);
        slots[line.parent].accumulate(-current * line.ratio);
    }
    lines.core.solve(simd, slots);
    let currents = &mut slots[lines.core.first_terminal..][..lines.core_lines];
    for ((line, drop), current) in lines.lines.iter().zip(drops).zip(&mut *currents) {
        current.accumulate(-drop.load(simd) * line.impedance.inv());
    }
    currents
}
