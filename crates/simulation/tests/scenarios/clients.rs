//! Clients whose configs list only the founders stay with the live cluster.

use std::time::Duration;

use flexgate_simulation::{Loss, World};
use protocol::calls::Ping;
use registry::rehearse_state;

use crate::backups::backup_of;
use crate::damage::remove_replica;
use crate::members::add_replica;
use crate::{LONG, REPLICAS, assert_clean, begun, restart};

/// Every client has asked for the members again by then.
const ENQUIRY: Duration = Duration::from_secs(30);

fn world(seed: u64) -> World {
    let mut world = World::new(seed, 3);
    world.clients_list = Some(REPLICAS[..3].iter().map(|&it| it.into()).collect());
    begun(world)
}

/// Of all the areas, only one that dies is silent after the fault. The exchange then runs on.
fn assert_only_the_dead_are_missed(mut world: World, fault: impl FnOnce(&mut World)) {
    world.kill("a4", Loss::Process);
    let until = world.now() + 3 * ENQUIRY;
    fault(&mut world);
    world.run_for(until.saturating_sub(world.now()));
    let admin = world.admin();
    let overview = world.call(LONG, async move { admin.overview().await });
    let mut areas = overview.unwrap().unwrap().areas;
    areas.retain(|it| it.silent_since.is_some());
    assert_eq!(Vec::from_iter(areas.iter().map(|it| &it.area)), ["a4"]);
    world.start("a4");
    world.run_cycle().unwrap();
    assert_clean(world);
}

fn restart_in_turn(world: &mut World, replicas: &[&str], pause: Duration) {
    for replica in replicas {
        restart(world, &[replica], Loss::Process);
        world.run_for(pause);
    }
}

#[test]
fn a_rehearsal_at_most_configured_addresses_takes_no_client_in_a_rolling_restart() {
    let mut world = world(140);
    let backup = backup_of(&mut world);
    for (old, new) in [(2, 4), (3, 5)] {
        world.kill(REPLICAS[old - 1], Loss::Wipe);
        remove_replica(&mut world, old as u64).unwrap();
        add_replica(&mut world, new).unwrap();
    }
    for name in &REPLICAS[1..3] {
        rehearse_state(&backup, world.disk(name)).unwrap();
        world.start_apart(name);
    }
    let listed = world.clients_list.take();
    crate::backups::force_join(&mut world, REPLICAS[1]);
    world.run_for(LONG);
    let admin = world.admin();
    let health = world.call(
        LONG,
        async move { admin.call_at(REPLICAS[2], Ping {}).await },
    );
    assert!(health.unwrap().unwrap().serving);
    world.clients_list = listed;
    let live = [0, 3, 4].map(|it| REPLICAS[it]);
    assert_only_the_dead_are_missed(world, |it| restart_in_turn(it, &live, LONG));
}

#[test]
fn clients_follow_replicas_that_move_under_their_numbers() {
    let mut world = world(141);
    world.kill(REPLICAS[2], Loss::Wipe);
    let moved = world.start_twin(3);
    for name in &REPLICAS[..2] {
        world.config(name).insert(3, moved.clone());
        restart_in_turn(&mut world, &[name], ENQUIRY);
    }
    assert_only_the_dead_are_missed(world, |world| {
        for replica in &REPLICAS[..2] {
            world.cut_link("a1", replica);
        }
    });
}

#[test]
fn a_crash_loop_loses_no_client_and_hides_no_dead_area() {
    for (seed, replicas) in [(142, &REPLICAS[2..3]), (143, &REPLICAS[..3])] {
        let turns = replicas.repeat(24 / replicas.len());
        let pause = Duration::from_secs(4);
        assert_only_the_dead_are_missed(world(seed), |it| restart_in_turn(it, &turns, pause));
    }
}
