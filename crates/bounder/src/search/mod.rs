//! Turns short hints into a full set of prices. Safety doesn't depend on anything here.
//!
//! The bound is tight when the hint's own state maximises the sum. So a few sweeps find that
//! state, and a few more find the prices that make it stationary: those of the drops add up
//! towards the interface, as currents do, and those of power follow outwards, as voltages do.

pub mod aims;
pub mod care;
pub mod closing;
mod idle;
pub mod refine;
mod state;
mod steps;
mod tied;

use std::iter::zip;

use grid::cache::{ahead, behind};
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use grid::{Limit, narrow};

use super::bound::outskirts::Outskirts;
use super::bound::prices::Prices;
use super::bound::sum::Sum;
use super::bound::terms::{Above, Terms};
use super::network::cycles::Loops;
use super::network::laterals::Place;
use super::network::{End, Line, Lines, Part};
use super::polygon::Curve;
use super::{Hinted, LANES, Problem, of_lane};
use state::{State, gather};
use tied::Tied;

/// Rounds towards the state's own prices, before those that allow for the ceilings.
const TANGENT_ROUNDS: usize = 2;
/// The responses' slopes feed back on the prices, which then need so many more.
const SLOPE_ROUNDS: usize = 4;

/// What the first pass finds, with one hint in each lane.
pub struct Found {
    pub curves: [[Curve; 2]; LANES],
    /// About what the ceilings add to each bound, and about each hint's exchange.
    pub slacks: F32s,
    pub exchanges: C32s,
}

/// Working space, with one hint in each lane.
#[derive(Clone, Debug)]
pub struct Search {
    pub prices: Prices,
    pub state: State,
    outskirts: Outskirts,
    /// By device.
    pub outputs: Vec<C32s>,
    /// By bus: the price of its squared voltage's limit, which is negative at the lower one.
    pub voltage_prices: Vec<F32s>,
    /// By bus: what the last round's losses and limits add to that.
    sources: Vec<F32s>,
    /// The price of each loop.
    loops: Vec<F32s>,
    /// Empty unless the problem has slopes.
    tied: Vec<Tied>,
}

impl Search {
    pub fn new(lines: &Lines) -> Self {
        Self {
            prices: Prices::new(lines),
            state: State::new(lines),
            outskirts: Outskirts::new(&lines.laterals),
            outputs: vec![C32s::ZERO; lines.ranges.len()],
            voltage_prices: vec![F32s::ZERO; lines.buses.len()],
            sources: vec![F32s::ZERO; lines.buses.len()],
            loops: vec![F32s::ZERO; lines.loops.len()],
            tied: Vec::new(),
        }
    }

    /// The first pass, for up to sixteen hints. Its rounds visit only the trunk.
    #[inline(always)]
    pub fn run<S: Simd>(&mut self, simd: S, problem: &Problem, hints: &[Hinted]) -> Found {
        let (lines, trunk) = (problem.lines, problem.lines.trunk());
        self.start(simd, (problem, trunk), hints);
        let exchanges = self.state.exchanges(simd, lines, &self.prices.flows);
        let mut hinted_price = C32::zero(simd);
        let by_tangents = TANGENT_ROUNDS + SLOPE_ROUNDS * usize::from(!self.tied.is_empty());
        for round in 0..by_tangents + 2 {
            // Ceilings shift the prices that devices see, which would move them off the hint's
            // outputs. Any direction gives a valid bound, so turn it to cancel the mean shift.
            if round >= by_tangents {
                let mean = self.mean_price(simd, problem);
                if round > by_tangents {
                    self.prices.power[0].accumulate(hinted_price - mean);
                }
                hinted_price = mean;
            }
            // The loops' prices settle at once, so every other round is enough for them.
            let loops = (lines.is_thorough || round % 2 == 1).then_some(&problem.loops);
            self.reprice(simd, (problem, trunk), loops, round >= by_tangents);
        }

        self.price_slopes_in_laterals(problem);
        // From here on the sources hold what the sum has on each w.
        for bus in trunk.buses() {
            self.sources[bus] = F32s::ZERO;
        }
        let mut sum = Sum::new(simd);
        let into = (&mut sum, &mut self.sources[..]);
        let state = (&self.outputs[..], &self.state.squares[..]);
        let slacks = (self.outskirts).add_to(into, (problem, &self.prices.power), state);
        let (curves, own) = problem.curves(trunk, &self.prices, (sum, &mut self.sources));

        Found {
            curves,
            slacks: (slacks + own).into(),
            exchanges,
        }
    }

    /// Finds the hints' state in a part of the network, and starts the prices from their directions and limits.
    #[inline(always)]
    pub fn start<S: Simd>(&mut self, simd: S, (problem, part): (&Problem, Part), hints: &[Hinted]) {
        // A hint doesn't say what the responses gave.
        let (devices, responses) = self.outputs.split_at_mut(problem.period.plan.len());
        gather(simd, hints, devices);
        responses.fill(C32s::ZERO);
        let flows = &mut self.prices.flows;
        (self.state).find(simd, (problem, part), (hints, &self.outputs), flows);
        self.start_responses(simd, (problem, part), hints);

        self.prices.clear(problem.lines);
        self.outskirts.clear();
        self.loops.fill(F32s::ZERO);
        for bus in part.buses() {
            (
                self.voltage_prices[bus],
                self.sources[bus],
                self.prices.drops[bus],
            ) = Default::default();
        }
        for (lane, (hint, _)) in hints.iter().enumerate() {
            for &(limit, price) in &hint.prices {
                self.enter((problem, part), lane, limit, price);
            }
        }
        for lane in 0..LANES {
            self.prices.power[0].set_lane(lane, -narrow(of_lane(hints, lane).0.unit()));
        }
    }

    /// Enters the price of a limit, unless the network doesn't have it.
    #[inline(always)]
    fn enter(&mut self, (problem, part): (&Problem, Part), lane: usize, limit: Limit, price: f32) {
        let lines = problem.lines;
        let (bus, prices) = match limit {
            Limit::HighVoltage(bus) if bus < lines.buses.len() => {
                (bus, [price * lines.buses[bus].scale, 0.0])
            }
            Limit::LowVoltage(bus) if bus < lines.buses.len() => {
                (bus, [-price * lines.buses[bus].scale, 0.0])
            }
            Limit::Current(branch) if branch < lines.ends.len() => {
                let ends @ [End { line, .. }, _] = &lines.ends[branch];
                if let Some(line) = part.lines.get(*line) {
                    let flow = self.prices.flows[line.slot].lane(lane);
                    let loading = |end: &End| {
                        (end.power.conj() * flow).re + end.current * flow.norm_sqr() + end.voltage
                    };
                    let end = &ends[usize::from(loading(&ends[1]) > loading(&ends[0]))];
                    return self.prices.price_limit(lane, end, price);
                }
                // The tangent will leave about this much on w, which the drops can carry in advance.
                let (bus, price) = (lines.lines[*line].child, price * ends[0].current);
                let square = self.state.squares[lines.laterals.places[bus].root].0[lane];
                (
                    bus,
                    [
                        -price * problem.flows.ceilings[*line].current.powi(2) / square,
                        price,
                    ],
                )
            }
            _ => return,
        };
        let Place { root, cell, index } = lines.laterals.places[bus];
        if cell > 0 && part.lines.len() < lines.lines.len() {
            self.outskirts.price(index, lane, prices);
            self.voltage_prices[root].0[lane] += prices[0];
        } else {
            self.voltage_prices[bus].0[lane] += prices[0];
        }
    }

    /// One round towards stationary prices, with tangents alone unless it `is_capped`. Without `loops`, the chords keep their prices.
    #[inline(always)]
    pub fn reprice<S: Simd>(
        &mut self,
        simd: S,
        (problem, part): (&Problem, Part),
        loops: Option<&Loops>,
        is_capped: bool,
    ) {
        self.price_slopes(simd, problem);
        let (lines, prices, sources) = (problem.lines, &mut self.prices, &mut self.sources[..]);
        let (drops, own) = (&mut prices.drops[..], &self.voltage_prices[..]);
        for line in part.chords {
            let drop = drops[line.slot].load(simd);
            sources[line.child].accumulate(-drop);
            sources[line.parent].accumulate(drop);
        }
        for line in part.tree.iter().rev().map(behind).filter(|it| !it.is_held) {
            let drop =
                behind(&sources[line.child]).load(simd) + behind(&own[line.child]).load(simd);
            behind(&mut drops[line.child]).store(drop);
            sources[line.parent].accumulate(drop);
        }

        let capped = is_capped.then_some(problem);

        if let Some(loops) = loops.filter(|_| !part.chords.is_empty()) {
            // Each chord's price of power must agree with the tree's.
            follow(
                simd,
                (prices, sources),
                (&part.lines[..lines.core_lines], part.chords.len()),
                capped,
            );
            for (index, (excess, line)) in zip(&mut self.state.core.drops, part.chords).enumerate()
            {
                let own = terms(simd, prices, (index, line), capped).power;
                excess.store((prices.power[line.child].load(simd) - own) * 0.5);
            }
            self.state.core.close(
                simd,
                lines,
                #[inline(always)]
                |index, change| {
                    prices.drops[lines.lines[index].slot].accumulate(change.re);
                    if let Some(price) = self.loops.get_mut(index) {
                        price.accumulate(change.im);
                    }
                },
            );
            prices.price_loops(simd, loops, &loops.prices(simd, &self.loops));
        }

        follow(
            simd,
            (prices, sources),
            (part.lines, part.chords.len()),
            capped,
        );
        for chord @ (_, line) in part.chords.iter().enumerate() {
            sources[line.child].accumulate(-terms(simd, prices, chord, capped).voltage);
        }
    }

    /// The mean price in the trunk, by the size of each bus's devices.
    #[inline(always)]
    fn mean_price<S: Simd>(&self, simd: S, problem: &Problem) -> C32<S> {
        let (mut sum, mut size) = (C32::zero(simd), f32::MIN_POSITIVE);
        for bus in problem.lines.trunk().buses() {
            sum += self.prices.power[bus].load(simd) * problem.sizes[bus];
            size += problem.sizes[bus];
        }
        sum * F32::splat(simd, size.recip())
    }
}

/// Carries the price of power outwards along some lines, after their chords.
#[inline(always)]
fn follow<S: Simd>(
    simd: S,
    (prices, sources): (&mut Prices, &mut [F32s]),
    (lines, chords): (&[Line], usize),
    capped: Option<&Problem>,
) {
    for own @ (_, line) in lines.iter().map(ahead).enumerate().skip(chords) {
        let terms = terms(simd, prices, own, capped);
        ahead(&mut prices.power[line.child]).store(terms.power);
        sources[line.child].store(-terms.voltage);
    }
}

/// A line's terms, with a problem's ceilings or with tangents alone.
#[inline(always)]
pub fn terms<S: Simd>(
    simd: S,
    prices: &Prices,
    (index, line): (usize, &Line),
    capped: Option<&Problem>,
) -> Terms<S> {
    let priced = prices.of_line(simd, index, line);
    match capped {
        Some(problem) => priced.terms(line, prices.above(problem, index)),
        None => priced.terms(line, Above::Tangent),
    }
}
