//! The cheapest outputs of earlier searches, for periods that have not changed.
//!
//! Their proof holds for as long as the period's input does. They are still the cheapest while each device
//! stands on the same step of its price, or at the same end of one, since the same multipliers then clear the market.

use std::collections::BTreeMap;
use std::sync::Arc;

use certificate::{ALLOWED_MISS, Devices};
use grid::Complex;

use super::Request;
use super::corridor::Outlook;
use super::terms::Terms;
use crate::again::MOST_MOVE;

/// An output that is this near to the end of a step is at it, per unit.
const AT_END: f64 = 1e-7;
/// How far all devices together may be from where they stood, in MVA. A solver's tolerance moves the steps that much.
const MOST_ASTRAY: f64 = ALLOWED_MISS;

/// By the start of their periods, in Unix seconds.
pub type Proved = BTreeMap<i64, Arc<Entry>>;

pub struct Entry {
    /// Its period's [digest](grid::Day::period_digests), the voltage, and whether plants were held firm.
    basis: ([u8; 32], f64, bool),
    /// In MVA.
    target: Complex,
    made: Complex,
    outputs: Vec<Complex>,
    /// The signs of its [offsets](Terms::offsets).
    sides: Vec<[i8; 6]>,
}

/// One search's use of them. It goes only by periods in which the stores aren't steered.
pub struct Kept<'a> {
    request: &'a Request<'a>,
    outlook: &'a Outlook,
    digests: Vec<[u8; 32]>,
    entries: &'a mut Proved,
}

impl<'a> Kept<'a> {
    pub fn new(request: &'a Request, outlook: &'a Outlook, entries: &'a mut Proved) -> Self {
        let day = request.day;
        entries.retain(|start, _| (1..day.periods).any(|it| day.time(it).as_second() == *start));
        Self {
            request,
            outlook,
            digests: day.period_digests(),
            entries,
        }
    }

    fn basis(&self, period: usize) -> ([u8; 32], f64, bool) {
        let request = self.request;
        (
            self.digests[period],
            request.voltage,
            request.is_firm(period),
        )
    }

    /// The entry for this same input and setpoint, whatever the stores hold.
    pub fn candidate(&self, period: usize) -> Option<&Entry> {
        let entry = self
            .entries
            .get(&self.request.day.time(period).as_second())?;
        let target = self.request.target(period);
        let is_near = (entry.target - target).norm() <= MOST_MOVE
            && (entry.made - target).norm() <= ALLOWED_MISS;
        (is_near && entry.basis == self.basis(period)).then_some(entry)
    }

    /// Its outputs and the stores that they leave, if they are still the cheapest from `before`.
    pub fn take<'d>(
        &self,
        period: usize,
        before: &Devices<'d>,
    ) -> Option<(Vec<Complex>, Devices<'d>)> {
        let entry = self.candidate(period)?;
        let figures = self.request.day.period(period);
        let offsets = self.terms(period).offsets(&figures, before, &entry.outputs);
        let astray = |(offsets, sides): ([f64; 6], &[i8; 6])| {
            let each = offsets
                .into_iter()
                .zip(sides)
                .map(|(offset, &side)| match side {
                    0 => offset.abs(),
                    _ => -offset * f64::from(side),
                });
            each.fold(0.0, f64::max)
        };
        let astray: f64 = offsets.into_iter().zip(&entry.sides).map(astray).sum();
        (astray * self.request.day.network.base_mva <= MOST_ASTRAY).then_some(())?;
        let (mut after, mut held) = (before.clone(), entry.outputs.clone());
        let spent = after.keep_limits(period, &mut [(&figures, &mut held)]);
        (spent == [Ok(None)]).then(|| (entry.outputs.clone(), after))
    }

    /// Keeps outputs that were proved, and `made` that exchange.
    pub fn put(&mut self, period: usize, before: &Devices, outputs: &[Complex], made: Complex) {
        let day = self.request.day;
        let offsets = self
            .terms(period)
            .offsets(&day.period(period), before, outputs);
        let side = |it: f64| i8::from(it > AT_END) - i8::from(it < -AT_END);
        let entry = Entry {
            basis: self.basis(period),
            target: self.request.target(period),
            made,
            outputs: outputs.to_vec(),
            sides: offsets.into_iter().map(|it| it.map(side)).collect(),
        };
        if period > 0 {
            self.entries
                .insert(day.time(period).as_second(), entry.into());
        }
    }

    fn terms(&self, period: usize) -> Terms<'a> {
        let kinds = [false, self.request.is_firm(period)];
        Terms::new(self.request.day, self.outlook, period, kinds)
    }
}
