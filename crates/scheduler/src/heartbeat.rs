//! Tells the replicas that this scheduler is alive, and learns the time and whether it is active.

use std::collections::HashMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use protocol::calls::Ping;
use protocol::{Client, Health, Survey};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::metrics::Metrics;
use crate::time::Time;

/// A replica lets the standby take over once three of these are missed.
const BEAT: Duration = Duration::from_millis(100);
/// How long an answer is waited for, and how long it then counts.
const ANSWER_LIFE: Duration = Duration::from_millis(400);

pub struct Heartbeat {
    pub name: String,
    pub is_active: watch::Sender<bool>,
    pub time: Time,
    pub metrics: Metrics,
}

impl Heartbeat {
    /// Each replica is pinged at its own pace, so that a paused one delays no news from the others.
    pub async fn run(self, client: Client, replicas: Vec<String>) {
        let client = &client.giving_up_after(ANSWER_LIFE);
        let pings = replicas.iter().map(|address| {
            let ping = move |due: Instant| async move {
                sleep_until(due).await;
                let next = Instant::now() + BEAT;
                Some(((address, client.call_at(address, Ping {}).await), next))
            };
            stream::unfold(Instant::now(), ping).boxed()
        });
        let mut answers = stream::select_all(pings.collect::<Vec<_>>());
        let mut latest = HashMap::new();
        while let Some((address, answer)) = answers.next().await {
            if let Ok(health) = answer {
                latest.insert(address.clone(), (health, Instant::now()));
                latest.retain(|_, (_, at)| at.elapsed() < ANSWER_LIFE);
                self.learn(&latest);
            }
        }
    }

    fn learn(&self, latest: &HashMap<String, (Health, Instant)>) {
        let clock = |(it, at): &(Health, Instant)| it.now.saturating_add(at.elapsed()).ok();
        let clocks = latest.values().filter_map(clock).collect();
        self.time.read(clocks, protocol::clock::now());
        let answers = latest.iter().map(|(at, it)| (at.clone(), Ok(it.0.clone())));
        if let Some(first) = Survey(answers.collect()).schedulers().first() {
            let active = *first == self.name;
            if *self.is_active.borrow() != active {
                self.is_active.send_replace(active);
                tracing::info!(active, "its role changed");
            }
            self.metrics.active.set(active.into());
        }
    }
}
