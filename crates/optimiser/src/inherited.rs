//! Keeps the first period, which is the one that is followed, from owing a choice to another solve.
//!
//! A rehearsal and the last cycle both hand on what they gave up, which spares the solves that found it. But they had
//! other sets. So if the first period is the worse for such a choice, the day is solved again with that choice open.

use crate::conditions::Conditions;
use crate::least::{is_as_lawful, is_more_secure};
use crate::margin::Margins;
use crate::secure::{reopened, unsecured_before};
use crate::{Ending, Haste, Hurry, Outcome, Problem, Rules};

/// `solve` solves from nothing. Returns its schedule, if that should take this one's place.
pub fn without_debts(
    problem: Problem,
    outcome: &mut Outcome,
    haste: Hurry,
    solve: impl FnOnce(Problem, Hurry) -> Outcome,
) -> Option<Outcome> {
    let Problem { grid, rules, .. } = problem;
    let is_worse = has_given_up(outcome, 0) || may_room_cost_security(problem, outcome);
    (is_worse && inherits(problem, outcome)).then_some(())?;
    let rules = &Rules {
        carried: reopened(grid, rules, outcome.losses.in_first_period()),
        ..rules.clone()
    };
    let cause = "the first period is the worse for an earlier solve's choice";
    let Some(own) =
        Haste::Some.solve_before(haste, cause, |it| solve(Problem { rules, ..problem }, it))
    else {
        leave_unproved(outcome);
        return None;
    };
    let unsecured = |it: &Outcome| it.losses.in_first_period().count();
    let is_as_secure = unsecured(&own) < unsecured(outcome) || !is_more_secure(outcome, &own);
    (is_as_lawful(&own, outcome) && is_as_secure).then_some(own)
}

/// Call it last. Later periods keep such choices, since each is scheduled again before it is followed.
pub fn admit_later_debts(problem: Problem, outcome: &mut Outcome) {
    let mut later = 1..outcome.periods.len();
    if later.any(|period| has_given_up(outcome, period)) && inherits(problem, outcome) {
        leave_unproved(outcome);
    }
}

fn leave_unproved(outcome: &mut Outcome) {
    if outcome.ending == Ending::Optimal {
        outcome.ending = Ending::Stopped;
    }
}

/// Only a large grid takes choices from the last cycle.
fn inherits(Problem { grid, rules, .. }: Problem, outcome: &Outcome) -> bool {
    outcome.is_resumed || grid.is_large() && !unsecured_before(grid, rules).is_empty()
}

/// Whether a period lacks security that was conceded, or room that a rehearsal gave up.
fn has_given_up(outcome: &Outcome, period: usize) -> bool {
    let mut shortages = outcome.every_shortage.iter();
    let has_given_way = outcome
        .margins
        .get(period)
        .is_some_and(Margins::has_given_way);
    outcome.losses.is_conceded(period)
        || outcome.is_resumed && has_given_way && shortages.any(|it| it.period as usize == period)
}

/// In the first period. Room that is kept at an ordinary price stands in the way of no guard.
fn may_room_cost_security(Problem { grid, outlooks, .. }: Problem, outcome: &Outcome) -> bool {
    let first = outcome.margins.first().zip(outcome.periods.first());
    outcome.losses.in_first_period().next().is_some()
        && first.is_some_and(|(margins, state)| {
            let dearest_mwh =
                grid.dearest_mwh(&Vec::from_iter(outlooks.iter().map(Conditions::from)));
            margins.clone().give_up_strained(grid, state, dearest_mwh)
        })
}
