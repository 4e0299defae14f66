//! The steps of a drill on several machines, all taken on this one.

use jiff::{SignedDuration, Timestamp};
use rustix::process::Signal;
use serde_json::Value;
use tokio::net::TcpSocket;

use crate::rig::{Rig, Running, eventually};

/// Bound but not listening, it keeps the port for a process.
fn reserve() -> (TcpSocket, u16) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let port = socket.local_addr().unwrap().port();
    (socket, port)
}

fn step(step: &str) -> String {
    format!("spread fleet --hosts hosts.csv --out out --replicas 1 --patience 120 {step}")
}

/// Starts the one replica, and forms the cluster.
fn form(rig: &Rig, rows: &str) -> (TcpSocket, Running) {
    let (socket, port) = reserve();
    let hosts = format!("process,host,port\nregistry-1,127.0.0.1,{port}\n{rows}");
    rig.write("hosts.csv", &hosts);
    rig.succeed(&step("prepare"));
    let registry = rig.start(&step("run 127.0.0.1"));
    rig.succeed(&step("form"));
    (socket, registry)
}

fn are_full(exchange: &Value) -> bool {
    (0..3).all(|area| exchange["areas"][area]["basis"]["summary"]["quality"] == "full")
}

fn feed(rig: &Rig, hosts: [&str; 2]) -> (Timestamp, [Running; 2]) {
    let at = Timestamp::now() + SignedDuration::from_secs(3);
    (
        at,
        hosts.map(|it| rig.start(&step(&format!("feed {it} {at}")))),
    )
}

fn assert_two_whole_cycles(rig: &Rig) {
    let report: Value = serde_json::from_str(&rig.succeed("recheck out --json")).unwrap();
    for cycle in [0, 1].map(|index| &report["cycles"][index]) {
        assert_eq!(
            (&cycle["areas"], &cycle["on_fallback"]),
            (&3.into(), &0.into())
        );
        assert!(cycle["update_to_saved_s"]["max"].as_f64() > Some(0.0));
    }
}

#[test]
fn hosts_that_share_only_a_start_time_play_a_storm() {
    let rig = Rig::new("--areas 3");
    let _registry = form(
        &rig,
        "scheduler-1,north,\nscheduler-2,south,\nareas,north,\nareas,south,\n",
    );
    let _hosts = ["north", "south"].map(|host| rig.start(&step(&format!("run {host}"))));
    eventually(|| are_full(&rig.exchange()));
    let (at, _feeds) = feed(&rig, ["north", "south"]);
    rig.succeed(&step(&format!("conduct {at}")));
    assert_two_whole_cycles(&rig);

    let told = std::fs::read_dir(rig.path("out/cluster/area-a001/told")).unwrap();
    let first = told.map(|it| it.unwrap().path()).min().unwrap();
    let outputs = std::fs::read_to_string(&first).unwrap();
    let replay = step(&format!("replay {at}"));
    let passed = rig.succeed(&replay);
    let count: usize = passed.split(' ').next().unwrap().parse().unwrap();
    assert!(count >= 6, "{passed}");
    let mut rows = Vec::from_iter(outputs.lines().map(|it| Vec::from_iter(it.split(','))));
    rows[1][2] = "99";
    let planted = Vec::from_iter(rows.iter().map(|it| it.join(",") + "\n"));
    std::fs::write(&first, planted.concat()).unwrap();
    rig.refuse(&replay, "more than it can give");
}

#[test]
fn a_second_host_takes_over_an_area_and_its_plant_and_gives_a_scheduler_its_inputs() {
    let (rig, (_socket, port)) = (Rig::new("--areas 3"), reserve());
    let [first, second] = ["127.0.0.2", "127.0.0.3"];
    let outage = "element,row,from,until\nbranch,1,,1970-01-01T00:15:00Z\n";
    std::fs::create_dir(rig.path("fleet/new")).unwrap();
    rig.write("fleet/new/outages.csv", outage);
    let storm = rig.read("fleet/events.csv");
    let rows = storm.replacen('\n', "\n0,deliver,scheduler-2,new/outages.csv\n", 1);
    rig.write("fleet/events.csv", &rows);
    let rest = ["scheduler-1", "scheduler-2", "areas"].map(|it| format!("{it},{second},\n"));
    let _registry = form(
        &rig,
        &format!("a003,{first},\na003@2,{second},{port}\n{}", rest.concat()),
    );
    let mut dying = rig.start(&step(&format!("run {first}")));
    let area = || rig.exchange()["areas"][2].clone();
    eventually(|| area()["incarnation"] == 1);
    let _second = rig.start(&step(&format!("run {second}")));
    eventually(|| area()["has_standby"] == true && are_full(&rig.exchange()));
    dying.end_with(Signal::TERM);
    eventually(|| area()["incarnation"] == 2);
    let (at, _feeds) = feed(&rig, [first, second]);
    rig.succeed(&step(&format!("conduct {at}")));

    assert_two_whole_cycles(&rig);
    assert_eq!(rig.sent("scheduler-2", "outages.csv"), outage);
    eventually(|| area()["metered_at"] == rig.exchange()["cycle"]["start"]);
}
