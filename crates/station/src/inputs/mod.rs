//! What an area's documents add up to: its model, its forecast and its live readings.
//!
//! The [`Judge`] accepts or refuses each document. The inputs in force depend only on which ones are
//! accepted, and each kind has its own module, which says what stands when several overlap.

mod arrival;
pub mod charge;
pub(crate) mod figures;
mod fitting;
mod forecasts;
mod heavy;
mod judge;
mod lists;
pub mod meter;
mod model;
mod offline;
mod plain;
mod review_list;
mod scales;
mod succession;
pub mod ties;
mod unread;
mod whole;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use agent::MeterRows;
use documents::{Files, Id, Kind, Revision, Rules};
use grid::table::{Cell, Row, Table, Writer};
use grid::{AreaFiles, Result};
use jiff::Timestamp;

pub use arrival::{CLOCK_ERROR, Horizon, NO_CYCLE, Reading};
use charge::Charges;
pub use forecasts::{Issue, KEPT_BEFORE};
pub use judge::{Judge, Review};
pub use lists::with_lists;
pub use model::{Inputs, area_files};
pub use offline::{namesakes, read_area, read_files, read_in_force};
pub use plain::files_in_force;
pub use review_list::{First, Verdict};
pub use ties::Switch;

use super::clock::Sighting;

pub const FORECAST: &str = AreaFiles::PROFILES;
pub const METER: &str = "meter.csv";
pub const CHARGE: &str = "charge.csv";
pub const SWITCHING: &str = "switching.csv";
pub const OUTAGES: &str = "outages.csv";
pub const TIE_SWITCHES: &str = "ties.csv";
/// After one of these is refused, the last good one is still roughly true until it ages.
pub const AGEING: [&str; 3] = [FORECAST, METER, CHARGE];
/// Their rows are set against points, by when they came.
const LISTS: [&str; 2] = [SWITCHING, OUTAGES];
/// Every input but the network, whose name is in the settings.
pub const FIXED_NAMES: [&str; 8] = [
    AreaFiles::SETTINGS,
    AreaFiles::DEVICES,
    FORECAST,
    SWITCHING,
    OUTAGES,
    METER,
    CHARGE,
    TIE_SWITCHES,
];

/// Any other name may be a network's.
pub const RULES: Rules = Rules {
    kind: |file| match file {
        METER | CHARGE => Kind::Reading,
        FORECAST => Kind::Forecast,
        _ => Kind::Whole,
    },
    rests_on: |file, other| {
        let is_network = !FIXED_NAMES.contains(&other);
        match file {
            FORECAST => is_network || other == AreaFiles::DEVICES,
            OUTAGES => is_network || [AreaFiles::SETTINGS, AreaFiles::DEVICES].contains(&other),
            SWITCHING | AreaFiles::DEVICES => is_network || other == AreaFiles::SETTINGS,
            AreaFiles::SETTINGS => is_network,
            _ => false,
        }
    },
};

/// Whether the registry notes its revision. Readings carry their own times, and it has the switches.
pub fn is_noted(file: &str) -> bool {
    ![METER, CHARGE, TIE_SWITCHES].contains(&file)
}

/// The input that a file of another name was probably meant to be.
pub fn meant_input(other: &str) -> Option<&'static str> {
    let is_meant = |name: &&str| documents::is_alike(name, other);
    let meant = FIXED_NAMES.into_iter().find(is_meant);
    meant.filter(|_| !FIXED_NAMES.contains(&other))
}

pub type Current = Arc<InForce>;

/// The inputs at one moment.
#[derive(Clone)]
pub struct InForce {
    /// The model, the forecast and the lists. Until some set has been valid, whatever was offered.
    pub files: Files,
    /// An error until some set of those has been valid.
    pub value: std::result::Result<Arc<Inputs>, String>,
    /// By file, why its last delivery is not in force.
    pub refused: BTreeMap<String, String>,
    /// By file of readings, the spare columns that pass only because the last document had them too.
    pub misread: BTreeMap<String, String>,
    /// The documents of those files.
    pub used: Vec<Used>,
    /// Each forecast of which some row stands, in rising revision.
    pub forecasts: Vec<Issue>,
    /// The revision and the rows of the document with the latest reading.
    pub meter: (Revision, Arc<MeterRows>),
    pub charges: Arc<Charges>,
    /// In rising revision, so each tie's last row stands.
    pub switches: Vec<(Revision, Switch)>,
    /// Of each file that can grow too old. It is as old as the youngest of these.
    pub sightings: BTreeMap<&'static str, Vec<Sighting>>,
    /// Of each of the two lists, every document that is held and not refused, in rising revision.
    pub list_sightings: BTreeMap<&'static str, Vec<(Revision, Sighting)>>,
    /// Whether there may be documents that no active copy has judged.
    pub awaits_verdicts: bool,
    /// Whether some are plain files, which may yet be mended in place.
    pub is_provisional: bool,
}

impl InForce {
    /// Of each file that a summary rests on.
    pub fn highest(&self) -> BTreeMap<String, Revision> {
        let charge = self.charges.documents.last().map(|it| &it.id);
        let ids = self.used.iter().map(|it| &it.id).chain(charge);
        // Forecasts come in rising revision.
        ids.map(|it| (it.name.file.clone(), it.name.revision))
            .collect()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Used {
    pub id: Id,
    /// All that a forecast has rows for, though higher revisions may have replaced some.
    pub periods: Option<Range<Timestamp>>,
}

/// Reads a table in which no two rows may be about the same thing.
fn keyed<K: Ord, V>(
    (name, bytes): (&str, &[u8]),
    columns: &[&str],
    read: impl Fn(Row) -> Result<(K, V)>,
) -> Result<BTreeMap<K, V>> {
    let mut values = BTreeMap::new();
    for row in Table::parse(name, bytes, columns)?.rows() {
        let (key, value) = read(row)?;
        if values.insert(key, value).is_some() {
            return Err(row.error("it repeats an earlier row"));
        }
    }
    Ok(values)
}

pub fn table<'c>(
    header: &[&str],
    rows: impl IntoIterator<Item = impl IntoIterator<Item = Cell<'c>>>,
) -> Vec<u8> {
    let write = || {
        let mut table = Writer::new(Vec::new(), header)?;
        rows.into_iter().try_for_each(|row| table.row(row))?;
        table.finish()
    };
    write().expect("it is in memory")
}
