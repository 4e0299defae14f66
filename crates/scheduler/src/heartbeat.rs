//! Tells the replicas that this scheduler is alive, and learns the time and whether it is active.

use std::collections::HashMap;
use std::time::Duration;

use futures::{StreamExt, stream};
use jiff::SignedDuration;
use protocol::calls::{Ping, With};
use protocol::{Client, Health, Survey};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::metrics::Metrics;
use crate::time::Time;

/// A replica lets the standby take over once three of these are missed.
const BEAT: Duration = Duration::from_millis(100);
/// How long an answer says who is active, and the least that one is waited for.
const ANSWER_LIFE: Duration = Duration::from_millis(400);
/// The longest that an answer is waited for over a slow link, and how long its clock counts.
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Heartbeat {
    pub name: String,
    pub is_active: watch::Sender<bool>,
    pub time: Time,
    pub metrics: Metrics,
}

impl Heartbeat {
    /// Each replica is pinged at its own pace, so that a paused one delays no news from the others.
    pub async fn run(self, client: Client, replicas: Vec<String>) {
        let (client, started) = (&client, Instant::now());
        let pings = replicas.iter().map(|address| {
            let ping = move |(due, limit): (Instant, Duration)| async move {
                sleep_until(due).await;
                let sent = Instant::now();
                let answer = client
                    .giving_up_after(limit)
                    .call_at(address, With(Ping {}, true))
                    .await;
                let limit = (3 * sent.elapsed()).clamp(ANSWER_LIFE, PATIENCE);
                Some(((address, answer), (sent + BEAT, limit)))
            };
            stream::unfold((started, ANSWER_LIFE), ping).boxed()
        });
        let mut answers = stream::select_all(pings.collect::<Vec<_>>());
        let (mut latest, mut has_warned) = (HashMap::new(), false);
        while let Some((address, answer)) = answers.next().await {
            let is_waiting = !self.time.is_known() && started.elapsed() >= PATIENCE;
            match answer {
                Ok(health) => {
                    let is_alone = is_waiting || replicas.len() == 1 || health.members.len() == 1;
                    latest.insert(address.clone(), (health, Instant::now()));
                    latest.retain(|_, (_, at)| at.elapsed() < PATIENCE);
                    self.learn_time(&latest, is_alone);
                    self.learn_role(&latest);
                    if is_waiting
                        && !self.time.is_known()
                        && !std::mem::replace(&mut has_warned, true)
                    {
                        tracing::warn!("no gate closes until a second replica bears out the time");
                    }
                }
                Err(error) if is_waiting && !std::mem::replace(&mut has_warned, true) => {
                    tracing::warn!("no gate closes until a replica tells the time: {error}");
                }
                Err(_) => {}
            }
        }
    }

    /// `is_alone` is whether one answer must do.
    fn learn_time(&self, latest: &HashMap<String, (Health, Instant)>, is_alone: bool) {
        let clock = |(it, at): &(Health, Instant)| {
            let now = it.now.saturating_add(at.elapsed()).ok()?;
            let ahead = SignedDuration::try_from_secs_f64(it.stamps_ahead_s).ok()?;
            Some((it.id, (now, now.saturating_add(ahead).ok()?)))
        };
        // A replica that is listed under two addresses has one vote.
        let clocks: HashMap<_, _> = latest.values().filter_map(clock).collect();
        let (clocks, stamps): (Vec<_>, Vec<_>) = clocks.into_values().unzip();
        // The scheduler may share a lone replica's clock, so only the other replicas can vouch for it.
        let is_sure = !latest.values().any(|it| it.0.time_is_doubtful);
        match stamps[..] {
            [only] if is_alone && is_sure => self.time.read_alone(only, protocol::clock::now()),
            _ => self.time.read(clocks, &stamps),
        }
    }

    fn learn_role(&self, latest: &HashMap<String, (Health, Instant)>) {
        let latest = latest.iter().filter(|(_, it)| it.1.elapsed() < ANSWER_LIFE);
        let answers = latest.map(|(at, it)| (at.clone(), Ok(it.0.clone())));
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
