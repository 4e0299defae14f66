//! A cluster's processes end with the command that started them.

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
    eventually(|| {
        let status = rig.run("status --config out/cluster/admin/config.toml --json");
        let status: serde_json::Value = serde_json::from_slice(&status.stdout).unwrap_or_default();
        status["exchange"]["cycle"]["number"].as_u64() > Some(2)
    });
    assert_eq!(up.end_with(Signal::INT), Some(0));
    assert_eq!(rig.processes(), 0);
}
