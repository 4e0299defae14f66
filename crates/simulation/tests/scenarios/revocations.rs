//! A revocation that was never committed covers no one.

use std::time::Duration;

use flexgate_simulation::Loss;
use ledger::Revoke;
use protocol::calls::{ListRevocations, Ping};
use protocol::{Caller, Identity, Role};

use super::{LONG, assert_clean, serves_within, world};

#[test]
fn a_revocation_that_was_overwritten_is_not_revived_by_a_restart() {
    let mut world = world(41, 3);
    let (admin, viewer) = (world.admin(), world.client(Role::Viewer, "v"));
    let leader = world.leader().unwrap();
    let revoke = Revoke {
        serial: Caller::simulated(Identity::new(Role::Viewer, "v")).serial,
        expires: jiff::Timestamp::MAX,
        note: String::new(),
        notice: Some("never committed".into()),
    };
    let others = ["registry-1", "registry-2", "registry-3"].map(String::from);
    let others: Vec<_> = others.into_iter().filter(|it| *it != leader).collect();
    others.iter().for_each(|it| world.set_cut(it, true));
    let at = leader.clone();
    let order = async move { admin.call_at(&at, revoke).await };
    let answer = world.call(Duration::from_secs(1), order);
    assert!(!matches!(answer, Some(Ok(_))));
    world.kill(&leader, Loss::Unsynced);
    world.run_for(LONG);
    others.iter().for_each(|it| world.set_cut(it, false));
    assert!(serves_within(&mut world, &others[0], LONG));
    world.start(&leader);
    assert!(serves_within(&mut world, &leader, LONG));

    let asked = async move {
        viewer.call_at(&leader, Ping {}).await?;
        viewer.call_at(&leader, ListRevocations {}).await
    };
    assert!(world.call(LONG, asked).unwrap().unwrap().notices.is_empty());
    assert_clean(world);
}
