//! The verification of the last draft, which only a schedule with the same part waits for.
//!
//! A draft whose summary has gone stale can take minutes, and is never published.

use std::sync::{Arc, Mutex};

use station::search::Rehearsal;
use summary::Part;

use super::lock;

/// Held while the draft is verified.
pub type Finding = Arc<Mutex<Option<Rehearsal>>>;

#[derive(Default)]
pub struct Rehearsals(Mutex<Option<(Part, Finding)>>);

impl Rehearsals {
    /// Replaces any earlier one, even if that is still at work.
    pub fn begin(&self, draft: &Part) -> Finding {
        let finding = Finding::default();
        *lock(&self.0) = Some((draft.clone(), finding.clone()));
        finding
    }

    /// It blocks while a draft of that part is being verified.
    pub fn take(&self, part: &Part) -> Option<Rehearsal> {
        let (draft, finding) = lock(&self.0).take()?;
        let is_same = (draft.basis, &draft.setpoints) == (part.basis, &part.setpoints);
        is_same.then(|| lock(&finding).take())?
    }

    #[cfg(test)]
    pub fn last(&self) -> Finding {
        lock(&self.0).as_ref().expect("one has begun").1.clone()
    }
}
