//! What earlier deliveries and the clock have shown about the stores' readings. It is saved, since
//! the file in force may have older rows than one that it replaced.

use std::collections::BTreeMap;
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
    version: 1,
};
/// How far a gauge's clock may be ahead of the area's.
pub const CLOCK_ERROR: SignedDuration = SignedDuration::from_mins(1);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Gauges {
    file: Option<Digest>,
    /// When that file was first seen.
    seen_at: Timestamp,
    /// Whether that is by a clock that has yet to be checked.
    is_unchecked: bool,
    /// That clock's origin, if it was this process's.
    #[serde(skip)]
    pub origin: Option<Timestamp>,
    /// Each store's latest reading that was not in the future.
    newest: BTreeMap<String, (Timestamp, f64)>,
}

impl Gauges {
    pub fn load(disk: &dyn Disk) -> Self {
        let saved = FORMAT.load(disk, FILE).unwrap_or_else(|error| {
            tracing::warn!(%error, "the record of the stores' readings is unusable");
            None
        });
        saved.unwrap_or_default()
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
            after.origin = came.unchecked;
        }
        after.take_in(charges);
        after
    }

    /// Once the clock has been checked, and moved by `shift`. Returns whether that is news.
    pub fn check(&mut self, shift: SignedDuration, charges: &Charges) -> bool {
        let is_news = std::mem::take(&mut self.is_unchecked);
        if is_news {
            self.seen_at += shift;
            self.take_in(charges);
        }
        is_news
    }

    fn take_in(&mut self, charges: &Charges) {
        let mut before = std::mem::take(&mut self.newest);
        for (id, row) in charges.rows() {
            let row = row.filter(|(time, _)| !self.is_future(*time));
            let row = row.map(|(time, mwh)| (time.min(self.seen_at), mwh));
            // One from after this file came was dated by a clock that has since been set back.
            let earlier = before.remove(id).filter(|it| it.0 <= self.seen_at);
            let newest = earlier.into_iter().chain(row).max_by_key(|it| it.0);
            self.newest.extend(newest.map(|it| (id.clone(), it)));
        }
    }

    pub fn newest(&self, id: &str) -> Option<(Timestamp, f64)> {
        self.newest.get(id).copied()
    }

    /// The reading that counts, for a store whose `row` is in the file.
    pub fn judge(&self, id: &str, row: (Timestamp, f64)) -> Reading {
        match self.is_future(row.0) {
            true => Err(in_future(row.0)),
            false => Ok(self.newest(id).unwrap_or(row)),
        }
    }

    /// A date that was in the future stays wrong when its time comes.
    fn is_future(&self, time: Timestamp) -> bool {
        time > self.seen_at + CLOCK_ERROR
    }
}
