//! Fleets with plants' forecasts, ramps and contingencies, and studies of them.

use rustix::process::Signal;

use crate::rig::{Rig, eventually};

#[test]
fn ramps_hold_into_a_cycle_that_the_other_scheduler_publishes() {
    let rig = Rig::new("--areas 2 --seed 2 --cycles 2 --secure");
    // The drill itself checks each schedule. From this reading, the slow plant climbs as fast as it may.
    let start =
        rig.read("fleet/profiles.csv").lines().nth(1).unwrap()[..20].parse::<jiff::Timestamp>();
    rig.write(
        "fleet/meter.csv",
        &format!(
            "time,generator,p_mw\n{},1,0\n",
            start.unwrap() - grid::PERIOD
        ),
    );
    assert!(
        rig.read("fleet/events.csv")
            .contains("deliveries/2/contingencies.csv")
    );
    rig.write_events(&[
        "0,kill,scheduler-2,600",
        "0,gate,,ready",
        "0,wait,,published",
        "0,wipe,scheduler-1,600",
        "0,heal,,",
        "0,wait,,healed",
        "0,kill,scheduler-1,600",
        "0,deliver,scheduler-2,deliveries/2/units.csv",
        "0,deliver,scheduler-2,deliveries/2/contingencies.csv",
        "0,gate,,ready",
        "0,wait,,published",
        "0,heal,,",
    ]);
    rig.drill(1).assert_recovered();
    let second = rig.json("out/schedules/2/schedule.json");
    assert_eq!(second["security"]["contingencies"], 14);
    assert!(rig.path("out/schedules/1/security.csv").exists());
}

#[test]
fn a_study_needs_no_cluster_and_shows_only_what_an_edit_changes() {
    let rig = Rig::new("--areas 2 --seed 2 --cycles 200 --secure");
    std::fs::remove_file(rig.path("fleet/contingencies.csv")).unwrap();
    let mut up = rig.start("up fleet --out out --every 1 --replicas 1");
    let mut cycle = 0;
    eventually(|| {
        let ended = &rig.exchange()["last_ended"];
        cycle = ended["cycle"]["number"].as_u64().unwrap_or(0);
        cycle > 1 && ended["schedule"]["on_fallback"] == 0
    });
    let save = format!(
        "study what-if --save --cycle {cycle} --config out/cluster/scheduler-1/config.toml"
    );
    rig.succeed(&save);
    rig.refuse(&save, "isn't empty");
    up.end_with(Signal::INT);

    let same = rig.succeed("study what-if");
    assert!(
        same.contains("Generators: none moved") && same.contains("Areas: none moved"),
        "{same}"
    );
    let published = rig.json("what-if/saved/gate.json")["published_cost"]
        .as_f64()
        .unwrap();
    let again = rig.json("what-if/before/schedule.json")["costs"]["cost"]
        .as_f64()
        .unwrap();
    assert!(
        (again / published - 1.0).abs() < 1e-9,
        "{again} {published}"
    );

    rig.write(
        "what-if/inputs/outages.csv",
        "element,row,from,until\ngenerator,1,,\n",
    );
    let changed = rig.succeed("study what-if");
    let moved = changed
        .lines()
        .find(|it| it.starts_with("generator 1 "))
        .unwrap();
    assert_eq!(moved.split_whitespace().nth(3), Some("0.00"), "{changed}");
    rig.write(
        "what-if/inputs/outages.csv",
        "element,row,from,until\ngenerator,9,,\n",
    );
    rig.refuse("study what-if", "row 2: there is no generator 9");
    assert!(!rig.path("what-if/after/schedule.json").exists());
}

#[test]
fn a_generated_market_is_redispatched_and_explain_says_why_an_area_moved() {
    let rig = Rig::new("--areas 2 --seed 2 --cycles 200 --market");
    let first = rig.read("fleet/profiles.csv").lines().nth(1).unwrap()[..20].to_owned();
    rig.write(
        "fleet/orders.csv",
        &format!("area,from,until,min_mw,max_mw\na002,{first},,500,\n"),
    );
    let mut up = rig.start("up fleet --out out --every 1 --replicas 1");
    let mut cycle = 0;
    eventually(|| {
        let ended = &rig.exchange()["last_ended"];
        cycle = ended["cycle"]["number"].as_u64().unwrap_or(0);
        cycle > 0 && ended["schedule"]["on_fallback"] == 0
    });
    let config = "--config out/cluster/scheduler-1/config.toml";
    let why = rig.succeed(&format!("explain a002 --cycle {cycle} {config}"));
    assert!(why.contains("An order is for at least 500 MW."), "{why}");
    rig.succeed(&format!("study what-if --save --cycle {cycle} {config}"));
    up.end_with(Signal::INT);

    let study = rig.succeed("study what-if");
    assert!(study.contains("can't keep an order: a002"), "{study}");
    for file in ["congestion", "moves", "plan_overloads"] {
        let rows = rig.read(&format!("what-if/after/{file}.csv"));
        assert!(rows.lines().count() > 1, "{file}");
    }
}
