//! The record on disk: one log of entries, which is written afresh at a start and once it has grown.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use disk::{Disk, Format, Log};
use proofs::archive::PAGES;
use serde::{Deserialize, Serialize};

use super::{Entry, Record, earlier};

const FILE: &str = "journal";
/// Its name once it could not be kept up. A rename needs no room.
const BEHIND: &str = "journal.behind";
const FORMAT: Format = Format {
    name: "area journal",
    version: 2,
};
/// That of 0.4.0 to 0.6.0. Its entries are the first of today's, so it is read in the same way.
const FIRST_FORMAT: Format = Format {
    version: 1,
    ..FORMAT
};
/// It is written afresh once it has doubled, and grown by this much.
const GROWTH_BYTES: u64 = 1 << 20;
/// A file that changed this long after its last line was made may have been put back.
const WRITING: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
enum Line {
    Entry(Entry),
    /// When the file system says that this file was made. A copy was made later.
    Made(Option<SystemTime>),
    /// The boot in which one of two copies made it. Nothing else tells an image of a whole disk from its original.
    Boot(String),
    /// When that one last wrote to it, by the clock that stamps files.
    Written(SystemTime),
}

pub struct Journal {
    folder: PathBuf,
    outputs: PathBuf,
    boot: Option<String>,
    /// With the length that it began with.
    log: Option<(Log, u64)>,
}

fn lines(entries: Vec<Entry>) -> Vec<Line> {
    entries.into_iter().map(Line::Entry).collect()
}

impl Journal {
    /// Only one of two copies need say which `boot` this is.
    pub fn in_folder(state: &Path, outputs: &Path, boot: Option<String>) -> Self {
        Self {
            boot,
            folder: state.into(),
            outputs: outputs.into(),
            log: None,
        }
    }

    fn made(&self, name: &str) -> Option<SystemTime> {
        self.folder.join(name).metadata().ok()?.created().ok()
    }

    /// The last line of each write.
    fn closing_line(&self) -> Option<Line> {
        let is_needed = self.boot.is_some() && self.folder.join(FILE).exists();
        is_needed.then(|| Line::Written(SystemTime::now()))
    }

    /// An old journal that is copied over this one keeps the file's date of making. But it is either dated
    /// after its last line, or has had its date set.
    fn was_touched(&self, name: &str, written: SystemTime) -> bool {
        self.folder.join(name).metadata().is_ok_and(|it| {
            (it.ctime(), it.ctime_nsec()) != (it.mtime(), it.mtime_nsec())
                || it.modified().is_ok_and(|it| it > written + WRITING)
        })
    }

    /// The record, and whether anything shows that there has been a newer one.
    pub fn load(&self, disk: &dyn Disk) -> (Record, bool) {
        let (mut record, is_behind) = self.read(disk);
        record.open_evidence(&self.folder.join(PAGES));
        (record, is_behind)
    }

    /// As [`Record::is_foreign`].
    pub fn is_foreign(&self, disk: &dyn Disk) -> bool {
        self.read(disk).0.is_foreign
    }

    fn read(&self, disk: &dyn Disk) -> (Record, bool) {
        let (mut record, mut is_copy) = (Record::default(), false);
        let (mut has_booted, mut written) = (false, None);
        let exists = |name: &&str| disk.exists(name).unwrap_or(true);
        let (entries, is_behind, is_damaged) = match [FILE, BEHIND].into_iter().find(exists) {
            None => (
                earlier::entries(disk, &self.folder, &self.outputs),
                false,
                false,
            ),
            Some(name) => {
                let lines =
                    Log::read(disk, name, FORMAT).or_else(|_| Log::read(disk, name, FIRST_FORMAT));
                let is_damaged = lines.is_err() || Log::has_gap(disk, name).unwrap_or(true);
                let mut entries = Vec::new();
                for line in lines.unwrap_or_default() {
                    match line {
                        Line::Entry(entry) => entries.push(entry),
                        Line::Made(made) => is_copy |= made != self.made(name),
                        Line::Written(time) => written = Some((name, time)),
                        Line::Boot(boot) => has_booted = self.boot.iter().any(|it| *it != boot),
                    }
                }
                (entries, name == BEHIND || is_damaged || is_copy, is_damaged)
            }
        };
        entries.into_iter().for_each(|it| record.apply(it));
        if is_damaged {
            tracing::warn!("the journal is damaged, and only the part before that is used");
            record.gauges = record.gauges.after_loss().into();
        }
        if is_copy || has_booted || written.is_some_and(|it| self.was_touched(it.0, it.1)) {
            record.apply(Entry::Foreign(true));
        }
        (record, is_behind)
    }

    /// Adds the `entries` that have led to `record`. It blocks.
    pub fn save(
        &mut self,
        disk: &dyn Disk,
        entries: Vec<Entry>,
        record: &Record,
    ) -> io::Result<()> {
        // To lose a heartbeat only makes the next start's gap longer. A summary can be made again, the
        // meter has its own log, and documents have their own stamps.
        let is_heartbeat = entries.iter().all(|it| match it {
            Entry::Until(_) | Entry::Active(_) | Entry::Heard(_) | Entry::Proved(_) => true,
            Entry::Control(control) => !control.is_lost,
            Entry::MeterSamples(..) | Entry::Arrivals(_) => true,
            _ => false,
        });
        let added = Vec::from_iter(lines(entries).into_iter().chain(self.closing_line()));
        if let Some((mut log, first)) = self.log.take()
            && log.length() < 2 * first + GROWTH_BYTES
            && log.append_unsynced(disk, &added).is_ok()
            && (is_heartbeat || disk.sync(FILE).is_ok())
        {
            self.log = Some((log, first));
            return Ok(());
        }
        let mut all = Vec::from_iter(self.boot.clone().map(Line::Boot));
        all.extend(lines(record.entries()));
        let mut log = Log::create(disk, FILE, FORMAT, &all, 0)
            .inspect_err(|_| drop(disk.rename(FILE, BEHIND)))?;
        let last = [Line::Made(self.made(FILE))]
            .into_iter()
            .chain(self.closing_line());
        log.append_unsynced(disk, &Vec::from_iter(last))?;
        for name in earlier::FILES.into_iter().chain([BEHIND]) {
            disk.remove(name).ok();
        }
        let length = log.length();
        self.log = Some((log, length));
        Ok(())
    }
}
