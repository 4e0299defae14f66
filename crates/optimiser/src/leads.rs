//! What searches for less violation have found, for later solves on the same grid to start from.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use grid::matpower::Case;

use crate::network::Saved;
use crate::transmission::Conditions;

/// The best end of each period that was searched.
pub(crate) type Ends = Vec<(Conditions<'static>, Saved)>;

type Latest = Option<(Case, Arc<Ends>)>;

#[derive(Default)]
pub struct Leads {
    latest: Arc<Mutex<Latest>>,
    rounds: Arc<AtomicU64>,
    is_at_leisure: bool,
}

impl Leads {
    /// The same leads, for a solve that no gate waits for. Only that tries further starts on a large grid.
    pub fn at_leisure(&self) -> Self {
        Self {
            latest: self.latest.clone(),
            rounds: self.rounds.clone(),
            is_at_leisure: true,
        }
    }

    pub(crate) fn is_at_leisure(&self) -> bool {
        self.is_at_leisure
    }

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
