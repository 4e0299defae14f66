//! Areas that have a safe day, and so must get a summary that is worth having.

use certificate::{Certified, Evidence};
use dispatcher::{complete, dispatch};
use flexgate_summariser::hold;
use grid::testing::newton;
use grid::{Area, Complex, Conditions, Day};
use synthetic::AreaSpec;

use crate::judge::{assert_safe, full, slice};
use crate::stored::check;
use crate::town::Town;

const ERRORS: &str = "forecast_error = { load = 0.05, solar = 0.2 }";

/// Also proves it again from its stored form.
pub fn certified(day: &Day) -> Certified {
    let certified = full(day).unwrap();
    let evidence = Evidence::from_bytes(&certified.evidence().to_bytes().unwrap(), None);
    check(day, certified.summary().clone(), evidence.unwrap()).unwrap()
}

/// The corner of a period's whole reach that goes furthest one way.
pub fn furthest(period: &summary::Period, way: Complex) -> Complex {
    let mut further = vec![0.0; period.columns.len() - 2];
    further[0] = 1.0;
    let corners = slice(period, &further).0.into_iter();
    let along = |it: &Complex| (way.conj() * it).re;
    corners
        .max_by(|a, b| along(a).total_cmp(&along(b)))
        .unwrap()
}

fn length(period: &summary::Period) -> f64 {
    (furthest(period, Complex::ONE) - furthest(period, -Complex::ONE)).re
}

fn feeder(settings: &str, count: usize, drop: f64, rating: f64) -> Town {
    let r = drop * 43.0 / count as f64;
    let branches = (1..=count).map(|bus| ([bus, bus + 1], [r, 0.65 * r, rating]));
    Town::spread(settings, count, branches.collect())
}

#[test]
fn a_deep_feeders_rounding_does_not_compound() {
    let certified = certified(&feeder(ERRORS, 2600, 0.02, 15.0).day());
    assert!(certified.summary().periods[0].error_mva < 0.3);
}

#[test]
fn a_large_street_grids_rounding_does_not_compound() {
    let (side, cable) = (40, [0.1, 0.065, 15.0]);
    let across = (0..side * side).filter(|at| (at + 1) % side != 0);
    let pairs =
        (across.map(|at| [at, at + 1])).chain((side..side * side).map(|at| [at - side, at]));
    let streets = pairs.map(|pair| (pair.map(|at| at + 2), cable));
    let branches = [([1, 2], [0.01, 0.2, 40.0])].into_iter().chain(streets);
    let certified = certified(&Town::spread("", side * side, branches.collect()).day());
    assert!(certified.summary().periods[0].error_mva < 0.5);
}

/// The whole shortfall, drawn at the far bus, would take that far below its floor.
#[test]
fn a_plant_too_large_for_its_line_is_held_to_what_it_cannot_lack() {
    let settings = "forecast_error = { load = 0.05, solar = 0.5 }";
    let mut town = Town::new(settings, &["park,3,solar,200,2,,,,sun"]);
    (town.periods, town.voltages) = (46..50, [0.96, 1.04]);
    let day = town.day();
    let certified = certified(&day);
    assert_safe(&day, &certified, 3);
    assert!(
        certified
            .summary()
            .periods
            .iter()
            .all(|it| length(it) > 20.0)
    );
}

#[test]
fn a_large_stated_share_of_little_costs_nothing() {
    for roof in ["roof,3,solar,0,0,,,,sun", "roof,3,solar,0.01,0,,,,sun"] {
        let settings =
            "interface_voltage_pu = [0.97, 1]\nforecast_error = { load = 0.05, solar = 0.95 }";
        let mut town = Town::new(settings, &["store,3,battery,2,1,4,0.5,,", roof]);
        town.periods = 40..44;
        let certified = certified(&town.day());
        assert!(
            certified
                .summary()
                .periods
                .iter()
                .all(|it| length(it) > 3.9)
        );
    }
}

#[test]
fn limits_on_the_exchange_hold_under_the_worst_stated_error() {
    let settings = format!("{ERRORS}\nexchange_mw = [-3, 6]\nexchange_mvar = [-1, 4]");
    let devices = ["park,3,solar,10,3,,,,sun", "store,3,battery,8,2,400,0.5,,"];
    let mut town = Town::new(&settings, &devices);
    town.periods = 48..49;
    let day = town.day();
    let certified = certified(&day);
    let (summary, figures) = (certified.summary(), day.period(0));
    let mut worst = f64::MIN;
    for (way, _) in day.exchange.sides() {
        let setpoint = furthest(&summary.periods[0], way);
        let series = [[setpoint.re, setpoint.im]];
        let asked = dispatch(&day, summary, certified.evidence(), &series, 1.0).unwrap();
        for sunshine in [0.8, 1.0] {
            let mut outputs = asked[0].clone();
            outputs[0].re = outputs[0].re.min(sunshine * figures.p_max[0]);
            let mut injections = day.injections(&figures, &outputs);
            for (injection, radius) in injections.iter_mut().zip(&figures.uncertainty) {
                *injection -= way * radius;
            }
            let made = newton(&day.network, &injections, 1.0).unwrap().exchange * 100.0;
            worst = worst.max(day.exchange.worst(made).0);
        }
    }
    assert!((-0.25..1e-3).contains(&worst), "{worst}");
}

/// With no reactive control, a kVA of exchange may buy many MWh of stored energy. Here it buys 100.
#[test]
fn a_series_that_is_inside_is_not_moved_to_spare_the_stores() {
    let mut town = Town::new("", &["store,3,battery,2,1,4,0.5,,"]);
    town.periods = 0..1;
    let mut summary = full(&town.day()).unwrap().summary().clone();
    let facets = [
        [-1e5, 0.0, 0.0, 1.0, 5.0],
        [1.0, 0.0, 0.0, 0.0, 0.01],
        [0.0, 0.0, -1.0, 0.0, 0.0],
        [0.0, 0.0, 0.0, -1.0, 0.0],
    ];
    let columns = ["p_mw", "q_mvar", "energy_use", "stored_mwh"];
    summary.periods[0].columns = columns.map(String::from).into();
    summary.periods[0].facets = summary::Facets::from_values(4, facets.concat());
    summary.links.clear();
    let setpoint = &complete(&summary, &[[0.0, 0.0]]).unwrap()[0];
    assert!(setpoint[0].hypot(setpoint[1]) < 1e-6, "{setpoint:?}");
    assert!(setpoint[3] > 4.99, "{setpoint:?}");
}

/// On the interface's own bus its region is a straight line. Behind the transformer it bends.
#[test]
fn a_battery_with_no_reactive_control_offers_what_a_straight_line_holds() {
    for (bus, least) in [(1, 19.0), (2, 0.95)] {
        let mut town = Town::new("", &[&format!("store,{bus},battery,10,0,1000,0.5,,")]);
        town.periods = 0..8;
        let day = town.day();
        let certified = certified(&day);
        assert_safe(&day, &certified, 3);
        for period in &certified.summary().periods {
            assert!(length(period) > least, "bus {bus}: {}", length(period));
        }
    }
}

#[test]
fn a_thin_set_is_sought_within_the_limits_on_the_exchange() {
    let parks = ["far,3,solar,15,0,,,,sun", "near,2,solar,15,0,,,,sun"];
    for band in ["", "interface_voltage_pu = [1.01, 1.03]"] {
        let mut town = Town::new(&format!("{band}\nexchange_mw = [0, inf]"), &parks);
        town.periods = 24..60;
        let day = town.day();
        assert_safe(&day, &certified(&day), 3);
    }
}

#[test]
fn an_inverter_may_cancel_a_capacitor_that_its_line_could_not_carry() {
    let mut town = Town::new("interface_voltage_pu = [0.97, 1.03]", &[]);
    town.devices = ["town,2,load,0.2,0,,,,demand", "park,2,solar,5,4,,,,sun"]
        .map(String::from)
        .into();
    (town.shunts, town.branches) = (vec![0.0, 3.0], vec![([1, 2], [0.03, 0.18, 1.0])]);
    let day = town.day();
    assert_safe(&day, &certified(&day), 3);
}

/// With the inverters giving the loads' Q, the worst error takes the first branch to 97% of its rating.
#[test]
fn a_generous_reserve_refuses_no_day_that_the_prover_accepts() {
    let mut town = feeder(
        "forecast_error = { load = 0.2, solar = 0 }",
        500,
        0.07,
        5.191,
    );
    (town.periods, town.voltages) = (0..1, [0.88, 1.07]);
    certified(&town.day());
}

/// No cap keeps rooftops that nobody controls from falling short.
#[test]
fn a_period_that_is_held_firm_still_leaves_room_for_what_fixed_plants_lack() {
    let settings = "forecast_error = { load = 0, solar = 0.5 }";
    let devices = [
        "park,3,solar,200,2,,,,sun",
        "store,3,battery,40,2,4000,0.5,,",
        "roofs,3,load,-6,0,,,,",
    ];
    let mut town = Town::new(settings, &devices);
    (town.periods, town.voltages) = (48..49, [0.96, 1.04]);
    let day = town.day();
    let certified = certified(&day);
    let (summary, figures) = (certified.summary(), day.period(0));
    let setpoint = furthest(&summary.periods[0], Complex::ONE);
    let series = [[setpoint.re, setpoint.im]];
    let blend = dispatch(&day, summary, certified.evidence(), &series, 1.0).unwrap();
    let held = hold(&day, [setpoint.re + 10.0, setpoint.im]).unwrap();
    for outputs in [&blend[0], &held.outputs.middle] {
        let mut injections = day.injections(&figures, outputs);
        injections[day.devices[0].bus] -= 0.03;
        let flow = newton(&day.network, &injections, 1.0).unwrap();
        assert!(flow.is_within_limits(&day.network));
    }
}

#[test]
fn a_fallback_leaves_room_for_error_at_a_limit_on_the_exchange() {
    let settings = format!("{ERRORS}\nexchange_mw = [-3, 6]");
    let mut town = Town::new(&settings, &["store,3,battery,8,2,400,0.5,,"]);
    town.periods = 48..49;
    // The town draws 8.25 MVA, so it may draw 0.41 more.
    let [inside, past] = [5.55, 5.9].map(|mw| hold(&town.day(), [mw, 2.0]).unwrap());
    assert!(inside.exact && !past.exact, "{inside:?} {past:?}");
    assert!((5.4..5.59).contains(&past.exchange[0]), "{past:?}");
}

/// At night, only reactive power that circulates between the parks can raise the import.
#[test]
fn a_fallback_holds_whatever_the_set_holds() {
    let mut town = Town::new("interface_voltage_pu = [1.005, 1.015]", &[]);
    let devices = [
        "town,3,load,1.5,0.3,,,,",
        "near,3,solar,7,4.2,,,,sun",
        "far,4,solar,12,7.9,,,,sun",
    ];
    town.devices = devices.map(String::from).into();
    town.branches = vec![
        ([1, 2], [0.35, 1.0, 0.0]),
        ([2, 3], [0.25, 0.44, 10.0]),
        ([3, 4], [0.27, 0.16, 13.0]),
    ];
    (town.shunts, town.voltages, town.periods) = (vec![0.0; 4], [0.93, 1.07], 0..1);
    let day = town.day();
    let certified = certified(&day);
    let way = |step| Complex::cis(f64::from(step) * std::f64::consts::FRAC_PI_4);
    let edge = Vec::from_iter((0..8).map(|it| furthest(&certified.summary().periods[0], way(it))));
    for corner in &edge {
        let inside = 0.7 * corner + 0.3 * edge.iter().sum::<Complex>() / 8.0;
        assert!(
            hold(&day, [inside.re, inside.im]).unwrap().exact,
            "{inside}"
        );
    }
}

/// The proof's rounding of the coupler's current is a large share of its rating.
#[test]
fn a_centre_that_the_prover_refuses_gives_way_to_another() {
    for rating in [0.08, 0.09, 0.1, 0.109297, 0.12] {
        let mut town = Town::new("interface_voltage_pu = [1.02318, 1.02318]", &[]);
        let devices = [
            "a,2,battery,0.0994273,0.0669679,0.397709,0.001,0.663171,",
            "b,3,battery,0.134811,0.06428,0.539244,1,0.786739,",
            "c,4,battery,0.188238,0.145681,0.0188238,0,0.660668,cycle",
        ];
        town.devices = devices.map(String::from).into();
        town.branches = vec![
            ([1, 2], [2.26331, 0.723792, 0.0]),
            ([1, 3], [1.03175, 0.44832, 0.0]),
            ([3, 4], [0.34174, 1.09642, 0.0]),
            ([4, 2], [0.0, 0.0, rating]),
            ([4, 2], [0.504653, 0.758403, 0.0]),
            ([3, 2], [13.2444, 5.21708, 0.0]),
        ];
        town.edits = vec![["1.09642 0", "1.09642 0.000250779"]];
        (town.shunts, town.voltages, town.periods) = (vec![0.0; 4], [0.97318, 1.07327], 0..7);
        let day = town.day();
        assert_safe(&day, &certified(&day), 1);
    }
}

#[test]
fn a_limit_just_above_the_least_peak_of_a_certified_day_is_kept() {
    for seed in 0..2 {
        let area = Area::parse(&AreaSpec::new(seed, 150).files(96)).unwrap();
        let mut day = area.day(&Conditions::new(area.forecast.start, 96)).unwrap();
        let free = full(&day).unwrap();
        let wishes = Vec::from_iter(free.summary().periods.iter().map(|it| [-200.0, it.plan[1]]));
        let lowest = complete(free.summary(), &wishes).unwrap();
        day.exchange.ranges[0][1] = 0.05 + lowest.iter().map(|it| it[0]).fold(f64::MIN, f64::max);
        assert_safe(&day, &certified(&day), 1);
    }
}

/// One period of a small mesh. Each branch has its two buses, and then r, x and the rating.
fn mesh(settings: &str, branches: &[([usize; 2], [f64; 3])], devices: &[&str]) -> Day {
    let buses = branches.iter().flat_map(|it| it.0).max().unwrap();
    let town = Town {
        shunts: vec![0.0; buses],
        voltages: [0.95, 1.06],
        branches: branches.to_vec(),
        devices: devices.iter().map(|it| it.to_string()).collect(),
        periods: 0..1,
        ..Town::new(
            &format!("interface_voltage_pu = [1, 1.02]\n{settings}"),
            &[],
        )
    };
    town.day()
}

#[test]
fn a_day_whose_centres_only_seem_to_have_room_for_the_shortfall_is_held_firm() {
    let branches = [
        ([1, 2], [0.2, 0.33, 0.0]),
        ([1, 3], [0.28, 0.12, 0.0]),
        ([1, 4], [0.38, 0.28, 7.0]),
        ([1, 5], [0.35, 0.35, 5.06]),
        ([5, 6], [0.14, 0.07, 0.0]),
        ([2, 7], [0.34, 0.15, 0.0]),
        ([4, 8], [0.3, 0.2, 13.92]),
        ([8, 3], [0.31, 0.29, 0.0]),
    ];
    let devices = [
        "a,3,load,0.45,0.32,,,,",
        "b,6,load,0.37,0.11,,,,",
        "c,8,load,1.49,0.01,,,,",
        "far,6,solar,9.08,1.95,,,,",
        "near,2,solar,12.08,2.56,,,,",
        "store,8,battery,1.91,1.42,400,0.5,,",
        "roofs,7,load,-2.32,0,,,,",
    ];
    let settings = "forecast_error = { load = 0.05, solar = 0.6 }";
    let day = mesh(settings, &branches, &devices);
    assert_safe(&day, &certified(&day), 3);
}

#[test]
fn a_centre_leaves_the_room_that_the_prover_takes_at_a_limit_on_the_exchange() {
    let branches = [
        ([1, 2], [0.18, 0.26, 0.0]),
        ([1, 3], [0.25, 0.34, 9.98]),
        ([1, 4], [0.07, 0.34, 0.0]),
        ([3, 4], [0.09, 0.15, 10.88]),
        ([3, 2], [0.15, 0.37, 0.0]),
        ([1, 4], [0.08, 0.29, 14.24]),
    ];
    let devices = [
        "a,2,load,1.68,0.08,,,,",
        "b,4,load,0.52,0.25,,,,",
        "c,3,load,1.69,0.32,,,,",
        "large,2,solar,24.44,2.35,,,,",
        "small,4,solar,12.92,2.72,,,,",
        "store,3,battery,3.1,0.16,400,0.5,,",
        "roofs,4,load,-1.42,0,,,,",
    ];
    let settings = "forecast_error = { load = 0.2, solar = 0.1 }\n\
                    exchange_mw = [-7.92, 8.71]\nexchange_mvar = [-2.64, 3.66]";
    let day = mesh(settings, &branches, &devices);
    assert_safe(&day, &certified(&day), 3);
}
