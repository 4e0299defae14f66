//! What needs someone's attention.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use jiff::Timestamp;
use ledger::{Event, EventKind, Overview, Verdict};
use protocol::Survey;
use serde::Serialize;
use summary::{Basis, Digest, FallbackReason, Summary};

use crate::Console;

/// Summaries usually leave under 6% of their width unaccounted for.
const LARGE_ERROR: f64 = 0.15;
const EVENTS_SHOWN: usize = 10;

#[derive(Debug, Serialize)]
pub struct Alarm {
    /// `None` for a condition that still holds.
    at: Option<Timestamp>,
    area: Option<String>,
    text: String,
}

impl Alarm {
    fn standing(area: Option<&String>, text: impl Into<String>) -> Self {
        Self {
            at: None,
            area: area.cloned(),
            text: text.into(),
        }
    }
}

pub fn of_processes(survey: &Survey) -> Vec<Alarm> {
    let mut texts = Vec::new();
    if survey.leader().is_none() {
        texts.push("The registry has no leader, so nothing can be saved or published".into());
    } else if survey.schedulers().is_empty() {
        texts.push("No scheduler is running".into());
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
    texts
        .into_iter()
        .map(|text: String| Alarm::standing(None, text))
        .collect()
}

pub fn of_areas(console: &Arc<Console>, overview: &Overview) -> Vec<Alarm> {
    let mut alarms = Vec::new();
    let errors = Errors::refresh(console, overview);
    for status in &overview.areas {
        let mut raise = |text| alarms.push(Alarm::standing(Some(&status.area), text));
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
    let published = overview.last_ended.iter();
    for (cycle, schedule) in
        published.filter_map(|it| Some((it.cycle.number, it.schedule.as_ref()?)))
    {
        if schedule.on_fallback > 0 {
            let (count, areas) = (schedule.on_fallback, schedule.areas);
            let text = format!("Cycle {cycle} put {count} of {areas} areas on fallback");
            alarms.push(Alarm::standing(None, text));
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

/// For each current full summary, its [`error_share`], or `None` while it is being fetched.
#[derive(Default)]
pub struct Errors(Mutex<HashMap<Digest, Option<f64>>>);

impl Errors {
    /// Returns what is known, and fetches the rest in the background so that the page never waits.
    fn refresh(console: &Arc<Console>, overview: &Overview) -> HashMap<Digest, Option<f64>> {
        let full = overview
            .areas
            .iter()
            .filter_map(|status| match status.basis {
                Basis::Summary {
                    digest,
                    quality: summary::Quality::Full,
                    ..
                } => Some(digest),
                _ => None,
            });
        let mut known = console.errors.lock();
        let missing: Vec<_> = full.clone().filter(|it| !known.contains_key(it)).collect();
        *known = full
            .map(|it| (it, known.get(&it).copied().flatten()))
            .collect();
        let console = console.clone();
        tokio::spawn(async move {
            for digest in missing {
                match console
                    .summary(digest)
                    .await
                    .map(|summary| error_share(&summary))
                {
                    Ok(share) => console.errors.lock().insert(digest, Some(share)),
                    Err(_) => console.errors.lock().remove(&digest),
                };
            }
        });
        known.clone()
    }

    fn lock(&self) -> std::sync::MutexGuard<'_, HashMap<Digest, Option<f64>>> {
        self.0.lock().expect("no holder panics")
    }
}

/// The day's largest error over its largest width, so that a thin set at night raises no alarm.
fn error_share(summary: &Summary) -> f64 {
    let largest = |measure: fn(&summary::Period) -> f64| {
        summary.periods.iter().map(measure).fold(0.0, f64::max)
    };
    let width = largest(|period| period.outer.slice(&[], 0.0).diameter());
    largest(|period| period.error_mva) / width
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_error_is_judged_against_the_widest_period() {
        let period = |half: f64, error: f64| {
            let outer = [
                [1.0, 0.0, 0.8 * half],
                [-1.0, 0.0, 0.8 * half],
                [0.0, 1.0, 0.6 * half],
                [0.0, -1.0, 0.6 * half],
            ];
            serde_json::json!({
                "start": "2027-06-01T10:00:00Z", "plan": [0, 0], "columns": ["p_mw", "q_mvar"],
                "facets": outer, "outer": outer, "error_mva": error
            })
        };
        let summary = serde_json::json!({
            "area": "a", "quality": "full", "interface_voltage_pu": [1, 1], "links": [],
            "periods": [period(5.0, 0.5), period(0.5, 2.0)]
        });
        let share = error_share(&serde_json::from_value(summary).unwrap());
        assert!((share - 0.2).abs() < 1e-5 && share > LARGE_ERROR);
    }
}
