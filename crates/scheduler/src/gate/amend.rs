//! Fits a finished schedule to a later freeze, with no solve.
//!
//! Summaries can go stale faster than solves end. Their areas then get their fallbacks, and the others keep their
//! setpoints. No generator covers the difference, so it is listed as each such area's violation.

use ledger::{Frozen, FrozenArea};
use summary::{
    Basis, Element, Ending, FallbackReason, Findings, Header, Kind, Part, Schedule, Security,
    Trouble, Verdict, Violation,
};

use crate::{Inputs, listings};

/// `schedule` was solved for `then`.
pub fn amended(
    inputs: &Inputs,
    schedule: &Schedule,
    then: &Frozen,
    now: &Frozen,
) -> anyhow::Result<Schedule> {
    let (grid, found) = (schedule.grid().zip(schedule.findings())).expect("it was made here");
    let listed = listings::decode(grid)?;
    let mut violations = listed.violations.unwrap_or_default();
    let (mut parts, mut has_moved) = (Vec::new(), false);
    for solved in schedule.parts() {
        let id = &solved.area;
        let part = (now.areas.get(id)).map(|now| refit(solved, &then.areas[id], now));
        let setpoints = part.as_ref().map(|it| &it.setpoints);
        if setpoints != Some(&solved.setpoints) {
            let element = Element::Area(id.clone());
            let covered = inputs.bus(id).map(|_| &solved.setpoints);
            for (axis, kind) in [Kind::UnservedP, Kind::UnservedQ].into_iter().enumerate() {
                // These are of an area with no bus, and for all of its old exchange.
                violations.retain(|it| (it.kind, &it.element) != (kind, &element));
                for period in 0..solved.setpoints.len() {
                    let power = |it: Option<&Vec<Vec<f64>>>| it.map_or(0.0, |it| it[period][axis]);
                    let excess = power(setpoints) - power(covered);
                    violations.extend((excess != 0.0).then(|| Violation {
                        kind,
                        element: element.clone(),
                        period: period as u32,
                        excess,
                    }));
                }
            }
            has_moved = true;
        }
        parts.extend(part);
    }
    let (ending, security) = match has_moved {
        true => (
            Ending::Unproven,
            unchecked(listed.security, now.cycle.periods),
        ),
        false => (found.ending, listed.security),
    };
    let findings = Findings {
        binding: found.binding.clone(),
        shortages: found.shortages.clone(),
        voltage_shortages: found.voltage_shortages.clone(),
        unheeded: found.unheeded.clone(),
        missed_orders: inputs.missed_orders(now.cycle.start, &parts),
        stored_energy_spent: found.stored_energy_spent,
        security: security.studied(),
        ..Findings::new(ending, found.penalty, &violations)
    };
    let header = Header {
        costs: schedule.header().costs.with(findings.totals),
        ..schedule.header().clone()
    };
    let grid = listings::join(
        &listed.lists,
        &violations,
        &security,
        &listed.desk.unwrap_or_default(),
    );
    Ok(Schedule::with_grid(header, parts, grid, findings))
}

/// The study was of other setpoints, so it says nothing of these.
fn unchecked(studied: Security, periods: u32) -> Security {
    let verdict = |name: &String| Verdict {
        contingency: name.clone(),
        unsecured_periods: periods,
        period: 0,
        trouble: Trouble::Unchecked,
    };
    Security {
        verdicts: studied.names.iter().map(verdict).collect(),
        names: studied.names,
        carried: studied.carried,
        ..Security::default()
    }
}

fn refit(solved: &Part, then: &FrozenArea, now: &FrozenArea) -> Part {
    let basis = match now.basis {
        Basis::Fallback(_) => now.basis,
        _ if (now.basis, &now.terms) == (then.basis, &then.terms) => solved.basis,
        _ => Basis::Fallback(FallbackReason::Unusable),
    };
    let setpoints = match basis {
        Basis::Summary { .. } => solved.setpoints.clone(),
        Basis::Fallback(_) => vec![now.fallback.to_vec(); solved.setpoints.len()],
    };
    Part {
        area: solved.area.clone(),
        basis,
        ties: now.ties.clone(),
        setpoints,
    }
}
