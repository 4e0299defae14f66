//! How much more each battery holds than it would if nobody had asked anything of it.
//!
//! An area is paid for moves from its plan. So a plan must not count on energy that the area has been paid to keep.

use std::collections::BTreeMap;
use std::sync::Arc;

use grid::{Conditions, Day, Store};
use jiff::Timestamp;

use super::Entry;

/// The periods that have orders are fewer.
const KEPT_PERIODS: usize = 8;
/// Less than this is only what outputs that are on plan may be off by, in MWh.
const LEAST_MWH: f64 = 2.5e-4;

/// By device id, in MWh.
pub type HeldEnergies = BTreeMap<String, f64>;

/// After each of the last periods that had outputs, by its start. Any other period changes nothing.
#[derive(Clone, Default)]
pub struct Held(BTreeMap<Timestamp, Arc<HeldEnergies>>);

impl Held {
    pub fn at(&self, start: Timestamp) -> HeldEnergies {
        let last = self.0.range(..start).next_back();
        last.map(|it| HeldEnergies::clone(it.1)).unwrap_or_default()
    }

    /// What to note if the stores `gain` so many MWh in the day's first period, unless that is no news.
    pub fn after(
        &self,
        day: &Day,
        conditions: &Conditions,
        gain: impl Fn(&str) -> f64,
    ) -> Option<Entry> {
        let (before, base) = (self.at(day.start), day.network.base_mva);
        // A battery that is off keeps what it has.
        let mut all = before.clone();
        let has_plan = |it: &&Store| day.devices[it.device].may_hold_back();
        for store in day.stores.iter().filter(has_plan) {
            let id = &day.devices[store.device].id;
            let spread = conditions.spreads.get(id).unwrap_or(&[0.0; 2]);
            let held = store.held_if_idle(spread.map(|it| it / base)) * base + gain(id);
            let last = before.get(id).copied().unwrap_or_default();
            if (held - last).abs() > LEAST_MWH {
                all.insert(id.clone(), held);
            }
        }
        all.retain(|_, it| it.abs() > LEAST_MWH);
        let noted = self.0.get(&day.start).map_or(&before, |it| it);
        (all != *noted).then(|| Entry::Held(day.start, all.into()))
    }

    pub fn set(&mut self, start: Timestamp, all: Arc<HeldEnergies>) {
        self.0.insert(start, all);
        if self.0.len() > KEPT_PERIODS {
            self.0.pop_first();
        }
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        (self.0.iter()).map(|(start, all)| Entry::Held(*start, all.clone()))
    }
}
