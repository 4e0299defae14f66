//! Ordinary areas whose sets are thin, or whose plans don't work.

use flexgate_summariser::{Error, hold};
use grid::{Area, Conditions, Day};

use crate::feeder::{self, BATTERY, CHARGER, RUSH, SOLAR};
use crate::judge::{assert_safe, full};

/// It is 0.5 MW too much for the last section.
const RUSH_LOAD: &str = "mill,4,load,2.9,0.3,,,,,rush,";

/// A summary may declare four times this.
const SMALL: f64 = 0.0025;

/// Checks the summary's safety, and returns its largest tolerance over its largest plan.
fn tolerance_of(day: &Day) -> f64 {
    let certified = full(day).unwrap();
    assert_safe(day, &certified, 6);
    let periods = &certified.summary().periods;
    let peak = periods
        .iter()
        .map(|period| period.plan[0].hypot(period.plan[1]))
        .fold(0.0, f64::max);
    periods
        .iter()
        .filter_map(|period| period.tolerance_mva)
        .fold(0.0, f64::max)
        / peak
}

#[test]
fn stores_make_an_exact_exchange_through_a_dark_night() {
    assert_eq!(tolerance_of(&feeder::ordinary()), 0.0);
}

#[test]
fn areas_with_little_or_nothing_to_control_get_a_small_tolerance() {
    let no_reactive = [
        "roofs,4,solar,3,,,,,,sun,",
        "shed,4,battery,1,,,2,0.5,0.93,,",
    ];
    for devices in [&[SOLAR][..], &no_reactive, &[CHARGER], &[]] {
        let tolerance = tolerance_of(&feeder::day(devices));
        assert!(tolerance < SMALL, "{devices:?} need {tolerance}");
    }
}

/// Holding an exchange across a wide band takes some of a store's power in every period, which is
/// next to none of a large one's energy.
#[test]
fn a_large_store_holds_an_exact_exchange_across_a_wide_band() {
    let mut files = feeder::files(&["shed,4,battery,0.02,1,,50,0.5,0.93,,"]);
    let settings = String::from_utf8(files.settings).unwrap();
    files.settings = settings.replace("1.015, 1.025", "0.99, 1.05").into();
    assert_eq!(tolerance_of(&feeder::day_of(&files)), 0.0);
}

#[test]
fn extreme_stores_stay_within_their_limits() {
    for battery in [
        "shed,4,battery,1,0.6,1.1,2,0,0.93,,",
        "shed,4,battery,1,0.6,1.1,2,1,0.93,,",
        "shed,4,battery,1,0.6,1.1,0.3,0.5,0.93,cars,",
        "shed,4,battery,1,0.6,1.1,0.001,0.5,0.5,,",
        "shed,4,battery,1,0.6,1.1,5000,0.5,1,,",
        "shed,1,battery,40,20,40,80,0.5,0.9,,",
    ] {
        assert!(
            tolerance_of(&feeder::day(&[SOLAR, battery])) < SMALL,
            "{battery}"
        );
    }
}

#[test]
fn a_peak_is_carried_by_a_battery_that_must_first_be_charged() {
    let day = feeder::day(&[RUSH_LOAD, "shed,4,battery,1,0.6,1.1,2,0,0.93,,"]);
    assert!(tolerance_of(&day) < SMALL);
}

#[test]
fn a_peak_falls_to_the_store_that_has_the_energy() {
    let day = feeder::day(&[
        RUSH_LOAD,
        "big,4,battery,2,,,0.05,0.5,0.9,,",
        "deep,4,battery,0.7,0.5,,2,0.5,0.9,,",
    ]);
    assert!(tolerance_of(&day) < SMALL);
}

#[test]
fn a_peak_beyond_the_stores_power_or_energy_is_refused_by_period_and_limit() {
    for battery in [
        "shed,4,battery,0.1,,,2,1,0.93,,",
        "shed,4,battery,1,,,0.1,1,0.93,,",
    ] {
        let refusal = full(&feeder::day(&[RUSH_LOAD, battery])).unwrap_err();
        let Error::Infeasible { periods, limit, .. } = refusal else {
            panic!("{refusal}")
        };
        assert!(
            periods
                .to_string()
                .starts_with(&format!("periods {} to {}", RUSH.start, RUSH.end - 1)),
            "{periods}"
        );
        assert_eq!(limit, "the current limit of branch 3");
    }
}

#[test]
fn a_fallback_is_held_exactly_or_answered_with_the_nearest_safe_exchange() {
    let day = feeder::day(&[SOLAR, BATTERY]);
    let [p, q] = day.plan_exchange(0).unwrap();
    assert_eq!(
        hold(&day, [p, q]).unwrap().outputs.middle,
        day.period(0).plan
    );

    let held = hold(&day, [p + 0.4, q - 0.3]).unwrap();
    let injections = day.injections(&day.period(0), &held.outputs.middle);
    let flow = grid::testing::newton(&day.network, &injections, day.middle_voltage()).unwrap();
    let made = flow.exchange * day.network.base_mva;
    assert!(held.exact && (made.re - p - 0.4).hypot(made.im - q + 0.3) <= 1e-3);

    let nearest = hold(&day, [p - 3.0, q]).unwrap();
    assert!(
        !nearest.exact && (nearest.exchange[0] - (p - 1.0)).abs() < 0.03,
        "{nearest:?}"
    );
}

fn assert_certified(name: &str, periods: usize) {
    let folder = format!("{}/tests/summaries/{name}", env!("CARGO_MANIFEST_DIR"));
    let area = Area::read(folder.as_ref()).unwrap();
    let day = (area.day(&Conditions::new(area.forecast.start, periods))).unwrap();
    assert_safe(&day, &full(&day).unwrap(), 3);
}

/// A meshed network whose plan overloads a branch, and on which the search for a centre stalls.
#[test]
fn a_feasible_day_is_certified_even_where_no_centre_settles() {
    assert_certified("stalling", 8);
}

/// A cable whose charging current is nearest its rating at the high end of a wide band.
#[test]
fn a_centre_keeps_current_limits_at_both_ends_of_the_band() {
    assert_certified("charging", 35);
}

#[test]
fn a_fallback_takes_the_sun_before_the_battery() {
    let day = feeder::day(&[
        "roofs,2,solar,1.5,0.5,,,,,,",
        &feeder::BATTERY.replace(",4,", ",2,"),
    ]);
    let [p, q] = day.plan_exchange(0).unwrap();
    let held = hold(&day, [p - 0.5, q]).unwrap();
    let battery_mw = held.outputs.middle[1].re * day.network.base_mva;
    assert!(held.exact && battery_mw < 0.52, "{held:?}");
}
