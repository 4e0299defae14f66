//! Payloads that a replica lacks, that none has, or that no entry names.

use std::io;
use std::ops::Range;
use std::time::Duration;

use disk::Disk;
use flexgate_simulation::{Loss, World};
use ledger::{Close, Frozen, Stamp};
use protocol::calls::Upload;
use protocol::{Client, Error, Role, Submission};
use registry::{Holding, PAYLOAD_FOLDER, Packs};
use summary::{Basis, Digest, Header, Part, Schedule, Summary};

use crate::lasting::roles;
use crate::{LONG, REPLICAS, assert_clean, restart, serves_within, world};

/// The digest of the first area's summary, once every replica that can be reached has it.
pub fn latest_summary(world: &mut World) -> Digest {
    world.run_for(Duration::from_secs(3));
    let admin = world.admin();
    let view = world.call(LONG, async move { admin.view("a1").await });
    view.unwrap().unwrap().status.last_version.unwrap().digest
}

pub fn holding(world: &World, name: &str, digest: Digest) -> Holding {
    let disk = world.disk(name);
    Packs::read(disk).unwrap().holding(disk, digest)
}

pub fn holds(world: &World, name: &str, digest: Digest) -> bool {
    holding(world, name, digest) != Holding::Nothing
}

/// Edits each record of a payload on a replica's disk, durably.
pub fn edit(
    world: &mut World,
    name: &str,
    digest: Digest,
    how: fn(&dyn Disk, &str, Range<u64>) -> io::Result<()>,
) {
    let disk = world.rot(name);
    let records = Packs::read(disk).unwrap().records(disk, digest);
    assert!(!records.is_empty());
    for (path, span) in records {
        how(disk, &path, span).and(disk.sync(&path)).unwrap();
    }
}

pub fn damage(world: &mut World, name: &str, digest: Digest) {
    edit(world, name, digest, |disk, path, span| {
        disk.write(path, span.end - 3, b"rot")
    });
}

/// Leaves a replica as if it had never had a payload.
pub fn remove(world: &mut World, name: &str, digest: Digest) {
    let disk = world.rot(name);
    let packs = Packs::read(disk).unwrap();
    let records = packs.records(disk, digest);
    assert!(!records.is_empty());
    packs.remove(disk, &[digest]).unwrap();
    records.iter().for_each(|it| disk.sync(&it.0).unwrap());
}

fn zero(world: &mut World, name: &str, digest: Digest) {
    edit(world, name, digest, |disk, path, span| {
        disk.erase(path, span)
    });
}

/// Each record starts with this mark, and has its digest 20 bytes on.
fn stored(world: &World, name: &str) -> Vec<Digest> {
    let disk = world.disk(name);
    let read = |pack| {
        disk.read(&format!("{PAYLOAD_FOLDER}/{pack}"))
            .unwrap()
            .unwrap()
    };
    let bytes: Vec<_> = disk
        .list(PAYLOAD_FOLDER)
        .unwrap()
        .into_iter()
        .flat_map(read)
        .collect();
    let heads = bytes.windows(52).filter(|it| it.starts_with(b"FGPL"));
    heads
        .map(|it| Digest(it[20..].try_into().unwrap()))
        .collect()
}

fn holders(world: &World, digest: Digest) -> usize {
    REPLICAS
        .iter()
        .filter(|name| holds(world, name, digest))
        .count()
}

fn has_joined(world: &World, name: &str) -> bool {
    world.replica(name).unwrap().has_joined()
}

#[test]
fn a_wiped_replica_waits_for_the_only_good_copy_of_a_payload() {
    let mut world = world(20, 5);
    let digest = latest_summary(&mut world);
    for name in &REPLICAS[1..4] {
        damage(&mut world, name, digest);
    }
    world.set_cut(REPLICAS[4], true);
    restart(&mut world, &REPLICAS[..1], Loss::Wipe);
    world.run_for(LONG);
    assert!(world.health(REPLICAS[0]).unwrap().last_log_index > 0);
    assert!(!has_joined(&world, REPLICAS[0]));

    world.set_cut(REPLICAS[4], false);
    assert!(serves_within(&mut world, REPLICAS[0], LONG));
    assert_clean(world);
}

#[test]
fn two_wiped_replicas_return_from_a_power_cut_with_one_copy_of_a_payload_left() {
    let mut world = world(21, 5);
    REPLICAS[3..]
        .iter()
        .for_each(|name| world.kill(name, Loss::Unsynced));
    world.run_cycle().unwrap();
    let digest = latest_summary(&mut world);
    REPLICAS[..2]
        .iter()
        .for_each(|name| world.kill(name, Loss::Wipe));
    assert_eq!(holders(&world, digest), 1);
    restart(&mut world, &REPLICAS, Loss::Unsynced);
    assert!(
        REPLICAS
            .iter()
            .all(|name| serves_within(&mut world, name, LONG))
    );
    assert_eq!(holders(&world, digest), 5);
    assert_clean(world);
}

/// A new summary for the first area, whose own process must have been stopped.
pub fn next_upload(world: &mut World) -> (Client, Upload) {
    let area = world.client(Role::Area, "a1");
    let prepared = world.call(LONG, async move {
        area.start("a1").await?;
        let status = area.view("a1").await?.status;
        let last = status.last_version.unwrap();
        let mut summary = Summary::decode(&area.fetch(&[last.digest]).await?[0]).unwrap();
        summary.periods[0].error_mva += 1.0;
        let upload = Upload {
            stamp: Stamp {
                area: "a1".into(),
                incarnation: status.incarnation,
                counter: 1,
            },
            submission: Submission {
                version: last.number + 1,
                cycle: last.cycle,
                ties: last.ties,
                terms: last.terms,
                payload: summary.encode_naming(Digest::of(b"a stand-in")).into(),
            },
        };
        Ok::<_, Error>((area, upload))
    });
    prepared.unwrap().unwrap()
}

/// Otherwise one that keeps restarting would void every upload that is slower than its starts.
#[test]
fn a_start_voids_no_copy_on_another_replica() {
    let mut world = world(27, 3);
    latest_summary(&mut world);
    world.kill("a1", Loss::Unsynced);
    let (leader, others) = roles(&mut world, 3);
    let [taker, looping] = [others[0], others[1]];
    world.kill(looping, Loss::Unsynced);
    let (area, upload) = next_upload(&mut world);
    let digest = Digest::of(&upload.submission.payload);
    let answer = world.spawn(async move { area.call_at(taker, upload).await });
    let copied = |world: &World| holds(world, leader, digest).then_some(());
    world.run_until(LONG, copied).unwrap();
    world.set_paused(taker, true);
    world.start(looping);
    world.run_for(Duration::from_millis(100));
    world.kill(looping, Loss::Unsynced);
    world.set_paused(taker, false);
    world.call(LONG, answer).unwrap().unwrap().unwrap();
}

/// The replica that takes the upload stalls between the copies' answers and its proposal.
#[test]
fn a_copy_that_is_wiped_before_its_entry_is_proposed_does_not_count() {
    let mut world = world(27, 5);
    latest_summary(&mut world);
    world.kill("a1", Loss::Unsynced);
    let leader = world.leader().unwrap();
    let mut names = REPLICAS;
    names.sort_by_key(|name| **name == leader);
    let [taker, wiped, kept, full @ ..] = names;
    for name in full {
        let used = u64::MAX - world.disk(name).free_bytes().unwrap();
        world.disk(name).set_capacity(Some(used + 150_000));
    }
    let (area, upload) = next_upload(&mut world);
    let digest = Digest::of(&upload.submission.payload);
    let answer = world.spawn(async move { area.call_at(taker, upload).await });
    let both = |world: &World| holds(world, wiped, digest) && holds(world, kept, digest);
    world
        .run_until(LONG, |world| both(world).then_some(()))
        .unwrap();
    world.set_paused(taker, true);
    world.run_for(Duration::from_millis(20));
    restart(&mut world, &[wiped], Loss::Wipe);
    assert!(serves_within(&mut world, wiped, LONG));

    world.set_paused(taker, false);
    let answer = world.call(LONG, answer).unwrap().unwrap();
    assert_eq!(holders(&world, digest), 2);
    assert!(answer.unwrap_err().is_transient());
}

#[test]
fn a_payload_that_is_lost_everywhere_keeps_no_replica_out() {
    lose_a_payload_everywhere(remove);
}

#[test]
fn a_payload_that_is_zeros_everywhere_keeps_no_replica_out() {
    lose_a_payload_everywhere(zero);
}

fn lose_a_payload_everywhere(lose: fn(&mut World, &str, Digest)) {
    let mut world = world(22, 5);
    let digest = latest_summary(&mut world);
    for name in REPLICAS {
        lose(&mut world, name, digest);
    }
    for restarting in [&REPLICAS[..], &REPLICAS[..1]] {
        restart(&mut world, restarting, Loss::Unsynced);
        world.run_for(LONG);
        let health = world.health(REPLICAS[0]).unwrap();
        assert!(health.serving && health.payloads_missing == 1, "{health:?}");
        world.kill(REPLICAS[4], Loss::Unsynced);
    }
}

#[test]
fn a_digest_is_not_found_only_if_no_silent_replica_can_have_it() {
    fetch_beside_a_silent_replica(remove);
}

#[test]
fn zeroed_copies_make_no_digest_unknown_that_a_silent_replica_can_have() {
    fetch_beside_a_silent_replica(zero);
}

fn fetch_beside_a_silent_replica(lose: fn(&mut World, &str, Digest)) {
    let mut world = world(23, 5);
    let digest = latest_summary(&mut world);
    world.kill(REPLICAS[4], Loss::Unsynced);
    for name in &REPLICAS[..2] {
        lose(&mut world, name, digest);
    }
    for name in &REPLICAS[2..4] {
        damage(&mut world, name, digest);
    }
    let mut fetch = |digest| {
        let admin = world.admin().giving_up_after(LONG / 2);
        world.call(LONG, async move { admin.fetch(&[digest]).await })
    };
    assert!(matches!(
        fetch(Digest::of(b"never")),
        Some(Err(Error::NotFound(_)))
    ));
    assert!(matches!(fetch(digest), Some(Err(error)) if error.is_transient()));
}

#[test]
fn refused_uploads_are_removed_and_accepted_ones_stay() {
    let mut world = world(24, 5);
    let accepted = latest_summary(&mut world);
    world.kill("a1", Loss::Unsynced);
    let area = world.client(Role::Area, "a1");
    let uploads = world.call(LONG, async move {
        let (session, view) = (area.start("a1").await?, area.view("a1").await?);
        let last = view.status.last_version.unwrap();
        let saved = area.fetch(&[last.digest]).await?.remove(0);
        let mut summary = Summary::decode(&saved).unwrap();
        summary.periods[0].error_mva += 1.0;
        let refused = summary.encode_naming(Digest::of(b"a stand-in"));
        // Each has a version that is too low, and some another cycle.
        for cycle in [last.cycle - 1, last.cycle, last.cycle + 1] {
            for payload in [saved.clone(), refused.clone().into()] {
                let submission = Submission {
                    version: 0,
                    cycle,
                    ties: last.ties.clone(),
                    terms: last.terms.clone(),
                    payload,
                };
                assert!(
                    session
                        .submit(submission)
                        .await
                        .unwrap_err()
                        .rule()
                        .is_some()
                );
            }
        }
        Ok::<_, Error>(Digest::of(&refused))
    });
    let refused = uploads.unwrap().unwrap();
    assert!(holders(&world, refused) >= 3);

    world.start("a1");
    (0..3).for_each(|_| world.run_cycle().unwrap());
    world.run_for(Duration::from_secs(1));
    assert_eq!(
        (holders(&world, refused), holders(&world, accepted)),
        (0, 5)
    );
    assert!(world.disk(REPLICAS[0]).list("uploads").unwrap().len() <= 2);
    assert_clean(world);
}

#[test]
fn no_area_goes_unchecked_whichever_replica_has_its_share_or_fails() {
    for (seed, silent) in [(25, None), (26, Some(REPLICAS[1]))] {
        let mut world = world(seed, 5);
        latest_summary(&mut world);
        for name in ["scheduler-1", "scheduler-2"] {
            world.kill(name, Loss::Unsynced);
        }
        silent.inspect(|name| world.set_paused(name, true));
        let scheduler = world.client(Role::Scheduler, "scheduler-1");
        let offers = world.call(4 * LONG, async move {
            let frozen = scheduler.close(2).await?;
            for outside in frozen.areas.keys() {
                let schedule = schedule_outside(&scheduler, &frozen, outside).await?;
                let refusal = scheduler.publish(&frozen, &schedule).await.unwrap_err();
                assert!(
                    refusal
                        .to_string()
                        .contains(&format!("area {outside}: period"))
                );
            }
            Ok::<_, Error>(())
        });
        offers.unwrap().unwrap();
    }
}

/// Every area is on its plan, apart from one that is far outside its set.
async fn schedule_outside(
    client: &Client,
    frozen: &Frozen,
    outside: &str,
) -> Result<Schedule, Error> {
    let mut parts = Vec::new();
    for (id, area) in &frozen.areas {
        let Basis::Summary { digest, .. } = area.basis else {
            panic!("{id} has no summary");
        };
        let summary = Summary::decode(&client.fetch(&[digest]).await?[0]).unwrap();
        let shift = if id == outside { 1e6 } else { 0.0 };
        let plans = summary.periods.iter().map(|period| period.plan);
        parts.push(Part {
            area: id.clone(),
            basis: area.basis,
            ties: area.ties.clone(),
            setpoints: plans.map(|[p, q]| vec![p + shift, q]).collect(),
        });
    }
    let header = Header {
        start: frozen.cycle.start,
        cycle: frozen.cycle.number,
        congested: Vec::new(),
        costs: Default::default(),
    };
    Ok(Schedule::new(header, parts))
}

/// Only a snapshot saves pages, so the first replica to take one has their only files.
#[test]
fn a_page_whose_only_file_is_damaged_is_made_again_from_the_other_logs() {
    let mut world = world(0, 3);
    let leader = world.leader().unwrap();
    let followers: Vec<_> = REPLICAS[..3].iter().filter(|it| **it != leader).collect();
    let only_copies = loop {
        world.run_cycle().unwrap();
        world.run_for(Duration::from_secs(2));
        let digests = stored(&world, &leader).into_iter();
        let is_copied = |&it: &Digest| followers.iter().any(|name| holds(&world, name, it));
        let only: Vec<_> = digests.filter(|it| !is_copied(it)).collect();
        if !only.is_empty() {
            break only;
        }
    };
    // One more entry makes the leader's log the one that the others must copy.
    followers
        .iter()
        .for_each(|name| world.kill(name, Loss::Unsynced));
    let (admin, address) = (world.admin(), leader.clone());
    let close = async move { admin.call_at(&address, Close { cycle: 0 }).await };
    world.call(Duration::from_millis(500), close);
    for digest in only_copies {
        damage(&mut world, &leader, digest);
    }
    restart(&mut world, &REPLICAS[..3], Loss::Unsynced);
    assert_clean(world);
}
