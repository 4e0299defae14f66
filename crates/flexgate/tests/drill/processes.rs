//! A cluster's processes end with the command that started them.

use jiff::Timestamp;
use rustix::process::Signal;

use crate::rig::{Rig, THREE_AREAS, eventually};

#[test]
fn no_process_outlives_its_drill_even_if_paused() {
    let rig = Rig::playing(&["0,pause,a001,600", "0,pause,leader,600", "600,gate,,"]);
    for (signal, out) in [(Signal::INT, "first"), (Signal::KILL, "second")] {
        let mut drill = rig.start(&format!("drill fleet --out {out} --replicas 3"));
        let history = rig.path(out).join("history/drill.jsonl");
        eventually(|| {
            std::fs::read_to_string(&history).is_ok_and(|text| text.lines().count() == 4)
        });
        assert_eq!(rig.processes(), 8);
        rig.refuse(
            &format!("drill fleet --out {out}"),
            "another cluster is running",
        );

        assert_ne!(drill.end_with(signal), Some(0));
        eventually(|| rig.processes() == 0);
    }
}

#[test]
fn up_closes_gates_until_it_is_interrupted() {
    let rig = Rig::new(THREE_AREAS);
    let mut up = rig.start("up fleet --out out --every 1 --replicas 3");
    eventually(|| rig.exchange()["cycle"]["number"].as_u64() > Some(2));
    assert_eq!(up.end_with(Signal::INT), Some(0));
    assert_eq!(rig.processes(), 0);
}

const ADMIN: &str = "--config out/cluster/admin/config.toml --timeout 120 --note test";

#[test]
fn under_up_a_delayed_gate_closes_that_much_later() {
    let rig = Rig::new("--areas 1 --seed 2 --cycles 200");
    let _up = rig.start("up fleet --out out --every 3 --replicas 1");
    // On a slow machine, a gate may close before the order comes.
    let mut cycle = 0;
    eventually(|| {
        cycle = rig.exchange()["cycle"]["number"].as_u64().unwrap_or(0);
        let order = format!("admin delay {cycle} --seconds 4 {ADMIN}");
        cycle > 1 && rig.run(&order).status.success()
    });
    let mut ended = serde_json::Value::Null;
    eventually(|| {
        ended = rig.exchange()["last_ended"]["cycle"].clone();
        ended["number"].as_u64() >= Some(cycle)
    });
    let time = |key: &str| ended[key].as_str().unwrap().parse::<Timestamp>().unwrap();
    assert_eq!(ended["number"], cycle);
    assert!(
        time("closed_at")
            .duration_since(time("opened_at"))
            .as_secs_f64()
            > 6.9,
        "{ended}"
    );
}

#[test]
fn under_up_the_rest_carry_on_without_a_retired_area_until_it_is_released() {
    let rig = Rig::new("--areas 3 --seed 2 --cycles 300");
    let mut up = rig.start("up fleet --out out --every 1 --replicas 1");
    eventually(|| rig.exchange()["cycle"]["number"].as_u64() > Some(1));
    rig.succeed(&format!("admin retire a003 {ADMIN}"));
    let exits = || {
        rig.read("out/cluster/area-a003/log")
            .matches("has been revoked")
            .count()
    };
    eventually(|| exits() > 4);
    let published = || rig.exchange()["last_ended"]["schedule"].clone();
    eventually(|| published()["areas"] == 2);

    rig.succeed(&format!("admin release a003 {ADMIN}"));
    eventually(|| published()["areas"] == 3 && published()["on_fallback"] == 0);
    assert_eq!(up.end_with(Signal::INT), Some(0));
}

#[test]
fn enrolling_a_retired_area_says_that_it_stays_retired() {
    let rig = Rig::new("--areas 1 --seed 2 --cycles 300");
    let _up = rig.start("up fleet --out out --every 600 --replicas 1");
    eventually(|| rig.exchange()["cycle"]["number"].as_u64() > Some(1));
    rig.succeed(&format!("admin retire a001 {ADMIN}"));
    let settings = "fleet/areas/a001/area.toml";
    let errors = "forecast_error = { load = 0, solar = 0 }\n";
    rig.write(settings, &(errors.to_owned() + &rig.read(settings)));
    rig.succeed("admin apply fleet/areas/a001 --base 1,0 --out a.toml");
    let config = "--config out/cluster/admin/config.toml --timeout 120";
    let said = rig.succeed(&format!("admin enrol a.toml --operator op01 {config}"));
    assert!(said.contains("retired until `admin release`"), "{said}");
}

#[test]
fn explain_names_a_failed_verification_and_gives_the_saved_sets_extremes() {
    let rig = Rig::new("--areas 1 --seed 2 --cycles 300");
    let _up = rig.start("up fleet --out out --every 600 --replicas 1");
    let area = || rig.exchange()["areas"][0].clone();
    let is_full = |cycle: u64| {
        let area = area();
        area["last_version"]["cycle"] == cycle && area["basis"]["summary"]["quality"] == "full"
    };
    eventually(|| is_full(2) && area()["results_owed"] == 0);
    let explain = "explain a001 --config out/cluster/area-a001/config.toml --timeout 120";
    let said = rig.succeed(explain);
    assert!(
        said.contains("nothing but passes") && said.contains("Most export: "),
        "{said}"
    );
    assert!(!said.contains("none is certified"), "{said}");

    rig.write(
        "out/cluster/area-a001/input/network@1.m",
        &rig.weak_network("a001"),
    );
    rig.write("out/cluster/area-a001/input/network@1.m.ready", "");
    eventually(|| !is_full(2));
    rig.succeed("admin close 2 --config out/cluster/admin/config.toml --timeout 120");
    eventually(|| area()["last_report"]["cycle"] == 2);
    let said = rig.succeed(explain);
    assert!(said.contains("Its result for cycle 2 was failed"), "{said}");
    assert!(said.contains("It has no summary"), "{said}");
}
