//! What needs someone's attention.

use std::sync::Arc;

use jiff::{SignedDuration, Timestamp};
use ledger::{Cycle, Event, EventKind, Overview, Verdict};
use protocol::Survey;
use serde::Serialize;
use summary::{Basis, Costs, FallbackReason};

use crate::Console;
use crate::errors::{Errors, LARGE_ERROR};
use crate::in_force::InForce;

const EVENTS_SHOWN: usize = 10;
/// Several times what an election or a change of scheduler takes.
const LATE: SignedDuration = SignedDuration::from_secs(10);

#[derive(Debug, Serialize)]
pub struct Alarm {
    /// `None` for a condition that still holds.
    at: Option<Timestamp>,
    area: Option<String>,
    text: String,
}

impl Alarm {
    fn general(text: String) -> Self {
        let (at, area) = (None, None);
        Self { at, area, text }
    }
}

/// `is_readable` says whether a read has just succeeded, which takes a leader and a majority.
pub fn of_processes(survey: &Survey, is_readable: bool) -> Vec<Alarm> {
    let mut texts = Vec::new();
    let answers = survey.0.iter().filter_map(|(_, it)| it.as_ref().ok());
    // Replicas go on naming a leader for a while after it, or its majority, has gone.
    let is_led = survey.best().is_some_and(|best| {
        let serving = answers.filter(|health| health.serving).count();
        Some(best.id) == best.leader && 2 * serving > best.members.len()
    });
    if !is_led && !is_readable {
        texts.push("The registry has no leader, so nothing can be saved or published".into());
    } else if survey.best().is_some() {
        match survey.schedulers() {
            [] => texts.push("No scheduler is running".into()),
            [only] => texts.push(format!("Only {only} is running, so there is no standby")),
            _ => {}
        }
    }
    for (address, health) in &survey.0 {
        match health {
            Ok(health) if health.serving => {}
            Ok(_) => texts.push(format!(
                "Replica {address} is catching up, or has no leader"
            )),
            Err(_) => texts.push(format!("Replica {address} is not answering")),
        }
    }
    for (identity, end) in survey.certificates_ending() {
        let end = end.strftime("%F %H:%M UTC");
        texts.push(format!("The certificate of {identity} ends at {end}"));
    }
    texts.into_iter().map(Alarm::general).collect()
}

/// `due` is when the gate should close, with its delay.
pub fn of_gate(cycle: &Cycle, due: Timestamp, now: Timestamp) -> Option<Alarm> {
    let late = now.duration_since(cycle.closed_at.unwrap_or(due));
    let (number, seconds) = (cycle.number, late.as_secs());
    let text = match cycle.closed_at {
        None => format!("The gate of cycle {number} is {seconds} s late"),
        Some(_) => format!("Cycle {number} has no schedule, {seconds} s after its gate closed"),
    };
    (late > LATE).then(|| Alarm::general(text))
}

pub fn of_schedule(overview: &Overview, in_force: Option<&InForce>) -> Vec<Alarm> {
    let Some(ended) = &overview.last_ended else {
        return Vec::new();
    };
    let mut faults = in_force.map_or(Vec::new(), |it| violations(&it.costs));
    match &ended.schedule {
        None => faults.push("was skipped, so every area holds its exchange".into()),
        Some(schedule) if schedule.on_fallback > 0 => {
            let (count, areas) = (schedule.on_fallback, schedule.areas);
            faults.push(format!("put {count} of {areas} areas on fallback"));
        }
        Some(_) => {}
    }
    let alarm = |fault| Alarm::general(format!("Cycle {} {fault}", ended.cycle.number));
    faults.into_iter().map(alarm).collect()
}

/// The transmission limits that a schedule breaks, however slightly.
pub fn violations(costs: &Costs) -> Vec<String> {
    let mut found = Vec::new();
    let mut note = |amount: f64, least: f64, what: &str, unit: &str| {
        if amount > 0.0 {
            let rounded = (amount / least).ceil() * least;
            let decimals = -least.log10().round() as usize;
            found.push(format!("{what} up to {rounded:.decimals$} {unit}"));
        }
    };
    note(costs.unserved_mw, 0.01, "fails to balance by", "MW");
    if costs.overload_mw > costs.unserved_mw {
        note(costs.overload_mw, 0.01, "overloads the grid by", "MW");
    }
    let excess = costs.voltage_excess_pu;
    note(excess, 1e-4, "takes a voltage out of its range by", "pu");
    found
}

pub fn of_areas(console: &Arc<Console>, overview: &Overview) -> Vec<Alarm> {
    let mut alarms = Vec::new();
    let errors = Errors::refresh(console, overview);
    for status in &overview.areas {
        let mut raise = |text| {
            let area = Some(status.area.clone());
            alarms.push(Alarm {
                area,
                ..Alarm::general(text)
            });
        };
        status.troubles().cloned().for_each(&mut raise);
        match status.basis {
            Basis::Fallback(FallbackReason::Uncertified) => {
                raise("It can't certify its input".into())
            }
            Basis::Fallback(_) => {}
            Basis::Summary { digest, .. } => match errors.get(&digest) {
                Some(&Some(share)) if share > LARGE_ERROR => {
                    raise(format!(
                        "Its error_mva is {:.0}% of its set's width",
                        100.0 * share
                    ));
                }
                _ => {}
            },
        }
        let report = status.last_report.iter();
        for report in report.filter(|it| it.verification.verdict != Verdict::Passed) {
            let (cycle, result) = (report.cycle, &report.verification);
            raise(format!(
                "Cycle {cycle} {}: {}",
                result.verdict, result.detail
            ));
        }
        // One is owed for a moment after every publication.
        if status.results_owed > 1 {
            raise(format!("It owes {} results", status.results_owed));
        }
    }
    alarms
}

/// The newest first.
pub fn of_events(events: Vec<Event>) -> impl Iterator<Item = Alarm> {
    use EventKind::{Delayed, Refrozen, Revoked, Skipped, Upkeep};
    let events = events.into_iter().rev();
    let notable =
        events.filter(|it| matches!(it.kind, Delayed | Refrozen | Skipped | Revoked | Upkeep));
    notable.take(EVENTS_SHOWN).map(|event| Alarm {
        at: Some(event.at),
        area: event.area,
        text: event.detail,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_violation_is_too_small_to_name() {
        let costs = |overload_mw, unserved_mw, voltage_excess_pu| Costs {
            overload_mw,
            unserved_mw,
            voltage_excess_pu,
            ..Costs::default()
        };
        assert!(violations(&costs(0.0, 0.0, 0.0)).is_empty());
        assert_eq!(
            violations(&costs(1e-4, 0.0, 1e-6)),
            [
                "overloads the grid by up to 0.01 MW",
                "takes a voltage out of its range by up to 0.0001 pu"
            ]
        );
        assert_eq!(
            violations(&costs(2.5, 2.5, 0.0)),
            ["fails to balance by up to 2.50 MW"]
        );
    }
}
