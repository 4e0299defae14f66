//! Which of the rows that this copy has been given stand, and which the registry lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use jiff::{SignedDuration, Timestamp};
use ledger::MeterReading;
use serde::{Deserialize, Serialize};

use super::timing::{Arrival, Tick, Timing};
use super::{BATCH, DATING_ERROR, MeterRows, Source};

/// How far ahead a meter's clock may be.
const METER_AHEAD: SignedDuration = SignedDuration::from_mins(1);
/// In the long run, rows that a file only repeats are sent again at one in this time.
const PER_REPEAT: SignedDuration = SignedDuration::from_secs(1);
/// How long an earlier run's repeats wait for the next file. A growing one has them all, and they then go only once.
const NEXT_FILE: SignedDuration = SignedDuration::from_secs(15);

pub struct Book {
    pub rows: BTreeMap<Timestamp, Row>,
    pub unsent: BTreeSet<Timestamp>,
    /// Those that can't yet be ordered against any others.
    pub undated: BTreeMap<Timestamp, Undated>,
    /// The hours whose files are out of date.
    pub unsaved: BTreeSet<Timestamp>,
    pub has_unsaved_repeats: bool,
    /// The latest date that has come.
    pub reached: Option<Timestamp>,
    timing: Timing,
    /// The last file's rows. One that grows brings them again.
    last: Option<MeterRows>,
    /// Those that were sent to this copy again since they were last taken, if any file has been since the last renewal.
    repeated: Option<Repeats>,
    /// Those that an earlier run left. They are taken before this one has any.
    inherited: Option<Repeats>,
    /// By the boot clock.
    started: Option<SignedDuration>,
    /// Whether the registry may have had other rows in their place, from the other copy or a later disk.
    is_apart: bool,
    /// Until when the repeats so far use up their allowance, by the boot clock.
    spent_until: SignedDuration,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub exchange: [f64; 2],
    /// It goes with the row, so that sending it again, from any copy or old disk, undoes no correction.
    pub accepted: Timestamp,
    /// The date of the registry's fallback once it had this row. A registry with no later one may lack it.
    pub sent_under: Option<Timestamp>,
}

type Undated = ([f64; 2], Arrival);

/// Rows of the last file that was sent, and when it was.
pub type Repeats = (MeterRows, Arrival);

/// One hour's file.
pub type Stored = (Vec<(Timestamp, Row)>, Vec<(Timestamp, Undated)>);

/// A file that is out of date, and what it should hold.
pub enum Unsaved {
    Hour(Timestamp, Stored),
    Repeats(Option<Repeats>),
}

impl Book {
    pub fn new(
        boot: &str,
        files: impl Iterator<Item = Stored>,
        inherited: Option<Repeats>,
    ) -> Self {
        let mut book = Self {
            rows: BTreeMap::new(),
            unsent: BTreeSet::new(),
            undated: BTreeMap::new(),
            unsaved: BTreeSet::new(),
            has_unsaved_repeats: false,
            reached: None,
            timing: Timing::new(boot),
            last: None,
            repeated: None,
            inherited,
            started: None,
            is_apart: true,
            spent_until: SignedDuration::ZERO,
        };
        for (rows, undated) in files {
            rows.into_iter().for_each(|(at, row)| book.put(at, row));
            book.undated.extend(undated);
        }
        book.unsaved.clear();
        book
    }

    pub fn add(&mut self, rows: MeterRows, source: Source, age: SignedDuration, now: Tick) {
        let (arrival, time) = (self.timing.arrival(age, now), self.timing.time(now));
        // A start reads the last file again.
        let is_copy = matches!(source, Source::Shipped | Source::Sampled)
            || source == Source::Found && self.last.is_none();
        let newest = rows.keys().next_back().copied();
        let dated_from = newest.filter(|_| matches!(source, Source::Sampled | Source::Backlog));
        let mut news = BTreeSet::new();
        for (&at, &exchange) in &rows {
            let is_repeat = self.last.as_ref().and_then(|it| it.get(&at)) == Some(&exchange);
            if !(is_repeat || is_copy && self.figure(at) == Some(exchange)) {
                news.extend(ledger::samples_under(&rows, at).chain([at]));
            }
        }
        let newest = newest.filter(|_| source != Source::Backlog);
        if newest.is_some() {
            self.take_last_repeats(&rows, &news);
            if source == Source::Sent {
                self.take_inherited();
            }
        }
        for &at in &news {
            let older = dated_from.unwrap_or(at).duration_since(at);
            self.take(at, (rows[&at], self.timing.arrival(age + older, now)));
        }
        if let Some(newest) = newest {
            if source == Source::Sent {
                let repeats = rows.iter().filter(|it| !news.contains(it.0));
                let repeats = MeterRows::from_iter(repeats.map(|(at, it)| (*at, *it)));
                self.has_unsaved_repeats |= !repeats.is_empty();
                self.repeated = Some((repeats, arrival));
            }
            self.last = Some(rows);
            self.renew(now);
            if let Some(time) = time {
                self.remove_after(newest.max(time + METER_AHEAD));
            }
        }
        self.settle(now);
    }

    pub fn note_apart(&mut self, now: Tick) {
        self.is_apart = true;
        self.renew(now);
        self.settle(now);
    }

    pub fn tell_time(&mut self, now: Tick, time: Timestamp) {
        self.timing.tell(now, time);
        self.renew(now);
        self.settle(now);
    }

    fn figure(&self, at: Timestamp) -> Option<[f64; 2]> {
        let undated = self.undated.get(&at).map(|it| it.0);
        undated.or(self.rows.get(&at).map(|it| it.exchange))
    }

    fn take(&mut self, at: Timestamp, row: Undated) {
        if !(self.undated.get(&at)).is_some_and(|it| row.1.is_well_before(&it.1)) {
            self.undated.insert(at, row);
            self.unsaved.insert(hour_of(at));
        }
    }

    /// Those that this file no longer has. The other copy may yet fail to pass them on.
    fn take_last_repeats(&mut self, file: &MeterRows, news: &BTreeSet<Timestamp>) {
        for (rows, _) in self.repeated.iter_mut().chain(&mut self.inherited) {
            self.has_unsaved_repeats |= rows.extract_if(.., |at, _| news.contains(at)).count() > 0;
        }
        if let Some((rows, arrival)) = &mut self.repeated {
            let gone = rows.extract_if(.., |at, _| !file.contains_key(at));
            let gone = (gone.collect(), *arrival);
            self.take_repeats(self.with_samples(gone));
        }
    }

    /// One that restates a period would replace its own file's samples, unless they go with it.
    fn with_samples(&self, (mut rows, arrival): Repeats) -> Repeats {
        if let Some(file) = &self.last {
            let own = rows.keys().flat_map(|at| ledger::samples_under(file, *at));
            let standing = own.filter(|at| self.figure(*at).is_none_or(|it| it == file[at]));
            rows.extend(Vec::from_iter(standing.map(|at| (at, file[&at]))));
        }
        (rows, arrival)
    }

    fn take_repeats(&mut self, (rows, arrival): Repeats) {
        self.has_unsaved_repeats |= !rows.is_empty();
        for (at, exchange) in rows {
            self.take(at, (exchange, arrival));
        }
    }

    fn take_inherited(&mut self) {
        if let Some(repeats) = self.inherited.take() {
            self.take_repeats(repeats);
        }
    }

    /// While the copies are in step, each sees the other's files, so a repeat can wait.
    fn renew(&mut self, now: Tick) {
        // Many wait longer, since to send them twice would use up the writes that a correction needs.
        let beyond = (self.inherited.as_ref()).map_or(0, |it| it.0.len().saturating_sub(BATCH));
        let wait = NEXT_FILE + PER_REPEAT * beyond as i32;
        if now.steady >= *self.started.get_or_insert(now.steady) + wait {
            self.take_inherited();
        }
        let is_due = self.is_apart && self.spent_until <= now.steady + PER_REPEAT * BATCH as i32;
        if let Some((rows, arrival)) = self.repeated.take_if(|_| is_due) {
            self.spent_until = self.spent_until.max(now.steady) + PER_REPEAT * rows.len() as i32;
            self.take_repeats(self.with_samples((rows, arrival)));
            self.is_apart = false;
        }
    }

    /// Those that are dated after both the newest file's and the present were wrong.
    fn remove_after(&mut self, date: Timestamp) {
        let later = (Excluded(date), Unbounded);
        let undated = self.undated.extract_if(later, |_, _| true).map(|it| it.0);
        for at in Vec::from_iter(undated.chain(self.rows.range(later).map(|it| *it.0))) {
            self.remove(at);
        }
    }

    fn settle(&mut self, now: Tick) {
        if let Some(time) = self.timing.time(now) {
            self.reached = Some(time + METER_AHEAD);
            self.date_all(time);
        }
    }

    pub fn date_all(&mut self, time: Timestamp) {
        for (at, (exchange, arrival)) in std::mem::take(&mut self.undated) {
            let delivered = self.timing.date(&arrival);
            let accepted = match self.rows.get(&at) {
                // An old file has come back.
                Some(known) if delivered + DATING_ERROR < known.accepted.min(time) => {
                    self.unsaved.insert(hour_of(at));
                    continue;
                }
                // A clock that has gone back must not put a correction before what it corrects.
                Some(known) => delivered.max(known.accepted + SignedDuration::from_nanos(1)),
                None => delivered,
            };
            let row = Row {
                exchange,
                accepted,
                sent_under: None,
            };
            self.put(at, row);
        }
    }

    pub fn put(&mut self, at: Timestamp, row: Row) {
        self.remove(at);
        self.rows.insert(at, row);
        self.unsent.extend(row.sent_under.is_none().then_some(at));
    }

    pub fn remove(&mut self, at: Timestamp) {
        self.rows.remove(&at);
        self.unsent.remove(&at);
        self.unsaved.insert(hour_of(at));
    }

    pub fn readings<'a>(&self, dates: impl Iterator<Item = &'a Timestamp>) -> Vec<MeterReading> {
        let reading = |&at| {
            let dated = self.rows.get(&at).map(|it| (it.exchange, it.accepted));
            // It must replace no other until its time is known.
            let undated = || Some((self.undated.get(&at)?.0, Timestamp::UNIX_EPOCH));
            let (exchange, accepted) = dated.or_else(undated)?;
            Some(MeterReading {
                at,
                exchange,
                rank: ledger::Rank::Timed(accepted),
            })
        };
        dates.filter_map(reading).collect()
    }

    /// The hours go first, since they have the repeats that have been taken.
    pub fn take_unsaved(&mut self) -> Option<Unsaved> {
        if let Some(hour) = self.unsaved.pop_first() {
            let rows = (of_hour(&self.rows, hour), of_hour(&self.undated, hour));
            return Some(Unsaved::Hour(hour, rows));
        }
        std::mem::take(&mut self.has_unsaved_repeats).then(|| {
            let own = self.repeated.clone().map(|it| self.with_samples(it));
            let repeats = own.or_else(|| self.inherited.clone());
            Unsaved::Repeats(repeats.filter(|it| !it.0.is_empty()))
        })
    }

    pub fn note_unsaved(&mut self, file: Unsaved) {
        match file {
            Unsaved::Hour(hour, _) => _ = self.unsaved.insert(hour),
            Unsaved::Repeats(_) => self.has_unsaved_repeats = true,
        }
    }
}

fn of_hour<T: Copy>(rows: &BTreeMap<Timestamp, T>, hour: Timestamp) -> Vec<(Timestamp, T)> {
    let rows = rows.range(hour..).take_while(|it| hour_of(*it.0) == hour);
    rows.map(|(at, it)| (*at, *it)).collect()
}

fn hour_of(at: Timestamp) -> Timestamp {
    let into = at
        .as_nanosecond()
        .rem_euclid(SignedDuration::from_hours(1).as_nanos());
    Timestamp::from_nanosecond(at.as_nanosecond() - into).unwrap_or(Timestamp::MIN)
}
