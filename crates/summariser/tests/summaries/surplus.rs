//! Generation that takes no orders may give more than its forecast, as well as less.

use std::f64::consts::TAU;

use certificate::{Method, check_by};
use dispatcher::{complete, dispatch};
use grid::{Area, AreaFiles, Conditions, Day, Edition, Validity};

use crate::feeder;
use crate::judge::{full, slice};

/// Each gives about 2.2 MW, behind a cable of 3 MVA that a battery can fill.
const PLANTS: [&str; 4] = [
    "roofs,4,load,-4,0,,,,,sun,,,",
    "roofs,4,load,-4,1.9,,,,,sun,,,",
    "roofs,4,load,-4,0,,,,,sun,,,-4:1.6 -2.2:0",
    "roofs,4,solar,4,0,,,,,sun,,4,",
];
const FORECAST: f64 = 0.55;

fn files(plant: &str, sun: f64) -> AreaFiles {
    let mut files = feeder::files(&[plant, "shed,4,battery,2,1,2.1,8,0.5,0.93,,,,"]);
    let devices = String::from_utf8(files.devices.unwrap()).unwrap();
    let devices = devices.replacen('\n', ",p_min_mw,q_of_p\n", 1);
    files.devices = Some(devices.into());
    files.profiles = format!("time,load,sun\n2027-06-01T10:00:00Z,0.5,{sun}\n").into();
    (files.settings).extend(b"forecast_error = { load = 0, solar = 0.3 }");
    files
}

fn conditions(files: &AreaFiles) -> Conditions {
    Conditions::new(Area::parse(files).unwrap().forecast.start, 1)
}

fn day(edition: Edition, plant: &str, sun: f64) -> Day {
    let files = files(plant, sun);
    files.day_as(edition, &conditions(&files)).unwrap()
}

/// The most by which any limit is passed round the set's edge, as the sun misses its forecast either way.
fn worst_excess(edition: Edition, plant: &str) -> f64 {
    let proved = day(edition, plant, FORECAST);
    let (summary, evidence) = full(&proved).unwrap().into_parts();
    let mut worst = f64::MIN;
    for angle in (0..24).map(|it| TAU * f64::from(it) / 24.0) {
        let [p, q] = summary.periods[0].plan;
        let wish = [p + 9.0 * angle.cos(), q + 9.0 * angle.sin()];
        let setpoint = &complete(&summary, &[wish]).unwrap()[0];
        for (voltage, miss) in proved
            .band
            .into_iter()
            .flat_map(|it| [(it, 0.7), (it, 1.3)])
        {
            let exchanges = [[setpoint[0], setpoint[1]]];
            let told = dispatch(&proved, &summary, &evidence, &exchanges, voltage).unwrap();
            let real = day(edition, plant, FORECAST * miss);
            let figures = real.period_on_forecast(0);
            let mut outputs = told[0].clone();
            if real.devices.len() > 1 {
                outputs[0] = figures.plan[0];
            }
            let (_, voltages) = real.solve(&figures, &outputs, voltage).unwrap();
            worst = worst.max(real.network.worst_limit(&voltages).amount);
        }
    }
    check_by(Method::VerifierOnly, &proved, summary, evidence, &|_| ()).unwrap();
    worst
}

#[test]
fn every_limit_holds_when_the_sun_misses_its_forecast_either_way() {
    for plant in PLANTS {
        let [then, now] = [Edition::Fifth, Edition::Current].map(|it| worst_excess(it, plant));
        assert!(then > 0.01 && now <= 0.0, "{plant}: {then}, and now {now}");
    }
}

#[test]
fn a_proof_with_no_room_for_a_surplus_holds_only_by_what_it_claimed() {
    for plant in PLANTS {
        let (files, then) = (files(plant, FORECAST), day(Edition::Fifth, plant, FORECAST));
        let (summary, evidence) = full(&then).unwrap().into_parts();
        let now = day(Edition::Current, plant, FORECAST);
        assert_ne!(now.digest(), then.digest());
        for method in [Method::default(), Method::VerifierOnly] {
            let prove = |day: &Day| {
                let checked = check_by(method, day, summary.clone(), evidence.clone(), &|_| ());
                checked.map(drop).map_err(|_| None::<grid::Error>)
            };
            let found = files.prove_stored(evidence.basis().unwrap(), &conditions(&files), prove);
            assert_eq!(found, Ok(((), Validity::Outdated(Edition::Fifth))));
        }
    }
}

#[test]
fn a_day_with_no_such_generation_is_stored_as_it_was() {
    for (plant, sun) in [("roofs,4,solar,4,0,,,,,sun,,,", FORECAST), (PLANTS[0], 0.0)] {
        let [then, now] = [Edition::Fifth, Edition::Current].map(|it| day(it, plant, sun));
        assert_eq!((then.stored(), then.digest()), (now.stored(), now.digest()));
    }
}

/// At night the proof needs several times the estimated room at the roofs' ceiling. At noon that factor would leave none.
#[test]
fn a_sunny_period_keeps_as_much_in_its_day_as_alone() {
    let mut files = feeder::files(&[
        "roofs,3,load,-0.8,,,,,,sun,",
        "shed,3,battery,1,0.1,1.1,2,0.5,,,",
    ]);
    (files.settings).extend(b"forecast_error = { load = 0.05, solar = 0.3 }");
    files.network = "mpc.version = '2'; mpc.baseMVA = 10; mpc.gen = [1 0 0 99 -99 1 10 1 99 -99];
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0.5 0.1 0 0 1 1 0 20 1 1.05 0.9
3 1 0 0 0 0 1 1 0 20 1 1.05 0.9; 4 1 1.5 0.3 0 0 1 1 0 20 1 1.05 0.9];
mpc.branch = [1 2 0.01 0.06 0 8 0 0 0 0 1 -360 360; 2 3 0.4 0.1 0 3 0 0 0 0 1 -360 360
2 4 0.4 0.1 0 3 0 0 0 0 1 -360 360];"
        .into();
    let (area, day) = (Area::parse(&files).unwrap(), feeder::day_of(&files));
    let whole = full(&day).unwrap();
    for period in 5..12 {
        let alone = full(&area.day(&Conditions::new(day.time(period), 1)).unwrap()).unwrap();
        let [own, alone] = [
            &whole.summary().periods[period],
            &alone.summary().periods[0],
        ]
        .map(|it| slice(it, &[1.0]).area());
        assert!(own > 0.8 * alone, "period {period}: {own} of {alone}");
    }
}
