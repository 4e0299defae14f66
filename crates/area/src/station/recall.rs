//! Keeps the rows that a forecast drops as it rolls on, since their periods may not have ended.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;

use disk::{Disk, Format};
use grid::{Area, Forecast, Kind, PERIOD, Profile};
use inbox::Snapshot;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::inputs::{FORECAST, Inputs};

const FILE: &str = "recent-rows";
const FORMAT: Format = Format {
    name: "recent rows of the forecast",
    version: 1,
};
/// The periods that are kept before a cycle's first, and from it on.
const KEPT: [i32; 2] = [12, 24];

pub type Excerpt = (Timestamp, BTreeMap<String, Vec<f64>>);

/// What outlasts a restart.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Kept {
    rows: Option<Excerpt>,
    /// A forecast whose rows are not worth keeping. It is from an old copy of the state, or from
    /// before a load was restated.
    outdated: Option<Digest>,
}

impl Kept {
    fn without(forecast: Option<Digest>) -> Self {
        Self {
            rows: None,
            outdated: forecast,
        }
    }

    pub fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        // Older rows must not be believed at a restart.
        (FORMAT.save(disk, FILE, self)).inspect_err(|_| drop(disk.remove(FILE)))
    }
}

#[derive(Default)]
pub struct Recall {
    pub kept: Kept,
    /// Whether that has changed since this was cleared.
    pub has_changed: bool,
    /// The [`Inputs::serial`] of the newest model that it was given.
    serial: u64,
    /// The last model that it was given, and that with the rows put back.
    models: Option<[Arc<Area>; 2]>,
    /// That model's [`Inputs::forecast`].
    forecast: Option<Digest>,
    /// The period that the rows were taken round.
    around: Option<Timestamp>,
}

impl Recall {
    pub fn load(disk: &dyn Disk) -> Self {
        let kept = FORMAT.load(disk, FILE).unwrap_or_else(|error| {
            tracing::warn!(%error, "the forecast's recent rows are unusable");
            None
        });
        Self {
            kept: kept.unwrap_or_default(),
            ..Self::default()
        }
    }

    /// For a state that was put back. Its forecast is still in force if the folder's is refused.
    pub fn afresh(snapshot: &Snapshot<Inputs>) -> Self {
        let inputs =
            (snapshot.value.as_ref().ok()).filter(|_| snapshot.refused.contains_key(FORECAST));
        Self {
            kept: Kept::without(inputs.map(|it| it.forecast)),
            ..Self::default()
        }
    }

    /// The model, with each row that its forecast has dropped as it last stood. From then on, the
    /// rows round the newest cycle's `start` are kept, or round the last that was known.
    pub fn whole(&mut self, inputs: &Inputs, start: Option<Timestamp>) -> Arc<Area> {
        let area = &inputs.area;
        if inputs.serial < self.serial {
            return self.lengthened(area);
        }
        self.serial = inputs.serial;
        let known = (self.kept.rows.as_ref()).map(|rows| rows.0 + PERIOD * KEPT[0]);
        if (self.models.as_ref()).is_none_or(|it| !Arc::ptr_eq(&it[0], area)) {
            // The forecast that goes with the new figures may be yet to come.
            if (self.models.as_ref()).is_some_and(|it| restates_a_load(area, &it[0])) {
                (self.kept, self.has_changed) = (Kept::without(self.forecast), true);
            }
            self.models = Some([area.clone(), self.lengthened(area)]);
            (self.forecast, self.around) = (Some(inputs.forecast), None);
        }
        let whole = self.models.as_ref().expect("it is set")[1].clone();
        let start = start.or(known).unwrap_or(whole.forecast.start);
        if self.kept.outdated != self.forecast
            && self.around.replace(start) != Some(start)
            && let Some(rows) = whole
                .forecast
                .excerpt(start - PERIOD * KEPT[0]..start + PERIOD * KEPT[1])
            && self.kept.rows.as_ref() != Some(&rows)
        {
            (self.kept.rows, self.has_changed) = (Some(rows), true);
        }
        whole
    }

    fn lengthened(&self, area: &Arc<Area>) -> Arc<Area> {
        let longer = (self.kept.rows.as_ref())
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
    for name in profiles.filter_map(column) {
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
    let [new, old] = [new, old].map(|area| {
        let loads = area.devices.iter().filter(|it| it.kind == Kind::Load);
        let figures = loads.filter_map(|it| Some((&it.id, (column(&it.profile)?, it.power))));
        HashMap::<_, _>::from_iter(figures.map(|(id, it)| (id, (it.0.to_lowercase(), it.1))))
    });
    // A new id may be that of any load that has left its column.
    let mut gone = HashMap::<_, Vec<_>>::new();
    for (_, (column, power)) in old.iter().filter(|it| !new.contains_key(it.0)) {
        gone.entry(column).or_default().push(power);
    }
    new.iter().any(|(id, (column, power))| match old.get(id) {
        Some((_, before)) => before != power,
        None => gone.get(column).is_some_and(|it| !it.contains(&power)),
    })
}

fn column(profile: &Profile) -> Option<&str> {
    match profile {
        Profile::Constant => None,
        Profile::Load => Some("load"),
        Profile::Named(name) => Some(name),
    }
}
