//! A gateway's readings, which lose to a numbered row of the same date.

use std::sync::Arc;
use std::time::Duration;

use agent::MeterRows;
use jiff::Timestamp;

use super::State;
use crate::inputs::charge::Rows;
use crate::inputs::{CHARGE, METER};
use crate::record::{ChargeSamples, Entry, Source};

impl State {
    pub(super) fn take_meter_samples(&mut self, rows: Arc<MeterRows>) {
        if self.record.samples.are_latest(&rows, self.time()) {
            self.note_sampled(METER);
        }
        self.note(Entry::MeterSamples(rows, self.time()));
    }

    pub(super) fn take_charge_samples(&mut self, rows: Arc<Rows>) {
        let mut samples = ChargeSamples::clone(&self.record.samples.charges);
        let came = self.time();
        samples.extend((rows.by_store.iter()).map(|(id, row)| (id.clone(), (row.clone(), came))));
        self.note(Entry::ChargeSamples(samples.into()));
        self.note_sampled(CHARGE);
        self.gauge_samples(rows);
    }

    fn note_sampled(&mut self, file: &'static str) {
        let sighting = self.horizon.clock.sighting(self.now.files, self.now);
        self.readings.sampled.insert(file, sighting);
        self.change();
    }

    /// How long ago a gateway last brought what that file has.
    pub(super) fn age_of_samples(&self, file: &str) -> Option<Duration> {
        if let Some(sighting) = self.readings.sampled.get(file) {
            return Some(self.horizon.clock.age(sighting, self.now));
        }
        let samples = &self.record.samples;
        let came: Timestamp = match file {
            METER => samples.meter?.1,
            CHARGE => samples.charges_came()?,
            _ => return None,
        };
        Some(self.time().duration_since(came).unsigned_abs())
    }

    /// The rows among which the latest reading is.
    pub fn meter_rows(&self) -> MeterRows {
        let (revision, rows) = &self.revision.meter;
        let mut rows = MeterRows::clone(rows);
        if let Some(((time, exchange), _)) = self.record.samples.meter
            && (Source::from(*revision) < Source::Gateway || !rows.contains_key(&time))
        {
            rows.insert(time, exchange);
        }
        rows
    }
}
