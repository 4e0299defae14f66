//! What each area was asked for in each cycle's first period, and what its meter showed.
//!
//! Areas send readings, and the means are made here, so that no restart or takeover splits one.

mod gaps;
mod meter;
mod meters;
mod misses;
mod moves;
mod rows;
mod statement;
mod sums;
mod tally;

use std::collections::{BTreeMap, VecDeque};

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::{PERIOD, Part, Prices};

use crate::record::Step;
use crate::{EventKind, Frozen, Ledger, Record};
use gaps::Gaps;
pub(crate) use meters::Meters;
pub use meters::{AddReadings, FiledRows, Metered};
use misses::Misses;
pub(crate) use moves::GateSections;
pub use moves::Moved;
use rows::before;
pub use rows::{Mean, MeterReading, Rank, mark_whole_periods, period_of, samples_under};
pub use statement::{Course, Line, statement};
pub use sums::{MeteringV6, ReadingV6};
pub use tally::MeteredV6;
use tally::Tally;

pub const MAX_READINGS: usize = 4000;
/// Under log version 6, a reading counted until this many cycles had ended after its own.
const CYCLES_OPEN_V6: usize = 672;

/// What a declaration brings besides its own reading.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Metering {
    /// Those that the registry lacks. One with the declaration's own date may give its rank.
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

impl Accounts {
    /// Later cycles will cover the periods from `start` on.
    pub(crate) fn reopen_from(&mut self, start: Timestamp) {
        self.starts.iter_mut().for_each(|it| *it = start.min(*it));
        (self.areas.values_mut()).for_each(|it| it.misses.forget_from(start));
    }
}

impl Ledger {
    /// The first cycle that has accounts, and its start.
    pub fn accounts_since(&self) -> Option<(u64, Timestamp)> {
        self.accounts.since
    }

    /// What it last declared, as far as its connection allows. To refuse more would lose the reading that it came with.
    pub(crate) fn possible_drift_mva(&self, id: &str) -> Option<f64> {
        let declared = self.accounts.areas.get(id)?.drift_mva?;
        Some(declared.min(self.areas[id].terms.limits().diagonal_mva()))
    }

    pub(crate) fn declared_drift_mva_v8(&self, id: &str) -> Option<f64> {
        let declared = self.accounts.areas.get(id)?.drift_mva;
        declared.filter(|it| it.is_finite())
    }

    pub(crate) fn missed_setpoints(&self, id: &str) -> Option<String> {
        self.accounts.areas.get(id)?.misses.alarm()
    }

    fn account(&mut self, id: &str) -> &mut Account {
        self.accounts.areas.entry(id.into()).or_default()
    }

    /// Load and generation can each be well above what the connection carries, so its size gives only
    /// a guess, for an area that states no figure. Log version 6 also capped a stated one by that.
    fn drift_mva(&mut self, id: &str) -> f64 {
        let terms = &self.areas[id].terms;
        let errors = terms.forecast_error.map_or(0.0, |it| it.load + it.solar);
        let most = 2.0 * errors * terms.limits().largest();
        let is_capped = !self.meters.areas.contains_key(id);
        let stated = self.account(id).drift_mva.unwrap_or(most);
        if is_capped { stated.min(most) } else { stated }
    }

    fn tell_of_misses(&mut self, id: &str, had_alarm: bool, step: &mut Step) {
        let alarm = self.missed_setpoints(id);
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
        // No later reading may come to close these, as from an area that has been retired. A gate
        // closes before its period, so the last two may still be running.
        for id in Vec::from_iter(self.meters.areas.keys().cloned()) {
            let over = before(self.areas[&id].fallback.metered_at.max(step.at), 1);
            let last = over.max(before(until, 3)).min(before(until, 1));
            self.file_means(&id, last, &frozen.cycle, step);
        }
        if self.accounts.starts.len() == CYCLES_OPEN_V6
            && let Some(oldest) = self.accounts.starts.pop_front()
        {
            self.meters.keep_start(oldest);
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
