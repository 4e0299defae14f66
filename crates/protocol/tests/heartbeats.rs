//! What an area sends while it waits, on tokio's paused clock.

use std::future::pending;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use flexgate_protocol::calls::{Call, Done, Heartbeat, Message, Ping, Watch};
use flexgate_protocol::{Client, Error, Flow, Health, Transport};
use futures::future::BoxFuture;
use jiff::Timestamp;
use ledger::{Claim, Start};
use tokio::time::{Instant, timeout};

const TROUBLE_AT: Duration = Duration::from_millis(9400);

/// What then befalls the replica that was called first.
#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    None,
    Silence,
    /// A long upload holds up everything on that connection.
    Transfer,
    /// Its repeats hold up those to the others too, while a second copy waits.
    Flood,
}

struct Sent {
    method: &'static str,
    is_at_first: bool,
    /// By the replicas' clocks.
    at_ms: i64,
}

struct Replicas {
    trouble: Trouble,
    began: Instant,
    first: std::sync::OnceLock<String>,
    heard: Mutex<Vec<Sent>>,
}

impl Replicas {
    fn is_troubled(&self, address: &str) -> bool {
        let is_first = self.first.get_or_init(|| address.into()) == address;
        (is_first || self.trouble == Trouble::Flood)
            && self.trouble != Trouble::None
            && self.began.elapsed() > TROUBLE_AT
    }
}

impl Transport for Replicas {
    fn call<'a>(
        &'a self,
        address: &'a str,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        match self.is_troubled(address) {
            true => Box::pin(pending()),
            false => self.call_apart(address, method, request),
        }
    }

    fn call_apart<'a>(
        &'a self,
        address: &'a str,
        method: &'static str,
        _: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        Box::pin(async move {
            let now = Timestamp::from_millisecond(700).unwrap() + self.began.elapsed();
            let (is_at_first, at_ms) = (self.first.get().unwrap() == address, now.as_millisecond());
            self.heard.lock().unwrap().push(Sent {
                method,
                is_at_first,
                at_ms,
            });
            match method {
                Watch::METHOD => pending().await,
                Claim::METHOD => Ok(Done {}.encode()),
                _ => Ok(Health {
                    serving: true,
                    now,
                    ..Health::default()
                }
                .encode()),
            }
        })
    }

    fn flow(&self, address: &str) -> Option<Flow> {
        (self.trouble == Trouble::Transfer && self.is_troubled(address)).then(|| Flow {
            received: 0,
            delivered: 32 * self.began.elapsed().as_millis() as u64,
            is_sending: true,
            ..Flow::default()
        })
    }
}

async fn heard_of_an_idle_area(trouble: Trouble) -> Vec<Sent> {
    let replicas = Arc::new(Replicas {
        trouble,
        began: Instant::now(),
        first: Default::default(),
        heard: Mutex::default(),
    });
    let addresses = (1..=5).map(|id| format!("replica-{id}")).collect();
    let client = Client::new(replicas.clone(), addresses, None, 1);
    let start = Start {
        area: "a".into(),
        previous: 0,
        token: 1,
    };
    let succeeds = Vec::new();
    let session = client
        .claim(&Claim {
            start,
            succeeds,
            keeps: None,
        })
        .await
        .unwrap();
    session.note_rival(trouble == Trouble::Flood);
    let idle = async { tokio::join!(session.keep_claim(), client.watch("a", 1)) };
    _ = timeout(Duration::from_secs(29), idle).await;
    std::mem::take(&mut replicas.heard.lock().unwrap())
}

fn times(heard: &[Sent], method: &str) -> Vec<i64> {
    let calls = heard.iter().filter(|it| it.method == method);
    calls.map(|it| it.at_ms).collect()
}

#[tokio::test(start_paused = true)]
async fn an_idle_area_sends_only_heartbeats_and_those_on_its_replicas_ticks() {
    let heard = heard_of_an_idle_area(Trouble::None).await;
    assert_eq!(times(&heard, Ping::METHOD).len(), 0);
    let ticks = Vec::from_iter((1..=14).map(|it| it * 2000));
    assert_eq!(times(&heard, Heartbeat::METHOD)[1..], ticks);
}

#[tokio::test(start_paused = true)]
async fn its_poll_leaves_a_silent_replica_with_its_next_heartbeat() {
    let heard = heard_of_an_idle_area(Trouble::Silence).await;
    let moved = heard
        .iter()
        .find(|it| it.method == Watch::METHOD && !it.is_at_first);
    assert!(moved.unwrap().at_ms < 12_400);
}

#[tokio::test(start_paused = true)]
async fn an_area_with_a_rival_is_heard_though_uploads_hold_up_every_replica() {
    let beats = times(
        &heard_of_an_idle_area(Trouble::Flood).await,
        Heartbeat::METHOD,
    );
    assert!(
        beats.windows(2).all(|it| it[1] - it[0] <= 2000),
        "{beats:?}"
    );
    assert_eq!(beats.last(), Some(&28_000));
}

#[tokio::test(start_paused = true)]
async fn heartbeats_that_queue_behind_a_transfer_go_to_another_replica_too() {
    let beats = times(
        &heard_of_an_idle_area(Trouble::Transfer).await,
        Heartbeat::METHOD,
    );
    assert!(
        beats.windows(2).all(|it| it[1] - it[0] <= 4000),
        "{beats:?}"
    );
    assert_eq!(beats.last(), Some(&28_000));
}
