//! Every meter reading that this copy has accepted, and whether the registry has it.
//!
//! Each hour's readings are one file of the state folder, and the last delivery's repeats are another.
//! Only [`MeterLog::save`] waits for the disk, so a slow one holds up no fallback.

mod book;
mod timing;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use disk::{Disk, Format};
use jiff::{SignedDuration, Timestamp};
use ledger::MeterReading;
use tokio::sync::{Notify, watch};

use book::{Book, Row, Stored, Unsaved};
pub use timing::Tick;

const FOLDER: &str = "meter";
const FORMAT: Format = Format {
    name: "meter readings",
    version: 1,
};
const REPEATS: &str = "meter/repeats";
const REPEATS_FORMAT: Format = Format {
    name: "repeated meter readings",
    version: 1,
};
/// How long a reading is kept once the registry has it, which may yet be restored from a backup.
const KEPT: SignedDuration = SignedDuration::from_hours(8 * 24);
/// Files that are dated closer than this are taken in the order in which they are seen.
const DATING_ERROR: SignedDuration = SignedDuration::from_secs(1);
/// This many rows take a tenth of the area's allowance of writes.
pub(super) const BATCH: usize = 2400;

pub type MeterRows = BTreeMap<Timestamp, [f64; 2]>;

pub struct MeterLog {
    disk: Arc<dyn Disk>,
    book: Mutex<Book>,
    /// Held while files are written.
    saving: Mutex<()>,
    changed: Notify,
    /// Changes when there may be more to send.
    due: watch::Sender<()>,
}

/// How some rows came.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// Their file was seen to be delivered to this copy.
    Sent,
    /// It may be a copy of an earlier one.
    Found,
    /// The other copy has passed it on.
    Shipped,
    /// Their file is a gateway's. Another gateway may bring the same ones late, so each is as old as its date.
    Sampled,
    /// Each is as old as its date, and their file never came into force.
    Backlog,
}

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
    pub fn open(disk: Arc<dyn Disk>, boot: &str) -> Self {
        let lost = |error: &_| tracing::error!(%error, "some saved meter readings are lost");
        let names = disk.list(FOLDER).inspect_err(lost).unwrap_or_default();
        let hours = names.iter().filter(|it| it.parse::<i64>().is_ok());
        let files = hours.filter_map(|name| {
            let file = FORMAT.load::<Stored>(&*disk, &format!("{FOLDER}/{name}"));
            file.inspect_err(lost).ok()?
        });
        let repeats = REPEATS_FORMAT.load(&*disk, REPEATS).inspect_err(lost);
        Self {
            disk: disk.clone(),
            book: Book::new(boot, files, repeats.ok().flatten().flatten()).into(),
            saving: Mutex::default(),
            changed: Notify::new(),
            due: watch::Sender::default(),
        }
    }

    /// Takes the rows of a delivery that came `age` ago. Where rows go by their dates, that is the newest one's age.
    pub fn add(&self, rows: MeterRows, source: Source, age: SignedDuration, now: Tick) {
        self.edit(|book| book.add(rows, source, age, now));
    }

    /// The other copy may be given files that this one never sees.
    pub fn note_apart(&self, now: Tick) {
        self.edit(|book| book.note_apart(now));
    }

    /// Gives it the registry's time.
    pub fn tell_time(&self, now: Tick, time: Timestamp) {
        self.edit(|book| book.tell_time(now, time));
    }

    /// The date of its last row.
    pub fn newest(&self) -> Option<Timestamp> {
        let book = lock(&self.book);
        book.rows
            .keys()
            .next_back()
            .max(book.undated.keys().next_back())
            .copied()
    }

    pub fn awaits_time(&self) -> bool {
        !lock(&self.book).undated.is_empty()
    }

    /// For a copy that will never be told the time.
    pub(super) fn guess_dates(&self) {
        self.edit(|book| book.date_all(Timestamp::MAX));
    }

    fn edit(&self, edit: impl FnOnce(&mut Book)) {
        let book = &mut *lock(&self.book);
        edit(book);
        if !book.unsent.is_empty() {
            self.due.send_replace(());
        }
        let has_news = !book.unsaved.is_empty() && book.unsent.len() + book.undated.len() > 0;
        if has_news || book.has_unsaved_repeats {
            self.changed.notify_one();
        }
    }

    pub(super) fn due(&self) -> watch::Receiver<()> {
        self.due.subscribe()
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
        for MeterReading { at, rank, .. } in batch {
            if let Some(&row) = book.rows.get(at)
                && (Some(row.accepted), row.sent_under) == (rank.time(), None)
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
            let Some(file) = lock(&self.book).take_unsaved() else {
                return Ok(());
            };
            let saved = match &file {
                Unsaved::Hour(hour, rows) => {
                    let path = format!("{FOLDER}/{}", hour.as_second());
                    match rows.0.is_empty() && rows.1.is_empty() {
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
