//! The client against scripted replicas, on tokio's paused clock.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use flexgate_protocol::calls::{Call, Done, Message, Offer, Ping};
use flexgate_protocol::{Client, Error, Flow, Health, History, Transport};
use futures::future::BoxFuture;
use ledger::{Rule, Skip};
use serde_json::Value;
use tokio::time::{Instant, sleep};

/// How the replica that a client tries first behaves, or else all the others.
#[derive(Clone)]
enum Conduct {
    /// Answers pings after the first time, and calls after the second.
    Answers(Duration, Duration),
    /// Each ping takes 0.3 to 1.9 s, by chance, and each call 5 s.
    Overloaded,
    Silent,
    /// Its link carries a transfer for this long, which pings queue behind, and it then answers.
    Narrow(Duration),
    /// The same, but it then falls silent.
    NarrowThenSilent(Duration),
    /// Says that it isn't serving, and sits on calls.
    Isolated,
    Fails(Error),
}
use Conduct::*;

const HEALTHY: Conduct = Answers(Duration::from_millis(30), Duration::from_millis(30));

struct Script {
    first: Conduct,
    others: Conduct,
    /// Where each attempt went, pings apart.
    attempts: Mutex<Vec<String>>,
    pings: AtomicU64,
    began: Instant,
}

impl Transport for Script {
    fn call<'a>(
        &'a self,
        address: &'a str,
        method: &'static str,
        _: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        let is_ping = method == Ping::METHOD;
        let mut attempts = self.attempts.lock().unwrap();
        attempts.extend((!is_ping).then(|| address.to_owned()));
        let chance = self.pings.fetch_add(is_ping.into(), Relaxed) * 7 % 17;
        let conduct = match attempts[0] == address {
            true => self.first.clone(),
            false => self.others.clone(),
        };
        let health = |serving| Health {
            serving,
            ..Health::default()
        };
        Box::pin(async move {
            let (wait, reply) = match (conduct, is_ping) {
                (Answers(wait, _), true) => (wait, health(true).encode()),
                (Answers(_, wait), false) => (wait, Done {}.encode()),
                (Overloaded, true) => (
                    Duration::from_millis(300 + 100 * chance),
                    health(true).encode(),
                ),
                (Overloaded, false) => (Duration::from_secs(5), Done {}.encode()),
                (Fails(error), false) => return Err(error),
                (Fails(_), true) => (Duration::ZERO, health(true).encode()),
                (Isolated, true) => (Duration::ZERO, health(false).encode()),
                (Narrow(wait), true) => (wait, health(true).encode()),
                (Narrow(wait), false) => (wait, Done {}.encode()),
                (Silent | Isolated | NarrowThenSilent(_), _) => pending().await,
            };
            sleep(wait).await;
            Ok(reply)
        })
    }

    /// An upload at 256 kbit/s, which loses a packet and stands still in every other second.
    fn flow(&self, address: &str) -> Option<Flow> {
        let (Narrow(lasts) | NarrowThenSilent(lasts)) = self.first else {
            return None;
        };
        let ms = self.began.elapsed().min(lasts).as_millis() as u64;
        (self.attempts.lock().unwrap()[0] == address).then_some(Flow {
            received: 0,
            delivered: 32 * (ms / 2000 * 1000 + (ms % 2000).min(1000)),
            is_sending: true,
            ..Flow::default()
        })
    }
}

struct Trial {
    client: Client,
    script: Arc<Script>,
    lines: Arc<Mutex<Vec<Value>>>,
}

impl Trial {
    fn new(first: Conduct, others: Conduct, seed: u64) -> Self {
        let script = Arc::new(Script {
            first,
            others,
            attempts: Mutex::default(),
            pings: AtomicU64::default(),
            began: Instant::now(),
        });
        let lines = Arc::<Mutex<Vec<Value>>>::default();
        let sink = lines.clone();
        let history = History::new("test".into(), move |line| {
            sink.lock().unwrap().push(line);
            Ok(())
        });
        let addresses = (1..=5).map(|id| format!("replica-{id}")).collect();
        let client = Client::new(script.clone(), addresses, Some(history), seed);
        let client = client.giving_up_after(Duration::from_secs(300));
        Self {
            client,
            script,
            lines,
        }
    }

    /// How long a call takes on the paused clock.
    async fn call(&self) -> Duration {
        let start = Instant::now();
        let skip = Skip {
            cycle: 1,
            advance: 1,
            cause: String::new(),
        };
        self.client.call(skip).await.unwrap();
        start.elapsed()
    }

    fn attempts(&self) -> Vec<String> {
        self.script.attempts.lock().unwrap().clone()
    }
}

#[tokio::test(start_paused = true)]
async fn it_leaves_a_dead_silent_or_isolated_replica_within_a_second_and_stays_away() {
    let dead = Fails(Error::Unavailable("connection refused".into()));
    for conduct in [dead, Silent, Isolated] {
        let trial = Trial::new(conduct, HEALTHY, 1);
        assert!(trial.call().await < Duration::from_secs(1));
        assert_eq!(trial.call().await, Duration::from_millis(30));
        assert_eq!(trial.attempts().len(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn it_pauses_for_as_long_as_a_busy_replica_asks() {
    let pause = Duration::from_secs(1);
    let trial = Trial::new(Fails(Error::busy("searches", pause)), HEALTHY, 1);
    assert!((pause..2 * pause).contains(&trial.call().await));
}

#[tokio::test(start_paused = true)]
async fn a_slow_call_to_a_live_replica_is_sent_once() {
    let slow = Answers(Duration::from_millis(30), Duration::from_secs(25));
    let trial = Trial::new(slow, HEALTHY, 1);
    trial.call().await;
    assert_eq!(trial.attempts().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_saturated_cluster_is_sent_nothing_twice() {
    let saturated = Answers(Duration::from_secs(3), Duration::from_secs(20));
    let trial = Trial::new(saturated.clone(), saturated, 1);
    trial.call().await;
    assert_eq!(trial.attempts().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_cluster_gets_few_pings_and_repeats_though_its_answers_come_in_any_order() {
    let trial = Trial::new(Overloaded, Overloaded, 1);
    for _ in 0..100 {
        trial.call().await;
    }
    let sent = (trial.attempts().len(), trial.script.pings.load(Relaxed));
    assert!(sent.0 <= 125 && sent.1 <= 400, "{sent:?}");
}

#[tokio::test(start_paused = true)]
async fn a_long_outage_is_sent_a_call_about_once_a_second() {
    let recovering = || Fails(Error::Unavailable("it is recovering".into()));
    let trial = Trial::new(recovering(), recovering(), 1);
    trial.client.close(7).await.unwrap_err();
    let attempts = trial.attempts().len();
    assert!((300..350).contains(&attempts), "{attempts}");
}

#[tokio::test(start_paused = true)]
async fn a_large_schedule_stays_with_the_replica_that_it_slows_but_leaves_a_silent_one() {
    let busy = Answers(Duration::from_millis(600), Duration::from_secs(2));
    for (conduct, attempts) in [(busy, 1), (Silent, 2)] {
        let (trial, began) = (Trial::new(conduct, HEALTHY, 1), Instant::now());
        let offer = Offer {
            refreezes: 0,
            payload: vec![0; 24 << 20].into(),
            inputs: None,
        };
        trial.client.call(offer).await.unwrap();
        assert_eq!(trial.attempts().len(), attempts);
        assert!(began.elapsed() <= Duration::from_secs(2));
    }
}

#[tokio::test(start_paused = true)]
async fn it_leaves_a_silent_replica_even_when_the_others_are_slow() {
    let saturated = Answers(Duration::from_secs(3), Duration::from_secs(3));
    let trial = Trial::new(Silent, saturated, 1);
    assert!(trial.call().await < Duration::from_secs(15));
}

#[tokio::test(start_paused = true)]
async fn an_upload_of_any_slowness_gets_through() {
    let crawling = Answers(Duration::from_millis(30), Duration::from_secs(100));
    let trial = Trial::new(crawling.clone(), crawling, 1);
    trial.call().await;
    assert_eq!(trial.attempts().len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_transfer_that_holds_up_the_pings_is_sent_once() {
    let trial = Trial::new(Narrow(Duration::from_secs(100)), HEALTHY, 1);
    trial.call().await;
    assert_eq!(trial.attempts().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn it_leaves_a_replica_that_falls_silent_during_a_transfer() {
    let trial = Trial::new(NarrowThenSilent(Duration::from_secs(5)), HEALTHY, 1);
    assert_eq!(trial.call().await.as_secs(), 7);
}

#[tokio::test(start_paused = true)]
async fn a_fleet_spreads_over_the_replicas() {
    let mut homes = BTreeMap::<_, u32>::new();
    for seed in 0..380 {
        let trial = Trial::new(HEALTHY, HEALTHY, seed);
        trial.call().await;
        *homes.entry(trial.attempts().remove(0)).or_default() += 1;
    }
    assert_eq!(homes.len(), 5);
    assert!(homes.values().all(|&count| count < 100), "{homes:?}");
}

#[tokio::test(start_paused = true)]
async fn the_history_says_refused_only_if_no_attempt_can_have_taken_effect() {
    let refuses = || Fails(Rule::Cycle.refuse("it has ended").into());
    let never_sent = || Fails(Error::Unavailable("connection refused".into()));
    let lost = || Fails(Error::Unknown("connection reset".into()));
    let cases = [
        (refuses(), refuses(), "refused"),
        (never_sent(), refuses(), "refused"),
        (lost(), refuses(), "unknown"),
        (Silent, refuses(), "unknown"),
        (Silent, Silent, "unknown"),
        (lost(), never_sent(), "unknown"),
        (never_sent(), never_sent(), "refused"),
    ];
    for (index, (first, others, outcome)) in cases.into_iter().enumerate() {
        let trial = Trial::new(first, others, 1);
        trial.client.close(7).await.unwrap_err();
        let expected = [
            serde_json::json!({"call": "test-1", "op": "close", "cycle": 7}),
            serde_json::json!({"call": "test-1", "outcome": outcome}),
        ];
        assert_eq!(*trial.lines.lock().unwrap(), expected, "case {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_that_cannot_be_recorded_is_not_sent() {
    let script = Trial::new(HEALTHY, HEALTHY, 1).script;
    let history = History::new("test".into(), |_| Err(std::io::Error::other("disk full")));
    let client = Client::new(script.clone(), vec!["replica".into()], Some(history), 1);
    assert!(client.close(1).await.unwrap_err().is_transient());
    assert!(script.attempts.lock().unwrap().is_empty());
}
