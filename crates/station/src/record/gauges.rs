//! Each store's latest reading, by the registry's time. Documents and a gateway's samples may come in any
//! order, and any number of times.

use std::collections::{BTreeMap, BTreeSet};

use documents::{Id, Name, Revision};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::inputs::charge::{Charges, Reading, in_future};
use crate::inputs::{CHARGE, CLOCK_ERROR};

/// How many of a store's refused rows are remembered. A gauge that runs fast adds one with each file.
const MOST_BARRED: usize = 64;

/// Which of two readings of one date stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    First,
    Gateway,
    Numbered(Revision),
}

impl From<Revision> for Source {
    fn from(revision: Revision) -> Self {
        match revision {
            Revision::FIRST => Self::First,
            _ => Self::Numbered(revision),
        }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Gauges {
    /// When each document came that is still held.
    came: BTreeMap<Id, Timestamp>,
    /// Rows that never count, since they were in the future when they came, or may be in kWh.
    barred: BTreeMap<String, Vec<(Timestamp, f64)>>,
    newest: BTreeMap<String, Taken>,
    /// The stores that have ever had a reading, though it may be gone.
    read: BTreeSet<String>,
    /// Whether an earlier record was unusable, so that any store may have been read.
    has_lost: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Taken {
    dated: Timestamp,
    source: Source,
    /// Its date, cut back to when it first came.
    at: Timestamp,
    mwh: f64,
}

impl Gauges {
    pub fn after_loss(&self) -> Self {
        Self {
            has_lost: true,
            ..self.clone()
        }
    }

    /// Forgets the stores and documents that are gone, and what was dated by a time that has since been set back.
    pub fn tidy(&mut self, charges: &Charges, now: Timestamp) {
        let is_held = |id: &Id| {
            charges
                .documents
                .binary_search_by(|it| it.id.cmp(id))
                .is_ok()
        };
        self.came.retain(|id, _| is_held(id));
        self.came.values_mut().for_each(|it| *it = now.min(*it));
        (self.newest)
            .retain(|id, it| charges.stores.get(id).is_some() && it.at <= now + CLOCK_ERROR);
    }

    /// When a document came. The first word on that stands, so that no restart freshens it.
    pub fn date(&mut self, id: &Id, came: Timestamp) -> Timestamp {
        *self.came.entry(id.clone()).or_insert(came)
    }

    pub fn came(&self, id: &Id) -> Option<Timestamp> {
        self.came.get(id).copied()
    }

    pub fn take<'a>(
        &mut self,
        rows: impl IntoIterator<Item = (&'a String, &'a Reading)>,
        source: Source,
        came: Timestamp,
    ) {
        for (id, row) in rows {
            let Ok((dated, mwh)) = *row else { continue };
            if self.is_barred(id, (dated, mwh)) {
                continue;
            }
            let known = self.newest.get(id);
            let same = known.filter(|it| (it.dated, it.mwh) == (dated, mwh));
            if dated > came + CLOCK_ERROR && same.is_none() {
                self.bar(id, (dated, mwh));
            } else if same.is_some()
                || known.is_none_or(|it| (it.dated, it.source) <= (dated, source))
            {
                let taken = Taken {
                    dated,
                    source: same.map_or(source, |it| it.source.max(source)),
                    at: same.map_or(dated, |it| it.at).min(came),
                    mwh,
                };
                self.newest.insert(id.clone(), taken);
                self.read.insert(id.clone());
            }
        }
    }

    pub fn bar(&mut self, id: &str, row: (Timestamp, f64)) {
        if !self.is_barred(id, row) {
            let barred = self.barred.entry(id.into()).or_default();
            barred.push(row);
            barred.drain(..barred.len().saturating_sub(MOST_BARRED));
        }
    }

    pub fn is_barred(&self, id: &str, row: (Timestamp, f64)) -> bool {
        self.barred.get(id).is_some_and(|it| it.contains(&row))
    }

    /// Whether nothing but its outputs has ever said where a store stands.
    pub fn was_never_read(&self, id: &str) -> bool {
        !self.has_lost && !self.read.contains(id)
    }

    pub fn newest(&self, id: &str) -> Option<(Timestamp, f64)> {
        self.newest.get(id).map(|it| (it.at, it.mwh))
    }

    /// The reading that counts, for a store whose last `row` came then.
    pub fn judge(&self, id: &str, row: (Timestamp, f64), came: Timestamp) -> Reading {
        // A date that was in the future stays wrong when its time comes.
        match row.0 {
            time if time > came + CLOCK_ERROR => Err(in_future(time)),
            time if self.is_barred(id, row) => Err(format!(
                "its reading is dated {time}, which may have been in the future when it came"
            )),
            _ => Ok(self.newest(id).unwrap_or(row)),
        }
    }
}

/// What releases up to 0.5.0 kept, of the one file that was in force.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FileGauges {
    file: Option<Digest>,
    came: Timestamp,
    rows: FileRows,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FileRows {
    refused: BTreeMap<String, (Timestamp, f64)>,
    barred: BTreeMap<String, Vec<(Timestamp, f64)>>,
    newest: BTreeMap<String, (Timestamp, f64)>,
    read: BTreeSet<String>,
    has_lost: bool,
}

impl FileGauges {
    /// It also noted whether the clock had been checked, and its origin.
    pub fn of_third_release(
        (file, came, _, _, rows): (Option<Digest>, Timestamp, bool, Option<Timestamp>, FileRows),
    ) -> Self {
        Self { file, came, rows }
    }
}

impl From<FileGauges> for Gauges {
    fn from(FileGauges { file, came, rows }: FileGauges) -> Self {
        let name = Name::new(CHARGE, Revision::FIRST);
        let mut barred = rows.barred;
        for (id, row) in rows.refused {
            barred.entry(id).or_default().push(row);
        }
        let taken = |(at, mwh)| Taken {
            dated: at,
            source: Source::First,
            at,
            mwh,
        };
        Self {
            came: (file.map(|digest| (Id { name, digest }, came)).into_iter()).collect(),
            barred,
            newest: (rows.newest.into_iter().map(|it| (it.0, taken(it.1)))).collect(),
            read: rows.read,
            has_lost: rows.has_lost,
        }
    }
}
