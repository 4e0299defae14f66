//! The drill as each area's control system.

use std::collections::BTreeMap;

use crate::rig::{Rig, distance, exchange};

/// A table's rows, by the cell in one column.
fn rows(text: &str, column: usize) -> BTreeMap<&str, Vec<&str>> {
    let rows = text
        .lines()
        .skip(1)
        .map(|line| line.split(',').collect::<Vec<_>>());
    rows.map(|cells| (cells[column], cells)).collect()
}

fn number(cell: &str) -> f64 {
    cell.parse().unwrap()
}

#[test]
fn the_stores_move_by_the_outputs_and_the_meter_shows_the_setpoint() {
    let rig = Rig::playing(&["0,gate,,ready"]);
    let left = rig.drill(1);
    assert_eq!(left.report["outputs_replayed"], 3);
    let file = |name: &str| rig.read(&format!("out/cluster/area-a003/{name}"));
    assert!(!file("config.toml").contains("simulation"));

    let sent = |name: &str| rig.sent("area-a003", name);
    let meter = sent("meter.csv");
    let reading = &rows(&meter, 0)["2027-06-01T08:15:00Z"];
    let setpoint = exchange(&left.entry(1, "a003")["setpoints"][0]);
    assert_eq!(
        distance([1, 2].map(|cell| number(reading[cell])), setpoint),
        0.0
    );

    let texts = [
        sent("devices.csv"),
        file("outputs/now.csv"),
        sent("charge.csv"),
    ];
    let [devices, outputs, charges] = [rows(&texts[0], 0), rows(&texts[1], 1), rows(&texts[2], 1)];
    let mut moved = 0.0;
    for (id, device) in devices.iter().filter(|(_, cells)| cells[2] == "battery") {
        let [capacity, share, efficiency] = [6, 7, 8].map(|cell| number(device[cell]));
        let given = number(outputs[id][2]) / 4.0;
        let drained = (given / efficiency).max(given * efficiency);
        assert_eq!(charges[id][0], "2027-06-01T08:15:00Z");
        assert!(
            (capacity * share - drained - number(charges[id][2])).abs() < 1e-9,
            "{id}"
        );
        moved += drained.abs();
    }
    assert!(moved > 1e-3);
}

#[test]
fn an_area_that_was_down_for_hours_comes_back_to_fresh_readings() {
    let gates = ["0,gate,,"; 10];
    let after = ["0,wait,,published", "0,heal,,", "0,gate,,ready"];
    let rig = Rig::new("--areas 3 --seed 2 --cycles 11");
    rig.write_events(&[&["0,kill,a003,600"], &gates[..], &after].concat());
    rig.drill(1).assert_recovered();
}

#[test]
fn noisy_charge_readings_fail_no_verification() {
    let rig = Rig::playing(&["0,gate,,ready"; 4]);
    let left = rig.drill_with("--patience 120 --replicas 1 --charge-noise 0.02");
    for cycle in 1..=4 {
        assert!(left.on_fallback(cycle).is_empty());
        assert_eq!(left.cycle(cycle)["verification_failed"], 0);
    }
    let exact = Rig::playing(&[]);
    exact.drill(1);
    rig.write_events(&[]);
    rig.drill_with("--replicas 1 --charge-noise 0.02");
    let charges = |rig: &Rig| rig.sent("area-a003", "charge.csv");
    assert_ne!(charges(&rig), charges(&exact));
}

#[test]
fn a_slowed_area_saves_nothing_in_time_but_still_reports() {
    let rig = Rig::with_buses(2000, "--areas 1 --seed 2");
    rig.write_events(&[
        "0,slow,a001,1000",
        "0,weather,a001,weather/a001-1.csv",
        "4,gate,,",
        "4,wait,,results",
        "4,slow,a001,1",
        "4,gate,,ready",
    ]);
    let left = rig.drill_with("--patience 120 --replicas 1 --area-threads 1");
    let weather = rig
        .history("drill")
        .into_iter()
        .find(|line| line["event"] == "weather");
    let weather_ns = weather.unwrap()["at_ns"].as_u64();
    let is_in_time = |line: &serde_json::Value| {
        line["op"] == "submit" && line["cycle"] == 1 && line["at_ns"].as_u64() > weather_ns
    };
    assert!(!rig.history("area-a001").iter().any(is_in_time));
    left.assert_recovered();
}

#[test]
fn the_verdict_shows_a_schedule_that_violates_the_grid() {
    let rig = Rig::playing(&["0,gate,,"]);
    let text = rig.read("fleet/transmission.m");
    let mut case = grid::matpower::Case::parse("transmission.m", text.as_bytes()).unwrap();
    case.branches
        .iter_mut()
        .for_each(|branch| branch.rate_mva /= 1000.0);
    rig.write("fleet/transmission.m", &case.to_text("weak"));
    let printed = rig.succeed("drill fleet --out out --replicas 1");
    assert!(
        printed.ends_with("violate the grid's limits: 1 of 1.\n"),
        "{printed}"
    );
    let listed = rig.json("out/report.json")["grid_violations"][0].to_string();
    assert!(
        listed.contains("cycle 1: its schedule") && listed.contains("overloads the grid by"),
        "{listed}"
    );
}
