//! A list is whole, or says that it isn't, and the rest can be reached.

use ledger::EventKind;
use protocol::Span;
use protocol::calls::{ListEvents, ListVersions, MAX_LISTED};

use crate::exchange::*;

#[tokio::test]
async fn a_timeline_is_whole_past_the_limit_of_one_call() {
    let exchange = Exchange::new().await;
    let (admin, (_, session)) = (exchange.client("admin:admin"), exchange.ready("c").await);
    // Each call clears 16 alarms, and raises as many.
    for call in 0..MAX_LISTED / 32 + 2 {
        let alarms = (0..16).map(|n| (format!("{call}-{n}"), "x".into()));
        session.set_alarms(alarms.collect()).await.unwrap();
    }
    let (span, area) = (Span::cycles(1, 1), Some("c".into()));
    assert!(admin.call(ListEvents { span, area }).await.unwrap().more);
    let events = admin.timeline(Some("c"), span).await.unwrap();
    assert!(events.is_sorted_by(|a, b| a.revision < b.revision));
    assert!(events.iter().any(|it| it.kind == EventKind::Submitted));
    let alarms = events.iter().filter(|it| it.kind == EventKind::Alarm);
    assert_eq!(alarms.count() as u32, (MAX_LISTED / 32 + 2) * 32 - 16);
}

#[tokio::test]
async fn versions_page_back_within_a_cycle() {
    let exchange = Exchange::new().await;
    let (client, session) = exchange.ready("c").await;
    for version in 2..=4 {
        session.submit(submission("c", version)).await.unwrap();
    }
    for (before, numbers, more) in [(None, [3, 4], true), (Some(3), [1, 2], false)] {
        let span = Span {
            before,
            ..Span::newest(2)
        };
        let area = "c".into();
        let page = client.call(ListVersions { span, area }).await.unwrap();
        let found: Vec<_> = page.items.iter().map(|it| it.number).collect();
        assert_eq!((found, page.more), (numbers.into(), more));
    }
}

#[tokio::test]
async fn a_page_ends_just_before_any_revision_of_any_cycle() {
    let exchange = Exchange::new().await;
    let scheduler = exchange.client("scheduler:1");
    for cycle in 1..12 {
        close_and_publish(&scheduler, cycle).await;
    }
    let all = scheduler.timeline(None, Span::ALL).await.unwrap();
    for (index, event) in all.iter().enumerate() {
        let span = Span {
            before: Some(event.revision),
            ..Span::newest(2)
        };
        let page = scheduler.timeline(None, span).await.unwrap();
        assert_eq!(page, all[index.saturating_sub(2)..index]);
    }
}
