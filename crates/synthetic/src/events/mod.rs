//! A fleet's drill: the rows of its `events.csv`, and the weather files that they name.

mod bad_input;
mod faults;
mod grey;
mod skew;
mod storms;

use std::collections::BTreeSet;

use grid::table::Cell;
use rand::Rng;
use rand::seq::index::sample;

pub use bad_input::bad_input;
pub use faults::faults;
pub use grey::grey;
pub use skew::skew;
pub use storms::{churn, day, heavy_tails, storm, stragglers};

use crate::{Fleet, csv};

/// The share of the areas that a storm reaches.
const STORM_SHARE: f64 = 300.0 / 380.0;

#[derive(Clone, Debug, Default)]
pub struct Script {
    rows: Vec<(f64, [String; 3])>,
    /// The forecasts to write: an area's index, and the number of the update.
    pub(crate) updates: BTreeSet<(usize, u64)>,
    /// The schedulers' new inputs, by their paths within the fleet's folder.
    pub(crate) deliveries: Vec<(String, String)>,
}

/// Where an update is, within the fleet's folder.
pub(crate) fn weather_file(area: &str, update: u64) -> String {
    format!("weather/{area}-{update}.csv")
}

impl Script {
    pub fn event(&mut self, at_s: f64, event: &str, target: &str, value: &str) {
        let at_s = (at_s * 1000.0).round() / 1000.0;
        self.rows
            .push((at_s, [event, target, value].map(str::to_owned)));
    }

    /// A fault that lasts so long.
    fn fault(&mut self, at_s: f64, event: &str, target: &str, lasts_s: f64) {
        self.event(at_s, event, target, &format!("{lasts_s:.2}"));
    }

    fn ready_gate(&mut self, at_s: f64) {
        self.event(at_s, "gate", "", "ready");
    }

    /// Stops the drill's clock until the cluster has recovered from everything so far.
    fn heal(&mut self, at_s: f64) {
        self.event(at_s, "wait", "", "healed");
    }

    /// New weather for most areas, spread evenly over a span of time.
    fn storm(&mut self, from_s: f64, span_s: f64, fleet: &Fleet, random: &mut impl Rng) {
        let count = (fleet.areas.len() as f64 * STORM_SHARE).round() as usize;
        for (turn, area) in sample(random, fleet.areas.len(), count).iter().enumerate() {
            let share = turn as f64 / (count.max(2) - 1) as f64;
            self.weather(from_s + span_s * share, fleet, area);
        }
    }

    /// Gives the area with this index a forecast that it hasn't had before.
    pub fn weather(&mut self, at_s: f64, fleet: &Fleet, area: usize) {
        let update = 1 + self.updates.range((area, 0)..(area + 1, 0)).count() as u64;
        self.updates.insert((area, update));
        let id = &fleet.areas[area].id;
        self.event(at_s, "weather", id, &weather_file(id, update));
    }

    /// Gives one scheduler a list of outages that neither has had. They are over, so they cost nothing.
    fn deliver_outages(&mut self, at_s: f64, scheduler: &str) {
        let number = self.deliveries.len() as i32 + 1;
        let (path, until) = (
            format!("deliveries/{number}/outages.csv"),
            jiff::Timestamp::UNIX_EPOCH + grid::PERIOD * number,
        );
        self.event(at_s, "deliver", scheduler, &path);
        (self.deliveries).push((path, format!("element,row,from,until\nbranch,1,,{until}\n")));
    }

    /// Delivers each list's next edition before each gate. A list always goes to the same scheduler, so
    /// its editions have one order.
    pub(crate) fn deliver_before_gates(
        &mut self,
        lists: impl Fn(usize) -> Vec<(&'static str, String)>,
    ) {
        let mut edition = 0;
        for (at_s, row) in std::mem::take(&mut self.rows) {
            if row[0] == "gate" {
                edition += 1;
                for (index, (name, text)) in lists(edition).into_iter().enumerate() {
                    let path = format!("deliveries/{edition}/{name}");
                    self.event(
                        at_s,
                        "deliver",
                        &format!("scheduler-{}", 1 + index % 2),
                        &path,
                    );
                    self.deliveries.push((path, text));
                }
            }
            self.rows.push((at_s, row));
        }
    }

    pub(crate) fn table(&self) -> Vec<u8> {
        let mut rows = self.rows.clone();
        rows.sort_by(|a, b| a.0.total_cmp(&b.0));
        csv(&["at_s", "event", "target", "value"], |writer| {
            rows.iter().try_for_each(|(at_s, texts)| {
                writer.row(
                    [Cell::Number(*at_s)]
                        .into_iter()
                        .chain(texts.iter().map(|text| Cell::Text(text))),
                )
            })
        })
    }
}
