//! One replica's disk takes seconds for everything, though the replica itself answers at once.

use std::time::Duration;

use crate::{assert_clean, world};

/// The cycle has just opened, so every area is about to upload.
#[test]
fn a_slow_disk_on_the_leader_delays_a_whole_cycle_by_less_than_three_seconds() {
    for (seed, slowest_ms) in (0..24).zip([500, 3000, 20_000].into_iter().cycle()) {
        let mut world = world(seed, 3 + seed % 2 * 2);
        let leader = world.leader().unwrap();
        let slowest = Duration::from_millis(slowest_ms);
        world.disk(&leader).set_max_latency(slowest);
        for _ in 0..3 {
            let start = world.now();
            world.run_cycle().unwrap();
            let took = world.now() - start;
            assert!(took < Duration::from_secs(3), "seed {seed}: {took:?}");
        }
        world.disk(&leader).set_max_latency(Duration::ZERO);
        world.run_for(slowest);
        assert_clean(world);
    }
}
