//! What the areas' stated misses can do to a dispatch.
//!
//! It is given only the inputs and the dispatch, and nothing that a solve has estimated or chosen. So what a solve
//! overlooks is found here. `stated` adds up what each bus may miss, `corner` finds the worst miss for one branch,
//! a `screen` leaves the few branches and trips that are in doubt, and `branches` and `voltages` put such misses through the AC power flow.

mod branches;
mod corner;
mod screen;
mod stated;
mod voltages;

pub use branches::{Strain, Strains, room_after_trips};
pub use screen::Screened;
pub use stated::{Site, Stated, of_loads};

use crate::crew::Crew;
use crate::outage::{Point, Topology};
use crate::{GridState, Outlook, Rules, Transmission};

/// A day's dispatch. Each list is by period.
pub struct Audit<'a> {
    pub grid: &'a Transmission,
    pub rules: &'a Rules,
    pub outlooks: Vec<&'a Outlook>,
    pub states: Vec<&'a GridState>,
    pub misses: &'a [Stated],
}

impl Audit<'_> {
    /// By period. It asks before each few contingencies whether there is time for them.
    ///
    /// It goes on from an earlier screen of its own, if that was of the very same dispatch and misses.
    pub fn branches(
        &self,
        crew: &Crew,
        earlier: &[&Screened],
        has_time: &(dyn Fn() -> bool + Sync),
    ) -> Vec<Strains> {
        let work = |point: &Point, stated: &Stated, all: &mut Strains| {
            branches::add_island(point, stated, earlier, has_time, all);
        };
        self.by_period(crew, &self.rules.contingencies, Strains::default(), work)
    }

    /// By period and bus, how far the intact grid's voltage may fall and rise, in per unit.
    pub fn voltages(&self, crew: &Crew) -> Vec<Vec<[f64; 2]>> {
        let none = vec![[0.0; 2]; self.grid.buses.len()];
        self.by_period(crew, &[], none, |point, stated, all| {
            voltages::add_island(point, stated, all);
        })
    }

    /// Works on each island on which anything may be missed.
    fn by_period<T: Clone + Send + Sync>(
        &self,
        crew: &Crew,
        contingencies: &[crate::Contingency],
        none: T,
        work: impl Fn(&Point, &Stated, &mut T) + Sync,
    ) -> Vec<T> {
        let grid = self.grid;
        if self.misses.iter().all(|it| it.sites.is_empty()) {
            return vec![none; self.states.len()];
        }
        let islands = Topology::by_period(crew, grid, &self.outlooks, contingencies);
        crew.map(islands.iter().enumerate(), |(period, islands)| {
            let (outlook, state) = (self.outlooks[period], self.states[period]);
            let mut all = none.clone();
            for island in islands.iter() {
                let stated = self.misses[period].on(|bus| island.is_live[bus]);
                if !stated.sites.is_empty() {
                    let point = Point::new((grid, island), outlook, &self.rules.responses, state);
                    work(&point, &stated, &mut all);
                }
            }
            all
        })
    }
}
