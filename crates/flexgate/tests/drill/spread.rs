//! The steps of a drill on several machines, all taken on this one.

use jiff::{SignedDuration, Timestamp};
use tokio::net::TcpSocket;

use crate::rig::{Rig, eventually};

#[test]
fn hosts_that_share_only_a_start_time_play_a_storm() {
    let rig = Rig::new("--areas 3");
    // Bound but not listening, it keeps the port for the replica.
    let port = TcpSocket::new_v4().unwrap();
    port.set_reuseaddr(true).unwrap();
    port.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let port_number = port.local_addr().unwrap().port();
    let hosts = format!(
        "process,host,port\nregistry-1,127.0.0.1,{port_number}\n\
         scheduler-1,north,\nscheduler-2,south,\nareas,north,\nareas,south,\n"
    );
    rig.write("hosts.csv", &hosts);
    let step = |step: &str| {
        format!("spread fleet --hosts hosts.csv --out out --replicas 1 --patience 120 {step}")
    };

    rig.succeed(&step("prepare"));
    let _registry = rig.start(&step("run 127.0.0.1"));
    rig.succeed(&step("form"));
    let _hosts = ["north", "south"].map(|host| rig.start(&step(&format!("run {host}"))));
    eventually(|| {
        let areas = &rig.exchange()["areas"];
        (0..3).all(|area| areas[area]["basis"]["summary"]["quality"] == "full")
    });
    let at = Timestamp::now() + SignedDuration::from_secs(3);
    let _feeds = ["north", "south"].map(|host| rig.start(&step(&format!("feed {host} {at}"))));
    rig.succeed(&step(&format!("conduct {at}")));

    let report: serde_json::Value =
        serde_json::from_str(&rig.succeed("recheck out --json")).unwrap();
    for cycle in [0, 1].map(|index| &report["cycles"][index]) {
        assert_eq!(
            (&cycle["areas"], &cycle["on_fallback"]),
            (&3.into(), &0.into())
        );
        assert!(cycle["update_to_saved_s"]["max"].as_f64() > Some(0.0));
    }
}
