//! The time that says which period is running. It is the machine's, unless most replicas agree
//! that that is wrong.

use std::convert::Infallible;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use jiff::{SignedDuration, Timestamp};
use protocol::Client;
use protocol::calls::Ping;
use tokio::time::{sleep, timeout};

use super::upkeep::TICK;
use super::{Station, lock};

/// Clocks that are nearer than this agree.
const TOLERANCE: SignedDuration = SignedDuration::from_secs(5);
/// How long a replica gets to tell the time.
const ANSWER: Duration = Duration::from_secs(2);
/// How long the outputs wait for that after a jump.
const PAUSE: Duration = Duration::from_millis(500);
const EVERY: Duration = Duration::from_mins(1);

pub struct Clock {
    machine: Box<dyn Fn() -> Timestamp + Send + Sync>,
    correction: Mutex<SignedDuration>,
    /// What the machine said when it was last looked at for a jump.
    mark: Mutex<Option<(Timestamp, Instant)>>,
    compared_at: Mutex<Option<Instant>>,
}

impl Clock {
    pub fn new(machine: impl Fn() -> Timestamp + Send + Sync + 'static) -> Self {
        Self {
            machine: Box::new(machine),
            correction: Mutex::default(),
            mark: Mutex::default(),
            compared_at: Mutex::default(),
        }
    }

    pub fn now(&self) -> Timestamp {
        (self.machine)() + *lock(&self.correction)
    }

    /// A start counts as a jump.
    fn has_jumped(&self) -> bool {
        lock(&self.mark).is_none_or(|(time, instant)| {
            (self.machine)()
                .duration_since(time + instant.elapsed())
                .abs()
                > TOLERANCE
        })
    }

    /// How far the machine is behind the registry, if that can be told. One replica can confirm
    /// what is known, but only a majority can change it.
    async fn lag(&self, client: &Client) -> Option<SignedDuration> {
        let known = *lock(&self.correction);
        let one = client.giving_up_after(ANSWER).call(Ping {}).await.ok()?;
        if one.now.duration_since(self.now()).abs() <= TOLERANCE {
            return Some(known);
        }
        let before = (self.machine)();
        let answers = client.survey(ANSWER).await.0;
        if (self.machine)().duration_since(before).abs() > TOLERANCE {
            return None;
        }
        let times = answers.iter().filter_map(|it| it.1.as_ref().ok());
        let lags = Vec::from_iter(times.map(|it| it.now.duration_since(before)));
        let is_shared = |own: &&SignedDuration| {
            let near = lags.iter().filter(|it| (**it - **own).abs() <= TOLERANCE);
            2 * near.count() > answers.len()
        };
        let lag = lags.iter().filter(is_shared).min_by_key(|it| it.abs())?;
        Some(if lag.abs() > TOLERANCE {
            *lag
        } else {
            SignedDuration::ZERO
        })
    }
}

impl Station {
    pub(super) async fn keep_time(&self, client: &Client) -> Infallible {
        if self.config.trial {
            return std::future::pending().await;
        }
        loop {
            sleep(TICK).await;
            if self.clock.has_jumped() {
                self.stir.notify_one();
            }
            if lock(&self.clock.compared_at).is_none_or(|it| it.elapsed() >= EVERY) {
                self.compare_clocks(client).await;
            }
        }
    }

    /// A jump is checked before it can end a period.
    pub async fn check_jump(&self, client: &Client) {
        let clock = &self.clock;
        if !self.config.trial && clock.has_jumped() {
            *lock(&clock.mark) = Some(((clock.machine)(), Instant::now()));
            *lock(&clock.compared_at) = None;
            _ = timeout(PAUSE, self.compare_clocks(client)).await;
        }
    }

    async fn compare_clocks(&self, client: &Client) {
        let Some(lag) = self.clock.lag(client).await else {
            return;
        };
        *lock(&self.clock.compared_at) = Some(Instant::now());
        if std::mem::replace(&mut *lock(&self.clock.correction), lag) != lag {
            let way = if lag.is_positive() {
                "behind"
            } else {
                "ahead of"
            };
            let seconds = lag.abs().as_secs();
            let text = format!("its clock is {seconds} s {way} the registry's, which it goes by");
            self.warn("clock", (!lag.is_zero()).then_some(text));
            self.input_changed();
        }
    }
}
