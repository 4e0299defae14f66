//! Which flexible device each id such as `sgen:3` means.
//!
//! Outputs, charge readings, the stores' account and a control room's wiring all go by these ids, and
//! none of them knows when an export has counted its rows afresh.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};

use super::{Element, Elements, Renumbering};

/// The first of a device's figures is its saved power, which any export may change.
const RATINGS: std::ops::RangeFrom<usize> = 1..;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeviceIds {
    present: Vec<Element>,
    /// By id, the last that had each of the others.
    gone: BTreeMap<String, Element>,
}

impl DeviceIds {
    pub(crate) fn new(present: Elements) -> Self {
        Self {
            present: present.all,
            gone: BTreeMap::new(),
        }
    }

    pub fn has(&self, id: &str) -> bool {
        self.present.iter().any(|it| it.label.id == id)
    }

    pub(crate) fn has_same_devices(&self, other: &Self) -> bool {
        self.present == other.present
    }

    pub(crate) fn follow(&mut self, renumbering: &Renumbering) {
        for device in self.present.iter_mut().chain(self.gone.values_mut()) {
            let numbers = device.buses.iter().filter_map(|it| renumbering.number(*it));
            device.buses = numbers.collect();
        }
    }

    /// Refuses if an id passes straight from one device to another.
    pub(crate) fn check_kept(&self, next: &Self) -> Result<(), String> {
        let [then, now] = [self, next].map(Self::elements);
        let Some((old, new)) = traded(&then, &now).next() else {
            return Ok(());
        };
        let new = match old.to_string() == new.to_string() {
            true => "another of those there".to_owned(),
            false => new.to_string(),
        };
        Err(format!(
            "the outputs and readings of {old} would become those of {new}. Keep each flexible \
             device's index, or give it an unused one"
        ))
    }

    /// Goes on to the `next` files. Gives each id that was last another device's, or whose device had another id.
    pub fn take(&mut self, next: Self) -> Vec<String> {
        let [then, now] = [&*self, &next].map(Self::elements);
        let mut changed = Vec::from_iter(traded(&then, &now).map(|it| it.1.label.id.clone()));
        let lacks = |all: &Elements, it: &Element| all.listed(&it.label.id).is_empty();
        let left = then.all.iter().filter(|it| lacks(&now, it));
        (self.gone).extend(left.map(|it| (it.label.id.clone(), it.clone())));
        let came = Vec::from_iter(now.all.iter().filter(|it| lacks(&then, it)));
        for new in &came {
            let is_changed = match self.gone.get(&new.label.id) {
                Some(old) => !resembles(old, new),
                None => self.gone.values().any(|old| resembles(old, new)),
            };
            changed.extend(is_changed.then(|| new.label.id.clone()));
        }
        self.gone.retain(|_, it| lacks(&now, it));
        self.present = next.present;
        changed
    }

    fn elements(&self) -> Elements {
        Elements::new("device", self.present.iter().cloned())
    }
}

/// Whether they are one device, where no other has a claim to be.
fn resembles(old: &Element, new: &Element) -> bool {
    let has_own_name = !old.label.name.is_empty() && !old.has_counted_name();
    let is_rated = old.figures[RATINGS].iter().any(|it| it.is_normal());
    let is_told = is_rated || old.buses == new.buses || old.figures == new.figures;
    old.label.name == new.label.name && (has_own_name || is_alike(old, new) && is_told)
}

/// The two devices of each id that both files have, if they differ. Every flexible device is judged in every
/// export, so unlike one that a list names, a twin keeps its id unless it is found under another.
fn traded<'a>(
    then: &'a Elements,
    now: &'a Elements,
) -> impl Iterator<Item = (&'a Element, &'a Element)> {
    let mut restated = HashMap::new();
    then.all.iter().enumerate().filter_map(move |(from, old)| {
        let to = *now.listed(&old.label.id).first()?;
        let new = &now.all[to];
        let only_power_differs = (&old.label, &old.buses, &old.figures[RATINGS])
            == (&new.label, &new.buses, &new.figures[RATINGS]);
        let site = restated.entry((old.table(), &old.buses));
        if old == new
            || only_power_differs && *site.or_insert_with(|| is_restated([then, now], old))
        {
            return None;
        }
        let went = now.find(&then.identity(from + 1));
        let came = then.find(&now.identity(to + 1));
        let rivals = [
            went.filter(|it| *it != to).map(|it| &now.all[it]),
            came.filter(|it| *it != from).map(|it| &then.all[it]),
        ];
        // An unlike one at its bus is no rival to one that has only moved.
        let has_moved = (&old.label, &old.figures) == (&new.label, &new.figures);
        let mut rivals = (rivals.into_iter().flatten()).chain(displaced([then, now], [old, new]));
        let has_rival = rivals.any(|it| !has_moved || it.figures == old.figures);
        let may_be_same = went == Some(to) || old.buses == new.buses || resembles(old, new);
        (has_rival || !may_be_same || is_replaced([then, now], [old, new])).then_some((old, new))
    })
}

/// If an id changes its bus, the like devices that came to the old bus or left the new one. No name tells
/// them from its own device, so the rows may only have shifted.
fn displaced<'a>(
    [then, now]: [&'a Elements; 2],
    [old, new]: [&'a Element; 2],
) -> impl Iterator<Item = &'a Element> {
    let sides = [(old, then, now), (new, now, then)].into_iter();
    let sides = sides.filter(move |it| old.buses != new.buses && !is_named(it.1, it.0));
    sides.flat_map(|(device, own, other)| {
        let has_stayed = |twin: &Element| {
            (own.listed(&twin.label.id).iter()).any(|&at| own.all[at].buses == twin.buses)
        };
        let twins = other.twins(device).map(|at| &other.all[at]);
        twins.filter(move |it| is_alike(it, device) && !is_named(other, it) && !has_stayed(it))
    })
}

fn is_alike(one: &Element, other: &Element) -> bool {
    one.figures[RATINGS] == other.figures[RATINGS]
}

fn is_named(all: &Elements, device: &Element) -> bool {
    all.namesake(device).is_some() && !device.has_counted_name()
}

/// Whether each file has figures at a device's bus that the other lacks. If two then match, it is by chance.
fn is_restated(files: [&Elements; 2], device: &Element) -> bool {
    let [then, now] =
        files.map(|it| Vec::from_iter(it.twins(device).map(|at| &it.all[at].figures)));
    then.iter().any(|it| !now.contains(it)) && now.iter().any(|it| !then.contains(it))
}

/// Whether other ratings are no rerating: the name has changed too, or they have passed to or from a twin.
fn is_replaced([then, now]: [&Elements; 2], [old, new]: [&Element; 2]) -> bool {
    if is_alike(old, new) {
        return false;
    }
    if is_named(then, old) && is_named(now, new) {
        return old.label.name != new.label.name;
    }
    let has_passed = |device: &Element, own: &Elements, other: &Elements| {
        let twins = other.twins(device).map(|at| &other.all[at]);
        twins.filter(|it| is_alike(it, device)).any(|twin| {
            !(own.listed(&twin.label.id).iter()).any(|&at| is_alike(&own.all[at], twin))
        })
    };
    has_passed(old, then, now) || has_passed(new, now, then)
}
