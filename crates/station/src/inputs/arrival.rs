//! The checks of a live document that depend on the time, or on what the registry says. One that fails
//! them is judged again when that changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use agent::{MeterRows, Setting};
use documents::Revision;
use grid::{Forecast, PERIOD, Profile};
use jiff::{SignedDuration, Timestamp, TimestampRound, Unit};

use super::charge::LONGEST_PROJECTION;
use super::{FORECAST, Inputs, METER, Switch, TIE_SWITCHES};
use crate::clock::{Clock, Now};
use crate::telecontrol::PointId;

/// How far a gauge's clock may be ahead of the area's.
pub const CLOCK_ERROR: SignedDuration = SignedDuration::from_mins(1);
/// What an exchange schedules, unless the registry says otherwise.
const USUAL_PERIODS: usize = 96;
/// Ends the cause of a refusal that may not last.
pub const NO_CYCLE: &str = "the cycle is not yet known";
/// The registry counts no older row.
const LONGEST_CORRECTION: SignedDuration = SignedDuration::from_hours(6 * 7 * 24);

/// When it was taken, and the exchange.
pub type Reading = (Timestamp, [f64; 2]);

/// What the area knows of the time and the cycle.
#[derive(Clone, Default, PartialEq)]
pub struct Horizon {
    pub clock: Clock,
    /// Whether this copy runs the area, though it may be cut off.
    pub is_active: bool,
    /// Whether periods are known to pass by the clock.
    is_live: bool,
    /// Whether gates are known to close by it.
    is_timed: bool,
    /// The start and the periods of the latest cycle heard of.
    pub cycle: Option<(Timestamp, usize)>,
    /// Those that gateways read.
    pub points: Arc<[PointId]>,
    /// Whether the area holds for one of those or a tie, which a file that moves it back may mend.
    pub has_moved_reference: bool,
    /// The two areas that can feed each tie, in order of name.
    neighbours: BTreeMap<String, [String; 2]>,
}

impl Horizon {
    /// The exchange goes back if wrong clocks had taken it ahead.
    pub fn note_open(&mut self, open: &Setting) {
        self.cycle.take_if(|it| it.0 > open.start + PERIOD);
        self.note(open);
    }

    pub fn note(&mut self, setting: &Setting) {
        let is_news = self.cycle.is_none_or(|(start, periods)| {
            setting.start > start || setting.start == start && setting.periods != periods
        });
        if is_news {
            self.cycle = Some((setting.start, setting.periods));
            (self.is_live, self.is_timed) = (setting.is_live, setting.gate.is_some());
        }
        self.neighbours = BTreeMap::from_iter(setting.ties.iter().map(|(id, tie)| {
            let mut pair = [tie.feeder.clone(), tie.neighbour.clone()];
            pair.sort();
            (id.clone(), pair)
        }));
    }

    pub fn at(self, now: Now) -> Arrivals {
        Arrivals {
            now: self.clock.latest(now),
            known: self,
        }
    }
}

/// Judges the files that arrive at one instant.
pub struct Arrivals {
    pub known: Horizon,
    now: Timestamp,
}

impl Arrivals {
    /// The registry would refuse a feeder that is neither of its tie's areas.
    pub fn admit_switches(&self, switches: &[Switch]) -> Result<(), String> {
        let neighbours = &self.known.neighbours;
        for Switch { tie, feeder, .. } in switches {
            if let Some([a, b]) = neighbours.get(tie).filter(|it| !it.contains(feeder)) {
                return Err(format!(
                    "{TIE_SWITCHES}: a feeder is {feeder:?}, but only {a} or {b} can feed {tie}"
                ));
            }
        }
        Ok(())
    }

    /// It must have the cycle's periods, or as many of them as the forecast in force has.
    pub fn admit_forecast(&self, inputs: &Inputs, previous: &Inputs) -> Result<(), String> {
        let (new, old) = (&inputs.area.forecast, &previous.area.forecast);
        keeps_load(new, previous, inputs)?;
        let cycle = self.known.cycle;
        let (start, periods) = cycle.unwrap_or((Timestamp::MIN, USUAL_PERIODS));
        // An area that is cut off, or has just started, knows only an old cycle or none.
        let next = TimestampRound::new().smallest(Unit::Minute).increment(15);
        let now = self.now;
        let next = (now + PERIOD / 2).round(next).unwrap_or(start);
        let fits_clock = |first| start + PERIOD < now && new.rows(first, periods).is_ok();
        let spans_old = new.rows(old.start, old.periods).is_ok();
        // Until a start knows the cycle, the next period may be one that only the old forecast has.
        let may_skip = cycle.is_some() || old.rows(next, 1).is_err();
        if spans_old || fits_clock(next) || may_skip && fits_clock(next + PERIOD) {
            return Ok(());
        }
        if cycle.is_none() {
            return Err(format!(
                "{FORECAST}: it doesn't cover the day ahead, and {NO_CYCLE}"
            ));
        }
        match covered(new, start) >= covered(old, start).clamp(1, periods.max(1)) {
            true => Ok(()),
            false => (new.rows(start, periods).map(drop)).map_err(|error| error.to_string()),
        }
    }

    /// The same for one that comes after a higher revision, by when the cycle may have moved on.
    pub fn admit_late_forecast(
        &self,
        inputs: &Inputs,
        previous: &Inputs,
        below: Option<&Forecast>,
    ) -> Result<(), String> {
        let new = &inputs.area.forecast;
        keeps_load(new, previous, inputs)?;
        let periods = self.known.cycle.map_or(USUAL_PERIODS, |it| it.1);
        let least = below.map_or(periods, |it| covered(it, new.start).min(periods));
        (new.rows(new.start, least).map(drop)).map_err(|it| self.by_clock(it.to_string()))
    }

    /// Its rows may be old, as those of a correction or a backlog are, but not all in the future.
    pub fn admit_meter(&self, rows: &MeterRows, inputs: Option<&Inputs>) -> Result<(), String> {
        let start = self.start(inputs);
        if rows.is_empty() {
            return Err(format!("{METER} has no reading"));
        }
        let (time, _) = (self.last_row(rows, inputs, start)).map_err(|it| self.by_clock(it))?;
        match start.min(self.now).duration_since(time) > LONGEST_CORRECTION {
            true => Err(format!(
                "{METER}: the last reading is from {time}, too long ago to count"
            )),
            false => Ok(()),
        }
    }

    /// A plain name gets the next revision, so only its dates can show a wrong clock, or a late retry
    /// that would undo a correction. A date that is yet to come holds up nothing.
    pub fn admit_plain_meter(
        &self,
        rows: &MeterRows,
        (revision, standing): &(Revision, Arc<MeterRows>),
        inputs: Option<&Inputs>,
    ) -> Result<(), String> {
        if self.known.cycle.is_none() && standing.is_empty() {
            return Ok(());
        }
        let start = self.start(inputs);
        let (time, _) = (self.reading(rows, inputs, start)).map_err(|it| self.by_clock(it))?;
        // A trial's time is its cycle's, which may be long past.
        let has_come =
            |time| time <= self.now + CLOCK_ERROR && (time <= start + PERIOD || self.known.is_live);
        // Nobody can outrun a numbered feed, and no plain file is a retry of one.
        let is_mending =
            revision.amendment == 0 && *revision != Revision::FIRST && self.is_present(time);
        match self.last_date(standing, inputs) {
            Some(held) if time < held && has_come(held) && !is_mending => Err(format!(
                "{METER}: its last reading is from {time}, and a later one stands, from {held}"
            )),
            _ => Ok(()),
        }
    }

    /// Refuses rows whose last is in another unit, whatever their dates.
    pub fn admit_size(&self, rows: &MeterRows, inputs: Option<&Inputs>) -> Result<(), String> {
        rows.values()
            .next_back()
            .map_or(Ok(()), |it| check_size(*it, inputs))
    }

    fn by_clock(&self, cause: String) -> String {
        match self.known.cycle {
            None if !cause.ends_with('?') => {
                format!("{cause}. That is by the clock, since {NO_CYCLE}")
            }
            _ => cause,
        }
    }

    /// The date of the last row that is not in the future.
    pub fn last_date(&self, rows: &MeterRows, inputs: Option<&Inputs>) -> Option<Timestamp> {
        let last = self.last_row(rows, None, self.start(inputs));
        last.ok().map(|it| it.0)
    }

    /// That of the cycle. None that the area can serve starts before its forecast.
    fn start(&self, inputs: Option<&Inputs>) -> Timestamp {
        let guess = || inputs.map_or(self.now, |it| self.now.max(it.area.forecast.start));
        self.known.cycle.map_or_else(guess, |it| it.0)
    }

    /// Whether a reading of that date can't have been taken yet.
    pub fn is_future(&self, time: Timestamp) -> bool {
        match self.known.cycle {
            Some(_) if self.known.is_live => time > self.now + CLOCK_ERROR,
            Some((start, _)) => time > start + PERIOD * 2,
            None => false,
        }
    }

    /// The row that counts for a cycle that starts then. With no `inputs`, only the registry checks
    /// its size.
    pub fn reading(
        &self,
        rows: &MeterRows,
        inputs: Option<&Inputs>,
        start: Timestamp,
    ) -> Result<Reading, String> {
        let (time, exchange) = self.last_row(rows, inputs, start)?;
        // Wrong clocks may have put the cycle far ahead, and it is readings of the present that show it.
        if start.duration_since(time) > LONGEST_PROJECTION && !self.is_present(time) {
            return Err(format!(
                "{METER}: the last reading is from {time}, over 2 hours before the first period"
            ));
        }
        Ok((time, exchange))
    }

    fn last_row(
        &self,
        rows: &MeterRows,
        inputs: Option<&Inputs>,
        start: Timestamp,
    ) -> Result<Reading, String> {
        let Some((&time, &[p, q])) = rows.range(..=self.latest_reading(rows, start)).next_back()
        else {
            return Err(self
                .in_future(rows, start)
                .unwrap_or(format!("{METER} has no reading")));
        };
        check_size([p, q], inputs)?;
        Ok((time, [p, q]))
    }

    pub fn is_present(&self, time: Timestamp) -> bool {
        self.known.is_live && self.now.duration_since(time).abs() <= PERIOD * 2
    }

    /// A row can be ahead of the clock only in a trial, or where gates were closed well ahead of it.
    /// Even there it must not hide one that is not.
    fn latest_reading(&self, rows: &MeterRows, start: Timestamp) -> Timestamp {
        let now = self.now + CLOCK_ERROR;
        let past = rows.range(..=now).next_back();
        let is_usable = past.is_some_and(|it| start.duration_since(*it.0) <= LONGEST_PROJECTION);
        let is_on_time = self.known.is_timed || start <= now + PERIOD * 2;
        match (is_usable || is_on_time) && self.known.is_live {
            true => now,
            false => now.max(start + PERIOD),
        }
    }

    /// Names a row that is passed over.
    pub fn in_future(&self, rows: &MeterRows, start: Timestamp) -> Option<String> {
        let last = rows.keys().next_back();
        let last = last.filter(|it| **it > self.latest_reading(rows, start));
        last.map(|time| format!("{METER}: a reading is dated {time}, in the future"))
    }
}

fn check_size([p, q]: [f64; 2], inputs: Option<&Inputs>) -> Result<(), String> {
    match inputs.is_some_and(|it| p.abs().max(q.abs()) > it.most_mw()) {
        true => Err(format!(
            "{METER}: {p} MW and {q} Mvar is far beyond this area's devices: is it in kW?"
        )),
        false => Ok(()),
    }
}

/// Loads with no such column stay flat, which a feed that has renamed it doesn't mean.
fn keeps_load(new: &Forecast, previous: &Inputs, inputs: &Inputs) -> Result<(), String> {
    let has_load = |it: &Forecast| it.series("load", it.start, 1) != Ok(None);
    let is_followed = (inputs.area.devices.iter()).any(|it| it.profile == Profile::Load);
    match has_load(&previous.area.forecast) && !has_load(new) && is_followed {
        true => Err(format!(
            "{FORECAST}: it has no column load, which the network's loads follow"
        )),
        false => Ok(()),
    }
}

/// How many periods it has from `start` on.
fn covered(forecast: &Forecast, start: Timestamp) -> usize {
    (forecast.rows(start, 1)).map_or(0, |rows| forecast.periods - rows.start)
}
