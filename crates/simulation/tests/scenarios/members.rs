//! Replicas that are added, removed, replaced or forced, and machines that come back afterwards.

use std::time::Duration;

use disk::SimulatedDisk;
use flexgate_simulation::{Loss, World};
use protocol::calls::{AddReplica, ForceJoin, Form, RemoveReplica};
use protocol::{Error, Member, Span};
use rayon::prelude::*;
use registry::restore_state;

use crate::backups::backup_of;
use crate::damage::{is_intact, remove_replica};
use crate::lasting::{any_writes, roles};
use crate::payloads::{damage, latest_summary, next_upload, remove};
use crate::{LONG, REPLICAS, assert_clean, restart, serves_within, world};

const SECOND: Duration = Duration::from_secs(1);

pub fn add_replica(world: &mut World, id: u64) -> Result<(), Error> {
    let (admin, address) = (world.admin(), format!("registry-{id}"));
    world.add_spare(id);
    world.start(&address);
    let adding = async move { admin.call(AddReplica { id, address }).await.map(drop) };
    world.call(2 * LONG, adding).unwrap()
}

#[test]
fn a_removed_replica_acknowledges_nothing_that_only_former_members_hold() {
    let mut world = world(40, 3);
    latest_summary(&mut world);
    world.kill("a1", Loss::Unsynced);
    let (area, upload) = next_upload(&mut world);
    world.run_for(SECOND);
    let leader = world.leader().unwrap();
    let followers: Vec<_> = (1..=3).filter(|&id| REPLICAS[id - 1] != leader).collect();
    // It sleeps through its own removal, and so still knows its leader.
    let taker = REPLICAS[followers[0] - 1];
    world.set_paused(taker, true);
    for (&old, new) in followers.iter().zip(4..) {
        remove_replica(&mut world, old as u64).unwrap();
        add_replica(&mut world, new).unwrap();
    }
    world.set_paused(taker, false);
    let answer = world.call(LONG, async move { area.call_at(taker, upload).await });
    let refusal = answer.unwrap().unwrap_err();
    assert!(
        refusal.to_string().contains("replicas changed"),
        "{refusal}"
    );
}

#[test]
fn a_cluster_grows_to_five_only_once_every_member_knows_of_the_fourth() {
    let mut world = world(41, 3);
    world.run_for(2 * SECOND);
    REPLICAS[1..3].iter().for_each(|name| world.back_up(name));
    world.kill(REPLICAS[0], Loss::Unsynced);
    add_replica(&mut world, 4).unwrap();
    if let Err(refusal) = add_replica(&mut world, 5) {
        assert!(refusal.to_string().contains("while replica 1 is away"));
        world.start(REPLICAS[0]);
        assert!(serves_within(&mut world, REPLICAS[0], LONG));
        add_replica(&mut world, 5).unwrap();
        world.kill(REPLICAS[0], Loss::Unsynced);
    }
    world.run_cycle().unwrap();

    (REPLICAS[3..].iter()).for_each(|name| world.kill(name, Loss::Unsynced));
    world.kill(REPLICAS[1], Loss::Wipe);
    world.kill(REPLICAS[2], Loss::Rollback);
    REPLICAS[..3].iter().for_each(|name| world.start(name));
    world.run_for(LONG);
    assert_eq!(world.leader(), None);
    REPLICAS[3..].iter().for_each(|name| world.start(name));
    assert_clean(world);
}

#[test]
fn a_machine_that_was_replaced_while_it_was_cut_off_stops_when_it_returns() {
    let mut world = world(42, 3);
    world.set_cut(REPLICAS[2], true);
    let twin = world.start_twin(3);
    world.config(REPLICAS[1]).insert(3, twin.clone());
    restart(&mut world, &REPLICAS[1..2], Loss::Unsynced);
    assert!(serves_within(&mut world, REPLICAS[1], LONG));
    world.run_cycle().unwrap();

    world.set_cut(REPLICAS[2], false);
    world.run_for(LONG);
    assert!(world.replica(REPLICAS[2]).is_none() && world.replica(&twin).is_some());
    world.config(REPLICAS[0]).insert(3, twin);
    restart(&mut world, &REPLICAS[..1], Loss::Unsynced);
    assert_clean(world);
}

#[test]
fn an_empty_replica_finds_the_members_though_its_config_lists_none() {
    let mut world = world(43, 3);
    world.config(REPLICAS[0]).clear();
    restart(&mut world, &REPLICAS[..1], Loss::Wipe);
    assert!(serves_within(&mut world, REPLICAS[0], LONG));
    assert_clean(world);
}

#[test]
fn one_override_brings_back_four_replicas_of_five_and_is_on_the_timeline() {
    let mut world = world(44, 5);
    world.kill(REPLICAS[4], Loss::Unsynced);
    restart(&mut world, &REPLICAS[..4], Loss::Unsynced);
    assert!(!serves_within(&mut world, REPLICAS[0], 2 * SECOND));
    let admin = world.admin();
    let timeline = world.call(LONG, async move {
        let note = "its site is flooded".into();
        admin.call_at(REPLICAS[0], ForceJoin { note }).await?;
        admin.timeline(None, Span::newest(20)).await
    });
    let timeline = timeline.unwrap().unwrap();
    assert!(timeline.iter().any(|it| it.detail.contains("flooded")));
    assert!(
        REPLICAS[..4]
            .iter()
            .all(|it| serves_within(&mut world, it, LONG))
    );
    world.start(REPLICAS[4]);
    assert_clean(world);
}

#[test]
fn a_payload_that_is_lost_for_good_ends_no_upkeep() {
    let mut world = world(45, 3);
    let digest = latest_summary(&mut world);
    world.run_cycle().unwrap();
    (REPLICAS[..3].iter()).for_each(|name| remove(&mut world, name, digest));
    restart(&mut world, &REPLICAS[..3], Loss::Unsynced);
    world.run_for(LONG);
    world.kill(REPLICAS[2], Loss::Wipe);
    remove_replica(&mut world, 3).unwrap();
    add_replica(&mut world, 4).unwrap();
    assert!(!is_intact(&world, REPLICAS[3], digest));
    assert_eq!(world.health(REPLICAS[3]).unwrap().payloads_lost, 1);
}

#[test]
fn a_payload_stays_lost_while_a_replica_is_dead() {
    let mut world = world(47, 5);
    let digest = latest_summary(&mut world);
    world.run_cycle().unwrap();
    (REPLICAS[..5].iter()).for_each(|name| damage(&mut world, name, digest));
    let admin = world.admin();
    let fetched = world.call(LONG, async move { admin.fetch(&[digest]).await });
    assert!(!matches!(fetched, Some(Ok(_))));
    world.run_for(LONG);
    assert_eq!(world.health(REPLICAS[3]).unwrap().payloads_lost, 1);
    world.kill(REPLICAS[4], Loss::Wipe);
    restart(&mut world, &REPLICAS[3..4], Loss::Unsynced);
    world.run_for(LONG);
    let health = world.health(REPLICAS[3]).unwrap();
    assert_eq!((health.serving, health.payloads_lost), (true, 1));
    remove_replica(&mut world, 5).unwrap();
}

#[test]
fn forming_again_with_other_replicas_is_refused() {
    let mut world = world(46, 3);
    let member = |id| Member {
        id,
        address: format!("registry-{id}"),
    };
    let (admin, members) = (world.admin(), (1..=4).map(member).collect());
    let formed = async move { admin.call_at(REPLICAS[0], Form { members }).await };
    let refusal = world.call(LONG, formed).unwrap().unwrap_err();
    assert!(matches!(refusal, Error::Invalid(it) if it.contains("replicas [1, 2, 3] and not")));
}

/// A cut falls at each moment of a change in turn. The majority goes on, and one of its disks is
/// then wiped, and starts beside the replica that was cut off.
#[test]
fn a_cut_in_a_change_of_members_and_one_lost_disk_lose_nothing() {
    let moments = (0..8).flat_map(|ticks| [(false, ticks), (true, ticks)]);
    moments.par_bridge().for_each(|(removes, ticks)| {
        let mut world = world(47, 3);
        let (leader, others) = roles(&mut world, 3);
        let leaving = REPLICAS.iter().position(|it| *it == others[1]).unwrap() as u64 + 1;
        let (admin, spare) = (world.admin(), REPLICAS[3]);
        let [stale, wiped, intact] = if removes {
            world.spawn(async move { admin.call_at(leader, RemoveReplica { id: leaving }).await });
            [leader, others[0], others[1]]
        } else {
            world.kill(others[1], Loss::Wipe);
            remove_replica(&mut world, leaving).unwrap();
            world.start(spare);
            let (id, address) = (4, spare.into());
            world.spawn(async move { admin.call(AddReplica { id, address }).await });
            [others[0], leader, spare]
        };
        let voters = |world: &World, name| world.replica(name).unwrap().voters();
        let before = voters(&world, leader);
        let has_begun = |world: &World| (voters(world, leader) != before).then_some(());
        world.run_until(LONG, has_begun).unwrap();
        world.run_for(Duration::from_millis(4 * ticks));
        world.set_cut(stale, true);
        world.lose_packets_under_way();
        if !any_writes(&mut world, &[wiped, intact], 3 * SECOND) {
            return;
        }
        world.run_cycle().unwrap();
        let published = world
            .replica(wiped)
            .unwrap()
            .peek(|it| it.last_ended().cloned());

        world.set_paused(intact, true);
        world.mend_links();
        restart(&mut world, &[wiped], Loss::Wipe);
        world.run_for(8 * SECOND);
        world.set_paused(intact, false);
        let admin = world.admin();
        let found = world.call(LONG, async move { admin.overview().await });
        let found = found.unwrap().unwrap().last_ended;
        assert_eq!(found, published, "removes: {removes}, after {ticks} ticks");
    });
}

#[test]
fn a_founder_on_its_disk_from_before_any_growth_waits_for_those_that_its_config_lists() {
    let mut world = world(48, 1);
    world.back_up(REPLICAS[0]);
    // A newcomer waits for no other.
    world.add_spare(3);
    world.config(REPLICAS[1]).insert(3, REPLICAS[2].into());
    for (id, name) in (2..).zip(&REPLICAS[1..3]) {
        add_replica(&mut world, id).unwrap();
        world.config(REPLICAS[0]).insert(id, name.to_string());
    }
    world.run_cycle().unwrap();
    world.set_cut(REPLICAS[0], true);
    restart(&mut world, &REPLICAS[..1], Loss::Rollback);
    assert!(!serves_within(&mut world, REPLICAS[0], LONG));
    world.set_cut(REPLICAS[0], false);
    assert!(serves_within(&mut world, REPLICAS[0], LONG));
    assert_clean(world);
}

/// The others' configs point at the replacement, and later, by mistake, at the old machine again.
#[test]
fn a_replaced_replica_that_ran_on_never_counts_after_a_power_cut() {
    let mut world = world(47, 3);
    let old = REPLICAS[2];
    world.set_cut(old, true);
    let new = world.start_twin(3);
    world.run_for(LONG);
    for (address, away) in [(&*new, old), (old, &*new)] {
        world.mend_links();
        world.set_cut(away, true);
        for name in &REPLICAS[..2] {
            world.config(name).insert(3, address.into());
        }
        restart(&mut world, &REPLICAS[..2], Loss::Unsynced);
        world.run_for(LONG);
        assert_eq!(world.replica(address).is_some(), address == new);
    }
}

/// A twin of 3 starts on this disk while those of 1 and 2 are very slow. They lose power as soon as
/// it has joined. Says whether the old 3 then counts.
fn counts_a_replaced_replica(seed: u64, disk: fn(&mut World) -> SimulatedDisk) -> bool {
    let mut world = world(seed, 3);
    let disk = disk(&mut world);
    world.set_cut(REPLICAS[2], true);
    let twin = world.start_twin(3);
    world.swap_disk(&twin, &disk);
    for name in &REPLICAS[..2] {
        world.disk(name).set_max_latency(4 * LONG);
    }
    world.start(&twin);
    let has_joined = |world: &World| world.replica(&twin)?.has_joined().then_some(());
    world.run_until(16 * LONG, has_joined).unwrap();
    for name in &REPLICAS[..2] {
        world.kill(name, Loss::Unsynced);
        world.disk(name).set_max_latency(Duration::ZERO);
        world.start(name);
    }
    world.mend_links();
    world.set_cut(&twin, true);
    world.run_for(LONG);
    world.replica(REPLICAS[2]).is_some()
}

#[test]
fn a_replacement_joins_only_once_the_others_have_saved_word_of_it() {
    for seed in 49..53 {
        assert!(!counts_a_replaced_replica(seed, |_| SimulatedDisk::new(0)));
        assert!(!counts_a_replaced_replica(seed, |world| {
            let restored = SimulatedDisk::new(0);
            restore_state(&backup_of(world), &restored).unwrap();
            restored
        }));
    }
}

#[test]
fn a_copy_of_a_running_replica_joins_only_once_the_others_have_saved_word_of_it() {
    for seed in 49..53 {
        assert!(!counts_a_replaced_replica(seed, |world| {
            world.run_for(2 * SECOND);
            world.disk(REPLICAS[2]).synced()
        }));
    }
}

#[test]
fn one_stuck_disk_of_three_keeps_neither_other_from_starting() {
    let mut world = world(49, 3);
    world.disk(REPLICAS[0]).set_max_latency(400 * LONG);
    restart(&mut world, &REPLICAS[1..3], Loss::Unsynced);
    assert!(any_writes(&mut world, &REPLICAS[1..3], LONG));
}

#[test]
fn a_stuck_identity_folder_keeps_no_empty_replica_out() {
    let mut world = crate::world_with_keys_apart(49, 3);
    world.keys(REPLICAS[0]).set_max_latency(400 * LONG);
    restart(&mut world, &REPLICAS[2..3], Loss::Wipe);
    assert!(serves_within(&mut world, REPLICAS[2], LONG));
}
