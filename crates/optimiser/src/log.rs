//! Tells the operator of each slow solve of the day, and why it was made.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::{Leads, Outcome};

/// A quicker solve is told of only at the debug level.
const SLOW: Duration = Duration::from_secs(1);

/// The solves within `work` name this cause.
pub fn because<T>(cause: &'static str, work: impl FnOnce() -> T) -> T {
    tracing::info_span!("again", cause).in_scope(work)
}

/// Counts it too. `from` says where it started.
pub fn solved(leads: &Leads, from: &'static str, began: Instant, outcome: &Outcome) {
    leads.solves.fetch_add(1, Relaxed);
    let (took_s, steps, ending) = (began.elapsed().as_secs_f32(), outcome.steps, outcome.ending);
    let unsecured = outcome.security.unsecured().count();
    match began.elapsed() >= SLOW {
        true => tracing::info!(from, took_s, steps, ?ending, unsecured, "solved the day"),
        false => tracing::debug!(from, took_s, steps, ?ending, unsecured, "solved the day"),
    }
}

/// Tells why a head start is of no use.
pub fn no_head_start<T>(cause: &'static str) -> Option<T> {
    tracing::info!(cause, "can't go on from an earlier solve");
    None
}

/// Tells at the debug level how long one part of a solve took.
pub fn timed<T>(part: &'static str, work: impl FnOnce() -> T) -> T {
    let (began, found) = (Instant::now(), work());
    tracing::debug!(part, took_s = began.elapsed().as_secs_f32());
    found
}
