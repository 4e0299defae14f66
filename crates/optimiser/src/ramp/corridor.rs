//! Lets each period be solved alone, and still keep the ramps.
//!
//! Take a path of outputs that keeps them, and give half of what each ramp has to spare to the period on
//! either side. That leaves each unit a *corridor* in each period. Any outputs within those keep every ramp.

use grid::Complex;

use super::{Period, Ramps};
use crate::conditions::Conditions;
use crate::day::{Candidate, Day};
use crate::network::Dispatch;
use crate::secure::dispatch_somehow;
use crate::{Haste, Hurry};

/// Where a period breaks a limit in its corridors, they are opened by these shares of each ramp in turn.
const OPENINGS: [f64; 2] = [0.05, 1.0];
/// An output may be so many MW outside its corridor.
const ROUNDING_MW: f64 = 1e-3;

pub struct Corridors<'a> {
    day: &'a Day<'a>,
    /// By period and unit.
    path: Vec<Vec<f64>>,
}

impl<'a> Corridors<'a> {
    /// Takes outputs by period and unit, and follows them as closely as the ramps allow.
    fn new(day: &'a Day<'a>, mut path: Vec<Vec<f64>>) -> Self {
        let (ranges, allowed) = (&day.slopes.ranges, &day.slopes.allowed);
        let within = |mw: f64, [least, most]: [f64; 2]| mw.min(most).max(least);
        // From these a unit can still get within each later period's limits.
        let mut viable = ranges.clone();
        for at in (1..path.len()).rev() {
            for (unit, [least, most]) in allowed[at].iter().enumerate() {
                let [low, high] = viable[at][unit];
                viable[at - 1][unit] =
                    [low - most, high - least].map(|it| within(it, ranges[at - 1][unit]));
            }
        }
        for at in 0..path.len() {
            for (unit, rises) in allowed[at].iter().enumerate() {
                let before = at.checked_sub(1).map_or(0.0, |at| path[at][unit]);
                let mw = within(path[at][unit], rises.map(|it| before + it));
                path[at][unit] = within(mw, viable[at][unit]);
            }
        }
        Self { day, path }
    }

    pub fn round_iterates(day: &'a Day<'a>, periods: &mut [impl Period<'a>]) -> Self {
        Self::new(
            day,
            Ramps::of(day, Vec::new()).each(periods, |_, it| it.outputs_mw()),
        )
    }

    pub fn round(day: &'a Day<'a>, periods: &[Dispatch]) -> Self {
        let outputs = |it: &Dispatch| {
            let ramps = day.slopes.ramps.iter();
            ramps
                .map(|ramp| it.state.generation[ramp.generator].re)
                .collect()
        };
        Self::new(day, periods.iter().map(outputs).collect())
    }

    /// Along straight lines between these periods' dispatches, which include the first and the last.
    pub fn between(day: &'a Day<'a>, known: &[(usize, Dispatch)]) -> Self {
        let outputs = |period: usize| {
            let next = known.partition_point(|it| it.0 < period);
            let (before, after) = (&known[next.saturating_sub(1)], &known[next]);
            let share = (period - before.0) as f64 / (after.0 - before.0).max(1) as f64;
            Vec::from_iter(day.slopes.ramps.iter().map(|ramp| {
                let [from, to] = [before, after].map(|it| it.1.state.generation[ramp.generator].re);
                from + share * (to - from)
            }))
        };
        Self::new(day, (0..day.outlooks.len()).map(outputs).collect())
    }

    /// Each unit's row and corridor, opened by this share of its ramp.
    fn ranges(&self, at: usize, opening: f64) -> impl Iterator<Item = (usize, [f64; 2])> {
        let (slopes, path) = (&self.day.slopes, &self.path);
        slopes.ramps.iter().enumerate().map(move |(unit, ramp)| {
            // How much less, and how much more, it could rise into a period.
            let spare = |at: usize| {
                let [least, most] = slopes.allowed.get(at)?[unit];
                let (before, share) = at
                    .checked_sub(1)
                    .map_or((0.0, 1.0), |at| (path[at][unit], 0.5));
                let rise = path[at][unit] - before;
                Some([rise - least, most - rise].map(|it| share * it.max(0.0) + opening * ramp.mw))
            };
            let [into, onward] = [at, at + 1].map(|at| spare(at).unwrap_or([f64::INFINITY; 2]));
            let (mw, [least, most]) = (path[at][unit], slopes.ranges[at][unit]);
            let ends = [mw - into[0].min(onward[1]), mw + into[1].min(onward[0])];
            (ramp.generator, ends.map(|it| it.clamp(least, most)))
        })
    }

    /// One period's conditions, with its corridors as the units' limits.
    pub fn of(&self, period: usize) -> Conditions<'static> {
        self.day.outlooks[period].within(self.ranges(period, 0.0))
    }

    /// Solves one period from a flat start. It leaves its corridors only where that is the lesser violation.
    pub fn dispatch(&self, period: usize, exchanges: &[Complex], haste: Hurry) -> Dispatch {
        self.dispatch_by(period, haste, |it| {
            dispatch_somehow(&self.day.model, it, exchanges, haste)
        })
    }

    pub fn dispatch_by(
        &self,
        period: usize,
        haste: Hurry,
        solve: impl Fn(&Conditions) -> Dispatch,
    ) -> Dispatch {
        let model = &self.day.model;
        let solve = |opening: f64| {
            let narrow = self.day.outlooks[period].within(self.ranges(period, opening));
            solve(&narrow)
        };
        let rank = |it: &Dispatch| {
            let ramps = self.outside_mw(period, it) * model.penalties.ramp_per_mw;
            (!it.is_balanced, it.cost + ramps)
        };
        let mut best = solve(0.0);
        for opening in OPENINGS {
            match (!best.is_lawful() && haste() < Haste::Cancelled).then(|| solve(opening)) {
                Some(found) if rank(&found) < rank(&best) => best = found,
                _ => break,
            }
        }
        best
    }

    fn outside_mw(&self, period: usize, dispatch: &Dispatch) -> f64 {
        let outside = |(row, [least, most]): (usize, [f64; 2])| {
            let mw = dispatch.state.generation[row].re;
            ((mw - most).max(least - mw) - ROUNDING_MW).max(0.0)
        };
        self.ranges(period, 0.0).map(outside).sum()
    }
}

impl Candidate {
    /// If it passes a ramp, solves again each period that is outside its corridors, and keeps the better day.
    pub fn within_ramps(self, day: &Day, haste: Hurry) -> Self {
        if self
            .periods
            .iter()
            .all(|it| it.state.violations.ramp_mw == 0.0)
        {
            return self;
        }
        let corridors = Corridors::round(day, &self.periods);
        let each = self.periods.iter().zip(day.exchanges_with(&self.moved));
        let periods = day
            .crew
            .map(each.enumerate(), |(period, (now, exchanges))| {
                match corridors.outside_mw(period, now) > 0.0 {
                    true => corridors.dispatch(period, &exchanges, haste),
                    false => now.clone(),
                }
            });
        self.with_periods(day.slopes.charge(&day.model, periods))
            .or_better(self)
    }
}
