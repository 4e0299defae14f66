//! A series that is verified with a memory of the last one gets the verdict that it would get with none,
//! and outputs that are as cheap.

use dispatcher::{Memory, NO_PAUSE, Request, complete, verify_again, verify_while};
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
    let before = verify_again(&day, &evidence, &setpoints, &memory, NO_PAUSE).outputs;
    assert_eq!(before, verify_while(&day, &evidence, &setpoints).outputs);

    // Moves that are each too small to count must not add up.
    for renewed in [vec![0, 5], Vec::from_iter(0..PERIODS)] {
        setpoints.iter_mut().for_each(|it| it[0] += 3e-4);
        setpoints[5][0] += 0.05;
        let after = verify_again(&day, &evidence, &setpoints, &memory, NO_PAUSE).outputs;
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
            verify_again(&proved, &evidence, &setpoints, &memory, NO_PAUSE).failure,
            None
        );
        let fresh = verify_while(day, own, &setpoints).failure;
        assert!(fresh.is_some());
        assert_eq!(
            verify_again(day, own, &setpoints, &memory, NO_PAUSE).failure,
            fresh
        );
    }
}

#[test]
fn cheapest_outputs_are_kept_only_while_they_are_the_cheapest() {
    let cheapest = |day: &Day, more: f64, memory: Option<&Memory>| {
        let (summary, evidence) = full(day).unwrap().into_parts();
        let plans = summary.periods.iter().map(|it| it.plan);
        let exchanges = Vec::from_iter(plans.map(|[p, q]| [p + more, q]));
        let blends = verify_while(day, &evidence, &complete(&summary, &exchanges).unwrap());
        let request = Request {
            memory,
            ..Request::new(day, &exchanges, Some(&evidence))
        };
        let outputs = request.cheapest(&blends.outputs, None).unwrap();
        replay(day, &summary, &exchanges, &outputs, 1.0);
        outputs
    };
    // The store takes as much of the surplus as it has room for, and the sun is curtailed by the rest.
    let (usual, memory) = (day(&[0.5; PERIODS]), Memory::default());
    let first = cheapest(&usual, 0.5, Some(&memory));
    let nudged = cheapest(&usual, 0.5003, Some(&memory));
    assert!(nudged[0] != first[0] && nudged[2] == first[2] && nudged[9] == first[9]);

    let [mut emptier, mut fuller] = [usual.clone(), usual.clone()];
    emptier.stores[0].energy *= 0.2;
    fuller.stores[0].energy *= 1.8;
    let brighter = day(&[0.6; PERIODS]);
    for (day, more) in [
        (&emptier, 0.5),
        (&fuller, 0.5),
        (&brighter, 0.5),
        (&usual, 0.3),
    ] {
        cheapest(&usual, 0.5, Some(&memory));
        let [own, fresh] = [Some(&memory), None].map(|it| cheapest(day, more, it).concat());
        let apart = own.iter().zip(&fresh).map(|(a, b)| (a - b).norm());
        let apart = apart.fold(0.0, f64::max) * day.network.base_mva;
        assert!(apart < 0.01 && fresh != first.concat(), "{more} {apart}");
    }
}
