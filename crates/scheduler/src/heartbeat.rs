//! Tells the replicas that this scheduler is alive, and learns the time and whether it is active.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use jiff::SignedDuration;
use protocol::calls::{Ping, With};
use protocol::{Client, Error, Health, Survey};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::alarms::{Alarm, Alarms};
use crate::deliveries::Deliveries;
use crate::metrics::Metrics;
use crate::time::Time;

/// A replica lets the standby take over once three of these are missed.
const BEAT: Duration = Duration::from_millis(100);
/// How long an answer says who is active, and the least that one is waited for.
const ANSWER_LIFE: Duration = Duration::from_millis(400);
/// The longest that an answer is waited for over a slow link, and how long its clock counts.
const PATIENCE: Duration = Duration::from_secs(5);

/// Many times what an election takes.
const CUT_OFF_AFTER: Duration = Duration::from_secs(10);

pub struct Heartbeat {
    pub name: String,
    pub is_active: watch::Sender<bool>,
    pub time: Time,
    pub metrics: Metrics,
    pub alarms: Alarms,
}

impl Heartbeat {
    /// It follows the members.
    pub async fn run(self, client: Client, deliveries: Arc<Deliveries>) {
        let started = Instant::now();
        loop {
            let replicas = client.addresses();
            tokio::select! {
                () = self.beat(&client, &replicas, &deliveries, started) => return,
                () = client.until_addresses_change(&replicas) => {}
            }
        }
    }

    /// Each replica is pinged at its own pace, so that a paused one delays no news from the others.
    async fn beat(
        &self,
        client: &Client,
        replicas: &[String],
        deliveries: &Deliveries,
        started: Instant,
    ) {
        let alarms = &|| Vec::from_iter(self.alarms.all(deliveries).into_iter().map(Alarm::brief));
        let pings = replicas.iter().map(|address| {
            let ping = move |(due, limit): (Instant, Duration)| async move {
                sleep_until(due).await;
                let sent = Instant::now();
                let client = client.giving_up_after(limit);
                let beat = With(Ping {}, Some(alarms()));
                let answer = dated(client.call_at(address, beat), limit).await;
                let took = sent.elapsed();
                let limit = (3 * took).clamp(ANSWER_LIFE, PATIENCE);
                Some(((address, answer, took), (sent + BEAT, limit)))
            };
            stream::unfold((started, ANSWER_LIFE), ping).boxed()
        });
        let mut answers = stream::select_all(pings.collect::<Vec<_>>());
        let (mut latest, mut failing_since) = (HashMap::new(), None);
        while let Some((address, answer, took)) = answers.next().await {
            let is_waiting = !self.time.is_known() && started.elapsed() >= PATIENCE;
            self.judge_contact(answer.as_ref().map(|it| &it.0), &mut failing_since);
            if let Ok((mut health, at)) = answer {
                self.allow_for_delay(&mut health, at, took).await;
                if health.serving {
                    deliveries.hear_cluster(&health.cluster);
                }
                let is_alone = is_waiting || replicas.len() == 1 || health.members.len() == 1;
                latest.insert(address.clone(), (health, at));
                latest.retain(|_, (_, at)| at.elapsed() < PATIENCE);
                self.learn_time(&latest, is_alone);
                self.learn_role(&latest);
                if self.time.is_known() {
                    self.alarms.clear("time");
                } else if is_waiting {
                    let text = "no gate closes until a second replica bears out the time";
                    self.alarms.fail("time", text.into());
                }
            }
        }
    }

    /// A replica that answers but has no leader is no better than a silent one.
    fn judge_contact(
        &self,
        answer: Result<&Health, &Error>,
        failing: &mut Option<(Instant, String)>,
    ) {
        let cause = match answer {
            Ok(health) if health.serving => {
                *failing = None;
                return self.alarms.clear("registry");
            }
            Ok(health) => format!("replica {} is catching up, or has no leader", health.id),
            Err(error) => error.to_string(),
        };
        let (since, cause) = failing.get_or_insert((Instant::now(), cause));
        if since.elapsed() >= CUT_OFF_AFTER {
            let text = format!(
                "no replica serves it, so it can close no gate and publish nothing: {cause}"
            );
            self.alarms.fail("registry", text);
        }
    }

    /// A slow answer may be as old as it `took`, so it shows a lag only beyond that.
    async fn allow_for_delay(&self, health: &mut Health, at: Instant, took: Duration) {
        if took > ANSWER_LIFE && self.time.is_known() {
            let behind = self.time.now().await.duration_since(health.now);
            let behind = behind.as_secs_f64() - at.elapsed().as_secs_f64();
            // Each has its own allowance: a clock that was lifted past the time would move it on.
            let [clock, stamp] = [behind, behind - health.stamps_ahead_s]
                .map(|it| it.clamp(0.0, took.as_secs_f64()));
            let lifted = health.now.saturating_add(Duration::from_secs_f64(clock));
            health.now = lifted.unwrap_or(health.now);
            health.stamps_ahead_s += stamp - clock;
        }
    }

    /// `is_alone` is whether one answer must do.
    fn learn_time(&self, latest: &HashMap<String, (Health, Instant)>, is_alone: bool) {
        let clock = |(it, at): &(Health, Instant)| {
            let now = it.now.saturating_add(at.elapsed()).ok()?;
            let ahead = SignedDuration::try_from_secs_f64(it.stamps_ahead_s).ok()?;
            // One that has just started has only its own clock, and stamps nothing yet.
            let may_stamp = it.serving || !it.time_is_doubtful;
            let stamp = now.saturating_add(ahead).ok()?;
            Some((it.id, (now, may_stamp.then_some(stamp))))
        };
        // A replica that is listed under two addresses has one vote.
        let clocks: HashMap<_, _> = latest.values().filter_map(clock).collect();
        let (clocks, stamps): (Vec<_>, Vec<_>) = clocks.into_values().unzip();
        // The scheduler may share a lone replica's clock, so only the other replicas can vouch for it.
        let is_sure = !latest.values().any(|it| it.0.time_is_doubtful);
        match stamps[..] {
            [Some(only)] if is_alone && is_sure => {
                self.time.read_alone(only, protocol::clock::now());
            }
            [Some(only)] if is_sure => self.time.catch_up(only, protocol::clock::now()),
            _ => (self.time).read(clocks, &Vec::from_iter(stamps.into_iter().flatten())),
        }
    }

    fn learn_role(&self, latest: &HashMap<String, (Health, Instant)>) {
        let latest = latest.iter().filter(|(_, it)| it.1.elapsed() < ANSWER_LIFE);
        let answers = latest.map(|(at, it)| (at.clone(), Ok(it.0.clone())));
        if let Some(first) = Survey(answers.collect()).active_scheduler() {
            let active = *first == self.name;
            if *self.is_active.borrow() != active {
                self.is_active.send_replace(active);
                tracing::info!(active, "its role changed");
            }
            self.metrics.active.set(active.into());
        }
    }
}

/// An answer, and when it came. One that is read after a pause tells a time that has long passed.
async fn dated(
    ping: impl Future<Output = Result<Health, Error>>,
    limit: Duration,
) -> Result<(Health, Instant), Error> {
    let sent = Instant::now();
    let (health, at) = (ping.await?, Instant::now());
    match at - sent <= limit {
        true => Ok((health, at)),
        false => Err(Error::Unknown("its answer was read too late".into())),
    }
}

#[cfg(test)]
mod tests {
    use jiff::Timestamp;

    use super::*;

    #[tokio::test]
    async fn an_answer_that_waited_through_a_pause_tells_no_time() {
        let ping = || async {
            std::thread::sleep(Duration::from_millis(20));
            Ok(Health::default())
        };
        assert!(dated(ping(), Duration::from_millis(10)).await.is_err());
        assert!(dated(ping(), Duration::MAX).await.is_ok());
    }

    fn heartbeat() -> Heartbeat {
        Heartbeat {
            name: String::new(),
            is_active: watch::Sender::default(),
            time: Time::default(),
            metrics: Metrics::default(),
            alarms: Alarms::default(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_scheduler_that_no_replica_serves_says_so_until_one_does() {
        let (heartbeat, mut failing) = (heartbeat(), None);
        let (silent, leaderless) = (Error::Unavailable("no route".into()), Health::default());
        let serving = Health {
            serving: true,
            ..Health::default()
        };
        for (answer, is_raised) in [
            (Err(&silent), false),
            (Ok(&leaderless), true),
            (Ok(&serving), false),
            (Err(&silent), false),
        ] {
            heartbeat.judge_contact(answer, &mut failing);
            assert_eq!(
                heartbeat.alarms.raised().contains_key("registry"),
                is_raised
            );
            tokio::time::advance(CUT_OFF_AFTER).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_that_was_held_up_shows_no_lag_within_its_delay() {
        let at = |seconds| Timestamp::from_second(seconds).unwrap();
        let heartbeat = heartbeat();
        heartbeat.time.read(vec![at(100); 3], &[at(100); 3]);
        for (told, taken) in [(96, 100), (98, 100), (50, 54), (103, 103)] {
            let mut health = Health {
                now: at(told),
                ..Health::default()
            };
            heartbeat
                .allow_for_delay(&mut health, Instant::now(), Duration::from_secs(4))
                .await;
            assert_eq!(health.now, at(taken));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_answer_lifts_neither_its_clock_nor_its_stamp_past_the_time() {
        let at = |seconds| Timestamp::from_second(seconds).unwrap();
        let heartbeat = heartbeat();
        heartbeat.time.read(vec![at(100); 3], &[at(100); 3]);
        // The stamp is a second behind its clock, or right beside a clock that is fast or slow.
        for (told, taken) in [
            ((98, -1.0), (100, 0.0)),
            ((197, -100.0), (197, -97.0)),
            ((47, 50.0), (51, 49.0)),
        ] {
            let mut health = Health {
                now: at(told.0),
                stamps_ahead_s: told.1,
                ..Health::default()
            };
            let took = Duration::from_secs(4);
            (heartbeat.allow_for_delay(&mut health, Instant::now(), took)).await;
            assert_eq!((health.now, health.stamps_ahead_s), (at(taken.0), taken.1));
        }
    }

    #[tokio::test]
    async fn beside_one_replica_the_time_follows_a_slow_own_clock_that_is_put_right() {
        let (now, hour) = (protocol::clock::now(), SignedDuration::from_hours(1));
        for (replica, time_is_doubtful, behind) in
            [(0, false, 0), (5, false, 0), (0, true, 1), (-5, false, 1)]
        {
            let heartbeat = heartbeat();
            heartbeat.time.read_alone(now, now - hour);
            let health = Health {
                now: now + hour * replica,
                serving: true,
                time_is_doubtful,
                ..Health::default()
            };
            heartbeat.learn_time(&[(String::new(), (health, Instant::now()))].into(), false);
            let found = now.duration_since(heartbeat.time.now().await);
            assert_eq!(
                (found + hour / 2).div_duration_f64(hour).floor(),
                f64::from(behind)
            );
        }
    }

    #[tokio::test]
    async fn a_replica_that_is_starting_with_a_wrong_clock_lifts_no_deadline() {
        let at = |hours: i64| Timestamp::from_second(3600 * hours).unwrap();
        for (serving, odd, closed, lead) in [
            (false, 7, 9, 0),
            (true, 7, 10, 0),
            (false, 34, 9, 0),
            (true, 34, 9, 24),
        ] {
            let heartbeat = heartbeat();
            let answer = |(id, hours)| {
                let health = Health {
                    id,
                    now: at(hours),
                    serving: serving || hours == 10,
                    time_is_doubtful: hours != 10,
                    ..Health::default()
                };
                (id.to_string(), (health, Instant::now()))
            };
            heartbeat.learn_time(&[(1, 10), (2, 10), (3, odd)].map(answer).into(), false);
            let found = heartbeat.time.correct(at(9), Instant::now()).await;
            assert_eq!((found.as_second() + 1800) / 3600, closed);
            let found = heartbeat.time.lead().await;
            assert_eq!((found.as_secs() + 1800) / 3600, lead);
        }
    }
}
