//! What the stores hold. A battery whose charge is unknown stays idle, so that nothing rests on it.

use std::collections::{BTreeMap, HashMap};

use grid::table::{Row, Table};
use grid::{Area, Device, Kind, PERIOD};
use jiff::{SignedDuration, Timestamp};

use super::followed::{Energies, Followed};
use super::inputs::CHARGE;

/// The longest that a reading is carried forward to the first period.
pub const LONGEST_PROJECTION: SignedDuration = SignedDuration::from_hours(2);
/// A gauge may pass either end of a store's range by this share of it. The store is then at that end.
const GAUGE_ERROR: f64 = 0.02;

/// What `charge.csv` says.
#[derive(Default)]
pub struct Charges {
    /// By id: when it was read and its state, or why its row is of no use.
    readings: BTreeMap<String, Result<(Timestamp, f64), String>>,
    /// Rows that were corrected or passed over.
    pub remarks: Vec<String>,
}

/// The stores when a day starts.
#[derive(Default)]
pub struct Stores {
    /// In the sense of [`grid::Conditions::stores`].
    pub states: Energies,
    /// Each battery whose charge is unknown, with the cause.
    pub unknown: BTreeMap<String, String>,
}

impl Charges {
    pub fn parse(bytes: &[u8], devices: &HashMap<&str, &Device>) -> grid::Result<Self> {
        let table = Table::parse(CHARGE, bytes, &["time", "id", "mwh"])?;
        let (mut charges, mut out_of_range) = (Self::default(), Vec::new());
        for row in table.rows() {
            let Some(store) = devices.get(row.text("id")).filter(|it| it.kind.is_store()) else {
                let remark = row.bad_cell("id", "which is not a battery or a charger of this area");
                charges.remarks.push(remark.to_string());
                continue;
            };
            let mut reading = row.time("time").and_then(|time| {
                let state = charges.within_range(row, row.number("mwh")?, store);
                Ok((time, state.inspect_err(|it| out_of_range.push(it.clone()))?))
            });
            if charges.readings.contains_key(&store.id) {
                reading = Err(row.error("it repeats an earlier row"));
            }
            let reading = reading.map_err(|error| error.to_string());
            charges.readings.insert(store.id.clone(), reading);
        }
        // The file is then in other units, and its rows that are in range are wrong too.
        if out_of_range.len() > (table.rows().len() / 2).max(1) {
            return Err(out_of_range.swap_remove(0));
        }
        Ok(charges)
    }

    fn within_range(&mut self, row: Row, mwh: f64, store: &Device) -> grid::Result<f64> {
        let (least, most) = (store.energy_min, store.energy_max);
        let state = mwh.clamp(least, most);
        let excess = (mwh - state).abs();
        if excess > GAUGE_ERROR * (most - least) {
            let cause = format!("which is outside its range of {least} to {most}");
            return Err(row.bad_cell("mwh", cause));
        }
        if excess > super::study::SAME_MWH {
            let remark = row.bad_cell("mwh", format!("so {} is taken to hold {state}", store.id));
            self.remarks.push(remark.to_string());
        }
        Ok(state)
    }

    /// A charger with no reading is as far from its plan as this area has told it to go.
    pub fn at(&self, area: &Area, followed: &Followed, start: Timestamp) -> Stores {
        let mut stores = Stores::default();
        for store in area.devices.iter().filter(|it| it.kind.is_store()) {
            let (id, reading) = (store.id.clone(), self.reading(&store.id, start));
            let (read_at, mwh) = match reading {
                Ok(reading) => reading,
                Err(_) if store.kind == Kind::Charger => (Timestamp::MIN, store.energy),
                Err(cause) => {
                    stores.unknown.insert(id, cause);
                    continue;
                }
            };
            let state = mwh + followed.gain(&id, read_at, start);
            stores.states.insert(id, state);
        }
        stores
    }

    /// A day is verified again until the next has begun, so a reading may be from its second period.
    fn reading(&self, id: &str, start: Timestamp) -> Result<(Timestamp, f64), String> {
        let missing = || Err(format!("{CHARGE} has no recent reading for it"));
        match self.readings.get(id).cloned().unwrap_or_else(missing)? {
            (time, _) if start.duration_since(time) > LONGEST_PROJECTION => Err(format!(
                "it was read at {time}, over 2 hours before the first period"
            )),
            (time, _) if time.duration_since(start) > 2 * PERIOD => {
                Err(format!("its reading is dated {time}, in the future"))
            }
            reading => Ok(reading),
        }
    }
}
