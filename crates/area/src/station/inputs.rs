//! The files in an area's folder: its model, its forecast and its live readings.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use std::sync::Arc;

use grid::table::{Row, Table};
use grid::{Area, AreaFiles, Conditions, Device, Error, Kind, Result};
use inbox::Files;
use jiff::Timestamp;
use summary::Digest;

use crate::Tie;

pub const FORECAST: &str = AreaFiles::PROFILES;
pub const METER: &str = "meter.csv";
pub const CHARGE: &str = "charge.csv";
pub const SWITCHING: &str = "switching.csv";
pub const OUTAGES: &str = "outages.csv";
pub const TIE_SWITCHES: &str = "ties.csv";

/// By device id: when it was read, and its state in the sense of [`Conditions::stores`].
pub type Charges = BTreeMap<String, (Timestamp, f64)>;

pub struct Inputs {
    pub area: Arc<Area>,
    /// The [`AreaFiles::digest`] of the files that `area` was read from.
    pub files: Digest,
    pub meter: Option<(Timestamp, [f64; 2])>,
    pub charges: Charges,
    pub branches: BTreeMap<usize, bool>,
    pub outages: BTreeSet<String>,
    /// Ties to switch in the registry, each with when it switched and its new feeder.
    pub switches: BTreeMap<String, (Timestamp, String)>,
}

pub struct Reader {
    /// The area that this process's certificate names.
    pub area: String,
    pub ties: Vec<Tie>,
}

impl inbox::Reader for Reader {
    type Value = Inputs;

    fn names(&self, folder: &Path) -> Vec<String> {
        let settings = grid::read_file(&folder.join(AreaFiles::SETTINGS));
        let network = settings.and_then(|settings| AreaFiles::network_file(&settings));
        let model = [AreaFiles::SETTINGS, AreaFiles::DEVICES, FORECAST];
        let live = [METER, CHARGE, SWITCHING, OUTAGES, TIE_SWITCHES];
        let names = model.into_iter().chain(live).map(String::from);
        names.chain(network).collect()
    }

    fn parse(
        &self,
        files: &Files,
        previous: Option<(&Files, &Inputs)>,
    ) -> std::result::Result<Inputs, String> {
        self.read(files, previous)
            .map_err(|error| error.to_string())
    }
}

impl Reader {
    fn read(&self, files: &Files, previous: Option<(&Files, &Inputs)>) -> Result<Inputs> {
        let model = area_files(files)?;
        let area = match previous {
            Some((before, inputs)) => reread(&model, &area_files(before)?, &inputs.area)?,
            None => Arc::new(Area::parse(&model)?),
        };
        if area.settings.id != self.area {
            let cause = format!(
                "its id is {}, but the certificate is for {}",
                area.settings.id, self.area
            );
            return Err(Error::new(AreaFiles::SETTINGS, "", cause));
        }
        let devices: HashMap<_, _> = area.devices.iter().map(|d| (d.id.as_str(), d)).collect();
        let device = |row: Row| {
            let found = devices.get(row.text("id")).copied();
            found.ok_or_else(|| row.bad_cell("id", "which is not a device of this area"))
        };
        let meter = keyed(files, METER, &["time", "p_mw", "q_mvar"], |row| {
            Ok((
                row.time("time")?,
                [row.number("p_mw")?, row.number("q_mvar")?],
            ))
        })?;
        let outages = keyed(files, OUTAGES, &["id"], |row| {
            Ok((device(row)?.id.clone(), ()))
        })?;
        let inputs = Inputs {
            files: Digest(model.digest()),
            meter: meter.into_iter().next_back(),
            charges: keyed(files, CHARGE, &["time", "id", "mwh"], |row| {
                charge(row, device(row)?)
            })?,
            branches: keyed(files, SWITCHING, &["branch", "closed"], |row| {
                self.branch(row)
            })?,
            outages: outages.into_keys().collect(),
            switches: keyed(files, TIE_SWITCHES, &["time", "tie", "feeder"], |row| {
                self.switch(row)
            })?,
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

    fn switch(&self, row: Row) -> Result<(String, (Timestamp, String))> {
        if !self.ties.iter().any(|tie| tie.tie == row.text("tie")) {
            return Err(row.bad_cell("tie", "which is not in this area's config file"));
        }
        let switch = (row.time("time")?, row.text("feeder").into());
        Ok((row.text("tie").into(), switch))
    }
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

/// Parses only what has changed.
fn reread(now: &AreaFiles, before: &AreaFiles, area: &Arc<Area>) -> Result<Arc<Area>> {
    let same_model = (&now.settings, &now.network, &now.devices)
        == (&before.settings, &before.network, &before.devices);
    match (same_model, now.profiles == before.profiles) {
        (true, true) => Ok(area.clone()),
        (true, false) => area.with_profiles(&now.profiles).map(Arc::new),
        (false, _) => Area::parse(now).map(Arc::new),
    }
}

fn charge(row: Row, device: &Device) -> Result<(String, (Timestamp, f64))> {
    let (mwh, least, most) = (row.number("mwh")?, device.energy_min, device.energy_max);
    if !matches!(device.kind, Kind::Battery | Kind::Charger) {
        return Err(row.bad_cell("id", "which is not a battery or a charger"));
    }
    if !(least..=most).contains(&mwh) {
        return Err(row.bad_cell(
            "mwh",
            format!("which is outside its range of {least} to {most}"),
        ));
    }
    Ok((device.id.clone(), (row.time("time")?, mwh)))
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
