//! Who is on fallback at a gate, and when a gate waits.

use crate::rig::{Rig, THREE_AREAS, distance, exchange};

#[test]
fn a_section_that_moves_while_its_neighbours_are_paused_is_counted_once() {
    let rig = Rig::playing(&[
        "0,pause,a001,600",
        "0,cut,a002,600",
        "0,switch,t001,a002",
        "0,gate,,",
        "0,wait,,published",
        "0,heal,,",
        "0,gate,,ready",
    ]);
    let left = rig.drill(3);
    assert_eq!(left.on_fallback(1), ["a001", "a002"]);
    left.assert_recovered();

    // Each fallback is the area's own plan with the tie as it now stands.
    let ties = rig.read("fleet/ties.csv");
    for row in ties.lines().skip(1) {
        let cells: Vec<_> = row.split(',').collect();
        let (id, branch) = (cells[1], cells[2].parse().unwrap());
        let area = grid::Area::read(&rig.path("fleet/areas").join(id)).unwrap();
        let plan = |feeds| {
            let mut conditions = grid::Conditions::new(area.forecast.start, 1);
            conditions.branches.insert(branch, feeds);
            area.day(&conditions).unwrap().plan_exchange(0).unwrap()
        };
        let fallback = exchange(&left.entry(1, id)["setpoints"][0]);
        assert!(distance(fallback, plan(id == "a002")) < 1e-6, "{id}");
        assert!(distance(fallback, plan(id != "a002")) > 1e-2, "{id}");
    }
}

#[test]
fn a_section_that_leaves_an_area_while_it_holds_leaves_its_fallback() {
    let rig = Rig::playing(&[
        "0,wipe,a001,600",
        "0,gate,,",
        "0,wait,,published",
        "0,switch,t001,a002",
        "0,heal,,",
        "0,wait,,results",
        "0,pause,a001,600",
        "0,switch,t001,a002",
        "0,gate,,",
        "0,wait,,published",
        "0,heal,,",
    ]);
    let left = rig.drill(1);
    assert_eq!(left.entry(1, "a001")["result"], "unverifiable");
    assert!(left.on_fallback(2).contains(&"a001"));
    let version = &left.entry(1, "a001")["version"];
    let summary = rig.json(&format!("out/summaries/a001/{version}.json"));
    let with_section = exchange(&summary["periods"][0]["plan"]);
    assert!(
        distance(
            exchange(&left.entry(2, "a001")["setpoints"][0]),
            with_section
        ) > 1e-2
    );
}

#[test]
fn a_switch_that_overtakes_a_reading_leaves_the_setpoint_less_the_section() {
    let rig = Rig::playing(&[
        "0,meter-in-kw,a001,600",
        "0,gate,,ready",
        "0,wait,,results",
        "0,switch,t001,a002",
        "0,heal,,",
        "0,wait,,healed",
        "0,pause,a001,600",
        "0,switch,t001,a002",
        "0,gate,,",
        "0,wait,,published",
        "0,heal,,",
    ]);
    let left = rig.drill(1);
    assert!(left.on_fallback(2).contains(&"a001"));
    let ties = rig.read("fleet/ties.csv");
    let row = ties.lines().find(|row| row.starts_with("t001,a001,"));
    let branch = row.unwrap().split(',').nth(2).unwrap().parse().unwrap();
    let area = grid::Area::read(&rig.path("fleet/areas/a001")).unwrap();
    let [without, with] = [false, true].map(|feeds| {
        let mut conditions = grid::Conditions::new(area.forecast.start + grid::PERIOD, 1);
        conditions.branches.insert(branch, feeds);
        area.day(&conditions).unwrap().plan_exchange(0).unwrap()
    });
    let [setpoint, fallback] = [1, 2].map(|it| exchange(&left.entry(it, "a001")["setpoints"][0]));
    let expected = [0, 1].map(|axis| setpoint[axis] + without[axis] - with[axis]);
    assert!(distance(fallback, expected) < 1e-6, "{fallback:?}");
}

#[test]
fn an_area_with_no_feasible_day_falls_back_and_holds_up_no_ready_gate() {
    let rig = Rig::playing(&["0,gate,,ready"]);
    rig.write("fleet/areas/a003/network.m", &rig.weak_network("a003"));
    let left = rig.drill_with("--patience 300 --replicas 3");
    assert!(left.cycle(1)["cycle_s"].as_f64().unwrap() < 300.0);
    assert_eq!(left.on_fallback(1), ["a003"]);
    assert_eq!(left.cycle(1)["cannot_hold"], 1);
    let setpoints = left.entry(1, "a003")["setpoints"].as_array().unwrap();
    assert_eq!(setpoints.len(), 96);
    assert_eq!(
        distance(exchange(&setpoints[0]), exchange(&setpoints[95])),
        0.0
    );
}

#[test]
fn a_ready_gate_waits_for_the_weather_that_a_dead_area_missed() {
    let rig = Rig::new(THREE_AREAS);
    let weather = std::fs::read_dir(rig.path("fleet/weather")).unwrap().next();
    let file = weather.unwrap().unwrap().file_name().into_string().unwrap();
    let area = &file[..4];
    rig.write_events(&[
        &format!("0,kill,{area},1"),
        &format!("0,weather,{area},weather/{file}"),
        "0,gate,,ready",
    ]);
    let left = rig.drill(3);
    left.assert_recovered();
    let history = rig.history(&format!("area-{area}"));
    let named = &left.entry(1, area)["version"];
    let submit = history
        .iter()
        .find(|line| line["op"] == "submit" && line["version"] == *named);
    let weather = &rig.history("drill")[2];
    assert_eq!(weather["event"], "weather");
    assert!(submit.unwrap()["at_ns"].as_u64() > weather["at_ns"].as_u64());
}

#[test]
fn with_no_majority_the_schedule_is_delayed() {
    let rig = Rig::playing(&[
        "0,kill,registry-1,600",
        "0,pause,registry-2,600",
        "0,cut,registry-3,600",
        "0,gate,,",
        "2,heal,,",
    ]);
    let left = rig.drill(5);
    left.assert_recovered();
    let history = rig.history("drill");
    let position =
        |wanted: &dyn Fn(&serde_json::Value) -> bool| history.iter().rposition(wanted).unwrap();
    let close = &history[position(&|line| line["op"] == "close")]["call"];
    assert!(position(&|line| line["event"] == "heal") < position(&|line| line["call"] == *close));
}

#[test]
fn an_empty_events_file_plays_nothing_and_a_missing_one_plays_a_gate() {
    let rig = Rig::playing(&[]);
    let cycles = || rig.drill(1).report["cycles"].as_array().unwrap().len();
    rig.write("fleet/events.csv", "");
    assert_eq!(cycles(), 0);
    std::fs::remove_file(rig.path("fleet/events.csv")).unwrap();
    assert_eq!(cycles(), 1);
}
