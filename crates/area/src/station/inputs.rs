//! The files in an area's folder: its model, its forecast and its live readings.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use disk::RealDisk;
use grid::table::{Row, Table};
use grid::{Area, AreaFiles, Conditions, Error, Result};
use inbox::{Absence, Files};
use jiff::Timestamp;
use summary::Digest;

use super::ages::{Ages, Look};
use super::arrival::Arrivals;
use super::charge::Charges;
use super::clock::Clock;
use super::gauges::Gauges;
use super::lock;
use super::recall::Recall;
use super::switches::{Delivered, Switch};
use crate::{Config, Tie};

pub const FORECAST: &str = AreaFiles::PROFILES;
pub const METER: &str = "meter.csv";
pub const CHARGE: &str = "charge.csv";
pub const SWITCHING: &str = "switching.csv";
pub const OUTAGES: &str = "outages.csv";
pub const TIE_SWITCHES: &str = "ties.csv";
/// What `ties.csv` is renamed to once the registry has its switches.
pub const SAVED_SWITCHES: &str = "ties.saved.csv";
const LIVE: [&str; 6] = [
    METER,
    CHARGE,
    SWITCHING,
    OUTAGES,
    TIE_SWITCHES,
    SAVED_SWITCHES,
];

pub struct Inputs {
    /// Rises with each set that is put in force.
    pub serial: u64,
    pub area: Arc<Area>,
    /// The [`AreaFiles::digest`] of the files that `area` was read from.
    pub files: Digest,
    /// That of the forecast's file alone.
    pub forecast: Digest,
    pub meter: BTreeMap<Timestamp, [f64; 2]>,
    pub charges: Arc<Charges>,
    /// Changed only when the clock that dated them is checked.
    pub gauges: Arc<Mutex<Gauges>>,
    pub branches: BTreeMap<usize, bool>,
    pub outages: BTreeSet<String>,
    pub switches: Delivered,
}

pub struct Reader {
    /// The area that this process's certificate names.
    pub area: String,
    pub ties: Vec<Tie>,
    pub arrivals: Arrivals,
    pub clock: Arc<Clock>,
    pub recalled: Mutex<Recall>,
    /// Until the first look at the folder has ended.
    pub is_starting: AtomicBool,
    /// As an earlier process left them.
    gauges: Gauges,
    ages: Mutex<Ages>,
}

impl inbox::Reader for Reader {
    type Value = Inputs;

    fn names(&self, files: &Files) -> Vec<String> {
        let settings = files.get(AreaFiles::SETTINGS);
        let network = settings.and_then(|it| AreaFiles::network_file(&it.bytes).ok());
        let model = [AreaFiles::SETTINGS, AreaFiles::DEVICES, FORECAST];
        let names = model.into_iter().chain(LIVE).map(String::from);
        names.chain(network).collect()
    }

    fn absence(&self, name: &str) -> Absence {
        match name {
            METER | CHARGE => Absence::Harmless,
            TIE_SWITCHES | SAVED_SWITCHES => Absence::Usual,
            SWITCHING | OUTAGES => Absence::Meaningful,
            _ => Absence::Mistaken,
        }
    }

    fn subject(&self, name: &str) -> &'static [&'static str] {
        match name {
            AreaFiles::DEVICES | OUTAGES => &["id"],
            SWITCHING => &["branch"],
            _ => &[],
        }
    }

    fn is_misnamed(&self, name: &str, other: &str) -> bool {
        match name {
            AreaFiles::DEVICES => AreaFiles::may_hold_devices(other),
            TIE_SWITCHES if self.ties.is_empty() => false,
            SAVED_SWITCHES => false,
            _ => inbox::is_alike(name, other),
        }
    }

    fn admit(
        &self,
        name: &str,
        inputs: &Inputs,
        previous: Option<&Inputs>,
    ) -> std::result::Result<(), String> {
        // Its model may be displaced before anything else has looked at it.
        if let Some(previous) = previous.filter(|_| !LIVE.contains(&name)) {
            lock(&self.recalled).whole(previous, None);
        }
        match (name, previous) {
            (FORECAST, Some(previous)) => self.arrivals.admit_forecast(inputs, previous),
            (METER, _) => self.arrivals.admit_meter(inputs, previous),
            (TIE_SWITCHES, _) => self.arrivals.admit_switches(inputs),
            _ => Ok(()),
        }
    }

    fn parse(
        &self,
        files: &Files,
        previous: Option<(&Files, &Inputs)>,
    ) -> std::result::Result<Inputs, String> {
        // One that is refused now may be taken after the clock has been set.
        for name in [FORECAST, METER, CHARGE] {
            files.get(name).map(|file| self.age(name, file));
        }
        self.read(files, previous)
            .map_err(|error| error.to_string())
    }
}

impl Reader {
    pub fn new(area: &str, config: &Config, clock: Clock) -> std::io::Result<Self> {
        let (state, clock) = (RealDisk::open(&config.state)?, Arc::new(clock));
        Ok(Self {
            recalled: Recall::load(&state).into(),
            clock: clock.clone(),
            gauges: Gauges::load(&state),
            ages: Mutex::default(),
            is_starting: true.into(),
            area: area.into(),
            ties: config.ties.clone(),
            arrivals: Arrivals::new(clock, config.trial),
        })
    }

    /// It goes by the steady clock from the first call on.
    pub fn age(&self, name: &str, file: &inbox::File) -> Duration {
        let now = Look {
            wall: SystemTime::now(),
            steady: Instant::now(),
            missed: self.clock.missed(),
        };
        lock(&self.ages).of(name, file.delivered, now)
    }

    fn read(&self, files: &Files, previous: Option<(&Files, &Inputs)>) -> Result<Inputs> {
        let (area, digest) = model(files, previous)?;
        if area.settings.id != self.area {
            let cause = format!(
                "its id is {}, but the certificate is for {}",
                area.settings.id, self.area
            );
            return Err(Error::new(AreaFiles::SETTINGS, "", cause));
        }
        let meter = meter(files)?;
        let ids = LazyCell::new(|| HashSet::<_>::from_iter(area.devices.iter().map(|it| &*it.id)));
        if let Some(file) = files.get(OUTAGES) {
            Table::parse(OUTAGES, &file.bytes, &["id"])?
                .check_titles(&[("id", &|it| ids.contains(it))])?;
        }
        let outages = keyed(files, OUTAGES, &["id"], |row| {
            match ids.contains(row.text("id")) {
                true => Ok((row.text("id").to_owned(), ())),
                false => Err(row.bad_cell("id", "which is not a device of this area")),
            }
        })?;
        drop(ids);
        let switches = |name| {
            keyed(files, name, &["time", "tie", "feeder"], |row| {
                self.switch(name, row)
            })
        };
        // A power cut can blank the area's own receipt, which says nothing that the registry lacks.
        let is_blank = |file: &inbox::File| file.bytes.iter().all(|byte| *byte == 0);
        let mut saved = match files.get(SAVED_SWITCHES).is_some_and(is_blank) {
            true => BTreeMap::new(),
            false => switches(SAVED_SWITCHES)?,
        };
        saved.retain(|tie, _| self.has_tie(tie));
        let new = switches(TIE_SWITCHES)?;
        let same_charges = previous.filter(|(before, inputs)| {
            is_same(files, before, CHARGE) && Arc::ptr_eq(&inputs.area.devices, &area.devices)
        });
        let (charges, gauges) = match same_charges {
            Some((_, inputs)) => (inputs.charges.clone(), inputs.gauges.clone()),
            None => {
                let file = files.get(CHARGE);
                let bytes = file.map(|it| &*it.bytes);
                let charges = Charges::parse(bytes, &area.devices)?;
                let before = previous.map(|it| lock(&it.1.gauges).clone());
                // Only its own time says when a file came while the area was down.
                let waited = file.filter(|_| self.is_starting.load(SeqCst));
                let waited = waited.and_then(|it| it.delivered.elapsed().ok());
                let came = self.clock.stamp(waited.unwrap_or_default());
                let gauges = (before.as_ref().unwrap_or(&self.gauges)).after(bytes, &charges, came);
                (charges.into(), Arc::new(gauges.into()))
            }
        };
        let forecast = match previous.filter(|it| is_same(files, it.0, FORECAST)) {
            Some((_, inputs)) => inputs.forecast,
            None => Digest::of(files.get(FORECAST).map_or(&[], |it| &it.bytes)),
        };
        let inputs = Inputs {
            serial: previous.map_or(0, |it| it.1.serial + 1),
            files: digest,
            forecast,
            meter,
            charges,
            gauges,
            branches: keyed(files, SWITCHING, &["branch", "closed"], |row| {
                self.branch(row)
            })?,
            outages: outages.into_keys().collect(),
            switches: Delivered::after(previous.map(|it| &it.1.switches), saved, new),
            area,
        };
        if !inputs.branches.is_empty() {
            let mut trial = Conditions::new(inputs.area.forecast.start, 1);
            trial.branches = inputs.branches.clone();
            let day = inputs.area.day(&trial);
            day.map_err(|error| Error::new(SWITCHING, "", error))?;
        }
        Ok(inputs)
    }

    fn branch(&self, row: Row) -> Result<(usize, bool)> {
        let branch = row.whole_number("branch")? as usize;
        if let Some(tie) = self.ties.iter().find(|tie| tie.branch == branch) {
            let cause = format!(
                "which is tie {} and is switched through {TIE_SWITCHES}",
                tie.tie
            );
            return Err(row.bad_cell("branch", cause));
        }
        match row.whole_number("closed")? {
            closed @ (0 | 1) => Ok((branch, closed == 1)),
            _ => Err(row.bad_cell("closed", "but must be 1 or 0")),
        }
    }

    fn has_tie(&self, id: &str) -> bool {
        self.ties.iter().any(|tie| tie.tie == id)
    }

    /// The area's own receipt may name a tie that has since been removed.
    fn switch(&self, file: &str, row: Row) -> Result<(String, Switch)> {
        if file != SAVED_SWITCHES && !self.has_tie(row.text("tie")) {
            return Err(row.bad_cell("tie", "which is not in this area's config file"));
        }
        let switch = Switch {
            tie: row.text("tie").into(),
            at: row.time("time")?,
            feeder: row.text("feeder").into(),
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
        None => Area::parse(&model)?,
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
