//! What the stores hold. A battery whose charge is unknown stays idle, so that nothing rests on it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use grid::table::{Row, Table};
use grid::{Conditions, Device, Kind, PERIOD};
use jiff::{SignedDuration, Timestamp};

use super::followed::Followed;
use super::gauges::Gauges;
use super::inputs::CHARGE;

/// The longest that a reading is carried forward to the first period.
pub const LONGEST_PROJECTION: SignedDuration = SignedDuration::from_hours(2);
/// A gauge may pass either end of a store's range by this share of it. The store is then at that end.
const GAUGE_ERROR: f64 = 0.02;

/// Vehicles that come late take a charger past its range. This many times past it is another unit.
const MOST_LEEWAYS: f64 = 50.0;

/// A charger that is never read is named once its state is unsure by this share of its range.
const UNSURE: f64 = 0.1;

/// When a store was read and its state, or why that isn't known.
pub type Reading = Result<(Timestamp, f64), String>;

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
    /// In the sense of [`Conditions::stores`].
    pub states: Vec<(&'a String, f64)>,
    /// In the sense of [`Conditions::spreads`].
    pub spreads: BTreeMap<String, [f64; 2]>,
    /// Each battery whose charge is unknown, with the cause.
    pub unknown: BTreeMap<&'a String, String>,
    /// Each charger that lacks a good row, with what it does instead.
    pub unread: Vec<(&'a String, String)>,
}

/// What only a live period has.
pub struct Live<'a> {
    pub gauges: &'a Gauges,
    /// When each store behind a tie last changed its feeder. The neighbour's orders are unknown.
    pub switched: HashMap<String, Timestamp>,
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

    /// Each store, with its row if that is good.
    pub fn rows(&self) -> impl Iterator<Item = (&String, Option<(Timestamp, f64)>)> {
        let stores = self.stores.iter();
        stores.map(|(place, row)| (&self.devices[*place].id, row.clone().and_then(Result::ok)))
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
        if excess > super::study::SAME_MWH {
            let remark = row.bad_cell("mwh", format!("so {} is taken to hold {state}", store.id));
            self.remarks.push(remark.to_string());
        }
        Ok(state)
    }

    /// A charger that is never read is as far from its plan as this area has told it to go. Where that
    /// is unknown, or its readings have gone bad, it keeps to its plan.
    pub fn at(
        &self,
        followed: &Followed,
        start: Timestamp,
        is_too_old: bool,
        live: Option<Live>,
    ) -> Stores<'_> {
        let mut stores = Stores::default();
        for (place, reading) in &self.stores {
            let (store, missing) = (&self.devices[*place], || {
                Err(format!("{CHARGE} has no recent reading for it"))
            });
            let has_row = reading.is_some();
            let reading = reading
                .clone()
                .filter(|_| !is_too_old)
                .unwrap_or_else(missing);
            let lost = followed.known_since.filter(|_| live.is_some());
            let switched = live
                .as_ref()
                .and_then(|it| it.switched.get(&store.id).copied());
            let reading = reading.and_then(|reading| match &live {
                Some(live) => live.gauges.judge(&store.id, reading),
                // A day is verified again until the next has begun, so a reading may be from its second period.
                None if reading.0.duration_since(start) > 2 * PERIOD => Err(in_future(reading.0)),
                None => Ok(reading),
            });
            let usable = |reading| usable(reading, start, lost, switched);
            let (read_at, mwh) = match reading.and_then(usable) {
                Ok((time, mwh)) => (Some(time), mwh),
                Err(cause) if store.kind != Kind::Charger => {
                    stores.unknown.insert(&store.id, cause);
                    continue;
                }
                Err(cause) => {
                    let last = live.as_ref().and_then(|it| it.gauges.newest(&store.id));
                    let was_never_read = live.iter().all(|it| it.gauges.was_never_read(&store.id));
                    let is_counted = !has_row && was_never_read && lost.or(switched).is_none();
                    match last.map(usable) {
                        Some(Ok((time, mwh))) => {
                            let remark = format!("keeps its last good reading: {cause}");
                            stores.unread.extend(has_row.then_some((&store.id, remark)));
                            (Some(time), mwh)
                        }
                        None if is_counted => (None, store.energy),
                        _ => {
                            let remark = format!("keeps to its plan: {cause}");
                            stores.unread.push((&store.id, remark));
                            stores.states.push((&store.id, Conditions::UNKNOWN));
                            continue;
                        }
                    }
                }
            };
            let gain = followed.gain(&store.id, read_at, start);
            stores.states.push((&store.id, mwh + gain.mwh));
            if live.is_some() && gain.spread != [0.0; 2] {
                stores.spreads.insert(store.id.clone(), gain.spread);
                let (spread, range) = (
                    gain.spread[0] + gain.spread[1],
                    store.energy_max - store.energy_min,
                );
                if read_at.is_none() && spread > UNSURE * range {
                    let remark = "offers less until it is read, since its state is unsure";
                    stores.unread.push((&store.id, remark.into()));
                }
            }
        }
        stores
    }
}

pub fn in_future(time: Timestamp) -> String {
    format!("its reading is dated {time}, in the future")
}

/// A reading can be carried forward only along outputs that are known.
fn usable(
    (time, mwh): (Timestamp, f64),
    start: Timestamp,
    lost: Option<Timestamp>,
    switched: Option<Timestamp>,
) -> Reading {
    let cause = if start.duration_since(time) > LONGEST_PROJECTION {
        "over 2 hours before the first period"
    } else if Some(time) < lost {
        "and the record of what it was told since is lost"
    } else if Some(time) < switched {
        "before its tie switched"
    } else {
        return Ok((time, mwh));
    };
    Err(format!("it was read at {time}, {cause}"))
}
