//! Backups that meet old, damaged or foreign logs and payloads, and what follows a restore.

use std::time::Duration;

use disk::{Disk, SimulatedDisk};
use flexgate_simulation::{Loss, World};
use jiff::SignedDuration;
use ledger::{SetStanding, Standing};
use protocol::Span;
use protocol::calls::{ForceJoin, ListCycles, With};
use registry::{
    Circumstances, Holding, INDEX_FOLDER, Image, LOG_FILE, PAYLOAD_FOLDER, Packs, copy_state,
    copy_state_in, restore_state,
};
use summary::Digest;

use crate::damage::{is_intact, remove_replica};
use crate::lasting::{any_writes, writes_at};
use crate::members::add_replica;
use crate::payloads::{damage, latest_summary, remove};
use crate::{LONG, REPLICAS, assert_clean, restart, serves_within, world, world_with_keys_apart};

pub fn backup_of(world: &mut World) -> SimulatedDisk {
    world.run_for(Duration::from_secs(2));
    let backup = SimulatedDisk::new(0);
    copy_state(world.disk(REPLICAS[0]), &backup).unwrap();
    backup
}

pub fn restore(world: &mut World, backup: &SimulatedDisk, names: &[&str]) {
    for name in names {
        world.kill(name, Loss::Wipe);
        restore_state(backup, world.disk(name)).unwrap();
    }
    names.iter().for_each(|name| world.start(name));
}

pub fn force_join(world: &mut World, name: &'static str) {
    world.run_for(Duration::from_secs(1));
    let (admin, note) = (world.admin(), "a machine is gone".into());
    let joined = world.call(LONG, async move {
        admin.call_at(name, ForceJoin { note }).await
    });
    joined.unwrap().unwrap();
}

pub fn cycles(world: &mut World) -> Vec<ledger::Ended> {
    let admin = world.admin();
    let cycles = world.call(LONG, async move { admin.cycles(Span::ALL).await });
    cycles.unwrap().unwrap()
}

/// The last entry of the backup's log, as a restore finds it.
fn reach(backup: &SimulatedDisk) -> u64 {
    let restored = restore_state(backup, &SimulatedDisk::new(0));
    restored.unwrap().last_log_index
}

fn spoil(backup: &SimulatedDisk, digest: Digest) {
    let (pack, span) = Packs::read(backup)
        .unwrap()
        .records(backup, digest)
        .remove(0);
    backup.write(&pack, span.end - 3, b"rot").unwrap();
}

fn has(disk: &SimulatedDisk, digest: Digest) -> bool {
    let holding = Packs::read(disk).unwrap().holding(disk, digest);
    matches!(holding, Holding::Intact(_))
}

#[test]
fn a_backup_made_in_steps_restores_a_cluster_that_lost_every_disk() {
    let (mut world, backup) = (world(0, 3), SimulatedDisk::new(0));
    let mut copied = 0;
    for _ in 0..10 {
        world.run_cycle().unwrap();
        world.run_for(Duration::from_secs(2));
        copied = copy_state(world.disk(REPLICAS[0]), &backup)
            .unwrap()
            .payloads_copied;
    }
    assert_eq!(copied, 5, "one schedule and four summaries are new");
    REPLICAS[..3]
        .iter()
        .for_each(|name| world.kill(name, Loss::Wipe));
    restore(&mut world, &backup, &REPLICAS[1..2]);
    REPLICAS[..3].iter().for_each(|name| world.start(name));
    assert_clean(world);
}

#[test]
fn a_backup_that_meets_a_damaged_payload_fails() {
    let (mut world, backup) = (world(13, 3), SimulatedDisk::new(0));
    // Not any payload will do, since a backup leaves out the losing scheduler's upload.
    let digest = latest_summary(&mut world);
    damage(&mut world, REPLICAS[0], digest);
    let error = copy_state(world.disk(REPLICAS[0]), &backup).unwrap_err();
    assert!(error.to_string().contains(&digest.to_string()));
    assert!(backup.list("").unwrap().is_empty(), "it has no log");
}

#[test]
fn a_disk_from_before_a_restore_never_undoes_what_came_after() {
    let mut world = world(50, 3);
    let backup = backup_of(&mut world);
    // Each start raises the term. The second restore meets a disk from after the first.
    for _ in 0..2 {
        for name in REPLICAS[..3].iter().cycle().take(9) {
            restart(&mut world, &[name], Loss::Unsynced);
            assert!(serves_within(&mut world, name, LONG));
        }
        world.back_up(REPLICAS[2]);
        restore(&mut world, &backup, &REPLICAS[..3]);
        restart(&mut world, &["a1", "a2", "a3", "a4"], Loss::Wipe);
        (0..2).for_each(|_| world.run_cycle().unwrap());
        let published = cycles(&mut world);
        world.kill(REPLICAS[2], Loss::Rollback);
        restart(&mut world, &REPLICAS[..3], Loss::Unsynced);
        assert_eq!(cycles(&mut world), published);
    }
}

#[test]
fn a_replica_that_runs_on_through_a_restore_never_serves_the_abandoned_history() {
    for (seed, anew) in (58..66).zip([1, 1, 6].into_iter().cycle()) {
        let mut world = world(seed, 3);
        let backup = backup_of(&mut world);
        (0..3).for_each(|_| world.run_cycle().unwrap());
        let survivor = REPLICAS[2];
        world.set_cut(survivor, true);
        world.doom(survivor);
        restore(&mut world, &backup, &REPLICAS[..2]);
        force_join(&mut world, REPLICAS[0]);
        restart(&mut world, &["a1", "a2", "a3", "a4"], Loss::Wipe);
        (0..anew).for_each(|_| world.run_cycle().unwrap());
        let published = cycles(&mut world);

        // At first it can call the new leader, but hears no heartbeat.
        world.set_cut(survivor, false);
        (REPLICAS[..2].iter()).for_each(|name| world.block_calls(name, survivor));
        let mut answers = 0;
        for round in 0..300 {
            if round == 100 * (seed % 2) {
                world.mend_links();
            }
            world.start(survivor);
            let (admin, span, schedule_id) = (world.admin(), Span::ALL, None);
            let list = async move {
                admin
                    .call_at(survivor, ListCycles { span, schedule_id })
                    .await
            };
            if let Some(Ok(found)) = world.call(Duration::from_millis(50), list) {
                assert_eq!(found.items, published, "seed {seed}");
                answers += 1;
            }
            world.run_for(Duration::from_millis(20));
        }
        assert!(answers > 0, "seed {seed}");
    }
}

#[test]
fn a_restore_that_was_made_ahead_of_need_outranks_a_later_override() {
    let mut world = world(61, 3);
    let backup = backup_of(&mut world);
    world.run_for(LONG);
    world.kill(REPLICAS[2], Loss::Unsynced);
    restart(&mut world, &REPLICAS[..2], Loss::Unsynced);
    force_join(&mut world, REPLICAS[0]);
    world.back_up(REPLICAS[0]);
    world.run_for(LONG);

    for name in &REPLICAS[..3] {
        world.kill(name, Loss::Wipe);
        restore_state(&backup, world.disk(name)).unwrap();
    }
    REPLICAS[..3].iter().for_each(|name| world.start(name));
    restart(&mut world, &["a1", "a2", "a3", "a4"], Loss::Wipe);
    world.run_cycle().unwrap();
    let published = cycles(&mut world);
    world.kill(REPLICAS[0], Loss::Rollback);
    restart(&mut world, &REPLICAS[..3], Loss::Unsynced);
    assert_eq!(cycles(&mut world), published);
}

/// One clock is fast when an era begins, or all are if the keys outlive the disks. It is then set right.
#[test]
fn an_era_from_a_fast_clock_never_undoes_a_later_restore() {
    let eras: [fn(&mut World, &SimulatedDisk); 2] = [
        |world, _| {
            world.kill(REPLICAS[2], Loss::Unsynced);
            restart(world, &REPLICAS[..2], Loss::Unsynced);
            force_join(world, REPLICAS[0]);
        },
        |world, backup| restore(world, backup, &REPLICAS[..3]),
    ];
    for (begin_era, fast) in eras
        .iter()
        .flat_map(|it| [(it, 0..1), (it, 1..2), (it, 0..3)])
    {
        let mut world = world(64, 3);
        if fast.len() == 3 {
            world.keep_keys_apart();
        }
        let backup = backup_of(&mut world);
        let hour = SignedDuration::from_hours(1);
        (REPLICAS[fast].iter()).for_each(|name| world.set_skew(name, hour));
        begin_era(&mut world, &backup);
        assert!(serves_within(&mut world, REPLICAS[0], LONG));
        (REPLICAS.iter().take(3)).for_each(|name| world.set_skew(name, SignedDuration::ZERO));
        world.run_for(LONG);
        world.back_up(REPLICAS[0]);

        restore(&mut world, &backup, &REPLICAS[..3]);
        restart(&mut world, &["a1", "a2", "a3", "a4"], Loss::Wipe);
        world.run_cycle().unwrap();
        let published = cycles(&mut world);
        world.kill(REPLICAS[0], Loss::Rollback);
        restart(&mut world, &REPLICAS[..3], Loss::Unsynced);
        assert_eq!(cycles(&mut world), published);
    }
}

#[test]
fn a_backup_never_goes_back_nor_to_another_history() {
    let mut world = world(51, 3);
    let older = backup_of(&mut world);
    world.set_cut(REPLICAS[2], true);
    world.run_cycle().unwrap();
    let backup = backup_of(&mut world);
    let reached = reach(&backup);
    let refusal = |source: &SimulatedDisk| copy_state(source, &backup).unwrap_err().to_string();
    assert!(refusal(world.disk(REPLICAS[2])).contains("older than the backup's"));

    world.set_cut(REPLICAS[2], false);
    restore(&mut world, &older, &REPLICAS[..3]);
    restart(&mut world, &["a1", "a2", "a3", "a4"], Loss::Wipe);
    (0..3).for_each(|_| world.run_cycle().unwrap());
    world.run_for(Duration::from_secs(2));
    assert!(refusal(world.disk(REPLICAS[0])).contains("doesn't continue"));
    assert_eq!(reach(&backup), reached);
    // It might be a rehearsal, and the live cluster still running.
    let (reached, unasked) = (reach(&older), copy_state(world.disk(REPLICAS[0]), &older));
    assert!(unasked.unwrap_err().to_string().contains("--after-restore"));
    assert_eq!(reach(&older), reached);
    let known = Circumstances {
        is_after_restore: true,
        ..Circumstances::default()
    };
    copy_state_in(world.disk(REPLICAS[0]), &older, &known).unwrap();
    copy_state(world.disk(REPLICAS[0]), &older).unwrap();

    let swapped = copy_state(&backup, world.disk(REPLICAS[0])).unwrap_err();
    assert!(swapped.to_string().contains("not a backup"));
}

#[test]
fn a_backup_outlasts_a_rollback_of_every_disk() {
    for seed in 65..69 {
        let mut world = world(seed, 3);
        world.run_for(Duration::from_secs(2));
        REPLICAS[..3].iter().for_each(|name| world.back_up(name));
        world.run_cycle().unwrap();
        let backup = backup_of(&mut world);
        let reached = reach(&backup);
        restart(&mut world, &REPLICAS[..3], Loss::Rollback);
        for _ in 0..4 {
            restart(&mut world, &REPLICAS[..3], Loss::Unsynced);
            assert!(serves_within(&mut world, REPLICAS[0], LONG));
        }
        let refusal = copy_state(world.disk(REPLICAS[0]), &backup).unwrap_err();
        assert!(
            refusal.to_string().contains("doesn't continue"),
            "{refusal}"
        );
        assert_eq!(reach(&backup), reached);
    }
}

fn hold(note: &str) -> SetStanding {
    SetStanding {
        area: "a4".into(),
        standing: Standing::Held,
        note: note.into(),
    }
}

/// Backs up a leader whose last entry is never committed. Returns when the others have overwritten it.
fn backup_of_a_cut_leader(world: &mut World) -> SimulatedDisk {
    world.run_for(Duration::from_secs(2));
    let leader = world.leader().unwrap();
    let others = Vec::from_iter(REPLICAS[..3].iter().copied().filter(|it| *it != leader));
    for other in &others {
        world.block_calls(&leader, other);
        world.block_calls(other, &leader);
    }
    let (admin, address) = (world.admin(), leader.clone());
    let hold = With(hold("never committed"), Some(u64::MAX));
    let held = async move { admin.call_at(&address, hold).await };
    world.call(Duration::from_millis(400), held);
    let backup = SimulatedDisk::new(0);
    copy_state(world.disk(&leader), &backup).unwrap();
    assert!(any_writes(world, &others, LONG));
    world.mend_links();
    world.run_for(LONG);
    backup
}

#[test]
fn backups_go_on_after_one_of_a_leader_that_was_cut_off() {
    for name in &REPLICAS[..3] {
        let mut world = world(69, 3);
        let backup = backup_of_a_cut_leader(&mut world);
        let reached = reach(&backup);
        copy_state(world.disk(name), &backup).unwrap();

        let mut files = backup.list("").unwrap().into_iter();
        let kept = files.find(|it| it.starts_with("overwritten-")).unwrap();
        backup.rename(&kept, "backup-v9-1.log").unwrap();
        backup.remove("backup-v9-2.log").unwrap();
        assert_eq!(reach(&backup), reached);
    }
}

#[test]
fn backups_go_on_after_a_cut_and_a_restart() {
    for name in &REPLICAS[..3] {
        let mut world = world(69, 3);
        let backup = backup_of_a_cut_leader(&mut world);
        restart(&mut world, &REPLICAS[..3], Loss::Unsynced);
        assert!(serves_within(&mut world, name, LONG));
        copy_state(world.disk(name), &backup).unwrap();
    }
}

#[test]
fn backups_go_on_after_a_cut_and_an_override() {
    let mut world = world(69, 3);
    let backup = backup_of_a_cut_leader(&mut world);
    world.kill(REPLICAS[2], Loss::Unsynced);
    restart(&mut world, &REPLICAS[..2], Loss::Unsynced);
    force_join(&mut world, REPLICAS[0]);
    world.run_for(LONG);
    copy_state(world.disk(REPLICAS[0]), &backup).unwrap();
    let files = backup.list("").unwrap();
    assert!(files.iter().any(|it| it.starts_with("overwritten-")));
}

/// The backup is of 1, 2 and 3. The cluster is now of 2 to 6, and 1 runs on an empty disk.
#[test]
fn two_of_five_that_are_restored_from_before_a_growth_form_no_cluster_of_their_own() {
    let mut world = world_with_keys_apart(70, 3);
    let backup = backup_of(&mut world);
    (4..=6).for_each(|id| add_replica(&mut world, id).unwrap());
    remove_replica(&mut world, 1).unwrap();
    world.run_cycle().unwrap();
    let published = cycles(&mut world);
    let later = [REPLICAS[3], REPLICAS[4], "registry-6"];
    later.iter().for_each(|name| world.set_cut(name, true));
    world.kill(REPLICAS[0], Loss::Wipe);
    restore(&mut world, &backup, &REPLICAS[1..3]);
    world.start(REPLICAS[0]);
    assert!(!serves_within(&mut world, REPLICAS[1], LONG));
    world.mend_links();
    assert!(serves_within(&mut world, REPLICAS[1], LONG));
    assert_eq!(cycles(&mut world), published);
}

#[test]
fn a_backup_outlasts_a_rollback_of_every_disk_though_the_replicas_history_is_damaged() {
    let mut world = world(66, 3);
    (0..18).for_each(|_| world.run_cycle().unwrap());
    world.run_for(Duration::from_secs(2));
    REPLICAS[..3].iter().for_each(|name| world.back_up(name));
    world.run_cycle().unwrap();
    let backup = backup_of(&mut world);
    restart(&mut world, &REPLICAS[..3], Loss::Rollback);
    assert!(serves_within(&mut world, REPLICAS[0], LONG));
    let state = world.disk(REPLICAS[0]).synced();
    for pack in state.list(PAYLOAD_FOLDER).unwrap() {
        let path = format!("{PAYLOAD_FOLDER}/{pack}");
        state.erase(&path, 0..u64::MAX).unwrap();
    }
    let refusal = copy_state(&state, &backup).unwrap_err().to_string();
    assert!(refusal.contains("doesn't continue"), "{refusal}");
}

#[test]
fn a_backup_outlasts_a_rollback_of_every_disk_though_old_pages_are_lost_for_good() {
    let mut world = world(66, 3);
    (0..18).for_each(|_| world.run_cycle().unwrap());
    let image = Image::load_from(&backup_of(&mut world), "backup-v9-1.log").unwrap();
    let archive = image.replay().unwrap().state.archive;
    let (pages, _) = archive.top(ledger::Shelf::Events, |_| false).contents();
    (REPLICAS[..3].iter()).for_each(|name| remove(&mut world, name, pages[0]));
    for name in &REPLICAS[..3] {
        world.kill(name, Loss::Unsynced);
        // Or else only the daily pass would find the loss.
        world.disk(name).remove("whole-pages").unwrap();
    }
    REPLICAS[..3].iter().for_each(|name| world.start(name));
    world.run_for(LONG);
    REPLICAS[..3].iter().for_each(|name| world.back_up(name));
    world.run_cycle().unwrap();
    let backup = backup_of(&mut world);
    assert!(!has(&backup, pages[0]));

    restart(&mut world, &REPLICAS[..3], Loss::Rollback);
    // The page counts as missing for good, so it must lack just that.
    let health = |world: &World| {
        let it = world.health(REPLICAS[0])?;
        Some((it.serving, it.payloads_missing, it.payloads_lost))
    };
    let is_well = |world: &World| (health(world)? == (true, 1, 1)).then_some(());
    world.run_until(LONG, is_well).unwrap();
    world.run_for(LONG);
    assert_eq!(health(&world), Some((true, 1, 1)));
    let refusal = copy_state(world.disk(REPLICAS[0]), &backup)
        .unwrap_err()
        .to_string();
    assert!(refusal.contains("doesn't continue"), "{refusal}");
}

#[test]
fn a_backup_outlasts_a_rollback_of_every_disk_by_one_write() {
    for name in &REPLICAS[..3] {
        let (mut world, backup) = (world(67, 3), SimulatedDisk::new(0));
        world.run_for(LONG);
        REPLICAS[..3].iter().for_each(|name| world.back_up(name));
        let (admin, hold) = (world.admin(), hold("acknowledged"));
        let held = world.call(LONG, async move { admin.call(hold).await });
        held.unwrap().unwrap();
        world.run_for(Duration::from_millis(200));
        copy_state(world.disk(name), &backup).unwrap();
        restart(&mut world, &REPLICAS[..3], Loss::Rollback);
        assert!(serves_within(&mut world, name, LONG));
        let refusal = copy_state(world.disk(name), &backup).unwrap_err();
        assert!(
            refusal.to_string().contains("doesn't continue"),
            "{refusal}"
        );
    }
}

#[test]
fn a_replica_that_ran_on_through_a_restore_stops_no_restored_one() {
    let mut world = world(58, 3);
    let backup = backup_of(&mut world);
    world.set_cut(REPLICAS[2], true);
    world.doom(REPLICAS[2]);
    restore(&mut world, &backup, &REPLICAS[..2]);
    force_join(&mut world, REPLICAS[0]);
    world.set_cut(REPLICAS[2], false);
    let has_stopped = |world: &World| {
        let is_up = |name| world.replica(name).is_some_and(|it| it.has_joined());
        (!is_up(REPLICAS[0]) || !is_up(REPLICAS[1])).then_some(())
    };
    assert_eq!(world.run_until(LONG, has_stopped), None);
    world.start(REPLICAS[2]);
    assert_eq!(world.run_until(LONG, has_stopped), None);
    assert!(serves_within(&mut world, REPLICAS[2], LONG));
}

#[test]
fn a_replica_that_was_restored_and_overridden_in_vain_stops_no_live_one() {
    let mut world = world(59, 3);
    let backup = backup_of(&mut world);
    let lone = REPLICAS[2];
    REPLICAS[..2].iter().for_each(|live| {
        world.cut_link(live, lone);
        world.cut_link(lone, live);
    });
    restore(&mut world, &backup, &[lone]);
    world.run_for(Duration::from_secs(1));
    let (admin, note) = (world.admin(), "its site is cut off".into());
    world.call(LONG, async move {
        admin.call_at(lone, ForceJoin { note }).await
    });
    assert!(world.replica(lone).unwrap().has_joined());
    world.run_cycle().unwrap();
    let published = cycles(&mut world);

    world.mend_links();
    let has_stopped = |world: &World| {
        let is_up = |name| world.replica(name).is_some_and(|it| it.has_joined());
        (!is_up(REPLICAS[0]) || !is_up(REPLICAS[1])).then_some(())
    };
    assert_eq!(world.run_until(LONG, has_stopped), None);
    assert!(serves_within(&mut world, lone, LONG));
    assert_eq!(cycles(&mut world), published);
}

#[test]
fn a_backup_takes_no_other_exchange_of_the_same_era() {
    for cycles in [0, 8] {
        let (mut live, mut test_cluster) = (world(62, 3), World::new(63, 3));
        (0..cycles).for_each(|_| live.run_cycle().unwrap());
        let backup = backup_of(&mut live);
        test_cluster.run_for(Duration::from_millis(500));
        test_cluster.begin().unwrap();
        for _ in 0..4 {
            restart(&mut test_cluster, &REPLICAS[..3], Loss::Unsynced);
            assert!(serves_within(&mut test_cluster, REPLICAS[0], LONG));
        }
        let refusal = copy_state(test_cluster.disk(REPLICAS[0]), &backup).unwrap_err();
        assert!(
            refusal.to_string().contains("doesn't continue"),
            "{refusal}"
        );
    }
}

#[test]
fn a_damaged_log_is_not_backed_up() {
    let mut world = world(52, 3);
    // After the title and the image, each record is an append or a ballot. Only one that others
    // follow can be told from a write that was cut short.
    let third_of_four = |world: &World| {
        let log = world.disk(REPLICAS[0]).synced().read(LOG_FILE).ok()??;
        let skip = |at: usize| {
            let length = u32::from_le_bytes(log.get(at..at + 4)?.try_into().ok()?);
            (length > 0).then_some(at + 20 + length as usize)
        };
        skip(skip(0)?).filter(|&third| skip(third).and_then(skip).is_some())
    };
    let third = loop {
        if let Some(third) = third_of_four(&world) {
            break third;
        }
        assert!(writes_at(&mut world, REPLICAS[0], LONG));
    };
    let disk = &world.disk(REPLICAS[0]).synced();
    disk.write(LOG_FILE, third as u64 + 8, b"rot").unwrap();
    let error = copy_state(disk, &SimulatedDisk::new(0)).unwrap_err();
    assert!(error.to_string().contains("log is damaged"), "{error}");
}

#[test]
fn a_later_backup_mends_the_folder_and_a_restore_saves_all_that_is_sound() {
    let mut world = world(53, 3);
    let first = latest_summary(&mut world);
    (0..24).for_each(|_| world.run_cycle().unwrap());
    let last = latest_summary(&mut world);
    let backup = backup_of(&mut world);
    spoil(&backup, first);
    let mended = copy_state(world.disk(REPLICAS[0]), &backup).unwrap();
    assert!(mended.payloads_copied == 1 && has(&backup, first));

    spoil(&backup, last);
    backup.corrupt("backup-").unwrap();
    for index in backup.list(INDEX_FOLDER).unwrap() {
        let path = format!("{INDEX_FOLDER}/{index}");
        backup.erase(&path, 512..u64::MAX).unwrap();
    }
    let state = SimulatedDisk::new(0);
    let restored = restore_state(&backup, &state).unwrap();
    assert!(restored.lost == [last] && has(&state, first));
    assert_eq!(restored.last_log_index, mended.last_log_index);
}

#[test]
fn a_restore_and_later_backups_save_the_payloads_that_a_lost_page_named() {
    let mut world = world(53, 3);
    let first = latest_summary(&mut world);
    (0..24).for_each(|_| world.run_cycle().unwrap());
    let backup = backup_of(&mut world);
    let image = Image::load_from(&backup, "backup-v9-1.log").unwrap();
    let pages = Vec::from_iter(image.replay().unwrap().state.held().pages);
    spoil(&backup, pages[0]);
    restore(&mut world, &backup, &REPLICAS[..3]);
    world.run_for(LONG);
    assert!(is_intact(&world, REPLICAS[0], first));
    assert!(has(&backup_of(&mut world), first));
}

#[test]
fn a_restore_trusts_nothing_that_is_left_in_the_folder() {
    let mut world = world(54, 3);
    let digest = latest_summary(&mut world);
    restart(&mut world, &REPLICAS[..1], Loss::Unsynced);
    let backup = backup_of(&mut world);
    world.kill(REPLICAS[0], Loss::Unsynced);
    damage(&mut world, REPLICAS[0], digest);
    let state = world.disk(REPLICAS[0]);
    restore_state(&backup, state).unwrap_err();
    state.remove(LOG_FILE).unwrap();
    restore_state(&backup, state).unwrap();
    assert!(is_intact(&world, REPLICAS[0], digest));
}

#[test]
fn a_disk_that_is_rolled_back_to_a_restore_loses_nothing_of_what_came_after() {
    let mut world = world(57, 3);
    let backup = backup_of(&mut world);
    restore(&mut world, &backup, &REPLICAS[..3]);
    world.back_up(REPLICAS[0]);
    world.kill(REPLICAS[2], Loss::Unsynced);
    force_join(&mut world, REPLICAS[0]);
    restart(&mut world, &["a1", "a2", "a3", "a4"], Loss::Wipe);
    world.run_cycle().unwrap();
    let published = cycles(&mut world);

    world.kill(REPLICAS[1], Loss::Unsynced);
    restart(&mut world, &REPLICAS[..1], Loss::Rollback);
    world.start(REPLICAS[2]);
    assert!(!serves_within(&mut world, REPLICAS[0], 4 * LONG));
    world.start(REPLICAS[1]);
    assert_eq!(cycles(&mut world), published);
}

#[test]
fn one_override_starts_a_restored_cluster_whose_backup_names_a_replaced_replica() {
    let mut world = world(55, 5);
    let backup = backup_of(&mut world);
    world.kill(REPLICAS[4], Loss::Wipe);
    remove_replica(&mut world, 5).unwrap();
    add_replica(&mut world, 6).unwrap();
    let present = [&REPLICAS[..4], &["registry-6"]].concat();
    restore(&mut world, &backup, &present);
    assert!(!serves_within(&mut world, REPLICAS[0], 4 * LONG));
    force_join(&mut world, REPLICAS[0]);
    assert!(serves_within(&mut world, REPLICAS[3], LONG));
    remove_replica(&mut world, 5).unwrap();
    add_replica(&mut world, 6).unwrap();
    assert!(serves_within(&mut world, "registry-6", LONG));
}

#[test]
fn a_restored_majority_does_not_wait_for_what_the_backup_has_lost() {
    let mut world = world(57, 5);
    let digest = latest_summary(&mut world);
    let backup = backup_of(&mut world);
    spoil(&backup, digest);
    (REPLICAS[3..5].iter()).for_each(|name| world.kill(name, Loss::Wipe));
    restore(&mut world, &backup, &REPLICAS[..3]);
    force_join(&mut world, REPLICAS[0]);
    world.run_for(2 * LONG);
    let health = world.health(REPLICAS[1]).unwrap();
    assert_eq!((health.serving, health.payloads_lost), (true, 1));
}

#[test]
fn a_payload_that_is_lost_for_good_ends_no_backups() {
    let mut world = world(56, 3);
    let digest = latest_summary(&mut world);
    (REPLICAS[..3].iter()).for_each(|name| remove(&mut world, name, digest));
    restart(&mut world, &REPLICAS[..3], Loss::Unsynced);
    world.run_for(LONG);
    let backup = copy_state(world.disk(REPLICAS[0]), &SimulatedDisk::new(0));
    assert_eq!(backup.unwrap().lost, [digest]);
}
