//! Takes in meter readings, and files them and each period's mean.
//!
//! The archive gets every reading, and the ledger keeps only an area's latest, to make their means.
//! A reading for an earlier period reopens it: a statement then makes that mean from the archive.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::meter::Meter;
use super::rows::{Mean, Rank, Row, Rows, before, is_mark, period_of};
use super::{CYCLES_OPEN_V6, MeterReading, Metering};
use crate::area::advance;
use crate::fallback::CLOCK_TOLERANCE;
use crate::outcome::require;
use crate::record::Step;
use crate::{Cycle, Declare, EventKind, Ledger, Limits, Outcome, Record, Reply, Rule, Stamp};

/// A reading counts until this many cycles have ended after its own. It is six weeks, since a
/// month's statement is where a gap is noticed.
const CYCLES_OPEN: usize = 6 * 672;

/// Readings for the accounts alone. They change the fallback only by correcting its own reading.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddReadings {
    pub area: String,
    /// `None` from a copy that doesn't run the area.
    pub stamp: Option<Stamp>,
    pub readings: Vec<MeterReading>,
}

/// What one call changed in the readings of one period.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FiledRows {
    /// The one that covers them, or else the one that was under way.
    pub cycle: u64,
    pub area: String,
    /// `None` withdraws a reading whose date was wrong.
    pub(super) rows: Vec<(Timestamp, Option<Row>)>,
}

/// One period's mean. A later record of the same period replaces it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Metered {
    pub cycle: u64,
    pub area: String,
    pub start: Timestamp,
    pub(super) mean: Filed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Filed {
    Made(Mean),
    /// It must be made from the readings that are filed under these cycles.
    Reopened(RangeInclusive<u64>),
    /// The same for a period that may have a sum, which stands unless readings have come since that time.
    /// Sales before then left no trace, so it says whose readings they are.
    Upgraded(RangeInclusive<u64>, (Timestamp, String)),
}

impl Metered {
    /// The cycles whose [`FiledRows`] a statement needs for it.
    pub fn rests_on(&self) -> Option<RangeInclusive<u64>> {
        match &self.mean {
            Filed::Made(_) => None,
            Filed::Reopened(cycles) | Filed::Upgraded(cycles, _) => Some(cycles.clone()),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Meters {
    pub(super) areas: BTreeMap<String, Meter>,
    /// Of the cycles before those in [`super::Accounts`], oldest first.
    starts: VecDeque<Timestamp>,
    /// By start, the periods that had readings before any cycle covered them, and the first cycle
    /// that those were filed under.
    filed_early: BTreeMap<Timestamp, u64>,
}

impl Meters {
    pub(super) fn keep_start(&mut self, start: Timestamp) {
        if !self.areas.is_empty() {
            self.starts.push_back(start);
        }
        if self.starts.len() > CYCLES_OPEN - CYCLES_OPEN_V6
            && let Some(closed) = self.starts.pop_front()
        {
            self.filed_early = self.filed_early.split_off(&closed);
        }
    }

    pub(crate) fn reopen_from(&mut self, start: Timestamp) {
        (self.areas.values_mut()).for_each(|it| it.verdicts.forget_from(start));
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

/// How a call's readings bear on those that are known, unless they have a rank.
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
        mut declare: Declare,
        is_whole: bool,
        metering: Metering,
        step: &mut Step,
    ) -> Outcome {
        let (id, at) = (&declare.stamp.area.clone(), declare.fallback.metered_at);
        let is_fresh = declare.stamp.counter > self.area(id)?.fallback_counter;
        // A successor or an old disk may have missed its correction.
        let own = metering.earlier.iter().rfind(|it| is_whole && it.at == at);
        let is_outranked = |standing: Rank| match own.map_or(Rank::Unranked, |it| it.rank) {
            Rank::Unranked => is_whole && standing.revision().is_some(),
            own => own.in_effect() < standing,
        };
        if let Some((figure, _)) = self.usable_row(id, at).filter(|it| is_outranked(it.1)) {
            declare.fallback.base = figure;
        }
        let whole = is_whole.then_some(declare.fallback.base);
        let outcome = self.declare(declare, is_whole, step);
        let (newest, force) = match &outcome {
            Ok(Reply::Done) => (Some(self.read_exchange(id)), Force::EndsAt(at)),
            // What can't be a fallback was drawn all the same.
            Err(refusal) if is_fresh && refusal.rule == Rule::Limits => (whole, Force::Corrects),
            _ => return outcome,
        };
        let account = self.account(id);
        account.drift_mva = metering.drift_mva.or(account.drift_mva);
        let mut readings = metering.earlier;
        if !(readings.iter()).any(|it| it.at == at && it.rank != Rank::Unranked) {
            readings.extend(newest.map(|exchange| MeterReading::new(at, exchange)));
        }
        self.take_readings(id, readings, force, step).and(outcome)
    }

    /// The figure that stands for that date, if it could be a fallback, and its rank.
    fn usable_row(&self, id: &str, at: Timestamp) -> Option<([f64; 2], Rank)> {
        let row = self.meters.areas.get(id)?.rows.get(&at)?;
        let limits = self.areas[id].terms.limits();
        row.figure
            .filter(|it| limits.admit(it))
            .zip(Some(row.rank).filter(|it| *it != Rank::Unranked))
    }

    /// A reading with a date that can't be taken fails the call, but holds up no other.
    pub(crate) fn add_readings(&mut self, mut add: AddReadings, step: &mut Step) -> Outcome {
        let owed_until = self.owes_readings_until(&add.area);
        if owed_until.is_none() {
            self.caller(&add.area)?;
        }
        let newest = add.readings.iter().map(|it| it.at).max();
        let is_fresh = match &add.stamp {
            Some(stamp) => advance(&mut self.writer(stamp)?.fallback_counter, stamp)?,
            None => true,
        };
        let until = owed_until.unwrap_or(Timestamp::MAX);
        add.readings.retain(|it| it.at <= until);
        let force = add.stamp.map_or(Force::Fills, |_| Force::Corrects);
        let declared = self.areas[&add.area].fallback.metered_at;
        let has_declared = owed_until.is_none() && add.readings.iter().any(|it| it.at == declared);
        let reply = match is_fresh {
            true => self.take_readings(&add.area, add.readings, force, step)?,
            false => Reply::Repeat,
        };
        if let Some((figure, _)) = self
            .usable_row(&add.area, declared)
            .filter(|_| has_declared)
        {
            self.correct_reading(&add.area, figure, step);
        }
        if let Some(newest) = newest {
            self.check_reached("a meter reading is dated", newest, step)?;
            require!(
                newest <= until,
                Limits,
                "the area is retired, so no reading after {until} counts"
            );
        }
        Ok(reply)
    }

    /// The last date of the readings that a retired area may still add.
    pub fn owes_readings_until(&self, id: &str) -> Option<Timestamp> {
        self.meters.areas.get(id)?.owed_until
    }

    /// Call it when an area's standing changes. A key that was revoked gains nothing by retirement.
    pub(crate) fn note_leaving(&mut self, id: &str, retires_in_good_standing: bool) {
        let until = self.cycle.as_ref().map(|it| before(it.start, -2));
        if let Some(meter) = self.meter_since_v7(id) {
            meter.owed_until = until.filter(|_| retires_in_good_standing);
        }
    }

    pub(crate) fn note_sale(&mut self, id: &str, step: &Step) {
        self.meter_revisions.remove(id);
        let unbooked = self.cycle.as_ref().map_or(step.at, |it| it.start);
        // A trial's time is its cycle's.
        let at = match self.settings.live {
            true => step.at.min(unbooked),
            false => before(unbooked, 1),
        };
        if let Some(meter) = self.meter_since_v7(id) {
            meter.sales.push(at);
            meter.owed_until = None;
        }
    }

    /// For the commands that older logs have too.
    fn meter_since_v7(&mut self, id: &str) -> Option<&mut Meter> {
        (!self.meters.areas.is_empty()).then(|| self.meter(id))
    }

    fn meter(&mut self, id: &str) -> &mut Meter {
        let last_summed = self.account(id).tally.as_ref().map(|it| it.start);
        self.meters.areas.entry(id.into()).or_insert(Meter {
            last_summed,
            ..Meter::default()
        })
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
        let wrong_after = match force {
            Force::EndsAt(at) => at.max(step.at.checked_add(CLOCK_TOLERANCE).unwrap_or(at)),
            _ => Timestamp::MAX,
        };
        readings.retain(|it| it.at <= present.latest_time(step.at).min(wrong_after));
        self.leave_out_old(id, &mut readings, &present, step);
        if force != Force::Fills {
            let last_summed = self.meter(id).last_summed;
            self.finish_sum(id, last_summed, &readings, &present, step);
        }
        let new = self.rows_of(id, &readings, force, &present, step.at);

        // Neither a wrong date nor a wrong clock alone may end the running period. A trial's time is its cycle's.
        let now = (self.areas[id].fallback.metered_at).min(step.at.max(before(present.start, 2)));
        let running = period_of(now, present.start).unwrap_or(now);
        let operator = self.areas[id].operator.clone();
        let meter = self.meter(id);
        meter.upgraded.get_or_insert((step.at, operator));
        let wrong = meter.withdraw_after(wrong_after, present.start);
        let new = meter.add(new, present.start);
        let newest = meter.rows.keys().next_back().map_or(now, |it| *it);
        meter.forget_before(meter.verdicts.open_from(running));

        let mut wild = new
            .iter()
            .filter(|it| it.1.figure.is_none() && !is_mark(*it.0));
        if let Some((first, _)) = wild.next() {
            let detail = format!(
                "the meter reading of {first}, and {} more, lie far beyond its limits, and leave \
                 their periods unpaid",
                wild.count()
            );
            step.tell(id, EventKind::Refused, detail);
        }
        let changes = new.into_iter().map(|(at, row)| (at, Some(row)));
        let changes = Vec::from_iter(changes.chain(wrong.into_iter().map(|at| (at, None))));
        self.file_rows(id, &changes, &present, step);
        self.file_means(id, before(newest, 1).min(present.start), &present, step);
        Ok(Reply::Done)
    }

    fn rows_of(
        &mut self,
        id: &str,
        readings: &[MeterReading],
        force: Force,
        present: &Cycle,
        now: Timestamp,
    ) -> Rows {
        let limits = self.areas[id].terms.limits();
        if let Some(sent) = readings.iter().filter_map(|it| it.rank.revision()).max() {
            let highest = self.meter_revisions.entry(id.into()).or_default();
            *highest = sent.max(*highest);
        }
        let meter = self.meter(id);
        let unstated = match force {
            Force::Fills => Rank::Unranked,
            _ => Rank::Timed(now.max(meter.last_accepted)),
        };
        let rows = readings.iter().map(|it| {
            let row = Row {
                figure: Some(it.exchange).filter(|it| limits.could_meter(*it)),
                rank: match it.rank {
                    Rank::Unranked => unstated,
                    // Areas go by most of the replicas' clocks, and the leader's may be slow.
                    Rank::Timed(time) if time > present.latest_time(now) => unstated,
                    stated => stated.in_effect(),
                },
                tenure: meter.sales.len() as u32,
            };
            meter.last_accepted = meter.last_accepted.max(row.rank.time().unwrap_or_default());
            (it.at, row)
        });
        rows.collect()
    }

    /// Leaves out those of periods that are settled, and those from before a sale.
    fn leave_out_old(
        &mut self,
        id: &str,
        readings: &mut Vec<MeterReading>,
        present: &Cycle,
        step: &mut Step,
    ) {
        let oldest = *self.starts(present).next().expect("the present one is");
        let first = self.accounts.since.map_or(oldest, |it| it.1);
        let sale = self.meter(id).sales.iter().max().copied();
        let (until, why) = match sale.filter(|it| *it > oldest) {
            Some(sale) => (sale, "are of its former operator's time, and don't count"),
            None => (oldest, "came too late to count"),
        };
        let late = (readings.iter()).filter(|it| first < it.at && it.at <= until);
        if let count @ 1.. = late.count() {
            let detail = format!("{count} meter readings from before {until} {why}");
            step.tell(id, EventKind::Refused, detail);
        }
        readings.retain(|it| it.at >= before(oldest, 1) && Some(it.at) > sale);
    }

    /// Of the cycles that can take a reading, oldest first.
    fn starts<'a>(&'a self, present: &'a Cycle) -> impl DoubleEndedIterator<Item = &'a Timestamp> {
        let ended = self.meters.starts.iter().chain(&self.accounts.starts);
        ended.chain([&present.start])
    }

    fn cycle_of(&self, start: Timestamp, present: &Cycle) -> Option<u64> {
        let back = self.starts(present).rev().position(|it| *it <= start)?;
        Some(present.number - back as u64)
    }

    /// A mean can rest on readings of the period before, and of the two after.
    fn behind(&self, cycle: u64, start: Timestamp, present: &Cycle) -> RangeInclusive<u64> {
        let ends = [1, -2].map(|it| before(start, it));
        let [first, last] = ends.map(|it| self.cycle_of(it, present).unwrap_or(cycle));
        let early = self.meters.filed_early.range(ends[0]..=ends[1]);
        let first = early.fold(first.min(cycle.saturating_sub(1)), |first, it| {
            first.min(*it.1)
        });
        first..=last.max(cycle + 2)
    }

    fn file_rows(
        &mut self,
        id: &str,
        changes: &[(Timestamp, Option<Row>)],
        present: &Cycle,
        step: &mut Step,
    ) {
        let period = |at| period_of(at, present.start).unwrap_or(at);
        for rows in changes.chunk_by(|a, b| period(a.0) == period(b.0)) {
            let start = period(rows[0].0);
            if start > present.start {
                (self.meters.filed_early.entry(start)).or_insert(present.number);
            }
            let oldest = || present.number + 1 - self.starts(present).count() as u64;
            step.records.push(Record::Rows(FiledRows {
                cycle: self.cycle_of(start, present).unwrap_or_else(oldest),
                area: id.into(),
                rows: rows.into(),
            }));
        }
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
        let due = Vec::from_iter(self.meter(id).unfiled.extract_if(..=last, |_, _| true));
        let (had_alarm, drift_mva) = (self.missed_setpoints(id).is_some(), self.drift_mva(id));
        for (start, mean) in due {
            let Some(cycle) = self.cycle_of(start, present) else {
                continue;
            };
            let meter = &self.meters.areas[id];
            let upgraded = meter
                .upgraded
                .clone()
                .filter(|_| Some(start) <= meter.last_summed);
            step.records.push(Record::Metered(Metered {
                cycle,
                area: id.into(),
                start,
                mean: match (upgraded, mean) {
                    (Some(since), _) => Filed::Upgraded(self.behind(cycle, start, present), since),
                    (None, Some(mean)) => Filed::Made(mean),
                    (None, None) => Filed::Reopened(self.behind(cycle, start, present)),
                },
            }));
            let meter = self.meters.areas.get_mut(id).expect("it has a meter");
            if let Some(mean) = mean.filter(|_| Some(start) > meter.last_summed) {
                let misses = &mut self.accounts.areas.entry(id.into()).or_default().misses;
                misses.judge(&mut meter.verdicts, start, mean, drift_mva);
            }
        }
        self.tell_of_misses(id, had_alarm, step);
    }
}
