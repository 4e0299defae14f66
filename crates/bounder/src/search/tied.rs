//! Has the state and the prices follow the responses' slopes. Safety doesn't depend on anything here.

use std::iter::zip;

use certificate::exact::along;
use grid::lanes::{C32, C32s, F32s, Simd};
use grid::narrow;

use super::Search;
use crate::network::Part;
use crate::{Hinted, LANES, Problem};

/// Rounds towards what the responses give in the hints' state.
const ROUNDS: usize = 3;

/// One response.
#[derive(Clone, Debug, Default)]
pub struct Tied {
    /// Its bus, or its lateral's root where the rounds visit only the trunk.
    at: usize,
    pace: f32,
    /// What its slope adds to the price of w, and to its output.
    price: F32s,
    given: C32s,
}

impl Search {
    /// Finds the state again, with each response near its value there.
    #[inline(always)]
    pub(super) fn start_responses<S: Simd>(
        &mut self,
        simd: S,
        (problem, part): (&Problem, Part),
        hints: &[Hinted],
    ) {
        self.tied.clear();
        if problem.slopes.is_empty() {
            return;
        }
        let (lines, responses) = (problem.lines, &problem.period.responses);
        self.tied.extend(responses.iter().map(|it| Tied {
            at: match part.lines.len() > lines.trunk_lines {
                true => it.bus,
                false => lines.laterals.places[it.bus].root,
            },
            pace: it.pace() as f32,
            ..Tied::default()
        }));
        for _ in 0..ROUNDS {
            let outputs = &mut self.outputs[problem.period.plan.len()..];
            for ((tied, response), output) in zip(zip(&self.tied, responses.iter()), outputs) {
                for lane in 0..LANES {
                    let voltage = self.state.squares[tied.at].0[lane].sqrt();
                    let (before, own) = (output.lane(lane), narrow(response.at(voltage.into())));
                    output.set_lane(lane, before + (own - before) * tied.pace);
                }
            }
            let flows = &mut self.prices.flows;
            (self.state).find(simd, (problem, part), (hints, &self.outputs), flows);
        }
        for tied in &self.tied {
            self.prices.power[tied.at] = C32s::ZERO;
        }
    }

    /// Call before a round of prices.
    #[inline(always)]
    pub(super) fn price_slopes<S: Simd>(&mut self, simd: S, problem: &Problem) {
        for (tied, response) in zip(&mut self.tied, problem.period.responses.iter()) {
            let (power, before) = (self.prices.power[tied.at].load(simd), tied.price.load(simd));
            let price = before - (along(power, problem.slopes[response.bus]) + before) * tied.pace;
            tied.price.store(price);
            self.sources[tied.at].accumulate(price);
        }
    }

    /// After rounds in the trunk, has the laterals carry those prices out to their buses.
    pub(super) fn price_slopes_in_laterals(&mut self, problem: &Problem) {
        for (tied, response) in zip(&self.tied, problem.period.responses.iter()) {
            let twig = problem.lines.laterals.places[response.bus].index;
            for lane in (0..LANES).filter(|_| tied.at != response.bus) {
                self.outskirts.price(twig, lane, [tied.price.0[lane], 0.0]);
            }
        }
    }

    /// Leaves in each response's output only the part within its box, which the careful pass moves as a device.
    #[inline(always)]
    pub(super) fn part_slopes<S: Simd>(&mut self, simd: S, problem: &Problem) {
        let outputs = &mut self.outputs[problem.period.plan.len()..];
        let tied = zip(&mut self.tied, problem.period.responses.iter());
        for ((tied, response), output) in zip(tied, outputs) {
            let rise = self.state.squares[tied.at].load(simd) - 1.0;
            let given = C32::splat(simd, problem.slopes[response.bus]) * rise;
            tied.given.store(given);
            output.accumulate(-given);
        }
    }

    /// Moves the rest after the voltages.
    #[inline(always)]
    pub(super) fn move_slopes<S: Simd>(&mut self, simd: S, problem: &Problem) {
        for (tied, response) in zip(&mut self.tied, problem.period.responses.iter()) {
            let rise = self.state.squares[tied.at].load(simd) - 1.0;
            let given = C32::splat(simd, problem.slopes[response.bus]) * rise;
            let change = (given - tied.given.load(simd)) * tied.pace;
            tied.given.accumulate(change);
            self.state.powers[tied.at].accumulate(change);
        }
    }
}
