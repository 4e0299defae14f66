//! How old the inputs are, whatever has been done to the machine's clock, and across restarts.

use std::time::Duration;

use super::State;
use crate::clock::{Sighting, TOLERANCE};
use crate::inputs::{FORECAST, METER};
use crate::record::{Aged, Arrivals, Entry};

impl State {
    /// A file that isn't there has none.
    pub(super) fn age(&self, name: &str) -> Option<Duration> {
        let sightings = self.revision.sightings.get(name).into_iter().flatten();
        let own = sightings.map(|it| self.age_of(it));
        own.chain(self.age_of_samples(name)).min()
    }

    pub(super) fn check_age(&self, name: &str) -> Result<(), String> {
        let limit_s = match name {
            FORECAST => self.config.max_age.forecast_s,
            METER => self.config.max_age.meter_s,
            _ => self.config.max_age.charge_s,
        };
        match self.age(name) {
            Some(age) if age.as_secs_f64() > limit_s as f64 => {
                Err(format!("{name} is older than its limit of {limit_s} s"))
            }
            _ => Ok(()),
        }
    }

    fn age_of(&self, sighting: &Sighting) -> Duration {
        let inherited = self.inherited_age(sighting);
        inherited.unwrap_or_else(|| self.horizon.clock.age(sighting, self.now))
    }

    /// `None` unless an earlier process had the document in use.
    pub(super) fn inherited_age(&self, sighting: &Sighting) -> Option<Duration> {
        let aged = self.inherited.get(&sighting.delivered)?;
        aged.age_at(self.moment(), &self.boot)
    }

    /// Notes the age of each new document, and notes it again when the time has been told or has moved.
    pub(super) fn note_arrivals(&mut self) {
        let (now, known) = (self.moment(), &self.record.arrivals);
        // At a start, the documents that were in use may have yet to be judged.
        if self.revision.awaits_verdicts && !self.is_mirror() || self.config.trial {
            return;
        }
        let mut is_news = false;
        let mut note = |sighting: &Sighting| {
            let age = self.age_of(sighting);
            // A later boot, or another machine, goes by the registry's time alone.
            let is_right = |it: &&Aged| {
                let moved = (now.time() - age).duration_since(it.at.time() - it.age);
                !now.clock.is_told() || it.at.clock.is_told() && moved.abs() <= TOLERANCE
            };
            let aged = known.get(&sighting.delivered).filter(is_right).cloned();
            is_news |= aged.is_none();
            let boot = self.boot.clone();
            (
                sighting.delivered,
                aged.unwrap_or(Aged { age, at: now, boot }),
            )
        };
        let arrivals =
            Arrivals::from_iter(self.revision.sightings.values().flatten().map(&mut note));
        if is_news {
            self.note(Entry::Arrivals(arrivals.into()));
        }
    }
}
