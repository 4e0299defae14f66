//! What is left of a period that has begun.

use std::sync::Arc;

use grid::{Complex, Day, Kind, PERIOD};

use super::study::Case;
use super::{Station, aim, lock};

impl Station {
    /// The day of `case`, in which each store may give until the first period's end what it has now.
    /// Energy that is spent is not offered again.
    pub(super) fn rest_of(&self, case: &Case, is_live: bool) -> Arc<Day> {
        let passed = self.now().duration_since(case.day.start);
        let left = 1.0 - passed.div_duration_f64(PERIOD);
        if !is_live || left <= 0.0 || left >= 1.0 || case.day.stores.is_empty() {
            return case.day.clone();
        }
        let mut day = Day::clone(&case.day);
        let idle = aim::gains(&day, &vec![Complex::ZERO; day.devices.len()]);
        let (followed, base) = (lock(&self.followed), day.network.base_mva);
        let standing = followed.last_gains(day.start);
        for store in &mut day.stores {
            let device = &day.devices[store.device];
            let id = &device.id;
            let Some(state) = case.conditions.stores.get(id) else {
                continue;
            };
            // What the outputs that stand would drain in a whole period, and where they will leave it.
            let drain = (idle[id] - standing.and_then(|it| it.get(id)).unwrap_or(&0.0)) / base;
            let end = state / base - drain;
            let drain_to = |limit: f64| drain + (end - limit) / left;
            // One that is past a limit needn't race back. It may rest, if a whole period would let it.
            let rest = match device.kind {
                Kind::Charger => store.drain(store.plan[0]),
                _ => 0.0,
            };
            let (least, most) = (store.energy_min[0], store.energy_max[0]);
            store.energy_min[0] =
                store.energy - drain_to(least).max(rest.min(store.energy - least));
            store.energy_max[0] = store.energy - drain_to(most).min(rest.max(store.energy - most));
        }
        day.into()
    }
}
