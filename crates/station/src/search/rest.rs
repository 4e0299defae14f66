//! What is left of a period that has begun.

use std::collections::BTreeMap;
use std::sync::Arc;

use grid::{Complex, Conditions, Day, Kind};

use super::Case;
use crate::record::Unseen;
use crate::record::gain::{self, Gains};

/// A case, at one instant.
#[derive(Clone)]
pub struct Rest {
    pub case: Case,
    /// The share of its first period that has passed, while that runs.
    pub passed: Option<f64>,
    /// Those of the outputs that stand for it.
    pub standing: Arc<Gains>,
    /// By store: the gaps since that period began, and since the store was read.
    pub unseen: BTreeMap<String, Unseen>,
    pub memory: Arc<dispatcher::Memory>,
}

impl Rest {
    /// Whether a verdict rests on its case alone. In a period that has begun it depends on the time too.
    pub(super) fn is_lasting(&self) -> bool {
        self.passed.is_none() && self.case.restated.is_none()
    }

    /// The same under [`Case::restated`].
    pub fn restated(&self) -> Option<Self> {
        let mut other = self.clone();
        other.case.area = other.case.restated.take()?;
        other.case.day = other.case.area.day(&other.case.conditions).ok()?.into();
        Some(other)
    }

    /// The same as if the plant had followed `gains` in the gaps of this period, or else what is booked.
    /// `None` if it has had no gap.
    ///
    /// Outputs that the stores can give in that case, they can give whatever was really followed. For no
    /// copy asks a store for more than it has over the time left, so that ratio never falls within a
    /// period. This says nothing of any other outputs, or of a later period.
    pub fn as_if_following(&self, gains: Option<&Gains>) -> Option<Self> {
        let mut other = (!self.unseen.is_empty()).then(|| self.clone())?;
        let conditions = Arc::make_mut(&mut other.case.conditions);
        for (id, unseen) in &self.unseen {
            let own = gains.map(|it| it.get(id).copied().unwrap_or_default() * unseen.periods);
            let more = own.unwrap_or(unseen.booked) + unseen.booked * -1.0;
            *conditions.stores.get_mut(id)? += more.mwh;
            let spread = conditions.spreads.get_mut(id)?;
            *spread = [0, 1]
                .map(|way| (spread[way] - unseen.doubt[way]).max(0.0) + more.spread[way].max(0.0));
        }
        other.case.day = other.case.area.day(&other.case.conditions).ok()?.into();
        Some(other)
    }

    /// The day in which each store may give until the first period's end what it has now.
    /// Energy that is spent is not offered again. The later periods start where `gains` would leave
    /// the stores, or else the outputs that stand.
    pub fn day(&self, gains: Option<&Gains>) -> Arc<Day> {
        let (case, standing) = (&self.case, &*self.standing);
        let Some(passed) = self.passed.filter(|_| !case.day.stores.is_empty()) else {
            return case.day.clone();
        };
        let so_far =
            |gains: &Gains, id: &String| gains.get(id).copied().unwrap_or_default() * passed;
        // Limits come from what the stores hold now. If they rested on the outputs that stand, each
        // change of those could call for another.
        let mut conditions = Conditions::clone(&case.conditions);
        for (id, state) in &mut conditions.stores {
            let gain = so_far(standing, id);
            *state += gain.mwh;
            if gain.spread != [0.0; 2] {
                let spread = conditions.spreads.entry(id.clone()).or_default();
                *spread = [0, 1].map(|way| spread[way] + gain.spread[way]);
            }
        }
        let present = case.area.day(&conditions).expect("only its states are new");
        let mut day = Day::clone(&case.day);
        let base = day.network.base_mva;
        let idle = gain::of_outputs(&day, &vec![Complex::ZERO; day.devices.len()]);
        for (store, now) in day.stores.iter_mut().zip(&present.stores) {
            let device = &day.devices[store.device];
            // The drain that leaves its state as it is: a charger's plan.
            let level = idle[&device.id].mwh / base;
            let in_time_left = |drain: f64| level + (drain - level) / (1.0 - passed);
            // One that is past a limit needn't race back. It may rest, if a whole period would let it.
            let rest = match device.kind {
                Kind::Charger => now.drain(now.plan[0]),
                _ => 0.0,
            };
            let [most, least] = [now.energy_min[0], now.energy_max[0]].map(|it| now.energy - it);
            store.energy = now.energy - so_far(gains.unwrap_or(standing), &device.id).mwh / base;
            store.energy_min[0] = store.energy - in_time_left(most).max(rest.min(most));
            store.energy_max[0] = store.energy - in_time_left(least).min(rest.max(least));
            store.plan[0] = now.plan[0];
        }
        day.into()
    }
}
