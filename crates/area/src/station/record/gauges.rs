//! What earlier deliveries have shown about the stores' readings. The file in force may have older rows
//! than one that it replaced.

use std::collections::{BTreeMap, BTreeSet};

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::station::inputs::charge::{Charges, Reading, in_future};

/// How far a gauge's clock may be ahead of the area's.
pub const CLOCK_ERROR: SignedDuration = SignedDuration::from_mins(1);
/// How many of a store's refused rows are remembered. A gauge that runs fast adds one with each file.
const MOST_BARRED: usize = 64;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Gauges {
    file: Option<Digest>,
    /// When that file came.
    came: Timestamp,
    rows: Rows,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    /// The file's rows that don't count, by store, even if that has since left the devices.
    refused: BTreeMap<String, (Timestamp, f64)>,
    /// Rows that never will, since they were refused in an earlier file.
    barred: BTreeMap<String, Vec<(Timestamp, f64)>>,
    /// Each store's latest reading that was not in the future.
    newest: BTreeMap<String, (Timestamp, f64)>,
    /// The stores that have ever had one, though it may be gone.
    read: BTreeSet<String>,
    /// Whether an earlier record was unusable, so that any store may have been read.
    has_lost: bool,
}

impl Gauges {
    /// It also noted whether the clock had been checked, and its origin.
    pub fn of_third_release(
        (file, came, _, _, rows): (Option<Digest>, Timestamp, bool, Option<Timestamp>, Rows),
    ) -> Self {
        Self { file, came, rows }
    }

    pub fn after_loss(&self) -> Self {
        let mut after = self.clone();
        after.rows.has_lost = true;
        after
    }

    /// A sender's late retry gives way to the reading that overtook it. A row that the `last` file had
    /// keeps its date, which may have been cut back to when that came.
    pub fn take(
        &mut self,
        charges: &Charges,
        last: Option<&Charges>,
        came: Timestamp,
        now: Timestamp,
    ) {
        if charges.file != self.file {
            // It came after the last, whatever its sender says, unless the time has been set back.
            (self.file, self.came) = (charges.file, came.max(self.came.min(now)));
            for (id, row) in std::mem::take(&mut self.rows.refused) {
                let rows = self.rows.barred.entry(id).or_default();
                rows.retain(|it| *it != row);
                rows.push(row);
                rows.drain(..rows.len().saturating_sub(MOST_BARRED));
            }
        }
        let mut before = std::mem::take(&mut self.rows.newest);
        for (store, row) in charges.rows() {
            let (id, mut row) = (&store.id, row.and_then(|it| it.clone().ok()));
            let refused = row.take_if(|row| self.judge(id, *row).is_err());
            self.rows.refused.remove(id);
            self.rows.refused.extend(refused.map(|it| (id.clone(), it)));
            // One from after this file came was dated by a time that has since been set back.
            let earlier = before.remove(id).filter(|it| it.0 <= self.came);
            let is_repeated = || last.is_some_and(|it| it.reading(id) == row);
            let row = row.filter(|row| !earlier.is_some_and(|it| it.1 == row.1 && is_repeated()));
            let row = row.map(|(time, mwh)| (time.min(self.came), mwh));
            let newest = earlier.into_iter().chain(row).max_by_key(|it| it.0);
            self.rows.newest.extend(newest.map(|it| (id.clone(), it)));
            self.rows.read.extend(newest.map(|_| id.clone()));
        }
    }

    /// Whether nothing but its outputs has ever said where a store stands.
    pub fn was_never_read(&self, id: &str) -> bool {
        !self.rows.has_lost && !self.rows.read.contains(id)
    }

    pub fn newest(&self, id: &str) -> Option<(Timestamp, f64)> {
        self.rows.newest.get(id).copied()
    }

    /// The reading that counts, for a store whose `row` is in the file.
    pub fn judge(&self, id: &str, row: (Timestamp, f64)) -> Reading {
        // A date that was in the future stays wrong when its time comes.
        match row.0 {
            time if time > self.came + CLOCK_ERROR => Err(in_future(time)),
            time if self.rows.barred.get(id).is_some_and(|it| it.contains(&row)) => Err(format!(
                "its reading is dated {time}, which may have been in the future when it came"
            )),
            _ => Ok(self.newest(id).unwrap_or(row)),
        }
    }
}
