//! What searches for less violation have found, for later solves on the same grid to start from.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use grid::matpower::Case;

use crate::HeadStart;
use crate::conditions::Conditions;
use crate::network::Saved;

/// The best end of each period that was searched.
pub(crate) type Ends = Vec<(Conditions<'static>, Saved)>;

/// Takes each area's setpoints, as [`Outcome::setpoints`](crate::Outcome::setpoints) has them.
pub type Listener = dyn Fn(Vec<Vec<Vec<f64>>>) + Send + Sync;

/// Takes an area's place, and the least and the most P and Q to which a step has taken it. Those are all in its set.
pub type Sentinel = dyn Fn(usize, [[f64; 2]; 2]) + Send + Sync;

type Latest = Option<(Case, Arc<Ends>)>;

#[derive(Clone, Default)]
pub struct Leads {
    latest: Arc<Mutex<Latest>>,
    rounds: Arc<AtomicU64>,
    /// How many solves of the day have ended.
    pub(crate) solves: Arc<AtomicU64>,
    is_at_leisure: bool,
    pub(crate) head_start: Option<Arc<HeadStart>>,
    pub(crate) listener: Option<Arc<Listener>>,
    pub(crate) sentinel: Option<Arc<Sentinel>>,
}

impl Leads {
    /// The same leads, for a solve that no gate waits for. Only that tries further starts on a large grid.
    pub fn at_leisure(&self) -> Self {
        Self {
            is_at_leisure: true,
            ..self.clone()
        }
    }

    /// The same leads, for a solve that may go on from a rehearsal.
    pub fn with_head_start(&self, head_start: Arc<HeadStart>) -> Self {
        Self {
            head_start: Some(head_start),
            ..self.clone()
        }
    }

    /// The same leads, for a solve that tells of its setpoints before it balances the grid around them and checks
    /// its contingencies. If either goes badly it tells of others, and the schedule need not have any of them.
    pub fn telling(&self, listener: Arc<Listener>) -> Self {
        Self {
            listener: Some(listener),
            ..self.clone()
        }
    }

    /// The same leads, for a solve that shows after each step how far the areas have gone.
    pub fn watched_by(&self, sentinel: Arc<Sentinel>) -> Self {
        Self {
            sentinel: Some(sentinel),
            ..self.clone()
        }
    }

    /// The same leads, with a count of solves of their own.
    pub(crate) fn counting(&self) -> Self {
        Self {
            solves: Arc::default(),
            ..self.clone()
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
