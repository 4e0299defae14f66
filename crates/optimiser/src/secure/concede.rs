//! Keeps a contingency that can't be secured from costing another its security.
//!
//! Every guard has the same penalty, so a solve may break one to lessen another's excess by more.
//! That shows when a guard is broken by more than it was at some earlier dispatch. The other broken
//! ones are then *conceded*: their penalty falls to an ordinary price.

use super::check::{AIMED, Response, SECURE};
use super::guard::{Guard, Subject};
use super::watch::Learnt;
use crate::day::{Candidate, Day};
use crate::outage::Point;

/// A conceded guard's share of the penalty.
const CONCEDED_WEIGHT: f64 = 0.05;
/// A response is large from this share of the largest that lacks reserve.
const LARGE_SHARE: f64 = 0.7;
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
        concede_in(&mut learnt, &point, &checked.responses).then(|| learnt.post_guards(&point))
    });
    conceded.iter().any(Option::is_some)
}

/// Takes the responses for which reserve is missing.
fn concede_in(learnt: &mut Learnt, point: &Point, short: &[Response]) -> bool {
    let given_up = learnt
        .fitted
        .values()
        .filter(|it| matches!(it.key.1, Subject::Need(_)) && it.weight <= CONCEDED_WEIGHT);
    let given_up = Vec::from_iter(given_up.map(|it| it.key.0));
    let lacks_reserve = short.iter().any(|it| !given_up.contains(&it.contingency));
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
    // With no flow to blame, the largest responses are what there is no room for.
    let short = Vec::from_iter(
        short
            .iter()
            .filter(|it| !given_up.contains(&it.contingency)),
    );
    let largest = short.iter().map(|it| it.mw.abs()).fold(0.0, f64::max);
    let large = short
        .iter()
        .filter(|it| it.mw.abs() >= LARGE_SHARE * largest);
    let large = Vec::from_iter(large.map(|it| it.contingency));
    if culprits.is_empty() && lacks_reserve && (large.len() < short.len() || !broken.is_empty()) {
        return concede_needs(learnt, &large) || concede_in(learnt, point, &[]);
    }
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

/// They all press on one reserve, so they share one conceded guard's penalty.
fn concede_needs(learnt: &mut Learnt, contingencies: &[usize]) -> bool {
    let needs = learnt.fitted.values_mut().filter(|it| {
        matches!(it.key.1, Subject::Need(_))
            && it.weight > CONCEDED_WEIGHT
            && contingencies.contains(&it.key.0)
    });
    let mut needs = Vec::from_iter(needs);
    let weight = CONCEDED_WEIGHT / needs.len() as f64;
    needs.iter_mut().for_each(|it| it.weight = weight);
    !needs.is_empty()
}
