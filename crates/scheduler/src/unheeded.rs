//! Limits that a case states and no solve keeps. A schedule that passes one says so.

use grid::PERIOD;
use grid::matpower::Case;
use optimiser::GridState;

use crate::alarms::some_of;

/// Less than this past a limit is rounding, in MVA.
const ROUNDING_MVA: f64 = 0.01;

/// Each goes on from "The schedule".
pub fn passed(case: &Case, periods: &[GridState]) -> Vec<String> {
    // An emergency rating under `rateA` may be another season's, so it isn't taken for the intact grid's limit.
    let branches = (0..).zip(&case.branches).filter(|(row, branch)| {
        let most = branch
            .least_emergency_mva()
            .filter(|it| *it < branch.rate_mva);
        most.is_some_and(|mva| {
            periods
                .iter()
                .any(|it| it.loading_mva(*row) > mva + ROUNDING_MVA)
        })
    });
    let generators = (0..).zip(&case.generators).filter(|(row, unit)| {
        let change = |[before, after]: &[GridState; 2]| {
            (after.generation[*row] - before.generation[*row]).im.abs()
        };
        // RTS-GMLC repeats its MW a minute in all four columns, and states nothing of Q.
        let stated = unit.ramps[3].filter(|_| unit.ramps != [unit.ramps[3]; 4]);
        let most = stated.map(|it| it * PERIOD.as_mins() as f64);
        most.is_some_and(|mvar| {
            periods
                .array_windows()
                .any(|it| change(it) > mvar + ROUNDING_MVA)
        })
    });
    let branches = some_of(branches.map(|it| format!("branch {}", it.0 + 1)));
    let generators = some_of(generators.map(|it| format!("generator {}", it.0 + 1)));
    let texts = [
        branches.map(|it| {
            format!("passes a rateB or rateC that is under rateA, with nothing tripped: {it}")
        }),
        generators.map(|it| format!("changes Q faster than ramp_q, which it doesn't keep: {it}")),
    ];
    texts.into_iter().flatten().collect()
}
