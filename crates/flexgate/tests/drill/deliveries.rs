//! New inputs that reach only one scheduler.

use crate::rig::Rig;

/// Has a list for each of the first three generators, in which only that one is out.
fn playing(rows: &[&str]) -> Rig {
    let rig = Rig::playing(rows);
    for row in 1..=3 {
        std::fs::create_dir(rig.path(&format!("fleet/{row}"))).unwrap();
        let outage = format!("element,row,from,until\ngenerator,{row},,\n");
        rig.write(&format!("fleet/{row}/outages.csv"), &outage);
    }
    rig
}

#[test]
fn no_pause_and_no_old_or_empty_state_undoes_or_loses_a_delivery() {
    let rig = playing(&[
        "0,deliver,scheduler-1,1/outages.csv",
        "0,wait,,healed",
        "0,pause,scheduler-1,600",
        "0,deliver,scheduler-1,2/outages.csv",
        "0,gate,,",
        "0,wait,,published",
        "1,deliver,scheduler-2,3/outages.csv",
        "1,gate,,",
        "1,wait,,published",
        "1,heal,,",
        "2,wait,,healed",
        "2,wipe,scheduler-1,0",
        "2,kill,scheduler-2,600",
        "2,gate,,",
        "2,wait,,published",
        "2,rollback,scheduler-1,0",
        "2,heal,,",
        "2,gate,,ready",
    ]);
    rig.drill(3).assert_recovered();
}

#[test]
fn a_delivery_outlasts_a_registry_that_is_down_and_its_own_schedulers_restart() {
    let rig = playing(&[
        "0,deliver,scheduler-2,1/outages.csv",
        "0,wait,,healed",
        "0,kill,registry-1,600",
        "0,deliver,scheduler-1,2/outages.csv",
        "1,kill,scheduler-1,0",
        "2,heal,,",
        "2,wait,,healed",
        "2,deliver,*,1/outages.csv",
        "2,gate,,ready",
    ]);
    rig.drill(1).assert_recovered();
}
