//! A replica is up, but its link is thin or its process is starved.

use std::time::Duration;

use flexgate_simulation::{Limp, Loss, World};
use futures::future::try_join_all;
use ledger::Frozen;
use protocol::calls::Offer;
use protocol::{Client, Error, Role};
use summary::{Basis, Header, Part, Schedule, Summary};

use crate::{LONG, REPLICAS, assert_clean, serves_within, world};

/// 10 Mbit/s, and 4% of the time.
const LIMPS: [Limp; 2] = [Limp::Thin(1.25e6), Limp::Starved(25)];
const NOTICED_WITHIN: Duration = Duration::from_secs(5);

fn serving(world: &World, names: &[&str]) -> Vec<bool> {
    let serves = |name: &&str| world.health(name).is_some_and(|it| it.serving);
    names.iter().map(serves).collect()
}

#[test]
fn a_leader_that_limps_hands_over_once_and_stops_serving_until_it_is_well() {
    for (seed, limp) in (0..8).zip(LIMPS.into_iter().cycle()) {
        let replicas = &REPLICAS[..if seed < 4 { 3 } else { 5 }];
        let mut world = world(seed, replicas.len() as u64);
        let first = world.leader().unwrap();
        world.set_limp(&first, Some(limp));
        world.run_for(NOTICED_WITHIN);
        let heir = world.leader().unwrap();
        assert_ne!(heir, first, "seed {seed}");
        let expected = Vec::from_iter(replicas.iter().map(|it| *it != first));
        let flaps = |it: &World| serving(it, replicas) != expected || it.leader().unwrap() != heir;
        assert_eq!(
            world.run_until(LONG, |it| flaps(it).then(|| it.now())),
            None,
            "seed {seed}"
        );
        world.set_limp(&first, None);
        assert!(serves_within(&mut world, &first, LONG));
        assert_clean(world);
    }
}

#[test]
fn none_limps_if_all_or_most_are_as_slow() {
    for (seed, limp) in (0..4).zip(LIMPS.into_iter().cycle()) {
        let mut world = world(seed, 3);
        let leader = world.leader().unwrap();
        let spared = (REPLICAS.iter()).find(|it| seed >= 2 && **it != leader);
        for name in REPLICAS[..3].iter().filter(|it| Some(*it) != spared) {
            world.set_limp(name, Some(limp));
        }
        let flaps = |it: &World| {
            serving(it, &REPLICAS[..3]).contains(&false) || it.leader().unwrap() != leader
        };
        assert_eq!(
            world.run_until(2 * LONG, |it| flaps(it).then(|| it.now())),
            None,
            "seed {seed}"
        );
        REPLICAS[..3].iter().for_each(|it| world.set_limp(it, None));
        assert_clean(world);
    }
}

#[test]
fn a_replica_that_the_majority_needs_serves_though_it_limps() {
    let mut world = world(1, 3);
    world.set_limp(REPLICAS[0], Some(LIMPS[0]));
    world.run_for(NOTICED_WITHIN);
    assert_eq!(serving(&world, &REPLICAS[..3]), [false, true, true]);
    world.set_cut(REPLICAS[1], true);
    assert!(serves_within(&mut world, REPLICAS[0], LONG));
    world.run_cycle().unwrap();
    world.set_cut(REPLICAS[1], false);
    world.set_limp(REPLICAS[0], None);
    assert_clean(world);
}

/// From offering a schedule of the size that 380 areas' has, until a client of every replica has its part.
fn time_to_deliver(leaders_limp: Option<Limp>, after: Duration) -> Duration {
    let mut world = world(1, 5);
    world.run_for(after);
    world.kill("scheduler-1", Loss::Unsynced);
    world.kill("scheduler-2", Loss::Unsynced);
    let leader = world.leader().unwrap();
    let follower = *REPLICAS.iter().find(|it| **it != leader).unwrap();
    let scheduler = world.client(Role::Scheduler, "scheduler-1");
    let readers = Vec::from_iter((0..20).map(|_| world.admin()));
    world.set_limp(&leader, leaders_limp);
    let took = world.call(LONG, async move {
        let cycle = scheduler.overview().await?.cycle.number;
        let frozen = scheduler.close(cycle).await?;
        let offer = Offer {
            refreezes: frozen.refreezes,
            payload: large_schedule(&scheduler, &frozen).await?.encode().into(),
            inputs: None,
        };
        let began = tokio::time::Instant::now();
        let parts = readers.iter().map(|it| it.await_delivery("a1", cycle));
        futures::try_join!(try_join_all(parts), scheduler.call_at(follower, offer))?;
        Ok::<_, Error>(began.elapsed())
    });
    took.unwrap().unwrap()
}

/// The simulation has few areas, so the grid's part stands in for the others' setpoints.
async fn large_schedule(scheduler: &Client, frozen: &Frozen) -> Result<Schedule, Error> {
    let mut parts = Vec::new();
    for (name, area) in &frozen.areas {
        let mut point = area.fallback;
        if let Basis::Summary { digest, .. } = area.basis {
            let summary = Summary::decode(&scheduler.fetch(&[digest]).await?[0]);
            point = summary.unwrap().periods[0].plan;
        }
        parts.push(Part {
            area: name.clone(),
            basis: area.basis,
            ties: area.ties.clone(),
            setpoints: vec![point.into(); frozen.cycle.periods as usize],
        });
    }
    let header = Header {
        cycle: frozen.cycle.number,
        start: frozen.cycle.start,
        costs: Default::default(),
        congested: Vec::new(),
    };
    let grid = vec![0; 2_600_000];
    Ok(Schedule::with_grid(header, parts, grid, Default::default()))
}

#[test]
#[should_panic = "thin-leader-delays-gate"]
fn a_leader_whose_link_thins_at_the_gate_delays_no_part_by_over_two_seconds() {
    // Replicas time an echo every second, so it matters when in that second the link thins.
    for after in (0..4).map(|quarters| Duration::from_millis(250) * quarters) {
        let [usual, thin] = [None, Some(LIMPS[0])].map(|it| time_to_deliver(it, after));
        assert!(
            thin <= usual + Duration::from_secs(2),
            "thin-leader-delays-gate: {thin:?} against {usual:?}"
        );
    }
}
