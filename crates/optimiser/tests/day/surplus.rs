//! A surplus that many areas can nearly take up.

use flexgate_optimiser::{Ending, Outcome, Outlook};
use rayon::prelude::*;

use crate::ac::check_stated_violations;
use crate::fleet::{Fleet, Member, assert_near, unserved_mva};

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

fn true_schedule(areas: usize, share: f64) -> Outcome {
    let fleet = surplus(areas, share);
    let outcome = fleet.solve();
    assert_ne!(
        outcome.ending,
        Ending::Failed,
        "a surplus got no schedule: {areas} areas, {share}: {outcome}"
    );
    check_stated_violations(&fleet, &outcome).unwrap();
    outcome
}

/// The hard band is narrow, so one day could pass by luck. The last four lie just beyond it.
#[test]
fn a_surplus_just_past_what_the_areas_can_take_gets_a_schedule() {
    let of_48 = [0.4285, 0.429, 0.43, 0.432].map(|share| (48, share, 0.428));
    let of_100 = [0.438, 0.44].map(|share| (100, share, 0.436));
    let beyond = [
        (48, 0.435, 0.428),
        (48, 0.44, 0.428),
        (100, 0.45, 0.436),
        (100, 0.46, 0.436),
    ];
    let days = [&of_48[..], &of_100, &beyond].concat();
    days.into_par_iter().for_each(|(areas, share, lawful)| {
        let outcome = true_schedule(areas, share);
        // The setpoints of the lawful day would leave no more than the difference.
        let most = (share - lawful) * PEAK_MVA * (areas * PERIODS) as f64;
        let left = outcome.periods.iter().map(|it| unserved_mva(it.violations));
        assert!(left.sum::<f64>() <= 1.05 * most, "{share}: {outcome}");
    });
}

#[test]
fn a_surplus_that_they_can_only_just_take_leaves_no_violation() {
    let days = [(48, 0.425), (48, 0.428), (100, 0.43), (100, 0.436)];
    days.into_par_iter().for_each(|(areas, share)| {
        let outcome = true_schedule(areas, share);
        assert!(outcome.violations.is_none(), "{share}: {outcome}");
    });
}

/// No bound gets close enough to prove so small a violation. The first day is just lawful.
#[test]
fn a_surplus_that_overloads_a_large_grid_by_a_few_kw_gets_a_schedule_at_its_neighbours_cost() {
    let shares = [0.381_8, 0.381_875, 0.381_86, 0.381_9].into_par_iter();
    let days: Vec<_> = shares.map(|share| true_schedule(380, share)).collect();
    for day in &days {
        let left = day.violations;
        assert!(left.overload_mva + unserved_mva(left) < 0.05, "{day}");
        assert_near(day.costs.cost / days[0].costs.cost, 1.0, 0.02);
    }
}
