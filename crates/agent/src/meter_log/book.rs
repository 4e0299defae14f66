//! Which of the rows that this copy has been given stand, and which the registry lacks.
//!
//! A row that a document only repeats must reach the registry with its new revision, since another
//! copy may have sent a different figure with one in between. But a file that grows repeats every
//! row each time. So the newest document's repeats are held back until they could matter.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use jiff::{SignedDuration, Timestamp};
use ledger::{MeterReading, Rank, Revision};
use serde::{Deserialize, Serialize};
use summary::PERIOD;

use super::{BATCH, MeterRows, RegistryProgress};

/// How far ahead a meter's clock may be.
const METER_AHEAD: SignedDuration = SignedDuration::from_mins(1);
/// In the long run, doubts have repeats sent again at one in this time.
const PER_REPEAT: SignedDuration = SignedDuration::from_secs(1);

#[derive(Default)]
pub struct Book {
    pub rows: BTreeMap<Timestamp, Row>,
    /// The dates of the rows that are [`Stage::New`], and of those that are [`Stage::Repeated`].
    pub unsent: [BTreeSet<Timestamp>; 2],
    /// The hours whose files are out of date.
    pub unsaved: BTreeSet<Timestamp>,
    pub has_unsaved_repeats: bool,
    /// The hours that the input folder's copy lacks some row of.
    pub uncopied: BTreeSet<Timestamp>,
    /// Of every document so far.
    highest: Revision,
    held: Repeats,
    /// Up to this revision, the registry may get rows that this copy never sees.
    doubted: Revision,
    /// How long until the doubts so far have earned the repeats that they cost.
    debt: SignedDuration,
    /// As last heard.
    pub registry_progress: Option<RegistryProgress>,
    /// The area's time. It says only which rows are in the future, and orders none.
    now: Option<Timestamp>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub exchange: [f64; 2],
    /// It goes with the row, so that sending it again, from any copy or old disk, undoes no correction.
    pub rank: Rank,
    pub stage: Stage,
}

impl Row {
    /// Whether they differ at most in what has been sent.
    pub fn says_as(&self, other: &Self) -> bool {
        let said = |it: &Self| (it.exchange, it.rank, it.stage == Stage::Void);
        said(self) == said(other)
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    New,
    /// The registry has had this figure, with a lower rank. New figures go first.
    Repeated,
    /// With the date of the registry's fallback once it had this row. A registry with no later one may lack it.
    Sent(Timestamp),
    /// Its date was wrong. It stays, so that reading its document again doesn't bring it back.
    Void,
}

/// The rows of one document whose figures are in the book already, with a lower rank.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Repeats {
    revision: Revision,
    rows: MeterRows,
}

/// One hour's file.
pub type Stored = Vec<(Timestamp, Row)>;

/// A file that is out of date, and what it should hold.
pub enum Unsaved {
    Hour(Timestamp, Stored),
    Repeats(Repeats),
}

impl Book {
    /// For rows that are on the disk as they are.
    pub fn load(&mut self, rows: Stored) {
        for (at, row) in rows {
            self.put(at, row);
            self.unsaved.remove(&hour_of(at));
        }
    }

    /// The hours are saved first, so they may be the newer.
    pub fn load_repeats(&mut self, mut held: Repeats) {
        let rank = Rank::Numbered(held.revision);
        held.rows.retain(|at, _| rank_in(&self.rows, *at) < rank);
        (self.highest, self.held) = (self.highest.max(held.revision), held);
    }

    /// Every row that stands, as if the repeats that are held back had been released.
    pub fn standing(&self) -> Stored {
        let mut rows = self.rows.clone();
        for (&at, &exchange) in &self.held.rows {
            let rank = Rank::Numbered(self.held.revision);
            let stage = match self.unsent[0].contains(&at) {
                true => Stage::New,
                false => Stage::Repeated,
            };
            let row = Row {
                exchange,
                rank,
                stage,
            };
            rows.insert(at, row);
        }
        rows.into_iter().collect()
    }

    /// Takes those of another copy's rows that outrank its own.
    pub fn merge(&mut self, rows: Stored) {
        for (at, row) in rows {
            if self.rank(at) < Some(row.rank.in_effect()) {
                self.has_unsaved_repeats |= self.held.rows.remove(&at).is_some();
                self.put(at, row);
            }
        }
    }

    pub fn highest(&self) -> Revision {
        (self.registry_progress).map_or(self.highest, |it| it.highest.max(self.highest))
    }

    /// Of the row that stands for that date.
    pub fn rank(&self, at: Timestamp) -> Option<Rank> {
        match self.held.rows.contains_key(&at) {
            true => Some(Rank::Numbered(self.held.revision)),
            false => self.rows.get(&at).map(|it| it.rank.in_effect()),
        }
    }

    pub fn add_samples(&mut self, samples: &MeterRows) {
        self.void_future(samples);
        for (&at, &exchange) in samples {
            // A trial's samples share a date, so the last to come stands.
            let (known, own) = (self.rank(at), Some(Rank::Timed(at)));
            if known < own || known == own && self.rows[&at].exchange != exchange {
                self.take(at, exchange, Rank::Timed(at), Stage::New);
            }
        }
    }

    pub fn add_document(&mut self, revision: Revision, file: &MeterRows) {
        self.void_future(file);
        let taken = match revision > self.held.revision {
            true => self.add_newest(revision, file),
            false => self.add_late(Rank::Numbered(revision), file),
        };
        self.highest = self.highest.max(revision);
        self.release_samples_under(taken);
        self.release_doubted();
    }

    /// Moves the rows of these dates, which fall, from the `file` into the book, if it has none near them.
    pub fn fill_gaps(&mut self, revision: Revision, dates: &[Timestamp], file: &mut MeterRows) {
        let Some((last, first)) = dates.first().zip(dates.last()) else {
            return;
        };
        let [from, until] =
            [(first, -PERIOD), (last, PERIOD)].map(|(at, by)| at.checked_add(by).unwrap_or(*at));
        let rank = Rank::Numbered(revision);
        let is_gap = self
            .rows
            .range(from..=until)
            .all(|it| it.1.rank == rank && it.0 > last)
            && self.held.rows.range(from..=until).next().is_none();
        for at in dates.iter().filter(|_| is_gap) {
            if let Some(exchange) = file.remove(at) {
                self.take(*at, exchange, rank, Stage::New);
            }
        }
    }

    /// Returns the dates of the rows that are now due.
    fn add_newest(&mut self, revision: Revision, file: &MeterRows) -> Vec<Timestamp> {
        let (rank, rows) = (Rank::Numbered(revision), MeterRows::new());
        let mut last = std::mem::replace(&mut self.held, Repeats { revision, rows });
        self.has_unsaved_repeats |= !last.rows.is_empty();
        let mut taken = Vec::new();
        for (&at, &exchange) in file {
            let known = last.rows.remove(&at).or_else(|| self.figure(at));
            if rank_in(&self.rows, at) >= rank {
                continue;
            } else if known == Some(exchange) {
                self.held.rows.insert(at, exchange);
                self.has_unsaved_repeats = true;
            } else {
                self.take(at, exchange, rank, Stage::New);
                taken.push(at);
            }
        }
        for (at, exchange) in last.rows {
            self.take(at, exchange, Rank::Numbered(last.revision), Stage::Repeated);
            taken.push(at);
        }
        // A sample or a wild row that it leaves out may give way to the rows around it, once they rank higher.
        if let Some((first, end)) = self.held.rows.keys().next().zip(file.keys().next_back()) {
            let first = file.range(..*first).next_back().map_or(first, |it| it.0);
            let left_out = (self.rows.range(first..end)).filter(|it| !file.contains_key(it.0));
            for (at, rank) in Vec::from_iter(left_out.map(|it| (*it.0, it.1.rank.in_effect()))) {
                taken.extend(self.release_around(at, rank));
            }
        }
        taken
    }

    /// The same. The other copy may have sent these already.
    fn add_late(&mut self, rank: Rank, file: &MeterRows) -> Vec<Timestamp> {
        let mut taken = Vec::new();
        for (&at, &exchange) in file {
            let differs = self.figure(at) != Some(exchange);
            if differs && rank_in(&self.rows, at) < rank.in_effect() {
                taken.extend(self.release_around(at, rank));
            }
            if self.rank(at) < Some(rank.in_effect()) {
                let stage = if differs { Stage::New } else { Stage::Repeated };
                self.take(at, exchange, rank, stage);
                taken.push(at);
            }
        }
        taken
    }

    fn figure(&self, at: Timestamp) -> Option<[f64; 2]> {
        let row = self.rows.get(&at).filter(|it| it.stage != Stage::Void);
        row.map(|it| it.exchange)
    }

    fn take(&mut self, at: Timestamp, exchange: [f64; 2], rank: Rank, stage: Stage) {
        let is_new = self.unsent[0].contains(&at);
        let stage = if is_new { Stage::New } else { stage };
        self.put(
            at,
            Row {
                exchange,
                rank,
                stage,
            },
        );
    }

    /// Makes the repeat of that date due. Returns whether one was held.
    pub fn release(&mut self, at: Timestamp, stage: Stage) -> bool {
        let held = self.held.rows.remove(&at);
        if let Some(exchange) = held {
            self.take(at, exchange, Rank::Numbered(self.held.revision), stage);
        }
        held.is_some()
    }

    /// Those that share a period with a rival row, and that the registry doesn't know to rank higher.
    fn release_around(&mut self, at: Timestamp, rival: Rank) -> Vec<Timestamp> {
        let [from, until] = [-PERIOD, PERIOD].map(|it| at.checked_add(it).unwrap_or(at));
        let near = self.held.rows.range(from..=until).map(|it| *it.0);
        let dates = Vec::from_iter(near.filter(|at| rank_in(&self.rows, *at) <= rival));
        dates
            .iter()
            .for_each(|at| _ = self.release(*at, Stage::New));
        dates
    }

    /// A row that restates a period would replace its own document's samples, unless they go with it.
    pub fn release_samples_under(&mut self, dates: Vec<Timestamp>) {
        for at in dates {
            for sample in Vec::from_iter(ledger::samples_under(&self.held.rows, at)) {
                self.release(sample, self.rows[&at].stage);
            }
        }
    }

    fn release_doubted(&mut self) {
        if self.debt <= PER_REPEAT * BATCH as i32 {
            let is_doubted = |at: &_| rank_in(&self.rows, *at) < Rank::Numbered(self.doubted);
            let dates = Vec::from_iter(self.held.rows.keys().copied().filter(is_doubted));
            self.debt += PER_REPEAT * dates.len() as i32;
            (dates.iter()).for_each(|at| _ = self.release(*at, Stage::Repeated));
            self.release_samples_under(dates);
        }
    }

    pub fn note_apart(&mut self) {
        if self.doubted < self.highest() {
            self.doubted = self.highest();
            self.release_doubted();
        }
    }

    pub fn tell_time(&mut self, now: Timestamp) {
        let passed = self.now.replace(now).map(|it| now.duration_since(it));
        let was_in_debt = self.debt > PER_REPEAT * BATCH as i32;
        self.debt -= (passed.unwrap_or_default()).clamp(SignedDuration::ZERO, self.debt);
        if was_in_debt {
            self.release_doubted();
        }
    }

    /// The latest date that has come. A trial's readings may be ahead of every clock.
    pub fn reached(&self) -> Timestamp {
        let declared = self
            .registry_progress
            .map_or(Timestamp::MIN, |it| it.declared);
        (self.now).map_or(Timestamp::MAX, |it| declared.max(it + METER_AHEAD))
    }

    /// If this file has the meter's present reading, the rows that are still in the future were wrong.
    /// One that only fills a gap can look like that to a slow clock, so it voids none that has yet to be sent.
    fn void_future(&mut self, file: &MeterRows) {
        let (Some(now), Some(&last)) = (self.now, file.keys().next_back()) else {
            return;
        };
        let reached = self.reached();
        if (now - PERIOD..=reached).contains(&last) && !self.rows.contains_key(&last) {
            let is_latest = self.rows.range(last..=reached).next().is_none();
            let is_wrong =
                |stage| matches!(stage, Stage::Sent(_)) || is_latest && stage != Stage::Void;
            let future = self.rows.range((Excluded(reached), Unbounded));
            let future = Vec::from_iter(future.filter(|it| is_wrong(it.1.stage)).map(|it| *it.0));
            for at in future {
                self.release(at, Stage::Void);
                self.set_stage(at, Stage::Void);
            }
        }
    }

    pub fn set_stage(&mut self, at: Timestamp, stage: Stage) {
        self.put(
            at,
            Row {
                stage,
                ..self.rows[&at]
            },
        );
    }

    pub fn put(&mut self, at: Timestamp, row: Row) {
        if !self.rows.insert(at, row).is_some_and(|it| it.says_as(&row)) {
            self.uncopied.insert(hour_of(at));
        }
        self.unsaved.insert(hour_of(at));
        self.highest = self.highest.max(row.rank.revision().unwrap_or_default());
        for (dates, stage) in self.unsent.iter_mut().zip([Stage::New, Stage::Repeated]) {
            _ = match row.stage == stage {
                true => dates.insert(at),
                false => dates.remove(&at),
            };
        }
    }

    pub fn remove(&mut self, at: Timestamp) {
        self.rows.remove(&at);
        self.unsent.iter_mut().for_each(|it| _ = it.remove(&at));
        self.unsaved.insert(hour_of(at));
        self.uncopied.insert(hour_of(at));
    }

    pub fn hour(&self, hour: Timestamp) -> Stored {
        let rows = (self.rows.range(hour..)).take_while(|it| hour_of(*it.0) == hour);
        rows.map(|it| (*it.0, *it.1)).collect()
    }

    /// By date. Of too many, it takes the highest and latest, so that a correction waits for no backlog.
    pub fn readings<'a>(
        &self,
        dates: impl Iterator<Item = &'a Timestamp>,
        most: usize,
    ) -> Vec<MeterReading> {
        let reading = |&at| {
            let &Row { exchange, rank, .. } = self.rows.get(&at)?;
            Some(MeterReading { at, exchange, rank })
        };
        let mut all = Vec::from_iter(dates.filter_map(reading));
        if all.len() > most {
            all.select_nth_unstable_by_key(most, |it| Reverse((it.rank.in_effect(), it.at)));
            all.truncate(most);
            all.sort_by_key(|it| it.at);
        }
        all
    }

    /// The hours go first, since they have the repeats that have been released.
    pub fn take_unsaved(&mut self) -> Option<Unsaved> {
        if let Some(hour) = self.unsaved.pop_first() {
            return Some(Unsaved::Hour(hour, self.hour(hour)));
        }
        std::mem::take(&mut self.has_unsaved_repeats).then(|| Unsaved::Repeats(self.held.clone()))
    }

    pub fn note_unsaved(&mut self, file: Unsaved) {
        match file {
            Unsaved::Hour(hour, _) => _ = self.unsaved.insert(hour),
            Unsaved::Repeats(_) => self.has_unsaved_repeats = true,
        }
    }
}

/// The rank that the registry has for that date, or is about to get.
fn rank_in(rows: &BTreeMap<Timestamp, Row>, at: Timestamp) -> Rank {
    (rows.get(&at)).map_or(Rank::Unranked, |it| it.rank.in_effect())
}

fn hour_of(at: Timestamp) -> Timestamp {
    let into = at
        .as_nanosecond()
        .rem_euclid(SignedDuration::from_hours(1).as_nanos());
    Timestamp::from_nanosecond(at.as_nanosecond() - into).unwrap_or(Timestamp::MIN)
}
