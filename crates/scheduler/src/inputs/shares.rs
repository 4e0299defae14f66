//! Whether a forecast's numbers suit what they scale.

use std::collections::BTreeMap;

use grid::PERIOD;
use jiff::Timestamp;

use super::profiles::LOAD;
use super::{Inputs, PROFILES};

/// As in an area, a share this far past its range is a forecast's overshoot or a plant's own use.
const MOST_SHARE: f64 = 1.5;
const LEAST_SHARE: f64 = -0.05;
/// A load has no rating. It may be more than this multiple of the case's, if the generators could serve it.
const MOST_FACTOR: f64 = 10.0;

impl Inputs {
    /// Refuses a profile that is in percent or MW, or unfit for a price, in any row from `start` on.
    pub(super) fn check_shares(&self, start: Timestamp) -> Result<(), String> {
        let Some(forecast) = &self.forecast else {
            return Ok(());
        };
        for (name, [least, most], why) in self.plants_ranges().chain(self.loads_ranges()) {
            let series = forecast.series(name, forecast.start, forecast.periods);
            let rows = (0..).zip(series.ok().flatten().unwrap_or_default());
            let mut strays = rows
                .filter(|it| !(least..=most).contains(it.1))
                .map(|(row, value)| (forecast.start + PERIOD * row, value));
            if let Some((time, value)) = strays.find(|it| it.0 >= start) {
                return Err(format!(
                    "{PROFILES}: {name} is {value} at {time}, {why}. Is it in percent or MW?"
                ));
            }
        }
        self.check_prices(start)
    }

    fn plants_ranges(&self) -> impl Iterator<Item = (&str, [f64; 2], &str)> {
        self.units.iter().flat_map(|unit| {
            let plant = &self.grid.case().generators[unit.named.row];
            let drawing = MOST_SHARE * (plant.p_min / plant.p_max).min(-1.0);
            let of_limit = if plant.p_min < 0.0 {
                drawing
            } else {
                LEAST_SHARE
            };
            let plan = unit.market.as_ref().map(|it| &it.plan);
            let names = unit.profiles.iter().map(Option::as_ref).chain([plan]);
            let each = names.zip([drawing, of_limit, of_limit]);
            each.filter_map(|(name, least)| {
                Some((
                    name?.as_str(),
                    [least, MOST_SHARE],
                    "but is a share of Pmax",
                ))
            })
        })
    }

    fn loads_ranges(&self) -> impl Iterator<Item = (&str, [f64; 2], &str)> {
        let (case, mut loads) = (self.grid.case(), BTreeMap::new());
        for (row, bus) in case.buses.iter().enumerate() {
            let own = self.loads.get(row).and_then(Option::as_deref);
            *loads.entry(own.unwrap_or(LOAD)).or_insert(0.0) += bus.load.re.abs();
        }
        let capacity: f64 = case.generators.iter().map(|it| it.p_max.max(0.0)).sum();
        loads.into_iter().map(move |(name, mw)| {
            let most = MOST_FACTOR.max(capacity / mw);
            (
                name,
                [-most, most],
                "which is more load than all generators could serve",
            )
        })
    }
}
