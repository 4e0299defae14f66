//! What each party is told of the grid and of its neighbours, and what an order must say.

use std::time::Duration;

use ledger::{Fallback, SetStanding, Standing};
use protocol::calls::{ListEvents, Watch};
use protocol::{Error, Span};
use summary::{Element, Ending, Findings, Kind, Schedule, Violation};

use crate::exchange::*;

#[tokio::test]
async fn areas_and_operators_learn_nothing_of_the_grids_elements() {
    let exchange = Exchange::new().await;
    let scheduler = exchange.client("scheduler:1");
    let frozen = scheduler.close(1).await.unwrap();
    let violation = Violation {
        kind: Kind::LowVoltage,
        element: Element::Bus(4711),
        period: 0,
        excess: 0.1,
    };
    let findings = Findings::new(Ending::Optimal, 1.0, &[violation]);
    let plain = schedule(&frozen, |_| {});
    let whole = Schedule::with_grid(
        plain.header().clone(),
        plain.parts().into(),
        vec![1],
        findings,
    );
    scheduler.publish(&frozen, &whole).await.unwrap();
    for (identity, reads_all) in [
        ("area:a", false),
        ("operator:north", false),
        ("viewer:v", true),
        ("admin:admin", true),
    ] {
        let client = exchange.client(identity);
        let read = client.schedule(1).await.unwrap();
        assert_eq!(read.id(), whole.id());
        assert_eq!(
            [read.grid().is_some(), read.findings().is_some()],
            [reads_all; 2]
        );
        let (span, area) = (Span::newest(99), None);
        for text in [
            format!("{:?}", client.view("a").await),
            format!("{:?}", client.overview().await),
            format!("{:?}", client.cycles(span).await),
            format!("{:?}", client.call(ListEvents { span, area }).await),
        ] {
            assert!(text.contains("takes a voltage out of its range"), "{text}");
            assert_eq!(text.contains("bus 4711"), reads_all, "{identity}: {text}");
        }
    }
}

#[tokio::test]
async fn an_order_must_say_what_its_sender_saw() {
    let exchange = Exchange::new().await;
    let (admin, standing) = (exchange.client("admin:admin"), Standing::Held);
    let (area, note) = ("a".into(), String::new());
    let hold = SetStanding {
        area,
        standing,
        note,
    };
    let bare = admin.call_at(&exchange.address, hold.clone()).await;
    assert!(matches!(bare, Err(Error::Invalid(_))));
    admin.call(hold).await.unwrap();
}

#[tokio::test]
async fn a_neighbours_figure_for_a_section_wakes_a_watch() {
    let exchange = Exchange::new().await;
    let ((client, own), (_, neighbour)) = (exchange.ready("a").await, exchange.ready("b").await);
    let reading = |mw: Option<f64>| Fallback {
        base: [5.0, 1.0],
        sections: mw.iter().map(|mw| ("t".into(), [*mw, 0.0])).collect(),
        metered_at: START,
    };
    own.declare(1, reading(None)).await.unwrap();
    let (area, after, wait_ms) = ("a".into(), client.view("a").await.unwrap().revision, 50_000);
    let watch = client.call_at(
        &exchange.address,
        Watch {
            area,
            after,
            wait_ms,
        },
    );
    let declare = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        neighbour.declare(1, reading(Some(3.0))).await.unwrap();
    };
    let (view, ()) = tokio::join!(
        tokio::time::timeout(Duration::from_secs(25), watch),
        declare
    );
    assert_eq!(view.unwrap().unwrap().status.fallback[0], 8.0);
}
