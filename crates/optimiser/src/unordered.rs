//! Keeps the costs of a day with orders comparable with those of the same day with none.
//!
//! A solve sees only the sets within their orders. But stored energy takes its worth, and the level
//! that it is counted from, from the plans as they would be with no orders.

use grid::{Complex, PERIOD_HOURS};

use crate::crew::Crew;
use crate::day::Day;
use crate::least::conditions;
use crate::margin::Margins;
use crate::roster::worths;
use crate::secure::set_watches;
use crate::{Area, Haste, Hurry, Offer, Outcome, Problem, straight};

/// The MWh that an area's orders alone take from its stores, if it has any.
fn drained_mwh(area: &Area) -> Option<f64> {
    let Offer::Flexible { set, .. } = area.offer else {
        return None;
    };
    Some(set.stored_mwh(set.unordered()?) - set.stored_mwh(set.nearest()))
}

/// The prices, by period and site, that set the worth of stored energy. `None` if the day's own plans
/// give them, or an earlier solve has settled that worth. In haste only a few periods are solved.
pub fn prices(
    crew: &Crew,
    (problem, margins): (Problem, &[Margins]),
    haste: Hurry,
) -> Option<Vec<Vec<Complex>>> {
    let Problem {
        grid, rules, areas, ..
    } = problem;
    let is_settled = margins.first().is_some_and(|it| !it.worths.is_empty());
    if is_settled || areas.iter().all(|it| drained_mwh(it).is_none()) {
        return None;
    }
    // These plans have watches of their own, since they would fit the day's guards to themselves.
    let mut outlooks = conditions(problem.outlooks, margins);
    set_watches(crew, grid, rules, &mut outlooks);
    let mut day = Day::new(crew, grid, rules, &outlooks, areas, 1.0);
    day.ignores_orders = true;
    day.set_restless(false);
    if haste() > Haste::None {
        return Some(straight::sampled_prices(&day, haste));
    }
    if straight::suits(&day) {
        return Some(straight::prices_on_plan(&day, haste));
    }
    let plans = day.on_plan(haste).0;
    plans.is_balanced.then(|| plans.prices())
}

/// By place among all areas, the worth of their stored energy for an hour a period. It is empty if none has orders.
pub fn rough_worths(day: &mut Day, haste: Hurry) -> Vec<(usize, f64)> {
    if day.flexible.iter().all(|it| it.set.unordered().is_none()) {
        return Vec::new();
    }
    day.ignores_orders = true;
    let worths = worths(day, &straight::sampled_prices(day, haste));
    day.ignores_orders = false;
    Vec::from_iter((day.flexible.iter()).map(|it| (it.index, worths[it.site] / PERIOD_HOURS)))
}

impl Outcome {
    /// With costs that include the stored energy which orders use up.
    pub(crate) fn counted_from_no_orders(mut self, areas: &[Area]) -> Self {
        let each = areas.iter().zip(&self.stored_energy_prices);
        let spent: f64 = each
            .filter_map(|(area, price)| Some(price * drained_mwh(area)?))
            .sum();
        self.stored_energy_spent += spent;
        self.dearer_by(spent)
    }
}
