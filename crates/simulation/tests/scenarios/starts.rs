//! A start, however it is timed or ordered, costs the running replicas an election at most.

use std::time::Duration;

use flexgate_simulation::Loss;
use protocol::calls::ForceJoin;
use rand::Rng;
use rayon::prelude::*;
use registry::Image;

use crate::lasting::{any_writes, roles};
use crate::{LONG, REPLICAS, assert_clean, restart, world};

/// The second start voids the election that the first one caused. Neither replica joins.
#[test]
fn two_starts_in_a_row_leave_a_leader_that_serves() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut world = world(seed, 5);
        let (running, starting) = REPLICAS.split_at(3);
        for round in 0..100 {
            for name in starting {
                world.start(name);
                let pause = world.random.random_range(1..24);
                world.run_for(Duration::from_millis(pause));
            }
            starting
                .iter()
                .for_each(|it| world.kill(it, Loss::Unsynced));
            world.run_for(Duration::from_millis(100));
            let writes = any_writes(&mut world, running, LONG);
            assert!(writes, "seed {seed}, round {round}");
        }
    });
}

#[test]
fn an_override_beside_a_working_leader_costs_an_election() {
    let mut world = world(0, 3);
    let (leader, others) = roles(&mut world, 3);
    let [forced, other] = [others[0], others[1]];
    world.cut_link(forced, other);
    world.cut_link(other, forced);
    restart(&mut world, &[forced], Loss::Unsynced);
    world.run_for(Duration::from_secs(3));
    let (admin, note) = (world.admin(), String::new());
    let order = async move { admin.call_at(forced, ForceJoin { note }).await };
    world.call(LONG, order).unwrap().unwrap();
    assert!(any_writes(&mut world, &[leader], LONG));
    world.mend_links();
    assert_clean(world);
}

/// As a disk can, that was away while the others were restored.
#[test]
fn a_leader_yields_to_a_higher_ballot_in_its_own_name() {
    let mut world = world(0, 3);
    let (leader, others) = roles(&mut world, 3);
    world.kill(others[0], Loss::Unsynced);
    let mut image = Image::load(world.disk(others[0])).unwrap();
    assert_eq!(image.ballot.candidate, world.health(leader).unwrap().id);
    image.ballot.term += 1000;
    image.save(world.disk(others[0])).unwrap();
    world.start(others[0]);
    world.run_for(Duration::from_secs(3));
    assert!(any_writes(&mut world, &REPLICAS[..3], LONG));
    assert_clean(world);
}

#[test]
fn beside_a_dead_replica_a_restart_serves_only_if_its_machine_remembers_its_log() {
    for (seed, serves) in [(300, true), (301, true), (302, false), (303, false)] {
        let mut world = world(seed, 3);
        world.kill(REPLICAS[2], Loss::Unsynced);
        world.run_for(LONG);
        let (before, admin) = (world.disk(REPLICAS[0]).after_power_cut(), world.admin());
        let closed = world.call(LONG, async move {
            admin.close(admin.overview().await?.cycle.number).await
        });
        closed.unwrap().unwrap();
        world.kill(REPLICAS[0], Loss::Process);
        match seed {
            300 => {}
            301 => restart(&mut world, &[REPLICAS[1]], Loss::Process),
            302 => world.kill(REPLICAS[0], Loss::Unsynced),
            _ => world.swap_disk(REPLICAS[0], &before),
        }
        world.start(REPLICAS[0]);
        world.run_for(LONG);
        assert_eq!(world.health(REPLICAS[0]).unwrap().serving, serves, "{seed}");
    }
}
