//! How much each current summary may leave out.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use ledger::Overview;
use protocol::calls::MAX_FETCH;
use summary::{Basis, Digest, Summary};

use crate::Console;

/// Summaries usually leave under 6% of their width unaccounted for.
pub const LARGE_ERROR: f64 = 0.15;

/// A set counts as at least this wide, in MVA. One with no flexible device has only its error for a width.
const LEAST_WIDTH: f64 = 0.1;

/// For each current full summary, its [`error_share`], or `None` while it is being fetched.
#[derive(Default)]
pub struct Errors(Mutex<HashMap<Digest, Option<f64>>>);

impl Errors {
    /// Returns what is known, and fetches the rest in the background so that the page never waits.
    pub fn refresh(console: &Arc<Console>, overview: &Overview) -> HashMap<Digest, Option<f64>> {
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
            // A call costs a viewer as much of its allowance as 2 MB do.
            for batch in missing.chunks(MAX_FETCH) {
                let payloads = console.client.fetch(batch).await.unwrap_or_default();
                let share = |bytes: &[u8]| Some(error_share(&Summary::decode(bytes).ok()?));
                let all = move || Vec::from_iter(payloads.iter().map(|it| share(it)));
                let shares = tokio::task::spawn_blocking(all).await.unwrap_or_default();
                let mut known = console.errors.lock();
                known.retain(|digest, _| !batch.contains(digest));
                known.extend(batch.iter().copied().zip(shares));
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
    let width = largest(|period| period.outer.enclosure(0.0).diameter());
    largest(|period| period.error_mva) / width.max(LEAST_WIDTH)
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
        let share_of = |periods: &[serde_json::Value]| {
            let summary = serde_json::json!({
                "area": "a", "quality": "full", "interface_voltage_pu": [1, 1], "links": [],
                "periods": periods
            });
            error_share(&serde_json::from_value(summary).unwrap())
        };
        assert!(share_of(&[period(0.002, 0.0023)]) < LARGE_ERROR);
        let share = share_of(&[period(5.0, 0.5), period(0.5, 2.0)]);
        assert!((share - 0.2).abs() < 1e-5 && share > LARGE_ERROR);
    }
}
