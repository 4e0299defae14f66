//! `charge.csv`. For each store the latest reading stands, and the revision breaks a draw.
//!
//! A row that can't be used has no date to go by, so it counts if no higher revision has that store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use documents::{Document, Id};
use grid::table::{Row, Table};
use grid::{Device, Kind};
use jiff::{SignedDuration, Timestamp};

use super::arrival::Arrivals;
use super::review_list::{ReviewList, Verdict};
use super::{CHARGE, Inputs};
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
        Some(&self.devices[self.places[self.position(id)?]])
    }

    fn position(&self, id: &str) -> Option<usize> {
        let found = (self.places).binary_search_by_key(&id, |it| &self.devices[*it].id);
        found.ok()
    }
}

/// What one table says.
#[derive(Default)]
pub struct Rows {
    /// Each one's latest row.
    pub by_store: BTreeMap<String, Reading>,
    /// The sound rows before those, which count if the latest is bad or in the future.
    earlier: Vec<(String, Reading)>,
    /// The ids that are no store's, though a later `devices.csv` may make them so.
    others: BTreeSet<String>,
    /// If some row fits only as kWh, the stores for which it matters whether theirs is in kWh too.
    pub in_either_unit: BTreeSet<String>,
    /// Rows that were corrected or passed over.
    pub remarks: Vec<String>,
}

/// An accepted document.
pub struct Delivered {
    pub id: Id,
    pub sighting: Sighting,
    pub rows: Rows,
}

/// What they say of one store.
pub struct Filed {
    /// Its row in the highest document that has one.
    pub last: Reading,
    pub document: Arc<Delivered>,
    /// Its latest reading, and the document with that.
    pub latest: Option<((Timestamp, f64), Arc<Delivered>)>,
}

/// What the accepted documents say together.
#[derive(Default)]
pub struct Charges {
    pub stores: Arc<Stores>,
    /// In rising revision.
    pub documents: Vec<Arc<Delivered>>,
    /// For each of the `stores`.
    filed: Vec<Option<Filed>>,
    /// The places of those that still say something, and of the highest.
    in_use: BTreeSet<usize>,
    /// The latest reading that was taken to be in the past, and the earliest in the future. A clock that is
    /// set right, or another cycle, may move them.
    divide: [Option<Timestamp>; 2],
    cycle: Option<(Timestamp, usize)>,
}

impl Charges {
    /// Judges the new documents, and gives what stands then. Some may have been read `elsewhere`.
    pub(super) fn update(
        self: &Arc<Self>,
        review_list: &mut ReviewList,
        inputs: &Inputs,
        elsewhere: Option<Arc<Self>>,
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
        let elsewhere = elsewhere.filter(|it| Arc::ptr_eq(&it.stores.devices, &stores.devices));
        let read = elsewhere.iter().flat_map(|it| &it.documents);
        let read = BTreeMap::from_iter(read.map(|it| (&it.id, it)));
        let mut documents = Vec::new();
        for document in review_list.accepted(CHARGE) {
            let same = known.remove(&document.id);
            let same = same.filter(|it| has_stores && it.sighting.delivered == document.arrived);
            is_news |= same.is_none();
            let same = same.or(read.get(&document.id).copied());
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
            let checked = review_list.check_spare(document, &COLUMNS);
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
        // Stores and rows are both in order of id.
        let mut rows = Vec::from_iter(
            documents
                .iter()
                .map(|it| it.rows.by_store.iter().peekable()),
        );
        let mut in_use = BTreeSet::new();
        let file = |store: &Device| {
            let (mut last, mut latest) = (None, None::<(_, _, _)>);
            for (place, rows) in rows.iter_mut().enumerate() {
                let Some((_, row)) = rows.next_if(|it| *it.0 == store.id) else {
                    continue;
                };
                last = Some((place, row));
                if let Ok(reading @ (time, _)) = *row
                    && let rank = (!arrivals.is_future(time), time)
                    && latest.is_none_or(|(best, ..)| best <= rank)
                {
                    latest = Some((rank, reading, place));
                }
            }
            let mut used = |place: usize| {
                in_use.insert(place);
                documents[place].clone()
            };
            last.map(|(place, row)| Filed {
                last: row.clone(),
                document: used(place),
                latest: latest.map(|(_, reading, place)| (reading, used(place))),
            })
        };
        let filed = stores.iter().map(file).collect();
        let all = documents.iter().enumerate();
        let others = all.flat_map(|(place, it)| it.rows.others.iter().map(move |id| (id, place)));
        let others = BTreeSet::from_iter(BTreeMap::from_iter(others).into_values());
        in_use.extend(others.into_iter().rev().take(MOST_OF_OTHERS));
        in_use.extend(documents.len().checked_sub(1));
        let rows = documents.iter().flat_map(|it| it.rows.by_store.values());
        let times = rows.flatten().map(|it| it.0);
        let divide = [
            times.clone().filter(|it| !arrivals.is_future(*it)).max(),
            times.filter(|it| arrivals.is_future(*it)).min(),
        ];
        Self {
            stores,
            in_use,
            documents,
            filed,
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

    pub fn by_store(&self) -> impl Iterator<Item = (&Device, Option<&Filed>)> {
        self.stores
            .iter()
            .zip(self.filed.iter().map(Option::as_ref))
    }

    /// Whether it has a store's latest reading, and came after a higher revision whose bad row idles that store.
    pub(super) fn is_overruled(&self, id: &Id) -> bool {
        let Ok(place) = self.documents.binary_search_by(|it| it.id.cmp(id)) else {
            return false;
        };
        let own = &self.documents[place];
        self.filed.iter().flatten().any(|filed| {
            filed.latest.iter().any(|it| Arc::ptr_eq(&it.1, own))
                && filed.last.is_err()
                && filed.document.sighting.delivered < own.sighting.delivered
        })
    }

    pub fn latest(&self, store: &str) -> Option<(Timestamp, f64)> {
        let filed = self.filed[self.stores.position(store)?].as_ref()?;
        Some(filed.latest.as_ref()?.0)
    }

    pub fn remarks(&self) -> impl Iterator<Item = &String> {
        let has_last_row = |place: &usize| {
            let is_last = |it: &Filed| Arc::ptr_eq(&it.document, &self.documents[*place]);
            place + 1 == self.documents.len() || self.filed.iter().flatten().any(is_last)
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
        let (mut out_of_range, mut in_kwh, mut in_mwh) = (Vec::new(), Vec::new(), 0);
        let mut by_time = BTreeMap::new();
        for row in table.rows() {
            let Some(store) = stores.get(row.text("id")) else {
                let remark = row.bad_cell("id", "which is not a battery or a charger of this area");
                rows.remarks.push(remark.to_string());
                rows.others.insert(row.text("id").into());
                continue;
            };
            let time = row.time("time");
            let reading = time.clone().and_then(|time| {
                let mwh = row.number("mwh")?;
                let state = rows.within_range(row, mwh, store);
                in_mwh += usize::from(state.is_ok() && mwh != 0.0);
                in_kwh.extend(state.clone().err().filter(|_| fits_as_kwh(mwh, store)));
                Ok((time, state.inspect_err(|it| out_of_range.push(it.clone()))?))
            });
            let reading = reading.map_err(|it| it.to_string());
            // A row with no time may be the latest.
            let place = (&store.id, time.unwrap_or(Timestamp::MAX));
            let known = by_time.entry(place).or_insert_with(|| reading.clone());
            if known.is_ok() && *known != reading {
                let repeat = row.error("it repeats an earlier row's time, with another figure");
                *known = reading.and(Err(repeat.to_string()));
            }
        }
        for ((id, _), reading) in by_time {
            if let Some(earlier @ Ok(_)) = rows.by_store.insert(id.clone(), reading) {
                rows.earlier.push((id.clone(), earlier));
            }
        }
        for (id, reading) in rows.by_store.iter().filter(|_| !in_kwh.is_empty()) {
            let matters = |(it, store): (&(_, f64), &Device)| {
                it.1.abs() > GAUGE_ERROR * (store.energy_max - store.energy_min.min(0.0))
            };
            if reading
                .as_ref()
                .ok()
                .zip(stores.get(id))
                .is_some_and(matters)
            {
                rows.in_either_unit.insert(id.clone());
            }
        }
        // The file is then in other units, and its rows that are in range are wrong too.
        if out_of_range.len() > (table.rows().len() / 2).max(1) {
            return Err(out_of_range.swap_remove(0));
        }
        // A store that is all but empty is in range in either unit. Among more sound rows, the stores' past decides.
        match in_kwh.first() {
            Some(cause) if (1..=in_kwh.len()).contains(&in_mwh) => Err(grid::Error::new(
                CHARGE,
                "",
                format!("is it in kWh? {cause}"),
            )),
            _ => Ok(rows),
        }
    }

    /// Each store's come in order of time.
    pub fn all(&self) -> impl Iterator<Item = (&String, &Reading)> {
        (self.earlier.iter().map(|it| (&it.0, &it.1))).chain(&self.by_store)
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

fn fits_as_kwh(figure: f64, store: &Device) -> bool {
    let range = store.energy_max - store.energy_min.min(0.0);
    (MOST_LEEWAYS..=1e3 * (1.0 + GAUGE_ERROR)).contains(&(figure.abs() / range))
}

pub const MAY_BE_KWH: &str = "another row of its file fits only as kWh, and no earlier reading shows \
     that the rest are in MWh. Mend that row, or leave it out";

pub fn in_future(time: Timestamp) -> String {
    format!("its reading is dated {time}, in the future")
}
