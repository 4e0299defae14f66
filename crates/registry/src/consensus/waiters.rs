//! Wakes each long poll only for the changes that concern it.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use ledger::Ledger;
use tokio::sync::watch;

use super::Machine;

#[derive(Clone, Copy)]
pub enum Topic<'a> {
    Area(&'a str),
    Gate,
    Anything,
}

impl Topic<'_> {
    fn revision(self, ledger: &Ledger) -> u64 {
        match self {
            Self::Area(id) => ledger.area_revision(id),
            Self::Gate => ledger.cycle_revision(),
            Self::Anything => ledger.revision(),
        }
    }
}

#[derive(Default)]
pub struct Waiters {
    /// Each area that has been waited on. Only enrolled ones get here.
    areas: Mutex<BTreeMap<String, watch::Sender<()>>>,
    exchange: watch::Sender<()>,
    anything: watch::Sender<()>,
}

impl Waiters {
    /// Changes with each event of the whole exchange.
    pub fn exchange(&self) -> watch::Receiver<()> {
        self.exchange.subscribe()
    }

    /// Tells of an event in one area, or with `None` one that may concern them all.
    pub(super) fn wake(&self, area: Option<&str>) {
        let areas = self.areas();
        match area {
            Some(area) => _ = areas.get(area).map(|it| it.send(())),
            None => (areas.values().chain([&self.exchange])).for_each(|it| _ = it.send(())),
        }
        _ = self.anything.send(());
    }

    fn subscribe(&self, topic: Topic) -> watch::Receiver<()> {
        match topic {
            Topic::Area(id) => self.areas().entry(id.into()).or_default().subscribe(),
            Topic::Gate => self.exchange(),
            Topic::Anything => self.anything.subscribe(),
        }
    }

    fn areas(&self) -> MutexGuard<'_, BTreeMap<String, watch::Sender<()>>> {
        self.areas.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Machine {
    /// Returns once the topic's revision is above `after`.
    pub async fn wait(&self, topic: Topic<'_>, after: u64) {
        let mut changes = self.waiters.subscribe(topic);
        while topic.revision(&self.applied().state.ledger) <= after {
            _ = changes.changed().await;
        }
    }
}
