//! Which limits bind in the lanes of the last trace, and what they cost.

use grid::Limit;

use crate::limits::VOLTAGE_SLACK;
use crate::solve::Solved;
use crate::{Multiplier, Prices, Tracer};

/// A limit near a lane's solution.
struct Watched {
    multiplier: Multiplier,
    slack: f32,
    /// What one unit of its slack is worth to the goal.
    worth: f32,
}

impl Tracer<'_> {
    fn watched(&self, lane: usize, solved: &Solved) -> Vec<Watched> {
        let model = self.search.model;
        let voltages = solved.limits.voltages.iter().map(|voltage| {
            let section = &model.sections[voltage.section];
            let bus = |side: usize| model.buses[voltage.members[side].0[lane] as usize];
            let limit = if voltage.side.0[lane] > 0.0 {
                Limit::HighVoltage(bus(1))
            } else {
                Limit::LowVoltage(bus(0))
            };
            let price = voltage.price.multiplier.0[lane] * section.strength / section.ratio;
            let multiplier = Multiplier {
                limit,
                price: price.into(),
            };
            Watched {
                multiplier,
                slack: voltage.price.slack.0[lane],
                worth: price * VOLTAGE_SLACK,
            }
        });
        let currents = solved.limits.currents.iter().map(|current| {
            let limit = Limit::Current(model.lines[current.line.0[lane] as usize].branch);
            let price =
                current.price.multiplier.0[lane] * model.current_limit(current.place).1 / 2.0;
            let multiplier = Multiplier {
                limit,
                price: price.into(),
            };
            Watched {
                multiplier,
                slack: current.price.slack.0[lane],
                worth: price,
            }
        });
        voltages.chain(currents).collect()
    }

    /// The solves that served a lane.
    fn solves(&self, lane: usize) -> impl Iterator<Item = &Solved> {
        std::iter::once(&self.leader).chain(self.lanes[lane].followed.then_some(&self.follower))
    }

    /// The limit with the least slack in a lane of the last trace, unless all are far off.
    pub fn tightest(&self, lane: usize) -> Option<Limit> {
        let watched = self
            .solves(lane)
            .flat_map(|solved| self.watched(lane, solved));
        watched
            .min_by(|a, b| a.slack.total_cmp(&b.slack))
            .map(|watched| watched.multiplier.limit)
    }

    /// The prices that hold a lane of the last trace where it is.
    pub fn prices(&self, lane: usize) -> Prices {
        let mut priced = self.watched(lane, &self.leader);
        priced.retain(|watched| watched.worth > 0.0);
        priced.sort_unstable_by(|a, b| b.worth.total_cmp(&a.worth));
        let price = self.interface_price.lane(lane);
        Prices {
            end: self.lanes[lane].leading_end,
            direction: [(-price.re).into(), (-price.im).into()],
            limits: priced
                .into_iter()
                .map(|watched| watched.multiplier)
                .collect(),
        }
    }
}
