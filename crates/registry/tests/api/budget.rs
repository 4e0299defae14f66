//! What one operator's areas hold at a replica takes nothing from the gate, or from another operator.

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use protocol::calls::{
    Call, Fetch, ListEvents, ListReports, Message, Method, ReadStatement, Receive,
};
use protocol::{Error, Handler, Held, MOST_UNREAD_BYTES, Span};
use summary::{Digest, MAX_SUMMARY_BYTES, PERIOD};

use crate::exchange::*;

async fn ask<C: Call>(at: &impl Handler, who: &str, call: C) -> Result<Option<Held>, Error> {
    let caller = caller(who);
    let answer = at.handle_holding(&caller, C::METHOD, call.encode());
    Ok(answer.await?.1)
}

async fn large_fetch(exchange: &Exchange) -> Fetch {
    // Only a viewer may fetch any bytes, and only an input file need be no summary.
    let content = bytes::Bytes::from(vec![1; MAX_SUMMARY_BYTES]);
    let digests = vec![Digest::of(&content); 5];
    let change = protocol::calls::FileChange {
        content: Some(content),
        revision: None,
        dated: START,
        is_late: false,
    };
    let delivery = protocol::calls::DeliverInputs {
        previous: 0,
        changes: [("case.m".into(), change)].into(),
    };
    let scheduler = exchange.client("scheduler:1");
    scheduler.call(delivery).await.unwrap();
    Fetch { digests }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unread_replies_leave_room_for_the_gate_and_for_others() {
    let exchange = Exchange::new().await;
    exchange.ready("a").await;
    exchange.ready("c").await;
    let service = exchange.service();
    let (fetch, scheduler) = (large_fetch(&exchange).await, exchange.client("scheduler:1"));
    let mut unread = Vec::new();
    for viewer in (0..20).map(|it| format!("viewer:{}", it % 2)) {
        match ask(&service, &viewer, fetch.clone()).await {
            Ok(held) => unread.push(held),
            Err(refusal) => {
                assert!(refusal.retry_after().is_some(), "{refusal}");
                break;
            }
        }
    }
    assert!(unread.len() < 20);

    ask(&service, "scheduler:1", fetch.clone()).await.unwrap();
    close_and_publish(&scheduler, 1).await;
    let (area, span) = (Some("a".to_owned()), Span::cycles(1, 1));
    let receive = Receive {
        area: "a".into(),
        cycle: 1,
        wait_ms: 0,
    };
    assert!(ask(&service, "area:a", receive).await.unwrap().is_none());
    let reports = ListReports { span, area };
    ask(&service, "area:a", reports).await.unwrap();
    let (area, span) = (None, Span::ALL);
    let events = ListEvents { span, area };
    ask(&service, "area:c", events).await.unwrap();
    let statement = ReadStatement {
        since: START,
        until: START + PERIOD,
        area: None,
    };
    ask(&service, "operator:south", statement).await.unwrap();
    drop(unread);
    ask(&service, "viewer:0", fetch).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_parties_unread_replies_shut_no_one_out() {
    let exchange = Exchange::new().await;
    let (service, mut fetch) = (exchange.service(), large_fetch(&exchange).await);
    fetch.digests.truncate(2);
    let hoard = async |viewer| {
        let caller = caller(&format!("viewer:{viewer}"));
        let ask = || service.handle_holding(&caller, Fetch::METHOD, fetch.clone().encode());
        let mut unread = Vec::new();
        while let Ok((_, held)) = ask().await {
            unread.push(held);
        }
        tokio::spawn(async move {
            caller.line.until_hung_up().await;
            drop(unread);
        });
    };
    join_all((0..12).map(hoard)).await;
    let (area, span) = (None, Span::ALL);
    let events = ListEvents { span, area };
    // The last replies may be too new to be recalled at the first try.
    let tries = stream::iter(0..4).then(|_| ask(&service, "admin:admin", events.clone()));
    assert!(tries.any(async |it| it.is_ok()).await);
}

#[tokio::test]
async fn uploads_count_against_their_areas_operator() {
    let service = Exchange::new().await.service();
    let take = |who: &str, megabytes: usize| {
        let admission = service.admit(&caller(who), Method::Submit.path());
        admission.unwrap().room.unwrap()(megabytes << 20)
    };
    let _stalled = take("area:a", 250).unwrap();
    let refusal = take("area:b", 20).err().unwrap();
    assert!(refusal.retry_after().is_some());
    assert!(take("area:c", 20).is_ok());
}

#[tokio::test]
async fn the_queue_of_summaries_is_bounded_and_one_operators_leaves_a_place_for_another() {
    let service = Exchange::new().await.service();
    let ask = |who: &str| {
        let admission = service.admit(&caller(who), Method::Submit.path());
        admission.unwrap().turn.unwrap()(MAX_SUMMARY_BYTES)
    };
    let (mut arriving, mut waiting, mut refused) = (Vec::new(), Vec::new(), 0);
    // An area that isn't enrolled counts as an operator by itself.
    let crowd = (0..10_000).map(|it| format!("area:x{it}"));
    for who in std::iter::repeat_n("area:a".into(), 10)
        .chain(["area:c".into()])
        .chain(crowd)
    {
        let mut turn = ask(&who);
        match (&mut turn).now_or_never() {
            Some(Ok(turn)) => arriving.push((who, turn)),
            Some(Err(refusal)) => refused += usize::from(refusal.retry_after().is_some()),
            None => waiting.push(turn),
        }
    }
    assert!(arriving.iter().any(|it| it.0 == "area:c"));
    assert!(waiting.len() * MOST_UNREAD_BYTES <= 256 << 20);
    assert_eq!(arriving.len() + waiting.len() + refused, 10_011);
}
