//! Brings the day's iterate up to date with what [contingencies](crate::secure) would do to it.

use std::collections::BTreeSet;

use super::Joint;
use crate::Hurry;
use crate::margin::voltage::{Room, fitted, needs_of_period};

/// So many periods may be followed before another cycle can mend them.
const IMMINENT: usize = 2;

impl Joint<'_> {
    /// On a large grid, a collapse that is found from now on is guarded against only in the next cycle, unless it is imminent.
    /// Each would take about twenty more steps, and some period nearly always has one.
    pub fn defer_collapses(&self) {
        let day = self.roster.day;
        let later = day
            .outlooks
            .iter()
            .skip(IMMINENT)
            .filter(|_| day.model.grid.is_large());
        later
            .flat_map(|it| &it.watch)
            .for_each(|it| it.defer_transfers());
    }

    /// Returns whether the guards changed enough to move the optimum. Until they are restless, each period also checks what any other guards against.
    pub fn review(&mut self, is_restless: bool, haste: Hurry) -> bool {
        let day = self.roster.day;
        let watches = day.outlooks.iter().flat_map(|it| &it.watch);
        let others =
            BTreeSet::from_iter(watches.filter(|_| !is_restless).flat_map(|it| it.guarded()));
        let others = Vec::from_iter(others);
        day.set_restless(is_restless);
        let periods = self.periods.all.iter_mut().zip(day.outlooks);
        let changes = day.crew.map(periods, |(it, outlook)| {
            it.grid.review(outlook, &others, haste).is_changed
        });
        changes.contains(&true)
    }

    /// Fits the room that its voltages keep to what they need where it is now. Returns that, by period.
    pub fn fit_voltages(&mut self) -> Vec<Option<Room>> {
        let day = self.roster.day;
        let given = (day.model.grid, day.model.rules);
        day.crew.map(&mut self.periods.all, |it| {
            let outlook = Some(&day.outlooks[it.index]).filter(|it| it.margins.has_voltages())?;
            let needs = needs_of_period(given, outlook, &it.grid.state());
            it.grid.keep_room(&needs, fitted);
            Some(needs)
        })
    }

    /// Takes the MVA by which each period's are newly broken.
    pub fn take_guards(&mut self, surprises: &[f64]) {
        let day = self.roster.day;
        day.crew.map(&mut self.periods.all, |it| {
            it.grid
                .take_guards(&day.outlooks[it.index], surprises[it.index]);
        });
    }
}
