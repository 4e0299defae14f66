//! One input, and whether to believe it.

use std::time::Instant;

use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use station::telecontrol::PointState;

use crate::memory::KeptState;
use crate::points::{Input, Point, Signal};
use crate::wire::asdu::{Object, Value, quality};

/// How far a source's clock may be from the area's.
const CLOCK_ERROR: SignedDuration = SignedDuration::from_mins(1);
/// The area's time seems to fall by less than this, unless it is set back.
const SET_BACK: SignedDuration = SignedDuration::from_secs(1);
/// A measured value calls for an interrogation no more often, since it may change all the time.
const ASK_AGAIN: SignedDuration = SignedDuration::from_secs(10);
const UNSENT: &str = "its source has not sent it";
const TOO_OLD: &str = "it is older than max_age_s";

#[derive(Clone)]
pub struct Rules {
    pub zone: TimeZone,
    pub max_age: SignedDuration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reading {
    /// In flexgate's units. A state is 1 or 0.
    pub value: f64,
    pub time: Timestamp,
    /// The time of the first reading with this value.
    pub since: Timestamp,
    /// The latest time tag so far. Only tags are compared with tags, since a source's clock may lag.
    tag: Option<Timestamp>,
    /// Its age counts from then.
    pub true_at: Timestamp,
    /// When it came, by both clocks.
    came: (Instant, Timestamp),
}

/// Which of a source's two links. The spare one is open only while the main one lacks something.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Feed {
    Main,
    Spare,
}

#[derive(Clone)]
pub struct Gauge {
    pub point: Point,
    /// The last that was believed.
    pub last: Option<Reading>,
    /// How many values it has had.
    pub changes: u64,
    /// Since when the area has lacked the last.
    pub owed_since: Option<Timestamp>,
    /// Why it is no longer believed, unless that is only its age.
    doubt: Option<&'static str>,
    /// The latest tag on this link. Another server of the source has tags of its own.
    link_tag: Option<Timestamp>,
    /// The link that it goes by.
    pub feed: Feed,
    /// Whether the last is an earlier process's.
    pub is_recalled: bool,
    /// Whether it has had another value before the last.
    pub has_moved: bool,
}

impl Gauge {
    pub fn new(point: Point) -> Self {
        Self {
            point,
            last: None,
            changes: 0,
            owed_since: None,
            doubt: None,
            link_tag: None,
            feed: Feed::Main,
            is_recalled: false,
            has_moved: false,
        }
    }

    /// Starts from the last good state of an earlier process, for which nothing vouches now.
    pub fn recall(&mut self, kept: KeptState, now: Instant) {
        let state = kept.state;
        self.last = Some(Reading {
            value: state.is_on.into(),
            time: state.since,
            since: state.since,
            tag: None,
            true_at: state.confirmed,
            came: (now, state.confirmed),
        });
        (self.doubt, self.is_recalled) = (Some(UNSENT), true);
        self.has_moved = kept.has_moved;
        self.owed_since = kept.is_owed.then_some(Timestamp::MIN);
    }

    pub fn reading(&self, now: Timestamp, rules: &Rules) -> Result<Reading, &'static str> {
        self.doubt.map_or(Ok(()), Err)?;
        let last = self.last.ok_or(UNSENT)?;
        (now <= last.true_at + rules.max_age)
            .then_some(last)
            .ok_or(TOO_OLD)
    }

    /// The last good one, however doubtful it is now.
    pub fn state(&self, (now, time): (Instant, Timestamp)) -> Option<PointState> {
        let last = self.last?;
        let (came, by_age) = (
            last.came.1,
            time - now.saturating_duration_since(last.came.0),
        );
        let confirmed = if came > by_age + SET_BACK {
            by_age
        } else {
            came
        };
        Some(PointState {
            is_on: last.value > 0.0,
            since: last.since.min(confirmed),
            confirmed,
        })
    }

    pub fn backdate(&mut self, since: Instant) {
        if let Some(Reading { came, .. }) = &mut self.last {
            let wait = came.0.saturating_duration_since(since);
            *came = (came.0 - wait, came.1 - wait);
        }
    }

    pub fn note_delivered(&mut self, changes: u64) {
        self.owed_since.take_if(|_| changes == self.changes);
    }

    pub fn lose(&mut self) {
        self.doubt = Some("the link to its source was lost");
        self.link_tag = None;
    }

    /// As [`Self::take`]. The main link's good values count, and while it has none, the spare one's. So does a
    /// move that the spare one tells of, since its server may send events there alone. But that server may also lag,
    /// so the main link is then asked, and a move that is dated before its last word doesn't count meanwhile.
    pub fn take_from(
        &mut self,
        feed: Feed,
        (object, is_asked): (Object, bool),
        came: (Instant, Timestamp),
        rules: &Rules,
    ) -> bool {
        if feed == self.feed {
            return self.take(object, is_asked, came, rules);
        }
        let is_believed = self.reading(came.1, rules).is_ok();
        let is_other = |value| self.last.is_some_and(|it| it.value != value);
        let is_move =
            !is_asked && self.point.signal.is_state() && self.value(object).is_ok_and(is_other);
        if feed == Feed::Spare && is_believed && !is_move {
            return false;
        }
        let is_rival = feed == Feed::Spare && is_believed;
        let tag = (object.tag).and_then(|it| it.time_by(&rules.zone, came.1 + CLOCK_ERROR));
        if is_rival && tag.zip(self.last).is_some_and(|(tag, it)| tag < it.true_at) {
            return true;
        }
        let mut other = self.clone();
        other.lose();
        other.feed = feed;
        let must_ask = other.take(object, is_asked, came, rules);
        if other.reading(came.1, rules).is_ok() || feed == Feed::Main && !is_believed {
            *self = other;
        }
        must_ask || is_rival
    }

    /// `is_asked` says that it is of an interrogation or a scan, and no event. Returns whether to interrogate: a state with
    /// a bad time may be an old event, or news by a bad clock.
    pub fn take(
        &mut self,
        object: Object,
        is_asked: bool,
        came: (Instant, Timestamp),
        rules: &Rules,
    ) -> bool {
        let now = came.1;
        let is_state = self.point.signal.is_state();
        let value = match self.value(object) {
            Ok(value) => value,
            Err(cause) => {
                self.doubt = Some(cause);
                return false;
            }
        };
        // One that is dated ahead came before the time was set back.
        let before = self.last.filter(|it| it.time <= now + CLOCK_ERROR);
        // What was asked for is the present value, however long ago it last changed. But it can't have
        // stood since then if the source has sent another with a later tag, which is still fresh.
        let fresh = before.filter(|it| now <= it.true_at + rules.max_age);
        let link_tag = fresh.and(self.link_tag);
        let other_at = fresh.filter(|it| it.value != value).and(link_tag);
        let is_steady = |tag: &Option<Timestamp>| {
            tag.is_none_or(|it| now > it + rules.max_age && Some(it) >= other_at)
        };
        let tag = object
            .tag
            .map(|it| it.time_by(&rules.zone, now + CLOCK_ERROR));
        let tag = tag.filter(|it| !(is_asked && (is_state || is_steady(it))));
        let is_overtaken = |time: Timestamp| {
            !is_asked
                && before.is_some_and(|it| Some(time) < it.tag || time + CLOCK_ERROR < it.time)
        };
        let is_closing = self.point.signal == Signal::In(Input::Tie)
            && before.is_some_and(|it| it.value < value);
        let time = match tag {
            None => Ok(now),
            Some(None) => Err("its time is invalid"),
            Some(Some(time)) if time > now + CLOCK_ERROR => Err("its time is in the future"),
            Some(Some(time)) if now > time + rules.max_age => Err(TOO_OLD),
            // It is a replay, or news by a slow clock, and only the source can say which.
            Some(Some(time)) if is_overtaken(time) && !is_state => {
                return before.is_some_and(|it| it.value != value && now > it.came.1 + ASK_AGAIN);
            }
            Some(Some(time)) if is_overtaken(time) => Err("its time is before its last"),
            // A tie's closing moves its section for good, so one that may be a replay waits for the answer.
            Some(Some(time)) if is_closing && before.is_some_and(|it| time < it.time) => {
                Err("its time is before its last")
            }
            Some(Some(time)) => Ok(time.min(now)),
        };
        self.doubt = time.err();
        let Ok(time) = time.map(|time| before.map_or(time, |it| it.time.max(time))) else {
            return is_state;
        };
        let same = self.last.filter(|it| it.value == value);
        if same.is_none() {
            self.changes += 1;
            self.has_moved = self.last.is_some();
            self.owed_since.get_or_insert(now);
        }
        (self.link_tag, self.is_recalled) = (tag.flatten().or(link_tag), false);
        self.last = Some(Reading {
            value,
            time,
            since: same.map_or(time, |it| it.since),
            tag: tag.flatten().or(before.and_then(|it| it.tag)),
            true_at: if is_asked { now } else { time },
            came,
        });
        // It is late news or a replay, and only the source can say which.
        is_state && same.is_none() && tag.flatten().is_some_and(|it| it < time)
    }

    fn value(&self, object: Object) -> Result<f64, &'static str> {
        let (has, scale) = (|flag| object.quality & flag != 0, self.point.scale);
        match (object.value, self.point.signal.is_state()) {
            _ if has(quality::INVALID) => Err("it is flagged invalid"),
            _ if has(quality::NOT_TOPICAL) => Err("it is flagged not topical"),
            _ if has(quality::OVERFLOW) => Err("it is flagged as an overflow"),
            // An operator blocks a faulty point in order to enter its true value.
            _ if has(quality::BLOCKED) && !has(quality::SUBSTITUTED) => {
                Err("it is flagged blocked")
            }
            (Value::State(None), true) => Err("it is neither on nor off"),
            (Value::State(Some(is_on)), true) => Ok((is_on != (scale < 0.0)).into()),
            (Value::Number(number), false) => Some(f64::from(number) * scale)
                .filter(|it| it.abs() <= grid::limits::MAGNITUDE)
                .ok_or("it is no number that it could be"),
            (Value::State(_), false) => Err("it is sent as a state, and must be a measured value"),
            (Value::Number(_), true) => Err("it is sent as a measured value, and must be a state"),
        }
    }
}
