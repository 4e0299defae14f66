//! Logs of earlier releases, which gave a cluster neither a name nor an era of its own.

use std::time::Duration;

use disk::SimulatedDisk;
use flexgate_simulation::{Loss, World};
use registry::{Image, copy_state};

use crate::backups::{cycles, force_join, restore};
use crate::damage::remove_replica;
use crate::members::add_replica;
use crate::strays::{list_spares, restart_while_only_spares_answer, test_cluster_after};
use crate::{LONG, REPLICAS, assert_clean, restart, serves_within, world};

/// Stops the replicas, and leaves their disks as an earlier release would have.
fn unname(world: &mut World, names: &[&str]) {
    for name in names {
        world.kill(name, Loss::Unsynced);
        let disk = world.disk(name);
        let mut image = Image::load(disk).unwrap();
        image.cluster = Default::default();
        image.save(disk).unwrap();
        for file in ["landmark", "boots", "own-boots"] {
            disk::Disk::remove(disk, file).unwrap();
        }
    }
}

#[test]
fn a_test_cluster_that_an_earlier_release_formed_replaces_no_log_of_the_same_era() {
    for is_upgraded_first in [true, false] {
        let (mut live, mut test_cluster) = (world(84, 3), test_cluster_after(Duration::ZERO));
        for _ in 0..30 {
            restart(&mut test_cluster, &REPLICAS[2..], Loss::Unsynced);
            assert!(serves_within(&mut test_cluster, REPLICAS[3], LONG));
        }
        let published = cycles(&mut live);
        unname(&mut live, &REPLICAS[..3]);
        unname(&mut test_cluster, &REPLICAS[3..]);
        let end = |world: &World, name| Image::load(world.disk(name)).unwrap().last().unwrap();
        let (ours, theirs) = (end(&live, REPLICAS[2]), end(&test_cluster, REPLICAS[3]));
        assert!(ours < theirs && ours.start_of_era() == theirs.start_of_era());
        if is_upgraded_first {
            REPLICAS[..3].iter().for_each(|name| live.start(name));
            assert!(serves_within(&mut live, REPLICAS[2], LONG));
        }

        live.add_spare(5);
        for name in &REPLICAS[3..] {
            live.swap_disk(name, test_cluster.disk(name));
            live.config(name).clear();
            live.start(name);
        }
        REPLICAS[..2].iter().for_each(|name| live.start(name));
        list_spares(&mut live, REPLICAS[2]);
        restart_while_only_spares_answer(&mut live, Loss::Unsynced);
        (REPLICAS[3..].iter()).for_each(|name| live.kill(name, Loss::Wipe));
        assert!(serves_within(&mut live, REPLICAS[2], LONG));
        assert_eq!(cycles(&mut live), published);
        for name in &REPLICAS[..3] {
            assert!(serves_within(&mut live, name, LONG));
            assert_eq!(live.replica(name).unwrap().voters(), [[1, 2, 3].into()]);
        }
    }
}

/// Its own members would give it another name than the others take.
#[test]
fn a_replica_that_slept_through_a_replacement_is_upgraded_with_the_rest() {
    for sleeper in [1, 3] {
        let mut world = world(87, 3);
        let members = [REPLICAS[0], REPLICAS[2], REPLICAS[3]];
        world.kill(REPLICAS[sleeper - 1], Loss::Unsynced);
        add_replica(&mut world, 4).unwrap();
        remove_replica(&mut world, 2).unwrap();
        world.kill(REPLICAS[1], Loss::Wipe);
        world.run_cycle().unwrap();
        unname(&mut world, &members);
        members.iter().for_each(|name| world.start(name));
        assert!(members.iter().all(|it| serves_within(&mut world, it, LONG)));
        assert_clean(world);
    }
}

/// Whether a replica that was away catches up, once a backup from before the upgrade is restored.
fn outlasts_a_restore(is_grown_after_the_backup: bool, runs_on: bool) -> bool {
    let mut world = world(88, 3);
    world.run_cycle().unwrap();
    unname(&mut world, &REPLICAS[..3]);
    let backup = SimulatedDisk::new(0);
    copy_state(world.disk(REPLICAS[0]), &backup).unwrap();
    REPLICAS[..3].iter().for_each(|name| world.start(name));
    assert!(serves_within(&mut world, REPLICAS[2], LONG));
    if is_grown_after_the_backup {
        add_replica(&mut world, 4).unwrap();
        world.run_cycle().unwrap();
        unname(&mut world, &REPLICAS[..4]);
        REPLICAS[..4].iter().for_each(|name| world.start(name));
        assert!(serves_within(&mut world, REPLICAS[2], LONG));
        world.kill(REPLICAS[3], Loss::Wipe);
    }
    match runs_on {
        true => world.set_cut(REPLICAS[2], true),
        false => world.kill(REPLICAS[2], Loss::Unsynced),
    }
    restore(&mut world, &backup, &REPLICAS[..2]);
    force_join(&mut world, REPLICAS[0]);
    assert!(serves_within(&mut world, REPLICAS[1], LONG));
    if runs_on {
        world.mend_links();
        world.run_for(LONG);
    }
    world.start(REPLICAS[2]);
    serves_within(&mut world, REPLICAS[2], LONG)
}

#[test]
fn a_backup_from_before_the_upgrade_is_restored_under_the_same_name() {
    assert!(outlasts_a_restore(false, false));
}

#[test]
fn a_backup_from_before_the_upgrade_with_other_members_shuts_out_no_replica() {
    assert!(outlasts_a_restore(true, false));
}

#[test]
fn a_replica_that_runs_on_through_such_a_restore_exits_and_then_catches_up() {
    assert!(outlasts_a_restore(true, true));
}

#[test]
fn an_upgrade_outlasts_a_lost_disk_beside_one_that_slept_through_a_change_of_members() {
    let mut world = world(87, 3);
    world.kill(REPLICAS[0], Loss::Unsynced);
    add_replica(&mut world, 4).unwrap();
    world.run_cycle().unwrap();
    let members = &REPLICAS[..4];
    unname(&mut world, members);
    world.kill(REPLICAS[2], Loss::Wipe);
    members.iter().for_each(|name| world.start(name));
    assert!(members.iter().all(|it| serves_within(&mut world, it, LONG)));
    assert_clean(world);
}

const AFTER_THE_REPLACEMENT: [&str; 3] = [REPLICAS[0], REPLICAS[2], REPLICAS[3]];

/// Replica 1 sleeps while 4 replaces 2. All then stop for the upgrade, and 3 loses its disk.
fn a_sleeper_and_a_lost_disk() -> (World, Vec<ledger::Ended>) {
    let mut world = world(87, 3);
    world.kill(REPLICAS[0], Loss::Unsynced);
    add_replica(&mut world, 4).unwrap();
    remove_replica(&mut world, 2).unwrap();
    world.kill(REPLICAS[1], Loss::Wipe);
    world.run_cycle().unwrap();
    let published = cycles(&mut world);
    unname(&mut world, &AFTER_THE_REPLACEMENT);
    world.kill(REPLICAS[2], Loss::Wipe);
    (world, published)
}

/// The next test shows why it takes an override.
#[test]
fn an_upgrade_outlasts_a_lost_disk_beside_one_that_slept_through_a_replacement() {
    let members = AFTER_THE_REPLACEMENT;
    for are_configs_stale in [true, false] {
        let (mut world, published) = a_sleeper_and_a_lost_disk();
        for name in members {
            if !are_configs_stale {
                world.config(name).remove(&2);
                world.config(name).insert(4, REPLICAS[3].into());
            }
            world.start(name);
        }
        force_join(&mut world, REPLICAS[3]);
        assert!(members.iter().all(|it| serves_within(&mut world, it, LONG)));
        assert_eq!(cycles(&mut world), published);
        assert_clean(world);
    }
}

/// The three that start have the same disks as above. But 4 replaced 2 only in a rehearsal on copies.
#[test]
fn a_sleeper_and_a_lost_disk_follow_no_rehearsal_of_a_replacement() {
    let (rehearsal, _) = a_sleeper_and_a_lost_disk();
    let mut live = world(87, 3);
    live.kill(REPLICAS[0], Loss::Unsynced);
    for _ in 0..2 {
        live.run_cycle().unwrap();
    }
    let published = cycles(&mut live);
    unname(&mut live, &REPLICAS[..3]);
    live.kill(REPLICAS[2], Loss::Wipe);
    live.add_spare(4);
    for name in AFTER_THE_REPLACEMENT {
        live.swap_disk(name, rehearsal.disk(name));
        live.start(name);
    }
    for name in AFTER_THE_REPLACEMENT {
        assert!(!serves_within(&mut live, name, LONG));
    }
    live.kill(REPLICAS[3], Loss::Wipe);
    live.start(REPLICAS[1]);
    for name in &REPLICAS[..3] {
        assert!(serves_within(&mut live, name, LONG));
    }
    assert_eq!(cycles(&mut live), published);
}
