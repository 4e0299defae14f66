//! Keeps the rows that a forecast drops as it rolls on, since their periods may not have ended.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use disk::{Disk, Format};
use grid::{Area, Device, Forecast, PERIOD};
use inbox::Snapshot;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::inputs::{FORECAST, Inputs};
use super::scales::{self, Columns, Digests, Scales};

const FILE: &str = "recent-rows";
const FORMAT: Format = Format {
    name: "recent rows of the forecast",
    version: 2,
};
/// The periods that are kept before a cycle's first, and from it on.
const KEPT: [i32; 2] = [12, 24];

pub type Excerpt = (Timestamp, BTreeMap<String, Vec<f64>>);

/// What outlasts a restart.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Kept {
    rows: Option<Excerpt>,
    /// What the rows go with. The inputs reach the disk first, so a kill can leave them with other
    /// devices.
    scales: Option<Digests>,
    /// A forecast from an old copy of the state. Its rows are not worth keeping.
    outdated: Option<Digest>,
    /// The forecast that was in force when these columns were restated. It may be for the old figures.
    restated: Option<(Digest, Columns)>,
}

impl Kept {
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
    pub fn forget(&mut self, snapshot: &Snapshot<Inputs>) {
        let inputs =
            (snapshot.value.as_ref().ok()).filter(|_| snapshot.refused.contains_key(FORECAST));
        (self.kept.rows, self.kept.outdated) = (None, inputs.map(|it| it.forecast));
        (self.models, self.has_changed) = (None, true);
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
            self.note_devices(inputs);
            self.models = Some([area.clone(), self.lengthened(area)]);
            (self.forecast, self.around) = (Some(inputs.forecast), None);
        }
        let whole = self.models.as_ref().expect("it is set")[1].clone();
        let start = start.or(known).unwrap_or(whole.forecast.start);
        if self.kept.outdated != self.forecast
            && self.around.replace(start) != Some(start)
            && let Some(mut rows) = whole
                .forecast
                .excerpt(start - PERIOD * KEPT[0]..start + PERIOD * KEPT[1])
        {
            if let Some((forecast, columns)) = &self.kept.restated
                && self.forecast == Some(*forecast)
            {
                blank(&mut rows, columns);
            }
            self.has_changed |= self.kept.rows.as_ref() != Some(&rows);
            self.kept.rows = Some(rows);
        }
        whole
    }

    /// Call before a new model takes the place of the last.
    fn note_devices(&mut self, inputs: &Inputs) {
        let (area, last) = (&inputs.area, self.models.as_ref().map(|it| &it[0]));
        if last.is_some_and(|it| Arc::ptr_eq(&it.devices, &area.devices)) {
            return;
        }
        let scales = Scales::of(area);
        let digests = scales.digests();
        let before = self.kept.scales.replace(digests.clone());
        self.has_changed |= before.as_ref() != Some(&digests);
        let (forecast, mut columns) = match (last.zip(self.forecast), before) {
            (Some((last, forecast)), _) => (forecast, scales.restated_since(&Scales::of(last))),
            (None, Some(before)) => (inputs.forecast, scales::differing(&before, &digests)),
            (None, None) => return,
        };
        if columns.is_empty() {
            return;
        }
        (self.kept.rows.iter_mut()).for_each(|rows| blank(rows, &columns));
        // The forecast that goes with the new figures may be yet to come.
        let earlier = self.kept.restated.take().filter(|it| it.0 == forecast);
        columns.extend(earlier.into_iter().flat_map(|it| it.1));
        self.kept.restated = Some((forecast, columns));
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
                .filter(|it| Forecast::key(it.0) == Forecast::key(&name));
            Some(alike.next().filter(|_| alike.next().is_none())?.1)
        };
        let values = earlier.get(&name).or_else(alike).cloned();
        fitted.insert(name, values.unwrap_or_else(|| vec![f64::NAN; length]));
    }
    Some((*start, fitted))
}

fn blank(rows: &mut Excerpt, columns: &Columns) {
    for (name, values) in &mut rows.1 {
        if columns.contains(&Forecast::key(name)) {
            values.fill(f64::NAN);
        }
    }
}

/// Whether a [`Recall::whole`] model has each of its devices' profiles from `start` on.
pub fn check_row(area: &Area, start: Timestamp) -> Result<(), String> {
    check_row_for(area, start, |_| true)
}

/// The same for some of them.
pub fn check_row_for(
    area: &Area,
    start: Timestamp,
    is_wanted: fn(&Device) -> bool,
) -> Result<(), String> {
    let (_, row) = (area.forecast.excerpt(start..start + PERIOD)).unwrap_or_default();
    if !row.values().any(|it| it[0].is_nan()) {
        return Ok(());
    }
    let devices = area.devices.iter().filter(|it| is_wanted(it));
    for name in devices.flat_map(scales::columns).flatten() {
        if matches!(area.forecast.series(name, start, 1), Ok(Some([it])) if it.is_nan()) {
            return Err(format!("{FORECAST}: {name:?} has no row for {start}"));
        }
    }
    Ok(())
}
