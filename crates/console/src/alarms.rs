//! What needs someone's attention.

use std::sync::Arc;

use jiff::{SignedDuration, Timestamp};
use ledger::{AreaStatus, Cycle, Ended, Event, Overview, Standing, Verdict};
use serde::Serialize;
use summary::{Basis, FallbackReason};

use crate::Console;
use crate::errors::{Errors, LARGE_ERROR};
use crate::in_force::InForce;

const EVENTS_SHOWN: usize = 10;
const EVENTS_STAY: SignedDuration = SignedDuration::from_hours(1);
/// Several times what an election or a change of scheduler takes.
const LATE: SignedDuration = SignedDuration::from_secs(10);
/// Many times what a verification takes.
const RESULT_DUE: SignedDuration = SignedDuration::from_secs(30);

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
    let mut faults = in_force.map_or(Vec::new(), |it| it.alarms.clone());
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

/// The newest few, and how many more there are.
pub fn of_events<'a>(
    events: impl Iterator<Item = &'a Event>,
    now: Timestamp,
) -> (Vec<Alarm>, usize) {
    let mut fresh = events
        .filter(|it| now.duration_since(it.at) < EVENTS_STAY)
        .fuse();
    let shown = fresh.by_ref().take(EVENTS_SHOWN).map(|event| Alarm {
        at: Some(event.at),
        area: event.area.clone(),
        text: event.detail.clone(),
    });
    (shown.collect(), fresh.count())
}
