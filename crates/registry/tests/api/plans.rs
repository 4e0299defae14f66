//! The plans that give schedulers a head start.

use ledger::Rule;
use protocol::calls::{AwaitDraft, Call, Message, Plan};
use protocol::{Error, Handler};

use crate::exchange::*;

#[tokio::test]
async fn a_plan_reaches_both_schedulers_with_no_entry_and_a_bad_one_neither() {
    let exchange = Exchange::new().await;
    let mut watches = ["scheduler:1", "scheduler:2"].map(|it| exchange.client(it).watch_plans());
    let area = exchange.client("area:a").start("a").await.unwrap();
    let entries = exchange.replica.applied();
    for bad in [
        vec![[1.0, 2.0]],
        vec![[f32::NAN, 0.0]; 2],
        vec![[f32::INFINITY, 0.0]; 2],
    ] {
        let refused = area.send_plan(1, 0, bad).await;
        assert!(matches!(refused, Err(Error::Invalid(_))));
    }
    for mw in [4001.0, 1e30] {
        let beyond = area.send_plan(1, 0, vec![[mw, 0.0]; 2]).await;
        assert_eq!(beyond.unwrap_err().rule(), Some(Rule::Limits));
    }
    let early = area.send_plan(3, 0, vec![[0.0; 2]; 2]).await;
    assert_eq!(early.unwrap_err().rule(), Some(Rule::Cycle));
    for mw in [5.0, 6.0] {
        let periods = vec![[mw, 1.0], [mw, 2.0]];
        area.send_plan(1, 7, periods.clone()).await.unwrap();
        for watch in &mut watches {
            let [plan] = &watch.next().await[..] else {
                panic!("one was sent");
            };
            assert_eq!((&*plan.stamp.area, plan.replaces), ("a", 7));
            assert_eq!(plan.periods, periods);
        }
    }
    assert_eq!(exchange.replica.applied(), entries);
}

#[tokio::test]
async fn a_replica_that_has_yet_to_catch_up_denies_no_area() {
    let (service, area) = (Exchange::unformed().await.service(), caller("area:a"));
    let plan = Plan {
        stamp: ledger::Stamp {
            area: "a".into(),
            incarnation: 1,
            counter: 1,
        },
        cycle: 1,
        replaces: 0,
        periods: vec![[0.0; 2]; 2],
    };
    let draft = AwaitDraft {
        area: "a".into(),
        cycle: 1,
        wait_ms: 0,
    };
    for (method, body) in [
        (Plan::METHOD, plan.encode()),
        (AwaitDraft::METHOD, draft.encode()),
    ] {
        let error = service.handle(&area, method, body).await.unwrap_err();
        assert!(matches!(error, Error::Unavailable(_)), "{error}");
    }
}
