//! Which limits bind in the lanes of the last trace, and what they cost.

use grid::Limit;

use crate::limits::{Current, VOLTAGE_SLACK, Voltage};
use crate::model::Model;
use crate::{Multiplier, Prices, Tracer};

/// A limit has no price to speak of if a unit of its slack is worth less than this share of the
/// region's size. The barrier gives such prices to half of the limits that are watched.
const LEAST_WORTH: f32 = 3e-5;

impl Voltage {
    fn limit(&self, model: &Model, lane: usize) -> Limit {
        let is_high = usize::from(self.side.0[lane] > 0.0);
        let bus = model.buses[self.members[is_high].0[lane] as usize];
        [Limit::LowVoltage(bus), Limit::HighVoltage(bus)][is_high]
    }
}

impl Current {
    fn limit(&self, lane: usize) -> Limit {
        Limit::Current(self.line.0[lane] as usize)
    }
}

impl Tracer<'_> {
    /// The limit with the least slack in a lane of the last trace, unless all are far off.
    pub fn tightest(&self, lane: usize) -> Option<Limit> {
        let (model, mut least, mut tightest) = (self.search.model, f32::INFINITY, None);
        let follower = self.lanes[lane].followed.then_some(&self.follower);
        for solved in std::iter::once(&self.leader).chain(follower) {
            for (_, voltage) in solved.limits.voltages.iter() {
                if voltage.price.slack.0[lane] < least {
                    (least, tightest) = (
                        voltage.price.slack.0[lane],
                        Some(voltage.limit(model, lane)),
                    );
                }
            }
            for (_, current) in solved.limits.currents.iter() {
                if current.price.slack.0[lane] < least {
                    (least, tightest) = (current.price.slack.0[lane], Some(current.limit(lane)));
                }
            }
        }
        tightest
    }

    /// The prices that hold a lane of the last trace where it is.
    pub fn prices(&self, lane: usize) -> Prices {
        let (model, limits) = (self.search.model, &self.leader.limits);
        let voltages = limits.voltages.iter().filter_map(|(section, voltage)| {
            let (section, multiplier) =
                (&model.sections[section], voltage.price.multiplier.0[lane]);
            let price = multiplier * section.strength / section.ratio;
            (price > 0.0).then(|| (price * VOLTAGE_SLACK, voltage.limit(model, lane), price))
        });
        let currents = limits.currents.iter().filter_map(|(place, current)| {
            let price = current.price.multiplier.0[lane] * model.current_limit(place).1 / 2.0;
            (price > 0.0).then(|| (price, current.limit(lane), price))
        });
        let least = LEAST_WORTH * self.lanes[lane].size();
        // Each with what a unit of its slack is worth to the goal.
        let mut priced = Vec::with_capacity(model.sections.len());
        priced.extend(
            voltages
                .chain(currents)
                .filter(|(worth, ..)| *worth > least),
        );
        // A positive number's bits are in its order, and integers sort fastest.
        priced.sort_unstable_by_key(|(worth, ..)| !worth.to_bits());
        let multiplier = |&(_, limit, price): &(f32, Limit, f32)| Multiplier {
            limit,
            price: price.into(),
        };
        let price = self.interface_price.lane(lane);
        Prices {
            end: self.lanes[lane].leading_end,
            direction: [(-price.re).into(), (-price.im).into()],
            limits: priced.iter().map(multiplier).collect(),
        }
    }
}
