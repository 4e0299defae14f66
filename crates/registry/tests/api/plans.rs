//! The plans that give schedulers a head start.

use ledger::Rule;
use protocol::Error;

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
        vec![[1e30, 0.0]; 2],
    ] {
        let refused = area.send_plan(1, 0, bad).await;
        assert!(matches!(refused, Err(Error::Invalid(_))));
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
