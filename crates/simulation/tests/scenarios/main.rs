//! Faults and upkeep played in a set order, each followed by the full check of the promises.

mod backups;
mod clients;
mod clocks;
mod damage;
mod elections;
mod former_members;
mod horizon;
mod lasting;
mod late;
mod limping;
mod members;
mod patches;
mod payloads;
mod polls;
mod revocations;
mod roll;
mod slow_disks;
mod starts;
mod strays;
mod unnamed;

use std::time::Duration;

use disk::Disk;
use flexgate_simulation::{Loss, World};
use ledger::Revoke;
use protocol::calls::{ForceJoin, Form, RemoveReplica};
use protocol::{Error, Member, Role, Span};
use registry::{Holding, LOG_FILE};
use summary::Digest;

const REPLICAS: [&str; 5] = [
    "registry-1",
    "registry-2",
    "registry-3",
    "registry-4",
    "registry-5",
];
const LONG: Duration = Duration::from_secs(15);

/// A cluster that has been through one cycle.
///
/// A scenario must hold for any timing. Each number in `SIMULATION_VARIANT` plays it with another.
fn world(seed: u64, replicas: u64) -> World {
    begun(World::new(seed, replicas))
}

fn world_with_keys_apart(seed: u64, replicas: u64) -> World {
    let mut world = World::new(seed, replicas);
    world.keep_keys_apart();
    begun(world)
}

fn begun(mut world: World) -> World {
    let variant = std::env::var("SIMULATION_VARIANT").map_or(0, |it| it.parse().unwrap());
    world.random.set_stream(variant);
    world.begin().unwrap();
    world.run_cycle().unwrap();
    world
}

fn assert_clean(world: World) {
    let verdict = world.finish();
    assert!(verdict.is_clean(), "{verdict}");
}

fn serves_within(world: &mut World, name: &str, limit: Duration) -> bool {
    let whole = |it: protocol::Health| it.serving && it.payloads_missing == 0;
    world
        .run_until(limit, |world| {
            world.health(name).is_some_and(whole).then_some(())
        })
        .is_some()
}

fn restart(world: &mut World, names: &[&str], loss: Loss) {
    names.iter().for_each(|name| world.kill(name, loss));
    names.iter().for_each(|name| world.start(name));
}

#[test]
fn empty_replicas_form_a_cluster_only_when_told_to_and_all_answer() {
    let mut world = World::new(1, 3);
    restart(&mut world, &REPLICAS[..2], Loss::Wipe);
    let member = |(id, name): (u64, &&str)| Member {
        id,
        address: name.to_string(),
    };
    let members = (1..).zip(&REPLICAS[..3]).map(member).collect();
    let admin = world.admin();
    let formed = world.call(LONG, async move {
        admin.call_at(REPLICAS[0], Form { members }).await
    });
    assert!(
        formed
            .unwrap()
            .unwrap_err()
            .to_string()
            .contains("[3] don't answer")
    );
    world.start(REPLICAS[2]);
    assert!(!serves_within(&mut world, REPLICAS[0], LONG));
    world.begin().unwrap();
    assert_clean(world);
}

#[test]
fn forming_again_at_a_wiped_replica_loses_nothing() {
    let mut world = world(2, 3);
    restart(&mut world, &REPLICAS[..1], Loss::Wipe);
    world.begin().unwrap();
    assert_clean(world);
}

#[test]
fn the_whole_cluster_returns_from_a_power_cut_with_two_disks_gone() {
    let mut world = world(3, 5);
    world.back_up(REPLICAS[1]);
    world.run_cycle().unwrap();
    world.kill(REPLICAS[0], Loss::Wipe);
    world.kill(REPLICAS[1], Loss::Rollback);
    restart(&mut world, &REPLICAS, Loss::Unsynced);
    assert_clean(world);
}

#[test]
fn empty_replicas_under_the_old_numbers_carry_on_from_a_surviving_minority() {
    let mut world = world_with_keys_apart(14, 5);
    world.run_for(Duration::from_secs(2));
    restart(&mut world, &REPLICAS[..3], Loss::Wipe);
    assert_clean(world);
}

#[test]
fn new_machines_under_most_of_the_old_numbers_carry_on_after_one_override() {
    for (replicas, lost) in [(3, 2), (5, 3), (5, 4)] {
        let mut world = world(14, replicas);
        world.run_for(Duration::from_secs(2));
        restart(&mut world, &REPLICAS[..lost], Loss::Wipe);
        assert!(!serves_within(&mut world, REPLICAS[0], LONG));
        backups::force_join(&mut world, REPLICAS[0]);
        assert_clean(world);
    }
}

#[test]
fn every_disk_can_be_wiped_in_turn() {
    let mut world = world(4, 3);
    for name in &REPLICAS[..3] {
        restart(&mut world, &[name], Loss::Wipe);
        assert!(serves_within(&mut world, name, LONG));
        world.run_cycle().unwrap();
    }
    assert_clean(world);
}

#[test]
fn two_starting_replicas_wait_for_a_dead_one_until_an_administrator_overrides() {
    let mut world = world(5, 5);
    // Three disks go, so a summary that has only just reached its majority could go with them.
    world.run_for(Duration::from_secs(2));
    world.kill(REPLICAS[4], Loss::Unsynced);
    restart(&mut world, &REPLICAS[..2], Loss::Wipe);
    assert!(!serves_within(&mut world, REPLICAS[0], LONG));

    let admin = world.admin();
    let timeline = world.call(LONG, async move {
        let note = "its site has burnt down".into();
        admin.call_at(REPLICAS[0], ForceJoin { note }).await?;
        admin.timeline(None, Span::newest(10)).await
    });
    assert!(
        timeline
            .unwrap()
            .unwrap()
            .iter()
            .any(|it| it.detail.contains("burnt down"))
    );
    assert!(serves_within(&mut world, REPLICAS[1], LONG));
    world.run_cycle().unwrap();
    world.start(REPLICAS[4]);
    assert_clean(world);
}

#[test]
fn a_revoked_administrator_cannot_override_even_at_a_wiped_replica() {
    let mut world = world(15, 5);
    let (admin, thief) = (world.admin(), world.client(Role::Admin, "thief"));
    let revoke = Revoke {
        serial: protocol::Caller::simulated("admin:thief".parse().unwrap()).serial,
        expires: jiff::Timestamp::MAX,
        note: String::new(),
        notice: None,
    };
    let revoked = world.call(LONG, async move { admin.call(revoke).await });
    revoked.unwrap().unwrap();
    world.run_for(Duration::from_secs(1));
    world.kill(REPLICAS[4], Loss::Unsynced);
    restart(&mut world, &REPLICAS[..1], Loss::Wipe);
    restart(&mut world, &REPLICAS[1..2], Loss::Unsynced);
    world.run_for(Duration::from_secs(1));
    for name in &REPLICAS[..2] {
        let (thief, note) = (thief.clone(), String::new());
        let order = async move { thief.call_at(name, ForceJoin { note }).await };
        assert!(matches!(
            world.call(LONG, order),
            Some(Err(Error::Denied(_)))
        ));
        assert!(!serves_within(&mut world, name, LONG));
    }
    world.start(REPLICAS[4]);
    assert_clean(world);
}

#[test]
fn a_lone_replica_keeps_serving() {
    let mut world = world(16, 1);
    world.run_for(LONG);
    assert!(world.health(REPLICAS[0]).unwrap().serving);
    assert_clean(world);
}

#[test]
fn a_dead_replica_is_replaced_at_a_new_address() {
    let mut world = world(6, 3);
    world.kill(REPLICAS[1], Loss::Wipe);
    let replacing = world.replace_replica(2);
    world
        .run_until(LONG, |_| replacing.is_finished().then_some(()))
        .unwrap();
    // The newcomer's vote and payloads are now needed.
    world.kill(REPLICAS[0], Loss::Wipe);
    assert_clean(world);
}

#[test]
fn a_replica_that_the_majority_needs_is_not_removed() {
    let mut world = world(7, 3);
    world.kill(REPLICAS[1], Loss::Unsynced);
    let admin = world.admin();
    let removed = world.call(
        LONG,
        async move { admin.call(RemoveReplica { id: 1 }).await },
    );
    assert!(
        removed
            .unwrap()
            .unwrap_err()
            .to_string()
            .contains("no majority")
    );
    assert_clean(world);
}

#[test]
fn a_leader_lost_at_the_gate_delays_the_schedule_by_less_than_three_seconds() {
    let faults: [fn(&mut World, &str); 3] = [
        |world, leader| world.kill(leader, Loss::Unsynced),
        |world, leader| world.set_paused(leader, true),
        |world, leader| world.set_cut(leader, true),
    ];
    for (seed, fault) in (0..24).zip(faults.iter().cycle()) {
        let mut world = world(seed, 3 + seed % 2 * 2);
        let leader = world.leader().unwrap();
        fault(&mut world, &leader);
        let (admin, start) = (world.admin(), world.now());
        let published = world.call(LONG, async move {
            admin.close(2).await.unwrap();
            while admin.overview().await.unwrap().cycle.number == 2 {}
        });
        let took = world.now() - start;
        assert!(
            published.is_some() && took < Duration::from_secs(3),
            "seed {seed}: {took:?}"
        );
    }
}

#[test]
fn a_leader_that_hands_over_is_not_missed() {
    let mut world = world(8, 5);
    let old = world.leader().unwrap();
    let (replica, start) = (world.replica(&old).unwrap().clone(), world.now());
    world.call(LONG, async move { replica.hand_over().await });
    world.kill(&old, Loss::Unsynced);
    world.run_until(LONG, World::leader).unwrap();
    assert!(world.now() - start < Duration::from_millis(200));
    assert_clean(world);
}

#[test]
fn full_disks_refuse_summaries_but_still_take_the_schedule() {
    let mut world = world(9, 3);
    for name in &REPLICAS[..3] {
        let used = u64::MAX - world.disk(name).free_bytes().unwrap();
        world.disk(name).set_capacity(Some(used + 150_000));
    }
    restart(&mut world, &["a1"], Loss::Unsynced);
    world.run_for(Duration::from_secs(2));
    let admin = world.admin();
    let schedule = world.call(LONG, async move {
        admin.close(2).await?;
        while admin.overview().await?.cycle.number == 2 {}
        admin.schedule(2).await
    });
    assert_eq!(
        schedule
            .unwrap()
            .unwrap()
            .part("a1")
            .unwrap()
            .basis
            .version(),
        None
    );
    REPLICAS[..3]
        .iter()
        .for_each(|name| world.disk(name).set_capacity(None));
    assert_clean(world);
}

#[test]
fn a_damaged_payload_is_repaired_when_it_is_read() {
    let mut world = world(10, 3);
    let digest = payloads::latest_summary(&mut world);
    payloads::damage(&mut world, REPLICAS[0], digest);
    let replica = world.replica(REPLICAS[0]).unwrap().clone();
    let read = world.call(LONG, async move { replica.payload(digest).await });
    assert_eq!(Digest::of(&read.unwrap().unwrap()), digest);
    let holding = payloads::holding(&world, REPLICAS[0], digest);
    assert!(matches!(holding, Holding::Intact(bytes) if Digest::of(&bytes) == digest));
}

#[test]
fn a_damaged_log_counts_as_an_old_disk() {
    let mut world = world(11, 3);
    for name in REPLICAS[..3].iter().cycle().take(9) {
        world.disk(name).corrupt(LOG_FILE).unwrap();
        restart(&mut world, &[name], Loss::Unsynced);
        assert!(serves_within(&mut world, name, LONG));
    }
    assert_clean(world);
}

#[test]
fn the_log_stays_small_as_history_grows() {
    let mut world = world(0, 3);
    let mut largest_log = |cycles| {
        let size = |_| {
            world.run_cycle().unwrap();
            world
                .disk(REPLICAS[0])
                .read(LOG_FILE)
                .unwrap()
                .unwrap()
                .len()
        };
        (0..cycles).map(size).max().unwrap()
    };
    let (early, late) = (largest_log(30), largest_log(120));
    assert!(late < early * 3 / 2, "{early} bytes, then {late}");
    restart(&mut world, &REPLICAS[..1], Loss::Wipe);
    assert_clean(world);
}
