//! No marker, receipt or failed search may stand for another copy.

use std::collections::BTreeMap;

use protocol::Span;
use registry::restore_state;

use super::*;

type Objects = BTreeMap<String, Bytes>;

const CLIENTS: [&str; 6] = ["a1", "a2", "a3", "a4", "scheduler-1", "scheduler-2"];

/// With many moves, and no audit due for a year. Also gives a summary that only the stores have.
fn unaudited(seed: u64) -> (World, Digest) {
    let mut world = World::new(seed, 3);
    world.use_stores();
    for name in THREE {
        world.retention(name).as_mut().unwrap().audit_every = Duration::from_hours(9000);
    }
    let mut world = begun(world);
    let old = latest_summary(&mut world);
    (0..4).for_each(|_| age(&mut world, 5));
    (world, old)
}

/// Waits until no alarm has told the administrator to keep a store for a while.
fn await_leave_to_remove_a_store(world: &mut World) {
    let mut calm_since = world.now();
    let calm = world.run_until(10 * LONG, |it| {
        let said = alarms(it);
        if said.contains("is unwell") || said.contains("yet to be checked") {
            calm_since = it.now();
        }
        (it.now() - calm_since > Duration::from_secs(12)).then_some(())
    });
    assert!(calm.is_some(), "{}", alarms(world));
}

fn count_lacking(store: &SimulatedStore, sound: &Objects) -> usize {
    let objects = sound.iter().filter(|it| !it.0.starts_with("whole/"));
    (objects.filter(|it| store.objects().get(it.0) != Some(it.1))).count()
}

#[test]
fn a_store_that_lost_its_newest_marker_and_older_objects_is_read_whole() {
    let (mut world, _) = unaudited(20);
    let sound = world.store(1).objects().clone();
    let newest = format!("whole/{}", world.horizon().unwrap().moves.last().unwrap());
    let mut is_kept = [true, false].into_iter().cycle();
    (world.harm_store(1).objects())
        .retain(|key, _| *key != newest && (key.starts_with("whole/") || is_kept.next().unwrap()));
    await_leave_to_remove_a_store(&mut world);
    assert_eq!(count_lacking(world.store(1), &sound), 0);
}

#[test]
fn a_store_that_is_damaged_at_any_step_of_its_filling_is_whole_when_the_alarms_end() {
    (1..12).into_par_iter().for_each(|twelfths| {
        let (mut world, _) = unaudited(21);
        let sound = std::mem::take(&mut *world.harm_store(1).objects());
        let is_partly_filled = |it: &World| {
            (it.store(1).objects().len() >= (sound.len() - 1) * twelfths / 12).then_some(())
        };
        world.run_until(2 * LONG, is_partly_filled).unwrap();
        let keeps_markers = twelfths % 2 == 0;
        (world.store(1).objects()).retain(|key, _| keeps_markers && key.starts_with("whole/"));
        await_leave_to_remove_a_store(&mut world);
        assert_eq!(count_lacking(world.store(1), &sound), 0, "at {twelfths}");
        world.store(0).set_condition(Condition::Down);
        assert_clean(world);
    });
}

#[test]
fn an_object_that_a_read_finds_in_no_store_raises_the_alarm() {
    let (mut world, old) = unaudited(22);
    for store in 0..2 {
        (world.harm_store(store).objects()).retain(|key, _| !key.starts_with("bundles/"));
    }
    fetch(&mut world, old).unwrap_err();
    assert_alarm(&mut world, "no store has a sound copy");
}

#[test]
fn a_replica_that_returns_with_the_last_copy_mends_the_stores_before_it_clears() {
    let (mut world, _) = unaudited(23);
    let summary = latest_summary(&mut world);
    // It has every page of these moves, and has cleared none.
    let retention = world.retention(THREE[2]).take();
    restart(&mut world, &THREE[2..], Loss::Unsynced);
    let earlier = world.store(0).objects().clone();
    age(&mut world, 6);
    world.kill(THREE[2], Loss::Unsynced);
    let sound = world.store(0).objects().clone();
    for store in 0..2 {
        (world.harm_store(store).objects())
            .retain(|key, _| earlier.contains_key(key) || !key.starts_with("bundles/"));
    }
    fetch(&mut world, summary).unwrap_err();
    *world.retention(THREE[2]) = retention;
    world.start(THREE[2]);
    world.run_for(2 * LONG);
    fetch(&mut world, summary).unwrap();
    assert!((0..2).all(|it| count_lacking(world.store(it), &sound) == 0));
    assert!(!holds(&world, THREE[2], summary));
}

#[test]
fn a_lost_move_hides_no_earlier_one() {
    let (mut world, old) = unaudited(24);
    let earlier = world.store(0).objects().clone();
    let later = latest_summary(&mut world);
    age(&mut world, 6);
    (0..2).for_each(|it| world.harm_store(it).objects().clone_from(&earlier));
    restart(&mut world, THREE, Loss::Unsynced);
    assert!(THREE.iter().all(|it| serves_within(&mut world, it, LONG)));
    fetch(&mut world, old).unwrap();
    let lost = fetch(&mut world, later);
    assert!(matches!(lost, Err(Error::Unavailable(_))), "{lost:?}");
}

#[test]
fn the_audit_goes_round_in_time_while_moves_keep_coming() {
    const ROUND: Duration = Duration::from_secs(60);
    let mut world = World::new(25, 3);
    world.use_stores();
    (THREE.iter()).for_each(|it| world.retention(it).as_mut().unwrap().audit_every = ROUND);
    let mut world = begun(world);
    let (mut began, mut next) = (world.now(), 0);
    for _ in 0..60 {
        run_cycles(&mut world, 1);
        world.run_for(Duration::from_secs(2));
        let now = world.horizon().unwrap().audit.next;
        if now < std::mem::replace(&mut next, now) {
            began = world.now();
        }
        assert!(world.now() - began < ROUND * 11 / 10);
    }
}

#[test]
fn the_last_schedule_and_its_inputs_need_no_store() {
    let mut world = world_with_stores(26);
    let case = deliver(&mut world, "last month's case");
    age(&mut world, 10);
    (CLIENTS[4..].iter()).for_each(|name| world.kill(name, Loss::Unsynced));
    deliver(&mut world, "this month's case");
    (0..2).for_each(|it| world.store(it).set_condition(Condition::Down));
    let admin = world.admin();
    let inputs = world.call(LONG, async move { admin.inputs_at(1).await });
    assert!(inputs.unwrap().unwrap().digests().any(|it| it.1 == case));
    fetch(&mut world, case).unwrap();

    (0..2).for_each(|it| world.store(it).set_condition(Condition::Well));
    let admin = world.admin();
    let published = world.call(LONG, async move {
        let open = admin.overview().await.unwrap().cycle.number;
        for cycle in open..open + 6 {
            admin.close(cycle).await.unwrap();
            admin
                .call(ledger::Skip {
                    cycle,
                    advance: 1,
                    cause: "a late solve".into(),
                })
                .await
                .unwrap();
        }
        open - 1
    });
    age(&mut world, 0);
    (0..2).for_each(|it| world.store(it).set_condition(Condition::Down));
    for name in THREE {
        restart(&mut world, &[name], Loss::Wipe);
        assert!(serves_within(&mut world, name, LONG));
        world.run_for(LONG);
    }
    let (admin, published) = (world.admin(), published.unwrap());
    let read = world.call(LONG, async move {
        for cycle in published..published + 6 {
            assert_eq!(admin.cycles(Span::cycles(cycle, cycle)).await?.len(), 1);
        }
        admin.schedule(published).await
    });
    read.unwrap().unwrap();
}

#[test]
fn a_backup_outlasts_a_rollback_of_every_disk_though_the_horizon_has_passed_it() {
    (27..31).into_par_iter().for_each(|seed| {
        let (mut world, _) = aged(seed);
        THREE.iter().for_each(|name| world.back_up(name));
        run_cycles(&mut world, 2);
        let (only_there, backup) = (latest_summary(&mut world), backup_of(&mut world));
        restart(&mut world, THREE, Loss::Rollback);
        restart(&mut world, &CLIENTS, Loss::Wipe);
        (0..3).for_each(|_| age(&mut world, 6));
        let refusal = back_up(&world, &backup).unwrap_err();
        assert!(refusal.contains("doesn't continue"), "{refusal}");

        // With no store to ask it can't tell, and keeps both.
        copy_state(world.disk(THREE[0]), &backup).unwrap();
        let files = backup.list("").unwrap();
        assert!(files.iter().any(|it| it.starts_with("overwritten-")));
        assert!(Packs::list(&backup).unwrap().contains(&only_there));
    });
}

#[test]
fn a_backup_keeps_what_the_stores_have_lost_until_they_have_it_again() {
    let (mut world, _) = unaudited(31);
    let (summary, backup) = (latest_summary(&mut world), backup_of(&mut world));
    age(&mut world, 6);
    let sound = world.store(0).objects().clone();
    let has_summary = |bundle: &Bytes| bundle.windows(32).any(|it| it == summary.0);
    (world.harm_store(1).objects())
        .retain(|key, it| !(key.starts_with("bundles/") && has_summary(it)));
    back_up(&world, &backup).unwrap();
    assert!(Packs::list(&backup).unwrap().contains(&summary));
    world.store(1).objects().extend(sound);
    back_up(&world, &backup).unwrap();
    assert!(!Packs::list(&backup).unwrap().contains(&summary));
}

#[test]
fn a_backup_keeps_its_log_until_the_stores_have_given_back_all_that_has_moved_since() {
    let (mut world, _) = unaudited(32);
    let backup = backup_of(&mut world);
    age(&mut world, 6);
    let (sound, logs) = (world.store(0).objects().clone(), logs_in(&backup));
    for store in 0..2 {
        (world.harm_store(store).objects()).retain(|key, _| !key.starts_with("bundles/"));
    }
    let refusal = back_up(&world, &backup).unwrap_err();
    assert!(refusal.contains("may have the last copy"), "{refusal}");
    assert!(logs_in(&backup) == logs);

    // With no store to ask it keeps both logs, for as long as the loss lasts.
    copy_state(world.disk(THREE[0]), &backup).unwrap();
    back_up(&world, &backup).unwrap();
    assert_eq!(logs_in(&backup).len(), logs.len() + 1);
    (0..2).for_each(|it| world.store(it).objects().extend(sound.clone()));
    let before = count(&backup);
    back_up(&world, &backup).unwrap();
    assert_eq!(logs_in(&backup).len(), logs.len());
    assert!(count(&backup) < before);
}

#[test]
fn a_store_that_is_listed_again_is_read_whole_whatever_its_markers_say() {
    let (mut world, _) = unaudited(33);
    let list = |world: &mut World, count: usize| {
        for name in THREE {
            world.retention(name).as_mut().unwrap().stores = world.stores()[..count].to_vec();
            restart(world, &[name], Loss::Unsynced);
            world.run_for(LONG);
        }
    };
    list(&mut world, 1);
    let sound = world.store(0).objects().clone();
    world.harm_store(1).objects().clone_from(&sound);
    (world.store(1).objects()).retain(|key, _| !key.starts_with("bundles/"));
    list(&mut world, 2);
    await_leave_to_remove_a_store(&mut world);
    assert_eq!(count_lacking(world.store(1), &sound), 0);
}

fn logs_in(backup: &SimulatedDisk) -> Vec<Option<Vec<u8>>> {
    let names = backup.list("").unwrap().into_iter();
    let logs = names.filter(|it| it.ends_with(".log"));
    logs.map(|it| backup.read(&it).unwrap()).collect()
}

/// Returns whether it was made. Time stands still meanwhile, so a payload that is on its way can't arrive.
fn back_up_unless_a_payload_is_on_its_way(world: &mut World, backup: &SimulatedDisk) -> bool {
    let (logs, made) = (logs_in(backup), back_up(world, backup));
    let restored = restore_state(backup, &SimulatedDisk::new(0)).unwrap();
    assert_eq!(restored.lost, []);
    match &made {
        Ok(made) => assert_eq!(restored.last_log_index, made.last_log_index),
        Err(refusal) => {
            let (named, _) = refusal.split_once(" is missing or damaged").expect(refusal);
            let digest = named.strip_prefix("payload ").unwrap().parse().unwrap();
            assert!(logs_in(backup) == logs);
            let came = world.run_until(LONG, |it| holds(it, THREE[0], digest).then_some(()));
            assert!(came.is_some(), "{refusal}");
        }
    }
    made.is_ok()
}

#[test]
fn stores_go_back_during_moves_and_backups_and_are_replaced_whenever_the_alarms_allow() {
    let made_during_moves = (0..4_usize).into_par_iter().map(|seed| {
        let (mut world, old) = unaudited(40 + seed as u64);
        let (backup, mut made) = (backup_of(&mut world), 0);
        for round in 0..3_usize {
            let (harmed, other) = (round % 2, 1 - round % 2);
            let before = world.store(harmed).objects().clone();
            world.store(harmed).set_condition(Condition::Hung);
            run_cycles(&mut world, 1);
            world.store(harmed).set_condition(Condition::Well);
            // A move writes a bundle, a node of the index, a manifest and a marker, at least.
            let written = before.len() + 1 + (seed + round) % 4;
            let is_due = |it: &World| (it.store(harmed).objects().len() >= written).then_some(());
            world.run_until(10 * LONG, is_due).unwrap();
            *world.harm_store(harmed).objects() = before;
            made += usize::from(back_up_unless_a_payload_is_on_its_way(&mut world, &backup));
            await_leave_to_remove_a_store(&mut world);
            world.harm_store(other).objects().clear();
            assert!(back_up_unless_a_payload_is_on_its_way(&mut world, &backup));
            await_leave_to_remove_a_store(&mut world);
            age(&mut world, 1);
        }
        fetch(&mut world, old).unwrap();
        assert_clean(world);
        made
    });
    assert!(made_during_moves.sum::<usize>() >= 6, "most were refused");
}
