//! Disks and replicas of another cluster, whose history is of a later era.

use std::time::Duration;

use flexgate_simulation::{Loss, World};
use protocol::Member;
use protocol::calls::{AddReplica, Form};

use crate::backups::{backup_of, cycles, force_join, restore};
use crate::{LONG, REPLICAS, assert_clean, restart, serves_within, world};

/// A live cluster, and one that is younger: a rehearsed restore of it, or a trial.
fn live_and_spare(is_rehearsal: bool) -> (World, World) {
    let (mut live, mut spare) = (world(80, 3), World::new(81, 3));
    let backup = backup_of(&mut live);
    spare.run_for(4 * LONG);
    match is_rehearsal {
        true => restore(&mut spare, &backup, &REPLICAS[..3]),
        false => spare.begin().unwrap(),
    }
    assert!(serves_within(&mut spare, REPLICAS[2], LONG));
    live.run_cycle().unwrap();
    (live, spare)
}

#[test]
fn a_disk_from_a_rehearsal_or_a_trial_gives_way_to_a_running_majority() {
    for is_rehearsal in [true, false] {
        let (mut live, spare) = live_and_spare(is_rehearsal);
        let published = cycles(&mut live);
        live.swap_disk(REPLICAS[2], spare.disk(REPLICAS[2]));
        live.start(REPLICAS[2]);
        assert!(serves_within(&mut live, REPLICAS[2], LONG));
        assert_eq!(cycles(&mut live), published);

        // From then on, not even a power cut lets such a disk in.
        live.run_cycle().unwrap();
        let published = cycles(&mut live);
        live.swap_disk(REPLICAS[1], spare.disk(REPLICAS[1]));
        restart(&mut live, &REPLICAS[..3], Loss::Unsynced);
        assert_eq!(cycles(&mut live), published);
        assert_clean(live);
    }
}

#[test]
fn a_disk_from_a_rehearsal_or_a_trial_is_not_followed_after_a_power_cut() {
    for is_rehearsal in [true, false] {
        let (mut live, spare) = live_and_spare(is_rehearsal);
        let published = cycles(&mut live);
        live.swap_disk(REPLICAS[2], spare.disk(REPLICAS[2]));
        restart(&mut live, &REPLICAS[..3], Loss::Unsynced);
        assert_eq!(live.run_until(LONG, World::leader), None);
        restart(&mut live, &REPLICAS[2..3], Loss::Wipe);
        assert_eq!(cycles(&mut live), published);
        assert_clean(live);
    }
}

/// The answers are the same as above, but here the lone disk is the true one.
#[test]
fn an_override_that_only_one_disk_remembers_is_confirmed_by_another() {
    let mut world = world(83, 3);
    world.back_up(REPLICAS[0]);
    world.kill(REPLICAS[2], Loss::Unsynced);
    restart(&mut world, &REPLICAS[..2], Loss::Unsynced);
    force_join(&mut world, REPLICAS[0]);
    world.run_cycle().unwrap();
    let published = cycles(&mut world);
    world.kill(REPLICAS[0], Loss::Rollback);
    restart(&mut world, &REPLICAS[..3], Loss::Unsynced);
    assert_eq!(world.run_until(LONG, World::leader), None);
    force_join(&mut world, REPLICAS[2]);
    assert_eq!(cycles(&mut world), published);
    assert_clean(world);
}

#[test]
fn a_replica_that_formed_a_cluster_by_itself_is_neither_added_nor_followed() {
    let mut world = world(82, 3);
    let (id, loner) = (4, REPLICAS[3]);
    world.run_for(LONG);
    world.config(loner).clear();
    world.start(loner);
    world.run_for(Duration::from_secs(1));
    let (admin, address) = (world.admin(), loner.into());
    let members = vec![Member { id, address }];
    let formed = async move { admin.call_at(loner, Form { members }).await };
    world.call(LONG, formed).unwrap().unwrap();
    let last_ended = |world: &World, name| {
        let replica = world.replica(name).unwrap();
        replica.peek(|it| it.last_ended().cloned())
    };
    let published = last_ended(&world, REPLICAS[0]);
    assert!(published.is_some());

    let (admin, address) = (world.admin(), loner.into());
    let added = async move { admin.call_at(REPLICAS[0], AddReplica { id, address }).await };
    let refusal = world.call(LONG, added).unwrap().unwrap_err();
    assert!(refusal.to_string().contains("another cluster"), "{refusal}");
    for name in &REPLICAS[..3] {
        world.config(name).insert(id, loner.into());
    }
    // The loner answers first, to an empty replica and then to all.
    world.kill(REPLICAS[0], Loss::Wipe);
    for restarting in [&REPLICAS[..1], &REPLICAS[..3]] {
        restart(&mut world, restarting, Loss::Unsynced);
        let follows_loner = |world: &World| {
            let mut voters = (REPLICAS[..3].iter())
                .flat_map(|it| world.replica(it))
                .flat_map(|it| it.voters());
            voters.any(|it| it.contains(&id)).then_some(())
        };
        for (is_paused, time) in [(true, Duration::from_millis(200)), (false, LONG)] {
            (REPLICAS[1..3].iter()).for_each(|name| world.set_paused(name, is_paused));
            assert_eq!(world.run_until(time, follows_loner), None);
        }
        for name in &REPLICAS[..3] {
            assert_eq!(last_ended(&world, name), published);
        }
    }
}
