//! The registry and the schedulers under faults, and a quick share of the random campaign.

use rstest::rstest;

use crate::rig::{EXACT, Rig, STATED};

/// The gate must be passed while the faults are still in force.
fn gate_despite(errors: &str, replicas: usize, faults: &[&str]) {
    let after = [
        "0,gate,,",
        "0,wait,,results",
        "0,heal,,",
        "0,wait,,healed",
        "0,gate,,ready",
    ];
    let left = Rig::playing_with(errors, &[faults, &after].concat()).drill(replicas);
    assert!(left.on_fallback(1).is_empty());
    left.assert_recovered();
}

#[rstest]
fn a_schedule_is_published_without_the_leader_and_the_active_scheduler(
    #[values(EXACT, STATED)] errors: &str,
) {
    gate_despite(
        errors,
        3,
        &["0,kill,active-scheduler,600", "0,wipe,leader,600"],
    );
}

#[rstest]
fn a_schedule_is_published_across_one_way_cuts(#[values(EXACT, STATED)] errors: &str) {
    gate_despite(
        errors,
        5,
        &["0,cut-in,leader,600", "0,cut-out,active-scheduler,600"],
    );
}

#[rstest]
fn a_schedule_is_published_across_partial_cuts(#[values(EXACT, STATED)] errors: &str) {
    gate_despite(
        errors,
        3,
        &["0,cut,registry-1/registry-2,600", "0,cut,a001/leader,600"],
    );
}

#[rstest]
fn a_schedule_is_published_despite_a_full_disk_a_bad_payload_and_a_clock_jump(
    #[values(EXACT, STATED)] errors: &str,
) {
    gate_despite(
        errors,
        5,
        &[
            "0,corrupt,registry-1,",
            "0,clock,leader,-3600",
            "0,full-disk,leader,600",
        ],
    );
}

#[rstest]
fn a_whole_cluster_comes_back_from_a_power_cut_with_an_old_disk_and_a_torn_write(
    #[values(EXACT, STATED)] errors: &str,
) {
    let rig = Rig::playing_with(
        errors,
        &[
            "0,gate,,",
            "0,wait,,results",
            "0,kill,*,600",
            "0,rollback,registry-1,0",
            "0,tear,registry-2,0",
            "0,heal,,",
            "0,gate,,ready",
        ],
    );
    let left = rig.drill(5);
    assert_eq!(left.end["schedules"].as_array().unwrap().len(), 2);
    left.assert_recovered();
}

#[test]
fn every_area_can_be_killed_at_once_while_the_servers_go_on() {
    let rig = Rig::playing(&[
        "0,gate,,ready",
        "0,wait,,results",
        "0,kill,areas,600",
        "0,gate,,",
        "0,wait,,published",
        "0,gate,,",
        "0,wait,,published",
        "0,heal,,",
        "0,wait,,healed",
        "0,gate,,ready",
    ]);
    let left = rig.drill(3);
    assert_eq!(left.on_fallback(3), ["a001", "a002", "a003"]);
    left.assert_recovered();
}

#[test]
fn a_drill_fails_when_every_replica_is_rolled_back() {
    let rig = Rig::playing(&[
        "0,gate,,",
        "0,wait,,healed",
        "0,rollback,registry-1,600",
        "0,rollback,registry-2,600",
        "0,rollback,registry-3,600",
        "0,heal,,",
    ]);
    rig.refuse(
        "drill fleet --out out --replicas 3",
        "was published, but is lost",
    );
    rig.refuse("recheck out", "promise 7: registry-1 served with");
    assert!(rig.json("out/report.json")["promises_broken"].as_u64() >= Some(2));
}

/// The margin is only there to tell a gate that ends from one that waits for the faults to.
#[test]
fn a_gate_is_timely_with_a_thin_leader_a_starved_scheduler_and_a_slow_reader() {
    let left = Rig::playing(&[
        "0,gate,,timely",
        "0,wait,,published",
        "0,thin,leader,600/1",
        "0,starve,active-scheduler,600",
        "0,hoard,a003,600",
        "0,gate,,timely/60",
        "0,wait,,published",
        "0,heal,,",
        "0,wait,,healed",
        "0,gate,,ready",
    ])
    .drill(3);
    assert!(left.on_fallback(2).iter().all(|it| *it == "a003"));
    left.assert_recovered();
}

#[test]
fn a_timely_gate_whose_results_are_late_fails_the_drill() {
    // The second takes 8 s more only by waiting, and a busy machine slows both.
    let rig = Rig::playing(&[
        "0,gate,,timely",
        "0,wait,,results",
        "0,pause,scheduler-1,8",
        "0,pause,scheduler-2,8",
        "0,gate,,timely/0.001",
    ]);
    rig.refuse("drill fleet --out out --replicas 3", "gate was late");
}

fn random_drill(errors: &str, drill: &str, seed: u64, replicas: usize) {
    let options =
        format!("--areas 5 --cycles 3 --drill {drill} --seed {seed} --replicas {replicas}");
    Rig::with_errors(errors, &options)
        .drill(replicas)
        .assert_recovered();
}

#[rstest]
fn random_faults_with_five_replicas(#[values(EXACT, STATED)] errors: &str) {
    random_drill(errors, "faults", 1, 5);
}

#[rstest]
fn random_faults_with_three_replicas(#[values(EXACT, STATED)] errors: &str) {
    random_drill(errors, "faults", 2, 3);
}

#[rstest]
fn random_version_skew(#[values(EXACT, STATED)] errors: &str) {
    random_drill(errors, "skew", 3, 3);
}

#[rstest]
fn random_bad_input_with_faults(#[values(EXACT, STATED)] errors: &str) {
    random_drill(errors, "bad-input", 4, 3);
}
