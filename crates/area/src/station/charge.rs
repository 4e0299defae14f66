//! What the stores hold. A battery whose charge is unknown stays idle, so that nothing rests on it.

use std::collections::BTreeMap;
use std::sync::Arc;

use grid::table::{Row, Table};
use grid::{Device, Kind, PERIOD};
use jiff::{SignedDuration, Timestamp};

use super::followed::Followed;
use super::inputs::CHARGE;

/// The longest that a reading is carried forward to the first period.
pub const LONGEST_PROJECTION: SignedDuration = SignedDuration::from_hours(2);
/// A gauge may pass either end of a store's range by this share of it. The store is then at that end.
const GAUGE_ERROR: f64 = 0.02;

/// When a store was read and its state, or why that isn't known.
type Reading = Result<(Timestamp, f64), String>;

/// What `charge.csv` says.
pub struct Charges {
    devices: Arc<[Device]>,
    /// Every store's place among the devices and its row, if it has one, in order of id.
    stores: Vec<(usize, Option<Reading>)>,
    /// Rows that were corrected or passed over.
    pub remarks: Vec<String>,
}

/// The stores when a day starts, in order of id.
#[derive(Default)]
pub struct Stores<'a> {
    /// In the sense of [`grid::Conditions::stores`].
    pub states: Vec<(&'a String, f64)>,
    /// Each battery whose charge is unknown, with the cause.
    pub unknown: BTreeMap<&'a String, String>,
}

impl Charges {
    pub fn parse(file: Option<&[u8]>, devices: &Arc<[Device]>) -> grid::Result<Self> {
        let places = (0..devices.len()).filter(|&it| devices[it].kind.is_store());
        let mut charges = Self {
            devices: devices.clone(),
            stores: places.map(|place| (place, None)).collect(),
            remarks: Vec::new(),
        };
        charges.stores.sort_by_key(|(place, _)| &devices[*place].id);
        let Some(bytes) = file else {
            return Ok(charges);
        };
        let table = Table::parse(CHARGE, bytes, &["time", "id", "mwh"])?;
        let mut out_of_range = Vec::new();
        for row in table.rows() {
            let id = row.text("id");
            let Ok(index) = charges
                .stores
                .binary_search_by_key(&id, |it| &devices[it.0].id)
            else {
                let remark = row.bad_cell("id", "which is not a battery or a charger of this area");
                charges.remarks.push(remark.to_string());
                continue;
            };
            let store = &devices[charges.stores[index].0];
            let mut reading = row.time("time").and_then(|time| {
                let state = charges.within_range(row, row.number("mwh")?, store);
                Ok((time, state.inspect_err(|it| out_of_range.push(it.clone()))?))
            });
            if charges.stores[index].1.is_some() {
                reading = Err(row.error("it repeats an earlier row"));
            }
            charges.stores[index].1 = Some(reading.map_err(|error| error.to_string()));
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
    pub fn at(&self, followed: &Followed, start: Timestamp, is_too_old: bool) -> Stores<'_> {
        let (mut stores, mut projection) = (Stores::default(), followed.towards(start));
        for (place, reading) in &self.stores {
            let store = &self.devices[*place];
            let (read_at, mwh) = match usable(reading.as_ref().filter(|_| !is_too_old), start) {
                Ok(reading) => reading,
                Err(_) if store.kind == Kind::Charger => (Timestamp::MIN, store.energy),
                Err(cause) => {
                    stores.unknown.insert(&store.id, cause);
                    continue;
                }
            };
            let state = mwh + projection.gain(&store.id, read_at);
            stores.states.push((&store.id, state));
        }
        stores
    }
}

/// A day is verified again until the next has begun, so a reading may be from its second period.
fn usable(reading: Option<&Reading>, start: Timestamp) -> Reading {
    let missing = || Err(format!("{CHARGE} has no recent reading for it"));
    match reading.cloned().unwrap_or_else(missing)? {
        (time, _) if start.duration_since(time) > LONGEST_PROJECTION => Err(format!(
            "it was read at {time}, over 2 hours before the first period"
        )),
        (time, _) if time.duration_since(start) > 2 * PERIOD => {
            Err(format!("its reading is dated {time}, in the future"))
        }
        reading => Ok(reading),
    }
}
