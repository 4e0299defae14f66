//! What earlier deliveries and the clock have shown about the stores' readings. It is saved, since
//! the file in force may have older rows than one that it replaced.

use std::collections::BTreeMap;
use std::io;

use disk::{Disk, Format};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::charge::{Charges, Reading, in_future};

const FILE: &str = "readings";
const FORMAT: Format = Format {
    name: "newest readings",
    version: 1,
};
/// How far a gauge's clock may be ahead of the area's.
const CLOCK_ERROR: SignedDuration = SignedDuration::from_mins(1);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Gauges {
    file: Option<Digest>,
    /// When that file was first seen.
    seen_at: Timestamp,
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
    pub fn after(&self, file: Option<&[u8]>, charges: &Charges, now: Timestamp) -> Self {
        let file = file.map(Digest::of);
        let mut after = Self {
            file,
            seen_at: if file == self.file { self.seen_at } else { now },
            newest: BTreeMap::new(),
        };
        for (id, row) in charges.rows() {
            let row = row.filter(|(time, _)| !after.is_future(*time));
            let row = row.map(|(time, mwh)| (time.min(after.seen_at), mwh));
            // One from after this file came was dated by a clock that has since been set back.
            let earlier = self.newest(id).filter(|it| it.0 <= after.seen_at);
            let newest = earlier.into_iter().chain(row).max_by_key(|it| it.0);
            after.newest.extend(newest.map(|it| (id.clone(), it)));
        }
        after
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
