//! Disks that name replicas that have left, or that don't name those that have come.

use std::time::Duration;

use disk::Disk;
use flexgate_simulation::{Loss, World};

use crate::backups::cycles;
use crate::damage::remove_replica;
use crate::members::add_replica;
use crate::{LONG, REPLICAS, assert_clean, restart, serves_within, world, world_with_keys_apart};

const NEWCOMERS: [&str; 3] = ["registry-4", "registry-5", "registry-6"];

/// Replica 3 dies and is removed, and three are added. After a power cut, it starts beside two lost
/// disks.
fn start_the_former_three(mut world: World, losses: [Loss; 2]) {
    world.run_for(Duration::from_secs(2));
    REPLICAS[..2].iter().for_each(|name| world.back_up(name));
    world.kill(REPLICAS[2], Loss::Unsynced);
    remove_replica(&mut world, 3).unwrap();
    (4..=6).for_each(|id| add_replica(&mut world, id).unwrap());
    world.run_cycle().unwrap();
    world.run_for(Duration::from_secs(2));
    let published = cycles(&mut world);

    (NEWCOMERS.iter()).for_each(|name| world.kill(name, Loss::Unsynced));
    (REPLICAS.iter().zip(losses)).for_each(|(name, loss)| world.kill(name, loss));
    REPLICAS[..3].iter().for_each(|name| world.start(name));
    assert_eq!(world.run_until(LONG, World::leader), None, "{losses:?}");
    NEWCOMERS.iter().for_each(|name| world.start(name));
    assert!(serves_within(&mut world, REPLICAS[0], LONG));
    world.kill(REPLICAS[2], Loss::Wipe);
    assert_eq!(cycles(&mut world), published);
    assert_clean(world);
}

#[test]
fn a_removed_replica_and_two_wiped_machines_wait_for_the_present_members() {
    start_the_former_three(world(70, 3), [Loss::Wipe; 2]);
}

#[test]
fn a_removed_replica_and_two_lost_state_folders_wait_for_the_present_members() {
    for losses in [
        [Loss::Wipe, Loss::Wipe],
        [Loss::Wipe, Loss::Rollback],
        [Loss::Rollback, Loss::Rollback],
    ] {
        start_the_former_three(world_with_keys_apart(71, 3), losses);
    }
}

#[test]
fn a_founder_on_its_state_from_before_any_growth_waits_though_its_config_lists_no_other() {
    let mut world = world_with_keys_apart(72, 1);
    world.back_up(REPLICAS[0]);
    (2..=3).for_each(|id| add_replica(&mut world, id).unwrap());
    world.run_cycle().unwrap();
    world.set_cut(REPLICAS[0], true);
    restart(&mut world, &REPLICAS[..1], Loss::Rollback);
    assert!(!serves_within(&mut world, REPLICAS[0], LONG));
    world.set_cut(REPLICAS[0], false);
    assert!(serves_within(&mut world, REPLICAS[0], LONG));
    assert_clean(world);
}

#[test]
fn the_last_replica_starts_without_those_that_were_removed() {
    let mut world = world(73, 3);
    for id in [3, 2] {
        remove_replica(&mut world, id).unwrap();
        world.kill(REPLICAS[id as usize - 1], Loss::Wipe);
    }
    restart(&mut world, &REPLICAS[..1], Loss::Unsynced);
    assert!(serves_within(&mut world, REPLICAS[0], LONG));
    assert_clean(world);
}

/// The others forget the first start of 1 in a power cut, and one hears of it from 3 as it starts again.
fn let_a_starting_member_hear_a_removed_one(mut world: World, loss: Loss) {
    add_replica(&mut world, 4).unwrap();
    remove_replica(&mut world, 3).unwrap();
    world.set_cut(REPLICAS[2], true);
    world.kill(REPLICAS[0], Loss::Wipe);
    let members = [REPLICAS[0], REPLICAS[1], REPLICAS[3]];
    restart(&mut world, &members, Loss::Unsynced);
    assert!(serves_within(&mut world, REPLICAS[0], LONG));
    world.run_for(LONG);

    world.set_cut(REPLICAS[2], false);
    restart(&mut world, &REPLICAS[1..2], loss);
    let has_stopped = |world: &World| {
        let is_up = world.replica(REPLICAS[0]).is_some_and(|it| it.has_joined());
        (!is_up).then_some(())
    };
    assert_eq!(
        world.run_until(LONG, has_stopped),
        None,
        "it has exited: {loss:?}"
    );
    world.kill(REPLICAS[2], Loss::Wipe);
    assert_clean(world);
}

#[test]
fn a_starting_member_passes_on_no_word_that_stops_a_wiped_one() {
    let_a_starting_member_hear_a_removed_one(world_with_keys_apart(75, 3), Loss::Unsynced);
}

#[test]
fn a_starting_member_passes_on_no_word_that_stops_one_on_a_new_machine() {
    for loss in [Loss::Unsynced, Loss::Wipe, Loss::Rollback] {
        let mut world = world(75, 3);
        if loss == Loss::Rollback {
            world.back_up(REPLICAS[1]);
        }
        let_a_starting_member_hear_a_removed_one(world, loss);
    }
}

/// Replica 3 is cut off and replaced, and so is 2. Only 3 then remembers the first start of 1.
#[test]
fn a_removed_replica_that_runs_on_stops_no_member() {
    let mut world = world(74, 3);
    world.add_spare(5);
    world.set_cut(REPLICAS[2], true);
    for (old, new) in [(3, 4), (2, 5)] {
        add_replica(&mut world, new).unwrap();
        remove_replica(&mut world, old).unwrap();
    }
    world.kill(REPLICAS[1], Loss::Wipe);
    world.kill(REPLICAS[0], Loss::Wipe);
    restart(
        &mut world,
        &[REPLICAS[0], REPLICAS[3], REPLICAS[4]],
        Loss::Unsynced,
    );
    assert!(serves_within(&mut world, REPLICAS[0], LONG));
    world.run_for(LONG);

    world.set_cut(REPLICAS[2], false);
    let has_stopped = |world: &World| {
        let is_up = world.replica(REPLICAS[0]).is_some_and(|it| it.has_joined());
        (!is_up).then_some(())
    };
    assert_eq!(world.run_until(LONG, has_stopped), None);
    world.kill(REPLICAS[2], Loss::Wipe);
    assert_clean(world);
}

fn landmark(world: &World, name: &str) -> Option<Vec<u8>> {
    world.keys(name).synced().read("landmark").unwrap()
}

#[test]
fn a_replica_that_cant_write_its_landmark_vouches_for_no_change_of_members() {
    let mut world = world_with_keys_apart(76, 3);
    world.keys(REPLICAS[0]).set_capacity(Some(0));
    add_replica(&mut world, 4).unwrap();
    let refusal = add_replica(&mut world, 5).unwrap_err().to_string();
    assert!(refusal.contains("identity folder"), "{refusal}");
    world.keys(REPLICAS[0]).set_capacity(None);
    add_replica(&mut world, 5).unwrap();
}

#[test]
fn a_landmark_that_failed_or_was_deleted_is_written_again() {
    let mut world = world_with_keys_apart(77, 3);
    world.keys(REPLICAS[0]).set_capacity(Some(0));
    add_replica(&mut world, 4).unwrap();
    world.run_for(Duration::from_secs(2));
    let present = landmark(&world, REPLICAS[2]);
    assert!(present.is_some() && landmark(&world, REPLICAS[0]) != present);
    world.keys(REPLICAS[0]).set_capacity(None);
    world.keys(REPLICAS[1]).wipe();
    for (name, seconds) in [(REPLICAS[0], 2), (REPLICAS[1], 30)] {
        world.run_for(Duration::from_secs(seconds));
        assert_eq!(landmark(&world, name), present, "{name}");
    }
}
