//! Whether a forecast's numbers suit what they scale.

use std::collections::{BTreeMap, BTreeSet};

use grid::PERIOD;
use jiff::Timestamp;

use super::profiles::LOAD;
use super::{Inputs, PROFILES};

/// As in an area, a share this far past its range is a forecast's overshoot or a plant's own use.
const MOST_SHARE: f64 = 1.5;
const LEAST_SHARE: f64 = -0.05;
/// A load has no rating, but a profile in MW is the only one that passes this multiple of the case's.
const MOST_FACTOR: f64 = 10.0;

impl Inputs {
    /// Refuses a profile that is in percent or MW, or unfit for a price, in any row from `start` on.
    pub(super) fn check_shares(&self, start: Timestamp) -> Result<(), String> {
        for (name, range, why) in self.plants_ranges().chain(self.loads_ranges()) {
            if let Some((time, value)) = self.stray(name, range, start) {
                return Err(format!(
                    "{PROFILES}: {name} is {value} at {time}, {why}. Is it in percent or MW?"
                ));
            }
        }
        self.check_prices(start)
    }

    /// Refuses a load's profile that newly passes tenfold, as one in percent does. Only a load of 1 MW has one in MW.
    pub(super) fn check_tenfold(
        &self,
        before: Option<&Self>,
        start: Timestamp,
    ) -> Result<(), String> {
        let known = before
            .map(|it| it.tenfold(Timestamp::MIN))
            .unwrap_or_default();
        let mut new = self
            .tenfold(start)
            .into_iter()
            .filter(|it| !known.contains_key(it.0));
        new.next().map_or(Ok(()), |(name, (time, value))| {
            Err(format!(
                "{PROFILES}: {name} is {value} at {time}, but is a factor on its buses' loads. Is it in percent or MW? \
                 For a profile in MW, give its bus a load of 1 MW"
            ))
        })
    }

    /// The first such value of each profile.
    fn tenfold(&self, start: Timestamp) -> BTreeMap<&str, (Timestamp, f64)> {
        let buses = self.grid.case().buses.iter().enumerate();
        let scaled = buses.filter(|it| ![0.0, 1.0].contains(&it.1.load.re.abs()));
        let names = BTreeSet::from_iter(scaled.map(|it| self.profile_of(it.0)));
        let range = [-MOST_FACTOR, MOST_FACTOR];
        (names
            .into_iter()
            .filter_map(|it| Some((it, self.stray(it, range, start)?))))
        .collect()
    }

    /// A profile's first value outside a range, from `start` on.
    fn stray(
        &self,
        name: &str,
        [least, most]: [f64; 2],
        start: Timestamp,
    ) -> Option<(Timestamp, f64)> {
        let forecast = self.forecast.as_ref()?;
        let series = forecast.series(name, forecast.start, forecast.periods);
        let rows = (0..).zip(series.ok()??);
        let strays = rows.filter(|it| !(least..=most).contains(it.1));
        (strays.map(|(row, value)| (forecast.start + PERIOD * row, *value)))
            .find(|it| it.0 >= start)
    }

    pub(super) fn profile_of(&self, bus: usize) -> &str {
        self.loads
            .get(bus)
            .and_then(Option::as_deref)
            .unwrap_or(LOAD)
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
            *loads.entry(self.profile_of(row)).or_insert(0.0) += bus.load.re.abs();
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
