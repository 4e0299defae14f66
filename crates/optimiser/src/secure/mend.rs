//! Secures a schedule that a solve had to leave with a surprise, by moving only the generators.
//!
//! That is mostly the plans, where the whole day's steps have failed. Ramps keep those from being reviewed as they are solved.

use super::audit;
use crate::day::{Candidate, Day};
use crate::ramp::join_afresh;
use crate::{Haste, Hurry};

const MOST_TRIES: usize = 4;

/// Takes one that has been audited.
pub fn mend(day: &Day, schedule: &mut Candidate, haste: Hurry) {
    let surprise = |it: &Candidate| it.periods.iter().map(|it| it.surprise).sum::<f64>();
    for _ in 0..MOST_TRIES {
        if surprise(schedule) == 0.0 || !schedule.is_lawful() || haste() > Haste::None {
            break;
        }
        day.outlooks
            .iter()
            .flat_map(|it| &it.watch)
            .for_each(|it| it.set_restless(true));
        let (mut found, _) = join_afresh(day, schedule, &|| schedule.periods.clone(), haste);
        audit(day, &mut found, haste);
        if found.is_lawful() && surprise(&found) < surprise(schedule) && haste() < Haste::Overdue {
            *schedule = found;
        }
    }
}
