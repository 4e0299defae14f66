//! A gate that waits does so for an area that is likely to save a summary, and for no other.

use ledger::{SetStanding, Standing, Withdraw};
use protocol::calls::Call;

use crate::rig::{NETWORK, Rig};

#[tokio::test]
async fn an_area_is_awaited_once_its_input_is_mended() {
    let rig = Rig::start().await;
    let release = SetStanding {
        area: "a".into(),
        standing: Standing::Active,
        note: String::new(),
    };
    rig.client("admin:admin").call(release).await.unwrap();
    let is_awaited = async || rig.view_once(|_| true).await.status.is_awaited();
    rig.put("outages.csv", "id\nmisspelt".into());
    rig.status_once(|it| it.uncertified.is_some()).await;
    assert!(!is_awaited().await);

    rig.traffic.send_modify(|it| it.losing_summaries = true);
    rig.put("outages.csv", "id".into());
    rig.traffic_once(|it| it.has_lost_summary).await;
    assert!(is_awaited().await);
}

#[tokio::test]
async fn an_area_that_keeps_failing_says_nothing_but_that() {
    let rig = Rig::start().await;
    let overload = async |mw| {
        let before = rig.status_once(|it| it.files.is_some()).await.files;
        rig.traffic.send_modify(|it| it.answered.clear());
        rig.put(
            "network.m",
            NETWORK.replace("2 1 0.5", &format!("2 1 {mw}")),
        );
        rig.status_once(|it| it.files != before && it.uncertified.is_some())
            .await;
        let answered = rig.traffic.borrow().answered.clone();
        answered
            .iter()
            .filter(|it| **it == Withdraw::METHOD)
            .count()
    };
    // The first time, it also withdraws its summary while it tries.
    assert_eq!([overload(20).await, overload(21).await], [2, 1]);
}
