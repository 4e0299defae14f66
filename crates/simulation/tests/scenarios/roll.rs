//! Areas that go silent, and second copies of an area.

use std::time::Duration;

use flexgate_simulation::{Loss, World};
use ledger::{AreaStatus, Claim, EventKind};
use protocol::{Role, Span};
use rayon::prelude::*;
use summary::FallbackReason::Silent;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::damage::remove_replica;
use crate::members::add_replica;
use crate::{LONG, REPLICAS, assert_clean, restart, world};

const SECOND: Duration = Duration::from_secs(1);

fn status(world: &mut World, area: &'static str) -> AreaStatus {
    let admin = world.admin();
    let view = world.call(LONG, async move { admin.view(area).await });
    view.unwrap().unwrap().status
}

/// A copy that claims the area as the real one does, and then only keeps it.
fn second_copy(world: &mut World, area: &'static str) -> JoinHandle<()> {
    let client = world.client(Role::Area, area);
    world.spawn(async move {
        loop {
            let start = client.next_start(&client.view(area).await.unwrap());
            let succeeds = Vec::new();
            if let Ok(session) = client
                .claim(&Claim {
                    start,
                    succeeds,
                    keeps: None,
                })
                .await
            {
                session.keep_claim().await;
            }
            sleep(SECOND).await;
        }
    })
}

#[test]
fn an_unheard_area_is_on_fallback_under_any_leader_until_it_is_heard() {
    let mut world = world(70, 3);
    world.run_for(3 * SECOND);
    world.set_paused("a4", true);
    world.run_for(55 * SECOND);
    let saved = status(&mut world, "a4").basis;
    assert!(saved.version().is_some());
    world.run_for(10 * SECOND);
    assert_eq!(status(&mut world, "a4").troubles().count(), 1);
    restart(&mut world, &REPLICAS[..3], Loss::Unsynced);
    world.run_for(10 * SECOND);
    let admin = world.admin();
    let frozen = world.call(LONG, async move { admin.close(2).await });
    let reasons = (frozen.unwrap().unwrap().areas.into_values()).map(|it| it.basis.reason());
    assert_eq!(Vec::from_iter(reasons), [None, None, None, Some(Silent)]);
    world.run_for(3 * SECOND);
    world.set_paused("a4", false);
    world.run_for(3 * SECOND);
    assert_eq!(status(&mut world, "a4").silent_since, None);
    assert_clean(world);
}

#[test]
fn any_call_keeps_an_area_that_sends_no_heartbeats() {
    let mut world = world(71, 3);
    world.kill("a4", Loss::Process);
    let area = world.client(Role::Area, "a4");
    let poll = world.spawn(async move {
        area.start("a4").await?;
        area.watch("a4", area.view("a4").await?.revision).await
    });
    world.run_for(70 * SECOND);
    assert_eq!(status(&mut world, "a4").silent_since, None);
    poll.abort();
    world.run_for(65 * SECOND);
    assert_eq!(status(&mut world, "a4").basis.reason(), Some(Silent));
}

#[test]
fn no_fault_of_the_replicas_silences_an_area_or_hands_it_over() {
    type Fault = fn(&mut World, &str, &[&str]);
    let faults: [Fault; 5] = [
        |world, _, _| {
            REPLICAS
                .iter()
                .for_each(|it| world.kill(it, Loss::Unsynced))
        },
        |world, _, _| REPLICAS.iter().for_each(|it| world.set_paused(it, true)),
        |world, leader, _| world.set_paused(leader, true),
        |world, leader, others| others.iter().for_each(|it| world.cut_link(it, leader)),
        |world, _, others| {
            for (one, other) in others[..2]
                .iter()
                .flat_map(|it| REPLICAS.map(|to| (it, to)))
            {
                world.cut_link(one, other);
                world.cut_link(other, one);
            }
        },
    ];
    for (fault, seed) in faults.into_iter().zip(72..) {
        let mut world = world(seed, 5);
        let areas = ["a1", "a2", "a3", "a4"];
        let _copies = areas.map(|area| second_copy(&mut world, area));
        world.run_for(3 * SECOND);
        let leader = world.leader().unwrap();
        let others = Vec::from_iter(REPLICAS.into_iter().filter(|&it| it != leader));
        fault(&mut world, &leader, &others);
        world.run_for(70 * SECOND);
        world.mend_links();
        for replica in REPLICAS {
            world.set_paused(replica, false);
            world.start(replica);
        }
        world.run_for(LONG);
        for area in areas {
            let status = status(&mut world, area);
            assert_eq!(
                (status.incarnation, status.has_standby),
                (1, true),
                "{seed}"
            );
            let admin = world.admin();
            let events = world.call(
                LONG,
                async move { admin.timeline(Some(area), Span::ALL).await },
            );
            let mut alarms = events.unwrap().unwrap();
            alarms.retain(|it| it.kind == EventKind::Alarm && it.detail.contains("heard"));
            assert_eq!(alarms, [], "{seed}");
        }
    }
}

#[test]
fn a_restart_is_at_once_and_a_second_copy_waits_for_a_death() {
    let mut world = world(77, 3);
    let copy = second_copy(&mut world, "a4");
    restart(&mut world, &["a4"], Loss::Unsynced);
    world.run_for(SECOND);
    assert_eq!(status(&mut world, "a4").incarnation, 2);
    world.run_for(LONG);
    assert!(status(&mut world, "a4").basis.version().is_some());

    world.kill("a4", Loss::Unsynced);
    world.run_for(11 * SECOND);
    assert_eq!(status(&mut world, "a4").incarnation, 3);
    world.start("a4");
    world.run_for(LONG);
    let waiting = status(&mut world, "a4");
    assert_eq!((waiting.incarnation, waiting.has_standby), (3, true));
    copy.abort();
    assert_clean(world);
}

/// The active copy raises its alarm after 15 s.
#[test]
fn a_lost_standby_is_counted_no_longer_than_its_area_counts_it() {
    let mut world = world(77, 3);
    let copy = second_copy(&mut world, "a4");
    world.run_for(5 * SECOND);
    copy.abort();
    world.run_for(13 * SECOND);
    assert!(status(&mut world, "a4").has_standby);
    world.run_for(5 * SECOND);
    assert!(!status(&mut world, "a4").has_standby);
}

#[test]
fn a_rolling_restart_hides_no_dead_area() {
    let mut world = world(78, 3);
    world.run_for(3 * SECOND);
    world.kill("a4", Loss::Process);
    for replica in &REPLICAS[..3] {
        world.run_for(25 * SECOND);
        restart(&mut world, &[replica], Loss::Unsynced);
    }
    world.run_for(15 * SECOND);
    assert_eq!(status(&mut world, "a4").basis.reason(), Some(Silent));
}

#[test]
fn neither_an_outage_nor_a_leader_from_an_empty_disk_hides_a_dead_area() {
    let outage = |world: &mut World| {
        REPLICAS[..3].iter().for_each(|it| world.set_cut(it, true));
        world.run_for(40 * SECOND);
        world.mend_links();
    };
    let wipes = |world: &mut World| {
        for name in REPLICAS[..3].repeat(2) {
            restart(world, &[name], Loss::Wipe);
            assert!(crate::serves_within(world, name, LONG));
        }
    };
    for fault in [outage, wipes] {
        let mut world = world(77, 3);
        world.kill("a4", Loss::Process);
        world.run_for(50 * SECOND);
        fault(&mut world);
        world.run_for(25 * SECOND);
        assert_eq!(status(&mut world, "a4").basis.reason(), Some(Silent));
        assert_eq!(status(&mut world, "a3").silent_since, None);
    }
}

#[test]
fn a_follower_that_keeps_starting_stops_no_takeover() {
    let mut world = world(79, 3);
    let _copy = second_copy(&mut world, "a4");
    world.run_for(3 * SECOND);
    world.kill("a4", Loss::Process);
    for _ in 0..4 {
        let leader = world.leader().unwrap();
        let follower = REPLICAS.into_iter().find(|&it| it != leader).unwrap();
        restart(&mut world, &[follower], Loss::Unsynced);
        world.run_for(4 * SECOND);
    }
    assert_eq!(status(&mut world, "a4").incarnation, 2);
}

#[test]
fn a_returning_replica_revives_no_dead_area() {
    for (seed, replica) in (80..86).zip(REPLICAS[..3].iter().cycle()) {
        let mut world = world(seed, 3);
        world.run_for(3 * SECOND);
        let (client, address) = (world.client(Role::Area, "a4"), replica.to_string());
        let beat = protocol::calls::Heartbeat {
            area: "a4".into(),
            incarnation: 1,
        };
        let beat = world.call(LONG, async move { client.call_at(&address, beat).await });
        beat.unwrap().unwrap();
        world.set_cut(replica, true);
        world.kill("a4", Loss::Process);
        world.run_for(75 * SECOND);
        world.set_cut(replica, false);
        world.run_for(15 * SECOND);
        assert_eq!(
            status(&mut world, "a4").basis.reason(),
            Some(Silent),
            "{seed}"
        );
    }
}

/// Each break costs the count a few seconds. None may start it again.
#[test]
fn replacements_around_an_outage_hide_no_dead_area() {
    const OUTAGE: Duration = Duration::from_secs(24);
    let late = (0..24).into_par_iter().filter_map(|seed| {
        let mut world = world(200 + seed, 3);
        world.run_for(3 * SECOND);
        world.kill("a4", Loss::Process);
        let (died, mut members) = (world.now(), vec![1, 2, 3]);
        let name = |id: u64| REPLICAS[id as usize - 1];
        for step in 0..3 {
            world.run_for(8 * SECOND);
            if step == seed % 3 {
                (members.iter()).for_each(|id| world.kill(name(*id), Loss::Unsynced));
                world.run_for(OUTAGE);
                (members.iter()).for_each(|id| world.start(name(*id)));
                continue;
            }
            let leader = world.run_until(LONG, |it| it.leader()).unwrap();
            let is_leader = seed / 3 % 2 == 0;
            let place = members
                .iter()
                .position(|id| (name(*id) == leader) == is_leader);
            let old = members.remove(place.unwrap());
            match seed / 6 % 4 {
                0 => {
                    restart(&mut world, &[name(old)], Loss::Wipe);
                    assert!(crate::serves_within(&mut world, name(old), 2 * LONG));
                    members.push(old);
                }
                way => {
                    let new = members.iter().max().unwrap().max(&old) + 1;
                    match way {
                        1 => world.kill(name(old), Loss::Wipe),
                        2 => world.set_cut(name(old), true),
                        _ => {}
                    }
                    add_replica(&mut world, new).unwrap();
                    remove_replica(&mut world, old).unwrap();
                    world.kill(name(old), Loss::Wipe);
                    members.push(new);
                }
            }
        }
        while status(&mut world, "a4").silent_since.is_none() && world.now() - died < 200 * SECOND {
            world.run_for(SECOND);
        }
        let took = world.now() - died - OUTAGE;
        assert_eq!(status(&mut world, "a3").silent_since, None);
        (took > 75 * SECOND).then_some((seed, took))
    });
    assert_eq!(late.collect::<Vec<_>>(), []);
}

/// A new leader applies its log only once an entry of its own is saved.
#[test]
fn a_leader_that_has_yet_to_apply_its_log_keeps_the_count() {
    (0..24).into_par_iter().for_each(|seed| {
        let mut world = world(230 + seed, 3);
        world.kill("a4", Loss::Process);
        world.run_for(45 * SECOND);
        restart(&mut world, &REPLICAS[..3], Loss::Unsynced);
        let set_latency = |world: &World, latency| {
            (REPLICAS[..3].iter()).for_each(|it| world.disk(it).set_max_latency(latency));
        };
        set_latency(&world, SECOND * (3 + seed as u32 / 8));
        world.run_until(16 * LONG, |it| it.leader()).unwrap();
        world.run_for(8 * SECOND);
        set_latency(&world, Duration::ZERO);
        world.run_for(25 * SECOND);
        assert_eq!(
            status(&mut world, "a4").basis.reason(),
            Some(Silent),
            "{seed}"
        );
    });
}
