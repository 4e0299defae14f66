//! A series that is verified with a memory of the last one gets the verdict that it would get with none.

use dispatcher::{Memory, complete, verify_again, verify_while};
use grid::Day;

use crate::false_passes::longer_day;
use crate::judge::{full, replay};

const PERIODS: usize = 12;

fn day(sun: &[f64]) -> Day {
    let devices = "id,bus,kind,p_mw,q_mvar,p_min_mw,e_mwh,soc,efficiency,profile
town,2,load,3,0.5,,,,,\nsun,3,solar,4,1,,,,,rise\nstore,3,battery,1,0.3,,1,0.5,1,";
    let settings = "forecast_error = { load = 0.05, solar = 0.1 }";
    let branches = ["1 2 0.001 0.002 0 20", "2 3 0.001 0.002 0 20"];
    longer_day(settings, &branches, devices, sun)
}

#[test]
fn only_the_first_period_and_those_whose_setpoints_have_moved_get_new_blends() {
    let (day, memory) = (day(&[0.5; PERIODS]), Memory::default());
    let (summary, evidence) = full(&day).unwrap().into_parts();
    let plans = summary.periods.iter().map(|it| it.plan);
    let exchanges = Vec::from_iter(plans.map(|[p, q]| [p + 0.5, q]));
    let mut setpoints = complete(&summary, &exchanges).unwrap();
    let before = verify_again(&day, &evidence, &setpoints, &memory).outputs;
    assert_eq!(before, verify_while(&day, &evidence, &setpoints).outputs);

    // Moves that are each too small to count must not add up.
    for renewed in [vec![0, 5], Vec::from_iter(0..PERIODS)] {
        setpoints.iter_mut().for_each(|it| it[0] += 3e-4);
        setpoints[5][0] += 0.05;
        let after = verify_again(&day, &evidence, &setpoints, &memory).outputs;
        let changed = (0..PERIODS).filter(|&it| after[it] != before[it]);
        assert_eq!(Vec::from_iter(changed), renewed);
        let exchanges = Vec::from_iter(setpoints.iter().map(|it| [it[0], it[1]]));
        replay(&day, &summary, &exchanges, &after, 1.0);
    }
}

#[test]
fn no_blend_outlasts_its_forecast_or_the_energy_that_it_needs() {
    let (proved, memory) = (day(&[0.5; PERIODS]), Memory::default());
    let (summary, evidence) = full(&proved).unwrap().into_parts();
    let plans = summary.periods.iter().map(|it| it.plan);
    let exchanges = Vec::from_iter(plans.map(|[p, q]| [p - 0.1, q]));
    let setpoints = complete(&summary, &exchanges).unwrap();
    let (mut emptier, mut sun) = (proved.clone(), [0.5; PERIODS]);
    emptier.stores[0].energy /= 4.0;
    sun[7] = 0.1;
    let darker = day(&sun);
    let proved_darker = full(&darker).unwrap().into_parts().1;
    for (day, own) in [
        (&emptier, &evidence),
        (&darker, &evidence),
        (&darker, &proved_darker),
    ] {
        assert_eq!(
            verify_again(&proved, &evidence, &setpoints, &memory).failure,
            None
        );
        let fresh = verify_while(day, own, &setpoints).failure;
        assert!(fresh.is_some());
        assert_eq!(verify_again(day, own, &setpoints, &memory).failure, fresh);
    }
}
