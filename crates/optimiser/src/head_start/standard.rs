//! What a rehearsal's schedule came to after all of its solves. One solve of the real day must do as well.

use std::collections::BTreeMap;

use crate::margin::Lack;
use crate::secure::unsecured_before;
use crate::{Ending, Outcome, Problem};

#[derive(Default)]
pub struct Standard {
    /// In how many periods each contingency is unsecured.
    pub unsecured: BTreeMap<String, u32>,
    pub lack: Lack,
    pub is_unproven: bool,
}

impl Standard {
    pub fn of(outcome: &Outcome) -> Self {
        let unsecured = outcome.security.unsecured();
        Self {
            unsecured: BTreeMap::from_iter(
                unsecured.map(|it| (it.contingency.clone(), it.unsecured_periods)),
            ),
            lack: Lack::default(),
            is_unproven: outcome.ending != Ending::Optimal,
        }
    }

    /// If no rehearsal has ended: what a first solve must meet for there to be no second.
    pub fn without_rehearsal(Problem { grid, rules, .. }: Problem) -> Self {
        let known = unsecured_before(grid, rules).into_iter();
        Self {
            unsecured: BTreeMap::from_iter(known.filter(|_| grid.is_large()).map(|it| (it, 0))),
            ..Self::default()
        }
    }

    /// Room is won back apart from this. As in any solve, a large grid isn't solved again for more periods of a contingency that is lost anyway.
    pub fn is_met_by(&self, outcome: &Outcome, is_large: bool) -> bool {
        let own = Self::of(outcome);
        let is_known = |(name, periods): (&String, &u32)| {
            (self.unsecured.get(name)).is_some_and(|it| is_large || periods <= it)
        };
        own.unsecured.iter().all(is_known) && (self.is_unproven || !own.is_unproven)
    }
}
