//! One identity's flood or slow uploads use up only its own allowance.

use std::time::Duration;

use protocol::calls::{Fetch, Method};
use protocol::{Error, Handler, Span, Submission};
use summary::{Digest, MAX_SUMMARY_BYTES};

use crate::exchange::*;

/// How many calls in a row are let in, up to 10,000.
fn burst(service: &impl Handler, identity: &str, method: Method) -> usize {
    let admitted = |_: &_| service.admit(&caller(identity), method.path()).is_ok();
    (0..10_000).take_while(admitted).count()
}

#[tokio::test]
async fn a_flood_is_held_to_its_rate_and_holds_back_no_one_else() {
    let service = Exchange::new().await.service();
    tokio::time::pause();
    assert_eq!(burst(&service, "area:a", Method::Withdraw), 200);
    assert_eq!(burst(&service, "area:b", Method::Watch), 2000);
    assert_eq!(burst(&service, "scheduler:1", Method::Fetch), 10_000);
    tokio::time::advance(Duration::from_secs(1)).await;
    assert_eq!(burst(&service, "area:a", Method::Withdraw), 10);
}

#[tokio::test]
async fn bytes_count_against_the_rate() {
    let service = Exchange::new().await.service();
    tokio::time::pause();
    let (a, path) = (caller("area:a"), Method::Submit.path());
    let mut uploads = 0;
    while service.admit(&a, path).is_ok() {
        let refusal = service.handle(&a, path, vec![0xff; 4_000_000].into()).await;
        assert!(refusal.is_err());
        uploads += 1;
    }
    assert_eq!(uploads, 5);
}

#[tokio::test]
async fn stalled_uploads_hold_only_their_own_areas_places() {
    let service = Exchange::new().await.service();
    let admit = |identity| service.admit(&caller(identity), Method::Submit.path());
    let mut stalled: Vec<_> = (0..100).map_while(|_| admit("area:a").ok()).collect();
    assert_eq!(stalled.len(), 16);
    assert!(admit("area:b").is_ok());
    stalled.pop();
    assert!(admit("area:a").is_ok());
}

#[tokio::test]
async fn what_is_too_large_is_refused_at_once() {
    let exchange = Exchange::new().await;
    let (client, session) = exchange.ready("c").await;
    let huge = Submission {
        payload: vec![0; 2 * MAX_SUMMARY_BYTES].into(),
        ..submission("c", 2)
    };
    let digests = vec![Digest::of(b""); 13];
    let refusals = [
        session.submit(huge).await.unwrap_err(),
        client.call(Fetch { digests }).await.unwrap_err(),
        client.cycles(Span::newest(10_001)).await.unwrap_err(),
    ];
    for refusal in refusals {
        assert!(matches!(refusal, Error::Invalid(_)), "{refusal}");
    }
}
