//! The files in an area's folder: its model, its forecast and its live readings.

mod arrival;
pub mod charge;
mod displaced;
mod lists;
mod succession;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, OnceLock};

use grid::table::{Row, Table};
use grid::{Area, AreaFiles, Conditions, Error, Reference, Result};
use inbox::{Absence, Files, Snapshot};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::Digest;
use tokio::sync::watch;

pub use arrival::{Horizon, Reading};
use charge::Charges;
pub use displaced::Displaced;
pub use lists::with_lists;

use super::clock::Sighting;
use super::record::Figures;
use super::state::Event;
use super::{Clocks, Post, lock};
use crate::Tie;

pub const FORECAST: &str = AreaFiles::PROFILES;
pub const METER: &str = "meter.csv";
pub const CHARGE: &str = "charge.csv";
pub const SWITCHING: &str = "switching.csv";
pub const OUTAGES: &str = "outages.csv";
pub const TIE_SWITCHES: &str = "ties.csv";
/// What `ties.csv` is renamed to once the registry has its switches.
pub const SAVED_SWITCHES: &str = "ties.saved.csv";
/// The last switch of each tie that is not in that file.
pub const EARLIER_SWITCHES: &str = "ties.earlier.csv";
pub const RECEIPTS: [&str; 2] = [EARLIER_SWITCHES, SAVED_SWITCHES];
pub const AGEING: [&str; 3] = [FORECAST, METER, CHARGE];
const MODEL: [&str; 3] = [AreaFiles::SETTINGS, AreaFiles::DEVICES, FORECAST];
const LIVE: [&str; 7] = [
    METER,
    CHARGE,
    SWITCHING,
    OUTAGES,
    TIE_SWITCHES,
    SAVED_SWITCHES,
    EARLIER_SWITCHES,
];

pub fn absence(name: &str) -> Absence {
    match name {
        METER | CHARGE => Absence::Harmless,
        TIE_SWITCHES | SAVED_SWITCHES | EARLIER_SWITCHES => Absence::Usual,
        SWITCHING | OUTAGES => Absence::Meaningful,
        _ => Absence::Mistaken,
    }
}

/// One set of files that was put in force. It never changes.
pub type Revision = Arc<Snapshot<Inputs>>;

#[derive(Clone)]
pub struct Inputs {
    pub area: Arc<Area>,
    /// The [`AreaFiles::digest`] of the files that `area` was read from.
    pub files: Digest,
    /// That of the forecast's file alone.
    pub forecast: Digest,
    pub figures: Figures,
    pub meter: BTreeMap<Timestamp, [f64; 2]>,
    /// Whether a gateway brought that file.
    is_meter_sampled: bool,
    pub charges: Arc<Charges>,
    pub branches: BTreeMap<usize, bool>,
    /// What `switching.csv` calls those.
    pub switched: Vec<Reference>,
    /// Why a new one like it is refused, if it is read as an earlier release did.
    pub misread_switching: Option<String>,
    /// See [`Area::note_moves`].
    former_buses: Arc<BTreeMap<String, u64>>,
    former_switched: BTreeSet<Reference>,
    /// The row of each tie's branch.
    pub ties: BTreeMap<String, usize>,
    pub outages: BTreeSet<String>,
    /// What `ties.csv` says, and what its renamed copy does.
    pub switches: Vec<Switch>,
    pub receipts: Vec<Switch>,
    /// Of each file that can grow too old.
    pub sightings: BTreeMap<&'static str, Sighting>,
    pub network_file: String,
    most_mw: Arc<OnceLock<f64>>,
}

impl Inputs {
    /// Whether a file of that name would count.
    pub fn reads(&self, name: &str) -> bool {
        MODEL.contains(&name) || LIVE.contains(&name) || name == self.network_file
    }

    /// The most that the area could exchange.
    fn most_mw(&self) -> f64 {
        let most = || crate::limits(&self.area).map_or(f64::INFINITY, |it| it.p_mw[1]);
        *self.most_mw.get_or_init(most)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Switch {
    pub tie: String,
    pub at: Timestamp,
    pub feeder: String,
    /// Whether it is from the renamed copy.
    pub is_receipt: bool,
}

pub struct Reader {
    /// The area that this process's certificate names.
    pub(super) area: String,
    pub(super) ties: Vec<Tie>,
    pub(super) clocks: Clocks,
    pub(super) horizon: watch::Receiver<Horizon>,
    pub(super) post: Post,
    pub(super) meter_log: Arc<crate::agent::MeterLog>,
    /// The last file that it was given.
    pub(super) logged: Mutex<Option<inbox::File>>,
    /// Of the last new file of each name. One that is refused may be taken after the clock has been set.
    pub(super) sightings: Mutex<BTreeMap<&'static str, Sighting>>,
    /// The settings that were seen last, and the file that they name. Every look at the folder needs it.
    pub(super) network_file: Mutex<(Arc<[u8]>, Option<String>)>,
    pub(super) displaced: Displaced,
    /// By tie, the latest row that has been in force.
    pub(super) switches: Mutex<BTreeMap<String, Switch>>,
}

impl inbox::Reader for Reader {
    type Value = Inputs;

    fn names(&self, files: &Files) -> Vec<String> {
        let network = files.get(AreaFiles::SETTINGS).and_then(|settings| {
            let (bytes, name) = &mut *lock(&self.network_file);
            if *bytes != settings.bytes {
                *bytes = settings.bytes.clone();
                *name = AreaFiles::network_file(bytes).ok();
            }
            name.clone()
        });
        let names = MODEL.into_iter().chain(LIVE).map(String::from);
        names.chain(network).collect()
    }

    fn absence(&self, name: &str) -> Absence {
        absence(name)
    }

    fn subject(&self, name: &str) -> &'static [&'static str] {
        match name {
            AreaFiles::DEVICES | OUTAGES => &["id"],
            SWITCHING => &["branch"],
            _ => &[],
        }
    }

    fn is_cumulative(&self, name: &str) -> bool {
        [FORECAST, METER, CHARGE, TIE_SWITCHES].contains(&name)
    }

    fn is_misnamed(&self, name: &str, other: &str, is_missing: bool) -> bool {
        match name {
            AreaFiles::DEVICES if is_missing => AreaFiles::may_hold_devices(other),
            TIE_SWITCHES if self.ties.is_empty() => false,
            SAVED_SWITCHES | EARLIER_SWITCHES => false,
            _ => inbox::is_alike(name, other),
        }
    }

    fn admit(
        &self,
        name: &str,
        inputs: &Inputs,
        previous: Option<&Inputs>,
    ) -> std::result::Result<(), String> {
        let arrivals = self.horizon.borrow().clone().at((self.clocks)());
        let last = || previous.or_else(|| self.displaced.inputs(self));
        match (name, previous) {
            (FORECAST, Some(previous)) => {
                arrivals.admit_forecast(inputs, previous)?;
                succession::admit_periods(inputs)
            }
            (METER, _) => arrivals.admit_meter(inputs, previous),
            (TIE_SWITCHES, _) => arrivals.admit_switches(inputs),
            (FORECAST, None) => Ok(()),
            _ if LIVE.contains(&name) => succession::admit_list(name, inputs, last()),
            _ => succession::admit_model(name, inputs, last()),
        }
    }

    fn admit_sent(&self, inputs: &Inputs, previous: &Inputs) -> std::result::Result<(), String> {
        let horizon = self.horizon.borrow().clone();
        if horizon.has_moved_reference {
            return Ok(());
        }
        succession::admit_outer_references(&self.ties, &horizon.points, inputs, previous)
    }

    fn parse(
        &self,
        files: &Files,
        previous: Option<(&Files, &Inputs)>,
    ) -> std::result::Result<Inputs, String> {
        self.read(files, previous, &self.ties)
            .map_err(|error| error.to_string())
    }

    fn save(&self, name: &str) -> std::result::Result<(), String> {
        match name {
            METER => self.meter_log.save(),
            _ => Ok(()),
        }
    }

    fn undoes_nothing(&self, name: &str, inputs: &Inputs) -> bool {
        let known = lock(&self.switches);
        let is_latest = |new: &Switch| {
            (known.get(&new.tie))
                .is_none_or(|it| it.at < new.at || (it.at, &it.feeder) == (new.at, &new.feeder))
        };
        name == TIE_SWITCHES && inputs.switches.iter().all(is_latest)
    }

    fn salvage(&self, name: &str, sent: &[u8]) {
        let file = inbox::File::new(sent.into(), std::time::UNIX_EPOCH);
        if let (METER, Ok(rows)) = (name, meter(&[(name.into(), file)].into())) {
            // A failure to save has its own alarm.
            self.log_backlog(rows, super::record::CLOCK_ERROR).ok();
        }
    }

    fn confirm(&self, name: &str, _: &[u8]) -> inbox::Effect {
        self.post.confirm(name)
    }

    fn take(&self, revision: &Revision) {
        self.log_readings(revision);
        self.displaced.note(revision);
        revision.value.iter().for_each(|it| self.note_switches(it));
        self.post.send(Event::Inputs(revision.clone()));
    }
}

impl Reader {
    fn sight(&self, files: &Files, previous: Option<&Inputs>) -> BTreeMap<&'static str, Sighting> {
        let (clock, mut last) = (self.horizon.borrow().clock, lock(&self.sightings));
        let sighting = |name| {
            let delivered = files.get(name)?.delivered;
            let known = previous.and_then(|it| it.sightings.get(name)).into_iter();
            let known = known
                .chain(last.get(name))
                .find(|it| it.delivered == delivered)
                .copied();
            let sighting = known.unwrap_or_else(|| clock.sighting(delivered, (self.clocks)()));
            last.extend(known.is_none().then_some((name, sighting)));
            Some((name, sighting))
        };
        AGEING.into_iter().filter_map(sighting).collect()
    }

    fn read(
        &self,
        files: &Files,
        previous: Option<(&Files, &Inputs)>,
        ties: &[Tie],
    ) -> Result<Inputs> {
        let before = previous.map(|it| it.1);
        let sightings = self.sight(files, before);
        let (area, digest) = model(files, previous)?;
        if area.settings.id != self.area {
            let cause = format!(
                "its id is {}, but the certificate is for {}",
                area.settings.id, self.area
            );
            return Err(Error::new(AreaFiles::SETTINGS, "", cause));
        }
        let ties = ties.iter().map(|it| Ok((it.tie.clone(), it.row(&area)?)));
        let ties = ties.collect::<Result<_>>()?;
        let (switching, misread_switching) = lists::switching(files, &area, &ties)?;
        let meter = meter(files)?;
        let outages = lists::outages(files, &area)?;
        let switches = |name| {
            keyed(files, name, &["time", "tie", "feeder"], |row| {
                self.switch(name, row)
            })
        };
        // A power cut can blank the area's own receipt, which says nothing that the registry lacks.
        let is_blank = |file: &inbox::File| file.bytes.iter().all(|byte| *byte == 0);
        let mut saved = BTreeMap::new();
        for name in RECEIPTS {
            if !files.get(name).is_some_and(is_blank) {
                saved.extend(switches(name)?);
            }
        }
        saved.retain(|tie, _| self.has_tie(tie));
        let new = switches(TIE_SWITCHES)?;
        let same_devices = previous.filter(|it| Arc::ptr_eq(&it.1.area.devices, &area.devices));
        let charges = match same_devices.filter(|it| is_same(files, it.0, CHARGE)) {
            Some((_, inputs)) => inputs.charges.clone(),
            None => Charges::parse(files.get(CHARGE).map(|it| &*it.bytes), &area.devices)?.into(),
        };
        let same_model = before.filter(|it| it.files == digest);
        let forecast = match previous.filter(|it| is_same(files, it.0, FORECAST)) {
            Some((_, inputs)) => inputs.forecast,
            None => Digest::of(files.get(FORECAST).map_or(&[], |it| &it.bytes)),
        };
        let switched = Vec::from_iter(switching.values().map(|it| it.0.clone()));
        let inputs = Inputs {
            figures: same_devices
                .map_or_else(|| Figures::of(&area.devices), |it| it.1.figures.clone()),
            most_mw: same_model.map(|it| it.most_mw.clone()).unwrap_or_default(),
            files: digest,
            network_file: AreaFiles::network_file(&files[AreaFiles::SETTINGS].bytes)?,
            forecast,
            meter,
            is_meter_sampled: files.get(METER).is_some_and(super::meter_files::is_sampled),
            charges,
            sightings,
            branches: switching.iter().map(|(row, it)| (*row, it.1)).collect(),
            former_switched: succession::former_switched((files, &switched), previous),
            switched,
            misread_switching: misread_switching.map(|it| it.to_string()),
            former_buses: succession::former_buses((files, &area), previous),
            ties,
            outages,
            switches: new.into_values().collect(),
            receipts: saved.into_values().collect(),
            area,
        };
        if !inputs.branches.is_empty() {
            let mut switched = Conditions::new(inputs.area.forecast.start, 1);
            switched.branches = inputs.branches.clone();
            let day = inputs.area.day(&switched);
            day.map_err(|error| Error::new(SWITCHING, "", error))?;
        }
        Ok(inputs)
    }

    fn note_switches(&self, inputs: &Inputs) {
        let mut known = lock(&self.switches);
        for row in inputs.receipts.iter().chain(&inputs.switches) {
            if known.get(&row.tie).is_none_or(|it| it.at <= row.at) {
                known.insert(row.tie.clone(), row.clone());
            }
        }
    }

    fn has_tie(&self, id: &str) -> bool {
        self.ties.iter().any(|tie| tie.tie == id)
    }

    /// The area's own receipt may name a tie that has since been removed.
    fn switch(&self, file: &str, row: Row) -> Result<(String, Switch)> {
        let is_receipt = RECEIPTS.contains(&file);
        if !is_receipt && !self.has_tie(row.text("tie")) {
            return Err(row.bad_cell("tie", "which is not in this area's config file"));
        }
        let switch = Switch {
            tie: row.text("tie").into(),
            at: row.time("time")?,
            feeder: row.text("feeder").into(),
            is_receipt,
        };
        Ok((switch.tie.clone(), switch))
    }
}

/// It needs no other file, so the meter counts even while they are bad.
pub fn meter(files: &Files) -> Result<BTreeMap<Timestamp, [f64; 2]>> {
    keyed(files, METER, &["time", "p_mw", "q_mvar"], |row| {
        let exchange = [row.number("p_mw")?, row.number("q_mvar")?];
        Ok((row.time("time")?, exchange))
    })
}

pub fn area_files(files: &Files) -> Result<AreaFiles> {
    let bytes = |name: &str| files.get(name).map(|file| file.bytes.to_vec());
    let required = |name: &str| bytes(name).ok_or_else(|| Error::new(name, "", "it is missing"));
    let settings = required(AreaFiles::SETTINGS)?;
    Ok(AreaFiles {
        network: required(&AreaFiles::network_file(&settings)?)?,
        devices: bytes(AreaFiles::DEVICES),
        profiles: required(FORECAST)?,
        settings,
    })
}

/// The area and its files' digest. It parses only what has changed.
fn model(files: &Files, previous: Option<(&Files, &Inputs)>) -> Result<(Arc<Area>, Digest)> {
    let kept = previous.filter(|(before, _)| {
        let mut names = files.keys().chain(before.keys());
        names
            .all(|name| name == FORECAST || LIVE.contains(&&**name) || is_same(files, before, name))
    });
    if let Some((_, inputs)) = kept.filter(|(before, _)| is_same(files, before, FORECAST)) {
        return Ok((inputs.area.clone(), inputs.files));
    }
    let model = area_files(files)?;
    let area = match kept {
        Some((_, inputs)) => inputs.area.with_profiles(&model.profiles)?,
        None => Area::parse_in_force(&model)?,
    };
    Ok((area.into(), Digest(model.digest())))
}

fn is_same(files: &Files, before: &Files, name: &str) -> bool {
    match (files.get(name), before.get(name)) {
        (Some(now), Some(before)) => {
            Arc::ptr_eq(&now.bytes, &before.bytes) || now.bytes == before.bytes
        }
        (now, before) => now == before,
    }
}

/// Reads an optional table in which no two rows may be about the same thing.
fn keyed<K: Ord, V>(
    files: &Files,
    name: &str,
    columns: &[&str],
    read: impl Fn(Row) -> Result<(K, V)>,
) -> Result<BTreeMap<K, V>> {
    let mut values = BTreeMap::new();
    if let Some(file) = files.get(name) {
        for row in Table::parse(name, &file.bytes, columns)?.rows() {
            let (key, value) = read(row)?;
            if values.insert(key, value).is_some() {
                return Err(row.error("it repeats an earlier row"));
            }
        }
    }
    Ok(values)
}
