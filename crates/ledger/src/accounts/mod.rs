//! What each area was asked for in each cycle's first period, and what its meter showed.
//!
//! Areas send readings, and the means are made here, so that no restart or takeover splits one.

mod gaps;
mod misses;
mod statement;
mod tally;

use std::collections::{BTreeMap, VecDeque};

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::{PERIOD, Part, Prices};

use crate::record::Step;
use crate::{Cycle, Declare, EventKind, Frozen, Ledger, Outcome, Record, Reply};
use gaps::Gaps;
use misses::Misses;
pub use statement::{Course, Line, statement};
pub use tally::MeterReading;
use tally::Tally;

pub const MAX_READINGS: usize = 4000;
/// A reading counts until this many cycles have ended after its own: a week's.
const CYCLES_OPEN: usize = 672;

/// What a declaration brings besides its own reading.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Metering {
    /// The readings since the last declaration, oldest first.
    pub earlier: Vec<MeterReading>,
    /// How far the stated forecast errors can now move the exchange.
    pub drift_mva: Option<f64>,
}

/// What a schedule asks of an area in its first period.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Target {
    pub setpoint: [f64; 2],
    /// `None` on fallback.
    pub plan: Option<[f64; 2]>,
    pub tolerance_mva: f64,
}

impl Target {
    /// `first` is the first plan and tolerance of the summary that the part names.
    pub fn of(part: &Part, first: Option<([f64; 2], Option<f64>)>) -> Self {
        Self {
            setpoint: [0, 1].map(|axis| part.setpoints[0][axis]),
            plan: first.map(|it| it.0),
            tolerance_mva: first.and_then(|it| it.1).unwrap_or(0.0),
        }
    }
}

/// An ended cycle's part of the accounts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Booked {
    pub cycle: u64,
    pub start: Timestamp,
    /// When the next cycle starts. Only a skip makes that more than a period later.
    pub until: Timestamp,
    pub areas: Vec<Booking>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Booking {
    pub area: String,
    pub operator: String,
    pub prices: Prices,
    /// `None` if the cycle was skipped.
    pub target: Option<Target>,
}

/// One period's mean. A later record of the same period replaces it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Metered {
    pub cycle: u64,
    pub area: String,
    pub start: Timestamp,
    pub mean: [f64; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Accounts {
    /// The first cycle that they cover, and its start. No entry of an older log opens them, so each
    /// of those still leaves the records that it first did.
    since: Option<(u64, Timestamp)>,
    /// Of the last cycles to end, oldest first.
    starts: VecDeque<Timestamp>,
    areas: BTreeMap<String, Account>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Account {
    tally: Option<Tally>,
    gaps: Gaps,
    drift_mva: Option<f64>,
    misses: Misses,
}

impl Ledger {
    /// The first cycle that has accounts, and its start.
    pub fn accounts_since(&self) -> Option<(u64, Timestamp)> {
        self.accounts.since
    }

    pub(crate) fn missed_setpoints(&self, id: &str) -> Option<String> {
        self.accounts.areas.get(id)?.misses.alarm()
    }

    fn account(&mut self, id: &str) -> &mut Account {
        self.accounts.areas.entry(id.into()).or_default()
    }

    /// Load and generation can each be well above what the connection carries, but not without bound.
    /// That bound also serves for an area that states no figure.
    fn drift_mva(&mut self, id: &str) -> f64 {
        let terms = &self.areas[id].terms;
        let errors = terms.forecast_error.map_or(0.0, |it| it.load + it.solar);
        let most = 2.0 * errors * terms.limits().largest();
        self.account(id).drift_mva.map_or(most, |it| it.min(most))
    }

    pub(crate) fn declare_metered(
        &mut self,
        declare: Declare,
        is_whole: bool,
        metering: Metering,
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
        // A bad one among them is left out, since the fallback mustn't wait for it to be mended.
        let is_sound = |it: &MeterReading| {
            it.at < at && limits.admit(&it.exchange) && !it.exchange.iter().any(|x| x.is_nan())
        };
        let earlier = metering.earlier.into_iter().filter(is_sound);
        let mut readings = Vec::from_iter(earlier.chain([MeterReading { at, exchange }]));
        readings.sort_by_key(|it| it.at);
        let period = |it: &MeterReading| it.period(present.start);
        for readings in readings.chunk_by(|a, b| period(a) == period(b)) {
            if let Some(start) = period(&readings[0])
                && let Some(cycle) = self.cycle_at(start, &present)
            {
                self.take_readings(id, (cycle, start), readings, step);
            }
        }
        Ok(Reply::Done)
    }

    fn cycle_at(&self, time: Timestamp, present: &Cycle) -> Option<u64> {
        let mut starts = self.accounts.starts.iter().chain([&present.start]).rev();
        Some(present.number - starts.position(|start| *start <= time)? as u64)
    }

    /// They are of one period, and in order.
    fn take_readings(
        &mut self,
        id: &str,
        (cycle, start): (u64, Timestamp),
        readings: &[MeterReading],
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
    fn file(&mut self, id: &str, is_due: impl Fn(&Tally) -> bool, step: &mut Step) {
        let drift_mva = self.drift_mva(id);
        let Account { tally, misses, .. } = self.account(id);
        let Some(tally) = tally.as_mut().filter(|it| !it.is_filed && is_due(it)) else {
            return;
        };
        tally.is_filed = true;
        step.records.push(tally.record(id));
        let had_alarm = misses.alarm().is_some();
        misses.judge(tally.start, tally.mean(), drift_mva);
        let alarm = misses.alarm();
        if alarm.is_some() != had_alarm {
            let detail = alarm.unwrap_or("its meter meets its setpoint again".into());
            let area = self.areas.get_mut(id).expect("it is enrolled");
            area.tell(id, step, EventKind::Alarm, detail);
        }
    }

    /// `targets` has one for each frozen area, or none for a skip.
    pub(crate) fn book(
        &mut self,
        frozen: &Frozen,
        targets: &[Target],
        until: Timestamp,
        step: &mut Step,
    ) {
        let (cycle, start) = (frozen.cycle.number, frozen.cycle.start);
        if self.accounts.since.is_none() && targets.is_empty() {
            return;
        }
        self.accounts.since.get_or_insert((cycle, start));
        if self.accounts.starts.len() == CYCLES_OPEN {
            self.accounts.starts.pop_front();
        }
        self.accounts.starts.push_back(start);
        let mut areas = Vec::new();
        for (index, (id, area)) in frozen.areas.iter().enumerate() {
            // Its meter fell silent in a period that is now over.
            self.file(id, |it| start.duration_since(it.start) > PERIOD, step);
            let (target, drift_mva) = (targets.get(index).copied(), self.drift_mva(id));
            if let Some(target) = target {
                self.account(id).misses.expect(start, target, drift_mva);
            }
            areas.push(Booking {
                area: id.clone(),
                operator: self.areas[id].operator.clone(),
                prices: Prices::new(area.terms.price_per_mwh, area.terms.price_per_mvarh),
                target,
            });
        }
        step.records.push(Record::Booked(Booked {
            cycle,
            start,
            until,
            areas,
        }));
    }
}
