//! What needs someone's attention.

use std::sync::Arc;

use jiff::{SignedDuration, Timestamp};
use ledger::{AreaStatus, Cycle, Ended, Event, Overview, Standing, Verdict};
use serde::Serialize;
use summary::{Basis, FallbackReason, Header};

use crate::Console;
use crate::errors::{Errors, LARGE_ERROR};
use crate::in_force::InForce;

const EVENTS_SHOWN: usize = 10;
/// Several times what an election or a change of scheduler takes.
const LATE: SignedDuration = SignedDuration::from_secs(10);
/// Many times what a verification takes.
const RESULT_DUE: SignedDuration = SignedDuration::from_secs(30);
/// The scheduler takes a branch that is this little over its rating to be at it.
const ROUNDING_MVA: f64 = 1e-3;

#[derive(Clone, Debug, Serialize)]
pub struct Alarm {
    /// `None` for a condition that still holds.
    at: Option<Timestamp>,
    area: Option<String>,
    text: String,
}

impl Alarm {
    pub fn general(text: String) -> Self {
        let (at, area) = (None, None);
        Self { at, area, text }
    }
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
    let mut faults = in_force.map_or(Vec::new(), |it| violations(&it.header));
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
pub fn violations(header: &Header) -> Vec<String> {
    let costs = &header.costs;
    let mut found = Vec::new();
    let mut note = |amount: f64, least: f64, what: &str, unit: &str| {
        if amount > 0.0 {
            let rounded = (amount / least).ceil() * least;
            let decimals = -least.log10().round() as usize;
            found.push(format!("{what} up to {rounded:.decimals$} {unit}"));
        }
    };
    note(costs.unserved_mw, 0.01, "fails to balance by", "MW");
    // `overload_mw` is the larger of the two, and the worst branches are listed.
    let overload = match costs.overload_mw > costs.unserved_mw {
        true => costs.overload_mw,
        false if costs.unserved_mw > 0.0 => (header.congested.iter())
            .map(|line| line.peak_mva - line.rating_mva)
            .filter(|excess| *excess > ROUNDING_MVA)
            .fold(0.0, f64::max),
        false => 0.0,
    };
    note(overload, 0.01, "overloads the grid by", "MW");
    let excess = costs.voltage_excess_pu;
    note(excess, 1e-4, "takes a voltage out of its range by", "pu");
    found
}

pub fn of_areas(console: &Arc<Console>, overview: &Overview, now: Timestamp) -> Vec<Alarm> {
    let mut alarms = Vec::new();
    let errors = Errors::refresh(console, overview);
    for status in overview
        .areas
        .iter()
        .filter(|it| it.standing != Standing::Retired)
    {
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
        match status.results_owed {
            1 if !is_verifying(status, overview.last_ended.as_ref(), now) => {
                raise("It owes a result".into())
            }
            0 | 1 => {}
            owed => raise(format!("It owes {owed} results")),
        }
    }
    alarms
}

/// Whether the newest schedule is too new for its result to be missed.
fn is_verifying(status: &AreaStatus, last: Option<&Ended>, now: Timestamp) -> bool {
    last.is_some_and(|last| {
        let reported = status.last_report.as_ref().map(|it| it.cycle);
        let is_owed = last.schedule.is_some() && reported != Some(last.cycle.number);
        is_owed && now.duration_since(last.at) <= RESULT_DUE
    })
}

pub fn of_events<'a>(events: impl Iterator<Item = &'a Event>) -> impl Iterator<Item = Alarm> {
    events.take(EVENTS_SHOWN).map(|event| Alarm {
        at: Some(event.at),
        area: event.area.clone(),
        text: event.detail.clone(),
    })
}

#[cfg(test)]
mod tests {
    use summary::{Congestion, Costs};

    use super::*;

    /// For a schedule whose worst branch is rated at 8 MVA.
    fn found(
        overload_mw: f64,
        unserved_mw: f64,
        voltage_excess_pu: f64,
        peak_mva: f64,
    ) -> Vec<String> {
        let costs = Costs {
            overload_mw,
            unserved_mw,
            voltage_excess_pu,
            ..Costs::default()
        };
        let line = Congestion {
            branch: 1,
            from_bus: 1,
            to_bus: 2,
            rating_mva: 8.0,
            peak_mva,
            periods: 1,
        };
        violations(&Header {
            cycle: 1,
            start: Timestamp::UNIX_EPOCH,
            costs,
            congested: vec![line],
        })
    }

    #[test]
    fn no_violation_is_too_small_to_name() {
        assert!(found(0.0, 0.0, 0.0, 8.0).is_empty());
        assert_eq!(
            found(1e-4, 0.0, 1e-6, 8.0),
            [
                "overloads the grid by up to 0.01 MW",
                "takes a voltage out of its range by up to 0.0001 pu"
            ]
        );
        assert_eq!(
            found(2.5, 2.5, 0.0, 8.0001),
            ["fails to balance by up to 2.50 MW"]
        );
    }

    #[test]
    fn a_larger_imbalance_hides_no_overload() {
        assert_eq!(
            found(50.0, 50.0, 0.0, 38.0),
            [
                "fails to balance by up to 50.00 MW",
                "overloads the grid by up to 30.00 MW"
            ]
        );
    }
}
