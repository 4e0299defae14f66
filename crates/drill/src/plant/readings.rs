//! Writes `meter.csv` and `charge.csv`, as they should be or with the flaws that a drill asks for.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use documents::{Name, Revision};
use grid::table::{Cell, Row, Table, Writer};
use jiff::{SignedDuration, Timestamp};
use summary::Digest;

use crate::sender::{self, Draft, Sent};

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
    /// Files stop part way, with no marker, until the flaw ends.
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

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Delivered {
    digest: Digest,
    pub revision: Revision,
}

/// Delivers files to one area's folder.
pub struct Courier {
    folders: Vec<PathBuf>,
    is_durable: bool,
    /// Flaws overlap, so one may be listed twice.
    flaws: Vec<Flaw>,
    /// Each half-written file, and the rest of it.
    unfinished: Vec<(Draft, Vec<u8>)>,
}

impl Courier {
    pub fn new(folders: Vec<PathBuf>, is_durable: bool) -> Self {
        Self {
            is_durable,
            folders,
            flaws: Vec::new(),
            unfinished: Vec::new(),
        }
    }

    pub fn set_flaw(&mut self, flaw: Flaw, begins: bool) -> Result<()> {
        match self.flaws.iter().position(|it| *it == flaw) {
            Some(place) if !begins => drop(self.flaws.remove(place)),
            _ => self.flaws.push(flaw),
        }
        self.finish_files()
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
    pub fn deliver(
        &mut self,
        file: &str,
        bytes: &[u8],
        last: &mut Option<Delivered>,
    ) -> Result<()> {
        let digest = Digest::of(bytes);
        if last.is_some_and(|it| it.digest == digest) {
            return Ok(());
        }
        let revision = sender::next_revision();
        *last = Some(Delivered { digest, revision });
        for folder in &self.folders {
            let mut draft = Draft::begin(folder, &Name::new(file, revision))?;
            if self.has(Flaw::HalfWritten) {
                let (first, rest) = bytes.split_at(bytes.len() * 3 / 4);
                draft.write(first)?;
                self.unfinished.push((draft, rest.into()));
            } else {
                let ahead = self.has(Flaw::FutureFiles);
                draft.write(bytes)?;
                draft.finish(
                    self.is_durable,
                    ahead.then(|| SystemTime::now() + FILES_AHEAD),
                )?;
            }
        }
        Ok(())
    }

    fn finish_files(&mut self) -> Result<()> {
        for (mut draft, rest) in self.unfinished.drain(..) {
            draft.write(&rest)?;
            draft.finish(self.is_durable, None)?;
        }
        Ok(())
    }
}

fn last_rows<T>(
    sent: &Sent,
    file: &str,
    parse: impl FnMut(Row) -> grid::Result<T>,
) -> Result<Vec<T>> {
    let Some(bytes) = sent.last(file) else {
        return Ok(Vec::new());
    };
    let table = Table::parse(file, bytes, &["time"])?;
    Ok(table.rows().map(parse).collect::<grid::Result<_>>()?)
}

pub fn last_exchange(sent: &Sent) -> Result<Option<(Timestamp, [f64; 2])>> {
    let reading = |row: Row| {
        Ok((
            row.time("time")?,
            [row.number("p_mw")?, row.number("q_mvar")?],
        ))
    };
    Ok(last_rows(sent, METER, reading)?.pop())
}

/// By store, when it was read and its MWh.
pub fn last_charges(sent: &Sent) -> Result<HashMap<String, (Timestamp, f64)>> {
    let reading = |row: Row| {
        Ok((
            row.text("id").into(),
            (row.time("time")?, row.number("mwh")?),
        ))
    };
    Ok(HashMap::from_iter(last_rows(sent, CHARGE, reading)?))
}

/// How far off a reading is, from -1 to 1. The same reading is always off by the same.
pub fn noise(id: &str, time: Timestamp) -> f64 {
    let [a, b, c, d, ..] = Digest::of(format!("{id} {time}").as_bytes()).0;
    f64::from(i32::from_le_bytes([a, b, c, d])) / f64::from(i32::MAX)
}
