//! Which releases are served, and who is told of them.

use std::time::Duration;

use flexgate_registry::api::Service;
use ledger::Revision;
use protocol::calls::{FileChange, Method};
use protocol::{Error, Handler, RELEASE, Release};

use crate::exchange::*;

#[tokio::test]
async fn a_release_that_cant_be_served_is_told_so_and_0_5_is_served_until_a_file_has_a_number() {
    let exchange = Exchange::new().await;
    let service = Service::new(exchange.replica.clone());
    let denial = |who, method: Method, release| match service.check_release(
        &caller(who),
        method.path(),
        release,
    ) {
        Ok(()) => None,
        Err(Error::Denied(text)) => Some(text),
        Err(other) => panic!("{other}"),
    };
    let said = denial("area:a", Method::Start, Release::Before0_5).unwrap();
    assert!(
        said.contains("0.4.0 or earlier") && said.contains(RELEASE),
        "{said}"
    );
    assert_eq!(
        denial("area:a", Method::ListRevocations, Release::Before0_5),
        None
    );
    assert_eq!(denial("area:a", Method::Start, Release::V0_5), None);
    assert_eq!(denial("area:a", Method::Start, Release::Other), None);

    let admin = exchange.client("admin:admin");
    for (previous, revision) in [(0, None), (1, Some(Revision::numbered(7)))] {
        let (content, dated) = (Some("text".into()), START);
        let changes = [(
            "grid".into(),
            FileChange {
                content,
                revision,
                dated,
                is_late: false,
            },
        )];
        admin
            .deliver_inputs(previous, changes.into())
            .await
            .unwrap();
        let said = denial("scheduler:1", Method::DeliverInputs, Release::V0_5);
        assert_eq!(said.is_some(), revision.is_some());
        assert_eq!(
            denial("admin:admin", Method::DeliverInputs, Release::V0_5),
            None
        );
    }
    let first = admin.inputs_at(1).await.unwrap();
    assert_eq!(first.files["grid"].revision, Revision::FIRST.amended());
}

#[tokio::test]
async fn an_operator_learns_only_its_own_areas_releases() {
    let exchange = Exchange::new().await;
    exchange.ready("a").await;
    exchange.ready("c").await;
    let (north, limit) = (exchange.client("operator:north"), Duration::from_secs(60));
    let releases = north.releases(&north.survey(limit).await, limit).await;
    assert_eq!(Vec::from_iter(releases.keys()), [RELEASE]);
    assert_eq!(
        Vec::from_iter(&releases[RELEASE]),
        ["area:a", "operator:north", "replica 1"]
    );
}
