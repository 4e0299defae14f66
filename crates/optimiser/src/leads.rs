//! What searches for less violation have found, for later solves on the same grid to start from.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use grid::matpower::Case;

use crate::network::Saved;
use crate::transmission::Conditions;

/// The best end of each period that was searched.
pub(crate) type Ends = Vec<(Conditions<'static>, Saved)>;

#[derive(Default)]
pub struct Leads {
    latest: Mutex<Option<(Case, Arc<Ends>)>>,
    rounds: AtomicU64,
}

impl Leads {
    pub(crate) fn on(&self, case: &Case) -> Arc<Ends> {
        let latest = self.latest.lock().expect("no holder panics");
        let usable = latest.as_ref().filter(|it| it.0 == *case);
        usable.map(|it| it.1.clone()).unwrap_or_default()
    }

    pub(crate) fn replace(&self, case: &Case, ends: Ends) {
        *self.latest.lock().expect("no holder panics") = Some((case.clone(), ends.into()));
    }

    /// Numbers the searches afar, so that each has other starts.
    pub(crate) fn next_round(&self) -> u64 {
        self.rounds.fetch_add(1, Ordering::Relaxed)
    }
}
