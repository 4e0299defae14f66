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
        let bus = model.buses[self.member.0[lane] as usize];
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
        let (voltages, currents) = (limits.voltages.all(), limits.currents.all());
        let voltage_price = |(place, voltage): (usize, &Voltage)| {
            let section = &model.sections[place];
            voltage.price.multiplier.0[lane] * section.strength / section.ratio
        };
        let current_price = |(place, current): (usize, &Current)| {
            current.price.multiplier.0[lane] * model.current_limit(place).1 / 2.0
        };
        // What a unit of each limit's slack is worth to the goal.
        let worths = limits
            .voltages
            .iter()
            .map(|it| voltage_price(it) * VOLTAGE_SLACK);
        let worths = worths.chain(limits.currents.iter().map(current_price));
        let least = LEAST_WORTH * self.lanes[lane].size();
        let (mut keys, mut count) = (vec![0; voltages.len() + currents.len()], 0);
        worths.enumerate().for_each(|(index, worth)| {
            // A positive number's bits are in its order, and integers sort fastest.
            keys[count] = u64::from(!worth.to_bits()) << 32 | index as u64;
            count += usize::from(worth > least);
        });
        keys[..count].sort_unstable();
        let multiplier = |&key: &u64| {
            let (index, worth) = (key as u32 as usize, f32::from_bits(!(key >> 32) as u32));
            let (limit, price, slack) = match voltages.get(index) {
                Some(voltage) => (
                    voltage.limit(model, lane),
                    worth / VOLTAGE_SLACK,
                    voltage.price.slack,
                ),
                None => {
                    let current = &currents[index - voltages.len()];
                    (
                        current.limit(lane),
                        worth * model.stretch(current.line.0[lane]),
                        current.price.slack,
                    )
                }
            };
            Multiplier {
                limit,
                price: price.into(),
                slack: slack.0[lane].into(),
            }
        };
        let price = self.interface_price.lane(lane);
        Prices {
            end: self.lanes[lane].leading_end,
            direction: [(-price.re).into(), (-price.im).into()],
            limits: keys[..count].iter().map(multiplier).collect(),
        }
    }
}
