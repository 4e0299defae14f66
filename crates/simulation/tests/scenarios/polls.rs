//! What an area's poll is woken for.

use std::time::Duration;

use flexgate_simulation::Loss;
use protocol::calls::Receive;
use protocol::{Error, Role};
use tokio::time::{Instant, sleep};

use crate::{LONG, world};

#[test]
fn a_poll_hears_of_its_own_writes_together_and_of_a_gate_at_once() {
    let mut world = world(30, 5);
    world.run_for(Duration::from_secs(3));
    world.kill("a1", Loss::Unsynced);
    let (area, admin) = (world.client(Role::Area, "a1"), world.admin());
    let polled = world.call(LONG, async move {
        let session = area.start("a1").await?;
        let withdraw = async |cause| {
            sleep(Duration::from_millis(100)).await;
            session.withdraw(true, cause).await
        };
        let before = area.view("a1").await?.revision;
        let twice = async { withdraw("one").await.and(withdraw("two").await) };
        let (echo, ()) = futures::try_join!(area.watch("a1", before), twice)?;
        assert_eq!(echo.revision, area.view("a1").await?.revision);

        let (began, cycle) = (Instant::now(), echo.cycle.number);
        let close = async { withdraw("three").await.and(admin.close(cycle).await) };
        let (news, _) = futures::try_join!(area.watch("a1", echo.revision), close)?;
        assert!(news.cycle.closed_at.is_some() && began.elapsed() < Duration::from_millis(400));
        Ok::<_, Error>(())
    });
    polled.unwrap().unwrap();
}

#[test]
fn the_closing_of_a_gate_does_not_shorten_a_wait_for_its_schedule() {
    let mut world = world(31, 3);
    world.run_for(Duration::from_secs(3));
    for scheduler in ["scheduler-1", "scheduler-2"] {
        world.kill(scheduler, Loss::Unsynced);
    }
    let admin = world.admin();
    let waited = world.call(LONG, async move {
        let cycle = admin.overview().await?.cycle.number;
        let receive = Receive {
            area: "a1".into(),
            cycle,
            wait_ms: 10_000,
        };
        let end = async {
            sleep(Duration::from_secs(1)).await;
            admin.close(cycle).await?;
            sleep(Duration::from_secs(8)).await;
            let (advance, cause) = (1, String::new());
            admin
                .call(ledger::Skip {
                    cycle,
                    advance,
                    cause,
                })
                .await
        };
        let address = admin.survey(LONG).await.0.remove(0).0;
        let (answer, ended) = futures::join!(admin.call_at(&address, receive), end);
        ended.map(|_| answer)
    });
    let answer = waited.unwrap().unwrap();
    assert!(matches!(answer, Err(Error::NotFound(_))), "{answer:?}");
}

/// An idle area's heartbeats are 2 s apart, so by themselves they would find the silence too late.
#[test]
fn a_leader_that_is_cut_off_at_the_gate_leaves_every_result_in_within_two_seconds() {
    for seed in 0..20 {
        let mut world = world(seed, 3);
        world.run_for(Duration::from_millis(4000 + 100 * seed));
        let (leader, began) = (world.leader().unwrap(), world.now());
        world.set_cut(&leader, true);
        world.run_cycle().unwrap();
        let took = world.now() - began;
        assert!(took < Duration::from_secs(2), "seed {seed}: {took:?}");
    }
}
