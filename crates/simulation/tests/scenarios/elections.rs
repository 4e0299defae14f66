//! How soon a lost leader is replaced when the machines are struggling.

use std::time::Duration;

use flexgate_simulation::{Loss, World};
use futures::future::join_all;
use protocol::Error;
use rand::Rng;

use crate::{LONG, REPLICAS, world};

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

fn term(world: &World) -> u64 {
    let healths = REPLICAS[..3].iter().filter_map(|name| world.health(name));
    healths.map(|it| it.term).max().unwrap()
}

/// Every client has a replica of its own choosing, so some are at the leader.
#[test]
fn a_lost_leader_holds_no_write_up_for_long() {
    let faults: [fn(&mut World, &str); 3] = [
        |world, leader| world.kill(leader, Loss::Unsynced),
        |world, leader| world.set_paused(leader, true),
        |world, leader| world.set_cut(leader, true),
    ];
    for (seed, fault) in (0..18).zip(faults.iter().cycle()) {
        let mut world = world(seed, 3 + seed % 2 * 2);
        world.run_for(Duration::from_secs(1));
        let (leader, start) = (world.leader().unwrap(), world.now());
        let clients: Vec<_> = (0..12).map(|_| world.admin()).collect();
        fault(&mut world, &leader);
        let writes = async move { join_all(clients.iter().map(|it| it.close(2))).await };
        // The cycle may end before the last of them, which the log then refuses.
        let is_logged =
            |it: &Result<_, Error>| it.as_ref().err().is_none_or(|it| it.rule().is_some());
        assert!(world.call(LONG, writes).unwrap().iter().all(is_logged));
        let took = world.now() - start;
        assert!(took < Duration::from_millis(600), "seed {seed}: {took:?}");
    }
}

#[test]
fn slow_disks_cause_no_election() {
    for (seed, slowest_ms) in (0..6).zip([300, 1500].into_iter().cycle()) {
        let mut world = world(seed, 5);
        let before = term(&world);
        for name in REPLICAS {
            (world.disk(name)).set_max_latency(Duration::from_millis(slowest_ms));
        }
        world.run_cycle().unwrap();
        world.run_for(LONG);
        assert_eq!(term(&world), before, "seed {seed}");
    }
}

/// Each replica stands still at random, for ever longer, up to beyond the least patience.
#[test]
fn a_machine_that_grows_busy_causes_no_election() {
    for seed in 0..6 {
        let replicas = 3 + seed % 2 * 2;
        let mut world = world(seed, replicas);
        let (before, mut until) = (term(&world), vec![Duration::ZERO; replicas as usize]);
        for step in 0..3000 {
            let longest = Duration::from_millis((100 + step / 4).min(330));
            for (name, until) in REPLICAS.iter().zip(&mut until) {
                if *until + Duration::from_millis(20) < world.now()
                    && world.random.random_bool(0.05)
                {
                    *until = world.now() + longest.mul_f64(world.random.random());
                }
                world.set_paused(name, *until > world.now());
            }
            world.run_for(Duration::from_millis(10));
        }
        assert_eq!(term(&world), before, "seed {seed}");
    }
}

#[test]
fn replicas_that_stand_still_together_keep_their_leader() {
    for seed in 0..10 {
        let mut world = world(seed, 5);
        let before = term(&world);
        REPLICAS.iter().for_each(|it| world.set_paused(it, true));
        world.run_for(Duration::from_millis(500));
        REPLICAS.iter().for_each(|it| world.set_paused(it, false));
        world.run_for(Duration::from_secs(3));
        assert_eq!(term(&world), before, "seed {seed}");
    }
}
