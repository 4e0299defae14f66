//! The rows of a network file, by what they are rather than where they stand.
//!
//! Switching, ties and outages outlive the file that they were written for. One more row in the
//! next file, or a fresh index, must not point them at other equipment.

mod bindings;
mod device_ids;
mod fitting;
mod losses;
mod reference;
mod renumbering;

use std::collections::HashMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::error::quoted;
pub use bindings::Bindings;
pub use device_ids::DeviceIds;
pub use fitting::{Below, Fitting, Layout, List, Mention, Origin, Target};
pub(crate) use losses::{BusLimits, lost_limits};
pub use reference::Reference;
pub(crate) use renumbering::Buses;
pub use renumbering::Renumbering;

/// A branch, a generator or a device, as one file has it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Element {
    pub label: Label,
    /// By their numbers in the file, the lowest first.
    pub buses: Vec<u64>,
    /// What tells it from others between the same buses, such as its impedance and its rating.
    pub figures: Vec<f32>,
    /// In MVA.
    pub rating: Option<f32>,
}

/// What its file calls an element. A MATPOWER case calls it nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Label {
    /// Its table and its index there, as in `line:3`.
    pub id: String,
    pub name: String,
}

/// One kind of element of one file, in the order of their row numbers.
#[derive(Clone, Debug, Default)]
pub struct Elements {
    noun: &'static str,
    all: Vec<Element>,
    by_name: HashMap<String, Vec<usize>>,
}

/// Enough of an element to know it again in another file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    element: Element,
    has_own_name: bool,
    /// The figures of all of its table that join the same buses, and its own place among them.
    twins: Vec<Vec<f32>>,
    place: usize,
}

impl Element {
    pub fn new(label: Label, buses: impl IntoIterator<Item = u64>, figures: &[f64]) -> Self {
        let mut buses = Vec::from_iter(buses);
        buses.sort_unstable();
        Self {
            label,
            buses,
            figures: figures.iter().map(|&it| it as f32).collect(),
            rating: None,
        }
    }

    /// Infinity is no rating.
    pub fn rated(mut self, mva: f64) -> Self {
        self.rating = mva.is_finite().then_some(mva as f32);
        self.figures.extend(self.rating);
        self
    }

    fn table(&self) -> &str {
        self.label.id.split(':').next().unwrap_or_default()
    }

    fn has_counted_name(&self) -> bool {
        let index = self
            .label
            .id
            .split(':')
            .nth(1)
            .and_then(|it| it.parse().ok());
        index.is_some_and(|it| is_counted(&self.label.name, it))
    }

    /// Its name by its buses, as in `bus:4-7`.
    fn site(&self) -> String {
        site(&self.buses)
    }
}

pub(crate) fn site(buses: &[u64]) -> String {
    let numbers = Vec::from_iter(buses.iter().map(u64::to_string));
    format!("bus:{}", numbers.join("-"))
}

fn name_key(name: &str) -> String {
    format!("name:{}", name.trim().to_lowercase())
}

/// That of a name such as `007`. No reference is this, since they are looked up in lower case.
fn number_key(number: usize) -> String {
    format!("Number:{number}")
}

/// Whether a name may have been made from an index, as `Line 3` is, and so would stay with the index.
pub(crate) fn is_counted(name: &str, index: u64) -> bool {
    let numbers = name.split(|it: char| !it.is_ascii_digit());
    (numbers.filter_map(|it| it.parse::<u64>().ok())).any(|it| it.abs_diff(index) <= 1)
}

impl fmt::Display for Element {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&*self.label.id, &*self.label.name) {
            ("", _) => out.write_str(&self.site()),
            (id, "") => write!(out, "{id} at {}", self.site()),
            (id, name) => write!(out, "{id} {} at {}", quoted(name), self.site()),
        }
    }
}

impl Elements {
    pub(crate) fn new(noun: &'static str, all: impl IntoIterator<Item = Element>) -> Self {
        let (all, mut by_name) = (Vec::from_iter(all), HashMap::<_, Vec<_>>::new());
        for (at, element) in all.iter().enumerate() {
            let Label { id, name } = &element.label;
            let id = (!id.is_empty()).then(|| id.to_lowercase());
            let name = (!name.trim().is_empty()).then(|| name_key(name));
            let number = element.label.name.trim().parse().ok().map(number_key);
            for key in [Some(element.site()), id, name, number]
                .into_iter()
                .flatten()
            {
                by_name.entry(key).or_default().push(at);
            }
        }
        Self { noun, all, by_name }
    }

    /// The row, from 1, that a reference means in this file.
    pub fn row(&self, reference: &Reference) -> Result<usize, String> {
        let (noun, count) = (self.noun, self.all.len());
        let name = match reference {
            &Reference::Row(row) if (1..=count).contains(&row) => return Ok(row),
            Reference::Row(row) => {
                return Err(format!(
                    "there is no {noun} {row}: rows run from 1 to {count}"
                ));
            }
            Reference::Name(name) => name,
        };
        match *self.called(&name.trim().to_lowercase()) {
            [at] => Ok(at + 1),
            [] if name
                .trim()
                .parse()
                .is_ok_and(|row| (1..=count).contains(&row)) =>
            {
                Err(format!(
                    "no {noun} has the name {}: for that row, leave out the quotes",
                    quoted(name)
                ))
            }
            [] if count == 0 => Err(format!("there is no {noun} {}", quoted(name))),
            [] => Err(format!(
                "there is no {noun} {}: the first, for example, is {}",
                quoted(name),
                self.stable_name(0)
            )),
            [first, second, ..] => Err(format!(
                "more than one {noun} is {}: say which, as in {} or {}",
                quoted(name),
                self.stable_name(first),
                self.stable_name(second)
            )),
        }
    }

    /// What to call each, so that a new file can't mean another by it.
    pub fn names(&self) -> impl Iterator<Item = String> {
        (0..self.all.len()).map(|at| self.stable_name(at))
    }

    /// That of the element in a `row` that [`Self::row`] gave.
    pub fn identity(&self, row: usize) -> Identity {
        let element = &self.all[row - 1];
        Identity {
            element: element.clone(),
            has_own_name: self.namesake(element).is_some(),
            twins: (self.twins(element))
                .map(|it| self.all[it].figures.clone())
                .collect(),
            place: self.twins(element).take_while(|&it| it + 1 < row).count(),
        }
    }

    /// The row that a reference means here, if that is the element which it `meant` in another file.
    pub fn check(&self, reference: &Reference, meant: &Identity) -> Result<usize, String> {
        let row = self.row(reference)?;
        if self.is_same(row, meant) {
            return Ok(row);
        }
        let (noun, then, now) = (self.noun, &meant.element, &self.all[row - 1]);
        let now = match then.to_string() == now.to_string() {
            true => "may be another of those there".to_owned(),
            false => format!("is {now}"),
        };
        let cure = match self.find(meant) {
            Some(at) => format!("call it {}", self.stable_name(at)),
            None => format!("say again which {noun} is meant"),
        };
        Err(format!(
            "{noun} {} was {then}, and in the new file {now}: {cure}",
            reference.to_string().escape_debug()
        ))
    }

    /// Whether that is one of these, just as this file has it.
    pub(crate) fn has(&self, meant: &Identity) -> bool {
        (self.twins(&meant.element)).any(|it| self.all[it] == meant.element)
    }

    /// The place, from 0, of an element from another file.
    pub fn find(&self, meant: &Identity) -> Option<usize> {
        let places = self
            .namesake(&meant.element)
            .into_iter()
            .chain(self.twins(&meant.element));
        places
            .take(MOST_TRIED)
            .find(|&at| self.is_same(at + 1, meant))
    }

    /// A name of its own decides. Without one its buses do, and between twins their figures.
    /// What can't be told is not the same.
    fn is_same(&self, row: usize, meant: &Identity) -> bool {
        let then = &meant.element;
        if let Some(at) = self.namesake(then).filter(|_| meant.has_own_name)
            && !self.may_have_taken_name(at, then)
        {
            return at + 1 == row;
        }
        let found = self.identity(row);
        let now = &found.element;
        if (now.table(), &now.buses) != (then.table(), &then.buses) {
            return false;
        }
        let alike = |it: &Identity, to: &Element| {
            let places = 0..it.twins.len();
            Vec::from_iter(places.filter(|&at| it.twins[at] == to.figures))
        };
        let (were, are) = (alike(meant, then), alike(&found, then));
        if let ([_], &[place]) = (&were[..], &are[..]) {
            return place == found.place;
        }
        // It may have been rerated, unless its old figures went to a twin or its new ones came from one.
        let is_within =
            |some: &[usize], all: &[usize]| some.iter().all(|it| all.binary_search(it).is_ok());
        let is_rerated =
            is_within(&are, &were) && is_within(&alike(meant, now), &alike(&found, now));
        let has_stayed = found.place == meant.place && (now.figures == then.figures || is_rerated);
        // Only an index shows that a new twin came after it.
        let has_index = !now.label.id.is_empty() && now.label.id == then.label.id;
        let [before, after] = [meant, &found].map(|it| it.twins.len());
        has_stayed && (before == after || (before < after && has_index))
    }

    /// Whether the element `at` may have the name of one from another file only because an export counts them.
    fn may_have_taken_name(&self, at: usize, then: &Element) -> bool {
        let now = &self.all[at];
        if (&now.buses, &now.figures) == (&then.buses, &then.figures) {
            return false;
        }
        let is_still_there = || {
            self.twins(then)
                .any(|it| self.all[it].figures == then.figures)
        };
        (now.label.id == then.label.id && then.has_counted_name())
            || (then.label.name.contains(|it: char| it.is_ascii_digit()) && is_still_there())
    }

    fn listed(&self, key: &str) -> &[usize] {
        self.by_name.get(key).map_or(&[], Vec::as_slice)
    }

    /// Those that a name in lower case may mean.
    fn called(&self, name: &str) -> &[usize] {
        let by_buses = || {
            let (buses, circuit) = name.split_once('#').unwrap_or((name, ""));
            let buses = buses.strip_prefix("bus:")?.split('-');
            let mut buses: Vec<u64> = buses.map(|it| it.parse().ok()).collect::<Option<_>>()?;
            buses.sort_unstable();
            let all = self.listed(&site(&buses));
            match circuit {
                "" => Some(all),
                _ => (all.get(circuit.parse::<usize>().ok()?.checked_sub(1)?))
                    .map(std::slice::from_ref),
            }
        };
        match by_buses().unwrap_or(self.listed(name)) {
            [] => self.listed(&name_key(name)),
            found => found,
        }
    }

    /// The one element that has the name of one from any file.
    fn namesake(&self, element: &Element) -> Option<usize> {
        match *self.listed(&name_key(&element.label.name)) {
            [at] => Some(at),
            _ => None,
        }
    }

    /// Those that have the table and the buses of an element from any file.
    fn twins<'a>(&'a self, element: &'a Element) -> impl Iterator<Item = usize> + 'a {
        let beside = self.listed(&element.site()).iter().copied();
        beside.filter(|&at| self.all[at].table() == element.table())
    }

    fn stable_name(&self, at: usize) -> String {
        let element = &self.all[at];
        match (&*element.label.id, self.listed(&element.site())) {
            ("", [_]) => element.site(),
            ("", all) => format!("{}#{}", element.site(), all.partition_point(|&it| it <= at)),
            (id, _) => id.to_owned(),
        }
    }
}

/// A refusal looks among this many twins for the one that was meant.
const MOST_TRIED: usize = 100;
