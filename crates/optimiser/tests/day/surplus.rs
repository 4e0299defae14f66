//! A surplus that many areas can nearly take up.

use flexgate_optimiser::{Ending, Outlook};

use crate::fleet::{Fleet, Member};

const PERIODS: usize = 6;
const LOAD: f64 = 0.5;
/// The mean peak of a generated area.
const PEAK_MVA: f64 = 20.5;

/// Must-run power exceeds the load and the mean plans by this share of the areas' peaks.
fn surplus(areas: usize, share: f64) -> Fleet {
    let mut fleet = Fleet::generated(areas, PERIODS, 1);
    fleet.outlooks = (0..PERIODS).map(|_| Outlook::intact(LOAD)).collect();
    let mean_plan = |member: &Member| {
        let plans = member.summary.periods.iter().map(|it| it.plan[0]);
        plans.sum::<f64>() / PERIODS as f64
    };
    let plans: f64 = fleet.members.iter().map(mean_plan).sum();
    let load: f64 = fleet.case.buses.iter().map(|it| it.load.re * LOAD).sum();
    let capacity: f64 = fleet.case.generators.iter().map(|it| it.p_max).sum();
    let must_run = (load + plans + share * PEAK_MVA * areas as f64) / capacity;
    for unit in &mut fleet.case.generators {
        unit.p_min = must_run * unit.p_max;
    }
    fleet
}

/// A known issue: `journal/bugs/wide-surplus-unproven.md`. The band that fails is narrow, so one
/// day could pass by luck after any change to the steps.
#[test]
#[should_panic(expected = "a surplus got no schedule")]
fn a_surplus_just_past_what_the_areas_can_take_still_defeats_the_solve() {
    for (areas, share) in [(48, 0.43), (100, 0.44), (48, 0.428), (48, 0.432)] {
        let outcome = surplus(areas, share).solve();
        assert_ne!(
            outcome.ending,
            Ending::Failed,
            "a surplus got no schedule: {areas} areas, {share}: {outcome}"
        );
    }
}
