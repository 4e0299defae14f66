//! Writes `meter.csv` and `charge.csv`, as they should be or with the flaws that a drill asks for.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use grid::table::{Cell, Writer};
use jiff::{SignedDuration, Timestamp};
use summary::Digest;

use crate::files;

pub const METER: &str = "meter.csv";
pub const CHARGE: &str = "charge.csv";
/// As a mistyped year is.
const YEARS_AHEAD: SignedDuration = SignedDuration::from_hours(45 * 8766);
const FILES_AHEAD: Duration = Duration::from_hours(2);

/// A mistake of the kind that real control systems make.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    FutureMeter,
    FutureCharge,
    /// The files' own times are ahead.
    FutureFiles,
    MeterInKilowatts,
    /// `charge.csv` has no rows.
    NoCharge,
    /// Files are written in place, and stop half way until the flaw ends.
    HalfWritten,
}

impl Flaw {
    /// By its name in `events.csv`.
    pub fn named(event: &str) -> Option<Self> {
        Some(match event {
            "future-meter" => Self::FutureMeter,
            "future-charge" => Self::FutureCharge,
            "future-files" => Self::FutureFiles,
            "meter-in-kw" => Self::MeterInKilowatts,
            "no-charge" => Self::NoCharge,
            "half-written" => Self::HalfWritten,
            _ => return None,
        })
    }
}

/// Delivers files to one area's folder.
pub struct Courier {
    folders: Vec<PathBuf>,
    is_durable: bool,
    /// Flaws overlap, so one may be listed twice.
    flaws: Vec<Flaw>,
    /// Each half-written file, and the rest of it.
    unfinished: BTreeMap<PathBuf, (File, Vec<u8>)>,
}

impl Courier {
    pub fn new(folders: Vec<PathBuf>, is_durable: bool) -> Self {
        Self {
            is_durable,
            folders,
            flaws: Vec::new(),
            unfinished: BTreeMap::new(),
        }
    }

    pub fn set_flaw(&mut self, flaw: Flaw, begins: bool) -> Result<()> {
        match self.flaws.iter().position(|it| *it == flaw) {
            Some(place) if !begins => drop(self.flaws.remove(place)),
            _ => self.flaws.push(flaw),
        }
        Ok(self.finish_files()?)
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaws.contains(&flaw)
    }

    fn dated(&self, time: Timestamp, flaw: Flaw) -> Timestamp {
        time + YEARS_AHEAD * i32::from(self.has(flaw))
    }

    pub fn meter(&self, time: Timestamp, exchange: [f64; 2]) -> io::Result<Vec<u8>> {
        let unit = if self.has(Flaw::MeterInKilowatts) {
            1e3
        } else {
            1.0
        };
        let [p, q] = exchange.map(|part| Cell::Number(part * unit));
        let mut table = Writer::new(Vec::new(), &["time", "p_mw", "q_mvar"])?;
        table.row([Cell::Time(self.dated(time, Flaw::FutureMeter)), p, q])?;
        table.finish()
    }

    /// Each group of stores was read at one time.
    pub fn charges(&self, groups: &[(Timestamp, Vec<(&str, f64)>)]) -> io::Result<Vec<u8>> {
        let mut table = Writer::new(Vec::new(), &["time", "id", "mwh"])?;
        for (time, stores) in groups.iter().filter(|_| !self.has(Flaw::NoCharge)) {
            let time = self.dated(*time, Flaw::FutureCharge).to_string();
            for &(id, mwh) in stores {
                table.row([Cell::Text(&time), Cell::Text(id), Cell::Number(mwh)])?;
            }
        }
        table.finish()
    }

    /// Does nothing if the `last` delivery had the same bytes.
    pub fn deliver(&mut self, name: &str, bytes: &[u8], last: &mut Option<Digest>) -> Result<()> {
        if last.replace(Digest::of(bytes)) == *last {
            return Ok(());
        }
        for path in self.folders.clone().iter().map(|it| it.join(name)) {
            match self.is_durable && self.flaws.is_empty() {
                true => files::replace_durably(&path, bytes)?,
                false => self.write(&path, bytes).with_context(files::name(&path))?,
            }
        }
        Ok(())
    }

    fn write(&mut self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        if self.has(Flaw::HalfWritten) {
            let (mut file, (first, rest)) =
                (File::create(path)?, bytes.split_at(bytes.len() * 3 / 4));
            file.write_all(first)?;
            self.unfinished.insert(path.into(), (file, rest.into()));
            return Ok(());
        }
        let draft = path.with_added_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(bytes)?;
        if self.has(Flaw::FutureFiles) {
            file.set_modified(SystemTime::now() + FILES_AHEAD)?;
        }
        fs::rename(draft, path)
    }

    fn finish_files(&mut self) -> io::Result<()> {
        let mut unfinished = std::mem::take(&mut self.unfinished).into_values();
        unfinished.try_for_each(|(mut file, rest)| file.write_all(&rest))
    }
}

/// How far off a reading is, from -1 to 1. The same reading is always off by the same.
pub fn noise(id: &str, time: Timestamp) -> f64 {
    let [a, b, c, d, ..] = Digest::of(format!("{id} {time}").as_bytes()).0;
    f64::from(i32::from_le_bytes([a, b, c, d])) / f64::from(i32::MAX)
}
