//! A fleet's repeated calls can't keep a replica from recovering.

use futures::FutureExt;
use futures::future::join_all;
use protocol::Handler;
use protocol::calls::Method;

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
