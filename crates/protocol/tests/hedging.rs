//! Fetches over thin links, on tokio's paused clock.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use flexgate_protocol::calls::{Call, Fetch, Message, Payloads};
use flexgate_protocol::{Client, Error, Flow, Health, Transport};
use futures::future::{BoxFuture, try_join_all};
use tokio::time::{Instant, sleep};

const FETCHES: usize = 20;
const REPLY_BYTES: usize = 2_000_000;
const TICK: Duration = Duration::from_millis(10);
/// Bytes a tick: 8 and 800 Mbit/s.
const THIN: usize = 10_000;
const WIDE: usize = 1_000_000;

/// Connections share the client's link evenly, and a connection's calls share that connection.
struct Links {
    own: usize,
    /// That of the replica which the client tries first. The others' are wide.
    first: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    attempts: Vec<usize>,
    under_way: [usize; 3],
    received: [usize; 3],
}

struct UnderWay<'a>(&'a Links, usize);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.state.lock().unwrap().under_way[self.1] -= 1;
    }
}

impl Links {
    async fn fetch(&self, replica: usize) -> Bytes {
        self.state.lock().unwrap().attempts.push(replica);
        self.state.lock().unwrap().under_way[replica] += 1;
        let (_under_way, mut bytes) = (UnderWay(self, replica), 0);
        while bytes < REPLY_BYTES {
            sleep(TICK).await;
            let mut state = self.state.lock().unwrap();
            let busy = state.under_way.iter().filter(|it| **it > 0).count();
            let far = match state.attempts[0] == replica {
                true => self.first,
                false => WIDE,
            };
            let share = far.min(self.own / busy) / state.under_way[replica];
            state.received[replica] += share;
            bytes += share;
        }
        let payloads = vec![vec![0; REPLY_BYTES].into()];
        Payloads {
            payloads,
            bases: Vec::new(),
        }
        .encode()
    }
}

impl Transport for Links {
    fn call<'a>(
        &'a self,
        address: &'a str,
        method: &'static str,
        _: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        let health = Health {
            serving: true,
            ..Health::default()
        };
        Box::pin(async move {
            Ok(match method {
                Fetch::METHOD => self.fetch(address.parse().unwrap()).await,
                _ => health.encode(),
            })
        })
    }

    fn flow(&self, address: &str) -> Option<Flow> {
        let received = self.state.lock().unwrap().received[address.parse::<usize>().unwrap()];
        Some(Flow {
            received: received as u64,
            ..Flow::default()
        })
    }
}

/// The seconds that it takes, and the attempts beyond one for each fetch.
async fn fetch_all(own: usize, first: usize) -> (f64, usize) {
    let state = Mutex::default();
    let links = Arc::new(Links { own, first, state });
    let addresses = (0..3).map(|it| it.to_string()).collect();
    let (client, began) = (
        Client::new(links.clone(), addresses, None, 1),
        Instant::now(),
    );
    let fetches = (0..FETCHES).map(|_| client.call(Fetch { digests: vec![] }));
    try_join_all(fetches).await.unwrap();
    let attempts = links.state.lock().unwrap().attempts.len();
    (began.elapsed().as_secs_f64(), attempts - FETCHES)
}

#[tokio::test(start_paused = true)]
async fn it_leaves_a_replica_whose_link_is_thin() {
    let (seconds, _) = fetch_all(WIDE, THIN).await;
    assert!(seconds < 2.0, "{seconds}");
}

#[tokio::test(start_paused = true)]
async fn it_stays_and_loses_little_if_its_own_link_is_the_thin_one() {
    // The link needs 40 s.
    let (seconds, hedges) = fetch_all(THIN, WIDE).await;
    assert!(seconds < 50.0 && hedges < 10, "{seconds}, {hedges}");
}

#[tokio::test(start_paused = true)]
async fn a_quick_fetch_is_not_hedged() {
    assert_eq!(fetch_all(WIDE, WIDE).await.1, 0);
}
