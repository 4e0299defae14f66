//! The physical stores, and how outputs move them. None of this is the area's own arithmetic.

use std::collections::{BTreeMap, HashMap, HashSet};

use grid::{Area, Complex, Device, Forecast, Kind, PERIOD, PERIOD_HOURS, Profile};
use jiff::Timestamp;

/// The states of one area's own stores, or of those behind one tie.
#[derive(Debug)]
pub struct Bank {
    pub time: Timestamp,
    /// By [`Store::key`]. A store that isn't listed is as its file says.
    pub mwh: BTreeMap<String, f64>,
}

/// A battery or a charger, as one area's files describe it.
#[derive(Clone, Debug)]
pub struct Store {
    /// Its id or, behind a tie, its place in order of id, since neighbours may use other names.
    pub key: String,
    pub device: Device,
}

/// The stores behind each of these branches, and then the rest.
pub fn stores_of(
    area: &Area,
    branches: impl Iterator<Item = usize>,
) -> grid::Result<Vec<Vec<Store>>> {
    let mut own: Vec<_> = area
        .devices
        .iter()
        .filter(|it| it.kind.is_store())
        .collect();
    own.sort_by_key(|device| &device.id);
    let store = |key, device: &Device| Store {
        key,
        device: device.clone(),
    };
    let mut groups = Vec::new();
    for branch in branches {
        let behind = HashSet::<_>::from_iter(area.devices_behind(branch)?);
        let section = own
            .extract_if(.., |device| behind.contains(&device.id))
            .enumerate();
        groups.push(
            section
                .map(|(place, device)| store(place.to_string(), device))
                .collect(),
        );
    }
    groups.push(
        own.into_iter()
            .map(|device| store(device.id.clone(), device))
            .collect(),
    );
    Ok(groups)
}

impl Store {
    pub fn within_range(&self, mwh: f64) -> f64 {
        mwh.min(self.device.energy_max).max(self.device.energy_min)
    }

    pub fn range_mwh(&self) -> f64 {
        self.device.energy_max - self.device.energy_min
    }

    /// What giving `p_mw` through the period at `time` adds to a battery's charge, or to how far a
    /// charger is ahead of its plan.
    fn gain(&self, p_mw: f64, forecast: &Forecast, time: Timestamp) -> f64 {
        let device = &self.device;
        let share = |profile: &Profile| match profile {
            Profile::Named(name) => forecast
                .series(name, time, 1)
                .ok()
                .flatten()
                .map_or(1.0, |it| it[0]),
            _ => 1.0,
        };
        PERIOD_HOURS
            * match device.kind {
                Kind::Charger => device.power.re * share(&device.profile) - p_mw,
                _ if p_mw > 0.0 => -p_mw / device.efficiency,
                _ => -p_mw * device.efficiency,
            }
    }
}

impl Bank {
    pub fn new(time: Timestamp) -> Self {
        let mwh = BTreeMap::new();
        Self { time, mwh }
    }

    pub fn state(&self, store: &Store) -> f64 {
        store.within_range(
            self.mwh
                .get(&store.key)
                .copied()
                .unwrap_or(store.device.energy),
        )
    }

    /// Lets the period at `time` pass under these outputs, unless it already has. Returns each
    /// battery that they would take past empty or full, and by how many MWh.
    pub fn follow<'a>(
        &mut self,
        stores: &'a [Store],
        outputs: &HashMap<String, Complex>,
        forecast: &Forecast,
        time: Timestamp,
    ) -> Vec<(&'a Store, f64)> {
        let mut overrun = Vec::new();
        if self.time > time {
            return overrun;
        }
        self.time = time + PERIOD;
        for store in stores {
            let Some(output) = outputs.get(&store.device.id) else {
                continue;
            };
            let wanted = self.state(store) + store.gain(output.re, forecast, time);
            let reached = store.within_range(wanted);
            self.mwh.insert(store.key.clone(), reached);
            if store.device.kind == Kind::Battery && wanted != reached {
                overrun.push((store, (wanted - reached).abs()));
            }
        }
        overrun
    }
}
