//! Keeping the clock to the replicas', and what it costs when that moves it.

use std::time::Duration;

use jiff::{SignedDuration, Timestamp};

use super::{Job, State, TICK};
use crate::clock::{Answers, Moment};
use crate::inputs::charge::LONGEST_PROJECTION;
use crate::record::Entry;

/// What was booked by a time that was this far off can't be relied on.
pub const WRONG: SignedDuration = SignedDuration::from_secs(10);
/// How long outputs wait for the replicas after a jump of the machine's clock.
const PAUSE: Duration = Duration::from_secs(1);
/// How long a start that has reached the registry waits for them.
const FIRST_PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Timing {
    /// While the time is in doubt: until when it waits for an answer.
    pause: Option<Duration>,
    /// When outputs first changed after the time was last borne out.
    pub dated_since: Option<Timestamp>,
    borne_out: Option<Moment>,
    /// When it last looked at the machine's clocks.
    looked: Option<Duration>,
}

impl Timing {
    pub fn deadline(&self) -> Option<Duration> {
        self.pause
    }

    pub fn stop_waiting(&mut self, now: Duration) {
        self.pause = Some(now);
    }
}

impl State {
    pub fn time(&self) -> Timestamp {
        self.horizon.clock.time(self.now)
    }

    /// The time at which the boot clock said that.
    pub(super) fn time_at(&self, steady: Duration) -> Timestamp {
        self.time() - self.now.steady.saturating_sub(steady)
    }

    /// Whether it knows its inputs, the cycle and the time, or has waited for the time as long as it will.
    pub fn is_ready(&self) -> bool {
        let is_paused = self.timing.pause.is_some_and(|it| self.now.steady < it);
        self.heard.is_some()
            && self.horizon.clock.is_set()
            && !is_paused
            && !self.revision.awaits_verdicts
    }

    pub(super) fn watch_clock(&mut self) {
        // A process that was held up may have been saved with its machine, whose clocks then stood.
        let looked = self.timing.looked.replace(self.now.steady);
        if looked.is_some_and(|it| self.now.steady > it + 2 * TICK) {
            self.order(Job::AskTime);
        }
        let (clock, now) = (&mut self.horizon.clock, self.now);
        let has_waited = self.timing.pause.is_some_and(|it| now.steady >= it);
        if self.config.trial && !clock.is_sure(now) || has_waited && !clock.is_set() {
            clock.trust(now);
            self.timing.pause = None;
            self.date_readings();
        } else if !clock.is_sure(now)
            && self.timing.pause.is_none()
            && (clock.is_set() || self.heard.is_some())
        {
            let pause = if clock.is_set() { PAUSE } else { FIRST_PAUSE };
            // Both of the machine's clocks agreed until now.
            (self.timing.pause, self.timing.dated_since) = (Some(now.steady + pause), None);
            self.order(Job::AskTime);
        }
    }

    pub(super) fn take_time(&mut self, answers: &Answers) {
        let was_set = self.horizon.clock.is_set();
        let Some(shift) = self.horizon.clock.set(answers, self.now) else {
            return;
        };
        self.timing.pause = None;
        let dated = self.timing.dated_since.take();
        let missed = self.missed_since();
        if was_set && shift.abs() > WRONG && self.is_booking() {
            // To set the time back moves every booking against the readings that follow.
            let back = shift
                .is_negative()
                .then(|| self.time() + shift.max(-LONGEST_PROJECTION));
            if let Some(since) = dated
                .map(|it| it.min(it + shift))
                .into_iter()
                .chain(back)
                .chain(missed)
                .min()
            {
                self.note(Entry::Mistimed(self.time()));
                self.add_gap(since..self.time());
            }
        }
        self.date_readings();
    }

    /// From when on the machine may have missed time, if it has. A pause looks just like a return to a
    /// snapshot, since which the stores may have been told anything.
    fn missed_since(&mut self) -> Option<Timestamp> {
        let now = self.moment();
        let then = self.timing.borne_out.replace(now)?;
        (now.missed_since(then) > WRONG).then(|| then.time())
    }

    pub(super) fn moment(&self) -> Moment {
        let (clock, now) = (self.horizon.clock, self.now);
        Moment { clock, now }
    }

    pub(super) fn remark_on_clock(&self) -> Option<String> {
        let clock = self.horizon.clock;
        let jump = Some(clock.jump(self.now)).filter(|_| self.is_ready());
        let lag = clock.correction - jump.unwrap_or_default();
        let way = if lag.is_positive() {
            "behind"
        } else {
            "ahead of"
        };
        let seconds = lag.abs().as_secs_f64().round();
        let remark = format!("its clock is {seconds} s {way} the registry's, which it goes by");
        (lag.abs() > crate::clock::TOLERANCE).then_some(remark)
    }
}
