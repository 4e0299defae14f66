//! What a drill prints and leaves behind.

use serde_json::json;

use crate::rig::{Rig, THREE_AREAS};

#[test]
fn with_no_arguments_a_small_fleet_runs_and_prints_its_result() {
    let printed = Rig::new(THREE_AREAS).succeed("drill");
    assert!(
        printed.contains("8 full, 0 coarse, 0 on fallback"),
        "{printed}"
    );
    assert!(printed.ends_with("All eight promises held.\n"), "{printed}");
}

#[test]
fn a_storm_leaves_files_that_can_be_judged_again() {
    let rig = Rig::new("--areas 3");
    let mut left = rig.drill(5);
    left.assert_recovered();
    assert_eq!(left.report["promises_broken"], 0);
    for number in [1, 2] {
        let figure = |key: &str| left.cycle(number)[key].as_f64().unwrap();
        assert_eq!(figure("areas"), 3.0);
        assert!(figure("bytes_in") > 0.0);
        assert!(0.0 < figure("gate_to_published_s"));
        assert!(figure("gate_to_published_s") < figure("gate_to_verified_s"));
        assert!(figure("gate_to_verified_s") < figure("cycle_s"));
        assert!(figure("cost_lower_bound") <= figure("cost"));
        assert!(figure("cost") < figure("cost_on_plan"));
    }
    let start = |cycle| {
        let version = &left.entry(cycle, "a003")["version"];
        rig.json(&format!("out/summaries/a003/{version}.json"))["periods"][0]["start"].clone()
    };
    assert_eq!(
        [start(1), start(2)],
        ["2027-06-01T08:00:00Z", "2027-06-01T08:15:00Z"]
    );
    assert_eq!(
        rig.succeed("recheck out --json"),
        rig.read("out/report.json")
    );

    left.end["schedules"][0]["areas"]["a003"]["setpoints"][5][0] = json!(1e4);
    rig.write("out/final.json", &left.end.to_string());
    rig.refuse(
        "recheck out",
        "promise 2: cycle 1: a003's setpoints break facet",
    );
    rig.refuse("recheck out", "promise 4: call a003");
}

#[test]
fn a_drill_replaces_only_an_earlier_drills_files() {
    let rig = Rig::playing(&["0,gate,,"]);
    std::fs::create_dir(rig.path("out")).unwrap();
    rig.write("out/report.json", "mine");
    rig.refuse("drill fleet --out out", "report.json is in the way");

    std::fs::rename(rig.path("out/report.json"), rig.path("out/mine.json")).unwrap();
    for _ in 0..2 {
        assert_eq!(rig.drill(3).end["schedules"].as_array().unwrap().len(), 1);
    }
    assert_eq!(rig.read("out/mine.json"), "mine");
}
