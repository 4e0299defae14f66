//! Which limits bind in the lanes of the last trace, and what they cost.

use grid::Limit;
use grid::lanes::{F32, F32s, Simd, prelude::*};

use crate::algebra::splat;
use crate::limits::{Limits, Price, VOLTAGE_SLACK};
use crate::model::Model;
use crate::{Multiplier, Prices, Tracer};

/// What is worth keeping of a solve's limits. Each is named by a number: twice the member for a
/// floor, one more for a ceiling, and −1 less the branch for a current.
#[derive(Default)]
pub struct Binding {
    /// The limit with the least slack, and that slack. It is infinite if all are far off.
    tightest: F32s,
    least_slack: F32s,
    priced: Vec<Priced>,
}

/// A limit with a multiplier in some lane.
struct Priced {
    names: F32s,
    prices: F32s,
    /// What one unit of its slack is worth to the goal, for each unit of price.
    worth: f32,
}

impl Binding {
    #[inline(always)]
    pub fn record<S: Simd>(&mut self, simd: S, model: &Model, limits: &Limits) {
        self.least_slack = F32s::splat(f32::INFINITY);
        self.priced.clear();
        for voltage in &limits.voltages {
            let (section, [low, high]) = (&model.sections[voltage.section], &voltage.members);
            let names = (voltage.side.load(simd).simd_gt(0.0))
                .select(high.load(simd).mul_add(2.0, 1.0), low.load(simd) * 2.0);
            let scale = section.strength / section.ratio;
            self.add(names, &voltage.price, scale, VOLTAGE_SLACK);
        }
        for current in &limits.currents {
            let names = splat(simd, -1.0) - current.line.load(simd);
            let scale = model.current_limit(current.place).1 / 2.0;
            self.add(names, &current.price, scale, 1.0);
        }
    }

    #[inline(always)]
    fn add<S: Simd>(&mut self, names: F32<S>, price: &Price, scale: f32, worth: f32) {
        let simd = names.simd;
        let (slack, least) = (price.slack.load(simd), self.least_slack.load(simd));
        self.tightest
            .store(slack.simd_lt(least).select(names, self.tightest.load(simd)));
        self.least_slack.store(slack.min(least));
        let prices = (price.multiplier.load(simd) * scale).max(0.0);
        if prices.simd_gt(0.0).any_true() {
            self.priced.push(Priced {
                names: names.into(),
                prices: prices.into(),
                worth,
            });
        }
    }
}

fn limit(model: &Model, name: f32) -> Limit {
    let number = name.abs() as usize;
    match (name < 0.0, number % 2) {
        (true, _) => Limit::Current(number - 1),
        (false, 0) => Limit::LowVoltage(model.buses[number / 2]),
        (false, _) => Limit::HighVoltage(model.buses[number / 2]),
    }
}

impl Tracer<'_> {
    /// The limit with the least slack in a lane of the last trace, unless all are far off.
    pub fn tightest(&self, lane: usize) -> Option<Limit> {
        let follower = self.lanes[lane].followed.then_some(&self.follower);
        let bindings = std::iter::once(&self.leader).chain(follower);
        bindings
            .map(|solved| &solved.binding)
            .filter(|binding| binding.least_slack.0[lane] < f32::INFINITY)
            .min_by(|a, b| a.least_slack.0[lane].total_cmp(&b.least_slack.0[lane]))
            .map(|binding| limit(self.search.model, binding.tightest.0[lane]))
    }

    /// The prices that hold a lane of the last trace where it is.
    pub fn prices(&self, lane: usize) -> Prices {
        let priced = &self.leader.binding.priced;
        // A positive number's bits are in its order, and integers sort fastest.
        let key = |(place, priced): (usize, &Priced)| {
            u64::from((priced.prices.0[lane] * priced.worth).to_bits()) << 32 | place as u64
        };
        let mut keys: Vec<u64> = priced.iter().enumerate().map(key).collect();
        keys.retain(|key| key >> 32 != 0);
        keys.sort_unstable();
        let multiplier = |&key: &u64| {
            let priced = &priced[key as u32 as usize];
            Multiplier {
                limit: limit(self.search.model, priced.names.0[lane]),
                price: priced.prices.0[lane].into(),
            }
        };
        let price = self.interface_price.lane(lane);
        Prices {
            end: self.lanes[lane].leading_end,
            direction: [(-price.re).into(), (-price.im).into()],
            limits: keys.iter().rev().map(multiplier).collect(),
        }
    }
}
