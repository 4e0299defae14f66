//! What earlier deliveries and the clock have shown about the stores' readings. It is saved, since
//! the file in force may have older rows than one that it replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use disk::{Disk, Format};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::charge::{Charges, Reading, in_future};
use super::clock::Stamp;

const FILE: &str = "readings";
const FORMAT: Format = Format {
    name: "newest readings",
    version: 2,
};
/// How far a gauge's clock may be ahead of the area's.
pub const CLOCK_ERROR: SignedDuration = SignedDuration::from_mins(1);
/// How many of a store's refused rows are remembered. A gauge that runs fast adds one with each file.
const MOST_BARRED: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Gauges {
    file: Option<Digest>,
    /// When that file was first seen.
    seen_at: Timestamp,
    /// Whether that is by a clock that has yet to be checked.
    is_unchecked: bool,
    /// That clock's origin.
    pub origin: Option<Timestamp>,
    /// Whether an earlier process noted that, perhaps before a reboot.
    #[serde(skip)]
    pub is_inherited: bool,
    /// The file's rows that don't count, by store, even if that has since left the devices.
    refused: BTreeMap<String, (Timestamp, f64)>,
    /// Rows that never will: they were refused in an earlier file, or nobody knows when they came.
    barred: BTreeMap<String, Vec<(Timestamp, f64)>>,
    /// Each store's latest reading that was not in the future.
    newest: BTreeMap<String, (Timestamp, f64)>,
    /// The stores that have ever had one, though it may be gone.
    read: BTreeSet<String>,
    /// Whether an earlier record was unusable, so that any store may have been read.
    has_lost: bool,
}

impl Gauges {
    pub fn load(disk: &dyn Disk) -> Self {
        let saved = FORMAT.load(disk, FILE).unwrap_or_else(|error| {
            tracing::warn!(%error, "the record of the stores' readings is unusable");
            Some(Self {
                has_lost: true,
                ..Self::default()
            })
        });
        Self {
            is_inherited: true,
            ..saved.unwrap_or_default()
        }
    }

    pub fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        FORMAT.save(disk, FILE, self)
    }

    /// With a file that has these `charges`. A sender's late retry gives way to the reading that
    /// overtook it.
    pub fn after(&self, file: Option<&[u8]>, charges: &Charges, came: Stamp) -> Self {
        let file = file.map(Digest::of);
        let mut after = self.clone();
        if file != self.file {
            // It came after the last, whatever its sender says, unless the clock has been set back.
            after.seen_at = (came.now - came.ago).max(self.seen_at.min(came.now));
            (after.file, after.is_unchecked) = (file, came.unchecked.is_some());
            (after.origin, after.is_inherited) = (came.unchecked, false);
            for (id, row) in std::mem::take(&mut after.refused) {
                after.bar(id, row);
            }
        }
        after.take_in(charges);
        after
    }

    /// Once the clock has been checked, with how far the one that dated the file was behind, if that
    /// is known. Returns whether that is news.
    pub fn check(&mut self, lag: Option<SignedDuration>, charges: &Charges) -> bool {
        if !std::mem::take(&mut self.is_unchecked) {
            return false;
        }
        match lag {
            Some(lag) => self.seen_at += lag,
            None => {
                let rows = charges.rows().filter_map(|(id, row)| Some((id, row?)));
                rows.for_each(|(id, row)| self.bar(id.clone(), row));
                self.newest.clear();
            }
        }
        self.take_in(charges);
        true
    }

    fn bar(&mut self, id: String, row: (Timestamp, f64)) {
        let rows = self.barred.entry(id).or_default();
        rows.retain(|it| *it != row);
        rows.push(row);
        rows.drain(..rows.len().saturating_sub(MOST_BARRED));
    }

    fn take_in(&mut self, charges: &Charges) {
        let mut before = std::mem::take(&mut self.newest);
        for (id, mut row) in charges.rows() {
            self.refused.remove(id);
            let refused = row.take_if(|row| self.judge(id, *row).is_err());
            self.refused.extend(refused.map(|it| (id.clone(), it)));
            let row = row.map(|(time, mwh)| (time.min(self.seen_at), mwh));
            // One from after this file came was dated by a clock that has since been set back.
            let earlier = before.remove(id).filter(|it| it.0 <= self.seen_at);
            let newest = earlier.into_iter().chain(row).max_by_key(|it| it.0);
            self.newest.extend(newest.map(|it| (id.clone(), it)));
            self.read.extend(newest.map(|_| id.clone()));
        }
    }

    /// Whether nothing but its outputs has ever said where a store stands.
    pub fn was_never_read(&self, id: &str) -> bool {
        !self.has_lost && !self.read.contains(id)
    }

    pub fn newest(&self, id: &str) -> Option<(Timestamp, f64)> {
        self.newest.get(id).copied()
    }

    /// The reading that counts, for a store whose `row` is in the file.
    pub fn judge(&self, id: &str, row: (Timestamp, f64)) -> Reading {
        // A date that was in the future stays wrong when its time comes.
        match row.0 {
            time if time > self.seen_at + CLOCK_ERROR => Err(in_future(time)),
            time if self.barred.get(id).is_some_and(|it| it.contains(&row)) => Err(format!(
                "its reading is dated {time}, which may have been in the future when it came"
            )),
            _ => Ok(self.newest(id).unwrap_or(row)),
        }
    }
}
