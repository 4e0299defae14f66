//! What areas report, and what they do after a failure.

use crate::rig::{Rig, distance, exchange};

#[test]
fn an_area_whose_network_changes_after_publication_reports_a_failure_and_holds() {
    let rig = Rig::playing(&[
        "0,pause,a003,600",
        "0,gate,,",
        "0,wait,,published",
        "0,network,a003,weak.m",
        "0,heal,,",
        "0,wait,,results",
        "0,gate,,ready",
    ]);
    rig.write("fleet/weak.m", &rig.weak_network("a003"));
    // With Q free, its setpoint is sure to leave its plan.
    let settings = "fleet/areas/a003/area.toml";
    rig.write(
        settings,
        &format!("price_per_mvarh = 0\n{}", rig.read(settings)),
    );
    let left = rig.drill_with("--patience 30 --replicas 3");
    let failed = left.entry(1, "a003");
    assert_eq!(failed["result"], "failed");
    assert_eq!(left.cycle(1)["verification_failed"], 1);

    // Its meter still shows the plan that it began on, and not the setpoint.
    let summary = rig.json(&format!("out/summaries/a003/{}.json", failed["version"]));
    let plan = exchange(&summary["periods"][0]["plan"]);
    assert!(distance(plan, exchange(&failed["setpoints"][0])) > 1e-2);
    assert_eq!(left.on_fallback(2), ["a003"]);
    assert!(distance(plan, exchange(&left.entry(2, "a003")["setpoints"][0])) < 1e-4);
}

#[test]
fn areas_report_every_schedule_that_they_missed_whatever_their_disks_hold() {
    let rig = Rig::playing(&[
        "0,kill,a001,600",
        "0,rollback,a002,600",
        "0,wipe,a003,600",
        "0,gate,,",
        "0,gate,,",
        "0,wait,,published",
        "0,heal,,",
        "0,gate,,ready",
    ]);
    let left = rig.drill(3);
    assert!(left.on_fallback(1).is_empty());
    assert_eq!(left.on_fallback(2).len(), 3);
    assert_eq!(left.entry(1, "a003")["result"], "unverifiable");
    left.assert_recovered();
}

#[test]
fn an_area_that_the_grid_cannot_supply_is_on_fallback_and_breaks_no_promise() {
    let rig = Rig::playing(&["0,gate,,ready"]);
    let case = rig.read("fleet/transmission.m");
    rig.write(
        "fleet/transmission.m",
        &case.replace("\t1.06\t0.95;", "\t1.3\t1.2;"),
    );
    assert_eq!(rig.drill(1).on_fallback(1).len(), 3);
}
