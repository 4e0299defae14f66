//! However late a live area hears of a tie's switch, its results and fallbacks are right.

mod awaited;
mod live;
mod rig;

use std::time::Duration;

use ledger::{AreaView, Declare, Report, Verdict};
use protocol::calls::Call;
use rig::{Rig, before_noon, until};
use tokio::time::sleep;

impl Rig {
    /// From now on the area hears nothing from its watch, though its other calls go through.
    fn hold_watch(&self) {
        self.traffic.send_modify(|traffic| {
            traffic.holding = true;
            traffic.answered.clear();
        });
    }

    fn release_watch(&self) {
        self.traffic.send_modify(|traffic| {
            traffic.holding = false;
            traffic.held.clear();
        });
    }

    /// `a`'s plant says who has fed the tie since `at`.
    fn report(&self, feeder: &str, at: jiff::Timestamp) {
        self.put("ties.csv", format!("time,tie,feeder\n{at},t,{feeder}"));
    }

    async fn await_call(&self, method: &'static str) {
        self.traffic_once(|it| it.answered.contains(&method)).await;
    }
}

#[track_caller]
fn assert_fallback(view: &AreaView, p_mw: f64) {
    let found = view.status.fallback[0];
    assert!((found - p_mw).abs() < 0.01, "{found} MW, not {p_mw}");
}

#[tokio::test]
async fn a_view_that_was_held_up_passes_no_schedule_under_an_old_feeder() {
    let rig = Rig::start().await;
    rig.hold_watch();
    rig.publish_fallbacks().await;
    loop {
        rig.traffic_once(|it| !it.held.is_empty()).await;
        if rig.traffic.borrow().held[0].cycle.number == 2 {
            break;
        }
        rig.traffic.send_modify(|it| it.held.clear());
    }

    // The view that tells of the schedule arrives after the switch, and the next not at all.
    rig.switch("b", before_noon(5)).await;
    rig.traffic.send_modify(|it| it.held.clear());
    rig.await_call(Report::METHOD).await;
    rig.release_watch();

    // Without the section, it can draw 1.5 MW at most, and the schedule asks for 2.6.
    let view = rig.view_once(|view| view.owed.is_empty()).await;
    let result = view.status.last_report.unwrap().verification;
    assert_eq!(result.verdict, Verdict::Failed);
    assert!((result.nearest_safe.unwrap()[0] - 1.5).abs() < 0.05);
}

#[tokio::test]
async fn a_reading_from_after_an_unheard_switch_is_declared_under_the_new_feeder() {
    let rig = Rig::start().await;
    rig.hold_watch();
    rig.switch("b", before_noon(8)).await;
    rig.meter(before_noon(7), 0.7);
    rig.await_call(Declare::METHOD).await;
    assert_fallback(&rig.view_once(|_| true).await, 0.7);
    rig.release_watch();
    let view = rig.view_once(|it| it.status.metered_at == before_noon(7));
    assert_fallback(&view.await, 0.7);
}

#[tokio::test]
async fn a_reading_from_before_a_switch_counts_without_the_section_that_has_gone() {
    let rig = Rig::start().await;
    rig.hold_watch();
    rig.switch("b", before_noon(8)).await;
    rig.meter(before_noon(9), 2.9);
    rig.await_call(Declare::METHOD).await;
    rig.release_watch();
    let is_after_switch = |view: &AreaView| {
        let version = view.status.last_version.as_ref();
        version.is_some_and(|version| version.ties["t"] == "b")
    };
    assert_fallback(&rig.view_once(is_after_switch).await, 0.9);
}

#[tokio::test]
async fn a_switch_that_is_reported_after_the_next_reading_moves_its_section_once() {
    let rig = Rig::start().await;
    rig.meter(before_noon(7), 0.7);
    rig.view_once(|it| it.status.metered_at == before_noon(7))
        .await;
    rig.put(
        "ties.csv",
        format!("time,tie,feeder\n{},t,b", before_noon(8)),
    );
    assert_fallback(&rig.view_once(|it| it.ties["t"].feeder == "b").await, 0.7);

    rig.switch("a", before_noon(6)).await;
    assert_fallback(&rig.view_once(|_| true).await, 2.7);
}

#[tokio::test]
async fn a_switch_in_the_future_is_refused_with_its_cause() {
    let rig = Rig::start().await;
    rig.put(
        "ties.csv",
        "time,tie,feeder\n2072-06-01T11:55:00Z,t,b".into(),
    );
    let status = rig.status_once(|it| !it.refused.is_empty()).await;
    assert!(status.refused["ties.csv"].contains("can't have switched at 2072"));
    assert_eq!(rig.view_once(|_| true).await.ties["t"].feeder, "a");
}

#[tokio::test]
async fn a_refused_switch_waits_until_another_of_its_tie_comes() {
    let rig = Rig::start().await;
    rig.report("b", "2072-06-01T11:55:00Z".parse().unwrap());
    rig.status_once(|it| !it.refused.is_empty()).await;
    rig.put("ties.csv", "time,tie,feeder\n".into());
    rig.meter(before_noon(7), 2.9);
    rig.view_once(|it| it.status.metered_at == before_noon(7))
        .await;
    sleep(Duration::from_secs(3)).await;
    let status = rig.status_once(|_| true).await;
    assert!(status.refused.contains_key("ties.csv"), "{status:?}");
    rig.report("b", before_noon(6));
    rig.status_once(|it| it.refused.is_empty()).await;
    rig.view_once(|it| it.ties["t"].feeder == "b").await;
}

#[tokio::test]
async fn a_feeder_that_is_neither_neighbour_is_refused_as_it_arrives() {
    let rig = Rig::start().await;
    rig.report("B", before_noon(6));
    let status = rig.status_once(|it| !it.refused.is_empty()).await;
    let cause = &status.refused["ties.csv"];
    assert!(cause.contains("only a or b can feed t"), "{cause}");
    assert!(!rig.traffic.borrow().answered.contains(&"Switch"));
}

#[tokio::test]
async fn a_summary_is_saved_only_after_the_reading_that_came_before_it() {
    let rig = Rig::start().await;
    let first = rig.view_once(|_| true).await.status.last_version;
    let lag = Duration::from_secs(1);
    rig.traffic.send_modify(|it| it.declaration_lag = lag);
    rig.meter(before_noon(7), 2.9);
    rig.put(
        "charge.csv",
        format!("time,id,mwh\n{},shed,0.1", before_noon(7)),
    );
    assert_fallback(
        &rig.view_once(|it| it.status.last_version != first).await,
        2.9,
    );
}

#[tokio::test]
async fn a_switch_that_comes_after_a_higher_one_is_not_reported() {
    let rig = Rig::start().await;
    // The second is of an earlier switch, which the registry's history already has.
    let all = [(6, "b", 7, "200"), (5, "a", 8, "200"), (4, "a", 6, "409")];
    for (revision, feeder, minutes, answer) in all {
        let path = |ending| rig.path(&format!("ties@{revision}.csv{ending}"));
        let text = format!("time,tie,feeder\n{},t,{feeder}", before_noon(minutes));
        std::fs::write(path(""), text).unwrap();
        std::fs::write(path(".ready"), "").unwrap();
        until(|| std::fs::read_to_string(path(".ack")).is_ok_and(|it| it.starts_with(answer)))
            .await;
    }
    let is_told =
        |it: &AreaView| it.status.alarms.contains_key("revisions") && it.ties["t"].feeder == "b";
    let tie = &rig.view_once(is_told).await.ties["t"];
    assert_eq!((tie.revision, tie.disputed), (1, false));
}

#[tokio::test]
async fn a_row_that_takes_back_a_later_switch_disputes_the_tie_until_a_new_date_comes() {
    let rig = Rig::start().await;
    for (feeder, minutes) in [("b", 8), ("a", 6)] {
        rig.report(feeder, before_noon(minutes));
        rig.view_once(|it| it.ties["t"].feeder == feeder).await;
    }
    rig.report("b", before_noon(8));
    rig.view_once(|it| it.ties["t"].disputed).await;
    rig.report("b", before_noon(5));
    let view = rig.view_once(|it| !it.ties["t"].disputed).await;
    assert_eq!(view.ties["t"].feeder, "b");
}

#[tokio::test]
async fn a_switch_that_is_repeated_all_the_time_holds_nothing_up() {
    let rig = Rig::start().await;
    let stays = async {
        loop {
            let text = format!("time,tie,feeder\n{},t,b", before_noon(8));
            rig.put("ties.csv", text);
            sleep(Duration::from_millis(20)).await;
        }
    };
    let is_fed_by = |view: &AreaView, feeder| {
        let version = view.status.last_version.as_ref();
        version.is_some_and(|version| version.ties["t"] == feeder)
    };
    let switches = async {
        rig.view_once(|view| is_fed_by(view, "b")).await;
        rig.switch("a", before_noon(7)).await;
        rig.view_once(|view| is_fed_by(view, "a")).await
    };
    tokio::select! {
        view = switches => assert_eq!(view.ties["t"].revision, 2),
        () = stays => {}
    }
}

#[tokio::test]
async fn an_area_with_a_bad_area_toml_reports_once_and_names_it() {
    let rig = Rig::start().await;
    rig.put("area.toml", "id = ".into());
    rig.status_once(|it| it.uncertified.is_some()).await;
    rig.publish_fallbacks().await;
    rig.status_once(|it| it.followed == Some(1)).await;
    let result = rig.view_once(|_| true).await.status.last_report.unwrap();
    assert!(result.verification.detail.starts_with("area.toml"));
    let answered = rig.traffic.borrow().answered.clone();
    let reports = answered.iter().filter(|it| **it == Report::METHOD);
    assert_eq!(reports.count(), 1);
}

#[tokio::test]
async fn reports_that_disagree_withdraw_the_outputs_with_an_alarm_in_the_registry() {
    let rig = Rig::start().await;
    rig.publish_fallbacks().await;
    rig.status_once(|it| it.followed == Some(1)).await;
    let is_told = || {
        std::fs::read_to_string(rig.path("state/outputs/now.csv"))
            .unwrap()
            .contains("shed")
    };
    assert!(is_told());

    // The neighbour's clock is fast, so the switch back seems to have come first.
    rig.switch("b", before_noon(2)).await;
    rig.put(
        "ties.csv",
        format!("time,tie,feeder\n{},t,a", before_noon(4)),
    );
    let is_disputed = |it: &AreaView| it.status.alarms.values().any(|it| it.contains("disagree"));
    rig.view_once(is_disputed).await;
    rig.status_once(|it| {
        it.uncertified
            .as_ref()
            .is_some_and(|it| it.contains("disagree"))
    })
    .await;
    assert!(!is_told());

    rig.put(
        "ties.csv",
        format!("time,tie,feeder\n{},t,a", before_noon(1)),
    );
    let view = rig
        .view_once(|it| it.status.alarms.keys().eq(["generous"]))
        .await;
    assert!(view.status.may_be_generous() && !view.status.is_in_alarm());
    rig.status_once(|it| it.saved.is_some() && it.alarm.is_none())
        .await;
    assert!(is_told());
}

#[tokio::test]
async fn readings_count_while_a_tie_is_disputed() {
    let rig = Rig::start().await;
    rig.switch("b", before_noon(6)).await;
    rig.report("a", before_noon(8));
    rig.view_once(|it| it.ties["t"].disputed).await;
    rig.status_once(|it| {
        it.uncertified
            .as_ref()
            .is_some_and(|it| it.contains("disagree"))
    })
    .await;
    rig.meter(before_noon(5), 1.2);
    assert_fallback(
        &rig.view_once(|it| it.status.metered_at == before_noon(5))
            .await,
        1.2,
    );
}

#[tokio::test]
async fn switches_that_a_cut_holds_up_all_arrive_even_after_a_restart() {
    let mut rig = Rig::start().await;
    rig.traffic.send_modify(|it| it.is_cut = true);
    for (feeder, minutes) in [("b", 9), ("a", 8), ("b", 7)] {
        rig.report(feeder, before_noon(minutes));
        until(|| is_journalled(&rig, before_noon(minutes))).await;
    }
    rig.stop_area().await;
    rig.traffic.send_modify(|it| it.is_cut = false);
    rig.run_area();
    let view = rig
        .view_once(|it| it.ties["t"].switched_at == before_noon(7))
        .await;
    assert_eq!(
        (view.ties["t"].revision, view.ties["t"].disputed),
        (3, false)
    );
}

#[tokio::test]
async fn a_restart_with_saved_switches_costs_no_result_and_replays_none() {
    let mut rig = Rig::start().await;
    let [kept, copy] = ["kept", "copy"].map(|it| rig.path(it));
    for (feeder, minutes) in [("b", 9), ("a", 8)] {
        rig.report(feeder, before_noon(minutes));
        rig.view_once(|it| it.ties["t"].feeder == feeder).await;
        rig.stop_area().await;
        if !copy.exists() {
            std::fs::create_dir(&copy).unwrap();
            for file in kept.read_dir().unwrap().flatten() {
                _ = std::fs::copy(file.path(), copy.join(file.file_name()));
            }
            rig.run_area();
        }
    }
    // Its disk is rolled back to before the second. The last process's threads may still make that folder anew.
    let lost = rig.path("lost");
    std::fs::create_dir(&lost).unwrap();
    let is_rolled_back = (0..100).any(|n| {
        std::fs::rename(&kept, lost.join(n.to_string())).unwrap();
        std::fs::rename(&copy, &kept).is_ok()
    });
    assert!(is_rolled_back);
    rig.publish_fallbacks().await;
    rig.run_area();
    let view = rig.view_once(|it| it.owed.is_empty()).await;
    assert_eq!(
        view.status.last_report.unwrap().verification.verdict,
        Verdict::Passed
    );
    assert_eq!((&*view.ties["t"].feeder, view.ties["t"].revision), ("a", 2));
}

#[tokio::test]
async fn a_switch_that_looks_like_an_earlier_one_is_reported_too() {
    let rig = Rig::start().await;
    for (feeder, revision) in [("b", 1), ("a", 2), ("b", 3)] {
        rig.report(feeder, before_noon(9));
        rig.view_once(|it| it.ties["t"].revision == revision).await;
    }
    rig.switch("b", before_noon(9)).await;
    let tie = &rig.view_once(|_| true).await.ties["t"];
    assert_eq!((&*tie.feeder, tie.disputed), ("b", false));
}

#[tokio::test]
async fn a_waiting_switch_of_a_tie_that_has_gone_is_dropped() {
    let mut rig = Rig::start().await;
    let (tie, note) = ("t".into(), String::new());
    let admin = rig.client("admin:admin");
    admin.call(ledger::RemoveTie { tie, note }).await.unwrap();
    rig.report("b", before_noon(9));
    // Until its sender has an answer, a new process may judge the report afresh, and by the new config.
    let is_answer = |name: &str| name.starts_with("ties@") && name.ends_with(".ack");
    let names = || std::fs::read_dir(rig.path("")).unwrap().flatten();
    until(|| names().any(|it| is_answer(&it.file_name().to_string_lossy()))).await;
    until(|| is_journalled(&rig, before_noon(9))).await;
    rig.stop_area().await;
    rig.run_area_with(Vec::new());
    let has_no_tie = |it: &ledger::Version| it.ties.is_empty();
    rig.view_once(|it| it.status.last_version.as_ref().is_some_and(has_no_tie))
        .await;
}

#[tokio::test]
async fn a_new_enrolment_brings_back_a_refused_reading_and_a_withdrawn_summary() {
    let rig = Rig::start().await;
    let version = |view: &AreaView| view.status.last_version.as_ref().unwrap().number;
    let admin = rig.client("admin:admin");
    let release = ledger::SetStanding {
        area: "a".into(),
        standing: ledger::Standing::Active,
        note: String::new(),
    };
    admin.call(release).await.unwrap();
    let enrol = |mva| ledger::Enrol {
        area: "a".into(),
        operator: "o".into(),
        terms: ledger::Terms {
            limits: Some(ledger::Limits::either_way(mva)),
            ..Default::default()
        },
        fallback: Default::default(),
    };
    let is_full = |view: &AreaView| view.status.waiting_since.is_none();
    let before = version(&rig.view_once(is_full).await);
    admin.call(enrol(4.0)).await.unwrap();
    rig.view_once(|it| version(it) > before && is_full(it))
        .await;

    rig.meter(before_noon(5), 4.5);
    rig.view_once(|it| !it.status.findings.is_empty()).await;
    admin.call(enrol(9.0)).await.unwrap();
    assert_fallback(
        &rig.view_once(|it| it.status.metered_at == before_noon(5))
            .await,
        4.5,
    );
}

#[tokio::test]
async fn a_revocation_and_release_that_a_cut_hid_cost_no_summary() {
    use ledger::Standing::{Active, Revoked};
    let rig = Rig::start().await;
    let admin = rig.client("admin:admin");
    let order = |standing| ledger::SetStanding {
        area: "a".into(),
        standing,
        note: String::new(),
    };
    let is_full = |view: &AreaView| view.status.waiting_since.is_none();
    rig.view_once(is_full).await;
    // The watch that is under way brings this view, and the next waits for the cut to heal.
    rig.hold_watch();
    admin.call(order(Active)).await.unwrap();
    rig.traffic_once(|it| !it.held.is_empty()).await;
    rig.traffic.send_modify(|it| it.is_cut = true);
    for standing in [Revoked, Active] {
        admin.call(order(standing)).await.unwrap();
    }
    rig.release_watch();
    rig.traffic.send_modify(|it| it.is_cut = false);
    rig.view_once(is_full).await;
}

/// Whether the area has saved a switch of that date.
fn is_journalled(rig: &Rig, at: jiff::Timestamp) -> bool {
    let journal = std::fs::read(rig.path("state/journal")).unwrap_or_default();
    String::from_utf8_lossy(&journal).contains(&at.to_string())
}
