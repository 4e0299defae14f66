//! Wakes each long poll only for the changes that concern it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledger::Ledger;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::Replica;

const MAX_WAIT: Duration = Duration::from_mins(1);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    Area(String),
    Gate,
    Anything,
}

impl Topic {
    fn revision(&self, ledger: &Ledger) -> u64 {
        match self {
            Self::Area(id) => ledger.area_revision(id),
            Self::Gate => ledger.cycle_revision(),
            Self::Anything => ledger.revision(),
        }
    }
}

pub struct Waiters {
    replica: Replica,
    /// The latest revision of each topic that has been waited on. Only enrolled areas get here.
    topics: Mutex<BTreeMap<Topic, watch::Sender<u64>>>,
}

impl Waiters {
    /// One task hears of each applied batch, and compares a number for each topic.
    pub fn start(replica: Replica) -> Arc<Self> {
        let mut changes = replica.changes();
        let topics = Mutex::default();
        let waiters = Arc::new(Self { replica, topics });
        let weak = Arc::downgrade(&waiters);
        tokio::spawn(async move {
            while changes.changed().await.is_ok()
                && let Some(waiters) = weak.upgrade()
            {
                waiters.refresh();
            }
        });
        waiters
    }

    fn refresh(&self) {
        let topics = self.topics.lock().expect("no holder panics");
        self.replica.peek(|ledger| {
            for (topic, latest) in topics.iter() {
                let now = topic.revision(ledger);
                latest.send_if_modified(|seen| std::mem::replace(seen, now) != now);
            }
        });
    }

    /// Returns once the topic's revision is above `after`, or when the wait is over.
    pub async fn wait(&self, topic: Topic, after: u64, wait_ms: u32) {
        let mut latest = {
            let mut topics = self.topics.lock().expect("no holder panics");
            let first = |topic: &Topic| self.replica.peek(|ledger| topic.revision(ledger));
            let latest = topics.entry(topic);
            latest
                .or_insert_with_key(|topic| watch::Sender::new(first(topic)))
                .subscribe()
        };
        let wait = Duration::from_millis(wait_ms.into()).min(MAX_WAIT);
        _ = timeout(wait, latest.wait_for(|&revision| revision > after)).await;
    }
}
