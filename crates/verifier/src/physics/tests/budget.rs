//! A budget limits the work that is really done.

use std::cell::Cell;

use super::cases::{Case, RESPONDING};
use crate::physics::{Effort, Tube};
use crate::skeleton::Skeleton;
use crate::{Budget, Cause};

thread_local! {
    /// Counted apart from any budget.
    pub static SWEEPS: Cell<usize> = const { Cell::new(0) };
}

#[test]
fn tries_that_need_many_sweeps_end_near_their_budget() {
    const VISITS: usize = 200_000;
    for seed in RESPONDING.take(10).chain(0..10) {
        let (case, _) = Case::new(seed);
        let mut skeleton = Skeleton::new(&case.cells).unwrap();
        skeleton.budget = Budget::new(VISITS, usize::MAX);
        let attempt = || {
            case.with_part((&skeleton, [0.0, 1.0]), |blends| {
                blends.confirm(false, Effort::Utmost, &mut Tube::default())
            })
        };
        SWEEPS.set(0);
        while attempt().err() != Some(Cause::TooCostly) {}
        let visits = SWEEPS.get() * case.day.network.buses.len();
        assert!(visits <= 2 * VISITS, "seed {seed}: {visits}");
    }
}
