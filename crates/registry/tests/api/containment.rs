//! Whatever one area sends, it reaches no schedule, and fills neither the log nor the disks.

use ledger::{Rule, Stamp, Withdraw};
use protocol::calls::{Fetch, Message, Method, Ping};
use protocol::{Error, Handler, Submission};
use summary::{Basis, Digest, Facets, FallbackReason, Link, Summary};

use crate::exchange::*;

/// Version 2 of area `c`.
fn changed(change: impl FnOnce(&mut Summary)) -> Submission {
    let mut submission = submission("c", 2);
    let mut summary = Summary::decode(&submission.payload).unwrap();
    change(&mut summary);
    submission.payload = summary.encode_naming(Digest::of(b"a stand-in")).into();
    submission
}

#[tokio::test]
async fn a_summary_beyond_the_enrolment_is_not_stored_and_raises_an_alarm() {
    let exchange = Exchange::new().await;
    let (client, session) = exchange.ready("c").await;
    session.withdraw(false, "new input").await.unwrap();
    let sides = [[1., 0., 500.], [-1., 0., 500.], [0., 1., 1.], [0., -1., 1.]];
    let wide = Facets::from_values(2, sides.concat());
    let link = Link {
        terms: vec![(0, 0, 1.0)],
        max: 1e-7,
    };
    let mut unproved = submission("c", 2);
    unproved.payload = Summary::decode(&unproved.payload).unwrap().encode().into();
    let cases = [
        ("names no proof", unproved),
        ("500.000 MW", changed(|it| it.periods[1].facets = wide)),
        ("its plan", changed(|it| it.periods[0].plan[0] = 1e9)),
        ("20 links", changed(|it| it.links = vec![link; 2000])),
    ];
    for (cause, submission) in cases {
        let digests = vec![Digest::of(&submission.payload)];
        let refusal = session.submit(submission).await.unwrap_err();
        assert_eq!(refusal.rule(), Some(Rule::Limits));
        let status = client.view("c").await.unwrap().status;
        assert!(status.findings[0].contains(cause), "{:?}", status.findings);
        assert_eq!(status.basis, Basis::Fallback(FallbackReason::Uncertified));
        let stored = client.call(Fetch { digests }).await;
        assert!(matches!(stored, Err(Error::NotFound(_))));
    }
    session.submit(submission("c", 2)).await.unwrap();
    assert!(client.view("c").await.unwrap().status.findings.is_empty());
}

#[tokio::test]
async fn an_outer_bound_may_have_any_number_of_facets() {
    let exchange = Exchange::new().await;
    let (_, session) = exchange.ready("c").await;
    let many = Facets::from_values(2, [1., 0., 10.].repeat(5000));
    let submission = changed(|it| it.periods[1].outer = many);
    session.submit(submission).await.unwrap();
}

#[tokio::test]
async fn no_setpoint_beyond_the_limits_is_published_even_inside_its_set() {
    let exchange = Exchange::new().await;
    let (_, session) = exchange.ready("c").await;
    // A further column buys any amount of P.
    let sly = changed(|summary| {
        summary.links.clear();
        for period in &mut summary.periods {
            period.columns.push("more".into());
            let sides = [[1., 0., -1., 9.], [0., 1., 0., 9.], [-1., -1., 0., 9.]];
            period.facets = Facets::from_values(3, sides.concat());
        }
    });
    session.submit(sly).await.unwrap();
    let scheduler = exchange.client("scheduler:1");
    let frozen = scheduler.close(1).await.unwrap();
    let asking = |mw| schedule(&frozen, |parts| parts[2].setpoints.fill(vec![mw, 0.0, mw]));
    let refusal = scheduler.publish(&frozen, &asking(401.0)).await;
    assert!(refusal.unwrap_err().to_string().contains("limits"));
    scheduler.publish(&frozen, &asking(400.0)).await.unwrap();
}

#[tokio::test]
async fn an_oversized_write_never_reaches_the_log() {
    let exchange = Exchange::new().await;
    let (client, session) = exchange.ready("c").await;
    let log_length = async || client.call(Ping {}).await.unwrap().last_log_index;
    let before = log_length().await;
    let many = (0..300).map(|tie| (tie.to_string(), "a".to_owned()));
    let long = [("t".to_owned(), "a".repeat(3_900_000))];
    for ties in [many.collect(), long.into()] {
        let submission = Submission {
            ties,
            ..submission("c", 2)
        };
        let refusal = session.submit(submission).await.unwrap_err();
        assert_eq!(refusal.rule(), Some(Rule::Malformed));
    }
    assert_eq!(log_length().await, before);
}

#[tokio::test]
async fn refused_writes_use_up_an_allowance_that_each_cycle_renews() {
    let exchange = Exchange::new().await;
    let service = exchange.service();
    let is_logged = async |area: &str| {
        let withdraw = Withdraw {
            stamp: Stamp {
                area: area.into(),
                incarnation: 9,
                counter: 1,
            },
            uncertified: false,
            cause: "x".repeat(1000),
        };
        let caller = caller(&format!("area:{area}"));
        let answer = service.handle(&caller, Method::Withdraw.path(), withdraw.encode());
        answer.await.unwrap_err().rule() == Some(Rule::Incarnation)
    };
    let mut logged = 0;
    while is_logged("a").await {
        logged += 1;
        assert!(logged < 2000);
    }
    assert!(logged > 1200 && is_logged("b").await);
    close_and_publish(&exchange.client("scheduler:1"), 1).await;
    assert!(is_logged("a").await);
}
