//! What the plans cost where margins are kept. Their solve may break a limit to keep a margin, as no
//! published dispatch would, and that penalty must not pass for savings.

use grid::PERIOD_HOURS;

use crate::conditions::Conditions;
use crate::crew::Crew;
use crate::day::{Candidate, Day};
use crate::secure::set_watches;
use crate::{Haste, Hurry, Outcome, Problem};

/// Less than this past all of a day's guards is rounding.
const ROUNDING_MVA: f64 = 1e-3;

/// With no charge for entering margins. `None` if they may have made it break a limit.
pub fn true_cost(day: &Day, plans: &Candidate) -> Option<f64> {
    let is_harmless = plans.is_lawful()
        && plans.for_guards() <= ROUNDING_MVA * day.model.penalties.insecure_per_mva;
    (is_harmless || !day.has_margins()).then(|| plans.cost - plans.for_margins())
}

/// Solves such plans again with no margins, if there is time. Otherwise a lower bound stands for them.
pub fn price_plans(outcome: &mut Outcome, problem: Problem, haste: Hurry) {
    let Problem {
        grid,
        rules,
        outlooks,
        areas,
        ..
    } = problem;
    let haste: Hurry = &|| match haste() {
        Haste::None => Haste::None,
        _ => Haste::Cancelled,
    };
    let Some(forgiven) = outcome.unpriced_plans.filter(|_| haste() == Haste::None) else {
        return;
    };
    let cost = Crew::with(problem.useful_threads(), |crew| {
        let mut outlooks = Vec::from_iter(outlooks.iter().map(Conditions::from));
        set_watches(crew, grid, rules, &mut outlooks);
        let day = Day::new(crew, grid, rules, &outlooks, areas, 1.0);
        let plans = day.on_plan(haste).0;
        (plans.is_balanced).then_some(plans.cost * PERIOD_HOURS * day.model.money)
    });
    if let Some(cost) = cost.filter(|_| haste() == Haste::None) {
        outcome.costs.cost_on_plan = outcome.costs.cost_on_plan.max(cost - forgiven);
    }
}
