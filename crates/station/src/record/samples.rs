//! The last readings that gateways have brought. They are no documents, so the record keeps them.
//!
//! A copy lies in the input folder, since a source that is cut off can't repeat them after `state` is lost.

use std::collections::BTreeMap;
use std::sync::Arc;

use agent::MeterRows;
use disk::{Disk, Format};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::Entry;
use crate::inputs::{CLOCK_ERROR, Reading, charge};

/// By store, its last sample and when that came.
pub type ChargeSamples = BTreeMap<String, (charge::Reading, Timestamp)>;

const FILE: &str = ".gateway-readings";
const FORMAT: Format = Format {
    name: "gateway's readings",
    version: 1,
};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Samples {
    /// With when it came.
    pub meter: Option<(Reading, Timestamp)>,
    pub charges: Arc<ChargeSamples>,
}

impl Samples {
    /// It blocks. Two calls must not overlap.
    pub fn save_copy(&self, folder: &dyn Disk) -> std::io::Result<()> {
        FORMAT.save(folder, FILE, self)
    }

    /// Takes from the copy whatever came later than its own. It blocks.
    pub fn take_copy(&mut self, folder: &dyn Disk) {
        let Ok(Some(copy)) = FORMAT.load::<Self>(folder, FILE) else {
            return;
        };
        if copy.meter.map(|it| it.1) > self.meter.map(|it| it.1) {
            self.meter = copy.meter;
        }
        if copy.charges_came() > self.charges_came() {
            self.charges = copy.charges;
        }
    }

    pub fn charges_came(&self) -> Option<Timestamp> {
        self.charges.values().map(|it| it.1).max()
    }

    /// A second gateway may have overtaken the one that brought these, but a date that is yet to come
    /// holds up nothing.
    pub fn are_latest(&self, rows: &MeterRows, came: Timestamp) -> bool {
        let stands = |held: Timestamp, new: &Timestamp| *new < held && held <= came + CLOCK_ERROR;
        (rows.keys().next_back())
            .is_some_and(|new| self.meter.is_none_or(|it| !stands(it.0.0, new)))
    }

    pub(super) fn take_meter(&mut self, rows: &MeterRows, came: Timestamp) {
        if self.are_latest(rows, came) {
            self.meter = rows.last_key_value().map(|it| ((*it.0, *it.1), came));
        }
    }

    pub(super) fn entries(&self) -> impl Iterator<Item = Entry> {
        let meter =
            (self.meter).map(|(row, came)| Entry::MeterSamples(Arc::new([row].into()), came));
        meter
            .into_iter()
            .chain([Entry::ChargeSamples(self.charges.clone())])
    }
}
