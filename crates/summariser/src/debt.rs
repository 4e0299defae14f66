//! Leaves the batteries' end charge to the poles, as a debt in the links.
//!
//! A baseline that makes it up has a ramp at the end of the day. That moves with every cycle, and each
//! of its periods needs a new proof. With a debt the batteries stand idle in the baseline instead.

use std::borrow::Cow;

use grid::{Day, Kind, Store};

use crate::classes::Fleet;

/// The most of its span that a battery may owe. Poles move a class in step and waste some of its room, so
/// they can't bring every battery into a narrower window.
const MOST_DEBT: f64 = 0.81;

/// Whether the classes have an end charge that the poles could be asked to see to.
pub fn is_possible(day: &Day, fleet: &Fleet) -> bool {
    let most = members(day, fleet).map(|it| end_share(&day.stores[it]));
    let most = most.fold(0.0, f64::max);
    0.0 < most && most <= MOST_DEBT
}

/// The share of a battery's span that it must hold after the last period.
pub fn end_share(store: &Store) -> f64 {
    let (least, last) = (store.energy_min[0], store.energy_min.len() - 1);
    (store.energy_min[last] - least) / (store.energy_max[0] - least)
}

/// The day with the limits that the baseline itself must keep.
pub fn excused<'a>(day: &'a Day, fleet: &Fleet) -> Cow<'a, Day> {
    let mut day = Cow::Borrowed(day);
    for index in Vec::from_iter(members(&day, fleet).filter(|_| fleet.owes)) {
        let limits = &mut day.to_mut().stores[index].energy_min;
        let least = limits[0];
        limits.fill(least);
    }
    day
}

/// The batteries that are in a class.
fn members(day: &Day, fleet: &Fleet) -> impl Iterator<Item = usize> {
    let is_battery = |store: &Store| day.devices[store.device].kind == Kind::Battery;
    (0..day.stores.len()).filter(move |&it| is_battery(&day.stores[it]) && fleet.energy(it) > 0.0)
}
