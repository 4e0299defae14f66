//! Secures a schedule that a solve had to leave with a surprise, by moving only the generators.
//!
//! That is mostly the plans, where the whole day's steps have failed. Ramps keep those from being reviewed as they are solved.

use super::rounds::{check_all, check_one, dispatch_somehow};
use crate::day::{Candidate, Day};
use crate::ramp::{Corridors, join_afresh};
use crate::{Haste, Hurry};

const MOST_TRIES: usize = 4;

/// Takes one that has been checked.
pub fn mend(day: &Day, schedule: &mut Candidate, haste: Hurry) {
    let surprise = |it: &Candidate| it.periods.iter().map(|it| it.surprise).sum::<f64>();
    for _ in 0..MOST_TRIES {
        if surprise(schedule) == 0.0 || !schedule.is_lawful() || haste() > Haste::None {
            break;
        }
        day.set_restless(true);
        let (mut found, _) = join_afresh(day, schedule, &|| schedule.periods.clone(), haste);
        check_all(day, &mut found, haste);
        if found.is_lawful() && surprise(&found) < surprise(schedule) && haste() < Haste::Overdue {
            *schedule = found;
        }
    }
}

/// The same, but each period with a surprise is solved and checked again alone, within its corridors.
pub fn mend_apart(day: &Day, schedule: &mut Candidate, haste: Hurry) {
    let (corridors, exchanges) = (
        Corridors::round(day, &schedule.periods),
        day.exchanges_with(&schedule.moved),
    );
    let periods = std::mem::take(&mut schedule.periods)
        .into_iter()
        .enumerate();
    let periods = day.crew.map(periods, |(period, mut best)| {
        let mut surprise = best.surprise;
        for _ in 0..MOST_TRIES {
            if surprise == 0.0 || haste() >= Haste::Spent {
                break;
            }
            let mut found =
                dispatch_somehow(&day.model, &corridors.of(period), &exchanges[period], haste);
            if !found.is_balanced || found.penalty > best.penalty || found.cost >= best.cost {
                break;
            }
            surprise = check_one(day, period, &mut found, haste);
            if found.cost < best.cost && haste() < Haste::Overdue {
                // Neither a held area nor a confined unit can set a price, as each does in the optimum.
                found.state.prices = best.state.prices;
                best = found;
            }
        }
        best
    });
    *schedule = schedule.with_periods(day.slopes.charge(&day.model, periods));
}
