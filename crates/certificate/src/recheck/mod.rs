//! Proves a stored summary safe again, from its evidence.
//!
//! The verifier shares no mistake with the prover that made it, so its `plain` proof has the last word.
//! The `quick` one is for callers who trust the fast prover. The outer bound and
//! `error_mva` don't bear on safety, and aren't judged here.

mod misses;
mod plain;
mod quick;
mod record;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use grid::Day;
use summary::{Encoded, Summary};
use verifier::Budget;

use crate::{Certified, Evidence, Rejected};
use quick::Doubted;
pub use record::{Hints, Record};

/// Who is to prove a stored summary again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Method {
    /// The fast prover, and the verifier wherever that doesn't get through.
    Quickest,
    #[default]
    VerifierOnly,
}

/// Proves a summary's set safe again, trusting the fast prover, but nothing in it or in its evidence.
pub fn check(day: &Day, summary: Summary, evidence: Evidence) -> Result<Certified, Rejected> {
    check_by(Method::Quickest, day, summary, evidence, &|_| ())
}

/// The same. `progress` is told how many periods are proved so far.
pub fn check_by(
    method: Method,
    day: &Day,
    summary: Summary,
    evidence: Evidence,
    progress: &(dyn Fn(usize) + Sync),
) -> Result<Certified, Rejected> {
    confirm(
        (method, Budget::default()),
        day,
        summary,
        evidence,
        progress,
    )
}

/// [`check`] for a summariser, which can't wait long for the verifier.
pub fn check_within(
    day: &Day,
    summary: Summary,
    evidence: Evidence,
) -> Result<Certified, Rejected> {
    let budget = crate::physics::budget(day);
    confirm((Method::Quickest, budget), day, summary, evidence, &|_| ())
}

fn confirm(
    (method, budget): (Method, Budget),
    day: &Day,
    summary: Summary,
    evidence: Evidence,
    progress: &(dyn Fn(usize) + Sync),
) -> Result<Certified, Rejected> {
    let record = Record::new(day, &summary, &evidence)?;
    let most_chosen = record.check_plans()?;
    let count = AtomicUsize::new(0);
    let advance = || progress(count.fetch_add(1, Relaxed) + 1);
    let doubted = (method == Method::Quickest).then(|| quick::doubted(&record, &advance));
    let doubted = (doubted.flatten()).unwrap_or_else(|| Doubted {
        sets: Vec::from_iter(0..day.periods),
        misses: Vec::from_iter(0..day.periods),
    });
    count.store(day.periods - doubted.sets.len(), Relaxed);
    plain::confirm(&record, &doubted.sets, most_chosen, budget, &advance)?;
    plain::try_misses(&record, &doubted.misses)?;
    // Last, so that a claim which is false is refused for that.
    let encoded = Encoded::new(&summary);
    if evidence.summary != encoded.digest() {
        return Err(Rejected::Differs(
            "the evidence names another summary".into(),
        ));
    }
    Ok(Certified {
        summary,
        encoded,
        evidence,
    })
}
