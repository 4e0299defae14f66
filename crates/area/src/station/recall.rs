//! Keeps the rows that a forecast drops as it rolls on, since their periods may not have ended.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;

use disk::{Disk, Format};
use grid::{Area, Device, Forecast, Kind, PERIOD, Profile};
use inbox::Snapshot;
use jiff::Timestamp;

use super::inputs::{FORECAST, Inputs};

const FILE: &str = "recent-rows";
const FORMAT: Format = Format {
    name: "recent rows of the forecast",
    version: 1,
};
/// The periods that are kept before a cycle's first, and from it on.
const KEPT: [i32; 2] = [12, 24];

pub type Excerpt = (Timestamp, BTreeMap<String, Vec<f64>>);

#[derive(Default)]
pub struct Recall {
    pub rows: Option<Arc<Excerpt>>,
    /// Whether they have changed since this was cleared.
    pub has_changed: bool,
    /// The [`Inputs::serial`] of the newest model that it was given.
    serial: u64,
    /// A model from an old copy of the state, whose rows are not worth keeping.
    outdated: Option<Arc<Area>>,
    /// The last model that it was given, and that with the rows put back.
    models: Option<[Arc<Area>; 2]>,
    /// The period that `rows` were taken round.
    around: Option<Timestamp>,
}

impl Recall {
    pub fn load(disk: &dyn Disk) -> Self {
        let rows = FORMAT.load(disk, FILE).unwrap_or_else(|error| {
            tracing::warn!(%error, "the forecast's recent rows are unusable");
            None
        });
        Self {
            rows: rows.map(Arc::new),
            ..Self::default()
        }
    }

    /// For a state that was put back. Its forecast is still in force if the folder's is refused.
    pub fn afresh(snapshot: &Snapshot<Inputs>) -> Self {
        let inputs =
            (snapshot.value.as_ref().ok()).filter(|_| snapshot.refused.contains_key(FORECAST));
        Self {
            outdated: inputs.map(|it| it.area.clone()),
            ..Self::default()
        }
    }

    pub fn save(rows: &Excerpt, disk: &dyn Disk) -> io::Result<()> {
        // Older rows must not be believed at a restart.
        (FORMAT.save(disk, FILE, rows)).inspect_err(|_| drop(disk.remove(FILE)))
    }

    /// The model, with each row that its forecast has dropped as it last stood. From then on, the
    /// rows round the newest cycle's `start` are kept, or round the last that was known.
    pub fn whole(&mut self, inputs: &Inputs, start: Option<Timestamp>) -> Arc<Area> {
        let area = &inputs.area;
        let is_outdated = (self.outdated.as_ref()).is_some_and(|it| Arc::ptr_eq(it, area));
        if is_outdated || inputs.serial < self.serial {
            return self.lengthened(area);
        }
        self.serial = inputs.serial;
        let known = self.rows.as_ref().map(|rows| rows.0 + PERIOD * KEPT[0]);
        if (self.models.as_ref()).is_none_or(|it| !Arc::ptr_eq(&it[0], area)) {
            if (self.models.as_ref()).is_some_and(|it| restates_a_load(area, &it[0])) {
                self.rows = None;
            }
            self.models = Some([area.clone(), self.lengthened(area)]);
            self.around = None;
        }
        let whole = self.models.as_ref().expect("it is set")[1].clone();
        let start = start.or(known).unwrap_or(whole.forecast.start);
        if self.around.replace(start) != Some(start)
            && let Some(rows) = whole
                .forecast
                .excerpt(start - PERIOD * KEPT[0]..start + PERIOD * KEPT[1])
            && self.rows.as_deref() != Some(&rows)
        {
            (self.rows, self.has_changed) = (Some(rows.into()), true);
        }
        whole
    }

    fn lengthened(&self, area: &Arc<Area>) -> Arc<Area> {
        let longer = (self.rows.as_ref())
            .and_then(|rows| area.forecast.after(&fitted(rows, &area.forecast)?));
        longer.map_or(area.clone(), |forecast| {
            let mut whole = Area::clone(area);
            whole.forecast = forecast;
            whole.into()
        })
    }
}

/// The rows with each column of `forecast`. One that they lack is not a number, for [`check_row`] to find.
fn fitted(rows: &Excerpt, forecast: &Forecast) -> Option<Excerpt> {
    let (start, earlier) = rows;
    let (_, columns) = forecast.excerpt(forecast.start..forecast.start + PERIOD)?;
    let count = forecast
        .start
        .duration_since(*start)
        .div_duration_f64(PERIOD) as usize;
    let length = earlier.values().next().map_or(count, Vec::len);
    let mut fitted = earlier.clone();
    for name in columns.into_keys() {
        let alike = || {
            let mut alike = earlier
                .iter()
                .filter(|it| it.0.to_lowercase() == name.to_lowercase());
            Some(alike.next().filter(|_| alike.next().is_none())?.1)
        };
        let values = earlier.get(&name).or_else(alike).cloned();
        fitted.insert(name, values.unwrap_or_else(|| vec![f64::NAN; length]));
    }
    Some((*start, fitted))
}

/// Whether a [`Recall::whole`] model has each of its devices' profiles from `start` on.
pub fn check_row(area: &Area, start: Timestamp) -> Result<(), String> {
    let (_, row) = (area.forecast.excerpt(start..start + PERIOD)).unwrap_or_default();
    if !row.values().any(|it| it[0].is_nan()) {
        return Ok(());
    }
    let profiles = (area.devices.iter()).flat_map(|it| {
        [&it.profile, &it.limit_profile]
            .into_iter()
            .chain(&it.q_profile)
    });
    for profile in profiles {
        let name = match profile {
            Profile::Constant => continue,
            Profile::Load => "load",
            Profile::Named(name) => name,
        };
        if matches!(area.forecast.series(name, start, 1), Ok(Some([it])) if it.is_nan()) {
            return Err(format!("{FORECAST}: {name:?} has no row for {start}"));
        }
    }
    Ok(())
}

/// A load's profile has no unit of its own, so old rows say nothing of it once its figures change.
fn restates_a_load(new: &Area, old: &Area) -> bool {
    if Arc::ptr_eq(&new.devices, &old.devices) {
        return false;
    }
    let is_scaled = |it: &&Device| it.kind == Kind::Load && it.profile != Profile::Constant;
    let loads = old.devices.iter().filter(is_scaled);
    let powers = HashMap::<_, _>::from_iter(loads.map(|it| (&it.id, it.power)));
    let mut loads = new.devices.iter().filter(is_scaled);
    loads.any(|it| powers.get(&it.id).is_some_and(|old| *old != it.power))
}
