//! An area's folder, read and validated, and the conditions of a cycle.

mod cycle;
mod devices;
mod doubts;
mod elements;
mod interface;
mod lists;
mod settings;
mod shares;
mod spare;
mod supply;
mod survey;
mod waivers;
mod wiring;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::circuit::Circuit;
use crate::error::{Problems, quoted};
use crate::{
    Device, Error, Forecast, Kind, Meaning, PERIOD_HOURS, Problem, Profile, Result, limits,
    matpower, pandapower, read_file,
};
pub use devices::COLUMNS as DEVICE_COLUMNS;
pub(crate) use devices::{CONTROL_COLUMNS, RARE_COLUMNS as RARE_DEVICE_COLUMNS, SHARE_COLUMNS};
pub use doubts::Doubt;
pub use settings::{ForecastError, Settings};
use shares::Uses;
pub use survey::Survey;

const SETTINGS: &str = "area.toml";
const DEVICES: &str = "devices.csv";
const PROFILES: &str = "profiles.csv";

/// The bytes of an area's folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AreaFiles {
    /// `area.toml`.
    pub settings: Vec<u8>,
    /// The network file that the settings name.
    pub network: Vec<u8>,
    /// `devices.csv`, which an area may do without.
    pub devices: Option<Vec<u8>>,
    /// `profiles.csv`.
    pub profiles: Vec<u8>,
}

impl AreaFiles {
    pub const SETTINGS: &str = SETTINGS;
    pub const DEVICES: &str = DEVICES;
    pub const PROFILES: &str = PROFILES;

    /// Whether a file of that name may have been meant as `devices.csv`.
    pub fn may_hold_devices(name: &str) -> bool {
        name.to_lowercase().starts_with("device")
    }

    /// The name that the settings give to the network file.
    pub fn network_file(settings: &[u8]) -> Result<String> {
        settings::network_file(settings)
    }

    pub fn read(folder: &Path) -> Result<Self> {
        let settings = read_file(&folder.join(SETTINGS))?;
        let network = read_file(&folder.join(settings::network_file(&settings)?))?;
        let devices = read_devices(folder)?;
        Ok(Self {
            settings,
            network,
            devices,
            profiles: read_file(&folder.join(PROFILES))?,
        })
    }

    /// Saves the files as an area's folder.
    pub fn write(&self, folder: &Path) -> std::io::Result<()> {
        let network = settings::network_file(&self.settings).map_err(std::io::Error::other)?;
        let network = folder.join(network);
        std::fs::create_dir_all(network.parent().unwrap_or(folder))?;
        std::fs::write(network, &self.network)?;
        if let Some(devices) = &self.devices {
            std::fs::write(folder.join(DEVICES), devices)?;
        }
        std::fs::write(folder.join(PROFILES), &self.profiles)?;
        std::fs::write(folder.join(SETTINGS), &self.settings)
    }

    pub fn digest(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        let devices = self.devices.as_deref().unwrap_or_default();
        for file in [&self.settings[..], &self.network, devices, &self.profiles] {
            hasher
                .update(&(file.len() as u64).to_le_bytes())
                .update(file);
        }
        hasher.finalize().into()
    }
}

/// A validated area, independent of time and switching.
#[derive(Clone, Debug)]
pub struct Area {
    pub settings: Settings,
    /// The network file's own devices, then those of `devices.csv`.
    pub devices: Arc<[Device]>,
    pub forecast: Forecast,
    /// What was accepted, but may not be what the operator meant.
    pub warnings: Vec<Problem>,
    /// Why its files are refused today, if [`Self::parse_in_force`] has waived that.
    pub misread: Option<Error>,
    /// How many of the devices are the network file's.
    own_devices: usize,
    circuit: Arc<Circuit>,
    uses: Arc<Uses>,
    wirings: wiring::Wirings,
}

/// What is true of an area in one cycle, beyond its files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    pub start: Timestamp,
    pub periods: usize,
    /// Branches that are closed (true) or open whatever the file says, by row number from 1.
    pub branches: BTreeMap<usize, bool>,
    /// Ids of devices that are out of service.
    pub out_of_service: BTreeSet<String>,
    /// By device id, in MWh: what a battery holds at `start`, or how far a charger is ahead of its
    /// plan. A store that isn't listed starts as its file says. Other ids are ignored, since the
    /// stores of a tie come and go.
    pub stores: BTreeMap<String, f64>,
    /// By device id, in MWh: how much less and how much more a store may really hold. Its limits
    /// leave that much room. The stored form is older than this, so whoever stores it must add it.
    #[serde(skip)]
    pub spreads: BTreeMap<String, [f64; 2]>,
    /// By device id, in MWh, as [`Store::held`](crate::Store::held). A stored day has it.
    #[serde(skip)]
    pub held: BTreeMap<String, f64>,
}

impl Conditions {
    /// The state of a charger that may be anywhere within its leeway, and so must keep to its plan.
    pub const UNKNOWN: f64 = f64::MAX;

    /// Everything as the files say.
    pub fn new(start: Timestamp, periods: usize) -> Self {
        Self {
            start,
            periods,
            branches: BTreeMap::new(),
            out_of_service: BTreeSet::new(),
            stores: BTreeMap::new(),
            spreads: BTreeMap::new(),
            held: BTreeMap::new(),
        }
    }
}

impl Area {
    /// Reads and validates a folder.
    pub fn read(folder: &Path) -> Result<Self> {
        Self::parse(&AreaFiles::read(folder)?)
    }

    /// Validates the files, and reports every problem at once.
    pub fn parse(files: &AreaFiles) -> Result<Self> {
        Self::parse_as(files, Meaning::default())
    }

    pub(crate) fn parse_as(files: &AreaFiles, meaning: Meaning) -> Result<Self> {
        let network_file = settings::network_file(&files.settings)?;
        let mut problems = Problems::default();
        let settings = problems.keep(Settings::parse(&files.settings));
        let mut circuit = problems.keep(read_circuit(&network_file, &files.network, meaning));
        if let (Some(settings), Some(circuit), true) = (&settings, &mut circuit, meaning.controls) {
            problems.keep(circuit.apply_controllers(&settings.locked));
            circuit.narrow_voltages(settings.voltage_margin);
        }
        let forecast = problems.keep(Forecast::parse_as(meaning, PROFILES, &files.profiles));
        let mut devices = circuit
            .as_mut()
            .map(|it| std::mem::take(&mut it.devices))
            .unwrap_or_default();
        let own_devices = devices.len();
        let mut warnings = Vec::from_iter(circuit.iter().flat_map(|it| it.warnings.clone()));
        if let Some(bytes) = &files.devices {
            devices::read(
                bytes,
                (meaning, circuit.as_ref()),
                &mut devices,
                &mut problems,
                &mut warnings,
            );
        }
        if devices.len() > limits::DEVICES {
            problems.add(limits::exceeded(DEVICES, limits::DEVICES, "devices"));
        }
        let uses = Uses::new(&devices);
        if let Some(forecast) = &forecast {
            problems.keep(uses.check(forecast, meaning));
        }
        let (Some(settings), Some(circuit), Some(forecast)) = (settings, circuit, forecast) else {
            return Err(problems.into_error());
        };
        problems.or(Self {
            settings,
            devices: devices.into(),
            forecast,
            warnings,
            misread: None,
            own_devices,
            circuit: Arc::new(circuit),
            uses: Arc::new(uses),
            wirings: Arc::default(),
        })
    }

    /// The same area with another `profiles.csv`, which saves parsing its network again.
    pub fn with_profiles(&self, profiles: &[u8]) -> Result<Self> {
        let forecast = Forecast::parse(PROFILES, profiles)?;
        self.uses.check(&forecast, self.circuit.meaning)?;
        Ok(Self {
            forecast,
            ..self.clone()
        })
    }

    /// Takes the values of a `newer` area's forecast. A column that this lacks follows its devices to their new one.
    pub fn take_forecast_of(&mut self, newer: &Self) {
        fn column(device: &Device) -> Option<&str> {
            match &device.profile {
                Profile::Constant => None,
                Profile::Load => Some("load"),
                Profile::Named(name) => Some(name),
            }
        }
        let by_id = BTreeMap::from_iter(newer.devices.iter().map(|it| (&it.id, it)));
        let names = (self.devices.iter())
            .filter_map(|it| Some((Forecast::key(column(it)?), column(by_id.get(&it.id)?)?)));
        self.forecast = self.forecast.updated_by(&newer.forecast, &names.collect());
    }

    /// The same area with other figures for its [`Self::devices`].
    pub fn with_devices(&self, devices: Vec<Device>) -> Self {
        Self {
            uses: Arc::new(Uses::new(&devices)),
            devices: devices.into(),
            wirings: Arc::default(),
            ..self.clone()
        }
    }

    /// The chargers whose limit keeps them from their plan in the period at `start`, each with how
    /// many MWh further ahead that leaves it. So all are negative.
    pub fn clipped_chargers(&self, start: Timestamp) -> Result<BTreeMap<String, f64>> {
        let row = self.forecast.rows(start, 1)?.start;
        let share = |profile| {
            (self.forecast.profile(profile))
                .map(|it| it.map_or(1.0, |it| it.values[row].clamp(0.0, 1.0)))
        };
        let mut clipped = BTreeMap::new();
        for charger in self.devices.iter().filter(|it| it.kind == Kind::Charger) {
            let planned = charger.power.re * share(&charger.profile)?;
            let least = charger.p_min * share(&charger.limit_profile)?;
            if planned < least {
                clipped.insert(charger.id.clone(), PERIOD_HOURS * (planned - least));
            }
        }
        Ok(clipped)
    }

    /// The ids of the devices that only the branch in `row` can join to the interface: a tie's section.
    pub fn devices_behind(&self, row: usize) -> Result<Vec<String>> {
        self.devices_behind_with(row, &BTreeMap::new())
    }

    /// The same, with other branches closed or opened as in [`crate::Conditions::branches`].
    pub fn devices_behind_with(
        &self,
        row: usize,
        branches: &BTreeMap<usize, bool>,
    ) -> Result<Vec<String>> {
        let nodes = self.nodes_behind(row, branches)?;
        let behind = self.devices.iter().filter(|it| nodes.contains(&it.node));
        Ok(behind.map(|device| device.id.clone()).collect())
    }

    /// The same for buses, by numbers that are only good for comparing such sets.
    pub fn nodes_behind(
        &self,
        row: usize,
        branches: &BTreeMap<usize, bool>,
    ) -> Result<BTreeSet<usize>> {
        let on = |closed| {
            let mut branches = branches.clone();
            branches.insert(row, closed);
            self.circuit.reached(&branches)
        };
        let (with, without) = (on(true)?, on(false)?);
        Ok((0..with.len())
            .filter(|&it| with[it] && !without[it])
            .collect())
    }
}

/// An area may have no `devices.csv`, so a misnamed one would silently take its loads away.
fn read_devices(folder: &Path) -> Result<Option<Vec<u8>>> {
    let path = folder.join(DEVICES);
    if path.symlink_metadata().is_ok() {
        return read_file(&path).map(Some);
    }
    let entries = std::fs::read_dir(folder)
        .map_err(|error| Error::new(&folder.display().to_string(), "", error))?;
    let mut names = entries
        .flatten()
        .map(|entry| entry.file_name().to_string_lossy().into_owned());
    match names.find(|name| AreaFiles::may_hold_devices(name)) {
        Some(name) => Err(Error::new(
            DEVICES,
            "",
            format!(
                "it is missing, but there is {}: rename or remove that",
                quoted(&name)
            ),
        )),
        None => Ok(None),
    }
}

fn read_circuit(file: &str, bytes: &[u8], meaning: Meaning) -> Result<Circuit> {
    if file.to_lowercase().ends_with(".json") {
        pandapower::read(file, bytes, meaning)
    } else {
        matpower::Case::parse_as(meaning, file, bytes)?.circuit(file, meaning)
    }
}
