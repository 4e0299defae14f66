//! A regulated substation, against the same transformers with their taps set to hold the busbars.

use flexgate_grid::{Complex, Day};
use serde_json::json;

use crate::net::{Net, town};
use crate::sample::{Sample, all_periods, assert_near, assert_same_exchange};

const BAND: &str = "interface_voltage_pu = [1.02, 1.04]\n";
const SAVED_SUPPLY: &str = "supply_voltage_pu = [1.02, 1.02]";

fn regulated(net: &Net) -> Sample {
    net.area().setting(BAND)
}

fn coupled(net: Net) -> Net {
    net.add(
        "switch",
        json!({"bus": 1, "element": 2, "et": "b", "closed": true}),
    )
}

/// Bus 1's voltage, and each transformer's loading.
fn state(day: &Day, voltage: f64) -> (f64, [f64; 2]) {
    let (period, network) = (day.period(0), &day.network);
    let (_, voltages) = day.solve(&period, &period.plan, voltage).unwrap();
    let branch = |name| network.branches.iter().find(|it| it.name == name).unwrap();
    let loadings = ["trafo 0", "trafo 1"].map(|name| branch(name).loading(&voltages));
    (voltages[branch("trafo 0").to].norm(), loadings)
}

/// The real transformers' loadings, with taps in step that hold bus 1 at `voltage`.
fn true_loadings(net: &Net, voltage: f64) -> [f64; 2] {
    let at = |tap: f64| state(&net.clone().set("trafo", "tap_pos", tap).area().day(), 1.02);
    let tap = (0..12).fold(0.0, |tap, _| tap + (at(tap).0 - voltage) / 0.016);
    assert_near(&[at(tap).0], &[voltage], 1e-6);
    at(tap).1
}

#[test]
fn both_busbars_hold_the_band_and_nothing_is_left_off() {
    let day = regulated(&town()).day();
    let ([p, q], (_, voltages)) = (day.plan_exchange(0).unwrap(), day.plan_flow(0).unwrap());
    assert_near(&[voltages[1].norm(), voltages[2].norm()], &[1.03; 2], 1e-7);
    // The loads, the line's losses and its charging.
    assert_near(&[p, q], &[7.0 + 0.0011, 4.5 + 0.0006 - 0.0666], 2e-4);
    let area = regulated(&town()).area();
    let report = area.survey(&all_periods(&area)).unwrap().to_string();
    assert!(
        report.contains("4 on, 0 off") && report.contains("trafo 1 holds bus 2"),
        "{report}"
    );
}

#[test]
fn a_loading_of_one_is_safe_on_both_sides_and_nearly_all_that_is() {
    for step in 0..12 {
        let power = Complex::from_polar(14.0, f64::from(30 * step).to_radians());
        let net = |scale: f64| {
            let load = json!({"bus": 1, "p_mw": scale * power.re, "q_mvar": scale * power.im});
            coupled(town().set("load", "scaling", 0).with("load", load))
        };
        let worst = |loadings: [f64; 2]| loadings[0].max(loadings[1]);
        let day = |scale| regulated(&net(scale)).setting(SAVED_SUPPLY).day();
        let modelled = |scale, voltage| worst(state(&day(scale), voltage).1);
        for voltage in [1.02, 1.04] {
            let scale = (0..9).fold(1.0, |scale, _| scale / modelled(scale, voltage));
            let real = worst(true_loadings(&net(scale), voltage));
            assert!((0.95..1.0 + 2e-3).contains(&real), "{real} at {power}");
        }
    }
}

#[test]
fn a_low_supply_voltage_leaves_the_high_side_less_power() {
    let loading = |more: &str| state(&regulated(&town()).setting(more).day(), 1.03).1[0];
    assert!(loading("supply_voltage_pu = [0.9, 1.1]") > 1.1 * loading(SAVED_SUPPLY));
}

#[test]
fn only_on_load_tap_changers_under_a_stated_band_regulate_unless_the_settings_say() {
    let is_regulated = |sample: Sample| (state(&sample.day(), 1.03).0 - 1.03).abs() < 1e-6;
    let off_load = town().set("trafo", "autoTap", 0);
    assert!(!is_regulated(town().area()) && !is_regulated(regulated(&off_load)));
    assert!(!is_regulated(regulated(
        &town().set("trafo", "tap_max", -9)
    )));
    assert!(!is_regulated(
        regulated(&town()).setting("regulated_substation = false")
    ));
    assert!(is_regulated(
        regulated(&off_load).setting("regulated_substation = true")
    ));
    let spare = json!({"hv_bus": 0, "lv_bus": 1});
    let idle = json!({"bus": 1, "element": 2, "et": "t", "closed": false});
    let with_spare = town().with("trafo", spare).add("switch", idle);
    assert_same_exchange(&regulated(&with_spare), &regulated(&town()), 0.0);
}

#[test]
fn what_the_stand_ins_would_misread_is_refused() {
    let ring = town().with("line", json!({"from_bus": 2, "to_bus": 3}));
    regulated(&ring).is_refused(&[
        "trafo 1",
        "parallel with trafo 0",
        "regulated_substation = false",
    ]);
    let turned = town().with(
        "trafo",
        json!({"hv_bus": 0, "lv_bus": 1, "shift_degree": 148}),
    );
    regulated(&turned).is_refused(&["trafo 2", "phase"]);
    let shunt = town().with(
        "shunt",
        json!({"bus": 0, "p_mw": 0, "q_mvar": 1, "step": 1}),
    );
    regulated(&shunt).is_refused(&["bus 0", "shunt"]);
    let onward = town()
        .with("bus", json!({"vn_kv": 110}))
        .with("line", json!({"from_bus": 0, "to_bus": 4}))
        .with("load", json!({"bus": 4}));
    regulated(&onward)
        .setting("regulated_substation = true")
        .is_refused(&["line 1"]);
}

#[test]
fn the_grids_limits_leave_room_for_the_transformers_losses() {
    let net = ["max_p_mw", "max_q_mvar"]
        .iter()
        .fold(town(), |net, it| net.set("ext_grid", it, 9));
    let [[_, most_p], [_, most_q]] = regulated(&net).day().exchange.ranges;
    assert!(
        (8.85..8.92).contains(&most_p) && (7.0..7.2).contains(&most_q),
        "{most_p} {most_q}"
    );
}
