//! A write is held up on its way.

use std::time::Duration;

use flexgate_simulation::Loss;
use jiff::Timestamp;
use ledger::Rule;
use protocol::Role;
use protocol::calls::{AddReplica, Offer, Ping, RemoveReplica, With};
use summary::{Costs, Header, Part, Schedule};

use crate::lasting::roles;
use crate::{LONG, REPLICAS, world};

/// A follower stamps the schedule in time, but can't call the leader until a later one is elected.
#[test]
fn a_schedule_that_reaches_the_leader_after_its_deadline_is_refused() {
    for (allowed_ms, expected) in [(200, Err(Some(Rule::Schedule))), (5000, Ok(()))] {
        let mut world = world(0, 3);
        for name in ["scheduler-1", "scheduler-2", "a1", "a2", "a3", "a4"] {
            world.kill(name, Loss::Unsynced);
        }
        let admin = world.admin();
        let frozen = world.call(LONG, async move { admin.close(2).await });
        let frozen = frozen.unwrap().unwrap();
        let parts = frozen.areas.iter().map(|(id, area)| Part {
            area: id.clone(),
            basis: area.basis,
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
            refreezes: frozen.refreezes,
            payload: Schedule::new(header, parts.collect()).encode().into(),
        };
        world.run_for(Duration::from_secs(1));

        let (leader, others) = roles(&mut world, 3);
        world.kill(leader, Loss::Unsynced);
        let deadline = Timestamp::UNIX_EPOCH + world.now() + Duration::from_millis(allowed_ms);
        let scheduler = world.client(Role::Scheduler, "scheduler-1");
        let publish = async move {
            let offer = With(offer, Some(deadline));
            scheduler.call_at(others[0], offer).await
        };
        let published = world.call(LONG, publish).unwrap();
        assert_eq!(published.map(drop).map_err(|it| it.rule()), expected);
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
