//! An operator with two machines.

use rstest::rstest;

use crate::rig::{EXACT, Rig, STATED};

const NEXT_GATE: [&str; 2] = ["0,gate,,ready", "0,wait,,results"];

#[rstest]
fn the_standby_verifies_a_schedule_whose_summary_the_lost_machine_saved(
    #[values(EXACT, STATED)] errors: &str,
) {
    // The schedulers wait, so the schedule names summaries that the first machine can't verify.
    let loss = [
        "2,wait,,shipped",
        "2,pause,scheduler-1,1",
        "2,pause,scheduler-2,1",
        "2,gate,,",
        "2,wipe,op01@1,1",
        "2,wait,,results",
    ];
    let back = [
        "2,gate,,ready",
        "2,wait,,results",
        "2,handover,op01@2,",
        "2,wait,,healed",
        "2,gate,,ready",
    ];
    let left = Rig::playing_with(errors, &[&NEXT_GATE[..], &loss, &back].concat()).drill(3);
    for cycle in 1..=4 {
        assert!(left.on_fallback(cycle).is_empty(), "{cycle}");
        assert_eq!(left.entry(cycle, "a001")["result"], "passed", "{cycle}");
    }
    let takeovers = left.report["takeovers"].as_array().unwrap();
    let causes = Vec::from_iter(takeovers.iter().map(|it| &it["after"]));
    assert_eq!(causes, ["wipe op01@1", "handover op01@2"]);
    assert!(takeovers.iter().all(|it| it["areas"] == 2) && takeovers[1]["gaps"] == 0);
}

#[rstest]
fn a_machine_that_was_cut_off_becomes_the_standby_and_an_election_moves_nothing(
    #[values(EXACT, STATED)] errors: &str,
) {
    let rows = [
        "1,cut,op01@1,16",
        "1,wait,,healed",
        "1,kill,leader,3",
        "1,wait,,healed",
        "1,gate,,ready",
    ];
    let rig = Rig::playing_with(errors, &[&NEXT_GATE[..], &rows].concat());
    let left = rig.drill(3);
    left.assert_recovered();
    assert_eq!(left.report["takeovers"][0]["areas"], 2);
    assert_eq!(left.report["roles"]["area"]["crashes"], 0);
    assert!(rig.json("out/cluster/area-a001/state/status.json")["waiting"].is_string());
}
