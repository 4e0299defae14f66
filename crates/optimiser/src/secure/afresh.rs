//! A limit on a transfer was found for an earlier forecast, and no check shows that it has become too low.
//! So if one binds, the day is solved again without those that were carried.

use super::carry::{decode, encode};
use crate::least::{is_as_lawful, is_more_secure};
use crate::{Ending, Haste, Hurry, Outcome, Rules, Transmission};

pub fn with_fresh_limits(
    grid: &Transmission,
    rules: &Rules,
    haste: Hurry,
    solve: impl Fn(&Rules) -> Outcome,
) -> Outcome {
    let mut first = solve(rules);
    let Some((bytes, later)) = &rules.carried else {
        return first;
    };
    let mut legacy = decode(grid, rules, bytes);
    if !(legacy.forget_transfers() && decode(grid, rules, &first.security.carried).is_limited()) {
        return first;
    }
    let (mut bound, mut is_optimal) = (first.cost_floor, false);
    if haste() == Haste::None {
        let fresh = solve(&Rules {
            // Where a limit is found depends on the other guards, so only a large grid keeps those.
            carried: grid
                .is_large()
                .then(|| (encode(grid, rules, &legacy), *later)),
            ..rules.clone()
        });
        let is_cheaper = fresh.costs.cost < first.costs.cost;
        if is_as_lawful(&fresh, &first) {
            if is_more_secure(&fresh, &first) || is_cheaper && !is_more_secure(&first, &fresh) {
                return fresh;
            }
            bound = fresh.costs.cost_lower_bound;
            is_optimal = fresh.ending == Ending::Optimal && !is_cheaper;
        }
    }
    // Its own proof took the carried limits for facts.
    first.costs.cost_lower_bound = first.costs.cost_lower_bound.min(bound);
    if first.ending == Ending::Optimal && !is_optimal {
        first.ending = Ending::Stopped;
    }
    first
}
