//! The checks that a live file must pass to displace the last good one. They depend on what the
//! registry says, so a file that fails them is judged again when that changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use grid::{Forecast, PERIOD, Profile};
use jiff::{Timestamp, TimestampRound, Unit};

use super::charge::LONGEST_PROJECTION;
use super::{FORECAST, Inputs, METER, Switch, TIE_SWITCHES};
use crate::agent::Setting;
use crate::station::clock::{Clock, Now};
use crate::station::record::CLOCK_ERROR;
use crate::station::telecontrol::PointId;

/// What an exchange schedules, unless the registry says otherwise.
const USUAL_PERIODS: usize = 96;

/// When it was taken, and the exchange.
pub type Reading = (Timestamp, [f64; 2]);

/// What the area knows of the time and the cycle.
#[derive(Clone, Default, PartialEq)]
pub struct Horizon {
    pub clock: Clock,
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
    known: Horizon,
    now: Timestamp,
}

impl Arrivals {
    /// The registry would refuse a feeder that is neither of its tie's areas.
    pub fn admit_switches(&self, inputs: &Inputs) -> Result<(), String> {
        let neighbours = &self.known.neighbours;
        for Switch { tie, feeder, .. } in &inputs.switches {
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
        // Loads with no such column stay flat, which a feed that has renamed it doesn't mean.
        let has_load = |it: &Forecast| it.series("load", it.start, 1) != Ok(None);
        let mut devices = inputs.area.devices.iter();
        if has_load(old) && !has_load(new) && devices.any(|it| it.profile == Profile::Load) {
            return Err(format!(
                "{FORECAST}: it has no column load, which the network's loads follow"
            ));
        }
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
                "{FORECAST}: it doesn't cover the day ahead, and the cycle is not yet known"
            ));
        }
        match covered(new, start) >= covered(old, start).clamp(1, periods.max(1)) {
            true => Ok(()),
            false => (new.rows(start, periods).map(drop)).map_err(|error| error.to_string()),
        }
    }

    /// It must have a reading that can be declared. A sender's late retry gives way to the reading that
    /// overtook it, as in the registry, but a date that is yet to come holds up nothing.
    pub fn admit_meter(&self, inputs: &Inputs, previous: Option<&Inputs>) -> Result<(), String> {
        let (cycle, now) = (self.known.cycle, self.now);
        let start = match cycle {
            Some((start, _)) => start,
            // It displaces nothing, and is judged again before it is declared.
            None if previous.is_none_or(|it| it.meter.is_empty()) => return Ok(()),
            // No cycle that it can serve starts before its forecast.
            None => now.max(inputs.area.forecast.start),
        };
        let reading = self.reading(&inputs.meter, Some(inputs), start);
        let (time, _) = reading.map_err(|cause| match cycle {
            Some(_) => cause,
            None => format!("{cause}. That is by the clock, since the cycle is not yet known"),
        })?;
        let held = previous.and_then(|it| self.reading(&it.meter, Some(it), start).ok());
        // A trial's time is its cycle's, which may be long past.
        let has_come =
            |time| time <= now + CLOCK_ERROR && (time <= start + PERIOD || self.known.is_live);
        // Nobody can outrun a gateway's samples, and no other sender's file is a retry of theirs.
        let is_mending = previous.is_some_and(|it| it.is_meter_sampled)
            && !inputs.is_meter_sampled
            && self.is_present(time);
        match held.filter(|it| time < it.0 && has_come(it.0) && !is_mending) {
            Some((held, _)) => Err(format!(
                "{METER}: its last reading is from {time}, and a later one stands, from {held}"
            )),
            None => Ok(()),
        }
    }

    /// The row that counts for a cycle that starts then. With no `inputs`, only the registry checks
    /// its size.
    pub fn reading(
        &self,
        rows: &BTreeMap<Timestamp, [f64; 2]>,
        inputs: Option<&Inputs>,
        start: Timestamp,
    ) -> Result<Reading, String> {
        let Some((&time, &[p, q])) = rows.range(..=self.latest_reading(rows, start)).next_back()
        else {
            return Err(self
                .in_future(rows, start)
                .unwrap_or(format!("{METER} has no reading")));
        };
        // Wrong clocks may have put the cycle far ahead, and it is readings of the present that show it.
        if start.duration_since(time) > LONGEST_PROJECTION && !self.is_present(time) {
            return Err(format!(
                "{METER}: the last reading is from {time}, over 2 hours before the first period"
            ));
        }
        if inputs.is_some_and(|it| p.abs().max(q.abs()) > it.most_mw()) {
            return Err(format!(
                "{METER}: {p} MW and {q} Mvar is far beyond this area's devices: is it in kW?"
            ));
        }
        Ok((time, [p, q]))
    }

    fn is_present(&self, time: Timestamp) -> bool {
        self.known.is_live && self.now.duration_since(time).abs() <= PERIOD * 2
    }

    /// A row can be ahead of the clock only in a trial, or where gates were closed well ahead of it.
    /// Even there it must not hide one that is not.
    fn latest_reading(&self, rows: &BTreeMap<Timestamp, [f64; 2]>, start: Timestamp) -> Timestamp {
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
    pub fn in_future(
        &self,
        rows: &BTreeMap<Timestamp, [f64; 2]>,
        start: Timestamp,
    ) -> Option<String> {
        let last = rows.keys().next_back();
        let last = last.filter(|it| **it > self.latest_reading(rows, start));
        last.map(|time| format!("{METER}: a reading is dated {time}, in the future"))
    }
}

/// How many periods it has from `start` on.
fn covered(forecast: &Forecast, start: Timestamp) -> usize {
    (forecast.rows(start, 1)).map_or(0, |rows| forecast.periods - rows.start)
}
