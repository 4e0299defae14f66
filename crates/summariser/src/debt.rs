//! Leaves the batteries' end charge to the poles, as a debt in the links.
//!
//! A baseline that makes it up has a ramp at the end of the day. That moves with every cycle, and each
//! of its periods needs a new proof. With a debt the batteries stand idle in the baseline instead.

use std::borrow::Cow;

use certificate::Frame;
use grid::{Day, Kind, Store};

use crate::classes::Fleet;

/// The most of its span that a battery may owe. Poles move a class in step and waste some of its room, so
/// they can't bring every battery into a narrower window.
const MOST_DEBT: f64 = 0.81;
/// The share of level batteries' allowances that a debt must leave them. A set loses about a third of what those do.
const LEAST_KEPT: f64 = 0.95;

/// Whether the classes have an end charge that the poles could be asked to see to.
pub fn is_possible(day: &Day, fleet: &Fleet) -> bool {
    let most = members(day, fleet).map(|it| end_share(&day.stores[it]));
    let most = most.fold(0.0, f64::max);
    0.0 < most && most <= MOST_DEBT
}

/// Whether the debt costs the batteries too much of their `last` period's allowances.
///
/// Poles repay in step, so a class pays for its neediest battery. A ramp brings each to its own end charge.
pub fn is_dear(day: &Day, fleet: &Fleet, last: &Frame) -> bool {
    let ideal = |it: usize| fleet.energy(it) * (1.0 - end_share(&day.stores[it])) / 2.0;
    let allowed: f64 = members(day, fleet).map(|it| f64::from(last.down[it])).sum();
    allowed < LEAST_KEPT * members(day, fleet).map(ideal).sum::<f64>()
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
