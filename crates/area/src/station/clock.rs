//! The time that says which period is running. It is the machine's, unless most replicas agree
//! that that is wrong.
//!
//! What is dated before they have been heard notes the clock's *origin*: when it would say that the
//! machine booted. Any jump or correction moves that. The date is right only if they confirm that origin.

use std::convert::Infallible;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use jiff::{SignedDuration, Timestamp};
use protocol::Client;
use tokio::time::{sleep, timeout};

use super::guard::Job;
use super::upkeep::TICK;
use super::{Station, lock};
use crate::status::CUT_OFF;

/// Clocks that are nearer than this agree.
const TOLERANCE: SignedDuration = SignedDuration::from_secs(5);
/// What was booked by a clock that was this far off can't be relied on.
const WRONG: SignedDuration = SignedDuration::from_secs(10);
/// How long a replica gets to tell the time.
const ANSWER: Duration = Duration::from_secs(2);
/// How long the outputs wait for that after a jump. A start has to connect first, and waits in full.
const PAUSE: Duration = Duration::from_millis(500);
const EVERY: Duration = Duration::from_mins(1);

pub struct Clock {
    machine: Box<dyn Fn() -> Timestamp + Send + Sync>,
    /// How long the machine has run. Nothing sets it.
    uptime: Box<dyn Fn() -> Duration + Send + Sync>,
    correction: Mutex<SignedDuration>,
    /// The machine's own origin, when it was last looked at for a jump.
    mark: Mutex<Option<Timestamp>>,
    compared_at: Mutex<Option<Instant>>,
    /// The origin that the replicas last confirmed, or else the first.
    trusted: Mutex<Timestamp>,
    /// `None` until they first have.
    missed: Mutex<Option<Duration>>,
}

/// A time that was `ago` before `now`.
#[derive(Clone, Copy)]
pub struct Stamp {
    pub now: Timestamp,
    pub ago: Duration,
    /// The clock's origin, if that has yet to be confirmed.
    pub unchecked: Option<Timestamp>,
}

/// Where the system doesn't say, it counts from the process's start, and a restart looks like a boot.
fn uptime() -> impl Fn() -> Duration {
    let text = std::fs::read_to_string("/proc/uptime").unwrap_or_default();
    let seconds = text.split(['.', ' ']).next().and_then(|it| it.parse().ok());
    let (before, started) = (Duration::from_secs(seconds.unwrap_or(0)), Instant::now());
    move || before + started.elapsed()
}

impl Clock {
    pub fn new(machine: impl Fn() -> Timestamp + Send + Sync + 'static) -> Self {
        Self::with_uptime(machine, uptime())
    }

    pub fn with_uptime(
        machine: impl Fn() -> Timestamp + Send + Sync + 'static,
        uptime: impl Fn() -> Duration + Send + Sync + 'static,
    ) -> Self {
        Self {
            trusted: (machine() - uptime()).into(),
            machine: Box::new(machine),
            uptime: Box::new(uptime),
            correction: Mutex::default(),
            mark: Mutex::default(),
            missed: Mutex::default(),
            compared_at: Mutex::default(),
        }
    }

    pub fn now(&self) -> Timestamp {
        (self.machine)() + self.correction()
    }

    pub fn correction(&self) -> SignedDuration {
        *lock(&self.correction)
    }

    /// What it would say but for a jump ahead that has yet to be confirmed.
    pub fn without_jump(&self) -> Option<Timestamp> {
        let jump = self.origin().duration_since(*lock(&self.trusted));
        (jump > WRONG).then(|| self.now() - jump)
    }

    /// How much time the replicas have shown to pass uncounted, as while the machine was suspended.
    pub fn missed(&self) -> Duration {
        lock(&self.missed).unwrap_or_default()
    }

    fn trust(&self) {
        let origin = self.origin();
        let moved = origin.duration_since(std::mem::replace(&mut *lock(&self.trusted), origin));
        let moved = Duration::try_from(moved).unwrap_or_default();
        let mut missed = lock(&self.missed);
        *missed = Some(missed.map_or(Duration::ZERO, |it| it + moved));
    }

    pub fn stamp(&self, ago: Duration) -> Stamp {
        Stamp {
            now: self.now(),
            ago,
            unchecked: self.unchecked(),
        }
    }

    fn origin(&self) -> Timestamp {
        self.machines_origin() + self.correction()
    }

    fn machines_origin(&self) -> Timestamp {
        (self.machine)() - (self.uptime)()
    }

    /// Its origin, unless it has been compared with the registry's since the start, and since any jump.
    pub fn unchecked(&self) -> Option<Timestamp> {
        let is_compared = lock(&self.compared_at).is_some();
        (!is_compared || self.has_jumped()).then(|| self.origin())
    }

    /// How far it has jumped ahead, unless it has only started.
    fn jump(&self) -> Option<SignedDuration> {
        let mark = (*lock(&self.mark))?;
        Some(self.machines_origin().duration_since(mark))
    }

    /// A start counts as a jump.
    fn has_jumped(&self) -> bool {
        self.jump().is_none_or(|it| it.abs() > TOLERANCE)
    }

    /// How far the machine is behind most of the `replicas`, if they agree. It said `before` as they
    /// were asked.
    fn lag(
        &self,
        times: &[Timestamp],
        replicas: usize,
        before: Timestamp,
    ) -> Option<SignedDuration> {
        if (self.machine)().duration_since(before).abs() > TOLERANCE {
            return None;
        }
        let lags = Vec::from_iter(times.iter().map(|it| it.duration_since(before)));
        let is_shared = |own: &&SignedDuration| {
            let near = lags.iter().filter(|it| (**it - **own).abs() <= TOLERANCE);
            2 * near.count() > replicas
        };
        let lag = lags.iter().filter(is_shared).min_by_key(|it| it.abs())?;
        // The answers' delays must not move it to and fro.
        let mut steady = [SignedDuration::ZERO, self.correction()].into_iter();
        Some(
            steady
                .find(|it| (*lag - *it).abs() <= TOLERANCE)
                .unwrap_or(*lag),
        )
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
            let is_due = lock(&self.clock.compared_at).is_none_or(|it| it.elapsed() >= EVERY);
            if is_due || self.status.borrow().warnings.contains_key(CUT_OFF) {
                self.compare_clocks(client).await;
            }
        }
    }

    /// A jump is checked before it can end a period.
    pub async fn check_jump(&self, client: &Client) {
        if !self.config.trial && self.clock.has_jumped() {
            let pause = self.clock.jump().map_or(ANSWER, |_| PAUSE);
            self.note_jump();
            _ = timeout(pause, self.compare_clocks(client)).await;
        }
    }

    pub(super) fn note_jump(&self) {
        let clock = &self.clock;
        if let Some(jump) = clock.jump() {
            if (jump - clock.correction()).abs() <= WRONG {
                // It has been set to the time that the area went by.
                *lock(&clock.correction) = SignedDuration::ZERO;
                self.warn("clock", None);
            } else if jump < -WRONG {
                // No time that really passes takes it back, so it was wrong before or is now.
                self.review_record();
            }
        }
        *lock(&clock.compared_at) = None;
        *lock(&clock.mark) = Some(clock.machines_origin());
    }

    /// It doesn't wait for a silent replica once most agree, and one serves.
    async fn compare_clocks(&self, client: &Client) {
        let before = (self.clock.machine)();
        let mut pings = FuturesUnordered::from_iter(client.pings(ANSWER));
        let (replicas, mut times) = (pings.len(), Vec::new());
        let (mut is_compared, mut is_served) = (false, false);
        while !(is_compared && is_served)
            && let Some((_, answer)) = pings.next().await
        {
            is_served |= answer.as_ref().is_ok_and(|it| it.serving);
            times.extend(answer.map(|it| it.now));
            if !is_compared && let Some(lag) = self.clock.lag(&times, replicas, before) {
                self.correct_clock(lag);
                is_compared = true;
            }
        }
        // An area with nothing to send would not notice otherwise.
        let cause = match times.is_empty() {
            true => "no replica answers it",
            false => "no replica that answers it is serving",
        };
        self.warn(CUT_OFF, (!is_served).then(|| cause.into()));
    }

    /// The outputs changed at times that are now unknown, if an unchecked clock with another origin
    /// dated them.
    fn review_record(&self) {
        let ties = lock(&self.ties);
        let mut followed = lock(&self.followed);
        let origin = self.clock.origin();
        let is_same = |it: &Timestamp| it.duration_since(origin).abs() <= WRONG;
        if followed.unchecked.iter().flatten().all(is_same) {
            return;
        }
        match ties.as_ref().map(|it| it.is_live) {
            None => followed.doubt(self.now()),
            Some(true) => followed.lose(self.now()),
            Some(false) => {}
        }
        followed.unchecked = Some([origin; 2]);
        self.ask(Job::Book);
        self.input_changed();
    }

    /// Takes what is unchecked as checked, now that the correction has changed by `shift`.
    fn confirm_dates(&self, shift: SignedDuration) {
        self.review_record();
        if lock(&self.followed).unchecked.take().is_some() {
            self.ask(Job::Book);
        }
        if let Ok(inputs) = &self.inbox.snapshot().value {
            let mut gauges = lock(&inputs.gauges);
            let moved = (gauges.origin).map_or(shift, |it| self.clock.origin().duration_since(it));
            let lag = match moved {
                _ if moved.abs() <= TOLERANCE => Some(SignedDuration::ZERO),
                // Between two processes, a reboot can't be told from a clock that was set.
                _ if gauges.is_inherited && (moved - shift).abs() > TOLERANCE => None,
                _ => Some(moved),
            };
            let is_news = gauges.check(lag, &inputs.charges);
            drop(gauges);
            if is_news {
                self.ask(Job::Readings);
            }
            if is_news && lag != Some(SignedDuration::ZERO) {
                self.input_changed();
            }
        }
    }

    /// Goes by a machine that is `lag` behind, and mends what it has dated since the last check.
    pub(super) fn correct_clock(&self, lag: SignedDuration) {
        let shift = lag - std::mem::replace(&mut *lock(&self.clock.correction), lag);
        *lock(&self.clock.compared_at) = Some(Instant::now());
        self.clock.trust();
        self.confirm_dates(shift);
        if !shift.is_zero() {
            let inbox = self.inbox.clone();
            std::thread::spawn(move || inbox.judge_again());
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
