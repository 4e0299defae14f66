//! The schedulers' inputs.

use std::collections::BTreeMap;

use bytes::Bytes;
use ledger::Rule;
use protocol::calls::FileChange;
use protocol::{Error, Span};
use summary::Digest;

use crate::exchange::*;

pub fn changes<const N: usize>(files: [(&str, Option<&[u8]>); N]) -> BTreeMap<String, FileChange> {
    let change = |(name, content): (&str, Option<&[u8]>)| {
        let (content, dated) = (content.map(Bytes::copy_from_slice), START);
        (
            name.to_owned(),
            FileChange {
                content,
                revision: None,
                dated,
                is_late: false,
            },
        )
    };
    files.map(change).into()
}

#[tokio::test]
async fn one_schedulers_delivery_binds_the_other_and_every_version_can_be_read() {
    let exchange = Exchange::new().await;
    let [one, two] = ["scheduler:1", "scheduler:2"].map(|it| exchange.client(it));
    let grid = vec![7; 5 << 20];
    let first = changes([("grid", Some(&grid)), ("outages", Some(b""))]);
    let (seen, ()) =
        futures::try_join!(two.watch_inputs(0), one.deliver_inputs(0, first.clone())).unwrap();
    one.deliver_inputs(0, first.clone()).await.unwrap();
    let removal = changes([("outages", None)]);
    two.deliver_inputs(seen.version, removal).await.unwrap();
    let late = one.deliver_inputs(0, first).await.unwrap_err();
    assert_eq!(late.rule(), Some(Rule::Overtaken));

    let frozen = one.close(1).await.unwrap();
    let schedule = schedule(&frozen, |_| {});
    let old = one.publish_from(&frozen, &schedule, None, 1).await;
    assert_eq!(old.unwrap_err().rule(), Some(Rule::Inputs));
    one.publish_from(&frozen, &schedule, None, 2).await.unwrap();
    // Unused uploads are removed two cycles on.
    for cycle in 2..5 {
        close_and_publish(&two, cycle).await;
    }
    let ended = two.cycles(Span::ALL).await.unwrap().remove(0);
    assert_eq!(ended.schedule.unwrap().inputs, Some(2));
    let files = async |version| two.fetch_inputs(&two.inputs_at(version).await?).await;
    assert_eq!(files(1).await.unwrap()["outages"], "");
    assert!(files(2).await.unwrap() == [("grid".into(), grid.into())].into());
    assert!(matches!(files(3).await, Err(Error::NotFound(_))));
}

#[tokio::test]
async fn an_operator_cannot_tell_a_right_guess_at_a_file_from_a_wrong_one() {
    let exchange = Exchange::new().await;
    let guess = [Digest::of(b"branch,3")];
    let callers = ["area:a", "operator:north"].map(|it| exchange.client(it));
    let absent = callers[0].fetch(&guess).await.unwrap_err().to_string();
    let outage = changes([("outages", Some(b"branch,3"))]);
    let scheduler = exchange.client("scheduler:1");
    scheduler.deliver_inputs(0, outage).await.unwrap();
    for caller in callers {
        assert_eq!(caller.fetch(&guess).await.unwrap_err().to_string(), absent);
        let events = caller.timeline(None, Span::ALL).await.unwrap();
        assert!(events.iter().all(|it| !it.detail.contains("outages")));
    }
    exchange.client("viewer:v").fetch(&guess).await.unwrap();
}

#[tokio::test]
async fn history_names_a_late_file_once_so_that_it_is_repaired_and_backed_up() {
    let exchange = Exchange::new().await;
    let scheduler = exchange.client("scheduler:1");
    for (previous, (number, is_late)) in (0..).zip([(3, false), (1, true), (2, true)]) {
        let change = FileChange {
            content: Some(vec![number].into()),
            revision: Some(ledger::Revision::numbered(number.into())),
            dated: START,
            is_late,
        };
        let changes = [("profiles".into(), change)].into();
        scheduler.deliver_inputs(previous, changes).await.unwrap();
    }
    let records = (exchange.replica)
        .history(ledger::Shelf::Inputs, &[0..=9], 9, |_| true)
        .await;
    let named = Vec::from_iter(records.unwrap().iter().flat_map(ledger::Record::payloads));
    assert_eq!(named, [3, 1, 2].map(|it| Digest::of(&[it])));
}
