//! Tells which of a forecast's columns have only changed their unit.

use std::collections::{BTreeMap, BTreeSet};

use crate::inputs::figures::Scaled;

/// A column that makes up for all of its devices' change, but for this share, was restated with them.
const LEFT_OVER: f64 = 0.05;

/// By column: what its old rows must be multiplied by to go with the `new` figures, and the devices that use it.
/// `growth` is the logarithm of how much it has grown.
pub fn changes_of_unit<'a>(
    old: &BTreeMap<String, Scaled>,
    new: &'a BTreeMap<String, Scaled>,
    growth: impl Fn(&str) -> Option<f64>,
    loads: &BTreeSet<&String>,
) -> BTreeMap<&'a String, (f64, Vec<&'a String>)> {
    let mut users = BTreeMap::<_, Vec<_>>::new();
    for (id, (columns, _)) in new {
        for key in columns.iter().flatten() {
            users.entry(key).or_default().push(id);
        }
    }
    let mut units = BTreeMap::from_iter(users.into_iter().filter_map(|(key, ids)| {
        let pairs = ids
            .iter()
            .map(|&id| scaled_by(key, old.get(id)?, &new[id], loads.contains(id)));
        let factor = common_factor(&pairs.collect::<Option<Vec<_>>>()?.concat())?;
        let is_made_up = factor == 1.0 || (growth(key)? / factor.ln() - 1.0).abs() < LEFT_OVER;
        is_made_up.then_some((key, (factor, ids)))
    }));
    // A device takes its new figures for all of its columns, or for none.
    loop {
        let is_whole = |id: &&String| new[*id].0.iter().flatten().all(|it| units.contains_key(it));
        match units.iter().find(|(_, it)| !it.1.iter().all(is_whole)) {
            Some((&key, _)) => units.remove(key),
            None => return units,
        };
    }
}

/// The old and the new value of each of a device's figures that a column scales, if it has kept its columns.
fn scaled_by(key: &String, old: &Scaled, new: &Scaled, is_load: bool) -> Option<Vec<(f64, f64)>> {
    let [plan, reactive, limit] = new.0.each_ref().map(Option::as_ref);
    let is_active = [plan, limit].contains(&Some(key));
    let is_reactive = reactive.or(plan.filter(|_| is_load)) == Some(key);
    let places = (0..4).filter(|&it| [is_active, is_reactive, is_active, is_active][it]);
    let places = places.filter(|&it| old.1[it].is_finite() || new.1[it].is_finite());
    (old.0 == new.0).then(|| places.map(|it| (old.1[it], new.1[it])).collect())
}

/// That by which every one of them has shrunk.
fn common_factor(pairs: &[(f64, f64)]) -> Option<f64> {
    let first = pairs.iter().find(|it| it.1 != 0.0);
    let factor = first.map_or(1.0, |(old, new)| old / new);
    let has_shrunk = |(old, new): &(f64, f64)| (new * factor - old).abs() <= 1e-6 * old.abs();
    pairs.iter().all(has_shrunk).then_some(factor)
}
