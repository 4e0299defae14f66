//! History that moves to stores: crashes, faulty stores, wipes, backups and restores around that.

mod last_copies;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use disk::{Disk, SimulatedDisk};
use flexgate_simulation::{Loss, World};
use objects::{Condition, SimulatedStore};
use protocol::Error;
use protocol::calls::FileChange;
use rayon::prelude::*;
use registry::{Circumstances, Holding, LOG_FILE, Packs, copy_state, copy_state_in};
use summary::Digest;

use crate::backups::{backup_of, restore};
use crate::payloads::{damage, holding, holds, latest_summary, remove};
use crate::{LONG, REPLICAS, assert_clean, begun, restart, serves_within, world};

const THREE: &[&str] = REPLICAS.as_slice().split_at(3).0;

fn run_cycles(world: &mut World, count: usize) {
    (0..count).for_each(|_| world.run_cycle().unwrap());
}

/// Runs some cycles, and waits until the replicas have cleared what is then old.
fn age(world: &mut World, cycles: usize) {
    run_cycles(world, cycles);
    world.let_history_move().unwrap();
    world.run_for(Duration::from_secs(12));
}

fn world_with_stores(seed: u64) -> World {
    let mut world = World::new(seed, 3);
    world.use_stores();
    begun(world)
}

/// With a summary that only the stores have.
fn aged(seed: u64) -> (World, Digest) {
    let mut world = world_with_stores(seed);
    let old = latest_summary(&mut world);
    age(&mut world, 10);
    assert!(THREE.iter().all(|name| !holds(&world, name, old)));
    (world, old)
}

fn fetch(world: &mut World, digest: Digest) -> Result<Vec<Bytes>, Error> {
    let admin = world.admin().giving_up_after(Duration::from_secs(3));
    let fetched = world.call(LONG, async move { admin.fetch(&[digest]).await });
    fetched.unwrap()
}

fn alarms(world: &World) -> String {
    let all = THREE.iter().filter_map(|name| world.health(name));
    Vec::from_iter(all.flat_map(|it| it.store_alarms)).join("\n")
}

#[track_caller]
fn assert_alarm(world: &mut World, words: &str) {
    let raised = world.run_until(2 * LONG, |it| alarms(it).contains(words).then_some(()));
    assert!(raised.is_some(), "{words:?} is not in {:?}", alarms(world));
}

fn back_up(world: &World, backup: &SimulatedDisk) -> Result<registry::Backup, String> {
    let known = Circumstances {
        stores: world.stores(),
        ..Circumstances::default()
    };
    copy_state_in(world.disk(THREE[0]), backup, &known).map_err(|it| it.to_string())
}

fn count(disk: &SimulatedDisk) -> usize {
    Packs::list(disk).unwrap().len()
}

fn deliver(world: &mut World, content: &'static str) -> Digest {
    let admin = world.admin();
    let delivered = world.call(LONG, async move {
        let change = FileChange {
            content: Some(content.into()),
            revision: None,
            dated: jiff::Timestamp::UNIX_EPOCH,
            is_late: false,
        };
        let changes = [("grid.m".into(), change)].into();
        (admin.deliver_inputs(admin.inputs().await?.version, changes)).await
    });
    delivered.unwrap().unwrap();
    Digest::of(content.as_bytes())
}

#[test]
fn disks_and_backups_stop_growing_and_everything_is_still_served() {
    let (mut world, backup) = (world_with_stores(1), SimulatedDisk::new(0));
    let mut most_held = |rounds| {
        let held = |_| {
            age(&mut world, 5);
            back_up(&world, &backup).unwrap();
            let disks = THREE.iter().map(|name| world.disk(name));
            disks.chain([&backup]).map(count).max().unwrap()
        };
        (0..rounds).map(held).max().unwrap()
    };
    let (early, late) = (most_held(4), most_held(12));
    assert!(late < early * 3 / 2, "{early} payloads, then {late}");
    assert_eq!(alarms(&world), "");
    let unknown = fetch(&mut world, Digest::of(b"never sent"));
    assert!(matches!(unknown, Err(Error::NotFound(_))), "{unknown:?}");
    assert_clean(world);
}

#[test]
fn a_crash_at_every_step_of_a_move_loses_nothing() {
    let before_a_move = || {
        let mut world = world_with_stores(2);
        run_cycles(&mut world, 3);
        world.let_history_move().unwrap();
        world.store(0).set_condition(Condition::Hung);
        run_cycles(&mut world, 1);
        world.store(0).set_condition(Condition::Well);
        (
            world.horizon().unwrap().moves.len(),
            world.store(0).calls(),
            world,
        )
    };
    let (_, first, mut whole) = before_a_move();
    whole.let_history_move().unwrap();
    // The last calls are those of the replicas that clear their disks.
    whole.run_for(Duration::from_secs(2));
    let steps = whole.store(0).calls() - first;
    assert!(steps > 15, "{steps}");
    (0..steps).into_par_iter().for_each(|step| {
        let (moves, first, mut world) = before_a_move();
        world.run_until(LONG, |it| {
            (it.store(0).calls() >= first + step).then_some(())
        });
        let leader = world.leader().unwrap();
        match step % 3 {
            0 => restart(&mut world, &[&leader], Loss::Wipe),
            _ => restart(&mut world, THREE, Loss::Unsynced),
        }
        world.let_history_move().unwrap();
        assert!(world.horizon().unwrap().moves.len() > moves);
        assert_clean(world);
    });
}

#[test]
fn unwell_stores_raise_an_alarm_and_hold_back_the_horizon_but_no_gate_and_no_recovery() {
    use Condition::*;
    [Down, Hung, Full, Forgetful, Garbling]
        .into_par_iter()
        .for_each(|condition| {
            let (mut world, old) = aged(3);
            let began = world.now();
            run_cycles(&mut world, 6);
            let usual = world.now() - began;
            world.let_history_move().unwrap();
            let (horizon, began) = (world.horizon().unwrap().moves, world.now());
            world.store(0).set_condition(condition);
            run_cycles(&mut world, 6);
            assert!(world.now() - began < usual * 3 / 2, "{condition:?}");
            assert_alarm(&mut world, "store first");
            assert_eq!(world.horizon().unwrap().moves, horizon);
            fetch(&mut world, old).unwrap();

            world.store(1).set_condition(condition);
            restart(&mut world, &THREE[..1], Loss::Wipe);
            assert!(serves_within(&mut world, THREE[0], LONG));
            run_cycles(&mut world, 1);
            let read = fetch(&mut world, old);
            assert!(
                !matches!(read, Err(Error::NotFound(_) | Error::Invalid(_))),
                "{read:?}"
            );

            (0..2).for_each(|it| world.store(it).set_condition(Well));
            age(&mut world, 1);
            assert!(world.horizon().unwrap().moves.len() > horizon.len());
            assert!(alarms(&world).lines().all(|it| it.contains("mended")));
            assert_clean(world);
        });
}

#[test]
fn stores_mend_each_other_and_an_emptied_one_is_filled_again() {
    let (mut world, _) = aged(4);
    let sound = world.store(0).objects().clone();
    let objects = sound.keys().filter(|it| !it.starts_with("whole/"));
    for (turn, key) in objects.enumerate() {
        let mut objects = world.harm_store(turn % 2).objects();
        match turn % 3 {
            0 => objects.remove(key),
            _ => objects.insert(key.clone(), vec![7; sound[key].len()].into()),
        };
    }
    world.let_the_audit_go_round().unwrap();
    assert!((0..2).all(|it| *world.store(it).objects() == sound));
    assert_alarm(&mut world, "store second had lost or damaged");

    // No audit is due for a year, so it is the store's own markers that call for this.
    for name in THREE {
        world.retention(name).as_mut().unwrap().audit_every = Duration::from_hours(9000);
    }
    restart(&mut world, THREE, Loss::Unsynced);
    world.store(1).objects().clear();
    world.run_for(2 * LONG);
    let has = |key: &String| world.store(1).objects().get(key) == sound.get(key);
    assert!(sound.keys().all(|key| has(key) || key == "whole/none"));
    world.store(0).set_condition(Condition::Down);
    assert_clean(world);
}

#[test]
fn damage_that_any_replica_reads_has_the_stores_read_whole_even_across_a_restart() {
    THREE.into_par_iter().for_each(|restarted| {
        let mut world = World::new(16, 3);
        world.use_stores();
        for name in THREE {
            world.retention(name).as_mut().unwrap().audit_every = Duration::from_hours(9000);
        }
        let mut world = begun(world);
        let old = latest_summary(&mut world);
        (0..4).for_each(|_| age(&mut world, 5));
        // This varies which replica leads, and which one reads.
        restart(&mut world, &[restarted], Loss::Unsynced);
        world.run_for(LONG);
        let sound = world.store(0).objects().clone();
        (world.harm_store(0).objects()).retain(|key, _| !key.starts_with("bundles/"));
        fetch(&mut world, old).unwrap();
        assert_alarm(&mut world, "store first had lost or damaged");
        world.run_for(Duration::from_secs(1));
        let meanwhile = alarms(&world);
        restart(&mut world, THREE, Loss::Unsynced);
        world.run_for(2 * LONG);
        let lacks = |key: &&String| !world.store(0).objects().contains_key(*key);
        assert_eq!(sound.keys().filter(lacks).count(), 0);
        assert!(meanwhile.contains("yet to be checked"), "{meanwhile}");
        assert!(!alarms(&world).contains("yet to be checked"));
        world.store(1).set_condition(Condition::Down);
        assert_clean(world);
    });
}

#[test]
fn what_both_stores_have_lost_is_an_alarm_until_it_is_put_back() {
    let (mut world, old) = aged(5);
    let sound = world.store(0).objects().clone();
    for store in 0..2 {
        (world.harm_store(store).objects()).retain(|key, _| !key.starts_with("bundles/"));
    }
    assert_alarm(&mut world, "no store has a sound copy");
    let said = fetch(&mut world, old).unwrap_err().to_string();
    assert!(said.contains("is missing"), "{said}");
    world.store(0).objects().extend(sound);
    world.let_the_audit_go_round().unwrap();
    world.run_for(Duration::from_secs(1));
    assert!(!alarms(&world).contains("no store has"));
    assert_clean(world);
}

#[test]
fn nothing_moves_to_folders_that_each_machine_has_to_itself() {
    let mut world = World::new(6, 3);
    world.use_stores();
    for name in THREE {
        world.retention(name).as_mut().unwrap().stores[1] = Arc::new(SimulatedStore::new("own"));
    }
    let mut world = begun(world);
    run_cycles(&mut world, 6);
    assert_alarm(&mut world, "most replicas must see the same stores");
    assert!(world.horizon().unwrap().moves.is_empty());
}

#[test]
fn a_replica_without_stores_keeps_its_history_and_says_so() {
    let mut world = World::new(7, 3);
    world.use_stores();
    let mut world = begun(world);
    let old = latest_summary(&mut world);
    let name = THREE
        .iter()
        .find(|it| Some(**it) != world.leader().as_deref());
    let (name, retention) = (name.unwrap(), world.retention(name.unwrap()).take());
    restart(&mut world, &[name], Loss::Unsynced);
    age(&mut world, 10);
    assert_alarm(&mut world, "its config lists none");
    assert!(holds(&world, name, old));
    *world.retention(name) = retention;
    restart(&mut world, &[name], Loss::Unsynced);
    world.run_for(LONG);
    assert!(!holds(&world, name, old));
    assert_clean(world);
}

#[test]
fn every_disk_can_be_wiped_or_rolled_back_across_the_horizon() {
    let (mut world, old) = aged(8);
    for loss in [Loss::Wipe, Loss::Rollback] {
        for name in THREE {
            let since = latest_summary(&mut world);
            world.back_up(name);
            age(&mut world, 8);
            restart(&mut world, &[name], loss);
            assert!(serves_within(&mut world, name, LONG));
            world.run_for(LONG);
            assert!(!holds(&world, name, old) && !holds(&world, name, since));
        }
    }
    assert_clean(world);
}

#[test]
fn a_backup_from_either_side_of_the_horizon_restores_whole() {
    for (cycles_before, is_repeated) in [(0, false), (8, false), (0, true), (8, true)] {
        let mut world = world_with_stores(9);
        let old = latest_summary(&mut world);
        age(&mut world, cycles_before);
        let (newest, backup) = (latest_summary(&mut world), backup_of(&mut world));
        age(&mut world, 10);
        if is_repeated {
            back_up(&world, &backup).unwrap();
            assert!(!Packs::list(&backup).unwrap().contains(&newest));
        }
        restore(&mut world, &backup, THREE);
        assert!(THREE.iter().all(|it| serves_within(&mut world, it, LONG)));
        restart(
            &mut world,
            &["a1", "a2", "a3", "a4", "scheduler-1", "scheduler-2"],
            Loss::Wipe,
        );
        for cycles in [0, 12] {
            age(&mut world, cycles);
            assert!(
                [old, newest]
                    .iter()
                    .all(|it| fetch(&mut world, *it).is_ok())
            );
        }
        assert!(THREE.iter().all(|name| !holds(&world, name, newest)));
        assert_eq!(alarms(&world), "");
    }
}

#[test]
fn a_backup_behind_a_horizon_still_mends_its_own_damage() {
    let (mut world, _) = aged(10);
    let backup = backup_of(&mut world);
    let all = Packs::list(&backup).unwrap();
    assert_eq!(
        copy_state(world.disk(THREE[0]), &backup)
            .unwrap()
            .payloads_copied,
        0
    );
    let packs = Packs::read(&backup).unwrap();
    for (pack, span) in all.iter().flat_map(|&it| packs.records(&backup, it)) {
        backup.write(&pack, span.end - 3, b"rot").unwrap();
    }
    copy_state(world.disk(THREE[0]), &backup).unwrap();
    let packs = Packs::read(&backup).unwrap();
    assert!((all.iter()).all(|&it| matches!(packs.holding(&backup, it), Holding::Intact(_))));
}

#[test]
fn what_was_cleared_comes_back_from_the_stores_if_every_log_forgets_the_move() {
    let mut world = world_with_stores(11);
    let old = latest_summary(&mut world);
    let log = |name: &&str| world.disk(name).read(LOG_FILE).unwrap().unwrap();
    let logs = Vec::from_iter(THREE.iter().map(log));
    age(&mut world, 10);
    for (name, log) in THREE.iter().zip(logs) {
        world.kill(name, Loss::Unsynced);
        assert!(!holds(&world, name, old));
        disk::replace(world.disk(name), LOG_FILE, &log).unwrap();
    }
    THREE.iter().for_each(|name| world.start(name));
    assert!(THREE.iter().all(|it| serves_within(&mut world, it, LONG)));
    assert!(world.horizon().unwrap().moves.is_empty());
    fetch(&mut world, old).unwrap();
}

#[test]
fn the_inputs_in_force_stay_on_every_disk_however_old_they_are() {
    let mut world = world_with_stores(12);
    let [again, replaced, lasting] =
        ["again", "replaced", "lasting"].map(|it| deliver(&mut world, it));
    age(&mut world, 10);
    restart(&mut world, &THREE[..1], Loss::Wipe);
    assert!(serves_within(&mut world, THREE[0], LONG));
    let held = |world: &World, it| THREE.iter().filter(|name| holds(world, name, it)).count();
    assert_eq!(held(&world, lasting), 3);
    assert!(!holds(&world, THREE[0], replaced));
    deliver(&mut world, "again");
    world.run_for(Duration::from_mins(3));
    age(&mut world, 10);
    assert_eq!(held(&world, again), 3);
    assert_clean(world);
}

#[test]
fn a_lost_payload_keeps_its_alarm_and_holds_back_nothing_else() {
    let mut world = world_with_stores(13);
    let lost = latest_summary(&mut world);
    run_cycles(&mut world, 1);
    THREE.iter().for_each(|name| remove(&mut world, name, lost));
    for name in THREE {
        world.kill(name, Loss::Unsynced);
        world.disk(name).remove("whole-pages").unwrap();
    }
    THREE.iter().for_each(|name| world.start(name));
    run_cycles(&mut world, 8);
    let later = latest_summary(&mut world);
    age(&mut world, 10);
    assert!(!holds(&world, THREE[0], later));
    assert_eq!(world.health(THREE[0]).unwrap().payloads_lost, 1);
}

#[test]
fn an_area_that_owes_results_behind_the_horizon_works_while_the_stores_are_down() {
    let mut world = world_with_stores(14);
    world.kill("a4", Loss::Unsynced);
    let admin = world.admin();
    world.call(4 * LONG, async move {
        for cycle in 2..12 {
            admin.close(cycle).await.unwrap();
            while admin.overview().await.unwrap().cycle.number == cycle {}
        }
    });
    age(&mut world, 0);
    (0..2).for_each(|it| world.store(it).set_condition(Condition::Down));
    world.start("a4");
    world.run_for(LONG);
    let admin = world.admin();
    let reported = world.call(LONG, async move {
        admin.close(12).await.unwrap();
        while admin
            .view("a4")
            .await
            .unwrap()
            .status
            .last_report
            .unwrap()
            .cycle
            < 12
        {}
    });
    assert!(reported.is_some());
    (0..2).for_each(|it| world.store(it).set_condition(Condition::Well));
    world.run_for(LONG);
    let view = world.replica(THREE[0]).unwrap().peek(|it| it.view("a4"));
    assert_eq!(
        view.unwrap().status.results_owed,
        0,
        "they wait for no gate"
    );
    assert_clean(world);
}

#[test]
fn a_scrub_that_is_restarted_again_and_again_reaches_the_end() {
    let mut world = world(15, 3);
    run_cycles(&mut world, 120);
    let newest = latest_summary(&mut world);
    (["a1", "a2", "a3", "a4", "scheduler-1", "scheduler-2"].iter())
        .for_each(|name| world.kill(name, Loss::Unsynced));
    // A start reads only the packs that have no index yet.
    restart(&mut world, &THREE[..1], Loss::Unsynced);
    world.run_for(LONG);
    damage(&mut world, THREE[0], newest);
    let lives = (1..6).find(|_| {
        restart(&mut world, &THREE[..1], Loss::Unsynced);
        assert!(serves_within(&mut world, THREE[0], LONG));
        world.run_for(Duration::from_secs(303));
        holding(&world, THREE[0], newest) != Holding::Damaged
    });
    assert!(lives > Some(1), "{lives:?}");
}
