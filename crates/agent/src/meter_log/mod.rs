//! Every meter reading that this copy has accepted, and whether the registry has it.
//!
//! Each hour's readings are one file of the state folder, and the newest document's repeats are another.
//! Only [`MeterLog::save`] waits for the disk, so a slow one holds up no fallback.

mod book;
mod copy;
mod earlier;
mod history;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use disk::{Disk, Format};
use jiff::{SignedDuration, Timestamp};
use ledger::{AreaView, MeterReading, Rank, Revision};
use tokio::sync::{Notify, watch};

use book::{Book, Stage, Unsaved};
pub use history::MeterHistory;

const FOLDER: &str = "meter";
const FORMAT: Format = Format {
    name: "meter readings",
    version: 2,
};
const REPEATS: &str = "meter/repeats";
const REPEATS_FORMAT: Format = Format {
    name: "repeated meter readings",
    version: 2,
};
/// How long a reading is kept once the registry has it, which may yet be restored from a backup.
const KEPT: SignedDuration = SignedDuration::from_hours(8 * 24);
/// The most rows in one call.
pub const BATCH: usize = 2400;

/// The most rows that are entered in one hold of the lock, which the area's other work needs too.
const AT_ONCE: usize = 20_000;

pub type MeterRows = BTreeMap<Timestamp, [f64; 2]>;

pub struct MeterLog {
    disk: Arc<dyn Disk>,
    book: Mutex<Book>,
    /// Held while files are written.
    saving: Mutex<()>,
    copying: Mutex<()>,
    changed: Notify,
    /// Changes when there may be more to send.
    due: watch::Sender<()>,
}

/// How far the registry has got.
#[derive(Clone, Copy)]
pub struct RegistryProgress {
    /// Its cycle's start.
    pub start: Timestamp,
    /// The date of its fallback.
    pub declared: Timestamp,
    /// Among the rows that it has.
    pub highest: Revision,
}

impl RegistryProgress {
    pub fn of(view: &AreaView) -> Self {
        Self {
            start: view.cycle.start,
            declared: view.status.metered_at,
            highest: view.meter_revision,
        }
    }
}

impl MeterLog {
    /// It writes nothing. It blocks.
    pub fn open(disk: Arc<dyn Disk>) -> Self {
        let lost = |error: &_| tracing::error!(%error, "some saved meter readings are lost");
        let is_earlier = |error: &io::Error| error.kind() == ErrorKind::Unsupported;
        let mut book = Book::default();
        let names = disk.list(FOLDER).inspect_err(lost).unwrap_or_default();
        for name in names.iter().filter(|it| it.parse::<i64>().is_ok()) {
            let path = format!("{FOLDER}/{name}");
            let loaded = match FORMAT.load(&*disk, &path) {
                Err(error) if is_earlier(&error) => earlier::load_hour(&mut book, &*disk, &path),
                rows => rows.map(|it| book.load(it.unwrap_or_default())),
            };
            loaded.inspect_err(lost).ok();
        }
        let loaded = match REPEATS_FORMAT.load(&*disk, REPEATS) {
            Err(error) if is_earlier(&error) => earlier::load_repeats(&mut book, &*disk),
            rows => rows.map(|it| book.load_repeats(it.unwrap_or_default())),
        };
        loaded.inspect_err(lost).ok();
        Self {
            disk,
            book: book.into(),
            saving: Mutex::default(),
            copying: Mutex::default(),
            changed: Notify::new(),
            due: watch::Sender::default(),
        }
    }

    /// Documents may come in any order, and any number of times. Revision 0 only fills gaps.
    pub fn add_document(&self, revision: Revision, rows: &MeterRows) {
        let mut rows = rows.clone();
        ledger::mark_whole_periods(&mut rows);
        // Most of a long file fills gaps, and that part needs no other row of it.
        let is_long = rows.len() > AT_ONCE;
        let dates = Vec::from_iter(rows.keys().rev().skip(1).take_while(|_| is_long).copied());
        for some in dates.chunks(AT_ONCE) {
            self.edit(|book| book.fill_gaps(revision, some, &mut rows));
            std::thread::yield_now();
        }
        self.edit(|book| book.add_document(revision, &rows));
    }

    /// A gateway's samples lose to any numbered row of the same date.
    pub fn add_samples(&self, rows: &MeterRows) {
        self.edit(|book| book.add_samples(rows));
    }

    /// Whether a higher revision stands for each of these rows.
    pub fn is_replaced(&self, revision: Revision, rows: &MeterRows) -> bool {
        let (book, rank) = (lock(&self.book), Some(Rank::Numbered(revision)));
        !rows.is_empty() && rows.keys().all(|at| book.rank(*at) > rank)
    }

    /// Of every row that this copy or the registry has had. A file that is numbered above it replaces any.
    pub fn highest(&self) -> Revision {
        lock(&self.book).highest()
    }

    /// The other copy may be given documents that this one never sees.
    pub fn note_apart(&self) {
        self.edit(Book::note_apart);
    }

    /// A row is held back while it is in the future. Call this every few seconds.
    pub fn tell_time(&self, now: Timestamp) {
        self.edit(|book| book.tell_time(now));
    }

    pub fn hear(&self, registry_progress: RegistryProgress) {
        lock(&self.book).registry_progress = Some(registry_progress);
    }

    /// For the first news of a registry that others may have written to, or that may have gone back.
    /// It may then lack what it has acknowledged since the fallback that it has.
    pub fn resume(&self, registry_progress: RegistryProgress) {
        self.edit(|book| {
            book.registry_progress = Some(registry_progress);
            let is_lost =
                |it| matches!(it, Stage::Sent(under) if under >= registry_progress.declared);
            let lost = book.rows.iter().filter(|it| is_lost(it.1.stage));
            for at in Vec::from_iter(lost.map(|it| *it.0)) {
                book.set_stage(at, Stage::New);
            }
            book.note_apart();
        });
    }

    /// Whether the registry has had a later fallback.
    pub fn is_ahead_of(&self, declared: Timestamp) -> bool {
        let is_later = |it| matches!(it, Stage::Sent(under) if under > declared);
        (lock(&self.book).rows.values()).any(|it| is_later(it.stage))
    }

    fn edit(&self, edit: impl FnOnce(&mut Book)) {
        let book = &mut *lock(&self.book);
        edit(book);
        let has_unsent = book.unsent.iter().any(|it| !it.is_empty());
        if has_unsent {
            self.due.send_replace(());
        }
        if has_unsent && !book.unsaved.is_empty() || book.has_unsaved_repeats {
            self.changed.notify_one();
        }
    }

    pub(super) fn due(&self) -> watch::Receiver<()> {
        self.due.subscribe()
    }

    /// New figures that the registry lacks, or else repeats.
    pub fn next_batch(&self) -> Vec<MeterReading> {
        let book = lock(&self.book);
        let due = |dates: &BTreeSet<_>| book.readings(dates.range(..=book.reached()), BATCH);
        (book.unsent.iter().map(due).find(|it| !it.is_empty())).unwrap_or_default()
    }

    /// The earliest that the registry lacks.
    pub(super) fn oldest_batch(&self) -> Vec<MeterReading> {
        let book = lock(&self.book);
        let due = (book.unsent.iter()).flat_map(|it| it.range(..=book.reached()).take(BATCH));
        book.readings(BTreeSet::from_iter(due).into_iter().take(BATCH), BATCH)
    }

    /// For a declaration: up to `most` earlier readings, and then its own, which gives its rank.
    pub fn batch_ending(&self, last: Timestamp, most: usize) -> Vec<MeterReading> {
        let book = &mut *lock(&self.book);
        if book.release(last, Stage::New) {
            book.release_samples_under(vec![last]);
        }
        let mut batch = Vec::new();
        for dates in &book.unsent {
            batch.extend(book.readings(dates.range(..last), most.min(BATCH - 1) - batch.len()));
        }
        batch.extend(book.readings([&last].into_iter(), 1));
        batch
    }

    /// The registry has acknowledged a batch, and its fallback is now of this date.
    pub fn sent(&self, batch: &[MeterReading], declared: Timestamp) {
        let book = &mut *lock(&self.book);
        for &MeterReading { at, exchange, rank } in batch {
            let is_due = book.unsent.iter().any(|it| it.contains(&at));
            if is_due && (book.rows[&at].exchange, book.rows[&at].rank) == (exchange, rank) {
                book.set_stage(at, Stage::Sent(declared));
            }
        }
        // By the registry's dates, so that no jump of this machine's clock forgets any.
        let present = book
            .registry_progress
            .map_or(Timestamp::MIN, |it| it.start.min(declared));
        let is_old = |at| present.duration_since(at) > KEPT;
        let old = book.rows.iter().take_while(|it| is_old(*it.0));
        let old = old.filter(|it| match it.1.stage {
            Stage::Sent(under) => is_old(under),
            stage => stage == Stage::Void,
        });
        for at in Vec::from_iter(old.map(|it| *it.0)) {
            book.remove(at);
        }
        // To send one reading again does no harm, so that can wait for the next.
        if batch.len() > 1 {
            self.changed.notify_one();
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
            let Some(file) = lock(&self.book).take_unsaved() else {
                return Ok(());
            };
            let saved = match &file {
                Unsaved::Hour(hour, rows) => {
                    let path = format!("{FOLDER}/{}", hour.as_second());
                    match rows.is_empty() {
                        true => self.disk.remove(&path),
                        false => FORMAT.save(&*self.disk, &path, rows),
                    }
                }
                // A file that was only removed could be back after a power cut.
                Unsaved::Repeats(rows) => REPEATS_FORMAT.save(&*self.disk, REPEATS, rows),
            };
            if let Err(error) = saved {
                lock(&self.book).note_unsaved(file);
                return Err(format!("the meter's readings can't be saved: {error}"));
            }
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
