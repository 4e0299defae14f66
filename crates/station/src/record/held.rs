//! How much more each battery holds than it would if nobody had asked anything of it.
//!
//! An area is paid for moves from its plan. So a plan must not count on energy that the area has been paid to keep.

use std::collections::BTreeMap;
use std::sync::Arc;

use grid::{Conditions, Day, PERIOD};
use jiff::Timestamp;

use super::Entry;
use super::gain::SAME_MWH;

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

    /// What to note once the batteries' gains in the period from `start` have changed, from the first of their
    /// `gains` to the second, in MWh. It is worked out afresh for those that its outputs' `day` has, if the schedule's plan had them too.
    pub fn after(
        &self,
        start: Timestamp,
        day: Option<(&Day, &Conditions)>,
        gains: &BTreeMap<String, [f64; 2]>,
        was_planned: impl Fn(&str) -> bool,
        told: impl Fn(&str) -> Vec<f64>,
    ) -> Vec<Entry> {
        let (before, noted) = (self.at(start), self.at(start + PERIOD));
        let of = |all: &HeldEnergies, id: &str| all.get(id).copied().unwrap_or_default();
        // An outage or a withdrawal can undo what the schedule asked of a battery, but asks nothing of it.
        let moved = |(id, [then, now]): (&String, &[f64; 2])| {
            let undone = of(&before, id) - of(&noted, id);
            (
                id.clone(),
                (now - then).clamp(undone.min(0.0), undone.max(0.0)),
            )
        };
        let mut moves = HeldEnergies::from_iter(gains.iter().map(moved));
        if let Some((day, conditions)) = day {
            let base = day.network.base_mva;
            for store in &day.stores {
                let id = &day.devices[store.device].id;
                let Some([_, gain]) = gains
                    .get(id)
                    .filter(|_| day.devices[store.device].may_hold_back() && was_planned(id))
                else {
                    continue;
                };
                let spread = conditions.spreads.get(id).unwrap_or(&[0.0; 2]);
                let if_idle = store.held_if_idle(spread.map(|it| it / base)) * base;
                let last = of(&before, id);
                // Minutes with no row take the count no further than some row would have.
                let asked = told(id).into_iter().map(|it| if_idle + it);
                let [least, most] = asked.fold([last; 2], |[a, b], it| [a.min(it), b.max(it)]);
                let held = (if_idle + gain).max(least).min(most);
                let held = if (held - last).abs() > LEAST_MWH {
                    held
                } else {
                    last
                };
                moves.insert(id.clone(), held - of(&noted, id));
            }
        }
        moves.retain(|_, it| it.abs() > SAME_MWH);
        // Later periods that have outputs already start from this one's end.
        let later = self
            .0
            .range(start + PERIOD..)
            .map(|it| (*it.0, HeldEnergies::clone(it.1)));
        let entry = |(start, mut all): (Timestamp, HeldEnergies)| {
            for (id, by) in &moves {
                *all.entry(id.clone()).or_default() += by;
            }
            all.retain(|_, it| it.abs() > LEAST_MWH);
            Entry::Held(start, all.into())
        };
        let all = [(start, noted)].into_iter().chain(later);
        all.filter(|_| !moves.is_empty()).map(entry).collect()
    }

    /// Of the batteries that it has counted any for.
    pub fn ids(&self) -> impl Iterator<Item = &String> {
        self.0.values().flat_map(|it| it.keys())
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
