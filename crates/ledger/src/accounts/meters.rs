//! Takes in meter readings, and files each period's mean.
//!
//! The ledger keeps only an area's latest readings. To mend an earlier period, the area sends all of
//! that period's readings again. A statement takes the mean that was made from the most, so an area
//! that has lost some spoils nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::PERIOD;

use super::misses::Verdicts;
use super::rows::{Mean, Rows, mean, period_of};
use super::{CYCLES_OPEN_V6, MAX_READINGS, MeterReading, Metering};
use crate::area::advance;
use crate::fallback::CLOCK_TOLERANCE;
use crate::record::Step;
use crate::{Cycle, Declare, EventKind, Ledger, Limits, Outcome, Record, Reply, Rule, Stamp};

/// A reading counts until this many cycles have ended after its own. It is six weeks, since a
/// month's statement is where a gap is noticed.
const CYCLES_OPEN: usize = 6 * 672;
const MOST_KEPT: usize = 2 * MAX_READINGS;

/// Readings for the accounts alone. They leave the fallback as it is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddReadings {
    pub area: String,
    /// `None` from a copy that doesn't run the area. Nothing orders its calls, so they correct nothing.
    pub stamp: Option<Stamp>,
    pub readings: Vec<MeterReading>,
}

/// One period's mean. That of the most readings stands, and of those the last that `corrects`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Metered {
    pub cycle: u64,
    pub area: String,
    pub start: Timestamp,
    pub mean: Mean,
    pub corrects: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Meters {
    pub(super) areas: BTreeMap<String, Meter>,
    /// Of the cycles before those in [`super::Accounts`], oldest first.
    starts: VecDeque<Timestamp>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Meter {
    /// The last period that had a reading under log version 6. Only sums are known of it and of
    /// those before, so they keep that version's rule.
    last_summed: Option<Timestamp>,
    rows: Rows,
    /// By start, the means of periods that are still running, or that no cycle covers yet. Each is
    /// with whether it corrects.
    unfiled: BTreeMap<Timestamp, (Mean, bool)>,
    verdicts: Verdicts,
}

impl Meters {
    pub(super) fn keep_start(&mut self, start: Timestamp) {
        if !self.areas.is_empty() {
            self.starts.push_back(start);
        }
        if self.starts.len() > CYCLES_OPEN - CYCLES_OPEN_V6 {
            self.starts.pop_front();
        }
    }
}

impl Limits {
    /// An area can overdraw its connection, but not many times over, as a figure in kW would have it.
    fn could_meter(&self, exchange: [f64; 2]) -> bool {
        let room = match *self == Self::UNSTATED {
            true => 0.0,
            false => self.largest() / 2.0,
        };
        let nearest = self.nearest(exchange);
        (0..2).all(|axis| (exchange[axis] - nearest[axis]).abs() <= room)
    }
}

/// How a call's readings bear on those that are known.
#[derive(Clone, Copy, PartialEq)]
enum Force {
    Fills,
    Corrects,
    /// It also says that the newest reading has this date, so any that are still in the future were wrong.
    EndsAt(Timestamp),
}

impl Ledger {
    pub(crate) fn declare_metered(
        &mut self,
        declare: Declare,
        is_whole: bool,
        metering: Metering,
        step: &mut Step,
    ) -> Outcome {
        let (id, at) = (&declare.stamp.area.clone(), declare.fallback.metered_at);
        let is_fresh = declare.stamp.counter > self.area(id)?.fallback_counter;
        let whole = is_whole.then_some(declare.fallback.base);
        let outcome = self.declare(declare, is_whole, step);
        let (newest, force) = match &outcome {
            Ok(Reply::Done) => (whole.or(Some(self.true_exchange(id))), Force::EndsAt(at)),
            // What can't be a fallback was drawn all the same.
            Err(refusal) if is_fresh && refusal.rule == Rule::Limits => (whole, Force::Corrects),
            _ => return outcome,
        };
        let account = self.account(id);
        account.drift_mva = metering.drift_mva.or(account.drift_mva);
        let mut readings = metering.earlier;
        readings.extend(newest.map(|exchange| MeterReading { at, exchange }));
        self.take_readings(id, readings, force, step).and(outcome)
    }

    pub(crate) fn add_readings(&mut self, add: AddReadings, step: &mut Step) -> Outcome {
        self.caller(&add.area)?;
        if let Some(stamp) = &add.stamp
            && !advance(&mut self.writer(stamp)?.fallback_counter, stamp)?
        {
            return Ok(Reply::Repeat);
        }
        let force = add.stamp.map_or(Force::Fills, |_| Force::Corrects);
        self.take_readings(&add.area, add.readings, force, step)
    }

    fn take_readings(
        &mut self,
        id: &str,
        mut readings: Vec<MeterReading>,
        force: Force,
        step: &mut Step,
    ) -> Outcome {
        let present = self.present(step.cycle)?.clone();
        (self.accounts.since).get_or_insert((present.number, present.start));
        readings.retain(|it| it.at <= present.latest_time(step.at));
        self.leave_out_old(id, &mut readings, &present, step);
        let last_summed = self.account(id).tally.as_ref().map(|it| it.start);
        let mut meter = self.v7.meters.areas.remove(id).unwrap_or(Meter {
            last_summed,
            ..Meter::default()
        });
        if force != Force::Fills {
            self.finish_sums(id, meter.last_summed, &readings, &present, step);
        }

        // Neither a wrong date nor a wrong clock alone may end the running period. A trial's time is its cycle's.
        let area = &self.areas[id];
        let now = (area.fallback.metered_at).min(step.at.max(before(present.start, 2)));
        let kept_from = before(period_of(now, present.start).unwrap_or(now), 2);
        let limits = area.terms.limits();
        let row = |it: &MeterReading| (it.at, Some(it.exchange).filter(|x| limits.could_meter(*x)));
        let new = Rows::from_iter(readings.iter().map(row));
        let wrong_after = match force {
            Force::EndsAt(at) => at.max(step.at.checked_add(CLOCK_TOLERANCE).unwrap_or(at)),
            _ => Timestamp::MAX,
        };
        let newest = meter.merge(new, force != Force::Fills, kept_from, wrong_after);
        self.v7.meters.areas.insert(id.into(), meter);
        self.file_means(id, before(newest, 1).min(present.start), &present, step);
        Ok(Reply::Done)
    }

    fn leave_out_old(
        &self,
        id: &str,
        readings: &mut Vec<MeterReading>,
        present: &Cycle,
        step: &mut Step,
    ) {
        let oldest = *self.starts(present).next().expect("the present one is");
        let first = self.accounts.since.map_or(oldest, |it| it.1);
        let late = readings
            .iter()
            .filter(|it| first < it.at && it.at <= oldest);
        if let count @ 1.. = late.count() {
            let detail =
                format!("{count} meter readings from before {oldest} came too late to count");
            step.tell(id, EventKind::Refused, detail);
        }
        readings.retain(|it| it.at >= before(oldest, 1));
    }

    /// Of the cycles that can take a reading, oldest first.
    fn starts<'a>(&'a self, present: &'a Cycle) -> impl DoubleEndedIterator<Item = &'a Timestamp> {
        let ended = self.v7.meters.starts.iter().chain(&self.accounts.starts);
        ended.chain([&present.start])
    }

    /// Adds to the history the means of the periods that start by `last`, which `present` or an
    /// earlier cycle must cover.
    pub(super) fn file_means(
        &mut self,
        id: &str,
        last: Timestamp,
        present: &Cycle,
        step: &mut Step,
    ) {
        let meter = self.v7.meters.areas.get_mut(id).expect("it has a meter");
        let due = Vec::from_iter(meter.unfiled.extract_if(..=last, |_, _| true));
        let (had_alarm, drift_mva) = (self.missed_setpoints(id).is_some(), self.drift_mva(id));
        for (start, (mean, corrects)) in due {
            let Some(back) = self.starts(present).rev().position(|it| *it <= start) else {
                continue;
            };
            step.records.push(Record::Metered(Metered {
                cycle: present.number - back as u64,
                area: id.into(),
                start,
                mean,
                corrects,
            }));
            let meter = self.v7.meters.areas.get_mut(id).expect("it has a meter");
            let misses = &mut self.accounts.areas.entry(id.into()).or_default().misses;
            misses.judge(&mut meter.verdicts, start, (mean, corrects), drift_mva);
        }
        self.tell_of_misses(id, had_alarm, step);
    }
}

impl Meter {
    /// Works out each mean that changes, and returns the date of the newest reading. The readings
    /// of the periods from `kept_from` on are kept.
    fn merge(
        &mut self,
        new: Rows,
        corrects: bool,
        kept_from: Timestamp,
        wrong_after: Timestamp,
    ) -> Timestamp {
        let known = self.rows.clone();
        let wrong = self.rows.extract_if(.., |at, _| *at > wrong_after);
        let mut changed = Vec::from_iter(wrong.map(|it| it.0));
        for (&at, &figure) in new.range(..=wrong_after) {
            if known.get(&at).is_none_or(|it| corrects && *it != figure) {
                self.rows.insert(at, figure);
                changed.push(at);
            }
        }
        let own = changed
            .into_iter()
            .filter_map(|at| period_of(at, kept_from));
        let touched = own.flat_map(|start| [1, 0, -1].map(|periods| before(start, periods)));
        for start in BTreeSet::from_iter(touched) {
            let (made, is_kept) = (mean(&self.rows, start), start >= kept_from);
            let waiting = self.unfiled.get(&start);
            match made {
                _ if Some(start) <= self.last_summed || made == mean(&known, start) => {}
                Some(made)
                    if is_kept || waiting.is_none_or(|it| made.displaces(&it.0, corrects)) =>
                {
                    self.unfiled.insert(start, (made, corrects || is_kept));
                }
                None if is_kept => _ = self.unfiled.remove(&start),
                _ => {}
            }
        }
        let newest = self.rows.keys().next_back().copied();
        // The reading before a period says whether the one after it may close it.
        let first = self.rows.range(..=kept_from).next_back().map(|it| *it.0);
        self.rows = self.rows.split_off(&first.unwrap_or(kept_from));
        while self.rows.len() > MOST_KEPT {
            self.rows.pop_first();
        }
        newest.unwrap_or(Timestamp::MIN)
    }
}

pub(super) fn before(time: Timestamp, periods: i32) -> Timestamp {
    time.checked_sub(PERIOD * periods).unwrap_or(time)
}
