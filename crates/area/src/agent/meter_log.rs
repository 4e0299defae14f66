//! Every meter reading that this copy has accepted, and whether the registry has it.
//!
//! Each hour's readings are one file of the state folder. Only [`MeterLog::save`] waits for the disk,
//! so a slow one holds up no fallback.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use disk::{Disk, Format};
use jiff::{SignedDuration, Timestamp};
use ledger::MeterReading;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

const FOLDER: &str = "meter";
const FORMAT: Format = Format {
    name: "meter readings",
    version: 1,
};
/// How long a reading is kept once the registry has it, which may yet be restored from a backup.
const KEPT: SignedDuration = SignedDuration::from_hours(8 * 24);
/// Files that are dated closer than this are taken in the order in which they are seen.
const DATING_ERROR: SignedDuration = SignedDuration::from_secs(1);
/// How far ahead a meter's clock may be.
const METER_AHEAD: SignedDuration = SignedDuration::from_mins(1);
/// This many rows take a tenth of the area's allowance of writes.
pub(super) const BATCH: usize = 2400;

pub type MeterRows = BTreeMap<Timestamp, [f64; 2]>;

pub struct MeterLog {
    disk: Arc<dyn Disk>,
    book: Mutex<Book>,
    /// Held while files are written.
    saving: Mutex<()>,
    changed: Notify,
}

#[derive(Default)]
struct Book {
    rows: BTreeMap<Timestamp, Row>,
    unsent: BTreeSet<Timestamp>,
    /// The hours whose files are out of date.
    unsaved: BTreeSet<Timestamp>,
    /// The rows that were added last. A file that grows brings them again.
    last_added: MeterRows,
    /// The latest date that had come by then.
    reached: Option<Timestamp>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Row {
    exchange: [f64; 2],
    /// It goes with the row, so that sending it again, from any copy or old disk, undoes no correction.
    accepted: Timestamp,
    /// The date of the registry's fallback once it had this row. A registry with no later one may lack it.
    sent_under: Option<Timestamp>,
}

type Stored = Vec<(Timestamp, Row)>;

/// How far the registry has got.
#[derive(Clone, Copy)]
pub struct Outlet {
    /// Its cycle's start.
    pub start: Timestamp,
    /// The date of the fallback that the registry has, or is about to get.
    pub declared: Timestamp,
}

impl MeterLog {
    /// It writes nothing. It blocks.
    pub fn open(disk: Arc<dyn Disk>) -> Self {
        let lost = |error: &_| tracing::error!(%error, "some saved meter readings are lost");
        let mut book = Book::default();
        for name in disk.list(FOLDER).inspect_err(lost).unwrap_or_default() {
            if name.parse::<i64>().is_ok()
                && let Ok(Some(rows)) =
                    (FORMAT.load::<Stored>(&*disk, &format!("{FOLDER}/{name}"))).inspect_err(lost)
            {
                rows.into_iter().for_each(|(at, row)| book.put(at, row));
            }
        }
        book.unsaved.clear();
        Self {
            disk,
            book: book.into(),
            saving: Mutex::default(),
            changed: Notify::new(),
        }
    }

    /// Takes one delivery's rows. Known ones that are dated after both these and `now` were wrong.
    pub fn add(&self, rows: MeterRows, delivered: Timestamp, now: Timestamp) {
        let reached = now + METER_AHEAD;
        let book = &mut *lock(&self.book);
        let Some(&last) = rows.keys().next_back() else {
            return;
        };
        let wrong = book.rows.range((Excluded(last.max(reached)), Unbounded));
        for at in Vec::from_iter(wrong.map(|it| *it.0)) {
            book.remove(at);
        }
        for (&at, &exchange) in &rows {
            let accepted = match book.rows.get(&at) {
                _ if book.last_added.get(&at) == Some(&exchange) => continue,
                // A start reads the last file again.
                Some(known) if book.reached.is_none() && known.exchange == exchange => continue,
                // An old file has come back.
                Some(known) if delivered + DATING_ERROR < known.accepted.min(now) => continue,
                // A clock that has gone back must not put a correction before what it corrects.
                Some(known) => delivered.max(known.accepted + SignedDuration::from_nanos(1)),
                None => delivered,
            };
            book.put(
                at,
                Row {
                    exchange,
                    accepted,
                    sent_under: None,
                },
            );
        }
        (book.last_added, book.reached) = (rows, Some(reached));
        if !book.unsaved.is_empty() {
            self.changed.notify_one();
        }
    }

    /// The oldest readings that the registry lacks.
    pub fn next_batch(&self, outlet: Outlet) -> Vec<MeterReading> {
        let book = lock(&self.book);
        let until = (book.reached).map_or(Timestamp::MAX, |it| it.max(outlet.declared));
        book.readings(book.unsent.range(..=until).take(BATCH))
    }

    /// The same for a declaration. Its own reading goes too, to say when that was accepted.
    pub fn batch_ending(&self, last: Timestamp) -> Vec<MeterReading> {
        let book = lock(&self.book);
        let earlier = book.unsent.range(..last).take(BATCH - 1);
        book.readings(earlier.chain([&last]))
    }

    /// The registry has acknowledged a batch.
    pub fn sent(&self, batch: &[MeterReading], outlet: Outlet) {
        let book = &mut *lock(&self.book);
        for MeterReading { at, accepted, .. } in batch {
            if let Some(&row) = book.rows.get(at)
                && (Some(row.accepted), row.sent_under) == (*accepted, None)
            {
                let sent_under = Some(outlet.declared);
                book.put(*at, Row { sent_under, ..row });
            }
        }
        // By the registry's dates, so that no jump of this machine's clock forgets any.
        let is_old = |at| outlet.declared.min(outlet.start).duration_since(at) > KEPT;
        let old = book.rows.iter().take_while(|it| is_old(*it.0));
        let old = old.filter(|it| it.1.sent_under.is_some_and(is_old));
        for at in Vec::from_iter(old.map(|it| *it.0)) {
            book.remove(at);
        }
        // To send one reading again does no harm, so that can wait for the next.
        if batch.len() > 1 {
            self.changed.notify_one();
        }
    }

    /// A registry that has gone back to the fallback of this date may lack what it acknowledged since.
    pub fn send_again_after(&self, declared: Timestamp) {
        let book = &mut *lock(&self.book);
        let lost = book
            .rows
            .iter()
            .filter(|it| it.1.sent_under >= Some(declared));
        for (at, row) in Vec::from_iter(lost.map(|it| (*it.0, *it.1))) {
            book.put(
                at,
                Row {
                    sent_under: None,
                    ..row
                },
            );
            self.changed.notify_one();
        }
    }

    /// Whether the registry has had a later fallback.
    pub fn is_ahead_of(&self, declared: Timestamp) -> bool {
        (lock(&self.book).rows.values()).any(|it| it.sent_under > Some(declared))
    }

    /// Returns once there may be something to save.
    pub async fn changed(&self) {
        self.changed.notified().await;
    }

    /// Returns once every reading so far would outlast a power cut. It blocks.
    pub fn save(&self) -> Result<(), String> {
        let _saving = lock(&self.saving);
        loop {
            let Some((hour, rows)) = lock(&self.book).take_unsaved() else {
                return Ok(());
            };
            let path = format!("{FOLDER}/{}", hour.as_second());
            let saved = match rows.is_empty() {
                true => self.disk.remove(&path),
                false => FORMAT.save(&*self.disk, &path, &rows),
            };
            if let Err(error) = saved {
                lock(&self.book).unsaved.insert(hour);
                return Err(format!("the meter's readings can't be saved: {error}"));
            }
        }
    }
}

impl Book {
    fn put(&mut self, at: Timestamp, row: Row) {
        self.remove(at);
        self.rows.insert(at, row);
        self.unsent.extend(row.sent_under.is_none().then_some(at));
    }

    fn remove(&mut self, at: Timestamp) {
        self.rows.remove(&at);
        self.unsent.remove(&at);
        self.unsaved.insert(hour_of(at));
    }

    fn readings<'a>(&self, dates: impl Iterator<Item = &'a Timestamp>) -> Vec<MeterReading> {
        let rows = dates.filter_map(|at| self.rows.get_key_value(at));
        Vec::from_iter(rows.map(|(&at, row)| MeterReading {
            at,
            exchange: row.exchange,
            accepted: Some(row.accepted),
        }))
    }

    fn take_unsaved(&mut self) -> Option<(Timestamp, Stored)> {
        let hour = self.unsaved.pop_first()?;
        let rows = self
            .rows
            .range(hour..)
            .take_while(|it| hour_of(*it.0) == hour);
        let rows = rows.map(|(at, it)| (*at, *it));
        Some((hour, rows.collect()))
    }
}

fn hour_of(at: Timestamp) -> Timestamp {
    let into = at
        .as_nanosecond()
        .rem_euclid(SignedDuration::from_hours(1).as_nanos());
    Timestamp::from_nanosecond(at.as_nanosecond() - into).unwrap_or(Timestamp::MIN)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
