//! `charge.csv`. For each store the latest reading stands, and the revision breaks a draw.
//!
//! A row that can't be used has no date to go by, so it counts if no higher revision has that store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use documents::{Document, Id, Revision};
use grid::table::{Row, Table};
use grid::{Device, Kind};
use jiff::{SignedDuration, Timestamp};

use super::arrival::Arrivals;
use super::review_list::{ReviewList, Verdict};
use super::{CHARGE, Inputs, check_spare};
use crate::clock::Sighting;
use crate::record::gain::SAME_MWH;

/// The longest that a reading is carried forward to the first period.
pub const LONGEST_PROJECTION: SignedDuration = SignedDuration::from_hours(2);
/// A gauge may pass either end of a store's range by this share of it. The store is then at that end.
const GAUGE_ERROR: f64 = 0.02;

/// Vehicles that come late take a charger past its range. This many times past it is another unit.
const MOST_LEEWAYS: f64 = 50.0;

/// When a store was read and its state, or why that isn't known.
pub type Reading = Result<(Timestamp, f64), String>;

/// How many documents are kept only for rows of ids that are no store's yet.
const MOST_OF_OTHERS: usize = 64;

pub const COLUMNS: [&str; 3] = ["time", "id", "mwh"];

/// The batteries and chargers among some devices, in order of id.
#[derive(Default)]
pub struct Stores {
    devices: Arc<[Device]>,
    places: Vec<usize>,
}

impl Stores {
    fn of(devices: &Arc<[Device]>) -> Self {
        let mut places =
            Vec::from_iter((0..devices.len()).filter(|&it| devices[it].kind.is_store()));
        places.sort_by_key(|place| &devices[*place].id);
        let devices = devices.clone();
        Self { devices, places }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Device> {
        self.places.iter().map(|place| &self.devices[*place])
    }

    pub fn get(&self, id: &str) -> Option<&Device> {
        let found = (self.places).binary_search_by_key(&id, |it| &self.devices[*it].id);
        Some(&self.devices[self.places[found.ok()?]])
    }
}

/// What one table says.
#[derive(Default)]
pub struct Rows {
    pub by_store: BTreeMap<String, Reading>,
    /// The ids that are no store's, though a later `devices.csv` may make them so.
    others: BTreeSet<String>,
    /// Rows that were corrected or passed over.
    pub remarks: Vec<String>,
}

/// An accepted document.
pub struct Delivered {
    pub id: Id,
    pub sighting: Sighting,
    pub rows: Rows,
}

/// What the accepted documents say together.
#[derive(Default)]
pub struct Charges {
    pub stores: Arc<Stores>,
    /// In rising revision.
    pub documents: Vec<Arc<Delivered>>,
    /// By store, the places of the highest document with a row for it, and of its latest reading's.
    places: BTreeMap<String, (usize, Option<usize>)>,
    /// The places of those that still say something, and of the highest.
    in_use: BTreeSet<usize>,
    /// The latest reading that was taken to be in the past, and the earliest in the future. A clock that is
    /// set right, or another cycle, may move them.
    divide: [Option<Timestamp>; 2],
    cycle: Option<(Timestamp, usize)>,
}

impl Charges {
    /// Judges the new documents, and gives what stands then.
    pub(super) fn update(
        self: &Arc<Self>,
        review_list: &mut ReviewList,
        inputs: &Inputs,
    ) -> Arc<Self> {
        let has_stores = Arc::ptr_eq(&self.stores.devices, &inputs.area.devices);
        let stores = match has_stores {
            true => self.stores.clone(),
            false => Stores::of(&inputs.area.devices).into(),
        };
        let [past, future] = self
            .divide
            .map(|it| it.map(|it| review_list.arrivals.is_future(it)));
        let mut is_news = !has_stores || past == Some(true) || future == Some(false);
        is_news |= self.cycle != review_list.arrivals.known.cycle;
        let mut known = BTreeMap::from_iter(self.documents.iter().map(|it| (&it.id, it)));
        let mut documents = Vec::new();
        for document in review_list.accepted(CHARGE) {
            let same = known.remove(&document.id);
            let same = same.filter(|it| has_stores && it.sighting.delivered == document.arrived);
            is_news |= same.is_none();
            documents.push(same.cloned().unwrap_or_else(|| {
                let rows = Rows::parse(&document.bytes, &stores);
                // New devices may have put most of them out of range.
                let rows = rows.unwrap_or_else(|it| Rows::all_bad(&document.bytes, &stores, &it));
                review_list.delivered(document, rows)
            }));
        }
        is_news |= self.used().any(|it| known.contains_key(&it.id));
        for document in review_list.unjudged(CHARGE) {
            let revision = document.id.name.revision;
            let above = documents.partition_point(|it| it.id.name.revision <= revision);
            let checked = check_spare(document, &COLUMNS);
            let verdict = match checked.and_then(|()| Rows::parse(&document.bytes, &stores)) {
                Err(cause) => Verdict::Refused(cause.to_string()),
                Ok(rows) if rows.are_replaced(&documents[above..], review_list.arrivals) => {
                    Verdict::Replaced
                }
                Ok(rows) => {
                    documents.insert(above, review_list.delivered(document, rows));
                    is_news = true;
                    Verdict::Accepted
                }
            };
            review_list.rule(document, verdict);
        }
        match is_news {
            true => Self::of(stores, documents, review_list.arrivals).into(),
            false => self.clone(),
        }
    }

    fn of(stores: Arc<Stores>, documents: Vec<Arc<Delivered>>, arrivals: &Arrivals) -> Self {
        let mut best = BTreeMap::<&String, (usize, Option<_>)>::new();
        for (place, document) in documents.iter().enumerate() {
            for (id, row) in &document.rows.by_store {
                let rank = (row.as_ref().ok()).map(|it| (!arrivals.is_future(it.0), it.0, place));
                let own = best.entry(id).or_default();
                *own = (place, own.1.max(rank));
            }
        }
        let places = (best.into_iter()).map(|(id, it)| (id.clone(), (it.0, it.1.map(|it| it.2))));
        let places = BTreeMap::from_iter(places);
        let in_use = places.values().flat_map(|it| [Some(it.0), it.1]);
        let all = documents.iter().enumerate();
        let others = all.flat_map(|(place, it)| it.rows.others.iter().map(move |id| (id, place)));
        let others = BTreeSet::from_iter(BTreeMap::from_iter(others).into_values());
        let others = others.into_iter().rev().take(MOST_OF_OTHERS).map(Some);
        let in_use = in_use.chain(others).chain([documents.len().checked_sub(1)]);
        let rows = documents.iter().flat_map(|it| it.rows.by_store.values());
        let times = rows.flatten().map(|it| it.0);
        let divide = [
            times.clone().filter(|it| !arrivals.is_future(*it)).max(),
            times.filter(|it| arrivals.is_future(*it)).min(),
        ];
        Self {
            stores,
            in_use: in_use.flatten().collect(),
            documents,
            places,
            divide,
            cycle: arrivals.known.cycle,
        }
    }

    /// The documents that an `earlier` state lacks, or has read for other devices.
    pub fn beyond<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = &'a Delivered> {
        let is_new = |own: &&Arc<Delivered>| {
            let found = earlier.documents.binary_search_by(|it| it.id.cmp(&own.id));
            !found.is_ok_and(|it| Arc::ptr_eq(&earlier.documents[it], own))
        };
        self.documents.iter().filter(is_new).map(|it| &**it)
    }

    pub fn used(&self) -> impl Iterator<Item = &Delivered> {
        self.in_use.iter().map(|place| &*self.documents[*place])
    }

    /// A store's row in the highest document that has one.
    pub fn last_row(&self, store: &str) -> Option<(&Delivered, &Reading)> {
        let document = &self.documents[self.places.get(store)?.0];
        Some((document, &document.rows.by_store[store]))
    }

    /// Whether it has a store's latest reading, and came after a higher revision whose bad row idles that store.
    pub(super) fn is_overruled(&self, id: &Id) -> bool {
        let Ok(place) = self.documents.binary_search_by(|it| it.id.cmp(id)) else {
            return false;
        };
        let own = &self.documents[place];
        own.rows.by_store.keys().any(|store| {
            let is_earlier = |it: &Delivered| it.sighting.delivered < own.sighting.delivered;
            self.places[store].1 == Some(place)
                && (self.last_row(store)).is_some_and(|(it, row)| row.is_err() && is_earlier(it))
        })
    }

    pub fn latest(&self, store: &str) -> Option<(Revision, (Timestamp, f64))> {
        let document = &self.documents[self.places.get(store)?.1?];
        let reading = document.rows.by_store[store].clone().ok()?;
        Some((document.id.name.revision, reading))
    }

    pub fn remarks(&self) -> impl Iterator<Item = &String> {
        let has_last_row = |place: &usize| {
            let mut stores = self.documents[*place].rows.by_store.keys();
            place + 1 == self.documents.len() || stores.any(|id| self.places[id].0 == *place)
        };
        let places = self.in_use.iter().copied();
        let places = places.filter(|it| !self.documents[*it].rows.remarks.is_empty());
        (places.filter(has_last_row)).flat_map(|it| &self.documents[it].rows.remarks)
    }
}

impl ReviewList<'_> {
    fn delivered(&self, document: &Document, rows: Rows) -> Arc<Delivered> {
        let (id, sighting) = (document.id.clone(), self.sighting(document));
        Delivered { id, sighting, rows }.into()
    }
}

impl Rows {
    pub fn parse(bytes: &[u8], stores: &Stores) -> grid::Result<Self> {
        let (table, mut rows) = (Table::parse(CHARGE, bytes, &COLUMNS)?, Self::default());
        let mut out_of_range = Vec::new();
        for row in table.rows() {
            let Some(store) = stores.get(row.text("id")) else {
                let remark = row.bad_cell("id", "which is not a battery or a charger of this area");
                rows.remarks.push(remark.to_string());
                rows.others.insert(row.text("id").into());
                continue;
            };
            let mut reading = row.time("time").and_then(|time| {
                let state = rows.within_range(row, row.number("mwh")?, store);
                Ok((time, state.inspect_err(|it| out_of_range.push(it.clone()))?))
            });
            if rows.by_store.contains_key(&store.id) {
                reading = Err(row.error("it repeats an earlier row"));
            }
            (rows.by_store).insert(store.id.clone(), reading.map_err(|it| it.to_string()));
        }
        // The file is then in other units, and its rows that are in range are wrong too.
        if out_of_range.len() > (table.rows().len() / 2).max(1) {
            return Err(out_of_range.swap_remove(0));
        }
        Ok(rows)
    }

    fn all_bad(bytes: &[u8], stores: &Stores, cause: &grid::Error) -> Self {
        let table = Table::parse(CHARGE, bytes, &COLUMNS);
        let named = table.iter().flat_map(Table::rows);
        let named = named.filter_map(|row| stores.get(row.text("id")));
        Self {
            by_store: (named.map(|it| (it.id.clone(), Err(cause.to_string())))).collect(),
            ..Self::default()
        }
    }

    /// Whether `higher` documents leave it nothing to say.
    fn are_replaced(&self, higher: &[Arc<Delivered>], arrivals: &Arrivals) -> bool {
        let is_replaced = |(id, own): (&String, &Reading)| {
            let mut others = higher.iter().filter_map(|it| it.rows.by_store.get(id));
            others.any(|other| match (own, other) {
                (Ok(own), Ok(other)) => own.0 <= other.0 && !arrivals.is_future(other.0),
                _ => own.is_err(),
            })
        };
        !higher.is_empty() && self.others.is_empty() && self.by_store.iter().all(is_replaced)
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
