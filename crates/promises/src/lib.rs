//! Checks a recorded history against the promises.
//!
//! The checker sees what clients sent and got back, and what the registry held at the end. It
//! depends on no other flexgate crate, so a mistake in the registry's rules or in the containment
//! test can't excuse itself here.
//!
//! A call takes effect at some instant between its two lines. One with no answer, or with the
//! outcome `unknown`, may take effect at any later time, or never. A rule reports a violation only
//! if every order that these windows allow breaks it, so a correct system is never accused.

mod folder;
mod history;
mod record;
mod rules;
mod timeline;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use folder::{Folder, ReadError};
pub use history::{Call, Op, Outcome, parse_history};
pub use record::{
    CertifiedSet, Entry, Final, Link, Period, Probe, Record, Schedule, Supply, Verdict,
};

use timeline::Timeline;

/// The promises, numbered as in the documentation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// An acknowledged version is never lost, and an area's versions only increase.
    Saved = 1,
    /// A schedule names one acknowledged, unsuperseded version, and stays inside its set.
    Named,
    /// A missing or stale summary means the fallback, and nothing else does.
    Fallback,
    /// A published schedule is durable, and the same for everyone.
    Immutable,
    /// Every area's result is reported, and the first one stands.
    Reported,
    /// No schedule mixes two states of a tie.
    Ties,
    /// A replica catches up before it votes or answers.
    Recovery,
    /// A schedule rests on every delivery of the schedulers' inputs from before its gate.
    Inputs,
}

/// One piece of evidence that a promise was broken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "promise {}: {}", self.promise as u8, self.evidence)
    }
}

/// Checks every promise but for containment, which [`check_setpoints`] adds.
pub fn check(record: &Record) -> Vec<Violation> {
    let timeline = Timeline::new(record);
    [
        (Promise::Saved, rules::saved::check(&timeline)),
        (Promise::Named, rules::named::check(&timeline)),
        (Promise::Fallback, rules::fallback::check(&timeline)),
        (Promise::Immutable, rules::immutable::check(&timeline)),
        (Promise::Reported, rules::reported::check(&timeline)),
        (Promise::Ties, rules::ties::check(&timeline)),
        (Promise::Recovery, rules::recovery::check(&record.probes)),
        (Promise::Inputs, rules::inputs::check(&timeline)),
    ]
    .into_iter()
    .flat_map(|(promise, found)| {
        found
            .into_iter()
            .map(move |evidence| Violation { promise, evidence })
    })
    .collect()
}

/// Checks that an area's setpoints lie in the set of the version that the schedule names.
///
/// This is separate from [`check`] so that a day's summaries need not be in memory at once.
pub fn check_setpoints(schedule: &Schedule, area: &str, set: &CertifiedSet) -> Option<Violation> {
    let fault = rules::named::outside(set, &schedule.areas.get(area)?.setpoints)?;
    Some(Violation {
        promise: Promise::Named,
        evidence: format!("cycle {}: {area}'s setpoints {fault}", schedule.cycle),
    })
}
