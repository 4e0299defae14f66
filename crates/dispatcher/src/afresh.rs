//! Proves outputs one by one, where the summary's proof no longer covers them.
//!
//! Power flows can't stand in for that: no current is monotone in the loads' errors, or in the states of
//! capacitors and regulators.

use std::cell::{Cell, OnceCell};

use certificate::physics::{Budget, Model};
use certificate::{ALLOWED_MISS, Failure, Judge};
use grid::{Complex, Day};

use crate::Reserves;
use crate::lane::Lane;
use crate::lapse::Change;
use crate::reserves::Case;

pub struct Afresh<'a> {
    day: &'a Day,
    voltage: f64,
    changes: &'a [Change],
    /// The first period whose outputs need room for forecast error.
    roomy_from: usize,
    /// The day at that one voltage: with no forecast error, and with the stated one.
    days: [OnceCell<Day>; 2],
    /// The period whose proof failed last, and the budget for appeals once those have begun.
    refused: Cell<Option<usize>>,
    budget: OnceCell<Budget>,
}

impl<'a> Afresh<'a> {
    pub fn new(day: &'a Day, voltage: f64, changes: &'a [Change], roomy_from: usize) -> Self {
        Self {
            day,
            voltage,
            changes,
            roomy_from,
            days: Default::default(),
            refused: Cell::new(None),
            budget: OnceCell::new(),
        }
    }

    /// Whether a lane's outputs, which have passed their power flows, keep the limits by a proof too.
    pub fn prove(&self, period: usize, lane: &mut Lane) -> Result<(), Failure> {
        let day = self.day_for(period, || lane.departure_mva() > ALLOWED_MISS);
        self.prove_on(day, period, &lane.outputs)
    }

    /// The same for outputs that are no blend.
    pub fn prove_mended(&self, period: usize, outputs: &[Complex]) -> Result<(), Failure> {
        self.prove_on(self.day_for(period, || true), period, outputs)
    }

    fn prove_on(
        &self,
        day: Option<&Day>,
        period: usize,
        outputs: &[Complex],
    ) -> Result<(), Failure> {
        let Some(day) = day else { return Ok(()) };
        let mut verdict = Ok(());
        for figures in self.changes[period].with_errors_left(day.period(period)) {
            let judge = Judge::within(day, period, figures).appealing(self.budget.get().cloned());
            verdict = judge.carries(outputs);
            if verdict.is_ok() {
                break;
            }
        }
        verdict.inspect_err(|_| self.refused.set(Some(period)))
    }

    /// Appeals are slow, so they begin only at a period that fails for want of a proof. Returns whether they do now.
    pub fn begins_appeals(&self, period: usize) -> bool {
        self.refused.get() == Some(period)
            && self.budget.set(Judge::budget(self.day.periods)).is_ok()
    }

    /// About the room that mended outputs need for that.
    pub fn reserves(&self, period: usize) -> Option<Reserves> {
        self.reserves_of(&[(period, false)])
    }

    /// The same with a case in each lane. The first decides whether they need any.
    pub fn reserves_of(&self, cases: &[Case]) -> Option<Reserves> {
        let day = self.day_for(cases[0].0, || true)?;
        Some(Reserves::of(day, &Model::new(day).ok()?.pieces(), cases))
    }

    /// The day to prove a period's outputs for. `None` if they need no proof of their own.
    fn day_for(&self, period: usize, is_no_blend: impl FnOnce() -> bool) -> Option<&Day> {
        let needs_room = match self.changes.get(period)? {
            Change::Energy => is_no_blend().then_some(true)?,
            Change::Foreseen(_) => is_no_blend(),
            Change::Unforeseen(_) => true,
        };
        let may_err = needs_room
            && period >= self.roomy_from
            && self.day.forecast_error != Default::default();
        let at_voltage = || {
            let mut day = self.day.clone();
            day.band = [self.voltage; 2];
            if !may_err {
                day.forecast_error = Default::default();
            }
            day
        };
        (may_err || self.day.network.has_play())
            .then(|| self.days[usize::from(may_err)].get_or_init(at_voltage))
    }
}
