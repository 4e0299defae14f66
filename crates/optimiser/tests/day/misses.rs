//! Room on branches for the areas' stated errors. Margins have a tenth added.

use flexgate_optimiser::Haste;
use summary::Miss;

use crate::by_hand::{pair, plant};
use crate::fleet::{Fleet, Member, assert_near, rectangle, summary};
use crate::secure::tripping;

pub const LESS_SUN: Miss = Miss {
    p_mw: [0.0, 10.0],
    q_mvar: [0.0; 2],
    of_loads_mva: 0.0,
};

fn of_loads(mva: f64) -> Miss {
    Miss {
        p_mw: [mva; 2],
        q_mvar: [mva; 2],
        of_loads_mva: mva,
    }
}

/// A line of 80 MVA joins a cheap plant to a dear one, and to rigid areas that take 40 MW in all.
fn behind_a_line(areas: usize, miss: Miss) -> Fleet {
    let mut fleet = pair(80.0, &[1.0]);
    fleet.case.generators.push(plant(1, 500.0, 40.0));
    fleet.rules.responses = vec![1.0, 0.0];
    let mw = 40.0 / areas as f64;
    let set = rectangle([mw - 1e-4, mw + 1e-4], [-1e-4, 1e-4]);
    let member = |_| {
        let mut summary = summary(1, [mw, 0.0], &set, Vec::new());
        summary.periods[0].miss = Some(miss);
        Member {
            summary,
            ..pair(0.0, &[1.0]).members.remove(0)
        }
    };
    fleet.members = (0..areas).map(member).collect();
    fleet
}

fn loading_mva(fleet: &Fleet) -> f64 {
    let outcome = fleet.solve();
    assert!(
        outcome.violations.is_none() && outcome.shortages.is_empty(),
        "{outcome}"
    );
    outcome.periods[0].loading_mva(0)
}

#[test]
fn a_full_line_keeps_room_for_less_sun_even_for_an_area_on_fallback_or_in_haste() {
    let mut fleet = behind_a_line(1, LESS_SUN);
    assert_near(loading_mva(&fleet), 69.0, 0.2);
    let hasty = fleet.solve_with(2, &|| Haste::Some);
    assert!(hasty.periods[0].loading_mva(0) < 69.2, "{hasty}");
    fleet.is_held = true;
    assert_near(loading_mva(&fleet), 69.0, 0.2);
}

#[test]
fn a_line_that_exports_keeps_room_only_for_more_sun() {
    for (p_mw, mva) in [([0.0, 10.0], 80.0), ([5.0, 10.0], 74.5)] {
        let mut fleet = behind_a_line(1, Miss { p_mw, ..LESS_SUN });
        fleet.case.buses[0].load = 200.0.into();
        fleet.case.generators[1] = plant(1, 500.0, 10.0);
        assert_near(loading_mva(&fleet), mva, 0.2);
    }
}

#[test]
fn misses_add_in_full_unless_many_areas_loads_are_said_to_be_independent() {
    let weather = Miss {
        p_mw: [0.0, 0.5],
        ..LESS_SUN
    };
    for (areas, miss, [shared, independent]) in [
        (36, weather, [18.0, 18.0]),
        (4, of_loads(2.0), [8.0, 8.0]),
        (36, of_loads(0.5), [18.0, 9.0]),
    ] {
        let mut fleet = behind_a_line(areas, miss);
        assert_near(loading_mva(&fleet), 80.0 - 1.1 * shared, 0.2);
        fleet.rules.are_loads_independent = true;
        assert_near(loading_mva(&fleet), 80.0 - 1.1 * independent, 0.2);
    }
}

/// With a large miss, the flow after the trip is far under the rating, where nothing else would have it guarded.
#[test]
fn room_is_kept_after_a_trip() {
    for (mw, most_mw) in [(10.0, 500.0), (40.0, 50.0)] {
        let mut fleet = behind_a_line(
            1,
            Miss {
                p_mw: [0.0, mw],
                ..LESS_SUN
            },
        );
        fleet.case.branches.extend_from_within(..);
        fleet.case.buses[1].load = (most_mw - 40.0_f64).min(60.0).into();
        fleet.rules.contingencies = vec![tripping(&[1], &[], &[])];
        assert_near(2.0 * loading_mva(&fleet), 80.0 - 1.1 * mw, 0.3);
    }
}

#[test]
fn room_that_no_schedule_can_keep_is_named() {
    for has_twin in [false, true] {
        let mut fleet = behind_a_line(1, LESS_SUN);
        fleet.case.generators[1].p_max = 25.0;
        if has_twin {
            fleet.case.branches.extend_from_within(..);
            fleet.rules.contingencies = vec![tripping(&[1], &[], &[])];
        }
        let outcome = fleet.solve();
        assert!(
            outcome.violations.is_none() && outcome.penalty == 0.0,
            "{outcome}"
        );
        let [shortage] = &outcome.shortages[..] else {
            panic!("{:?}", outcome.shortages);
        };
        assert_eq!(
            (shortage.branch, shortage.contingency.is_some()),
            (1, has_twin)
        );
        assert_near(shortage.loading_mva, 75.0 + 10.0, 0.2);
    }
}

#[test]
fn the_bound_is_that_of_the_cheapest_schedule_with_room() {
    let costs = behind_a_line(1, LESS_SUN).solve().costs;
    let cheapest = (69.0 * 20.0 + 31.0 * 40.0) / 4.0;
    assert!(
        (0.999 * cheapest..cheapest + 0.01).contains(&costs.cost_lower_bound),
        "{costs:?}"
    );
}

/// Beyond the line are also a plant of 1,000 MW at this price, and as much load. The peaker has 50 MW.
pub fn with_a_large_plant(miss: Miss, price: f64) -> Fleet {
    let mut fleet = behind_a_line(1, miss);
    let (mut bus, mut line) = (fleet.case.buses[1].clone(), fleet.case.branches[0].clone());
    (bus.id, bus.load) = (9, 1000.0.into());
    (line.from, line.to, line.rate_mva) = (1, 2, 0.0);
    fleet.case.buses.push(bus);
    fleet.case.branches.push(line);
    fleet.case.generators[1].p_max = 50.0;
    fleet.case.generators.push(plant(2, 1000.0, price));
    fleet.rules.responses.clear();
    fleet
}

/// The line must carry ten elevenths of the miss, since the large plant beyond it can give no more.
#[test]
fn a_plant_with_no_headroom_takes_up_no_miss() {
    let mut fleet = with_a_large_plant(LESS_SUN, 5.0);
    assert_near(loading_mva(&fleet), 80.0 - 1.1 * 10.0 * 10.0 / 11.0, 0.4);
    // If it alone should respond, the others must.
    fleet.rules.responses = vec![0.0, 0.0, 1.0];
    assert_near(loading_mva(&fleet), 80.0 - 1.1 * 10.0 * 10.0 / 11.0, 0.4);
}

#[test]
fn a_plant_with_headroom_still_takes_its_share() {
    let mut fleet = with_a_large_plant(LESS_SUN, 30.0);
    fleet.case.buses[2].load = 500.0.into();
    assert_near(loading_mva(&fleet), 80.0 - 1.1 * 10.0 * 500.0 / 1500.0, 0.2);
}

/// The plans are solved with no contingencies, and leave the large plant headroom. The guard takes that away.
#[test]
fn headroom_that_the_schedule_uses_up_is_not_counted_on() {
    let mut fleet = with_a_large_plant(LESS_SUN, 30.0);
    fleet.case.branches.push(fleet.case.branches[0].clone());
    fleet.case.buses[2].load = 990.0.into();
    fleet.rules.contingencies = vec![tripping(&[2], &[], &[])];
    let mva = 2.0 * loading_mva(&fleet);
    assert_near(mva, 80.0 - 1.1 * 10.0 * 10.0 / 11.0, 0.6);
}

/// The stopgap keeps no room, but must know what it lacks.
#[test]
fn a_stopgap_names_the_room_that_a_full_plant_takes_away() {
    let outcome = with_a_large_plant(LESS_SUN, 5.0).solve_roughly();
    assert_near(
        outcome.shortages[0].loading_mva,
        80.0 + 10.0 * 10.0 / 11.0,
        0.6,
    );
}

/// One disc round the miss would leave 69 MVA.
#[test]
fn a_miss_of_q_takes_little_room_from_p() {
    let miss = Miss {
        q_mvar: [10.0; 2],
        ..Miss::default()
    };
    let mut fleet = behind_a_line(1, miss);
    let unit = &mut fleet.case.generators[1];
    (unit.q_min, unit.q_max) = (0.0, 0.0);
    assert_near(loading_mva(&fleet), 79.0, 0.3);
    fleet.case.branches.extend_from_within(..);
    fleet.rules.contingencies = vec![tripping(&[1], &[], &[])];
    assert_near(2.0 * loading_mva(&fleet), 79.0, 0.3);
}
