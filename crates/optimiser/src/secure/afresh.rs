//! A limit on a transfer was found for an earlier forecast, and no check shows that it has become too low.
//! So if one binds, power flows show how much higher it could be, and its multiplier what that is worth. The bound gives that
//! up. Unless it is slight on a large grid, the day is solved again without those that were carried.

use std::collections::BTreeMap;

use super::carry::{BINDING, decode, encode};
use super::guard::Key;
use super::transfer::highest_multiple;
use crate::day::{Candidate, Day};
use crate::head_start::Start;
use crate::incumbent::SAVINGS_LEFT;
use crate::least::{is_as_lawful, is_more_secure};
use crate::log::because;
use crate::{Ending, Haste, Hurry, Outcome, Rules, Transmission};

/// A large grid isn't solved again to gain less than this share of its cost.
const SLIGHT_GAIN: f64 = 1e-3;

/// Takes a checked schedule, and its bound's [prices](crate::joint::Bound::transfer_prices).
pub fn worth_of_higher_limits(
    day: &Day,
    schedule: &Candidate,
    prices: &[Vec<(Key, f64)>],
    haste: Hurry,
) -> f64 {
    let (grid, rules) = (day.model.grid, day.model.rules);
    if prices.is_empty() || !schedule.is_balanced {
        return f64::INFINITY;
    }
    let periods = day.outlooks.iter().zip(&schedule.periods).zip(prices);
    let periods = day.crew.map(
        periods.filter(|it| !it.1.is_empty()),
        |((outlook, dispatch), prices)| {
            let watch = outlook.watch.as_ref().expect("it has guards");
            watch.each(
                (grid, rules),
                outlook,
                &dispatch.state,
                |_, point, learnt| {
                    let (mut multiples, mut worth) = (BTreeMap::new(), 0.0);
                    for (key, price) in prices {
                        let Some(guard) = learnt
                            .fitted
                            .get(key)
                            .filter(|it| it.share(point) > BINDING)
                        else {
                            continue;
                        };
                        let multiple = *multiples.entry(key.0).or_insert_with(|| {
                            match haste() < Haste::Overdue {
                                true => highest_multiple(point, key.0),
                                false => f64::INFINITY,
                            }
                        });
                        worth += price
                            * guard.radius.unwrap_or(0.0)
                            * (multiple * guard.share(point) - 1.0).max(0.0);
                    }
                    worth
                },
            )
        },
    );
    periods.concat().iter().sum()
}

pub fn has_carried_limits(grid: &Transmission, rules: &Rules) -> bool {
    (rules.carried.as_ref()).is_some_and(|it| decode(grid, rules, &it.0).forget_transfers())
}

/// Its own proof took the carried limits for facts. Returns whether they are worth finding afresh.
pub fn discount_limits(grid: &Transmission, rules: &Rules, outcome: &mut Outcome) -> bool {
    let (costs, worth) = (&mut outcome.costs, outcome.worth_of_higher_limits);
    if worth == 0.0 || !decode(grid, rules, &outcome.security.carried).is_limited() {
        return false;
    }
    let bound = outcome.cost_floor.max(costs.cost_lower_bound - worth);
    costs.cost_lower_bound = costs.cost_lower_bound.min(bound);
    let is_slight = worth <= SAVINGS_LEFT[0] * (costs.cost_on_plan - costs.cost);
    if outcome.ending == Ending::Optimal && !is_slight {
        outcome.ending = Ending::Stopped;
    }
    !grid.is_large() || worth > SLIGHT_GAIN * outcome.costs.cost.abs()
}

pub fn with_fresh_limits(
    grid: &Transmission,
    rules: &Rules,
    haste: Hurry,
    solve: impl Fn(&Rules) -> Outcome,
) -> Outcome {
    let mut first = solve(rules);
    let (own_bound, own_ending) = (first.costs.cost_lower_bound, first.ending);
    let is_limited = discount_limits(grid, rules, &mut first);
    let carried = rules.carried.as_ref();
    let Some((bytes, later)) = carried.filter(|_| is_limited && haste() == Haste::None) else {
        return first;
    };
    let mut legacy = decode(grid, rules, bytes);
    legacy.forget_transfers();
    let rules = &Rules {
        // Where a limit is found depends on the other guards, so only a large grid keeps those.
        carried: (grid.is_large()).then(|| (encode(grid, rules, &legacy), *later)),
        ..rules.clone()
    };
    let fresh = because("a limit from the last cycle binds", || solve(rules));
    if !is_as_lawful(&fresh, &first) {
        return first;
    }
    let is_cheaper = fresh.costs.cost < first.costs.cost;
    if is_more_secure(&fresh, &first) || is_cheaper && !is_more_secure(&first, &fresh) {
        return fresh;
    }
    if !is_cheaper && fresh.ending == Ending::Optimal {
        first.start.iter_mut().for_each(Start::trust_limits);
    }
    let discounted = first.costs.cost_lower_bound.min(fresh.costs.cost);
    first.costs.cost_lower_bound = own_bound.min(fresh.costs.cost_lower_bound.max(discounted));
    first.ending = match own_ending {
        Ending::Optimal if fresh.ending != Ending::Optimal || is_cheaper => Ending::Stopped,
        ending => ending,
    };
    first
}
