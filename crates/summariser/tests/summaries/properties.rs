//! What holds for any area.

use std::ops::ControlFlow;

use dispatcher::{Refusal, complete, dispatch};
use flexgate_summariser::{Error, Settings, WarmStart, summarise};
use grid::testing::random_day;
use summary::Quality;

use crate::feeder::{self, PERIODS};
use crate::judge::{assert_safe, full, slice};
use crate::stored::check_both;
use crate::town::Town;

#[test]
fn random_areas_carry_every_series_on_the_edge_of_their_sets() {
    let mut certified_areas = 0;
    for seed in 0..150 {
        let day = random_day(seed, 8);
        let quality = if seed % 5 == 0 {
            Quality::Coarse
        } else {
            Quality::Full
        };
        let settings = Settings {
            quality,
            threads: 1 + seed as usize % 2,
            ..Settings::default()
        };
        match summarise(&day, &settings, &mut WarmStart::default(), &()) {
            Ok(certified) => {
                assert_safe(&day, &certified, 6);
                let (summary, evidence) = certified.into_parts();
                check_both(&day, summary, evidence).unwrap();
                certified_areas += 1;
            }
            Err(Error::Infeasible { .. }) => {}
            Err(other) => panic!("seed {seed}: {other}"),
        }
    }
    assert!(
        certified_areas >= 135,
        "only {certified_areas} got a summary"
    );
}

#[test]
fn the_set_fills_most_of_its_outer_bound_and_more_at_a_finer_tolerance() {
    let day = feeder::ordinary();
    let area = |tolerance| {
        let settings = Settings {
            tolerance,
            ..Settings::default()
        };
        let certified = summarise(&day, &settings, &mut WarmStart::default(), &()).unwrap();
        let noon = &certified.summary().periods[8];
        let outer = summary::Period {
            facets: noon.outer.clone(),
            ..noon.clone()
        };
        slice(noon, &[1.0]).area() / slice(&outer, &[]).area()
    };
    let (rough, fine) = (area(0.2), area(0.002));
    assert!(
        rough < fine && (0.93..=1.0).contains(&fine),
        "{rough} and {fine}"
    );
}

#[test]
fn a_plan_that_the_network_carries_is_in_the_set_and_uses_almost_no_energy() {
    let day = feeder::day(&[feeder::BATTERY, feeder::CHARGER]);
    let certified = full(&day).unwrap();
    let plans: Vec<[f64; 2]> = certified
        .summary()
        .periods
        .iter()
        .map(|period| period.plan)
        .collect();
    let setpoints = complete(certified.summary(), &plans).unwrap();
    assert!(
        setpoints
            .iter()
            .zip(&plans)
            .all(|(setpoint, plan)| (setpoint[0] - plan[0]).hypot(setpoint[1] - plan[1]) < 1e-6)
    );
    let outputs = dispatcher::verify(&day, certified.evidence(), &setpoints).unwrap();
    for store in &day.stores {
        let off_plan = |(outputs, &plan): (&Vec<grid::Complex>, _)| {
            store.drain(outputs[store.device].re) - store.drain(plan)
        };
        let used: f64 = outputs.iter().zip(&store.plan).map(off_plan).sum();
        let headroom = (store.energy_max[0] - store.energy_min[0]) / 2.0;
        assert!(used.abs() < 0.03 * headroom, "{used} of {headroom}");
    }
}

/// Losses bend the side of most export, so its chord passes well within the plan.
#[test]
fn a_small_battery_that_leaves_its_plan_makes_no_plant_curtail() {
    let devices = [
        "shed,3,battery,0.002,0,0.004,0.5,,cycle",
        "park,3,solar,3,0.7,,,,sun",
    ];
    let day = Town::new("interface_voltage_pu = [1.0, 1.0]", &devices).day();
    for period in &full(&day).unwrap().summary().periods[30..66] {
        let (ground, [p, q]) = (slice(period, &[0.0]), period.plan);
        let miss = ground.distance(grid::Complex::new(p, q));
        assert!(miss < 0.003, "{miss}");
    }
}

/// The battery holds 1 of its 2 MWh.
#[test]
fn charging_first_lets_a_battery_give_more_than_it_holds_but_never_more_than_fits() {
    let day = feeder::day(&[feeder::BATTERY]);
    let certified = full(&day).unwrap();
    let (summary, evidence) = (certified.summary(), certified.evidence());
    let follow = |charge_mw: f64, give_mw: f64| {
        let exchange = |(index, period): (usize, &summary::Period)| {
            [
                period.plan[0]
                    + if index < PERIODS / 2 {
                        charge_mw
                    } else {
                        -give_mw
                    },
                period.plan[1],
            ]
        };
        let series: Vec<_> = summary.periods.iter().enumerate().map(exchange).collect();
        dispatch(&day, summary, evidence, &series, day.middle_voltage())
    };
    follow(0.33, 0.53).unwrap();
    assert!(matches!(follow(0.0, 0.53), Err(Refusal::Outside { .. })));
    assert!(matches!(follow(0.33, 0.66), Err(Refusal::Outside { .. })));
    assert!(matches!(follow(0.42, 0.53), Err(Refusal::Outside { .. })));
}

#[test]
fn a_battery_can_give_what_it_holds_refill_and_give_again() {
    let day = feeder::day(&[feeder::BATTERY]);
    let certified = full(&day).unwrap();
    let follow = |charge_mw: f64| {
        let exchange = |(index, period): (usize, &summary::Period)| {
            let change = [-0.55, charge_mw, charge_mw, -0.55][index / 6];
            [period.plan[0] + change, period.plan[1]]
        };
        let series: Vec<_> = certified
            .summary()
            .periods
            .iter()
            .enumerate()
            .map(exchange)
            .collect();
        dispatch(
            &day,
            certified.summary(),
            certified.evidence(),
            &series,
            day.band[0],
        )
    };
    follow(0.33).unwrap();
    assert!(matches!(follow(0.2), Err(Refusal::Outside { .. })));
}

#[test]
fn the_caller_can_end_the_work_on_every_thread() {
    let settings = Settings {
        threads: 3,
        ..Settings::default()
    };
    let stop = |done: usize, _: usize| {
        if done < 4 {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        }
    };
    let ended = summarise(
        &feeder::ordinary(),
        &settings,
        &mut WarmStart::default(),
        &stop,
    );
    assert_eq!(ended.unwrap_err(), Error::Cancelled);
}
