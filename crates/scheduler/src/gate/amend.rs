//! Fits a finished schedule to a later freeze, with no solve.
//!
//! Summaries can go stale faster than solves end. Their areas then get their fallbacks, and the others keep their
//! setpoints. No generator covers the difference, so it is listed as each such area's violation.
//! The flows, the voltages and their alarms are those of the grid once its generators have taken that up.

use grid::Complex;
use ledger::{Frozen, FrozenArea};
use optimiser::{Edited, Offer, Problem, each_violation};
use summary::{
    Basis, Element, Ending, FallbackReason, Findings, Kind, PERIOD, Part, Schedule, Security,
    Trouble, Verdict, Violation,
};

use crate::alarms::some_of;
use crate::congestion::congested;
use crate::plan::{Plan, SHORTAGES_LISTED, flexible, place};
use crate::{Earlier, Inputs, listings, supplies, unheeded};

/// `schedule` was made of `plan`, which was solved for `then`. Later periods get their flows only while it `has_time`.
pub fn amended(
    inputs: &Inputs,
    (schedule, plan): (&Schedule, &Plan),
    then: &Frozen,
    now: &Frozen,
    has_time: &dyn Fn() -> bool,
) -> anyhow::Result<Schedule> {
    let (grid, found) = (schedule.grid().zip(schedule.findings())).expect("it was made here");
    let mut listed = listings::decode(grid)?;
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
    let (mut found, mut header) = (found.clone(), schedule.header().clone());
    if has_moved {
        let case = inputs.grid.case();
        let edited = edited(inputs, plan, &parts, now, has_time)?;
        found.unheeded = unheeded::passed(case, &edited.periods);
        if edited.studied < edited.periods.len() {
            let from = now.cycle.start + grid::PERIOD * edited.studied as i32;
            found.unheeded.insert(0, format!(
                "was edited with too little time: from {from} on, its flows and their alarms are those of the solve before"
            ));
        }
        violations.retain(|it| !is_of_flows(it));
        violations.extend(each_violation(&edited.periods).filter(is_of_flows));
        violations.extend(supplies::missed(inputs, now, &edited.periods));
        listed.lists = listings::with_flows(listed.lists, case, &edited.periods);
        header.congested = congested(case, &edited.periods);
        (found.unheeded).splice(..0, collapse_alarm(now.cycle.start, &edited.collapsed));
        (found.shortages, found.voltage_shortages) = (edited.shortages, edited.voltage_shortages);
        found.shortages.truncate(SHORTAGES_LISTED);
        found.voltage_shortages.truncate(SHORTAGES_LISTED);
    }
    let (ending, security) = match has_moved {
        true => (
            Ending::Unproven,
            unchecked(listed.security, now.cycle.periods),
        ),
        false => (found.ending, listed.security),
    };
    let findings = Findings {
        binding: found.binding,
        shortages: found.shortages,
        voltage_shortages: found.voltage_shortages,
        unheeded: found.unheeded,
        missed_orders: inputs.missed_orders(now.cycle.start, &parts),
        stored_energy_spent: found.stored_energy_spent,
        security: security.studied(),
        ..Findings::new(ending, found.penalty, &violations)
    };
    header.costs = header.costs.with(findings.totals);
    let grid = listings::join(
        &listed.lists,
        &violations,
        &security,
        &listed.desk.unwrap_or_default(),
    );
    Ok(Schedule::with_grid(header, parts, grid, findings))
}

fn edited(
    inputs: &Inputs,
    plan: &Plan,
    parts: &[Part],
    now: &Frozen,
    has_time: &dyn Fn() -> bool,
) -> anyhow::Result<Edited> {
    let (start, periods) = (now.cycle.start, now.cycle.periods as usize);
    let (mut more, mut areas) = (vec![Vec::new(); periods], Vec::new());
    for (solved, set) in plan.parts.iter().zip(&plan.sets) {
        let id = &solved.area;
        let part = parts
            .binary_search_by_key(&id, |it| &it.area)
            .ok()
            .map(|at| &parts[at]);
        let Some(bus) = inputs.bus(id) else { continue };
        if part.is_none_or(|it| it.setpoints != solved.setpoints) {
            for (period, more) in more.iter_mut().enumerate() {
                let power =
                    |it: &Part| Complex::new(it.setpoints[period][0], it.setpoints[period][1]);
                more.push((bus, part.map_or(Complex::ZERO, power) - power(solved)));
            }
        }
        let Some(part) = part else { continue };
        let (area, set) = (&now.areas[id], part.basis.version().and(set.as_deref()));
        let offer = set.map_or(Offer::Fixed(&part.setpoints), |it| flexible(area, it));
        areas.extend(place(
            inputs,
            (id, area),
            set.and(area.terms.supply_voltage_pu),
            offer,
        ));
    }
    let problem = Problem {
        grid: &inputs.grid,
        rules: &inputs.rules(start, &Earlier::default()),
        outlooks: &inputs.outlooks(start, periods)?,
        areas: &areas,
        most_threads: rayon::current_num_threads(),
    };
    Ok(Edited::new(problem, &plan.outcome, &more, has_time))
}

fn collapse_alarm(start: jiff::Timestamp, periods: &[usize]) -> Option<String> {
    let times = periods.iter().map(|it| start + PERIOD * *it as i32);
    let times = some_of(times.map(|it| it.to_string()))?;
    Some(format!(
        "may collapse the voltage: no power flow was found for its edited setpoints at {times}. \
         The listed flows and violations are of the nearest state that has one, and understate it"
    ))
}

/// Whether the edit's own power flow decides it.
fn is_of_flows(it: &Violation) -> bool {
    matches!(
        it.kind,
        Kind::Overload | Kind::Angle | Kind::LowVoltage | Kind::HighVoltage
    )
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
