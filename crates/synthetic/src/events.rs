//! A fleet's drill: the rows of its `events.csv`, and the weather files that they name.

use std::collections::BTreeSet;

use grid::table::Cell;
use rand::seq::index::sample;

use crate::{Fleet, csv, stream};

/// The share of the areas that a storm reaches.
const STORM_SHARE: f64 = 300.0 / 380.0;

#[derive(Clone, Debug, Default)]
pub struct Script {
    rows: Vec<(f64, [String; 3])>,
    /// The forecasts to write: an area's index, and the number of the update.
    pub(crate) updates: BTreeSet<(usize, u64)>,
}

/// Where an update is, within the fleet's folder.
pub(crate) fn weather_file(area: &str, update: u64) -> String {
    format!("weather/{area}-{update}.csv")
}

impl Script {
    pub fn event(&mut self, at_s: f64, event: &str, target: &str, value: &str) {
        self.rows
            .push((at_s, [event, target, value].map(str::to_owned)));
    }

    /// Gives the area with this index a forecast that it hasn't had before.
    pub fn weather(&mut self, at_s: f64, fleet: &Fleet, area: usize) {
        let update = 1 + self.updates.range((area, 0)..(area + 1, 0)).count() as u64;
        self.updates.insert((area, update));
        let id = &fleet.areas[area].id;
        self.event(at_s, "weather", id, &weather_file(id, update));
    }

    pub(crate) fn table(&self) -> Vec<u8> {
        csv(&["at_s", "event", "target", "value"], |writer| {
            self.rows.iter().try_for_each(|(at_s, texts)| {
                writer.row(
                    [Cell::Number(*at_s)]
                        .into_iter()
                        .chain(texts.iter().map(|text| Cell::Text(text))),
                )
            })
        })
    }
}

/// New weather for most areas at once, then one `ready` gate for each cycle.
pub fn storm(fleet: &Fleet) -> Script {
    let count = (fleet.areas.len() as f64 * STORM_SHARE).round() as usize;
    let mut script = Script::default();
    for area in sample(&mut stream(fleet.options.seed, 2), fleet.areas.len(), count) {
        script.weather(0.0, fleet, area);
    }
    for _ in 0..fleet.options.cycles {
        script.event(0.0, "gate", "", "ready");
    }
    script
}
