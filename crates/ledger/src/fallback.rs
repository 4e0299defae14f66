//! An area's fallback: its last reading, plus the sections gained since, less those lost.
//!
//! Nobody edits the reading. The figure is derived from it and from each tie's switches, so the
//! order in which those arrive doesn't matter.

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use summary::PERIOD;

use crate::area::advance;
use crate::outcome::require;
use crate::record::Step;
use crate::{Declare, EventKind, Fallback, Ledger, Outcome, Refusal, Reply, Stamp, Tie};

/// How to take an area's [`Fallback`]. An area without one has a base that holds no section.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reading {
    /// The declaration that brought it. `None` for an enrolment's.
    stamp: Option<Stamp>,
    /// Its date, or when it was declared if that is earlier.
    at: Timestamp,
    /// No earlier reading may replace it, once the clock is near its date.
    is_firm: bool,
    /// Its base is the meter's own figure.
    is_whole: bool,
    /// Its base is an enrolment's, which holds no section whenever the ties switched.
    is_bare: bool,
    /// By tie, how often to add the section to the base to get what the meter read.
    taken_out: BTreeMap<String, i32>,
}

/// A reading that is dated less far ahead than this may be right.
pub(crate) const CLOCK_TOLERANCE: SignedDuration = SignedDuration::from_mins(1);
/// No more sections are tried in every combination.
const MOST_COMBINED: usize = 10;

impl Fallback {
    /// Whether its base and some of its sections come to this reading. An older log kept only a
    /// tie's last switch, so the split is the only record of which sections the meter held.
    fn was_split_from(&self, whole: &Self) -> bool {
        let mut sums = vec![self.base];
        for load in self.sections.values().take(MOST_COMBINED) {
            sums.extend(sums.clone().into_iter().map(|sum| add(sum, 1, *load)));
        }
        let is_read = |sum: &[f64; 2]| add(*sum, -1, whole.base).iter().all(|it| it.abs() < 1e-9);
        self.metered_at == whole.metered_at && !self.sections.is_empty() && sums.iter().any(is_read)
    }
}

impl Ledger {
    /// `is_whole` says that the base holds the sections that the area fed when it was read.
    pub(crate) fn declare(&mut self, declare: Declare, is_whole: bool, step: &mut Step) -> Outcome {
        let (id, fallback) = (&declare.stamp.area.clone(), &declare.fallback);
        let area = self.writer(&declare.stamp)?;
        if !is_whole {
            area.check_ties(declare.ties_revision)?;
        }
        let is_fresh = advance(&mut area.fallback_counter, &declare.stamp)?;
        let last = self.readings.get(id);
        if last.is_some_and(|last| last.stamp.as_ref() == Some(&declare.stamp)) {
            return Ok(Reply::Repeat);
        }
        let is_of_older_log = last.is_none_or(|last| last.stamp.is_none() && !last.is_bare);
        if is_whole && is_of_older_log && self.areas[id].fallback.was_split_from(fallback) {
            return Ok(Reply::Repeat);
        }
        let admitted = self.admit_fallback(id, fallback, is_whole, step);
        if let (true, Err(refusal)) = (is_fresh, &admitted) {
            self.area_mut(id)?.refuse_fallback(id, refusal, step);
        }
        admitted?;
        let counter = declare.stamp.counter;
        require!(is_fresh, Overtaken, "write {counter} does not stand");
        let held = self.areas[id].fallback.metered_at;
        let is_firm = self.readings.get(id).is_some_and(|it| it.is_firm)
            && held.duration_since(step.at) < CLOCK_TOLERANCE;
        require!(
            fallback.metered_at >= held || !is_firm,
            Overtaken,
            "the meter reading is dated {}, and a later one stands, from {held}",
            fallback.metered_at
        );

        let (cycle, dated) = (self.present(step.cycle)?, fallback.metered_at);
        let mut reading = Reading {
            stamp: Some(declare.stamp.clone()),
            at: cycle.no_later_than(dated, step.at),
            is_firm: self.settings.live || dated.duration_since(cycle.start) <= PERIOD,
            is_whole,
            is_bare: false,
            taken_out: BTreeMap::new(),
        };
        // An area that restarts declares its last reading again.
        if let Some(last) = self.readings.get(id).filter(|_| dated == held) {
            reading.at = reading.at.min(last.at);
        }
        let ([p, q], what) = (fallback.base, if is_whole { "reading" } else { "base" });
        let detail = format!("declared a {what} of {p:.3} MW and {q:.3} Mvar, metered at {dated}");
        self.telling_neighbours(id, step, |ledger, step| {
            let area = ledger.area_mut(id)?;
            (area.fallback, area.refused_fallback) = (declare.fallback, None);
            area.tell(id, step, EventKind::Declared, detail);
            ledger.keep_reading(id, reading);
            Ok(Reply::Done)
        })
    }

    /// An area declares one reading again whenever its sections' loads change. What the meter held stays the same.
    pub(crate) fn keeping_read_loads(
        &mut self,
        id: String,
        declare: impl FnOnce(&mut Self) -> Outcome,
    ) -> Outcome {
        let is_whole = self.readings.get(&id).is_some_and(|it| it.is_whole);
        let before = is_whole.then(|| self.as_read(&id).clone());
        let reply = declare(self)?;
        let now = &self.areas[&id].fallback;
        match before.filter(|it| it.metered_at == now.metered_at && it.sections != now.sections) {
            Some(first) => self.first_declared.insert(id, first),
            None => self.first_declared.remove(&id),
        };
        Ok(reply)
    }

    /// The area's reading, with the sections' loads of its own time.
    fn as_read(&self, area: &str) -> &Fallback {
        let now = &self.areas[area].fallback;
        let first = self.first_declared.get(area);
        (first.filter(|it| it.metered_at == now.metered_at)).unwrap_or(now)
    }

    /// Gives the declared reading the figure of a later delivery with the same date.
    pub(crate) fn correct_reading(&mut self, id: &str, figure: [f64; 2], step: &mut Step) {
        let is_whole = self.readings.get(id).is_some_and(|it| it.is_whole);
        let area = self.areas.get_mut(id).expect("it is enrolled");
        if is_whole && std::mem::replace(&mut area.fallback.base, figure) != figure {
            let ([p, q], dated) = (figure, area.fallback.metered_at);
            let detail = format!("corrected the reading of {dated} to {p:.3} MW and {q:.3} Mvar");
            area.tell(id, step, EventKind::Declared, detail);
        }
    }

    fn admit_fallback(
        &self,
        id: &str,
        fallback: &Fallback,
        is_whole: bool,
        step: &Step,
    ) -> Result<(), Refusal> {
        self.check_reached("the meter reading is dated", fallback.metered_at, step)?;
        let limits = self.areas[id].terms.limits();
        fallback.check_within(&limits)?;
        let fed = self.ties_of(id);
        let fed = fed.filter(|(_, tie)| !is_whole && tie.feeder == id);
        let loads = fed.filter_map(|(name, _)| fallback.sections.get(name));
        let sum = loads.fold(fallback.base, |sum, load| add(sum, 1, *load));
        limits.require("the fallback is", sum)
    }

    /// A neighbour may rest on this area's figure for a section, and its watchers must then hear.
    pub(crate) fn telling_neighbours(
        &mut self,
        id: &str,
        step: &mut Step,
        change: impl FnOnce(&mut Self, &mut Step) -> Outcome,
    ) -> Outcome {
        let others = self.neighbours(id).map(str::to_owned);
        let before = Vec::from_iter(others.map(|it| (self.fallback_exchange(&it), it)));
        let reply = change(self, step)?;
        for (exchange, other) in before {
            if self.fallback_exchange(&other) != exchange {
                self.area_mut(&other)?.revision = step.revision;
            }
        }
        Ok(reply)
    }

    /// Notes which sections the area's present base was split under.
    fn keep_reading(&mut self, id: &str, mut reading: Reading) {
        let ties = self.ties_of(id).filter(|_| !reading.is_whole);
        let fed = ties.map(|(name, tie)| (name.clone(), self.fed_when_read(id, &reading, tie)));
        reading.taken_out = fed.collect();
        self.readings.insert(id.to_owned(), reading);
    }

    /// Call it before the area's ties change. Only an older log leaves an area without a reading.
    pub(crate) fn pin_reading(&mut self, id: &str) {
        if !self.readings.contains_key(id) {
            let has_never_run = self.areas[id].incarnation == 0;
            self.keep_undeclared(id, has_never_run);
        }
    }

    /// Call it once an enrolment has replaced the area's fallback.
    pub(crate) fn take_as_bare(&mut self, id: &str) {
        self.keep_undeclared(id, true);
    }

    fn keep_undeclared(&mut self, id: &str, is_bare: bool) {
        let reading = Reading {
            stamp: None,
            at: self.areas[id].fallback.metered_at,
            is_firm: false,
            is_whole: false,
            is_bare,
            taken_out: BTreeMap::new(),
        };
        self.keep_reading(id, reading);
    }

    /// A meter that was read before its area's tie was added held the section all the same. Only a
    /// base that was split with the tie in mind lacks it.
    pub(crate) fn meet_section(&mut self, feeder: &str, tie: &str) {
        let has_figure = self.areas[feeder].fallback.sections.contains_key(tie);
        if let Some(reading) = self.readings.get_mut(feeder) {
            let lacks = !reading.is_whole && (has_figure || reading.stamp.is_none());
            reading.taken_out.insert(tie.to_owned(), lacks.into());
        }
    }

    pub(crate) fn forget_section(&mut self, area: &str, tie: &str) {
        if let Some(reading) = self.readings.get_mut(area) {
            reading.taken_out.remove(tie);
        }
    }

    /// Changes a tie's switches in a way that says nothing new about the readings in hand.
    pub(crate) fn keeping_readings(
        &mut self,
        id: &str,
        tie: &mut Tie,
        edit: impl FnOnce(&mut Tie),
    ) {
        let before = tie.clone();
        edit(tie);
        for area in [&tie.feeder, &tie.neighbour] {
            let mut reading = self.readings[area].clone();
            let [was, is] = [&before, tie].map(|tie| self.fed_when_read(area, &reading, tie));
            *reading.taken_out.entry(id.to_owned()).or_default() += is - was;
            self.readings.insert(area.clone(), reading);
        }
    }

    /// Whether its fallback is from its meter, and not from an application.
    pub(crate) fn has_reading(&self, area: &str) -> bool {
        let has_run = self.areas[area].incarnation > 0;
        self.readings.get(area).map_or(has_run, |it| !it.is_bare)
    }

    /// The areas whose fallback may rest on this one's figures.
    pub fn neighbours<'a>(&'a self, area: &'a str) -> impl Iterator<Item = &'a str> {
        self.ties_of(area).map(move |(_, tie)| tie.other(area))
    }

    pub(crate) fn read_at(&self, area: &str) -> Option<Timestamp> {
        Some(self.readings.get(area)?.at)
    }

    fn fed_when_read(&self, area: &str, reading: &Reading, tie: &Tie) -> i32 {
        let dated = self.areas[area].fallback.metered_at;
        (tie.feeder_when(area, dated, reading.at) == area).into()
    }

    /// How often a tie's section counts on top of the area's base, and its load, unless it doesn't.
    /// If the area has declared no load for it, its neighbour's figure stands in.
    pub(crate) fn section_gained(&self, area: &str, id: &str) -> Option<(i32, [f64; 2])> {
        let tie = &self.ties[id];
        let reading = self.readings.get(area).filter(|it| !it.is_bare);
        let held = reading.map_or(0, |reading| {
            self.fed_when_read(area, reading, tie) - reading.taken_out.get(id).unwrap_or(&0)
        });
        let gained = i32::from(tie.feeder == area) - held;
        // A lost section comes off as the meter held it, whatever it does now.
        let lost = self.as_read(area).sections.get(id).filter(|_| gained < 0);
        (gained != 0).then_some((gained, lost.copied().or(self.section_load(area, id))?))
    }

    pub(crate) fn section_load(&self, area: &str, id: &str) -> Option<[f64; 2]> {
        let declared = |area: &str| self.areas[area].fallback.sections.get(id).copied();
        declared(area).or(declared(self.ties[id].other(area)))
    }

    /// What the meter showed in the declaration that has just been taken, whatever has switched since.
    pub(crate) fn read_exchange(&self, area: &str) -> [f64; 2] {
        let fed = self.readings[area].taken_out.iter();
        let fed = fed.filter_map(|(id, times)| Some((*times, self.section_load(area, id)?)));
        let base = self.areas[area].fallback.base;
        fed.fold(base, |sum, (times, load)| add(sum, times, load))
    }

    /// What the area exchanges now, whatever its limits.
    pub(crate) fn true_exchange(&self, area: &str) -> [f64; 2] {
        let sections = (self.ties_of(area)).filter_map(|(id, _)| self.section_gained(area, id));
        let base = self.areas[area].fallback.base;
        sections.fold(base, |sum, (gained, load)| add(sum, gained, load))
    }

    /// The same, as far as its limits allow.
    pub(crate) fn fallback_exchange(&self, area: &str) -> [f64; 2] {
        let sum = self.true_exchange(area);
        let limits = self.areas[area].terms.limits;
        limits.map_or(sum, |limits| limits.nearest(sum))
    }
}

fn add(sum: [f64; 2], times: i32, load: [f64; 2]) -> [f64; 2] {
    [0, 1].map(|axis| sum[axis] + f64::from(times) * load[axis])
}
