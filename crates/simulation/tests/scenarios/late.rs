//! A write is held up on its way.

use std::time::Duration;

use flexgate_simulation::{Loss, World};
use jiff::{SignedDuration, Timestamp};
use ledger::{AddTie, Close, Delay, RemoveTie, Rule, SetStanding, Standing};
use protocol::calls::{AddReplica, Offer, Ping, RemoveReplica, With};
use protocol::{Error, Role};
use summary::{Basis, Costs, FallbackReason, Header, Part, Schedule};

use crate::lasting::roles;
use crate::{LONG, REPLICAS, assert_clean, world};

/// Sets a replica's clock fast. A scheduler adds any lead of its stamps to the deadline, so they
/// must have none.
fn outvote(world: &mut World, name: &'static str, hours: i64) {
    world.set_skew(name, SignedDuration::from_hours(hours));
    world.run_for(Duration::from_secs(3));
    let admin = world.admin();
    let health = world.call(LONG, async move { admin.call_at(name, Ping {}).await });
    let lead_s = health.unwrap().unwrap().stamps_ahead_s + 3600.0 * hours as f64;
    assert!(lead_s.abs() < 0.1, "{lead_s}");
}

/// A follower stamps the schedule in time, but can't call the leader until a later one is elected.
#[test]
fn a_schedule_that_reaches_the_leader_after_its_deadline_is_refused() {
    let (late, in_time) = ((200, Err(Some(Rule::Schedule))), (5000, Ok(())));
    for (fast_hours, (allowed_ms, expected)) in [(0, late), (0, in_time), (24, late), (24, in_time)]
    {
        let mut world = world(0, 3);
        for name in ["scheduler-1", "scheduler-2", "a1", "a2", "a3", "a4"] {
            world.kill(name, Loss::Unsynced);
        }
        let admin = world.admin();
        let frozen = world.call(LONG, async move { admin.close(2).await });
        let frozen = frozen.unwrap().unwrap();
        let parts = frozen.areas.iter().map(|(id, area)| Part {
            area: id.clone(),
            // The fallback need not lie in a summary's set.
            basis: match area.basis {
                Basis::Summary { .. } => Basis::Fallback(FallbackReason::Unusable),
                fallback => fallback,
            },
            ties: area.ties.clone(),
            setpoints: vec![area.fallback.into(); frozen.cycle.periods as usize],
        });
        let header = Header {
            cycle: 2,
            start: frozen.cycle.start,
            costs: Costs::default(),
            congested: Vec::new(),
        };
        let offer = Offer {
            inputs: None,
            refreezes: frozen.refreezes,
            payload: Schedule::new(header, parts.collect()).encode().into(),
        };
        world.run_for(Duration::from_secs(1));

        let (leader, others) = roles(&mut world, 3);
        if fast_hours > 0 {
            outvote(&mut world, others[0], fast_hours);
        }
        world.kill(leader, Loss::Unsynced);
        let deadline = Timestamp::UNIX_EPOCH + world.now() + Duration::from_millis(allowed_ms);
        let scheduler = world.client(Role::Scheduler, "scheduler-1");
        let publish = async move {
            let offer = With(offer, Some(deadline));
            scheduler.call_at(others[0], offer).await
        };
        let published = world.call(LONG, publish).unwrap();
        let late = |it: Error| it.rule().filter(|_| it.to_string().contains("deadline"));
        assert_eq!(published.map(drop).map_err(late), expected);
    }
}

#[test]
fn a_late_copy_of_a_change_of_members_undoes_no_later_one() {
    let mut world = world(0, 3);
    let admin = world.admin();
    let outcomes = world.call(4 * LONG, async move {
        let (id, address) = (3, REPLICAS[2].to_owned());
        let (add, remove) = (AddReplica { id, address }, RemoveReplica { id });
        let seen = async || {
            admin
                .call_at(REPLICAS[0], Ping {})
                .await
                .unwrap()
                .committed_index
        };
        let mut outcomes = Vec::new();
        // The first time, the later order changes nothing.
        for _ in 0..2 {
            let before = seen().await;
            admin.change_members(add.clone()).await.unwrap();
            outcomes.push(admin.order(remove.clone(), before).await);
            admin.change_members(remove.clone()).await.unwrap();
        }
        let before = seen().await;
        admin.change_members(remove).await.unwrap();
        outcomes.push(admin.order(add, before).await);
        outcomes
    });
    for outcome in outcomes.unwrap() {
        assert_eq!(outcome.map_err(|it| it.rule()), Err(Some(Rule::Overtaken)));
    }
    assert_eq!(world.health(REPLICAS[0]).unwrap().members.len(), 2);
}

/// Both wait a second at a follower that can't call its leader. The close names no state that its sender saw.
#[test]
fn held_up_calls_of_an_earlier_client_undo_no_later_order() {
    let mut world = world(0, 3);
    let (leader, others) = roles(&mut world, 3);
    let admin = world.admin();
    let overview = world.call(LONG, async move { admin.overview().await });
    let seen = overview.unwrap().unwrap().revision;
    let order = move |standing| {
        let order = SetStanding {
            area: "a4".into(),
            standing,
            note: String::new(),
        };
        With(order, Some(seen))
    };
    world.deliver_after_cuts();
    world.block_calls(others[0], leader);
    let admin = world.admin();
    world.spawn(async move {
        let release = admin.call_at(others[0], order(Standing::Active));
        tokio::join!(release, admin.call_at(others[0], Close { cycle: 2 }))
    });
    world.run_for(Duration::from_secs(1));

    let admin = world.admin();
    let later = world.call(LONG, async move {
        admin.call_at(leader, order(Standing::Held)).await?;
        let (cycle, seconds, cause) = (2, 30, String::new());
        admin
            .call_at(
                leader,
                Delay {
                    cycle,
                    seconds,
                    cause,
                },
            )
            .await
    });
    later.unwrap().unwrap();
    world.mend_links();
    world.run_for(LONG);
    let admin = world.admin();
    let view = world.call(LONG, async move { admin.view("a4").await });
    let view = view.unwrap().unwrap();
    let found = (
        view.status.standing,
        view.cycle.number,
        view.cycle.closed_at,
    );
    assert_eq!(found, (Standing::Held, 2, None));
}

#[test]
fn a_late_copy_of_an_order_brings_no_removed_tie_back() {
    let mut world = world(0, 3);
    let admin = world.admin();
    let late = world.call(LONG, async move {
        let [tie, feeder, neighbour, note] = ["t9", "a3", "a4", "mistyped"].map(String::from);
        let add = AddTie {
            tie: tie.clone(),
            feeder,
            neighbour,
        };
        let seen = admin.overview().await?.revision;
        admin.order(add.clone(), seen).await?;
        admin.call(RemoveTie { tie, note }).await?;
        assert!(admin.view("a4").await?.ties.is_empty());
        admin.order(add, seen).await
    });
    assert_eq!(late.unwrap().unwrap_err().rule(), Some(Rule::Overtaken));
    assert_clean(world);
}
