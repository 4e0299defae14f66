//! Reads files that were in force under an earlier release and are refused today, which must not stop their area.

use super::{Area, AreaFiles, Conditions};
use crate::{Edition, Error, Meaning, Result, limits};

type Switch = fn(&mut Meaning) -> &mut bool;

/// All that 0.4.0 lacked, and that bears on a day or can refuse files.
const SWITCHES: [Switch; 15] = [
    |it| &mut it.spare_curves,
    |it| &mut it.curve_slips,
    |it| &mut it.least_outputs,
    |it| &mut it.whole_ranges,
    |it| &mut it.listed_controls,
    |it| &mut it.unlike_compensation,
    |it| &mut it.substation_banks,
    |it| &mut it.erring_taps,
    |it| &mut it.rising_loads,
    |it| &mut it.loaded_steps,
    |it| &mut it.feeder_taps,
    |it| &mut it.surplus,
    |it| &mut it.spare_conditions,
    |it| &mut it.low_lift,
    |it| &mut it.comparison,
];

impl Area {
    /// If only those releases gave the files a day, it waives just what refuses them, and [`Self::misread`] lists that.
    pub fn parse_in_force(files: &AreaFiles) -> Result<Self> {
        let today = Self::parse(files);
        if today.as_ref().is_ok_and(|it| it.check_day().is_ok()) {
            return today;
        }
        let mut waived = Error {
            problems: Vec::new(),
        };
        let earliest = |waived: &mut Error| {
            let area = Self::with_day(files, Edition::Fourth.meaning()).ok()?;
            let mut lenient = Meaning::default();
            SWITCHES.iter().for_each(|it| *it(&mut lenient) = false);
            let stricter = Self::with_day(files, lenient).map_err(|refusal| *waived = refusal);
            Some(stricter.unwrap_or(area))
        };
        let with_any_columns = Meaning {
            spare_conditions: false,
            ..Meaning::default()
        };
        let latest = [with_any_columns, Edition::Fifth.meaning()].into_iter();
        let latest = latest.flat_map(|it| Self::with_day(files, it)).next();
        let Some(mut area) = latest.or_else(|| earliest(&mut waived)) else {
            return today;
        };
        area.tighten(files, &SWITCHES, &mut waived);
        area.misread = Some(waived);
        Ok(area)
    }

    pub(crate) fn waived_meaning(files: &AreaFiles) -> Option<Meaning> {
        let area = Self::parse_in_force(files).ok()?;
        area.misread.map(|_| area.circuit.meaning)
    }

    /// Turns on as many as leave it a day, and notes why each of the others doesn't.
    fn tighten(&mut self, files: &AreaFiles, switches: &[Switch], waived: &mut Error) {
        for half in switches.chunks(switches.len().div_ceil(2)) {
            let mut meaning = self.circuit.meaning;
            half.iter().for_each(|it| *it(&mut meaning) = true);
            match Self::with_day(files, meaning) {
                Ok(stricter) => *self = stricter,
                Err(refusal) if half.len() == 1 => waived.problems.extend(refusal.problems),
                Err(_) => self.tighten(files, half, waived),
            }
        }
    }

    fn with_day(files: &AreaFiles, meaning: Meaning) -> Result<Self> {
        let area = Self::parse_as(files, meaning)?;
        area.check_day().map(|()| area)
    }

    fn check_day(&self) -> Result<()> {
        let periods = self.forecast.periods.min(limits::PERIODS);
        (self.day(&Conditions::new(self.forecast.start, periods))).map(drop)
    }
}
