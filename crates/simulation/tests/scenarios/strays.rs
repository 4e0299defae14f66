//! Disks and replicas of another cluster, whose history is of a later era.

use std::time::Duration;

use disk::Disk;
use flexgate_simulation::{Loss, World};
use protocol::Member;
use protocol::calls::{AddReplica, ForceJoin, Form};
use registry::{Image, copy_state, rehearse_state};

use crate::backups::{backup_of, cycles, force_join, restore};
use crate::members::add_replica;
use crate::{LONG, REPLICAS, assert_clean, restart, serves_within, world};

/// A live cluster, and one that is younger: a rehearsed restore of it, or a test cluster.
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
fn a_disk_from_a_rehearsal_or_a_test_cluster_gives_way_to_a_running_majority() {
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
fn a_disk_from_a_rehearsal_or_a_test_cluster_is_not_followed_after_a_power_cut() {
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

fn form_a_loner(world: &mut World) {
    let (id, loner) = (4, REPLICAS[3]);
    world.run_for(LONG);
    world.config(loner).clear();
    world.start(loner);
    world.run_for(Duration::from_secs(1));
    let (admin, address) = (world.admin(), loner.into());
    let members = vec![Member { id, address }];
    let formed = async move { admin.call_at(loner, Form { members }).await };
    world.call(LONG, formed).unwrap().unwrap();
}

#[test]
fn an_empty_replica_that_reaches_only_a_listed_test_cluster_waits_for_its_own_cluster() {
    let mut world = world(86, 3);
    form_a_loner(&mut world);
    world.config(REPLICAS[2]).insert(4, REPLICAS[3].into());
    REPLICAS[..2]
        .iter()
        .for_each(|it| world.kill(it, Loss::Unsynced));
    restart(&mut world, &REPLICAS[2..3], Loss::Wipe);
    world.run_for(LONG);
    assert!(!world.replica(REPLICAS[2]).unwrap().has_joined());
    REPLICAS[..2].iter().for_each(|it| world.start(it));
    assert!(serves_within(&mut world, REPLICAS[2], LONG));
}

#[test]
fn a_replica_that_formed_a_cluster_by_itself_is_neither_added_nor_followed() {
    let mut world = world(82, 3);
    let (id, loner) = (4, REPLICAS[3]);
    form_a_loner(&mut world);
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

/// A test cluster of 3, 4 and 5, whose era begins this long after the live cluster's.
pub fn test_cluster_after(time: Duration) -> World {
    let mut test_cluster = World::new(85, 5);
    test_cluster.run_for(time);
    for name in &REPLICAS[2..] {
        test_cluster.config(name).retain(|&id, _| id >= 3);
        test_cluster.start(name);
    }
    test_cluster.run_for(Duration::from_secs(1));
    let members = (3..).zip(&REPLICAS[2..]).map(|(id, &address)| Member {
        id,
        address: address.into(),
    });
    let (admin, members) = (test_cluster.admin(), members.collect());
    let formed = async move { admin.call_at(REPLICAS[2], Form { members }).await };
    test_cluster.call(LONG, formed).unwrap().unwrap();
    test_cluster.run_for(Duration::from_secs(1));
    test_cluster
}

/// Replicas 4 and 5 start on the test cluster's disks.
fn live_beside_spares() -> World {
    let (mut live, test_cluster) = (world(84, 3), test_cluster_after(4 * LONG));
    live.add_spare(5);
    for name in &REPLICAS[3..] {
        live.swap_disk(name, test_cluster.disk(name));
        live.start(name);
    }
    live
}

#[test]
fn spares_from_a_test_cluster_that_shared_a_number_disturb_no_live_replica() {
    let mut live = live_beside_spares();
    let published = cycles(&mut live);
    let term = |world: &World| [0, 1, 2].map(|at| world.health(REPLICAS[at]).map(|it| it.term));
    let before = term(&live);
    assert_eq!(
        live.run_until(LONG, |it| (term(it) != before).then_some(())),
        None
    );
    let refusal = add_replica(&mut live, 4).unwrap_err();
    assert!(refusal.to_string().contains("another cluster"), "{refusal}");

    restart_while_only_spares_answer(&mut live, Loss::Unsynced);
    assert!(serves_within(&mut live, REPLICAS[2], LONG));
    restart(&mut live, &REPLICAS[3..], Loss::Wipe);
    add_replica(&mut live, 4).unwrap();
    assert_eq!(cycles(&mut live), published);
    live.kill(REPLICAS[4], Loss::Wipe);
    assert_clean(live);
}

#[test]
fn a_wiped_replica_joins_no_test_cluster_that_answers_first() {
    let mut live = live_beside_spares();
    restart_while_only_spares_answer(&mut live, Loss::Wipe);
    restart(&mut live, &REPLICAS[3..], Loss::Wipe);
    assert!(serves_within(&mut live, REPLICAS[2], LONG));
}

pub fn restart_while_only_spares_answer(live: &mut World, loss: Loss) {
    (REPLICAS[..2].iter()).for_each(|name| live.set_paused(name, true));
    restart(live, &REPLICAS[2..3], loss);
    live.run_for(Duration::from_millis(500));
    (REPLICAS[..2].iter()).for_each(|name| live.set_paused(name, false));
    let follows_test_cluster = |world: &World| {
        let voters = world.replica(REPLICAS[2])?.voters();
        voters.iter().any(|it| it.contains(&5)).then_some(())
    };
    assert_eq!(live.run_until(LONG, follows_test_cluster), None);
}

#[test]
fn a_spare_on_a_rehearsals_disk_is_not_added() {
    let (mut live, spare) = live_and_spare(true);
    live.swap_disk(REPLICAS[3], spare.disk(REPLICAS[2]));
    live.start(REPLICAS[3]);
    live.run_for(Duration::from_secs(1));
    let refusal = add_replica(&mut live, 4).unwrap_err();
    assert!(refusal.to_string().contains("another cluster"), "{refusal}");
}

/// Has a live replica's config list the spares too.
pub fn list_spares(live: &mut World, name: &str) {
    let spares = (4..).zip(REPLICAS[3..].iter().map(|it| it.to_string()));
    live.config(name).extend(spares);
}

/// The spares run the test cluster. An empty replica 3 hears both clusters.
fn live_beside_a_running_test_cluster() -> World {
    let mut live = live_beside_spares();
    list_spares(&mut live, REPLICAS[2]);
    restart_while_only_spares_answer(&mut live, Loss::Wipe);
    force_join(&mut live, REPLICAS[3]);
    assert!(serves_within(&mut live, REPLICAS[3], LONG));
    live
}

#[test]
fn a_new_machine_waits_for_the_silent_replicas_that_a_listed_test_cluster_lacks() {
    let mut live = live_beside_a_running_test_cluster();
    (REPLICAS[..2].iter()).for_each(|name| live.set_cut(name, true));
    restart(&mut live, &REPLICAS[2..3], Loss::Wipe);
    assert!(!serves_within(&mut live, REPLICAS[2], LONG));
    live.mend_links();
    restart(&mut live, &REPLICAS[3..], Loss::Wipe);
    assert!(serves_within(&mut live, REPLICAS[2], LONG));
    assert_eq!(
        live.replica(REPLICAS[2]).unwrap().voters(),
        [[1, 2, 3].into()]
    );
}

#[test]
fn an_empty_replica_that_hears_two_clusters_refuses_an_override() {
    let mut live = live_beside_spares();
    live.set_cut(REPLICAS[2], true);
    list_spares(&mut live, REPLICAS[2]);
    restart(&mut live, &REPLICAS[2..3], Loss::Wipe);
    restart(&mut live, &REPLICAS[..2], Loss::Unsynced);
    live.mend_links();
    live.run_for(LONG);
    let (admin, note) = (live.admin(), "it waits".into());
    let forced = async move { admin.call_at(REPLICAS[2], ForceJoin { note }).await };
    let refusal = live.call(LONG, forced).unwrap().unwrap_err();
    assert!(refusal.to_string().contains("two clusters"), "{refusal}");
    restart(&mut live, &REPLICAS[3..], Loss::Wipe);
    assert!(serves_within(&mut live, REPLICAS[2], LONG));
    assert_eq!(
        live.replica(REPLICAS[2]).unwrap().voters(),
        [[1, 2, 3].into()]
    );
}

#[test]
fn a_test_clusters_landmark_that_names_outsiders_holds_up_no_start_after_a_power_cut() {
    for loss in [Loss::Unsynced, Loss::Wipe] {
        let (mut live, test_cluster) = (world(84, 3), test_cluster_after(4 * LONG));
        let published = cycles(&mut live);
        let landmark = test_cluster
            .keys(REPLICAS[2])
            .read("landmark")
            .unwrap()
            .unwrap();
        live.kill(REPLICAS[2], loss);
        disk::replace(live.keys(REPLICAS[2]), "landmark", &landmark).unwrap();
        restart(&mut live, &REPLICAS[..3], Loss::Unsynced);
        assert!(serves_within(&mut live, REPLICAS[2], LONG));
        assert_eq!(cycles(&mut live), published);
        assert_clean(live);
    }
}

#[test]
fn an_order_to_form_that_reaches_every_replica_at_once_forms_one_cluster() {
    for (seed, count) in (0..12).zip([3, 5].into_iter().cycle()) {
        let (mut world, names) = (World::new(seed, count), &REPLICAS[..count as usize]);
        names.iter().for_each(|name| world.start(name));
        world.run_for(Duration::from_secs(1));
        for &name in names {
            let members = (1..).zip(names).map(|(id, &at)| Member {
                id,
                address: at.into(),
            });
            let (admin, members) = (world.admin(), members.collect());
            world.spawn(async move { admin.call_at(name, Form { members }).await });
        }
        assert!(
            names.iter().all(|it| serves_within(&mut world, it, LONG)),
            "seed {seed}"
        );
        world.begin().unwrap();
        assert_clean(world);
    }
}

#[test]
fn a_replica_that_gives_way_keeps_its_log() {
    let (mut live, spare) = live_and_spare(false);
    live.swap_disk(REPLICAS[2], spare.disk(REPLICAS[2]));
    let before = Image::load(live.disk(REPLICAS[2])).unwrap();
    live.start(REPLICAS[2]);
    assert!(serves_within(&mut live, REPLICAS[2], LONG));
    let file = format!("left-{}.log", before.cluster);
    let kept = Image::load_from(live.disk(REPLICAS[2]), &file).unwrap();
    assert_eq!(kept.last(), before.last());
}

/// A plain restore would take its place, as it is meant to.
#[test]
fn a_rehearsal_within_reach_takes_over_no_live_replica() {
    let mut world = world(89, 3);
    let backup = backup_of(&mut world);
    world.run_cycle().unwrap();
    world.run_for(Duration::from_secs(2));
    let last_ended = |it: &World| {
        it.replica(REPLICAS[2])
            .unwrap()
            .peek(|it| it.last_ended().cloned())
    };
    let (published, ended) = (cycles(&mut world), last_ended(&world));
    for name in &REPLICAS[..2] {
        world.kill(name, Loss::Wipe);
        rehearse_state(&backup, world.disk(name)).unwrap();
        world.start(name);
    }
    force_join(&mut world, REPLICAS[0]);
    world.run_for(LONG);
    assert_eq!(last_ended(&world), ended);
    restart(&mut world, &REPLICAS[2..3], Loss::Unsynced);
    assert!(!serves_within(&mut world, REPLICAS[2], LONG));

    restart(&mut world, &REPLICAS[..2], Loss::Wipe);
    force_join(&mut world, REPLICAS[2]);
    assert_eq!(cycles(&mut world), published);
}

/// As when a rehearsal's machine is a clone of a live one, with its nightly job.
#[test]
fn a_rehearsal_is_not_backed_up_over_the_backup_that_it_came_from() {
    let (mut live, mut rehearsal) = (world(80, 3), World::new(81, 3));
    let backup = backup_of(&mut live);
    for name in &REPLICAS[..3] {
        rehearse_state(&backup, rehearsal.disk(name)).unwrap();
        rehearsal.start(name);
    }
    assert!(serves_within(&mut rehearsal, REPLICAS[0], LONG));
    let refusal = copy_state(rehearsal.disk(REPLICAS[0]), &backup).unwrap_err();
    assert!(refusal.to_string().contains("new folder"), "{refusal}");

    live.run_cycle().unwrap();
    live.run_for(Duration::from_secs(2));
    let published = cycles(&mut live);
    copy_state(live.disk(REPLICAS[0]), &backup).unwrap();
    restore(&mut live, &backup, &REPLICAS[..3]);
    assert_eq!(cycles(&mut live), published);
}

#[test]
fn an_override_passes_over_an_empty_replica_that_has_come_to_hear_two_clusters() {
    let (mut live, mut other) = (world(90, 5), World::new(91, 5));
    other.run_for(4 * LONG);
    other.begin().unwrap();
    other.run_for(Duration::from_secs(1));
    let published = cycles(&mut live);
    REPLICAS.iter().for_each(|it| live.kill(it, Loss::Unsynced));
    live.kill(REPLICAS[1], Loss::Wipe);
    live.swap_disk(REPLICAS[4], other.disk(REPLICAS[4]));
    REPLICAS[..4].iter().for_each(|it| live.start(it));
    live.run_for(Duration::from_secs(5));
    live.start(REPLICAS[4]);
    live.run_for(Duration::from_secs(5));
    force_join(&mut live, REPLICAS[0]);
    assert_eq!(cycles(&mut live), published);
}
