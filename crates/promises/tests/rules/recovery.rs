//! Promise 7: a replica catches up before it answers.

use flexgate_promises::Probe;
use flexgate_promises::Promise::Recovery;

use crate::story::Story;

/// Entry 40 is committed at time 100, and entry 60 at 300. Replica 2 restarts in between.
fn restarted(serving: bool, last_index: u64) -> Story {
    let leader = |answered_ns, index| Probe {
        replica: "registry-1".into(),
        started_ns: 0,
        answered_ns,
        serving: true,
        last_index: index,
        committed_index: index,
    };
    let mut story = Story::reported();
    story.record.probes = vec![
        leader(300, 60),
        leader(100, 40),
        Probe {
            replica: "registry-2".into(),
            started_ns: 200,
            answered_ns: 400,
            serving,
            last_index,
            committed_index: 0,
        },
    ];
    story
}

#[test]
fn a_replica_that_is_behind_does_not_serve() {
    restarted(false, 39).keeps_every_promise();
    restarted(true, 39).breaks(Recovery, "registry-2 served with 39 log entries");
}

#[test]
fn a_replica_may_lag_behind_what_was_committed_since_it_started() {
    restarted(true, 40).keeps_every_promise();
}
