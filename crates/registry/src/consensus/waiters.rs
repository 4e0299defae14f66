//! Wakes each long poll only for the changes that concern it.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use ledger::{Event, EventKind, Ledger};
use tokio::sync::watch;
use tokio::time::timeout;

/// How long an area's poll is left waiting after one of that area's own writes. The area knows of
/// those already, and answering each would cost as many calls as the writes themselves.
const ECHO_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub enum Topic<'a> {
    Area(&'a str),
    Gate,
    /// Its revision is the version of the inputs.
    Inputs,
    Anything,
}

impl Topic<'_> {
    pub(super) fn revision(self, ledger: &Ledger) -> u64 {
        match self {
            Self::Area(id) => ledger.area_revision(id),
            Self::Gate => ledger.cycle_revision(),
            Self::Inputs => ledger.inputs().version,
            Self::Anything => ledger.revision(),
        }
    }
}

/// The areas that some entries changed, and whether that is news to each. `None` stands for all.
#[derive(Default)]
pub(super) struct Changes(BTreeMap<Option<String>, bool>);

impl Changes {
    pub fn everything() -> Self {
        Self([(None, true)].into())
    }

    pub fn add(&mut self, event: &Event, ledger: &Ledger) {
        use EventKind::*;
        let is_echo = matches!(event.kind, Declared | Withdrew | Submitted | Reported);
        *self.0.entry(event.area.clone()).or_default() |= !is_echo;
        // A neighbour's fallback may have moved with it, which has no event of its own.
        for other in event.area.iter().flat_map(|it| ledger.neighbours(it)) {
            if ledger.area_revision(other) >= event.revision {
                self.0.insert(Some(other.into()), true);
            }
        }
    }
}

/// Each channel signals every change, and counts those that are news.
#[derive(Default)]
pub struct Waiters {
    /// Each area that has been waited on. Only enrolled ones get here.
    areas: Mutex<BTreeMap<String, watch::Sender<u64>>>,
    exchange: watch::Sender<u64>,
    anything: watch::Sender<u64>,
}

impl Waiters {
    /// Changes with each event of the whole exchange.
    pub fn exchange(&self) -> watch::Receiver<u64> {
        self.exchange.subscribe()
    }

    pub(super) fn wake(&self, Changes(changes): Changes) {
        let areas = self.areas();
        let tell = |channel: &watch::Sender<u64>, is_news: bool| {
            channel.send_modify(|news| *news += u64::from(is_news));
        };
        for (area, &is_news) in &changes {
            match area {
                Some(area) => areas.get(area).into_iter().for_each(|it| tell(it, is_news)),
                None => (areas.values().chain([&self.exchange])).for_each(|it| tell(it, true)),
            }
        }
        if !changes.is_empty() {
            tell(&self.anything, true);
        }
    }

    /// Returns once the topic `has_changed`.
    pub(super) async fn wait(&self, topic: Topic<'_>, has_changed: impl Fn() -> bool) {
        let mut changes = match topic {
            Topic::Area(id) => self.areas().entry(id.into()).or_default().subscribe(),
            Topic::Gate | Topic::Inputs => self.exchange(),
            Topic::Anything => self.anything.subscribe(),
        };
        let mut seen = *changes.borrow_and_update();
        while !has_changed() {
            _ = changes.changed().await;
            let news = timeout(ECHO_AFTER, changes.wait_for(|&news| news != seen)).await;
            seen = news.ok().and_then(Result::ok).map_or(seen, |news| *news);
        }
    }

    fn areas(&self) -> MutexGuard<'_, BTreeMap<String, watch::Sender<u64>>> {
        self.areas.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
