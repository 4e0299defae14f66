//! A schedule that takes no account of the contingencies, and says so.

use summary::{Security, Trouble, Verdict};

use crate::{Area, Ending, Hurry, Leads, Outcome, Outlook, Rules, Transmission, optimise_from};

/// As [`optimise_from`], but every contingency is left unchecked, so that none can make it late.
pub fn optimise_unguarded(
    leads: &Leads,
    grid: &Transmission,
    rules: &Rules,
    outlooks: &[Outlook],
    areas: &[Area],
    most_threads: usize,
    haste: Hurry,
) -> Outcome {
    without_guards(grid, rules, |plain| {
        optimise_from(leads, grid, plain, outlooks, areas, most_threads, haste)
    })
}

pub fn without_guards(
    grid: &Transmission,
    rules: &Rules,
    solve: impl FnOnce(&Rules) -> Outcome,
) -> Outcome {
    let plain = Rules {
        ramps: rules.ramps.clone(),
        responses: rules.responses.clone(),
        are_loads_independent: rules.are_loads_independent,
        ..Rules::default()
    };
    let mut outcome = solve(&plain);
    let names = Vec::from_iter(rules.contingencies.iter().map(|it| it.name.clone()));
    let verdict = |name: &String| Verdict {
        contingency: name.clone(),
        unsecured_periods: outcome.periods.len() as u32,
        period: 0,
        trouble: Trouble::Unchecked,
    };
    outcome.security = Security {
        verdicts: names.iter().map(verdict).collect(),
        carried: super::carry::passed_on(grid, rules),
        names,
        ..Security::default()
    };
    if outcome.ending == Ending::Optimal {
        outcome.ending = Ending::Stopped;
    }
    outcome
}
