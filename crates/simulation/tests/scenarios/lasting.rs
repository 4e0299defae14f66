//! Faults that don't end, but leave a majority. Writes must go on under them.

use std::time::Duration;

use flexgate_simulation::{Loss, World};
use ledger::{SetStanding, Standing};
use protocol::calls::With;
use rand::Rng;
use rand::seq::SliceRandom;
use rayon::prelude::*;
use tokio::time::timeout;

use crate::{LONG, REPLICAS, assert_clean, serves_within, world};

/// No other order overtakes it, so it needs no read first.
fn order(note: String) -> With<SetStanding, Option<u64>> {
    let order = SetStanding {
        area: "a4".into(),
        standing: Standing::Active,
        note,
    };
    With(order, Some(u64::MAX))
}

/// Whether one attempt at this replica gets a new entry committed.
pub fn writes_at(world: &mut World, name: &'static str, limit: Duration) -> bool {
    let (admin, order) = (world.admin(), order(format!("at {:?}", world.now())));
    let written = world.call(limit, async move { admin.call_at(name, order).await });
    matches!(written, Some(Ok(_)))
}

/// Whether any of these replicas takes a write in time.
pub fn any_writes(world: &mut World, names: &[&'static str], limit: Duration) -> bool {
    let deadline = world.now() + limit;
    while world.now() < deadline {
        for &name in names {
            let serves = world.health(name).is_some_and(|it| it.serving);
            if serves && writes_at(world, name, Duration::from_secs(2)) {
                return true;
            }
        }
        world.run_for(Duration::from_millis(100));
    }
    false
}

/// The leader, and the others in a random order.
pub fn roles(world: &mut World, replicas: u64) -> (&'static str, Vec<&'static str>) {
    let leader = world.run_until(LONG, World::leader).unwrap();
    let mut others = REPLICAS[..replicas as usize].to_vec();
    let leader = others.remove(others.iter().position(|it| *it == leader).unwrap());
    others.shuffle(&mut world.random);
    (leader, others)
}

fn part(world: &mut World, one: &str, other: &str) {
    world.cut_link(one, other);
    world.cut_link(other, one);
}

fn serves(world: &World, name: &str) -> bool {
    world.health(name).unwrap().serving
}

#[test]
fn a_leader_that_no_one_can_call_is_replaced() {
    for seed in 0..6 {
        let replicas = 3 + seed % 2 * 2;
        let mut world = world(seed, replicas);
        let (leader, others) = roles(&mut world, replicas);
        others.iter().for_each(|it| world.block_calls(it, leader));
        // The leader needs the rest for its majority, and they need these.
        if seed == 5 {
            others[2..]
                .iter()
                .for_each(|it| part(&mut world, it, leader));
        }
        let limit = Duration::from_secs(6);
        assert!(any_writes(&mut world, &others, limit), "seed {seed}");
        world.run_for(Duration::from_secs(5));
        let term = world.health(others[0]).unwrap().term;
        world.run_cycle().unwrap();
        world.run_for(LONG);
        assert_eq!(world.health(others[0]).unwrap().term, term, "seed {seed}");
        assert!(!serves(&world, leader), "seed {seed}");
        world.mend_links();
        assert_clean(world);
    }
}

#[test]
fn a_follower_that_cannot_call_its_leader_says_so_but_still_follows() {
    for replicas in [3, 5] {
        let mut world = world(1, replicas);
        let (leader, others) = roles(&mut world, replicas);
        let term = world.health(leader).unwrap().term;
        let (blocked, dead) = others.split_at(others.len() / 2);
        blocked.iter().for_each(|it| world.block_calls(it, leader));
        world.run_for(LONG);
        assert!(blocked.iter().all(|it| !serves(&world, it)));
        dead.iter().for_each(|it| world.kill(it, Loss::Unsynced));
        world.run_for(LONG);
        assert!(writes_at(&mut world, leader, LONG));
        assert_eq!(world.health(leader).unwrap().term, term);
        world.mend_links();
        assert!(serves_within(&mut world, blocked[0], LONG));
    }
}

#[test]
fn slow_syncs_that_the_majority_needs_cost_only_their_time() {
    for (seed, slowest_s) in (0..6).zip([5, 12, 25].into_iter().cycle()) {
        let mut world = world(seed, 3);
        let (leader, others) = roles(&mut world, 3);
        let slowest = Duration::from_secs(slowest_s);
        for name in &others {
            world.disk(name).set_max_latency(slowest);
        }
        if seed % 2 == 0 {
            world.kill(others[1], Loss::Unsynced);
        }
        // With other writes going on, each append needs a sync of its own.
        let admin = world.admin();
        world.spawn(async move {
            loop {
                let order = admin.call_at(leader, order(String::new()));
                _ = timeout(Duration::from_millis(500), order).await;
            }
        });
        for name in [leader, others[0]].repeat(3) {
            assert!(writes_at(&mut world, name, 4 * slowest), "seed {seed}");
        }
    }
}

#[test]
fn a_follower_whose_disk_hangs_sends_its_clients_elsewhere() {
    let mut world = world(7, 3);
    let (leader, others) = roles(&mut world, 3);
    (world.disk(others[0])).set_max_latency(Duration::from_hours(1000));
    assert!(writes_at(&mut world, leader, LONG));
    // It may apply the first from memory, and is then right to serve.
    let written = world.replica(leader).unwrap().applied();
    world.run_for(Duration::from_secs(3));
    let is_level = world.replica(others[0]).unwrap().applied() >= written;
    assert!(is_level || !world.health(others[0]).unwrap().serving);
    assert!(writes_at(&mut world, leader, LONG));
    world.run_for(Duration::from_secs(3));
    let serving = [leader, others[0], others[1]].map(|it| world.health(it).unwrap().serving);
    assert_eq!(serving, [true, false, true]);
}

/// Of three, it is the leader's disk that hangs. Of five, it is that of a follower in its reach.
#[test]
fn a_leader_that_is_partly_cut_off_gives_way_when_a_disk_that_it_needs_hangs() {
    for seed in 0..12 {
        let replicas = 3 + seed % 2 * 2;
        let mut world = world(seed, replicas);
        let (leader, others) = roles(&mut world, replicas);
        let (far, near) = others.split_at(others.len() / 2);
        for name in far {
            world.cut_link(leader, name);
            world.cut_link(name, leader);
        }
        let hung = near.get(1).unwrap_or(&leader);
        world.disk(hung).set_max_latency(Duration::from_hours(1000));
        let writes = |_| writes_at(&mut world, near[0], Duration::from_secs(5));
        assert!((0..4).any(writes), "seed {seed}");
    }
}

/// It misses some entries, a snapshot, or entries and then an election that no one wins.
#[test]
fn the_only_replica_in_touch_with_a_majority_catches_up_and_leads() {
    for seed in 0..12 {
        let mut world = world(seed, 5);
        let (leader, mut others) = roles(&mut world, 5);
        let hub = others.pop().unwrap();
        part(&mut world, hub, leader);
        for _ in 0..[3, 100, 3][seed as usize % 3] {
            assert!(writes_at(&mut world, leader, LONG));
        }
        world.run_for(Duration::from_millis(300));
        world.kill(leader, Loss::Unsynced);
        if seed % 3 == 2 {
            let term = world.health(hub).unwrap().term;
            let candidate = world.run_until(LONG, |world| {
                let stands = |it: &&str| world.health(it).unwrap().term > term;
                others.iter().copied().find(stands)
            });
            world.kill(candidate.unwrap(), Loss::Unsynced);
        }
        for (one, other) in [(0, 1), (0, 2), (1, 2)] {
            part(&mut world, others[one], others[other]);
        }
        assert!(any_writes(&mut world, &[hub], LONG), "seed {seed}");
        world.mend_links();
        REPLICAS.iter().for_each(|it| world.start(it));
        assert_clean(world);
    }
}

/// Each round keeps the links between one replica and a bare majority, and spoils others at random.
#[test]
fn writes_go_on_under_any_faults_that_leave_one_replica_a_majority() {
    (0..16).into_par_iter().for_each(|seed| {
        let replicas = if seed % 4 == 0 { 3 } else { 5 };
        let mut world = world(seed, replicas);
        let mut names = REPLICAS[..replicas as usize].to_vec();
        for round in 0..5 {
            names.shuffle(&mut world.random);
            let (majority, rest) = names.split_at(names.len() / 2 + 1);
            let is_kept = |one, other| one == majority[0] && majority.contains(&other);
            world.mend_links();
            let share = world.random.random_range(0.2..1.0);
            for (&from, &to) in names.iter().flat_map(|a| names.iter().map(move |b| (a, b))) {
                if !is_kept(from, to) && !is_kept(to, from) && world.random.random_bool(share) {
                    match world.random.random() {
                        true => world.cut_link(from, to),
                        false => world.block_calls(from, to),
                    }
                }
            }
            for name in &names {
                let is_paused = rest.contains(name) && world.random.random_bool(0.3);
                world.set_paused(name, is_paused);
                let slowest_ms = [0, 0, 50, 400][world.random.random_range(0..4)];
                (world.disk(name)).set_max_latency(Duration::from_millis(slowest_ms));
            }
            for _ in 0..2 {
                let writes = any_writes(&mut world, &names, LONG);
                assert!(writes, "seed {seed}, round {round}");
                let pause = world.random.random_range(0..5000);
                world.run_for(Duration::from_millis(pause));
            }
        }
        world.mend_links();
        for name in names {
            world.set_paused(name, false);
            world.disk(name).set_max_latency(Duration::ZERO);
        }
        assert_clean(world);
    });
}
