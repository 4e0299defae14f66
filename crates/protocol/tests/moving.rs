//! Writes over links that are thin or dead, on tokio's paused clock.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use flexgate_protocol::calls::{Call, Done, Message, Offer, Ping};
use flexgate_protocol::{Client, Error, Flow, Health, Transport};
use futures::future::{BoxFuture, join_all};
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_millis(2);
/// Bytes a tick: 8 and 800 Mbit/s.
const THIN: u64 = 2000;
const WIDE: u64 = 200_000;

/// Connections share the client's link evenly.
#[derive(Default)]
struct Links {
    own: u64,
    /// That of the replica which is called first. The others' are wide.
    first: u64,
    /// How long a replica takes over a write that has arrived.
    work: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    first: Option<usize>,
    writes: Vec<usize>,
    /// For each connection, the bytes that it was given, and those that have crossed.
    given: [u64; 3],
    crossed: [u64; 3],
}

impl Links {
    fn width(&self, state: &State, replica: usize) -> u64 {
        [WIDE, self.first][usize::from(state.first == Some(replica))]
    }

    async fn carry(self: Arc<Self>) {
        loop {
            sleep(TICK).await;
            let state = &mut *self.state.lock().unwrap();
            let busy = Vec::from_iter((0..3).filter(|&it| state.crossed[it] < state.given[it]));
            for &it in &busy {
                let share = self.width(state, it).min(self.own / busy.len() as u64);
                state.crossed[it] = state.given[it].min(state.crossed[it] + share);
            }
        }
    }

    fn client(self) -> (Client, Arc<Self>) {
        let links = Arc::new(self);
        tokio::spawn(links.clone().carry());
        let addresses = (0..3).map(|it| it.to_string()).collect();
        (Client::new(links.clone(), addresses, None, 1), links)
    }

    fn writes(&self) -> Vec<usize> {
        self.state.lock().unwrap().writes.clone()
    }
}

impl Transport for Links {
    fn call<'a>(
        &'a self,
        address: &'a str,
        method: &'static str,
        body: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        let (to, is_ping): (usize, _) = (address.parse().unwrap(), method == Ping::METHOD);
        let state = &mut *self.state.lock().unwrap();
        state.first.get_or_insert(to);
        state.writes.extend((!is_ping).then_some(to));
        state.given[to] += 1 + body.len() as u64;
        let end = state.given[to];
        Box::pin(async move {
            while self.state.lock().unwrap().crossed[to] < end {
                sleep(TICK).await;
            }
            if !is_ping {
                sleep(self.work).await;
                return Ok(Done {}.encode());
            }
            let health = Health {
                serving: true,
                ..Health::default()
            };
            Ping::decode(body).map(|_| health.encode())
        })
    }

    fn flow(&self, address: &str) -> Option<Flow> {
        let (state, to) = (
            self.state.lock().unwrap(),
            address.parse::<usize>().unwrap(),
        );
        let backlog = state.given[to] - state.crossed[to];
        Some(Flow {
            received: 0,
            delivered: state.crossed[to],
            is_sending: backlog > 0,
            backlog,
            is_resending: backlog > 0 && self.width(&state, to) == 0,
        })
    }
}

/// The seconds that a schedule of 24 MB takes.
async fn publish(client: &Client) -> f64 {
    send(client, 24_000_000).await
}

async fn send(client: &Client, bytes: usize) -> f64 {
    let offer = Offer {
        refreezes: 0,
        payload: vec![0; bytes].into(),
        inputs: None,
    };
    let began = Instant::now();
    client.call(offer).await.unwrap();
    began.elapsed().as_secs_f64()
}

fn links(own: u64, first: u64) -> Links {
    Links {
        own,
        first,
        ..Links::default()
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_leaves_a_replica_whose_link_is_thin() {
    let (client, links) = links(WIDE, THIN).client();
    let seconds = publish(&client).await;
    assert!(seconds < 1.0 && links.writes().len() == 2, "{seconds}");
}

#[tokio::test(start_paused = true)]
async fn so_do_several_that_would_each_be_quick_by_themselves() {
    let (client, _) = links(WIDE, THIN).client();
    let seconds = join_all([1_000_000; 3].map(|it| send(&client, it))).await;
    assert!(seconds.iter().all(|it| *it < 1.0), "{seconds:?}");
}

#[tokio::test(start_paused = true)]
async fn a_write_is_sent_once_and_loses_little_if_its_own_link_is_the_thin_one() {
    // The link needs 24 s.
    let (client, links) = links(THIN, WIDE).client();
    let seconds = publish(&client).await;
    assert!(seconds < 25.0 && links.writes().len() == 1, "{seconds}");
}

#[tokio::test(start_paused = true)]
async fn a_write_that_waits_at_a_busy_replica_is_not_hedged() {
    let work = Duration::from_secs(20);
    let (client, links) = Links {
        work,
        ..links(WIDE, WIDE)
    }
    .client();
    publish(&client).await;
    let given = links.state.lock().unwrap().given;
    assert_eq!(given.iter().filter(|it| **it > 0).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_acknowledges_nothing_gets_none_of_a_large_schedules_patience() {
    // Of which 0.24 s are the transfer. A replica that is only silent has 1.4 s before that.
    let seconds = publish(&links(2 * WIDE, 0).client().0).await;
    assert!(seconds < 0.7, "{seconds}");
}

#[tokio::test(start_paused = true)]
async fn the_clients_beside_it_leave_too() {
    let (client, links) = links(WIDE, THIN).client();
    let beside = Vec::from_iter((0..12).map(|_| client.beside_over(links.clone())));
    publish(&client).await;
    for other in beside {
        publish(&other).await;
    }
    let writes = links.writes();
    assert!(!writes[1..].contains(&writes[0]), "{writes:?}");
}
