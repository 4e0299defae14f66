//! The lists as [`grid::Fitting`] takes them.

use std::cell::OnceCell;
use std::sync::Arc;

use grid::matpower::Case;
use grid::{Below, Fitting, Layout, List, Mention, Origin, Target};
use jiff::Timestamp;

use super::{CASE, CONTINGENCIES, INTERFACES, Inputs, LISTS, LOADS, METER, OUTAGES, UNITS};

/// What is known of one list beyond its rows.
#[derive(Default)]
pub struct Past<'a> {
    /// As [`List::below`].
    pub below: Vec<Below<&'a [u8]>>,
    pub bases: Vec<Origin<'a>>,
}

/// `None` if it can't be read.
pub fn layout_of(case: &[u8]) -> Option<Layout> {
    Some(Case::parse(CASE, case).ok()?.layout())
}

impl Inputs {
    pub(crate) fn layout(&self) -> &Layout {
        self.catalogue.layout(self.grid.case())
    }

    /// Refuses unless each row that counts from `start` on means what it was meant to.
    pub(crate) fn check_lists<'a>(
        &'a self,
        before: &'a Self,
        start: Timestamp,
        past: impl Fn(&str) -> Past<'a>,
    ) -> Result<(), String> {
        let is_same_case = Arc::ptr_eq(&self.grid, &before.grid);
        let (fitting, mut lists) = (OnceCell::new(), Vec::new());
        for file in LISTS {
            let Past { below, bases } = past(file);
            if is_same_case && bases.is_empty() {
                continue;
            }
            let list = List {
                file,
                rows: self.mentions(file, start),
                in_force: before.mentions(file, start),
                below: (below.iter().filter(|_| !is_same_case))
                    .filter_map(|it| it.read(|it| before.read_list(file, it, start)))
                    .collect(),
                bases,
            };
            let new = || Fitting::new(CASE, before.layout(), self.layout());
            lists.push((fitting.get_or_init(new), list));
        }
        Fitting::fit_all(&mut lists)
    }

    /// The lists that have followed their elements into another `case`, from what they were `below`.
    pub(crate) fn lists_ahead_of<'a>(
        &self,
        case: &[u8],
        below: impl Fn(&str) -> Vec<Below<&'a [u8]>>,
        start: Timestamp,
    ) -> Vec<String> {
        let changed = Vec::from_iter(LISTS.into_iter().filter(|it| !below(it).is_empty()));
        let Some(next) = (!changed.is_empty()).then(|| layout_of(case)).flatten() else {
            return Vec::new();
        };
        let fitting = Fitting::new(CASE, self.layout(), &next);
        let ahead = changed.into_iter().filter(|file| {
            let read = |it: &Below<&[u8]>| it.read(|it| self.read_list(file, it, start));
            let below = Vec::from_iter(below(file).iter().filter_map(read));
            fitting.has_gone_ahead(&self.mentions(file, start), &below)
        });
        ahead.map(String::from).collect()
    }

    fn read_list(&self, file: &str, bytes: &[u8], start: Timestamp) -> Option<Vec<Mention>> {
        let (grid, catalogue) = (self.grid.clone(), self.catalogue.clone());
        let only = |it: &str| (it == file).then_some(bytes);
        let read = Self::on(grid, catalogue, self.forecast.clone(), only).ok()?;
        Some(read.mentions(file, start))
    }

    fn mentions(&self, file: &str, start: Timestamp) -> Vec<Mention> {
        let buses = &self.grid.case().buses;
        let at = |row: usize, what: String| Mention::new(Target::Bus(buses[row].id), what, "");
        match file {
            INTERFACES => (self.interfaces.iter())
                .map(|(area, &bus)| at(self.grid.row(bus), area.clone()))
                .collect(),
            LOADS => (self.loads.iter().enumerate())
                .filter_map(|(row, it)| Some(at(row, format!("the profile {}", it.as_ref()?))))
                .collect(),
            OUTAGES => (self.outages.iter())
                .filter(|it| it.overlaps(&(start..Timestamp::MAX)))
                .map(|it| it.mention())
                .collect(),
            UNITS => self.units.iter().map(|it| it.mention()).collect(),
            METER => (self.meter.iter())
                .filter(|it| it.counts_at(start))
                .map(|it| it.mention())
                .collect(),
            CONTINGENCIES => self.contingencies.mentions().collect(),
            _ => Vec::new(),
        }
    }
}
