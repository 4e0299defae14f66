//! Reads `charge.csv`.

use std::sync::Arc;

use grid::table::{Row, Table};
use grid::{Device, Kind};
use jiff::{SignedDuration, Timestamp};
use summary::Digest;

use super::CHARGE;
use crate::station::record::gain::SAME_MWH;

/// The longest that a reading is carried forward to the first period.
pub const LONGEST_PROJECTION: SignedDuration = SignedDuration::from_hours(2);
/// A gauge may pass either end of a store's range by this share of it. The store is then at that end.
const GAUGE_ERROR: f64 = 0.02;

/// Vehicles that come late take a charger past its range. This many times past it is another unit.
const MOST_LEEWAYS: f64 = 50.0;

/// When a store was read and its state, or why that isn't known.
pub type Reading = Result<(Timestamp, f64), String>;

/// What `charge.csv` says.
pub struct Charges {
    pub file: Option<Digest>,
    devices: Arc<[Device]>,
    /// Every store's place among the devices and its row, if it has one, in order of id.
    stores: Vec<(usize, Option<Reading>)>,
    /// Rows that were corrected or passed over.
    pub remarks: Vec<String>,
}

impl Charges {
    pub fn parse(file: Option<&[u8]>, devices: &Arc<[Device]>) -> grid::Result<Self> {
        let places = (0..devices.len()).filter(|&it| devices[it].kind.is_store());
        let mut charges = Self {
            file: file.map(Digest::of),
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

    /// Each store, with its row if it has one.
    pub fn rows(&self) -> impl Iterator<Item = (&Device, Option<&Reading>)> {
        (self.stores.iter()).map(|(place, row)| (&self.devices[*place], row.as_ref()))
    }

    pub fn reading(&self, id: &str) -> Option<(Timestamp, f64)> {
        let found = (self.stores).binary_search_by_key(&id, |it| &self.devices[it.0].id);
        self.stores[found.ok()?].1.clone()?.ok()
    }

    fn within_range(&mut self, row: Row, mwh: f64, store: &Device) -> grid::Result<f64> {
        // A battery can hold less than the least that it should.
        let (least, most) = (store.energy_min.min(0.0), store.energy_max);
        let state = mwh.clamp(least, most);
        let excess = (mwh - state).abs();
        if excess > GAUGE_ERROR * (most - least) {
            if store.kind == Kind::Charger && excess <= MOST_LEEWAYS * (most - least) {
                let remark = row.bad_cell(
                    "mwh",
                    format!("so {} is taken no further that way", store.id),
                );
                self.remarks.push(remark.to_string());
                return Ok(mwh);
            }
            let cause = format!("which is outside its range of {least} to {most}");
            return Err(row.bad_cell("mwh", cause));
        }
        if excess > SAME_MWH {
            let remark = row.bad_cell("mwh", format!("so {} is taken to hold {state}", store.id));
            self.remarks.push(remark.to_string());
        }
        Ok(state)
    }
}

pub fn in_future(time: Timestamp) -> String {
    format!("its reading is dated {time}, in the future")
}
