//! What an area's poll is woken for.

use std::time::Duration;

use flexgate_simulation::Loss;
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
