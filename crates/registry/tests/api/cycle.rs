//! A cycle as its parties see it, and the checks before a schedule is published.

use ledger::{EventKind, Rule, Verdict};
use protocol::calls::{ReadSetpoints, Watch};
use protocol::{Error, Span, Submission};
use summary::{Basis, Digest, FallbackReason, Part};

use crate::exchange::*;

#[tokio::test]
async fn an_area_can_wait_for_its_part_or_for_the_skip() {
    let exchange = Exchange::new().await;
    let (scheduler, (a, _)) = (exchange.client("scheduler:1"), exchange.ready("a").await);
    let (delivery, schedule) = tokio::join!(a.await_delivery("a", 1), async {
        a.view("a").await.unwrap();
        close_and_publish(&scheduler, 1).await
    });
    assert_eq!(delivery.unwrap().id(), schedule.id());
    let skip = ledger::Skip {
        cycle: 2,
        advance: 1,
        cause: String::new(),
    };
    scheduler.close(2).await.unwrap();
    let (delivery, _) = tokio::join!(a.await_delivery("a", 2), scheduler.call(skip));
    assert!(matches!(delivery, Err(Error::NotFound(_))));
}

#[tokio::test]
async fn a_schedule_reaches_the_areas_and_the_first_result_stands() {
    let exchange = Exchange::new().await;
    let scheduler = exchange.client("scheduler:1");
    let (a, session) = exchange.ready("a").await;
    let payload = submission("a", 1).payload;
    assert_eq!(
        scheduler.fetch(&[Digest::of(&payload)]).await,
        Ok(vec![payload])
    );

    let first = close_and_publish(&scheduler, 1).await;
    let second = close_and_publish(&scheduler, 2).await;
    assert_eq!(a.view("a").await.unwrap().owed, [2, 1]);
    assert_eq!(a.receive("a", 1).await.unwrap().part, first.parts()[0]);
    assert!(matches!(a.receive("a", 3).await, Err(Error::NotFound(_))));
    let (area, cycle) = ("a".into(), 2);
    let fallback = a.call(ReadSetpoints { area, cycle }).await.unwrap();
    assert_eq!(fallback.basis, Basis::Fallback(FallbackReason::OtherCycle));
    assert_eq!(fallback.periods, [[7.0, 1.5]; 2]);

    let report = |id, verdict| session.report(1, id, 1, found(verdict));
    let mixed_up = report(second.id(), Verdict::Passed).await;
    assert_eq!(mixed_up.unwrap_err().rule(), Some(Rule::Schedule));
    for verdict in [Verdict::Failed, Verdict::Passed] {
        assert_eq!(
            report(first.id(), verdict).await,
            Ok(found(Verdict::Failed))
        );
    }

    // A scheduler that missed its answer learns that it won, however late it asks.
    let frozen = scheduler.frozen(1).await.unwrap();
    assert_eq!(scheduler.publish(&frozen, &first).await, Ok(()));
    let rival = schedule(&frozen, |parts| parts[0].setpoints[0][0] = 6.0);
    let lost = scheduler.publish(&frozen, &rival).await;
    assert_eq!(lost.unwrap_err().rule(), Some(Rule::Cycle));
    assert_eq!(a.find_schedule(first.id()).await.unwrap().cycle.number, 1);
    let versions = a.versions("a", Span::ALL).await.unwrap();
    assert_eq!((versions.len(), versions[0].error_mva), (1, 1.0));
}

#[tokio::test]
async fn a_schedule_that_does_not_fit_is_refused_with_its_cause() {
    let exchange = Exchange::new().await;
    let scheduler = exchange.client("scheduler:1");
    exchange.ready("a").await;
    let frozen = scheduler.close(1).await.unwrap();
    type Spoil = fn(&mut Vec<Part>);
    let cases: [(Spoil, &str); 10] = [
        (
            |it| it[0].setpoints[1][1] = 10.001,
            "area a: period 1 passes facet 1",
        ),
        (
            |it| it[0].setpoints[1][0] = 8.001,
            "area a: the series passes link 0",
        ),
        (
            |it| it[0].setpoints[0][0] = f64::NAN,
            "area a: period 0 needs one finite",
        ),
        (
            |it| it[0].setpoints.truncate(1),
            "area a: there are 1 setpoints",
        ),
        (|it| it[0].ties.clear(), "area a: its ties"),
        (
            |it| it[0].basis = it[1].basis,
            "area a: its version, or its reason",
        ),
        (
            |it| it[1].basis = it[0].basis,
            "area b: its version, or its reason",
        ),
        (
            |it| it[1].setpoints[1][0] += 2.0,
            "area b: its setpoints are not",
        ),
        (|it| it.truncate(2), "each of the 3 frozen areas once"),
        (
            |it| it.push(it[0].clone()),
            "each of the 3 frozen areas once",
        ),
    ];
    for (spoil, cause) in cases {
        let refusal = scheduler.publish(&frozen, &schedule(&frozen, spoil)).await;
        let refusal = refusal.unwrap_err();
        assert_eq!(refusal.rule(), Some(Rule::Schedule));
        assert!(refusal.to_string().contains(cause), "{refusal}");
    }
    let dropped = schedule(&frozen, |parts| {
        parts[0].basis = Basis::Fallback(FallbackReason::Unusable);
        parts[0].setpoints.fill(vec![7.0, 1.5]);
    });
    scheduler.publish(&frozen, &dropped).await.unwrap();
}

#[tokio::test]
async fn a_switch_after_the_gate_reaches_the_schedule_and_the_timeline_says_why() {
    let exchange = Exchange::new().await;
    let scheduler = exchange.client("scheduler:1");
    let (a, session) = exchange.ready("a").await;
    let frozen = scheduler.close(1).await.unwrap();
    exchange
        .client("area:b")
        .switch("b", "t", "b", None)
        .await
        .unwrap();
    let late = session.submit(submission("a", 2)).await;
    assert_eq!(late.unwrap_err().rule(), Some(Rule::GateClosed));
    let stale = scheduler.publish(&frozen, &schedule(&frozen, |_| {})).await;
    assert_eq!(stale.unwrap_err().rule(), Some(Rule::Refrozen));
    let published = close_and_publish(&scheduler, 1).await;
    assert_eq!(published.parts()[0].setpoints[0], [5.0, 1.0]);
    assert_eq!(published.parts()[1].setpoints[0], [7.0, 1.5]);

    use EventKind::*;
    let span = Span {
        limit: 7,
        ..Span::cycles(1, 1)
    };
    let events = a.timeline(Some("a"), span).await.unwrap();
    let kinds: Vec<_> = events.iter().map(|event| event.kind).collect();
    assert_eq!(
        kinds,
        [
            Submitted, Closed, Switched, Refused, FellBack, Refrozen, Published
        ]
    );
    assert_eq!(events[2].detail, "tie t is now fed by b");
}

#[tokio::test]
async fn a_poll_sleeps_through_other_areas_writes() {
    let exchange = Exchange::new().await;
    let (c, _) = exchange.ready("c").await;
    let scheduler = exchange.client("scheduler:1");
    let seen = scheduler.overview().await.unwrap();
    // One poll, not the client's loop, so that any early answer shows.
    let poll = c.call(Watch {
        area: "c".into(),
        after: c.view("c").await.unwrap().revision,
        wait_ms: 60_000,
    });
    let (view, gate, ()) = tokio::join!(poll, scheduler.watch_gate(&seen), async {
        exchange.ready("a").await;
        exchange.ready("b").await;
        scheduler.close(1).await.unwrap();
    });
    assert!(view.unwrap().cycle.closed_at.is_some());
    assert!(gate.unwrap().cycle.closed_at.is_some());
}

#[tokio::test]
async fn only_a_well_formed_summary_is_saved() {
    let exchange = Exchange::new().await;
    let (_, session) = exchange.ready("c").await;
    let whole = submission("c", 2);
    let cut_short = Submission {
        payload: whole.payload.slice(..whole.payload.len() - 1),
        ..whole
    };
    let refusal = session.submit(cut_short).await;
    assert!(matches!(refusal, Err(Error::Invalid(_))), "{refusal:?}");
    // A cause of any length is cut to fit, so that it can't get a withdrawal refused.
    session.withdraw(true, &"é".repeat(5000)).await.unwrap();
}

#[tokio::test]
async fn the_longest_alive_scheduler_is_the_active_one() {
    let exchange = Exchange::new().await;
    let service = exchange.service();
    tokio::time::pause();
    let mut alive = Vec::new();
    // Scheduler 2 falls quiet after its second ping, and then counts as dead.
    let pauses_ms = [100, 100, 100, 200, 100, 1000, 100, 100, 100];
    for (name, ms) in ["2", "1", "2", "1", "1", "1", "1", "1", "2"]
        .into_iter()
        .zip(pauses_ms)
    {
        alive.push(ping(&service, name).await.join(" "));
        tokio::time::advance(std::time::Duration::from_millis(ms)).await;
    }
    let expected = ["2", "2 1", "2 1", "2 1", "2 1", "1 2", "1 2", "1", "1 2"];
    assert_eq!(alive, expected);
}

#[tokio::test]
async fn every_replica_puts_the_last_publisher_first_until_it_has_died() {
    let exchange = Exchange::new().await;
    close_and_publish(&exchange.client("scheduler:1"), 1).await;
    let service = exchange.service();
    tokio::time::pause();
    assert_eq!(ping(&service, "2").await, ["2"]);
    assert_eq!(ping(&service, "1").await, ["1", "2"]);
    for _ in 0..2 {
        tokio::time::advance(std::time::Duration::from_secs(1)).await;
        ping(&service, "2").await;
    }
    // Its return must not start a second solve either.
    assert_eq!(ping(&service, "1").await, ["2", "1"]);
}

#[tokio::test]
async fn asking_with_a_dead_schedulers_certificate_does_not_revive_it() {
    let exchange = Exchange::new().await;
    let status = exchange.client("scheduler:1");
    let health = status.call(protocol::calls::Ping {}).await.unwrap();
    assert_eq!(health.schedulers, [""; 0]);
    assert_eq!(ping(&exchange.service(), "2").await, ["2"]);
}

async fn ping(service: &impl protocol::Handler, scheduler: &str) -> Vec<String> {
    use protocol::calls::{Call, Message, Ping, With};
    let caller = caller(&format!("scheduler:{scheduler}"));
    let reply = service.handle(
        &caller,
        Ping::METHOD,
        With(Ping {}, Some(Vec::new())).encode(),
    );
    let health = protocol::Health::decode(reply.await.unwrap());
    health.unwrap().schedulers
}

#[tokio::test]
async fn a_watch_for_changes_lists_only_the_areas_that_have_changed() {
    let exchange = Exchange::new().await;
    let scheduler = exchange.client("scheduler:1");
    let changes = async |after| {
        let overview = scheduler.watch_changes(after).await.unwrap();
        let areas = overview.areas.into_iter().map(|it| it.area);
        (overview.revision, Vec::from_iter(areas))
    };
    let (revision, areas) = changes(0).await;
    assert_eq!(areas, ["a", "b", "c"]);
    exchange.ready("b").await;
    let (revision, areas) = changes(revision).await;
    assert_eq!(areas, ["b"]);
    scheduler.close(1).await.unwrap();
    assert_eq!(changes(revision).await.1, ["a", "b", "c"]);
}

#[tokio::test]
async fn a_summary_may_come_as_a_patch_against_its_own_areas_last_alone() {
    use protocol::calls::{Upload, With};
    let exchange = Exchange::new().await;
    let ((client, session), _) = tokio::join!(exchange.ready("a"), exchange.ready("b"));
    let whole = submission("a", 2).payload;
    let send = |counter, base: &str| {
        let (base, mut submission) = (submission(base, 1).payload, submission("a", 2));
        submission.payload = protocol::patch::make(&base, &whole).unwrap().into();
        let (area, incarnation) = ("a".into(), session.incarnation());
        let stamp = ledger::Stamp {
            area,
            incarnation,
            counter,
        };
        client.call(With(
            Upload { stamp, submission },
            Some(summary::Digest::of(&base)),
        ))
    };
    assert!(matches!(send(8, "b").await, Err(Error::Invalid(_))));
    send(9, "a").await.unwrap();
    let saved = client.view("a").await.unwrap().status.last_version.unwrap();
    assert_eq!((saved.number, saved.bytes), (2, whole.len() as u64));
    assert_eq!(client.fetch(&[saved.digest]).await.unwrap(), [whole]);
}
