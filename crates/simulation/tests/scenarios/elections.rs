//! How soon a lost leader is replaced when the machines are struggling.

use std::time::Duration;

use flexgate_simulation::Loss;

use crate::{REPLICAS, world};

/// An election takes two syncs in a row, so its time may grow with theirs, but no faster.
#[test]
fn slow_disks_delay_an_election_only_by_their_syncs() {
    for (seed, slowest_ms) in (0..60).zip([200, 600, 1500].into_iter().cycle()) {
        let mut world = world(seed, 5);
        let slowest = Duration::from_millis(slowest_ms);
        for name in REPLICAS {
            world.disk(name).set_max_latency(slowest);
        }
        let (leader, start) = (world.leader().unwrap(), world.now());
        world.kill(&leader, Loss::Unsynced);
        world.run_until(Duration::from_secs(60), |world| world.leader());
        let took = world.now() - start;
        let allowed = Duration::from_millis(1200) + 2 * slowest;
        assert!(took < allowed, "seed {seed}: {took:?}");
    }
}
