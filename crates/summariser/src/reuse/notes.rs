//! What a [`WarmStart`] must write down for its periods to outlast a restart.
//!
//! Notes are only ever added, so a cycle writes what it has changed. The last of each kind counts.
//! The lanes and the layouts are left out, since the first new period soon finds them again.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use certificate::{ProvenPeriod, Receipt};
use grid::{Limit, PERIOD};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tracer::{End, Status, Witness};

use super::{UsualShares, WarmStart};
use crate::across::Traced;
use crate::centres::Known;
use crate::classes::Fleet;

/// Only the build that wrote it may read it, since it holds a [`Receipt`].
#[derive(Serialize, Deserialize)]
pub struct Note(Entry);

#[derive(Serialize, Deserialize)]
enum Entry {
    Day(Box<DayNote>),
    Period(Timestamp, Box<PeriodNote>),
}

#[derive(Serialize, Deserialize)]
struct DayNote {
    start: Timestamp,
    periods: usize,
    tolerance: f64,
    usual: UsualShares,
    fleet: Fleet,
    defaulted: Option<Timestamp>,
    /// `None` where it is the period's baseline, as it is unless the network had a say.
    levelling: Vec<Option<Vec<f64>>>,
}

#[derive(Serialize, Deserialize)]
struct PeriodNote {
    receipt: Receipt,
    /// The even centre, and any low one.
    centres: Option<(CentreNote, Option<CentreNote>)>,
}

#[derive(Serialize, Deserialize)]
struct CentreNote {
    status: usize,
    ends: Vec<(ByteBuf, [f64; 2])>,
    exchange: [f64; 2],
    slack: f64,
    tightest: Option<Limit>,
}

const STATUSES: [Status; 3] = [Status::Found, Status::Unsettled, Status::Infeasible];

impl WarmStart {
    /// Whether so few periods are on record that the old notes are best thrown away.
    pub fn has_outlived_notes(&self) -> bool {
        2 * self.noted.len() < self.periods.len()
    }

    /// The notes that those taken earlier lack, or else `all`.
    pub fn take_notes(&mut self, all: bool) -> Vec<Note> {
        if all {
            self.noted.clear();
        }
        let mut notes = Vec::new();
        for (period, proven) in self.periods.iter().enumerate() {
            let time = time(self.start, period);
            if !self.noted.contains(&time)
                && let Some(receipt) = proven.as_ref().and_then(ProvenPeriod::receipt)
            {
                let centres = |it: &Known| {
                    (
                        CentreNote::new(&it.held),
                        it.low.as_deref().map(CentreNote::new),
                    )
                };
                let centres = self.centres[period].as_ref().map(centres);
                notes.push(Entry::Period(time, PeriodNote { receipt, centres }.into()));
                self.noted.insert(time);
            }
        }
        let unless_baseline = |(outputs, proven): (&Vec<f64>, &Option<ProvenPeriod>)| {
            let is_baseline = proven
                .as_ref()
                .is_some_and(|it| *it.frame().baseline == **outputs);
            (!is_baseline).then(|| outputs.clone())
        };
        notes.push(Entry::Day(Box::new(DayNote {
            start: self.start,
            periods: self.periods.len(),
            tolerance: self.tolerance,
            usual: self.usual.clone(),
            fleet: self.fleet.clone(),
            defaulted: self.defaulted,
            levelling: self
                .levelling
                .iter()
                .zip(&self.periods)
                .map(unless_baseline)
                .collect(),
        })));
        notes.into_iter().map(Note).collect()
    }

    /// Takes up the periods of some `notes` whose pages are intact in `folder`, and returns how many those are.
    /// The next run keeps each only as it would one of its own.
    pub fn restore(&mut self, notes: Vec<Note>, folder: &Path) -> usize {
        let (mut day, mut periods, mut pending) = (None, BTreeMap::new(), Vec::new());
        for Note(entry) in notes {
            match entry {
                Entry::Period(time, note) => pending.push((time, note)),
                // It ends a run's notes. Periods after the last may have another tolerance.
                Entry::Day(note) => {
                    periods.extend(pending.drain(..));
                    day = Some(note);
                }
            }
        }
        let Some(day) = day else { return 0 };
        let (mut proven, mut centres) = (Vec::new(), Vec::new());
        for period in 0..day.periods {
            let note = periods.remove(&time(day.start, period));
            let (own, known) = note.and_then(|it| it.open(&day.fleet, folder)).unzip();
            proven.push(own);
            centres.push(known.flatten());
        }
        let outputs = |(outputs, proven): (Option<Vec<f64>>, &Option<ProvenPeriod>)| {
            outputs.or_else(|| Some(proven.as_ref()?.frame().baseline.to_vec()))
        };
        let levelling: Option<_> = day
            .levelling
            .into_iter()
            .zip(&proven)
            .map(outputs)
            .collect();
        *self = Self {
            start: day.start,
            tolerance: day.tolerance,
            usual: day.usual,
            fleet: day.fleet,
            defaulted: day.defaulted,
            levelling: levelling.unwrap_or_default(),
            centres,
            periods: proven,
            plans: std::mem::take(&mut self.plans),
            ..Self::default()
        };
        self.periods.iter().flatten().count()
    }
}

fn time(start: Timestamp, period: usize) -> Timestamp {
    start + PERIOD * period as i32
}

impl PeriodNote {
    fn open(self, fleet: &Fleet, folder: &Path) -> Option<(ProvenPeriod, Option<Known>)> {
        let proven = self.receipt.redeem(&fleet.patterns, folder)?;
        let known = self.centres.map(|(held, low)| Known {
            baseline: proven.frame().baseline.clone(),
            held: held.open(),
            low: low.map(CentreNote::open),
            is_proved: false,
        });
        Some((proven, known))
    }
}

impl CentreNote {
    fn new(Traced { witness, tightest }: &Traced) -> Self {
        let end = |end: &End| {
            let bytes =
                Vec::from_iter(end.outputs.as_flattened().iter().map(|it| it.to_le_bytes()));
            (bytes.into_flattened().into(), end.exchange)
        };
        Self {
            status: witness.status as usize,
            ends: witness.ends.iter().map(end).collect(),
            exchange: witness.exchange,
            slack: witness.slack,
            tightest: *tightest,
        }
    }

    fn open(self) -> Arc<Traced> {
        let end = |(bytes, exchange): (ByteBuf, _)| {
            let pairs = bytes.as_chunks().0.as_chunks::<2>().0.iter();
            let outputs = pairs.map(|pair| pair.map(f32::from_le_bytes)).collect();
            End { outputs, exchange }
        };
        let witness = Witness {
            status: STATUSES[self.status],
            ends: self.ends.into_iter().map(end).collect(),
            exchange: self.exchange,
            slack: self.slack,
        };
        let tightest = self.tightest;
        Arc::new(Traced { witness, tightest })
    }
}
