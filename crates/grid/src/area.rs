//! An area's folder, read and validated, and the conditions of a cycle.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{Day, Device, Error, Forecast, Problem, Result};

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
    pub fn read(_folder: &Path) -> Result<Self> {
        Err(Error::new("area.toml", "", "not built yet"))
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

/// How far each forecast may be off, as a share of its value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ForecastError {
    pub load: f64,
    /// Of solar and wind plants.
    pub solar: f64,
}

/// A validated area, independent of time and switching.
#[derive(Clone, Debug)]
pub struct Area {
    pub id: String,
    pub operator: String,
    /// The interface's voltage band, if the area states one.
    pub band: Option<[f64; 2]>,
    /// The transmission voltages at which the tap changer keeps the band.
    pub supply_voltage: Option<[f64; 2]>,
    pub price_per_mwh: f64,
    pub forecast_error: Option<ForecastError>,
    /// The share of its capacity that a battery always keeps.
    pub battery_reserve: f64,
    /// The share of its capacity that a battery holds after the last period.
    pub battery_end_charge: f64,
    /// The network file's own devices, then those of `devices.csv`.
    pub devices: Vec<Device>,
    pub forecast: Forecast,
    /// What was accepted, but may not be what the operator meant.
    pub warnings: Vec<Problem>,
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
}

impl Conditions {
    /// Everything as the files say.
    pub fn new(start: Timestamp, periods: usize) -> Self {
        Self {
            start,
            periods,
            branches: BTreeMap::new(),
            out_of_service: BTreeSet::new(),
            stores: BTreeMap::new(),
        }
    }
}

impl Area {
    /// Reads and validates a folder.
    pub fn read(folder: &Path) -> Result<Self> {
        Self::parse(&AreaFiles::read(folder)?)
    }

    /// Validates the files, and reports every problem at once.
    pub fn parse(_files: &AreaFiles) -> Result<Self> {
        Err(Error::new("area.toml", "", "not built yet"))
    }

    /// The same area with another `profiles.csv`, which saves parsing its network again.
    pub fn with_profiles(&self, _profiles: &[u8]) -> Result<Self> {
        Err(Error::new("area.toml", "", "not built yet"))
    }

    pub fn day(&self, _conditions: &Conditions) -> Result<Day> {
        Err(Error::new("area.toml", "", "not built yet"))
    }

    /// The ids of the devices that only the branch in `row` can join to the interface: a tie's section.
    pub fn devices_behind(&self, _row: usize) -> Result<Vec<String>> {
        Err(Error::new("area.toml", "", "not built yet"))
    }
}
