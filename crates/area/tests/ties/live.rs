//! A pass is followed while its period runs, whatever the gates and the machine's clock do.

use jiff::SignedDuration;
use ledger::Verdict;

use crate::rig::{Rig, before_noon, go_live};

#[tokio::test]
async fn a_pass_is_followed_though_the_next_gate_closes_before_its_answer_comes() {
    go_live(SignedDuration::ZERO);
    let rig = Rig::start().await;
    rig.traffic.send_modify(|it| it.holding_reports = true);
    rig.publish_fallbacks().await;
    let view = rig.view_once(|it| it.status.last_report.is_some()).await;
    let verdict = view.status.last_report.unwrap().verification.verdict;
    assert_eq!(verdict, Verdict::Passed);
    rig.publish_fallbacks().await;
    rig.traffic_once(|it| it.cycle_seen == 3).await;
    rig.traffic.send_modify(|it| it.holding_reports = false);

    rig.status_once(|it| it.followed == Some(2)).await;
    let running = std::fs::read_to_string(rig.path("state/outputs/running.csv")).unwrap();
    assert!(running.contains(&format!("{},shed", before_noon(0))));
}

#[tokio::test]
async fn a_start_on_an_empty_disk_takes_up_every_pass_that_is_in_force() {
    go_live(SignedDuration::ZERO);
    let mut rig = Rig::start().await;
    for cycle in [1, 2] {
        rig.publish_fallbacks().await;
        rig.status_once(|it| it.followed == Some(cycle)).await;
    }
    rig.stop_area().await;
    rig.lose_state();
    rig.run_area();
    rig.status_once(|it| it.followed == Some(2)).await;
    let running = rig.path("empty/outputs/running.csv");
    let first = format!("{},shed", before_noon(0));
    let is_followed = std::fs::read_to_string(running).is_ok_and(|it| it.contains(&first));
    assert!(
        is_followed
            || rig
                .status_once(|_| true)
                .await
                .alarm
                .is_some_and(|it| it.cycle == 1)
    );
}

#[tokio::test]
async fn an_area_whose_clock_is_ahead_goes_by_the_registrys() {
    go_live(SignedDuration::from_hours(1));
    let rig = Rig::start().await;
    rig.status_once(|it| it.warnings.contains_key("clock"))
        .await;
    rig.publish_fallbacks().await;
    rig.status_once(|it| it.followed == Some(1)).await;
    let now = std::fs::read_to_string(rig.path("state/outputs/now.csv")).unwrap();
    assert!(now.contains("shed"));
}
