//! How far each generator with a ramp may move into each period, and what a schedule pays for more.
//!
//! Such a generator is a *unit*, numbered as its ramp is among the rules.

use summary::{Element, Kind};

use crate::conditions::Conditions;
use crate::network::{Dispatch, Model};
use crate::{GridState, Ramp, Role};

/// A ramp that output limits force open is opened this much further, in MW.
const LEAST_ROOM: f64 = 1e-4;
/// A limit that can't be reached is put this far beyond reach.
const FAR_MW: f64 = 100.0;

pub struct Slopes<'a> {
    pub ramps: &'a [Ramp],
    /// Each generator's unit, by its row.
    pub units: Vec<Option<usize>>,
    /// For each period and unit, the least and most rise in output from the period before. An output
    /// counts as 0 when it is out, and before the day.
    stated: Vec<Vec<[f64; 2]>>,
    /// The same, but no less than its output limits force. No dispatch changes that excess.
    pub allowed: Vec<Vec<[f64; 2]>>,
    /// For each period and unit, its least and most output.
    pub ranges: Vec<Vec<[f64; 2]>>,
    pub can_bind: bool,
}

impl<'a> Slopes<'a> {
    pub fn new(model: &Model<'a>, outlooks: &[Conditions]) -> Self {
        let (grid, ramps) = (model.grid, &model.rules.ramps[..]);
        let mut it = Self {
            ramps,
            units: vec![None; grid.case().generators.len()],
            stated: vec![Vec::new(); outlooks.len()],
            allowed: vec![Vec::new(); outlooks.len()],
            ranges: vec![Vec::new(); outlooks.len()],
            can_bind: false,
        };
        for (unit, ramp) in ramps.iter().enumerate() {
            let (row, generator) = (ramp.generator, &grid.case().generators[ramp.generator]);
            it.units[row] = Some(unit);
            let (mut level_before, mut range_before) = (ramp.before_mw, [0.0; 2]);
            for (period, outlook) in outlooks.iter().enumerate() {
                let transit = outlook.bid(row).filter(|it| it.is_in_transit);
                let lack = transit.map_or(0.0, |it| Role::resting_mw(generator) - it.plan_mw);
                let (level, range) = match grid.runs(row, outlook) {
                    true => (lack, outlook.finite_output_range(grid.case(), row)),
                    false => (Role::resting_mw(generator), [0.0; 2]),
                };
                let jump = level_before.map(|before| level - before);
                let stated = match jump.filter(|it| it.is_finite()) {
                    Some(jump) => [-ramp.mw - jump, ramp.mw - jump],
                    None => [f64::NEG_INFINITY, f64::INFINITY],
                };
                let [lowest, highest] = [range[0] - range_before[1], range[1] - range_before[0]];
                let least = Some(stated[0].min(highest - LEAST_ROOM)).filter(|it| *it > lowest);
                let most = Some(stated[1].max(lowest + LEAST_ROOM)).filter(|it| *it < highest);
                it.can_bind |= least.or(most).is_some();
                it.stated[period].push(stated);
                it.ranges[period].push(range);
                it.allowed[period].push([
                    least.unwrap_or(lowest - FAR_MW),
                    most.unwrap_or(highest + FAR_MW),
                ]);
                (level_before, range_before) = (Some(level), range);
            }
        }
        it
    }

    /// Charges each period for what it passes the allowed ramps by.
    pub fn charge(&self, model: &Model, mut periods: Vec<Dispatch>) -> Vec<Dispatch> {
        let states = periods.iter_mut().map(|it| it.forgive_ramps(model));
        self.note(&self.allowed, states);
        periods.iter_mut().for_each(|it| it.charge_ramps(model));
        periods
    }

    /// Gives the answer every excess, forced ones too.
    pub fn show(&self, states: &mut [GridState]) {
        states.iter_mut().for_each(GridState::forget_ramps);
        self.note(&self.stated, states.iter_mut());
    }

    fn note<'s>(&self, limits: &[Vec<[f64; 2]>], states: impl Iterator<Item = &'s mut GridState>) {
        let mut before = vec![0.0; self.ramps.len()];
        for (state, limits) in states.zip(limits) {
            for ((ramp, before), [least, most]) in self.ramps.iter().zip(&mut before).zip(limits) {
                let now = state.generation[ramp.generator].re;
                let rise = now - std::mem::replace(before, now);
                let element = || Element::Generator(ramp.generator as u32 + 1);
                state.note(Kind::Ramp, (least - rise).max(rise - most), element);
            }
        }
    }
}
