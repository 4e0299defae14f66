//! The last readings that gateways have brought. They are no documents, so the record keeps them.

use std::collections::BTreeMap;
use std::sync::Arc;

use jiff::Timestamp;

use super::{CLOCK_ERROR, Entry};
use crate::agent::MeterRows;
use crate::station::inputs::{Reading, charge};

/// By store, its last sample and when that came.
pub type ChargeSamples = BTreeMap<String, (charge::Reading, Timestamp)>;

#[derive(Clone, Default)]
pub struct Samples {
    /// With when it came.
    pub meter: Option<(Reading, Timestamp)>,
    pub charges: Arc<ChargeSamples>,
}

impl Samples {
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
