//! Takes a gateway's measurements straight to the meter's log and the gauges.

use agent::MeterRows;
use grid::table::Cell;
use jiff::Timestamp;
use station::inputs::charge::{self, Rows};
use station::inputs::{Reading, table};
use station::state::{Event, State};
use station::telecontrol::{NOT_ACTIVE, Receipt};

use crate::runner::StationRunner;

impl StationRunner {
    /// What date a reading gets. A trial's time is its cycle's.
    fn dates(&self) -> Result<impl Fn(Timestamp) -> Timestamp + use<>, String> {
        let setting = self.step(State::setting);
        let setting = setting.ok_or(NOT_ACTIVE)?;
        Ok(move |time| if setting.is_live { time } else { setting.start })
    }

    /// It blocks. An area with no valid model takes them too, since its fallback rests on them.
    pub(in crate::runner) fn take_meter(&self, rows: Vec<Reading>) -> Receipt {
        let (date, inputs) = (self.dates()?, self.step(State::revision));
        let rows = MeterRows::from_iter(rows.into_iter().map(|it| (date(it.0), it.1)));
        let arrivals = self.horizon.borrow().clone().at(self.now());
        arrivals.admit_meter(&rows, inputs.value.as_deref().ok())?;
        self.meter_log.add_samples(&rows);
        self.post.send(Event::MeterSamples(rows.into()));
        self.meter_log.save().map(|()| Vec::new())
    }

    /// It blocks.
    pub(in crate::runner) fn take_charges(&self, readings: &[(String, Timestamp, f64)]) -> Receipt {
        self.step(|state| state.check_device_points())?;
        let (date, inputs) = (self.dates()?, self.step(State::revision));
        inputs.value.as_ref()?;
        let stores = &inputs.charges.stores;
        let (known, unknown): (Vec<_>, Vec<_>) =
            readings.iter().partition(|it| stores.get(&it.0).is_some());
        // As a table they pass the same checks as a document's rows. A store's last one counts.
        let known = std::collections::BTreeMap::from_iter(known.into_iter().map(|it| (&it.0, it)));
        let rows = (known.into_values())
            .map(|(id, time, mwh)| [Cell::Time(date(*time)), Cell::Text(id), Cell::Number(*mwh)]);
        let rows =
            Rows::parse(&table(&charge::COLUMNS, rows), stores).map_err(|it| it.to_string())?;
        let unknown = unknown
            .iter()
            .map(|it| format!("there is no store {:?}", it.0));
        let bad = rows.by_store.values().filter_map(|it| it.clone().err());
        let passed_over = unknown.chain(bad).collect();
        self.post.send(Event::ChargeSamples(rows.into()));
        Ok(passed_over)
    }
}
