//! Disks that tear, rot, lie, fill up or vanish, and what their replicas then claim.

use std::time::Duration;

use bytes::Bytes;
use disk::Disk;
use flexgate_simulation::{Loss, World};
use protocol::Error;
use protocol::calls::RemoveReplica;
use registry::{Holding, LOG_FILE, Missing, PAYLOAD_FOLDER, Packs};
use summary::Digest;

use crate::payloads::{damage, edit, holding, latest_summary};
use crate::{LONG, REPLICAS, assert_clean, restart, serves_within, world};

const SECOND: Duration = Duration::from_secs(1);

/// A cluster of three whose first summary is beneath a page that every replica has found whole.
fn old_world(seed: u64) -> (World, Digest) {
    let mut world = world(seed, 3);
    let first = latest_summary(&mut world);
    (0..24).for_each(|_| world.run_cycle().unwrap());
    world.run_for(2 * SECOND);
    (world, first)
}

pub fn is_intact(world: &World, name: &str, digest: Digest) -> bool {
    matches!(holding(world, name, digest), Holding::Intact(_))
}

fn record(world: &World, name: &str, digest: Digest) -> (String, std::ops::Range<u64>) {
    let disk = world.disk(name);
    Packs::read(disk).unwrap().records(disk, digest).remove(0)
}

fn read_at(world: &mut World, name: &str, digest: Digest) -> Result<Bytes, Missing> {
    let replica = world.replica(name).unwrap().clone();
    (world.call(LONG, async move { replica.payload(digest).await })).unwrap()
}

fn zero_head(world: &mut World, name: &str, digest: Digest) {
    edit(world, name, digest, |disk, path, span| {
        disk.erase(path, span.start..span.start + 60)
    });
}

pub fn remove_replica(world: &mut World, id: u64) -> Result<(), Error> {
    let admin = world.admin();
    let removal = async move { admin.call(RemoveReplica { id }).await.map(drop) };
    world.call(LONG, removal).unwrap()
}

#[test]
fn a_replica_that_is_behind_on_payloads_says_so_and_is_not_counted_on() {
    let mut world = world(30, 3);
    world.run_for(2 * SECOND);
    world.set_cut(REPLICAS[2], true);
    (0..2).for_each(|_| world.run_cycle().unwrap());
    let digest = latest_summary(&mut world);
    // So slow that nothing it fetches will be saved for a long time.
    world.disk(REPLICAS[2]).set_max_latency(1000 * SECOND);
    world.set_cut(REPLICAS[2], false);
    world.run_for(4 * SECOND);
    assert!(!is_intact(&world, REPLICAS[2], digest));
    assert!(world.health(REPLICAS[2]).unwrap().payloads_missing > 0);
    let refusal = remove_replica(&mut world, 1).unwrap_err();
    assert!(refusal.to_string().contains("no majority"));
}

#[test]
fn a_replica_with_a_torn_pack_joins_only_once_it_has_its_payloads_back() {
    let (mut world, first) = old_world(31);
    for name in &REPLICAS[..3] {
        world.kill(name, Loss::Unsynced);
        let (pack, span) = record(&world, name, first);
        world.harm(name).truncate(&pack, span.end - 1);
        world.start(name);
        let joined = |it: &World| it.replica(name)?.has_joined().then_some(());
        world.run_until(LONG, joined).unwrap();
        assert!(is_intact(&world, name, first));
        assert!(serves_within(&mut world, name, LONG));
    }
    assert_clean(world);
}

#[test]
fn a_replica_whose_packs_are_deleted_as_it_runs_fetches_them_again() {
    let (mut world, first) = old_world(32);
    let disk = world.harm(REPLICAS[0]);
    for pack in disk.list(PAYLOAD_FOLDER).unwrap() {
        disk.remove(&format!("{PAYLOAD_FOLDER}/{pack}")).unwrap();
    }
    world.run_for(LONG);
    assert!(is_intact(&world, REPLICAS[0], first));
    assert_clean(world);
}

#[test]
fn a_replica_that_is_wiped_as_it_runs_comes_back_with_everything() {
    let (mut world, first) = old_world(33);
    world.harm(REPLICAS[0]).wipe();
    world.doom(REPLICAS[0]);
    (0..8).for_each(|_| world.run_cycle().unwrap());
    world.run_for(2 * SECOND);
    restart(&mut world, &REPLICAS[..1], Loss::Unsynced);
    assert!(serves_within(&mut world, REPLICAS[0], LONG));
    assert!(is_intact(&world, REPLICAS[0], first));
    assert_clean(world);
}

#[test]
fn a_replica_that_is_wiped_as_it_recovers_fetches_everything_again() {
    let (mut world, first) = old_world(29);
    let last = latest_summary(&mut world);
    restart(&mut world, &REPLICAS[..1], Loss::Wipe);
    let disk_has = |it: &World, digest| is_intact(it, REPLICAS[0], digest);
    let fetched = |it: &World| {
        [first, last]
            .into_iter()
            .find(|&digest| disk_has(it, digest))
    };
    let fetched = world.run_until(LONG, fetched).unwrap();
    let joined = |it: &World| it.replica(REPLICAS[0])?.has_joined().then_some(());
    assert!(joined(&world).is_none());
    let disk = world.harm(REPLICAS[0]);
    for pack in disk.list(PAYLOAD_FOLDER).unwrap() {
        disk.remove(&format!("{PAYLOAD_FOLDER}/{pack}")).unwrap();
    }
    world.run_until(LONG, joined).unwrap();
    assert!(disk_has(&world, fetched));
}

#[test]
fn a_record_whose_head_is_zeros_is_mended_when_it_is_read() {
    let mut world = world(34, 3);
    let digest = latest_summary(&mut world);
    for name in &REPLICAS[..3] {
        zero_head(&mut world, name, digest);
        read_at(&mut world, name, digest).unwrap();
        assert!(is_intact(&world, name, digest));
    }
}

#[test]
fn a_record_whose_head_is_zeros_is_not_denied() {
    let mut world = world(35, 3);
    let digest = latest_summary(&mut world);
    crate::payloads::remove(&mut world, REPLICAS[2], digest);
    zero_head(&mut world, REPLICAS[0], digest);
    world.set_cut(REPLICAS[1], true);
    let read = read_at(&mut world, REPLICAS[0], digest);
    assert!(matches!(read, Err(Missing::ForNow(_))), "{read:?}");
}

#[test]
fn damage_that_another_replica_meets_is_mended_too() {
    let mut world = world(36, 3);
    let digest = latest_summary(&mut world);
    damage(&mut world, REPLICAS[0], digest);
    damage(&mut world, REPLICAS[1], digest);
    world.set_cut(REPLICAS[2], true);
    read_at(&mut world, REPLICAS[0], digest).unwrap_err();
    assert!(world.health(REPLICAS[1]).unwrap().payloads_missing > 0);
    world.set_cut(REPLICAS[2], false);
    world.run_for(LONG);
    assert!(REPLICAS[..2].iter().all(|it| is_intact(&world, it, digest)));
}

#[test]
fn a_list_of_uploads_that_shows_an_earlier_one_erases_nothing() {
    let mut world = world(37, 3);
    let first = latest_summary(&mut world);
    let newest_list = |world: &World| {
        let lists = world.disk(REPLICAS[0]).list("uploads").unwrap();
        format!("uploads/{}", lists.last().unwrap())
    };
    let old = world.disk(REPLICAS[0]).read(&newest_list(&world)).unwrap();
    world.run_cycle().unwrap();
    latest_summary(&mut world);
    let path = newest_list(&world);
    disk::replace(world.disk(REPLICAS[0]), &path, &old.unwrap()).unwrap();
    (0..3).for_each(|_| world.run_cycle().unwrap());
    world.run_for(SECOND);
    assert!(!world.disk(REPLICAS[0]).exists(&path).unwrap());
    assert!(is_intact(&world, REPLICAS[0], first));
}

#[test]
fn a_sector_that_cannot_be_read_keeps_no_one_from_starting() {
    for in_log in [false, true] {
        let mut world = world(38, 3);
        let digest = latest_summary(&mut world);
        (REPLICAS[..3].iter()).for_each(|name| world.kill(name, Loss::Unsynced));
        let (pack, span) = record(&world, REPLICAS[0], digest);
        let disk = world.rot(REPLICAS[0]);
        for index in disk.list("index").unwrap() {
            disk.remove(&format!("index/{index}")).unwrap();
        }
        match in_log {
            true => disk.spoil(LOG_FILE, 100..612),
            false => disk.spoil(&pack, span),
        }
        REPLICAS[..3].iter().for_each(|name| world.start(name));
        assert!(serves_within(&mut world, REPLICAS[0], LONG));
        assert!(is_intact(&world, REPLICAS[0], digest));
        assert_clean(world);
    }
}

#[test]
fn a_replica_that_cannot_write_still_lets_the_others_start() {
    let mut world = world(39, 3);
    (REPLICAS[..3].iter()).for_each(|name| world.kill(name, Loss::Unsynced));
    world.disk(REPLICAS[0]).fail_after(0);
    world.doom(REPLICAS[0]);
    REPLICAS[..3].iter().for_each(|name| world.start(name));
    assert!(serves_within(&mut world, REPLICAS[1], LONG));
    assert_clean(world);
}

#[test]
fn gates_still_close_in_the_last_quarter_of_the_reserve() {
    let mut world = world(0, 3);
    for name in ["a1", "a2", "a3", "a4", "scheduler-1", "scheduler-2"] {
        world.kill(name, Loss::Unsynced);
    }
    world.run_for(2 * SECOND);
    for cycle in 2..30 {
        for name in &REPLICAS[..3] {
            let disk = world.disk(name);
            disk.set_capacity(None);
            disk.set_capacity(Some(u64::MAX - disk.free_bytes().unwrap() + 45_000));
        }
        let admin = world.admin();
        let skip = ledger::Skip {
            cycle,
            advance: 1,
            cause: "the disks are full".into(),
        };
        let ended = world.call(LONG, async move {
            admin.close(cycle).await?;
            admin.call(skip).await
        });
        ended.unwrap().unwrap();
    }
    assert!(REPLICAS[..3].iter().all(|it| world.replica(it).is_some()));
}
