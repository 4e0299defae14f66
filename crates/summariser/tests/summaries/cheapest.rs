//! Devices leave their plans only as far as a setpoint, a limit or a store's energy needs.

use std::cell::Cell;
use std::ops::ControlFlow;

use dispatcher::{Request, complete, dispatch, verify};
use grid::testing::newton;
use grid::{Area, Complex, Conditions, Day};

use crate::false_passes::longer_day;
use crate::judge::{full, replay};

const WIDE: [&str; 2] = ["1 2 0.001 0.002 0 20", "2 3 0.001 0.002 0 20"];
const DOUBTS: &str =
    "interface_voltage_pu = [0.99, 1.01]\nforecast_error = { load = 0.05, solar = 0.1 }";
const HEADER: &str = "id,bus,kind,p_mw,q_mvar,p_min_mw,e_mwh,soc,efficiency,profile";
/// In MW.
const NEAR: f64 = 0.01;

/// How far each device is off its plan in each period, in MVA, when the area is asked for so many MW `more` import.
fn moves(day: &Day, more: impl Fn(usize) -> f64, voltage: f64) -> Vec<Vec<Complex>> {
    let (summary, evidence) = full(day).unwrap().into_parts();
    let periods = summary.periods.iter().enumerate();
    let exchanges = Vec::from_iter(periods.map(|(at, it)| [it.plan[0] + more(at), it.plan[1]]));
    let outputs = dispatch(day, &summary, &evidence, &exchanges, voltage).unwrap();
    replay(day, &summary, &exchanges, &outputs, voltage);
    off_plan(day, &outputs)
}

fn off_plan(day: &Day, outputs: &[Vec<Complex>]) -> Vec<Vec<Complex>> {
    let of_period = |(period, outputs): (usize, &Vec<Complex>)| {
        let pairs = outputs.iter().zip(day.period(period).plan);
        pairs
            .map(|(own, plan)| (own - plan) * day.network.base_mva)
            .collect()
    };
    outputs.iter().enumerate().map(of_period).collect()
}

#[track_caller]
fn assert_moves(found: &[Complex], expected: &[f64]) {
    let mut pairs = found.iter().zip(expected);
    assert!(
        pairs.all(|(a, b)| (a.re - b).abs() < NEAR),
        "{found:?}, not {expected:?}"
    );
}

/// Sun, a machine at half power, and a battery that has 0.5 MWh each way.
fn mixed(settings: &str, periods: usize) -> Day {
    let devices = format!(
        "{HEADER}\ntown,2,load,3,0.5,,,,,\nsun,3,solar,4,1,,,,,rise\nengine,2,chp,2,0.5,0.2,,,,rise
store,3,battery,1,0.3,,1,0.5,1,"
    );
    longer_day(settings, &WIDE, &devices, &vec![0.5; periods])
}

#[test]
fn an_area_that_is_asked_for_its_plan_leaves_every_device_on_its_own() {
    let devices = format!(
        "{HEADER}\ntown,2,load,3,0.5,,,,,\nsun,3,solar,3,1,,,,,rise\nengine,2,chp,2,0.5,0.2,,,,rise
full,3,battery,0.4,0.3,,2,0.9,0.95,rise\nempty,2,battery,0.5,0.3,,2,0.2,0.95,\ncars,2,charger,0.6,,,0.5,,,rise"
    );
    for settings in ["", DOUBTS] {
        let day = longer_day(settings, &WIDE, &devices, &[0.5; 12]);
        let moves = moves(&day, |_| 0.0, 1.0).concat();
        assert!(moves.iter().all(|it| it.norm() < 1e-9), "{moves:?}");
    }
    // Another voltage changes only the losses.
    let day = longer_day(DOUBTS, &WIDE, &devices, &[0.5; 12]);
    assert!(
        moves(&day, |_| 0.0, 0.99)
            .concat()
            .iter()
            .all(|it| it.norm() < 1e-3)
    );
}

#[test]
fn stores_move_first_then_machines_and_the_sun_is_curtailed_last() {
    for settings in ["", DOUBTS] {
        let day = mixed(settings, 1);
        for (more, expected) in [
            (0.5, [0.0, 0.0, -0.5]),
            (1.5, [0.0, -0.5, -1.0]),
            (2.5, [-0.7, -0.8, -1.0]),
            (-0.5, [0.0, 0.0, 0.5]),
            (-1.5, [0.0, 0.5, 1.0]),
        ] {
            assert_moves(&moves(&day, |_| more, 1.0)[0], &expected);
        }
    }
}

/// The machine can't make the last two periods alone, and the battery has just enough for them.
#[test]
fn a_store_keeps_its_energy_for_the_periods_that_need_it() {
    let moves = moves(
        &mixed("", 8),
        |period| if period < 6 { -0.6 } else { -1.7 },
        1.0,
    );
    let drained: f64 = moves[..6].iter().map(|it| it[2].re / 4.0).sum();
    assert!(drained < 0.16, "{moves:?}");
    assert!(moves.concat().iter().all(|it| it.re > -NEAR), "{moves:?}");
}

/// The last periods need more than the battery holds, so the machine must charge it first.
#[test]
fn a_store_is_charged_against_the_request_only_shortly_before_it_is_needed() {
    let moves = moves(
        &mixed("", 24),
        |period| if period < 20 { 0.0 } else { -1.65 },
        1.0,
    );
    assert!(
        moves[..12].concat().iter().all(|it| it.norm() < 1e-9),
        "{moves:?}"
    );
    assert!(moves[..20].iter().any(|it| it[2].re < -0.1), "{moves:?}");
}

/// The far plant would give 3 MW through a line of 2 MVA, so the machine must make up for it.
#[test]
fn a_limit_curtails_only_the_plant_behind_it_and_little_more_than_it_must() {
    let devices = format!(
        "{HEADER}\ntown,2,load,6,0.5,,,,,\nfar,3,solar,6,1,,,,,rise\nnear,2,solar,2,1,,,,,rise
engine,2,chp,4,0.5,0.2,,,,rise\nshed,3,load,1,0,,,,,"
    );
    // The shed may draw a fifth less than its 1 MW.
    for (settings, least) in [
        ("", 0.5),
        ("forecast_error = { load = 0.2, solar = 0 }", 0.7),
    ] {
        let day = longer_day(
            settings,
            &[WIDE[0], "2 3 0.001 0.002 0 1.5"],
            &devices,
            &[0.5; 2],
        );
        for moves in moves(&day, |_| 0.0, 1.0) {
            assert!(
                (least - NEAR..least + 0.1).contains(&-moves[0].re),
                "{moves:?}"
            );
            assert_moves(&moves[1..], &[0.0, -moves[0].re]);
        }
    }
}

/// At the top of the band the plan takes the far bus past its limit.
#[test]
fn a_running_areas_first_outputs_hold_across_the_band_and_use_reactive_power_first() {
    let devices = format!("{HEADER}\nfar,3,solar,8,2,,,,,rise\nengine,2,chp,2,3,0.2,,,,rise");
    let lines = [WIDE[0], "2 3 0.2 0.2 0 20"];
    let day = longer_day(
        "interface_voltage_pu = [0.96, 1.04]",
        &lines,
        &devices,
        &[0.5; 2],
    );
    let (summary, evidence) = full(&day).unwrap().into_parts();
    let plans = Vec::from_iter(summary.periods.iter().map(|it| it.plan));
    let blends = verify(&day, &evidence, &complete(&summary, &plans).unwrap()).unwrap();
    let outputs = Request::new(&day, &plans, Some(&evidence))
        .cheapest(&blends, None)
        .unwrap();
    let is_safe = |period: usize| {
        let injections = day.injections(&day.period(period), &outputs[period]);
        newton(&day.network, &injections, 1.04)
            .unwrap()
            .is_within_limits(&day.network)
    };
    assert_eq!([is_safe(0), is_safe(1)], [true, false]);
    let moves = off_plan(&day, &outputs);
    assert!(moves[0][0].re == 0.0 && moves[0][0].im < -0.1, "{moves:?}");
    assert_moves(&moves[1], &[0.0, 0.0]);
}

#[test]
fn a_generated_area_keeps_its_plan_and_moves_nothing_against_a_request() {
    let area = Area::parse(&synthetic::area(901, 60)).unwrap();
    let mut day = area.day(&Conditions::new(area.forecast.start, 96)).unwrap();
    (day.forecast_error.load, day.forecast_error.solar) = (0.05, 0.1);
    let more = |period| match period {
        40..44 => 0.2,
        80..84 => -0.1,
        _ => 0.0,
    };
    let moves = moves(&day, more, day.middle_voltage());
    assert!(moves[..40].concat().iter().all(|it| it.norm() < 1e-9));
    for period in (40..44).chain(80..84) {
        let against: f64 = moves[period]
            .iter()
            .map(|it| (it.re * more(period).signum()).max(0.0))
            .sum();
        assert!(against < NEAR, "{period}: {against}");
    }
}

#[test]
fn a_search_ends_at_the_first_pause_that_says_so() {
    let day = mixed("", 24);
    let (summary, evidence) = full(&day).unwrap().into_parts();
    let plans = Vec::from_iter(summary.periods.iter().map(|it| it.plan));
    let setpoints = complete(&summary, &plans).unwrap();
    let pauses = Cell::new(0);
    let pause = &|| match pauses.replace(pauses.get() + 1) {
        0 => ControlFlow::Continue(()),
        _ => ControlFlow::Break(()),
    };
    let memory = Default::default();
    let carried = dispatcher::verify_at_leisure(&day, &evidence, &setpoints, &memory, pause);
    assert!(carried.failure.unwrap().limit.contains("abandoned"));
    assert!(carried.outputs.is_empty());
    pauses.set(0);
    let request = Request {
        pause,
        ..Request::new(&day, &plans, Some(&evidence))
    };
    let blends = verify(&day, &evidence, &setpoints).unwrap();
    assert_eq!((request.cheapest(&blends, None), pauses.get()), (None, 2));
}
