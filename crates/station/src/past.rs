//! What an area must still know after a restore, which takes the registry back and moves `state` away.
//!
//! It is kept beside the key.

use std::sync::{Mutex, Once};

use protocol::Memo;
use serde::{Deserialize, Serialize};

use super::inputs::Switch;
use super::record::{Carriers, Record};
use crate::Config;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Past {
    /// Whether it has ever had a live schedule to follow.
    pub has_followed: bool,
    /// The receipts for which 0.5.0 had no place in the input folder, until they are kept as a document.
    pub switches: Vec<Switch>,
    /// The gateways whose master the plant follows.
    pub carriers: Carriers,
}

pub struct PastFile {
    /// A rehearsal has none, since its past is another.
    memo: Option<Memo>,
    followed: Once,
    carriers: Mutex<Carriers>,
}

impl PastFile {
    pub fn new(config: &Config) -> Self {
        let registry = Some(&config.registry).filter(|it| !it.rehearsal);
        Self {
            memo: registry.map(|it| Memo::new(&it.identity, "past-1")),
            followed: Once::new(),
            carriers: Mutex::default(),
        }
    }

    pub fn read(&self) -> Past {
        self.memo.as_ref().map(Memo::read).unwrap_or_default()
    }

    /// It blocks.
    pub fn note(&self, record: &Record) {
        if (record.orders.iter()).any(|it| it.is_live && it.schedule.is_some()) {
            (self.followed).call_once(|| self.update(|it| it.has_followed = true));
        }
        // A new record has never had any, so it overwrites nothing.
        let mut noted = self.carriers.lock().expect("no holder panics");
        if record.carriers > *noted {
            noted.clone_from(&record.carriers);
            self.update(|it| it.carriers = noted.clone());
        }
    }

    /// It blocks.
    pub fn forget_switches(&self) {
        if !self.read().switches.is_empty() {
            self.update(|it| it.switches.clear());
        }
    }

    fn update(&self, change: impl FnOnce(&mut Past)) {
        if let Some(memo) = &self.memo {
            memo.update(change);
        }
    }
}
