//! Stores of old history that fail, on either side of the horizon.

use crate::rig::Rig;

fn cycles(count: usize) -> Vec<&'static str> {
    ["0,gate,,ready", "0,wait,,results"].repeat(count)
}

fn playing(rows: &[&[&str]]) -> Rig {
    let rig = Rig::new("--areas 2 --seed 2 --cycles 9");
    rig.write_events(&rows.concat());
    rig
}

#[test]
fn history_outlasts_stores_that_are_down_or_lose_or_damage_objects() {
    let rig = playing(&[
        &["0,store-down,store-1,600", "0,store-damages,store-2,1"],
        &cycles(6),
        &["0,heal,,", "0,wait,,moved"],
        &["0,store-down,store-1,600", "0,store-down,store-2,600"],
        &["0,store-loses,store-1,1", "0,wipe,leader,0"],
        &cycles(1),
        &["0,heal,,", "0,wait,,moved"],
        &["0,store-damages,store-2,0.5", "0,rollback,leader,0"],
        &cycles(1),
        &["0,wait,,moved"],
    ]);
    let left = rig.drill(3);
    assert_eq!(left.end["schedules"].as_array().unwrap().len(), 8);
    left.assert_recovered();
}

#[test]
fn a_drill_fails_when_both_stores_lose_what_has_moved() {
    let rig = playing(&[
        &cycles(6),
        &["0,wait,,moved", "0,store-down,store-1,600"],
        &["0,store-loses,store-1,1", "0,store-damages,store-2,1"],
        &["0,heal,,", "0,wait,,moved"],
    ]);
    let drill = "drill fleet --out out --replicas 3 --patience 20";
    rig.refuse(drill, "both stores to hold the old history");
    assert!(rig.history("drill").iter().any(|it| it["event"] == "heal"));
}
