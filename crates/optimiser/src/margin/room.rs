//! How much room is needed is known only of a schedule. So if one lacks room that its solve didn't foresee, for
//! [headroom](super::headroom) or in [voltages](super::voltage), the day is solved again with more.
//! A later schedule must be as lawful and as secure, and voltages must leave branches their room.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Margins;
use super::give_way::{harmed_periods, is_clearly_more, worse};
use super::voltage::{Judged, Voltages, widened};
use crate::{Haste, Hurry, Outcome, Problem};

/// The most further solves. A large grid has one fewer.
const MOST_SOLVES: usize = 3;
/// A further solve is worthwhile while one may bring what voltages lack down to this share.
const WORTHWHILE: f64 = 0.5;

/// What further solves could not win for a day.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lack {
    pub voltages_pu: f64,
    pub has_unforeseen: bool,
}

/// `solve` takes each period's margins, and the best schedule so far.
pub fn with_room(
    problem: Problem,
    first: Outcome,
    known: Lack,
    haste: Hurry,
    solve: impl Fn(&[Margins], &Outcome, Hurry) -> Outcome,
) -> Outcome {
    if haste() == Haste::Cancelled {
        return first;
    }
    let (worths, voltages) = (
        Arc::from(&first.stored_energy_prices[..]),
        Voltages(problem),
    );
    let mut tried = first.margins.clone();
    let (mut best, mut barred) = (voltages.judge(first), BTreeSet::new());
    for _ in usize::from(problem.grid.is_large())..MOST_SOLVES {
        let Judged { outcome, needs } = &best;
        let lack = outcome.lack;
        let for_branches = lack.has_unforeseen && !known.has_unforeseen;
        let for_voltages = WORTHWHILE * lack.voltages_pu > known.voltages_pu;
        let wanted = Vec::from_iter(tried.iter().enumerate().map(|(period, own)| {
            let room = match needs.get(period) {
                _ if barred.contains(&period) => Arc::default(),
                Some(needs) if for_voltages => widened(&own.voltages, needs),
                _ => own.voltages.clone(),
            };
            let unforeseen = outcome.unforeseen.get(period).filter(|_| for_branches);
            (unforeseen.map_or_else(|| own.clone(), |it| own.widened(it)))
                .with_voltages(room, &worths)
        }));
        let is_as =
            |other: &[Margins]| wanted.iter().zip(other).all(|(a, b)| a.needs_as_much_as(b));
        if !(for_branches || for_voltages) || is_as(&tried) || is_as(&outcome.margins) {
            break;
        }
        tried = wanted;
        let cause = match for_branches {
            true => "a branch lacks room",
            false => "a voltage lacks room",
        };
        let (branch, bus) = (outcome.shortages.first(), outcome.voltage_shortages.first());
        tracing::debug!(?branch, ?bus, "it lacks room");
        let Some(next) = Haste::Utmost.solve_before(haste, cause, |it| solve(&tried, outcome, it))
        else {
            break;
        };
        let mut harmed = harmed_periods(&next, outcome);
        if !for_branches {
            harmed.extend(with_less_on_branches(&next, outcome));
        }
        if !harmed.is_empty() {
            barred.extend(harmed);
            continue;
        }
        let next = voltages.judge(with_plans_of(next, outcome));
        let left = next.outcome.lack;
        if !for_branches && !is_clearly_more(lack.voltages_pu, left.voltages_pu) {
            break;
        }
        best = next;
        if !left.has_unforeseen && left.voltages_pu >= WORTHWHILE * lack.voltages_pu {
            break;
        }
    }
    best.outcome
}

/// Whether a schedule with room in voltages is less lawful or secure than one without, or has less room on a branch.
pub fn is_harmed_by_room(roomy: &Outcome, plain: &Outcome) -> bool {
    !harmed_periods(roomy, plain).is_empty() || with_less_on_branches(roomy, plain).next().is_some()
}

/// Plans that can't keep a voltage's room may enter branches' margins for it, at no charge. That makes them no cheaper.
fn with_plans_of(mut own: Outcome, earlier: &Outcome) -> Outcome {
    if earlier.costs.cost_on_plan > earlier.costs.cost {
        own.costs.cost_on_plan = own.costs.cost_on_plan.max(earlier.costs.cost_on_plan);
    }
    own.unpriced_plans = own.unpriced_plans.or(earlier.unpriced_plans);
    own
}

/// The periods in which a branch lacks clearly more room than in `other`.
fn with_less_on_branches(own: &Outcome, other: &Outcome) -> impl Iterator<Item = usize> + use<> {
    worse([own, other].map(|outcome| {
        let mut lacks = BTreeMap::new();
        let each = outcome.every_shortage.iter();
        for it in each.filter(|it| !outcome.flooded.contains(&(it.period as usize))) {
            let worst: &mut f64 = lacks.entry((it.period, it.branch)).or_default();
            *worst = worst.max(it.loading_mva / it.rating_mva - 1.0);
        }
        lacks
    }))
}
