//! Every meter reading that this copy has accepted, and whether the registry has it.
//!
//! Each hour's readings are one file of the state folder. Only [`MeterLog::save`] waits for the disk,
//! so a slow one holds up no fallback.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use disk::{Disk, Format};
use grid::PERIOD;
use jiff::{SignedDuration, Timestamp};
use ledger::{MAX_READINGS, MeterReading, period_of};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

const FOLDER: &str = "meter";
const FORMAT: Format = Format {
    name: "meter readings",
    version: 1,
};
/// How long a reading is kept once the registry has it, so that a late one can mend its period.
const KEPT: SignedDuration = SignedDuration::from_hours(8 * 24);
/// The registry still has the readings around one that is no further behind the newest.
const RECENT: SignedDuration = SignedDuration::from_mins(5);
/// One call must have room for two periods' readings, and those on either side.
const MOST_IN_PERIOD: usize = MAX_READINGS / 2 - 2;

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
    rows: MeterRows,
    unsent: BTreeMap<Timestamp, News>,
    /// The hours whose files are out of date.
    unsaved: BTreeSet<Timestamp>,
    /// The rows that were added last. A file that grows brings them again.
    last_added: MeterRows,
    /// The latest date that had come by then.
    reached: Option<Timestamp>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum News {
    Reading,
    Correction,
}

type Stored = Vec<(Timestamp, [f64; 2], Option<News>)>;

/// What decides the readings of the next call.
#[derive(Clone, Copy)]
pub struct Outlet {
    /// Any period's start.
    pub start: Timestamp,
    /// The date of the fallback that the registry has, or is about to get.
    pub declared: Timestamp,
    /// Only the copy that runs the area can correct a reading.
    pub is_active: bool,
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
                for (at, exchange, news) in rows {
                    book.rows.insert(at, exchange);
                    book.unsent.extend(news.map(|it| (at, it)));
                }
            }
        }
        Self {
            disk,
            book: book.into(),
            saving: Mutex::default(),
            changed: Notify::new(),
        }
    }

    /// Takes one delivery's rows. Known ones that are dated after both these and `now` were wrong.
    pub fn add(&self, rows: MeterRows, now: Timestamp) {
        let book = &mut *lock(&self.book);
        let Some(&last) = rows.keys().next_back() else {
            return;
        };
        let wrong = book.rows.range((Excluded(last.max(now)), Unbounded));
        for at in Vec::from_iter(wrong.map(|it| *it.0)) {
            book.rows.remove(&at);
            book.mark(at, None);
        }
        for (&at, &exchange) in &rows {
            if book.last_added.get(&at) != Some(&exchange) {
                match book.rows.insert(at, exchange) {
                    None => book.mark(at, Some(News::Reading)),
                    Some(known) if known != exchange => book.mark(at, Some(News::Correction)),
                    Some(_) => {}
                }
            }
        }
        (book.last_added, book.reached) = (rows, Some(now));
        if !book.unsaved.is_empty() {
            self.changed.notify_one();
        }
    }

    /// The oldest readings that the registry lacks, with all that it needs to make their periods' means.
    pub fn next_batch(&self, outlet: Outlet) -> Vec<MeterReading> {
        let book = lock(&self.book);
        let until = (book.reached).map_or(Timestamp::MAX, |it| it.max(outlet.declared));
        let newest = book.rows.range(..=until).next_back();
        let newest = newest.map_or(outlet.declared, |it| outlet.declared.max(*it.0));
        let (mut batch, mut whole) = (MeterRows::new(), None);
        for (&at, &news) in book.unsent.range(..=until) {
            let start = period_of(at, outlet.start);
            if start == whole || news == News::Correction && !outlet.is_active {
                continue;
            }
            whole = start.filter(|_| newest.duration_since(at) > RECENT);
            let mut more = match whole {
                Some(start) => book.around(start, at),
                None => vec![(at, book.rows[&at])],
            };
            more.retain(|it| it.0 <= until && !batch.contains_key(&it.0));
            if batch.len() + more.len() > MAX_READINGS {
                break;
            }
            batch.extend(more);
        }
        Vec::from_iter(
            batch
                .into_iter()
                .map(|(at, exchange)| MeterReading { at, exchange }),
        )
    }

    /// The registry has acknowledged a batch.
    pub fn sent(&self, batch: &[MeterReading], outlet: Outlet) {
        let book = &mut *lock(&self.book);
        let periods =
            batch.chunk_by(|a, b| period_of(a.at, outlet.start) == period_of(b.at, outlet.start));
        // These were thinned, and stand for the rows between them too.
        for thinned in periods.filter(|it| it.len() == MOST_IN_PERIOD) {
            let between = book
                .unsent
                .range(thinned[0].at..thinned[MOST_IN_PERIOD - 1].at);
            Vec::from_iter(between.map(|it| *it.0))
                .into_iter()
                .for_each(|at| book.mark(at, None));
        }
        for MeterReading { at, exchange } in batch {
            let is_taken = |news: &News| outlet.is_active || *news == News::Reading;
            if book.rows.get(at) == Some(exchange) && book.unsent.get(at).is_some_and(is_taken) {
                book.mark(*at, None);
            }
        }
        // By the registry's dates, so that no jump of this machine's clock forgets any.
        let is_old =
            |at: &&Timestamp| outlet.declared.min(outlet.start).duration_since(**at) > KEPT;
        for at in Vec::from_iter(book.rows.keys().take_while(is_old).copied()) {
            if !book.unsent.contains_key(&at) {
                book.rows.remove(&at);
                book.mark(at, None);
            }
        }
        // To send one reading again does no harm, so that can wait for the next.
        if batch.len() > 1 {
            self.changed.notify_one();
        }
    }

    /// A registry that was restored lacks what it acknowledged after its backup.
    pub fn send_again_after(&self, declared: Timestamp) {
        let Book { rows, unsent, .. } = &mut *lock(&self.book);
        for (at, _) in rows.range((Excluded(declared), Unbounded)) {
            unsent.entry(*at).or_insert(News::Reading);
        }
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
    fn mark(&mut self, at: Timestamp, news: Option<News>) {
        self.unsent.remove(&at);
        self.unsent.extend(news.map(|it| (at, it)));
        self.unsaved.insert(hour_of(at));
    }

    /// The rows of the period from `start`, and one on either side. If the row `at` is its first, that
    /// closes the period before, whose rows are needed too.
    fn around(&self, start: Timestamp, at: Timestamp) -> Vec<(Timestamp, [f64; 2])> {
        let later = |periods| start.checked_add(PERIOD * periods).unwrap_or(start);
        let of = |periods: i32| {
            self.rows
                .range((Excluded(later(periods)), Included(later(periods + 1))))
        };
        let first = -i32::from(of(0).next().is_some_and(|it| *it.0 == at));
        let before = self.rows.range(..=later(first)).next_back();
        let after = self.rows.range((Excluded(later(1)), Unbounded)).next();
        let own = (first..=0).flat_map(|it| thinned(of(it).collect()));
        Vec::from_iter(own.chain(before).chain(after).map(|(at, it)| (*at, *it)))
    }

    fn take_unsaved(&mut self) -> Option<(Timestamp, Stored)> {
        let hour = self.unsaved.pop_first()?;
        let rows = self
            .rows
            .range(hour..)
            .take_while(|it| hour_of(*it.0) == hour);
        let rows = rows.map(|(at, it)| (*at, *it, self.unsent.get(at).copied()));
        Some((hour, rows.collect()))
    }
}

/// At most [`MOST_IN_PERIOD`], evenly spread from the first to the last.
fn thinned<T: Copy>(rows: Vec<T>) -> Vec<T> {
    let spread = |place| rows[place * (rows.len() - 1) / (MOST_IN_PERIOD - 1)];
    match rows.len() > MOST_IN_PERIOD {
        true => (0..MOST_IN_PERIOD).map(spread).collect(),
        false => rows,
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
