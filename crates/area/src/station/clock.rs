//! The time that says which period is running. It is the machine's, unless most replicas agree
//! that that is wrong.

use std::convert::Infallible;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use jiff::{SignedDuration, Timestamp};
use protocol::calls::Ping;
use protocol::{Client, Survey};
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
/// How long the outputs wait for that after a jump.
const PAUSE: Duration = Duration::from_millis(500);
const EVERY: Duration = Duration::from_mins(1);

pub struct Clock {
    machine: Box<dyn Fn() -> Timestamp + Send + Sync>,
    correction: Mutex<SignedDuration>,
    /// What the machine said when it was last looked at for a jump.
    mark: Mutex<Option<(Timestamp, Instant)>>,
    compared_at: Mutex<Option<Instant>>,
    /// Whether one replica has agreed with it since its last jump, and the rest have yet to be heard.
    pub has_seemed_right: Mutex<bool>,
}

/// A time that was `ago` before `now`.
#[derive(Clone, Copy)]
pub struct Stamp {
    pub now: Timestamp,
    pub ago: Duration,
    pub is_checked: bool,
}

impl Clock {
    pub fn new(machine: impl Fn() -> Timestamp + Send + Sync + 'static) -> Self {
        Self {
            machine: Box::new(machine),
            correction: Mutex::default(),
            mark: Mutex::default(),
            compared_at: Mutex::default(),
            has_seemed_right: Mutex::default(),
        }
    }

    pub fn now(&self) -> Timestamp {
        (self.machine)() + self.correction()
    }

    pub fn correction(&self) -> SignedDuration {
        *lock(&self.correction)
    }

    pub fn stamp(&self, ago: Duration) -> Stamp {
        Stamp {
            now: self.now(),
            ago,
            is_checked: self.is_checked(),
        }
    }

    /// Whether it has been compared with the registry's since the start, and since any jump.
    pub fn is_checked(&self) -> bool {
        let is_compared = lock(&self.compared_at).is_some();
        is_compared && !self.has_jumped()
    }

    /// How far it has jumped ahead, unless it has only started.
    fn jump(&self) -> Option<SignedDuration> {
        let (time, instant) = (*lock(&self.mark))?;
        Some((self.machine)().duration_since(time + instant.elapsed()))
    }

    /// A start counts as a jump.
    fn has_jumped(&self) -> bool {
        self.jump().is_none_or(|it| it.abs() > TOLERANCE)
    }

    /// Whether the first replica to answer has the same time.
    async fn seems_right(&self, client: &Client) -> bool {
        let one = client.giving_up_after(ANSWER).call(Ping {}).await;
        one.is_ok_and(|it| it.now.duration_since(self.now()).abs() <= TOLERANCE)
    }

    /// How far the machine is behind most replicas, if they agree. It said `before` as they were asked.
    fn lag(&self, Survey(answers): Survey, before: Timestamp) -> Option<SignedDuration> {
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
            if lock(&self.clock.compared_at).is_none_or(|it| it.elapsed() >= EVERY) {
                self.compare_clocks(client).await;
            }
        }
    }

    /// A jump is checked before it can end a period.
    pub async fn check_jump(&self, client: &Client) {
        let clock = &self.clock;
        if !self.config.trial && clock.has_jumped() {
            self.note_jump();
            // A replica that is down makes a survey slow, so one that agrees will do until that comes.
            let check = async {
                let seems_right = clock.seems_right(client).await;
                *lock(&clock.has_seemed_right) = seems_right;
                if !seems_right {
                    self.compare_clocks(client).await;
                }
            };
            _ = timeout(PAUSE, check).await;
        }
    }

    pub(super) fn note_jump(&self) {
        let clock = &self.clock;
        // The next check is of the new time, and says nothing against what was dated before.
        if std::mem::take(&mut *lock(&clock.has_seemed_right)) {
            self.confirm_dates(SignedDuration::ZERO);
        }
        // No time that really passes takes it back, so it was wrong before or is now.
        if clock.jump().is_some_and(|it| it < -WRONG) {
            self.distrust_record();
        }
        *lock(&clock.compared_at) = None;
        *lock(&clock.mark) = Some(((clock.machine)(), Instant::now()));
    }

    async fn compare_clocks(&self, client: &Client) {
        let before = (self.clock.machine)();
        let survey = client.survey(ANSWER).await;
        // An area with nothing to send would not notice otherwise.
        let is_cut_off = survey.0.iter().all(|it| it.1.is_err());
        self.warn(CUT_OFF, is_cut_off.then(|| "no replica answers it".into()));
        if let Some(lag) = self.clock.lag(survey, before) {
            self.correct_clock(lag);
        }
    }

    /// The outputs changed at times that are now unknown, if they did since the clock was checked.
    fn distrust_record(&self) {
        let ties = lock(&self.ties);
        let mut followed = lock(&self.followed);
        match ties.as_ref().map(|it| it.is_live) {
            _ if !followed.is_unchecked => return,
            None => followed.doubt(self.now()),
            Some(true) => followed.lose(self.now()),
            Some(false) => {}
        }
        self.ask(Job::Book);
        self.input_changed();
    }

    /// Takes what is unchecked as checked, once files' arrivals are moved by `shift`.
    fn confirm_dates(&self, shift: SignedDuration) {
        if std::mem::take(&mut lock(&self.followed).is_unchecked) {
            self.ask(Job::Book);
        }
        if let Ok(inputs) = &self.inbox.snapshot().value
            && lock(&inputs.gauges).check(shift, &inputs.charges)
        {
            self.ask(Job::Readings);
        }
    }

    /// Goes by a machine that is `lag` behind, and mends what it has dated since the last check.
    pub(super) fn correct_clock(&self, lag: SignedDuration) {
        let shift = lag - std::mem::replace(&mut *lock(&self.clock.correction), lag);
        if shift.abs() > WRONG {
            self.distrust_record();
        }
        *lock(&self.clock.compared_at) = Some(Instant::now());
        *lock(&self.clock.has_seemed_right) = false;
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
