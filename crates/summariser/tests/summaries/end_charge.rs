//! Batteries that must end the day with some charge.

use std::sync::Mutex;

use dispatcher::{complete, verify};
use flexgate_summariser::{Cause, Settings, WarmStart, summarise};
use grid::{Area, AreaFiles, Conditions};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use summary::columns::Layout;
use synthetic::{Fleet, Options};

use crate::feeder;
use crate::judge::{assert_safe, full, on_the_edge};
use crate::stored::check;

#[test]
fn a_solvers_tolerance_does_not_add_up_to_a_failure() {
    let mut files = feeder::files(&["depot,1,battery,150,50,,300,0.5,0.95,,"]);
    files.settings.extend(b"battery_end_charge = 0.5\n");
    files.network = (String::from_utf8(files.network).unwrap())
        .replace("99", "999")
        .into();
    let day = feeder::day_of(&files);
    let certified = full(&day).unwrap();
    let plans = certified.summary().periods.iter().map(|period| period.plan);
    let mut setpoints = complete(certified.summary(), &plans.collect::<Vec<_>>()).unwrap();
    // Each period releases what a solver's tolerance allows, and the day has nothing to spare.
    let layout = Layout::of(&certified.summary().periods[0].columns).unwrap();
    assert!(setpoints[day.periods - 1][layout.balance(0, 0)] < 1e-3);
    for setpoint in &mut setpoints {
        setpoint[layout.pole_columns().end - 1] += 3e-6;
        setpoint[0] -= 3e-6 * 150.0;
    }
    verify(&day, certified.evidence(), &setpoints).unwrap();
}

#[test]
fn an_end_charge_leaves_room_for_forecast_error() {
    let options = Options {
        buses: 60..=200,
        ..Options::new(100, 1)
    };
    let fleet = Fleet::new(options).unwrap();
    for spec in [&fleet.areas[23], &fleet.areas[59]] {
        let mut files = spec.files(fleet.periods());
        (files.settings)
            .extend(b"battery_end_charge = 0.8\nforecast_error = { load = 0.15, solar = 0.2 }\n");
        let area = Area::parse(&files).unwrap();
        let day = area.day(&Conditions::new(area.forecast.start, 12)).unwrap();
        assert_safe(&day, &full(&day).unwrap(), 3);
    }
}

/// Follows the first period of a random series for some cycles. Returns each cycle's causes.
fn causes_in_calm_cycles(files: &AreaFiles, periods: usize, cycles: u64) -> Vec<Vec<Cause>> {
    let (area, mut warm) = (Area::parse(files).unwrap(), WarmStart::default());
    let mut conditions = Conditions::new(area.forecast.start, periods);
    let cycle = |seed| {
        let (day, causes) = (
            area.day(&conditions).unwrap(),
            Mutex::<Vec<Cause>>::default(),
        );
        let certified = summarise(&day, &Settings::default(), &mut warm, &causes).unwrap();
        if seed == cycles {
            assert_safe(&day, &certified, 2);
            check(
                &day,
                certified.summary().clone(),
                certified.evidence().clone(),
            )
            .unwrap();
        }
        let setpoints = on_the_edge(certified.summary(), &mut ChaCha8Rng::seed_from_u64(seed));
        let outputs = verify(&day, certified.evidence(), &setpoints).unwrap();
        (conditions.start, conditions.stores) = (day.time(1), day.stores_after(&outputs[0]));
        causes.into_inner().unwrap()
    };
    (0..=cycles).map(cycle).collect()
}

fn generated(mix: &str, end_charge: f64) -> AreaFiles {
    let options = Options {
        buses: 40..=60,
        mix: mix.parse().unwrap(),
        ..Options::new(1, 72)
    };
    let fleet = Fleet::new(options).unwrap();
    let mut files = fleet.areas[0].files(fleet.periods());
    let setting = format!("battery_end_charge = {end_charge}\n");
    files.settings.splice(..0, setting.into_bytes());
    files
}

#[test]
fn an_end_charge_costs_a_calm_cycle_few_proofs() {
    for mix in ["mixed-stores", "long-lv"] {
        let causes = causes_in_calm_cycles(&generated(mix, 0.6), 48, 4)[1..].concat();
        assert!(causes.len() <= 4 * 4, "{mix}: {causes:?}");
    }
}

#[test]
fn an_end_charge_that_the_poles_cant_reach_is_left_to_the_baseline() {
    // It needs all of its power in all but one period, and a pole's weight stops short of that.
    let mut files = feeder::files(&["shed,4,battery,0.1,0.1,,1,0.02,,,"]);
    files.settings.extend(b"battery_end_charge = 0.595\n");
    let causes = causes_in_calm_cycles(&files, feeder::PERIODS, 2);
    let are_retried = Vec::from_iter(causes.iter().map(|it| it.contains(&Cause::Retry)));
    assert_eq!(are_retried, [true, false, false]);
}

#[test]
fn batteries_that_are_a_little_off_level_keep_their_window_at_the_end_of_the_day() {
    // It has three classes, and some batteries have only a small part in one.
    let fleet = Fleet::new(Options {
        mix: "realistic".parse().unwrap(),
        cycles: 8,
        ..Options::new(24, 11)
    })
    .unwrap();
    let mut files = fleet.areas[20].files(fleet.periods());
    (files.settings).splice(..0, *b"battery_end_charge = 0.5\nbattery_reserve = 0.1\n");
    let (area, mut warm) = (Area::parse(&files).unwrap(), WarmStart::default());
    let (mut conditions, mut spans) = (Conditions::new(area.forecast.start, 96), Vec::new());
    for _ in 0..8 {
        let day = area.day(&conditions).unwrap();
        let certified = summarise(&day, &Settings::default(), &mut warm, &()).unwrap();
        // What the classes may have taken out and put in by the last period.
        let grants = certified.summary().links[2..].iter().map(|it| it.max);
        spans.push(grants.sum::<f64>());
        (conditions.start, conditions.stores) =
            (day.time(1), day.stores_after(&day.period(0).plan));
    }
    assert!(spans.iter().all(|it| *it > 0.97 * spans[0]), "{spans:?}");
}
