//! A calm cycle's summary travels on as the patch that its area sent.

use std::time::Duration;

use bytes::Bytes;
use flexgate_simulation::{Limp, Loss, World};
use protocol::{Bases, Role, Session, Submission};
use rand::prelude::*;
use registry::Holding;
use summary::{Digest, Summary};

use crate::payloads::{damage, holding, latest_summary, remove};
use crate::{LONG, REPLICAS, assert_clean, restart, serves_within, world};

/// A whole summary takes over a second to cross such a link.
const THIN: f64 = 20e3;

/// Stands in for area `a1`, with summaries of over 20 kB that hardly change.
struct Large {
    session: Session,
    usual: Summary,
}

impl Large {
    fn take_over(world: &mut World) -> Self {
        let digest = latest_summary(world);
        world.kill("a1", Loss::Unsynced);
        let area = world.client(Role::Area, "a1");
        let begun = world.call(LONG, async move {
            (
                area.fetch(&[digest]).await.unwrap(),
                area.start("a1").await.unwrap(),
            )
        });
        let (small, session) = begun.unwrap();
        let mut usual = Summary::decode(&small[0]).unwrap();
        for period in &mut usual.periods {
            for _ in 0..500 {
                let [p, q, bound] = world.random.random::<[f64; 3]>();
                period.facets.push(&[p, q], 1e4 + bound);
            }
        }
        Self { session, usual }
    }

    /// Gives its bytes, if they are saved in time.
    fn submit(&self, world: &mut World, limit: Duration) -> Option<Bytes> {
        let admin = world.admin();
        let view = world.call(LONG, async move { admin.view("a1").await });
        let (view, mut summary) = (view.unwrap().unwrap(), self.usual.clone());
        for (period, place) in summary.periods.iter_mut().zip(0..) {
            period.start = view.cycle.start + summary::PERIOD * place;
        }
        let (last, session) = (view.status.last_version.unwrap(), self.session.clone());
        let payload = Bytes::from(summary.encode_naming(Digest::of(b"a stand-in")));
        assert!(payload.len() > 20_000, "{}", payload.len());
        let submission = Submission {
            version: last.number + 1,
            cycle: view.cycle.number,
            ties: last.ties,
            terms: last.terms,
            payload: payload.clone(),
        };
        let saved = world.call(limit, async move { session.submit(submission).await });
        saved.map(|it| it.map(|()| payload).unwrap())
    }
}

fn end_cycle(world: &mut World) {
    let admin = world.admin();
    let ended = world.call(LONG, async move {
        let cycle = admin.overview().await?.cycle.number;
        admin.close(cycle).await?;
        admin.await_delivery("a1", cycle).await
    });
    ended.unwrap().unwrap();
    world.run_for(Duration::from_secs(2));
}

fn fetch(
    world: &mut World,
    bases: &'static Bases,
    digest: Digest,
    limit: Duration,
) -> Option<Bytes> {
    let scheduler = world.client(Role::Scheduler, "scheduler-1");
    let fetched = world.call(
        limit,
        async move { bases.fetch(&scheduler, &[digest]).await },
    );
    fetched.map(|it| it.unwrap().remove(0))
}

fn assert_all_hold(world: &mut World, summary: &Bytes) {
    // Too soon for repair.
    world.run_for(Duration::from_millis(400));
    for name in REPLICAS {
        let own = holding(world, name, Digest::of(summary));
        assert!(own == Holding::Intact(summary.clone()), "{name}");
    }
}

#[test]
fn every_replica_and_a_scheduler_get_it_over_links_too_thin_for_the_whole() {
    let (mut world, bases) = (world(70, 5), &*Box::leak(Box::<Bases>::default()));
    let (area, soon) = (Large::take_over(&mut world), Duration::from_secs(1));
    let first = area.submit(&mut world, LONG).unwrap();
    fetch(&mut world, bases, Digest::of(&first), LONG).unwrap();
    end_cycle(&mut world);
    REPLICAS
        .iter()
        .for_each(|it| world.set_limp(it, Some(Limp::Thin(THIN))));
    let second = area.submit(&mut world, soon).unwrap();
    assert_all_hold(&mut world, &second);
    assert!(fetch(&mut world, bases, Digest::of(&second), soon) == Some(second));
    REPLICAS.iter().for_each(|it| world.set_limp(it, None));
    world.start("a1");
    assert_clean(world);
}

#[test]
fn whoever_lacks_the_base_gets_the_whole() {
    let (mut world, bases) = (world(71, 5), &*Box::leak(Box::<Bases>::default()));
    let other = latest_summary(&mut world);
    fetch(&mut world, bases, other, LONG).unwrap();
    let area = Large::take_over(&mut world);
    for (lacking, damaged) in [(0, 1), (2, 3), (4, 0)] {
        let base = Digest::of(&area.submit(&mut world, LONG).unwrap());
        end_cycle(&mut world);
        remove(&mut world, REPLICAS[lacking], base);
        damage(&mut world, REPLICAS[damaged], base);
        let next = area.submit(&mut world, LONG).unwrap();
        assert_all_hold(&mut world, &next);
        assert!(fetch(&mut world, bases, Digest::of(&next), LONG) == Some(next));
        end_cycle(&mut world);
        // Only a start finds a record that has gone without a trace.
        restart(&mut world, &[REPLICAS[lacking]], Loss::Unsynced);
        assert!(serves_within(&mut world, REPLICAS[lacking], LONG));
    }
    world.start("a1");
    assert_clean(world);
}
