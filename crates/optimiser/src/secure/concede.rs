//! Keeps a contingency that can't be secured from costing another its security.
//!
//! Every guard has the same penalty, so a solve may break one to lessen another's excess by more.
//! That shows when a guard is broken by more than it was at some earlier dispatch. The other broken
//! ones are then *conceded*: their penalty falls to an ordinary price.

use super::check::{AIMED, Response};
use super::guard::{CONCEDED_WEIGHT, Guard, Subject};
use super::watch::Learnt;
use crate::day::{Candidate, Day};
use crate::outage::Point;
use crate::transmission::SECURE;

/// A response is large from this share of the largest that lacks reserve.
const LARGE_SHARE: f64 = 0.7;
/// A loading is clearly more than it was by this share of its limit.
const CLEARLY_MORE: f64 = 0.02;

/// Ramps pass a contingency's pull on the generators to about so many periods each way.
pub const RAMP_REACH: usize = 4;

/// Takes a finished schedule. Returns whether anything was conceded, so that the day must be solved again.
pub fn concede(day: &Day, schedule: &Candidate) -> bool {
    let given = (day.model.grid, day.model.rules);
    let periods = || day.outlooks.iter().zip(&schedule.periods);
    let victims = day.crew.map(periods(), |(outlook, dispatch)| {
        let any = |_, point: &Point, learnt: &mut Learnt| {
            learnt
                .fitted
                .values()
                .any(|it| is_broken(it, point) && is_victim(it, point))
        };
        outlook.watch.as_ref().is_some_and(|it| {
            it.each(given, outlook, &dispatch.state, any)
                .contains(&true)
        })
    });
    let conceded = day
        .crew
        .map(periods().enumerate(), |(period, (outlook, dispatch))| {
            let (watch, checked) = outlook.watch.as_ref().zip(dispatch.checked.as_ref())?;
            let mut near =
                (0..victims.len()).filter(|it| (1..=RAMP_REACH).contains(&it.abs_diff(period)));
            let is_beside_victim = day.slopes.can_bind && near.any(|it| victims[it]);
            let islands = watch.each(given, outlook, &dispatch.state, |rank, point, learnt| {
                concede_in(learnt, point, &checked[rank].responses, is_beside_victim)
                    .then(|| learnt.post_guards(point))
            });
            islands.into_iter().flatten().next()
        });
    conceded.iter().any(Option::is_some)
}

fn is_broken(guard: &Guard, point: &Point) -> bool {
    !guard.is_conceded() && guard.share(point) > SECURE / AIMED
}

fn is_victim(broken: &Guard, point: &Point) -> bool {
    let better = (SECURE / AIMED).max(broken.share(point) - CLEARLY_MORE);
    matches!(broken.key.1, Subject::Flow(..)) && broken.least_share <= better
}

/// Takes the responses for which reserve is missing.
fn concede_in(
    learnt: &mut Learnt,
    point: &Point,
    short: &[Response],
    is_beside_victim: bool,
) -> bool {
    let given_up = learnt
        .fitted
        .values()
        .filter(|it| matches!(it.key.1, Subject::Need(_)) && it.is_conceded());
    let given_up = Vec::from_iter(given_up.map(|it| it.key.0));
    let lacks_reserve = short.iter().any(|it| !given_up.contains(&it.contingency));
    let share = |it: &Guard| it.share(point);

    let guards = learnt.fitted.values_mut();
    let mut broken = Vec::from_iter(guards.filter(|it| is_broken(it, point)));
    let is_victim = |it: &Guard| is_victim(it, point);
    let has_victim = lacks_reserve || is_beside_victim || broken.iter().any(|it| is_victim(it));
    let mut culprits = Vec::from_iter(
        broken
            .iter()
            .filter(|it| has_victim && !is_victim(it))
            .map(|it| it.key.0),
    );
    // With no worse flow to blame, the largest responses are what there is no room for.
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
    let missing = short
        .iter()
        .filter_map(|it| Some(it.excess?.1))
        .fold(0.0, f64::max);
    let is_worse = |it: &&mut Guard| {
        culprits.contains(&it.key.0)
            && !large.contains(&it.key.0)
            && it.excess(it.fit.at(point)) > missing
    };
    if lacks_reserve
        && !broken.iter().any(is_worse)
        && (large.len() < short.len() || !broken.is_empty() || is_beside_victim)
    {
        return concede_needs(learnt, &large) || concede_in(learnt, point, &[], false);
    }
    // One that has only been made worse gives way to one that was secure.
    let was_secure = |it: &Guard| it.least_share <= SECURE / AIMED;
    if culprits.is_empty() && broken.iter().any(|it| was_secure(it)) {
        culprits.extend(
            broken
                .iter()
                .filter(|it| !was_secure(it))
                .map(|it| it.key.0),
        );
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
            && !it.is_conceded()
            && contingencies.contains(&it.key.0)
    });
    let mut needs = Vec::from_iter(needs);
    let weight = CONCEDED_WEIGHT / needs.len() as f64;
    needs.iter_mut().for_each(|it| it.weight = weight);
    !needs.is_empty()
}
