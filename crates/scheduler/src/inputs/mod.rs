//! The scheduler's input files: its grid, where areas connect, the load forecast and outages.

mod outages;
mod reader;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use grid::matpower::{Case, Part};
use grid::table::Table;
use grid::{Error, Forecast, PERIOD};
use inbox::{Files, Inbox};
use jiff::Timestamp;
use optimiser::{Bus, Outlook, Transmission};

use outages::{Catalogue, Outage};
pub(crate) use reader::InputReader;

pub(crate) const CASE: &str = "transmission.m";
const INTERFACES: &str = "interfaces.csv";
const PROFILES: &str = "profiles.csv";
pub(crate) const OUTAGES: &str = "outages.csv";
const LOAD: &str = "load";

pub struct Inputs {
    pub grid: Arc<Transmission>,
    catalogue: Arc<Catalogue>,
    interfaces: BTreeMap<String, Bus>,
    forecast: Option<Arc<Forecast>>,
    outages: Vec<Outage>,
}

impl Inputs {
    /// Reads a scheduler's folder, or a fleet's, once.
    pub fn read(folder: &Path) -> anyhow::Result<Arc<Self>> {
        let snapshot = Inbox::glance(folder, None, InputReader::default()).snapshot();
        let refusal = snapshot.refused.values().next().cloned();
        refusal
            .map_or(snapshot.value.clone(), Err)
            .map_err(anyhow::Error::msg)
    }

    /// Where an area connects.
    pub fn bus(&self, area: &str) -> Option<Bus> {
        self.interfaces.get(area).copied()
    }

    /// An element is out in every period that its outage touches.
    pub fn outlooks(&self, start: Timestamp, periods: usize) -> grid::Result<Vec<Outlook>> {
        let loads = self.loads(start, periods)?;
        let outlook = |index: usize| {
            let from = start + PERIOD * index as i32;
            let touches =
                |outage: &&Outage| outage.during.start < from + PERIOD && from < outage.during.end;
            let out = |part| {
                let outages = self.outages.iter().filter(touches);
                outages
                    .filter(|outage| outage.part == part)
                    .map(|outage| outage.row - 1)
                    .collect()
            };
            Outlook {
                load: loads.map_or(1.0, |loads| loads[index]),
                loads: Vec::new(),
                outputs: Vec::new(),
                branches_out: out(Part::Branches),
                generators_out: out(Part::Generators),
                dc_lines_out: out(Part::DcLines),
            }
        };
        Ok((0..periods).map(outlook).collect())
    }

    /// Refuses unless its `list` of outages names the same elements in the case of `then`.
    pub(crate) fn check_meant_for(&self, then: &Self, list: &[u8]) -> Result<(), String> {
        let Ok(meant) = outages::parse(list, &then.catalogue) else {
            return Ok(());
        };
        let (then, now) = (
            (&meant[..], &*then.catalogue),
            (&self.outages[..], &*self.catalogue),
        );
        outages::check_kept(then, now, Timestamp::MIN)
            .map_err(|cause| format!("{OUTAGES}: it came before the {CASE} in force: {cause}"))
    }

    fn loads(&self, start: Timestamp, periods: usize) -> grid::Result<Option<&[f64]>> {
        (self.forecast.as_ref()).map_or(Ok(None), |it| it.series(LOAD, start, periods))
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
            let outages = bytes(OUTAGES).map(|bytes| outages::parse(bytes, &catalogue));
            grid::Result::Ok(Self {
                interfaces: interfaces(required(INTERFACES)?, &grid)?,
                forecast: match kept(PROFILES) {
                    Some(kept) => kept.forecast.clone(),
                    None => bytes(PROFILES).map(forecast).transpose()?.map(Arc::new),
                },
                outages: outages.transpose()?.unwrap_or_default(),
                grid,
                catalogue,
            })
        };
        parse().map_err(|error| error.to_string())
    }
}

fn interfaces(bytes: &[u8], grid: &Transmission) -> grid::Result<BTreeMap<String, Bus>> {
    let mut interfaces = BTreeMap::new();
    for row in Table::parse(INTERFACES, bytes, &["area", "bus"])?.rows() {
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

fn forecast(bytes: &[u8]) -> grid::Result<Forecast> {
    let forecast = Forecast::parse(PROFILES, bytes)?;
    match forecast.series(LOAD, forecast.start, forecast.periods)? {
        Some(_) => Ok(forecast),
        None => Err(Error::new(
            PROFILES,
            "",
            format_args!("it has no column {LOAD}"),
        )),
    }
}
