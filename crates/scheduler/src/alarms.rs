//! What is wrong at this scheduler. All of it goes to the console, and a fault fails `/health` too.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::deliveries::Deliveries;

/// The forecast doesn't cover the open cycle.
pub const FORECAST: &str = "forecast";

#[derive(Clone, Debug, PartialEq)]
pub struct Alarm {
    pub topic: String,
    pub text: String,
    /// Otherwise it is a notice, of something that may be meant or is another's to mend.
    pub is_fault: bool,
}

impl Alarm {
    pub fn fault(topic: impl Into<String>, text: String) -> Self {
        let (topic, is_fault) = (topic.into(), true);
        Self {
            topic,
            text,
            is_fault,
        }
    }

    /// As much of its text as the registry keeps.
    pub fn brief(self) -> String {
        self.text[..self.text.floor_char_boundary(ledger::MAX_TEXT_BYTES)].into()
    }

    pub fn notice(topic: &str, text: String) -> Self {
        Self {
            is_fault: false,
            ..Self::fault(topic, text)
        }
    }
}

/// Those that its tasks have raised. Each stands until its task clears it.
#[derive(Clone, Default)]
pub struct Alarms {
    raised: Arc<Mutex<BTreeMap<String, Alarm>>>,
    /// Whether the gate is so far off that a feed may have yet to send its forecast.
    pub is_early: Arc<AtomicBool>,
}

impl Alarms {
    pub fn raise(&self, alarm: Alarm) {
        if self
            .raised()
            .insert(alarm.topic.clone(), alarm.clone())
            .as_ref()
            != Some(&alarm)
        {
            tracing::error!("{}", alarm.text);
        }
    }

    pub fn fail(&self, topic: &str, text: String) {
        self.raise(Alarm::fault(topic, text));
    }

    pub fn clear(&self, topic: &str) {
        self.raised().remove(topic);
    }

    /// With those about its inputs.
    pub fn all(&self, deliveries: &Deliveries) -> Vec<Alarm> {
        let mut all = deliveries.refusals();
        all.extend(self.raised().values().cloned());
        all.extend(deliveries.doubts().into_iter().map(|mut it| {
            it.is_fault |= it.topic == FORECAST && !self.is_early.load(Relaxed);
            it
        }));
        all
    }

    pub fn raised(&self) -> MutexGuard<'_, BTreeMap<String, Alarm>> {
        self.raised.lock().expect("no holder panics")
    }
}

/// The first few of a list, for a message. `None` if it is empty.
pub fn some_of(items: impl Iterator<Item = impl AsRef<str>>) -> Option<String> {
    let items = Vec::from_iter(items.map(|it| it.as_ref().to_owned()));
    (!items.is_empty()).then(|| grid::some_of(&items))
}
