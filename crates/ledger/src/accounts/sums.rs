//! How log version 6 took meter readings: into one running sum for each area. Its entries are
//! replayed, so nothing that they come to may change.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::PERIOD;

use super::{Account, MeterReading, Tally, period_of};
use crate::record::Step;
use crate::{Cycle, Declare, Ledger, Limits, Outcome, Reply};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadingV6 {
    pub at: Timestamp,
    pub exchange: [f64; 2],
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MeteringV6 {
    pub earlier: Vec<ReadingV6>,
    pub drift_mva: Option<f64>,
}

impl From<&MeterReading> for ReadingV6 {
    fn from(&MeterReading { at, exchange, .. }: &MeterReading) -> Self {
        Self { at, exchange }
    }
}

fn is_sound(reading: &ReadingV6, limits: &Limits) -> bool {
    limits.admit(&reading.exchange) && !reading.exchange.iter().any(|x| x.is_nan())
}

impl Ledger {
    pub(crate) fn declare_v6(
        &mut self,
        declare: Declare,
        is_whole: bool,
        metering: MeteringV6,
        step: &mut Step,
    ) -> Outcome {
        let id = &declare.stamp.area.clone();
        if self.declare(declare, is_whole, step)? == Reply::Repeat {
            return Ok(Reply::Repeat);
        }
        let (present, area) = (self.present(step.cycle)?.clone(), &self.areas[id]);
        let (at, limits) = (area.fallback.metered_at, area.terms.limits());
        let exchange = match is_whole {
            true => area.fallback.base,
            false => self.true_exchange(id),
        };
        (self.accounts.since).get_or_insert((present.number, present.start));
        let account = self.account(id);
        account.drift_mva = metering.drift_mva.or(account.drift_mva);
        let earlier = metering.earlier.into_iter();
        let earlier = earlier.filter(|it| it.at < at && is_sound(it, &limits));
        let readings = earlier.chain([ReadingV6 { at, exchange }]);
        self.sum(id, readings.collect(), &present, step);
        Ok(Reply::Done)
    }

    /// Takes those of a later version's readings that are of the `last` period that has a sum.
    pub(super) fn finish_sum(
        &mut self,
        id: &str,
        last: Option<Timestamp>,
        readings: &[MeterReading],
        present: &Cycle,
        step: &mut Step,
    ) {
        let period = |it: &MeterReading| period_of(it.at, present.start);
        let limits = self.areas[id].terms.limits();
        let summed = readings.iter().filter(|it| period(it) == last);
        let summed = summed
            .map(ReadingV6::from)
            .filter(|it| is_sound(it, &limits));
        self.sum(id, summed.collect(), present, step);
        self.file(id, |_| readings.iter().any(|it| period(it) > last), step);
    }

    fn sum(&mut self, id: &str, mut readings: Vec<ReadingV6>, present: &Cycle, step: &mut Step) {
        readings.sort_by_key(|it| it.at);
        let period = |it: &ReadingV6| period_of(it.at, present.start);
        for readings in readings.chunk_by(|a, b| period(a) == period(b)) {
            if let Some(start) = period(&readings[0])
                && let Some(cycle) = self.cycle_at(start, present)
            {
                self.sum_period(id, (cycle, start), readings, step);
            }
        }
    }

    fn cycle_at(&self, time: Timestamp, present: &Cycle) -> Option<u64> {
        let mut starts = self.accounts.starts.iter().chain([&present.start]).rev();
        Some(present.number - starts.position(|start| *start <= time)? as u64)
    }

    /// They are of one period, and in order.
    fn sum_period(
        &mut self,
        id: &str,
        (cycle, start): (u64, Timestamp),
        readings: &[ReadingV6],
        step: &mut Step,
    ) {
        let mut new = Tally::new(cycle, start, readings[0]);
        new.extend(readings);
        let oldest = self
            .accounts
            .starts
            .front()
            .copied()
            .unwrap_or(Timestamp::MIN);
        let Account { tally, gaps, .. } = self.account(id);
        match tally {
            Some(tally) if start < tally.start => {
                step.records
                    .extend(gaps.fill(start).then(|| new.record(id)));
            }
            Some(tally) if start == tally.start => {
                tally.extend(readings);
                // Its cycle may have opened late, after the period had begun.
                tally.is_filed &= std::mem::replace(&mut tally.cycle, cycle) == cycle;
            }
            _ => {
                let since = tally.as_ref().map_or(oldest, |it| it.start + PERIOD);
                gaps.add(since..start, oldest);
                self.file(id, |_| true, step);
                self.account(id).tally = Some(new);
            }
        }
        self.file(id, Tally::is_whole, step);
    }

    /// Adds the area's latest mean to the history, if it is new and `is_due`.
    pub(super) fn file(&mut self, id: &str, is_due: impl Fn(&Tally) -> bool, step: &mut Step) {
        let drift_mva = self.drift_mva(id);
        let Account { tally, misses, .. } = self.account(id);
        let Some(tally) = tally.as_mut().filter(|it| !it.is_filed && is_due(it)) else {
            return;
        };
        tally.is_filed = true;
        step.records.push(tally.record(id));
        let had_alarm = misses.alarm().is_some();
        misses.judge_v6(tally.start, tally.mean(), drift_mva);
        self.tell_of_misses(id, had_alarm, step);
    }
}
