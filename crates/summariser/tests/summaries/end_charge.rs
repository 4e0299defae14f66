//! Batteries that must end the day with some charge.

use dispatcher::{complete, verify};
use grid::{Area, Conditions};
use summary::columns::Layout;
use synthetic::{Fleet, Options};

use crate::feeder;
use crate::judge::{assert_safe, full};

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
