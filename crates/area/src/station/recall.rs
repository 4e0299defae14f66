//! Keeps the rows that a forecast drops as it rolls on, since their periods may not have ended.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use disk::{Disk, Format};
use grid::{Area, PERIOD};
use jiff::Timestamp;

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

    pub fn save(rows: &Excerpt, disk: &dyn Disk) -> io::Result<()> {
        // Older rows must not be believed at a restart.
        (FORMAT.save(disk, FILE, rows)).inspect_err(|_| drop(disk.remove(FILE)))
    }

    /// The model, with each row that its forecast has dropped as it last stood. From then on, the
    /// rows round the newest cycle's `start` are kept, or round the last that was known.
    pub fn whole(&mut self, area: &Arc<Area>, start: Option<Timestamp>) -> Arc<Area> {
        if self
            .models
            .as_ref()
            .is_none_or(|it| !Arc::ptr_eq(&it[0], area))
        {
            let longer = self
                .rows
                .as_ref()
                .and_then(|rows| area.forecast.after(rows));
            let whole = longer.map(|forecast| {
                let mut whole = Area::clone(area);
                whole.forecast = forecast;
                Arc::new(whole)
            });
            self.models = Some([area.clone(), whole.unwrap_or_else(|| area.clone())]);
            self.around = None;
        }
        let whole = self.models.as_ref().expect("it is set")[1].clone();
        let known = self.rows.as_ref().map(|rows| rows.0 + PERIOD * KEPT[0]);
        let start = start.or(known).unwrap_or(whole.forecast.start);
        if self.around.replace(start) != Some(start)
            && let Some(rows) = whole
                .forecast
                .excerpt(start - PERIOD * KEPT[0]..start + PERIOD * KEPT[1])
            && self.rows.as_deref() != Some(&rows)
        {
            self.rows = Some(rows.into());
        }
        whole
    }
}
