//! A fleet's repeated calls can't keep a replica from recovering.

use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use ledger::{Enrol, Fallback, Terms};
use protocol::Handler;
use protocol::calls::{Heartbeat, Method, Ping};

use crate::exchange::*;

#[tokio::test]
async fn a_replica_that_cannot_serve_holds_most_of_a_crowd_of_areas_until_it_can() {
    let exchange = Exchange::unformed().await;
    let service = exchange.service();
    let waits = |who: &str| {
        let admission = service.admit(&caller(who), Method::Ping.path());
        admission.unwrap().wait
    };
    let crowd = || Vec::from_iter((0..3800).filter_map(|it| waits(&format!("area:a{it}"))));
    assert!(waits("area:a").is_none());
    let mut held = crowd();
    assert!(held.len() > 1900, "{}", held.len());
    assert!(held.iter_mut().all(|it| it.now_or_never().is_none()));
    assert!(waits("scheduler:1").is_none() && waits("admin:admin").is_none());

    exchange.found().await;
    join_all(held).await;
    assert!(crowd().is_empty());
}

#[tokio::test]
async fn only_the_areas_of_a_very_large_fleet_are_asked_to_spare_their_pings() {
    let exchange = Exchange::new().await;
    let (admin, (area, _session)) = (exchange.client("admin:admin"), exchange.ready("a").await);
    let enrol = |number| {
        admin.call(Enrol {
            area: format!("a{number}"),
            operator: "north".into(),
            terms: Terms::default(),
            fallback: Fallback {
                base: [5.0, 1.0],
                sections: Default::default(),
                metered_at: START,
            },
        })
    };
    let beat = Heartbeat {
        area: "a".into(),
        incarnation: 1,
    };
    let enrolled = stream::iter(4..1500).map(enrol).buffer_unordered(32);
    enrolled.try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(area.call(beat.clone()).await.unwrap().ping_gap_ms, 0);

    enrol(1500).await.unwrap();
    assert_eq!(area.call(beat).await.unwrap().ping_gap_ms, 1500);
    assert_eq!(area.call(Ping {}).await.unwrap().ping_gap_ms, 1500);
    assert_eq!(admin.call(Ping {}).await.unwrap().ping_gap_ms, 0);
}
