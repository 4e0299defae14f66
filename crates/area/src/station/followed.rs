//! What the stores were told to do in recent periods, to project their charge forwards.

use std::collections::BTreeMap;

use disk::{Disk, Format};
use grid::PERIOD;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::freshness::LONGEST_PROJECTION;
use super::inputs::Charges;

const FILE: &str = "followed";
const FORMAT: Format = Format {
    name: "followed periods",
    version: 1,
};

/// By device id, in MWh.
pub type Energies = BTreeMap<String, f64>;

/// For the start of each period, how much each store gains in it. In a period with no entry,
/// batteries are taken to be idle and chargers on their plan.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Followed(BTreeMap<Timestamp, Energies>);

impl Followed {
    pub fn load(disk: &dyn Disk) -> Self {
        let loaded = FORMAT.load(disk, FILE).unwrap_or_else(|error| {
            tracing::warn!(%error, "the record of followed periods is unusable");
            None
        });
        loaded.unwrap_or_default()
    }

    pub fn save(&self, disk: &dyn Disk) -> std::io::Result<()> {
        FORMAT.save(disk, FILE, self)
    }

    pub fn has(&self, start: Timestamp) -> bool {
        self.0.contains_key(&start)
    }

    pub fn add(&mut self, start: Timestamp, gains: Energies) {
        self.0.insert(start, gains);
        self.0
            .retain(|period, _| start.duration_since(*period) <= LONGEST_PROJECTION);
    }

    /// Each store's state at `time`. A reading from after that is wound back.
    pub fn project(&self, charges: &Charges, time: Timestamp) -> Energies {
        let project = |id: &String, read_at: Timestamp| {
            let gains = self.0.iter().filter_map(|(&start, gains)| {
                let elapsed = |at: Timestamp| at.duration_since(start).div_duration_f64(PERIOD);
                let share = elapsed(time).clamp(0.0, 1.0) - elapsed(read_at).clamp(0.0, 1.0);
                Some(share * gains.get(id)?)
            });
            gains.sum::<f64>()
        };
        let states = charges.iter();
        states
            .map(|(id, &(read_at, mwh))| (id.clone(), mwh + project(id, read_at)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(time: &str) -> Timestamp {
        format!("2027-06-01T{time}:00Z").parse().unwrap()
    }

    #[test]
    fn a_reading_moves_by_the_share_of_each_period_between() {
        let mut followed = Followed::default();
        followed.add(at("10:00"), [("b".into(), 0.75)].into());
        followed.add(at("10:15"), [("b".into(), -0.125)].into());
        let project = |read_at, time| {
            let charges = [("b".into(), (at(read_at), 1.0))].into();
            followed.project(&charges, at(time))["b"]
        };
        assert_eq!(project("10:10", "10:30"), 1.125);
        assert_eq!(project("09:00", "11:00"), 1.625);
        assert_eq!(project("10:30", "10:30"), 1.0);
        assert_eq!(project("10:15", "10:00"), 0.25);
    }
}
