//! Who may do what.

use std::time::Duration;

use bytes::Bytes;
use ledger::{
    Declare, Fallback, Report, Revoke, SetStanding, Stamp, Standing, Start, Switch, Verdict,
    Withdraw,
};
use protocol::calls::{Method, Upload};
use protocol::{Error, Grpc, Role, Span, Transport};
use summary::Digest;

use crate::exchange::*;

fn is_denied<T>(outcome: Result<T, Error>) -> bool {
    matches!(outcome, Err(Error::Denied(_)))
}

/// The table in `docs/api.md` is the specification.
#[tokio::test]
async fn each_role_may_make_exactly_the_documented_calls() {
    let exchange = Exchange::new().await;
    let guide = include_str!("../../../../docs/api.md");
    for role in Role::ALL {
        let keys = exchange.keys(&format!("{}:a", role.name()));
        let grpc = Grpc::new(&keys, Duration::from_secs(60)).unwrap();
        // Bytes that don't decode, so that a call that is let in does nothing.
        let call = |path| grpc.call(&exchange.address, path, Bytes::from_static(&[0xff]));
        let check = async |method: &Method| {
            let row =
                |line: &&str| line.starts_with('|') && line.contains(&format!("`{method:?}`"));
            let roles = guide.lines().find(row).unwrap().split('|').nth(1).unwrap();
            let allowed = match roles.trim() {
                "anyone" => true,
                "any party" => role != Role::Replica,
                roles => roles.split(", ").any(|listed| listed == role.name()),
            };
            match call(method.path()).await {
                Err(Error::Invalid(_)) if allowed => {}
                Err(Error::Denied(_)) if !allowed => {}
                other => panic!("{role:?} calling {method:?} got {other:?}"),
            }
        };
        for batch in Method::ALL.chunks(16) {
            futures::future::join_all(batch.iter().map(&check)).await;
        }
        let replicates = call("/flexgate.peer.v3.Replica/Call").await;
        assert_eq!(is_denied(replicates), role != Role::Replica);
    }
}

#[tokio::test]
async fn an_area_writes_only_its_own_records() {
    let exchange = Exchange::new().await;
    exchange.ready("a").await;
    let (c, session) = exchange.ready("c").await;
    let schedule = close_and_publish(&exchange.client("scheduler:1"), 1).await;
    let area = || String::from("a");
    let stamp = || Stamp {
        area: area(),
        incarnation: 1,
        counter: 9,
    };
    let (previous, token, revision) = (1, 1, 0);
    let (uncertified, cause) = (false, String::new());
    let (tie, feeder) = ("t".into(), "b".into());
    let fallback = Fallback::default();
    let report = Report {
        area: area(),
        incarnation: 1,
        cycle: 1,
        schedule_id: schedule.id(),
        ties_revision: 1,
        verification: found(Verdict::Failed),
    };
    assert!(is_denied(
        c.call(Start {
            area: area(),
            previous,
            token
        })
        .await
    ));
    assert!(is_denied(
        c.call(Declare {
            stamp: stamp(),
            ties_revision: 1,
            fallback
        })
        .await
    ));
    assert!(is_denied(
        c.call(Withdraw {
            stamp: stamp(),
            uncertified,
            cause
        })
        .await
    ));
    assert!(is_denied(
        c.call(Upload {
            stamp: stamp(),
            submission: submission("c", 2)
        })
        .await
    ));
    assert!(is_denied(session.submit(submission("a", 2)).await));
    assert!(is_denied(
        c.call(Switch {
            tie,
            feeder,
            at: None,
            revision,
            token
        })
        .await
    ));
    assert!(is_denied(c.call(report).await));
}

#[tokio::test]
async fn summaries_and_prices_are_private_and_setpoints_are_not() {
    let exchange = Exchange::new().await;
    let schedule = {
        let (a, c) = (exchange.ready("a").await, exchange.ready("c").await);
        let schedule = close_and_publish(&exchange.client("scheduler:1"), 1).await;
        for ((_, session), ties) in [(a, 1), (c, 0)] {
            let passed = found(Verdict::Passed);
            session
                .report(1, schedule.id(), ties, passed)
                .await
                .unwrap();
        }
        schedule
    };
    let readers = [
        ("area:a", "a"),
        ("operator:north", "ab"),
        ("operator:south", "c"),
        ("viewer:a", "abc"),
    ];
    for (identity, own) in readers {
        let client = exchange.client(identity);
        let areas = client.overview().await.unwrap().areas;
        assert_eq!(areas.into_iter().map(|it| it.area).collect::<String>(), own);
        let reports = client.reports(None, Span::ALL).await.unwrap();
        let reported: String = reports.into_iter().map(|it| it.area).collect();
        assert_eq!(reported, own.replace('b', ""));
        let events = client.timeline(None, Span::ALL).await.unwrap();
        assert!(events.iter().all(|event| event.area.is_none()));
        for area in ["a", "c"] {
            let digest = Digest::of(&submission(area, 1).payload);
            let denied = [
                is_denied(client.view(area).await),
                is_denied(client.fetch(&[digest]).await),
                is_denied(client.versions(area, Span::ALL).await),
                is_denied(client.reports(Some(area), Span::ALL).await),
                is_denied(client.timeline(Some(area), Span::ALL).await),
            ];
            assert_eq!(denied, [!own.contains(area); 5], "{identity} on {area}");
            assert_eq!(client.receive(area, 1).await.unwrap().id(), schedule.id());
        }
        assert_eq!(client.schedule(1).await.unwrap(), schedule);
    }
    for stranger in ["area:z", "operator:west"] {
        assert!(is_denied(exchange.client(stranger).schedule(1).await));
    }
}

#[tokio::test]
async fn revocation_reaches_open_connections_and_waiting_polls() {
    let exchange = Exchange::new().await;
    let (admin, keys) = (exchange.client("admin:admin"), exchange.keys("area:c"));
    let holder = keys.holder().unwrap();
    let old = exchange.client_with(keys);
    let session = old.start("c").await.unwrap();
    let revision = old.view("c").await.unwrap().revision;
    let (poll, ()) = tokio::join!(old.watch("c", revision), async {
        admin.call(revocation(holder)).await.unwrap();
        admin.close(1).await.unwrap();
    });
    assert!(is_denied(poll));
    assert!(is_denied(session.withdraw(false, "").await));
    assert!(is_denied(old.overview().await));

    let new = exchange.client("area:c");
    let session = new.start("c").await.unwrap();
    let lock_out = SetStanding {
        area: "c".into(),
        standing: Standing::Revoked,
        note: String::new(),
    };
    admin.call(lock_out).await.unwrap();
    assert!(is_denied(session.submit(submission("c", 1)).await));
    assert!(is_denied(new.overview().await));
}

#[tokio::test]
async fn a_poll_outlives_the_rotation_of_its_certificate() {
    let exchange = Exchange::new().await;
    let (admin, keys) = (exchange.client("admin:admin"), exchange.keys("area:c"));
    let old = keys.holder().unwrap();
    let client = exchange.client_with(keys.clone());
    let revision = client.view("c").await.unwrap().revision;
    let (poll, ()) = tokio::join!(client.watch("c", revision), async {
        admin.overview().await.unwrap();
        std::fs::rename(exchange.keys("area:c").identity(), keys.identity()).unwrap();
        admin.call(revocation(old)).await.unwrap();
        admin.close(1).await.unwrap();
    });
    assert!(poll.unwrap().cycle.closed_at.is_some());
}

#[tokio::test]
async fn a_serial_number_is_revoked_however_it_is_written_or_else_the_order_is_refused() {
    let exchange = Exchange::new().await;
    let (admin, keys) = (exchange.client("admin:admin"), exchange.keys("viewer:v"));
    let order = revocation(keys.holder().unwrap());
    let written = |serial| Revoke {
        serial,
        ..order.clone()
    };
    let refusal = admin
        .call(written(format!("serial={}", order.serial)))
        .await;
    assert!(matches!(refusal, Err(Error::Invalid(_))));
    let padded = format!("00:{}", order.serial.to_uppercase());
    admin.call(written(padded)).await.unwrap();
    assert!(is_denied(exchange.client_with(keys).overview().await));
}

#[tokio::test]
async fn an_identity_is_revoked_without_a_list_of_its_certificates() {
    let exchange = Exchange::new().await;
    let admin = exchange.client("admin:admin");
    let (kept, stolen) = (exchange.keys("viewer:v"), exchange.keys("viewer:v"));
    let order = |keys: &protocol::Credentials, seconds| ledger::RevokeAll {
        identity: "viewer:v".into(),
        issued_before: jiff::Timestamp::now() + jiff::SignedDuration::from_secs(seconds),
        keep: Some(keys.holder().unwrap().serial),
        keep_issued: None,
        note: String::new(),
        notice: None,
    };
    let far_ahead = admin.call(order(&kept, 3600)).await;
    assert!(matches!(far_ahead, Err(Error::Invalid(_))));
    let (first, second) = (order(&kept, 1), order(&stolen, 1));
    let (kept, stolen) = (exchange.client_with(kept), exchange.client_with(stolen));
    admin.call(first).await.unwrap();
    kept.overview().await.unwrap();
    assert!(is_denied(stolen.overview().await));
    admin.call(second).await.unwrap();
    assert!(is_denied(stolen.overview().await));
}

fn revocation(holder: protocol::Caller) -> Revoke {
    Revoke {
        serial: holder.serial,
        expires: holder.expires,
        note: String::new(),
        notice: None,
    }
}
