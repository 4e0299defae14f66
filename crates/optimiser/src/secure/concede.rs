//! Keeps a contingency that can't be secured from costing another its security.
//!
//! Every guard has the same penalty, so a solve may break one to lessen another's excess by more.
//! That shows when a guard is broken by more than it was at some earlier dispatch. The other broken
//! ones are then *conceded*: their penalty falls to an ordinary price.

use super::check::{AIMED, SECURE};
use super::guard::{Guard, Subject};
use super::watch::Learnt;
use crate::day::{Candidate, Day};
use crate::outage::Point;

/// A conceded guard's share of the penalty.
const CONCEDED_WEIGHT: f64 = 0.05;
/// A loading is clearly more than it was by this share of its limit.
const CLEARLY_MORE: f64 = 0.02;

/// Takes a finished schedule. Returns whether anything was conceded, so that the day must be solved again.
pub fn concede(day: &Day, schedule: &Candidate) -> bool {
    let periods = day.outlooks.iter().zip(&schedule.periods);
    let conceded = day.crew.map(periods, |(outlook, dispatch)| {
        let (watch, checked) = outlook.watch.as_ref().zip(dispatch.checked.as_ref())?;
        let (point, mut learnt) = (
            watch.point(&day.model, outlook, &dispatch.state),
            watch.learnt(),
        );
        let lacks_reserve = !checked.responses.is_empty();
        concede_in(&mut learnt, &point, lacks_reserve).then(|| learnt.post_guards(&point))
    });
    conceded.iter().any(Option::is_some)
}

fn concede_in(learnt: &mut Learnt, point: &Point, lacks_reserve: bool) -> bool {
    let share = |it: &Guard| it.share(point);
    let secure = SECURE / AIMED;
    let guards = learnt.fitted.values_mut();
    let mut broken =
        Vec::from_iter(guards.filter(|it| it.weight > CONCEDED_WEIGHT && share(it) > secure));
    let is_victim = |it: &Guard| {
        matches!(it.key.1, Subject::Flow(..))
            && it.least_share <= secure.max(share(it) - CLEARLY_MORE)
    };
    let has_victim = lacks_reserve || broken.iter().any(|it| is_victim(it));
    let mut culprits = Vec::from_iter(
        broken
            .iter()
            .filter(|it| has_victim && !is_victim(it))
            .map(|it| it.key.0),
    );
    // Where each could be secured but not all, the worst gives way.
    if culprits.is_empty()
        && has_victim
        && broken
            .iter()
            .any(|it| lacks_reserve || it.key.0 != broken[0].key.0)
    {
        culprits.extend(
            broken
                .iter()
                .max_by(|a, b| share(a).total_cmp(&share(b)))
                .map(|it| it.key.0),
        );
    }
    broken.retain(|it| culprits.contains(&it.key.0));
    broken.iter_mut().for_each(|it| it.weight = CONCEDED_WEIGHT);
    !broken.is_empty()
}
