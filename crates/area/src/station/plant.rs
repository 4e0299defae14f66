//! A drill's stand-in for physical stores and meters.
//!
//! It lives outside every area's state, since wiping a disk doesn't empty a battery. A tie
//! section's stores have a file of their own, which whichever neighbour feeds it keeps up.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use disk::{Format, RealDisk};
use grid::Area;
use inbox::Files;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::followed::Energies;
use super::inputs::Charges;
use crate::Tie;

const FORMAT: Format = Format {
    name: "simulated plant",
    version: 2,
};

/// One area's or one section's readings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    time: Timestamp,
    /// In order of device id, since two neighbours may name a section's devices differently.
    stores: Vec<Option<f64>>,
    metered: Option<Metered>,
}

/// An exchange, and who fed each tie's section while it flowed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Metered {
    pub exchange: [f64; 2],
    pub feeders: BTreeMap<String, String>,
}

#[derive(Clone)]
pub struct Plant {
    pub folder: PathBuf,
    pub area: String,
    pub ties: Vec<Tie>,
}

/// In the order of [`Plant::files`].
pub type Readings = Vec<Option<Reading>>;

impl inbox::Reader for Plant {
    type Value = Readings;

    /// Only a neighbour's writes are found this way, and each study looks for them first.
    const POLL: Duration = Duration::from_millis(500);

    fn names(&self, _: &Path) -> Vec<String> {
        self.files().collect()
    }

    fn parse(&self, files: &Files, _: Option<(&Files, &Readings)>) -> Result<Readings, String> {
        let read = |name: String| Some(FORMAT.decode(&name, &files.get(&name)?.bytes));
        let readings = self.files().map(|name| read(name).transpose());
        readings
            .collect::<io::Result<_>>()
            .map_err(|error| error.to_string())
    }
}

/// IDs are hashed because they may hold any character.
fn file_name(kind: &str, id: &str) -> String {
    format!("{kind}-{:.16}", Digest::of(id.as_bytes()))
}

/// What [`crate::Status::files`] is in a drill. It also covers the area's tie sections, whose
/// readings a neighbour may write at any time. `read` gives a file of the plant's folder.
pub fn with_sections(
    area_files: Digest,
    ties: &[Tie],
    read: impl Fn(&str) -> Option<Vec<u8>>,
) -> Digest {
    let sections = ties
        .iter()
        .filter_map(|tie| read(&file_name("tie", &tie.tie)));
    sections.fold(area_files, |digest, bytes| {
        Digest::of(&[&digest.0[..], &bytes].concat())
    })
}

impl Plant {
    /// Each tie's file, then the area's own.
    fn files(&self) -> impl Iterator<Item = String> {
        let ties = self.ties.iter().map(|tie| file_name("tie", &tie.tie));
        ties.chain([file_name("area", &self.area)])
    }

    /// The stores that each file covers.
    fn stores(&self, area: &Area) -> grid::Result<Vec<Vec<String>>> {
        let stores = area.devices.iter().filter(|device| device.kind.is_store());
        let mut own: Vec<_> = stores.map(|device| device.id.clone()).collect();
        own.sort();
        let mut groups = Vec::new();
        for tie in &self.ties {
            let behind = HashSet::<_>::from_iter(area.devices_behind(tie.branch)?);
            groups.push(own.extract_if(.., |id| behind.contains(id)).collect());
        }
        groups.push(own);
        Ok(groups)
    }

    pub fn charges(&self, area: &Area, readings: &Readings) -> grid::Result<Charges> {
        let mut charges = Charges::new();
        for (ids, reading) in self.stores(area)?.into_iter().zip(readings) {
            let Some(reading) = reading else { continue };
            let states = ids.into_iter().zip(&reading.stores);
            charges.extend(states.filter_map(|(id, mwh)| Some((id, (reading.time, (*mwh)?)))));
        }
        Ok(charges)
    }

    /// When the area's own readings were taken.
    pub fn time(readings: &Readings) -> Option<Timestamp> {
        Some(readings.last()?.as_ref()?.time)
    }

    pub fn meter(readings: &Readings) -> Option<(Timestamp, Metered)> {
        let own = readings.last()?.as_ref()?;
        Some((own.time, own.metered.clone()?))
    }

    /// Lets a period pass. `stores` has the states at `time` of those that this area fed.
    pub fn advance(
        &self,
        area: &Area,
        readings: &Readings,
        time: Timestamp,
        stores: &Energies,
        metered: Option<Metered>,
    ) -> anyhow::Result<()> {
        let disk = RealDisk::open(&self.folder)?;
        let groups = self.files().zip(self.stores(area)?).zip(readings);
        for (index, ((file, ids), before)) in groups.enumerate() {
            let is_own = index == self.ties.len();
            let fed = is_own || ids.iter().any(|id| stores.contains_key(id));
            if !fed || before.as_ref().is_some_and(|before| before.time >= time) {
                continue;
            }
            let earlier = |index: usize| *before.as_ref()?.stores.get(index)?;
            let state = |(index, id)| stores.get::<String>(id).copied().or(earlier(index));
            let reading = Reading {
                time,
                stores: ids.iter().enumerate().map(state).collect(),
                metered: metered.clone(),
            };
            FORMAT.save(&disk, &file, &reading)?;
        }
        Ok(())
    }
}
