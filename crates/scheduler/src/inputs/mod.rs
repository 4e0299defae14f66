//! The scheduler's input files: its grid, where areas connect, forecasts, generators, outages, contingencies and orders.

mod contingencies;
mod day;
mod dropped;
mod fitting;
mod folder;
mod lower;
mod market;
mod misread;
mod orders;
mod origins;
mod outages;
mod profiles;
mod reader;
mod rows;
mod scales;
mod shares;
#[cfg(test)]
pub(crate) mod tests;
mod units;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use documents::{Files, Reader};
use grid::matpower::{Case, Part};
use grid::table::Table;
use grid::{Error, Forecast};
use jiff::Timestamp;
use optimiser::{Bus, Transmission};

use crate::deliveries::undated;
use contingencies::Contingencies;
pub(crate) use fitting::{Past, layout_of};
pub(crate) use lower::{Found, Lower};
pub(crate) use origins::Origin;
use outages::Outage;
pub(crate) use reader::{Doubts, InputReader, MOST_NEW_BYTES};
use rows::Catalogue;
use units::{Reading, Unit};

pub(crate) const CASE: &str = "transmission.m";
const INTERFACES: &str = "interfaces.csv";
const INTERFACE_COLUMNS: [&str; 2] = ["area", "bus"];
pub(crate) const PROFILES: &str = "profiles.csv";
pub(crate) const OUTAGES: &str = "outages.csv";
const LOADS: &str = "loads.csv";
const UNITS: &str = "units.csv";
const METER: &str = "meter.csv";
const CONTINGENCIES: &str = "contingencies.csv";
const ORDERS: &str = "orders.csv";
/// Every input file. All but the first two are optional.
pub const FILES: [&str; 9] = [
    CASE,
    INTERFACES,
    PROFILES,
    OUTAGES,
    LOADS,
    UNITS,
    METER,
    CONTINGENCIES,
    ORDERS,
];
/// The lists that name the case's buses and elements.
pub(crate) const LISTS: [&str; 6] = [INTERFACES, LOADS, OUTAGES, UNITS, METER, CONTINGENCIES];

#[derive(Clone)]
pub struct Inputs {
    pub grid: Arc<Transmission>,
    catalogue: Arc<Catalogue>,
    interfaces: BTreeMap<String, Bus>,
    forecast: Option<Arc<Forecast>>,
    outages: Vec<Outage>,
    /// Each bus's own profile, by its row.
    loads: Vec<Option<String>>,
    units: Vec<Unit>,
    meter: Vec<Reading>,
    /// By list, why a new one like it is refused.
    misread: misread::Misread,
    /// Why no unit has its plan. Only a file that 0.5.0 took, which read no plans, can be in force so.
    unread_plans: Option<String>,
    contingencies: Contingencies,
    orders: Arc<orders::Orders>,
    searches: Arc<dropped::Searches>,
}

impl Inputs {
    /// Reads a scheduler's folder, or a fleet's, once.
    pub fn read(folder: &Path) -> anyhow::Result<Arc<Self>> {
        let inputs = Self::parse(&folder::read(folder)?, None).map_err(anyhow::Error::msg)?;
        let reader = InputReader::default();
        (FILES
            .iter()
            .try_for_each(|it| reader.admit(it, &inputs, None)))
        .map_err(anyhow::Error::msg)?;
        Ok(inputs.into())
    }

    /// Reads a folder, and an edited copy whose case must not have moved the lists' rows.
    pub(crate) fn read_edited(
        first: &Path,
        edited: &Path,
        start: Timestamp,
    ) -> anyhow::Result<(Arc<Self>, Arc<Self>)> {
        let read = |folder: &Path| Self::read(folder).with_context(|| folder.display().to_string());
        let (first, edited) = (read(first)?, read(edited)?);
        edited
            .check_lists(&first, start, |_| Past::default())
            .map_err(anyhow::Error::msg)?;
        Ok((first, edited))
    }

    /// Reads a version that was fetched from the registry.
    pub fn of(files: BTreeMap<String, Bytes>) -> anyhow::Result<Self> {
        let files = files
            .into_iter()
            .map(|(name, bytes)| (name, undated(&bytes[..].into())));
        Self::parse(&files.collect(), None).map_err(anyhow::Error::msg)
    }

    /// Where an area connects.
    pub fn bus(&self, area: &str) -> Option<Bus> {
        self.interfaces.get(area).copied()
    }

    /// Whether the generator in this row is the one in that row of other inputs. Rows count from 0.
    pub(crate) fn has_generator_of(&self, row: usize, other: &Self, other_row: usize) -> bool {
        let [own, others] = [self, other].map(|it| it.catalogue.of(Part::Generators));
        own.check(&(row + 1).into(), &others.identity(other_row + 1))
            .is_ok()
    }

    /// It reads no large file again that the `previous` set had.
    pub(crate) fn parse(files: &Files, previous: Option<(&Files, &Self)>) -> Result<Self, String> {
        let bytes = |name: &str| files.get(name).map(|file| &file.bytes[..]);
        let required =
            |name: &str| bytes(name).ok_or_else(|| Error::new(name, "", "it is missing"));
        let kept = |name| Some(previous.filter(|it| it.0.get(name) == files.get(name))?.1);
        let parse = || {
            let (grid, catalogue) = match kept(CASE) {
                Some(kept) => (kept.grid.clone(), kept.catalogue.clone()),
                None => {
                    let grid = Transmission::new(CASE, Case::parse(CASE, required(CASE)?)?)?;
                    let catalogue = Catalogue::new(grid.case());
                    (Arc::new(grid), Arc::new(catalogue))
                }
            };
            let forecast = match kept(PROFILES) {
                Some(kept) => kept.forecast.clone(),
                None => bytes(PROFILES)
                    .map(profiles::forecast)
                    .transpose()?
                    .map(Arc::new),
            };
            required(INTERFACES)?;
            let mut inputs = Self::on(grid, catalogue, forecast, |name| {
                bytes(name).filter(|_| name != ORDERS || kept(ORDERS).is_none())
            })?;
            if let Some(kept) = kept(ORDERS) {
                inputs.orders = kept.orders.clone();
                inputs.misread.keep(ORDERS, &kept.misread);
            }
            if let Some((_, previous)) = previous {
                inputs.searches = previous.searches.clone();
            }
            grid::Result::Ok(inputs)
        };
        parse().map_err(|error| error.to_string())
    }

    /// Reads the files that refer to these.
    fn on<'f>(
        grid: Arc<Transmission>,
        catalogue: Arc<Catalogue>,
        forecast: Option<Arc<Forecast>>,
        bytes: impl Fn(&str) -> Option<&'f [u8]>,
    ) -> grid::Result<Self> {
        fn any<T: Default>(
            bytes: Option<&[u8]>,
            parse: impl Fn(&[u8]) -> grid::Result<T>,
        ) -> grid::Result<T> {
            bytes.map_or_else(|| Ok(T::default()), parse)
        }
        let (case, profiles) = (grid.case(), forecast.as_deref());
        let mut inputs = Self {
            unread_plans: None,
            searches: Arc::default(),
            interfaces: any(bytes(INTERFACES), |it| interfaces(it, &grid))?,
            outages: any(bytes(OUTAGES), |it| outages::parse(it, &catalogue))?,
            loads: any(bytes(LOADS), |it| profiles::loads(it, case, profiles))?,
            units: any(bytes(UNITS), |it| {
                units::parse(it, case, &catalogue, profiles)
            })?,
            meter: any(bytes(METER), |it| units::meter(it, case, &catalogue))?,
            misread: misread::Misread::find(&bytes, case, &catalogue),
            contingencies: any(bytes(CONTINGENCIES), |it| {
                Contingencies::parse(it, case, &catalogue)
            })?,
            orders: any(bytes(ORDERS), orders::parse)?.into(),
            grid: grid.clone(),
            catalogue,
            forecast: forecast.clone(),
        };
        let plans = bytes(UNITS).map(|it| units::add_plans(&mut inputs.units, it, case, profiles));
        if let Some(Err(error)) = plans {
            inputs.misread.others.insert(UNITS, error.to_string());
            inputs.unread_plans = Some(error.to_string());
        }
        Ok(inputs)
    }
}

fn interfaces(bytes: &[u8], grid: &Transmission) -> grid::Result<BTreeMap<String, Bus>> {
    let mut interfaces = BTreeMap::new();
    for row in Table::parse(INTERFACES, bytes, &INTERFACE_COLUMNS)?.rows() {
        let bus = grid.bus(row.whole_number("bus")?);
        let bus = bus.ok_or_else(|| {
            row.bad_cell("bus", format_args!("which is not a live bus of {CASE}"))
        })?;
        if interfaces
            .insert(row.text("area").to_owned(), bus)
            .is_some()
        {
            return Err(row.bad_cell("area", "which is listed twice"));
        }
    }
    Ok(interfaces)
}
