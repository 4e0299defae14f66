//! What the stores were told to do in recent periods, to project their charge forwards.

use std::collections::BTreeMap;
use std::collections::btree_map::Iter;
use std::iter::Peekable;

use disk::{Disk, Format};
use grid::PERIOD;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::charge::LONGEST_PROJECTION;

const FILE: &str = "followed";
const FORMAT: Format = Format {
    name: "followed periods",
    version: 1,
};

const LONG_AGO: Timestamp = Timestamp::UNIX_EPOCH;

/// By device id, in MWh.
pub type Energies = BTreeMap<String, f64>;

/// For the start of each period, how much each store gains in it. In a period with no entry,
/// batteries are taken to be idle and chargers on their plan. Periods that no reading can be
/// from are added up under [`LONG_AGO`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Followed(BTreeMap<Timestamp, Energies>);

impl Followed {
    pub fn load(disk: &dyn Disk) -> Self {
        let loaded = FORMAT.load(disk, FILE).unwrap_or_else(|error| {
            tracing::warn!(%error, "the record of followed periods is unusable");
            None
        });
        let mut followed: Self = loaded.unwrap_or_default();
        // A record with no such sum was kept while chargers with no reading counted as on plan.
        // Its summaries rest on that, so their count starts now.
        if !followed.0.contains_key(&LONG_AGO) {
            let mut before = Energies::new();
            followed
                .0
                .values()
                .for_each(|gains| add(&mut before, gains, -1.0));
            followed.0.insert(LONG_AGO, before);
        }
        followed
    }

    pub fn save(&self, disk: &dyn Disk) -> std::io::Result<()> {
        FORMAT.save(disk, FILE, self)
    }

    /// Sets a period's gains. `change` gives the share of it that passed under earlier gains, and those.
    pub fn set(&mut self, start: Timestamp, gains: &Energies, change: Option<(f64, &Energies)>) {
        let period = self.0.entry(start).or_default();
        match change {
            None => period.clone_from(gains),
            Some((elapsed, before)) => {
                add(period, before, elapsed - 1.0);
                add(period, gains, 1.0 - elapsed);
            }
        }
        let is_old =
            |period: &Timestamp| start.duration_since(*period) > LONGEST_PROJECTION + PERIOD;
        let old: Vec<_> = self.0.extract_if(.., |period, _| is_old(period)).collect();
        for (_, gains) in old {
            add(self.0.entry(LONG_AGO).or_default(), &gains, 1.0);
        }
    }

    pub fn towards(&self, time: Timestamp) -> Projection<'_> {
        let periods = self
            .0
            .iter()
            .map(|(&start, gains)| (start, gains.iter().peekable()));
        Projection(time, periods.collect())
    }
}

/// Carries stores to one time. It must be asked about them in order of id.
pub struct Projection<'a>(Timestamp, Vec<(Timestamp, Peekable<Iter<'a, String, f64>>)>);

impl Projection<'_> {
    /// What a store gains after it was read. A reading from later is wound back.
    pub fn gain(&mut self, id: &String, read_at: Timestamp) -> f64 {
        let gains = self.1.iter_mut().filter_map(|(start, gains)| {
            let elapsed = |at: Timestamp| at.duration_since(*start).div_duration_f64(PERIOD);
            let share = elapsed(self.0).clamp(0.0, 1.0) - elapsed(read_at).clamp(0.0, 1.0);
            (share != 0.0).then(|| {
                while gains.next_if(|(other, _)| *other < id).is_some() {}
                Some(share * gains.next_if(|(other, _)| *other == id)?.1)
            })?
        });
        gains.sum()
    }
}

fn add(sums: &mut Energies, gains: &Energies, share: f64) {
    for (id, gain) in gains {
        *sums.entry(id.clone()).or_default() += share * gain;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(time: &str) -> Timestamp {
        format!("2027-06-01T{time}:00Z").parse().unwrap()
    }

    fn gain(mwh: f64) -> Energies {
        [("b".into(), mwh)].into()
    }

    #[test]
    fn a_reading_moves_by_the_share_of_each_period_between() {
        let mut followed = Followed::default();
        followed.set(at("10:00"), &gain(0.75), None);
        followed.set(at("10:15"), &gain(-0.125), None);
        let project =
            |read_at, time| 1.0 + followed.towards(at(time)).gain(&"b".into(), at(read_at));
        assert_eq!(project("10:10", "10:30"), 1.125);
        assert_eq!(project("09:00", "11:00"), 1.625);
        assert_eq!(project("10:30", "10:30"), 1.0);
        assert_eq!(project("10:15", "10:00"), 0.25);
    }

    #[test]
    fn nothing_that_was_followed_is_forgotten() {
        let mut followed = Followed::default();
        for period in 0..40 {
            followed.set(at("00:00") + PERIOD * period, &gain(0.25), None);
        }
        assert!(followed.0.len() < 12);
        assert_eq!(
            followed
                .towards(at("10:00"))
                .gain(&"b".into(), Timestamp::MIN),
            10.0
        );
        // Withdrawn with a quarter of the last period left.
        followed.set(at("09:45"), &Energies::new(), Some((0.75, &gain(0.25))));
        assert_eq!(
            followed.towards(at("10:00")).gain(&"b".into(), at("09:45")),
            0.1875
        );
    }
}
