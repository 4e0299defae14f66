//! Limits that one file had and the next has lost, as after an export without them.

use std::collections::{BTreeMap, HashMap};

use super::{Element, Elements, Renumbering};
use crate::error::some_of;

/// A rating that grows this many times is a placeholder, such as 9900 MVA or 99999 kA.
const PLACEHOLDER: f32 = 20.0;

/// For each bus in service, by its number, whether its file limits its voltage from below and from above.
pub(crate) type BusLimits = BTreeMap<u64, [bool; 2]>;

/// Names the branches and buses that had a limit in the `earlier` file, and have none `now`.
pub(crate) fn lost_limits(
    earlier: (&Elements, BusLimits),
    now: (&Elements, BusLimits),
    renumbering: &Renumbering,
) -> Vec<String> {
    let followed = |(number, had): (&u64, &[bool; 2])| Some((renumbering.number(*number)?, *had));
    let limited = BusLimits::from_iter(earlier.1.iter().filter_map(followed));
    let has_lost = |(number, has): &(&u64, &[bool; 2])| {
        (limited.get(number)).is_some_and(|had| (0..2).any(|end| had[end] && !has[end]))
    };
    let buses = now.1.iter().filter(has_lost);
    let buses = Vec::from_iter(buses.map(|it| format!("bus {}", it.0)));
    let branches = now.0.lost_ratings(earlier.0, renumbering);
    let lists = [
        ("branches have lost their ratings", branches),
        ("buses have lost a voltage limit", buses),
    ];
    let lists = lists.iter().filter(|it| !it.1.is_empty());
    lists
        .map(|(what, items)| format!("{what}: {}", some_of(items)))
        .collect()
}

/// Each with the place of its element.
type Ratings = Vec<(f32, usize)>;

/// A table, and whether it is of couplers.
type Kind<'a> = (&'a str, bool);

impl Elements {
    /// Each set of twins, with their ratings from the highest down. None counts as the highest.
    fn ratings(
        &self,
        renumbering: &Renumbering,
        parts_couplers: bool,
    ) -> HashMap<(Kind<'_>, Vec<u64>), Ratings> {
        let mut sets = HashMap::<_, Vec<_>>::new();
        for (at, it) in self.all.iter().enumerate() {
            let numbers = it.buses.iter().map(|it| renumbering.number(*it));
            let mut buses = numbers.collect::<Option<Vec<_>>>().unwrap_or_default();
            buses.sort_unstable();
            let kind = (it.table(), parts_couplers && it.figures[..2] == [0.0; 2]);
            let set = sets.entry((kind, buses)).or_default();
            set.push((rating(it), at));
        }
        for set in sets.values_mut() {
            set.sort_by(|a, b| b.0.total_cmp(&a.0));
        }
        sets
    }

    pub(crate) fn lost_ratings(&self, earlier: &Self, renumbering: &Renumbering) -> Vec<String> {
        // An export that splits busbars numbers them afresh, and its new couplers are no line's heirs.
        let is_renumbered = !renumbering.is_empty();
        let (then, now) = (
            earlier.ratings(renumbering, is_renumbered),
            self.ratings(&Renumbering::default(), is_renumbered),
        );
        // Some buses may not have been found again, so those of a table that went are matched with those that came.
        let mut strays = HashMap::<_, [Ratings; 2]>::new();
        for (side, [own, other]) in [[&then, &now], [&now, &then]].into_iter().enumerate() {
            for (key, set) in own.iter().filter(|it| !other.contains_key(it.0)) {
                strays.entry(key.0).or_default()[side].extend(set);
            }
        }
        for set in strays.values_mut().flatten() {
            set.sort_by(|a, b| b.0.total_cmp(&a.0).then(a.1.cmp(&b.1)));
        }
        let kept = (now.iter()).filter_map(|(key, set)| Some([then.get(key)?, set]));
        let pairs = kept.chain(strays.values().map(<[_; 2]>::each_ref));
        let pairs = pairs.flat_map(|[then, now]| then.iter().zip(now));
        let lost = pairs.filter(|(then, now)| now.0 > PLACEHOLDER * then.0);
        let mut lost = Vec::from_iter(lost.map(|(_, now)| now.1));
        lost.sort_unstable();
        lost.into_iter().map(|at| self.stable_name(at)).collect()
    }
}

fn rating(element: &Element) -> f32 {
    element.rating.unwrap_or(f32::INFINITY)
}
