//! Sets with no inside: when they may declare a tolerance, and when they are too rigid for one.

use certificate::Certified;
use flexgate_summariser::{Error, Settings, WarmStart, hold, summarise};
use grid::{Complex, Day};
use summary::Quality;

use crate::feeder::{self, SOLAR};
use crate::judge::{assert_safe, full, slice};

fn both(day: &Day) -> [Result<Certified, Error>; 2] {
    [Quality::Coarse, Quality::Full].map(|quality| {
        let settings = Settings {
            quality,
            ..Settings::default()
        };
        summarise(day, &settings, &mut WarmStart::default(), &())
    })
}

/// Checks both summaries' safety, and returns each one's tolerances in MVA.
fn tolerances(day: &Day) -> [Vec<f64>; 2] {
    both(day).map(|certified| {
        let certified = certified.unwrap();
        assert_safe(day, &certified, 3);
        let periods = certified.summary().periods.iter();
        periods.filter_map(|period| period.tolerance_mva).collect()
    })
}

fn with_band(band: &str, shunt_mvar: f64, devices: &[&str]) -> Day {
    let mut files = feeder::files(devices);
    let [settings, network] =
        [files.settings, files.network].map(|file| String::from_utf8(file).unwrap());
    files.settings = settings.replace("1.015, 1.025", band).into();
    let shunted = format!("2 1 0.5 0.1 0 {shunt_mvar}");
    files.network = network.replace("2 1 0.5 0.1 0 0", &shunted).into();
    feeder::day_of(&files)
}

#[test]
fn a_set_that_is_only_a_curve_needs_no_tolerance_without_a_band() {
    let day = with_band("1.02, 1.02", 0.0, &["shed,2,battery,30,,,900,0.5,0.93,,"]);
    assert_eq!(tolerances(&day), [[0.0; 0]; 2]);
}

#[test]
fn reactive_power_alone_holds_an_exact_exchange_through_the_night() {
    assert_eq!(
        tolerances(&with_band("1.015, 1.025", 1.0, &[SOLAR])),
        [[0.0; 0]; 2]
    );
}

/// The capacitor's output swings by 50 kvar either way, and 1% of the largest exchange is 15 kVA.
#[test]
fn devices_cancel_what_they_can_of_a_swing_and_a_tolerance_covers_the_rest() {
    let day = with_band("0.99, 1.04", 1.0, &["roofs,2,solar,0.01,0.042,,,,,sun,"]);
    for tolerances in tolerances(&day) {
        assert_eq!(tolerances.len(), day.periods);
        assert!(tolerances.iter().all(|mva| (0.007..0.016).contains(mva)));
    }
}

#[test]
fn a_swing_beyond_the_devices_and_the_tolerance_is_refused_by_period_and_size() {
    let day = with_band("0.99, 1.04", 1.0, &["roofs,2,solar,0.01,0.02,,,,,sun,"]);
    for refusal in both(&day).map(Result::unwrap_err) {
        let Error::TooRigid {
            period, miss_mva, ..
        } = refusal
        else {
            panic!("{refusal}")
        };
        assert!(period.to_string().starts_with("period 0 ("), "{period}");
        assert!((0.03..0.034).contains(&miss_mva), "{miss_mva}");
    }
}

#[test]
fn a_fallback_is_held_exactly_where_the_swing_is_a_large_part_of_the_reach() {
    let day = with_band("0.99, 1.04", 1.0, &["shed,2,battery,0.1,0.1,,2,0.5,0.93,,"]);
    let [p, q] = day.plan_exchange(0).unwrap();
    for (more_p, more_q) in [(0.05, 0.0), (-0.05, 0.04), (0.0, -0.04)] {
        let held = hold(&day, [p + more_p, q + more_q]).unwrap();
        assert!(held.exact, "{more_p}, {more_q}: {held:?}");
    }
}

/// Iron losses swing in P, which no plant can cancel at night, and the copper's bend the set into an arc.
#[test]
fn a_tolerance_that_is_needed_anyway_buys_the_whole_range_of_q() {
    let mut files = feeder::files(&["field,2,solar,6,3,,,,,sun,"]);
    let network = String::from_utf8(files.network).unwrap();
    files.network = network
        .replace("2 1 0.5 0.1 0 0", "2 1 0.5 0.1 0.12 0")
        .into();
    let day = feeder::day_of(&files);
    let [_, full] = both(&day).map(Result::unwrap);
    assert_safe(&day, &full, 3);
    for period in &full.summary().periods[14..] {
        assert!(
            period.tolerance_mva.is_some_and(|it| it < 0.03),
            "{:?}",
            period.tolerance_mva
        );
        assert!(period.error_mva < 0.7, "{}", period.error_mva);
    }
}

/// Wind plants with far more Q than wind, in pairs along feeders of unlike length.
fn calm_night(plants: usize, ohms: f64) -> Day {
    let rows = |row: &dyn Fn(usize) -> String| String::from_iter((2..2 + plants).map(row));
    let buses = rows(&|it| format!("{it} 1 0.5 0.1 0 0 1 1 0 20 1 1.05 0.95;"));
    let branches = rows(&|it| {
        let (from, z) = (if it % 2 == 1 { it - 1 } else { 1 }, ohms * it as f64);
        format!("{from} {it} {z:.3} {z:.3} 0.02 8 0 0 0 0 1 -360 360;")
    });
    let devices = rows(&|it| format!("w{it},{it},wind,4,1.5,wind\n"));
    let forecast = String::from_iter((0..feeder::PERIODS as i32).map(|it| {
        let (load, wind) = (0.7 + 0.01 * f64::from(it), 1e-4 * f64::from(it % 12));
        let time = jiff::Timestamp::constant(1_811_808_000, 0) + grid::PERIOD * it;
        format!("{time},{load},{wind}\n")
    }));
    feeder::day_of(&grid::AreaFiles {
        settings: "id = 'a'\noperator = 'op'\nnetwork = 'network.m'\ninterface_voltage_pu = [1.015, 1.035]".into(),
        network: format!(
            "mpc.version = '2'; mpc.baseMVA = 10; mpc.gen = [1 0 0 99 -99 1 10 1 99 -99];
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; {buses}]; mpc.branch = [{branches}];"
        )
        .into(),
        devices: Some(format!("id,bus,kind,p_mw,q_mvar,profile\n{devices}").into()),
        profiles: format!("time,load,wind\n{forecast}").into(),
    })
}

/// Losses bend each set into a crescent, whose tips are 1.5 Mvar for each plant from the plan.
#[test]
fn a_calm_night_asks_no_plant_for_reactive_power() {
    for (plants, ohms) in [(3, 0.004), (3, 0.01), (5, 0.004), (5, 0.01)] {
        let day = calm_night(plants, ohms);
        let certified = full(&day).unwrap();
        assert_safe(&day, &certified, 3);
        for period in &certified.summary().periods {
            let (set, [p, q]) = (slice(period, &[0.0]), period.plan);
            let (miss, length) = (set.distance(Complex::new(p, q)), set.diameter());
            assert!(
                miss < 0.05 && length > 1.0,
                "{plants}, {ohms}: {miss}, {length}"
            );
        }
    }
}
