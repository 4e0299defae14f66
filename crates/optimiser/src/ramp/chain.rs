//! Solves all periods together within their ramps, with every area's exchange given.

use grid::Complex;

use super::{Ramps, together};
use crate::barrier::{Aim, Gap, Reach};
use crate::day::{Candidate, Day};
use crate::joint::{Joint, corrector};
use crate::network::{Dispatch, GridIterate};
use crate::{Haste, Hurry};

const MOST_STEPS: usize = 100;
const BOUNDARY_SHARE: f64 = 0.99;
/// A ramp may be passed by this much rounding, in MW.
const TOLERANCE: f64 = 2e-3;
/// It has jammed after this many steps in a row in which some period goes less than this share of the way.
const JAM: (usize, f64) = (5, 0.05);
/// It then starts flat, with a barrier of so many MW at the dearest price, times the strictness.
const AFRESH_MW: f64 = 1e4;
/// With guards it starts flat at once, at this one first.
const GUARDED_MW: f64 = 3e4;
/// Settling takes this many steps at the barrier that it is given, unless one is shorter than this.
const SETTLING: (usize, f64) = (6, 0.2);
/// It then starts again at this multiple of the barrier, and goes on to this share of it.
const LOOSENING: f64 = 1000.0;
const SETTLED_GAP: f64 = 1.0;
const MOST_LOOSENED_STEPS: usize = 40;

/// Where a solve of the whole day starts.
pub struct Warm<'a> {
    pub periods: Vec<GridIterate<'a>>,
    /// If any can bind.
    pub ramps: Option<Ramps<'a>>,
}

#[derive(Clone)]
pub struct Chain<'a> {
    pub periods: Vec<GridIterate<'a>>,
    pub ramps: Ramps<'a>,
}

impl<'a> Chain<'a> {
    /// Brings a schedule within the ramps, from starts whose periods were each solved alone.
    pub fn join(
        day: &'a Day<'a>,
        apart: Candidate,
        periods: Vec<GridIterate<'a>>,
        haste: Hurry,
    ) -> (Candidate, Warm<'a>) {
        if !day.slopes.can_bind {
            return (
                apart,
                Warm {
                    periods,
                    ramps: None,
                },
            );
        }
        let charged = |periods| apart.with_periods(day.slopes.charge(&day.model, periods));
        let mut best = charged(apart.periods.clone());
        let mut keep = |chain: &Self| {
            let found = charged(chain.dispatches());
            let is_better = found.cost.is_finite()
                && (!found.is_balanced, found.cost) < (!best.is_balanced, best.cost);
            is_better.then(|| best = found).is_some()
        };
        let flat = |mw: f64| {
            let barrier = mw * day.model.strictness * day.model.dearest_mwh;
            let problems = day.outlooks.iter().zip(day.exchanges_with(&apart.moved));
            day.crew.map(problems, |(outlook, exchanges)| {
                GridIterate::new(&day.model, outlook, exchanges, barrier)
            })
        };
        // Guards leave the generators too little room to get from there to within their ramps.
        let is_guarded = day.is_guarded();
        let periods = Some(periods).filter(|_| !is_guarded);
        let mut chain = Self::new(day, periods.unwrap_or_else(|| flat(GUARDED_MW)));
        let (is_solved, mut warm) = chain.solve(!is_guarded, haste);
        keep(&chain);
        if !is_solved {
            chain = Self::new(day, flat(AFRESH_MW));
            let (is_solved, other) = chain.solve(false, haste);
            if keep(&chain) || is_solved {
                warm = other;
            }
        }
        let (periods, ramps) = (warm.periods, Some(warm.ramps));
        (best, Warm { periods, ramps })
    }

    fn new(day: &'a Day<'a>, mut periods: Vec<GridIterate<'a>>) -> Self {
        let ramps = Ramps::new(day, &mut periods);
        Self { periods, ramps }
    }

    /// Returns whether it converged, and an iterate from part of the way.
    fn solve(&mut self, may_give_up: bool, haste: Hurry) -> (bool, Self) {
        let (day, first) = (self.ramps.day, self.clone());
        let (warmth, mut warm, mut short_steps) = (Joint::own_warmth(day), None, 0);
        for _ in (0..MOST_STEPS).take_while(|_| haste() < Haste::Cancelled) {
            let wanted_gap = self.periods.iter().map(GridIterate::wanted_gap).sum();
            let (gap, step) = self.improve(self.still_to_go().max(wanted_gap));
            if gap.after <= wanted_gap && self.is_balanced() {
                return (true, warm.unwrap_or(first));
            }
            if gap.after <= wanted_gap {
                day.crew.map(&mut self.periods, GridIterate::hold_still);
            }
            short_steps = if step < JAM.1 { short_steps + 1 } else { 0 };
            if !gap.after.is_finite() || may_give_up && short_steps >= JAM.0 {
                break;
            }
            let warmed = self
                .periods
                .iter()
                .filter(|it| it.is_warm(warmth, gap.mean()));
            // Prices follow a barrier that is still far too high, and would make that look low.
            let is_low = || {
                !day.is_guarded() || gap.after < self.periods.iter().map(|it| it.cost().abs()).sum()
            };
            if warm.is_none() && 2 * warmed.count() > self.periods.len() && is_low() {
                warm = Some(self.clone());
            }
        }
        (false, warm.unwrap_or(first))
    }

    /// Damped steps close the gap without nearing the optimum, so it must wait for them.
    fn still_to_go(&self) -> f64 {
        let damped = self
            .periods
            .iter()
            .filter(|it| it.damping > it.least_damping);
        self.ramps
            .day
            .crew
            .map(damped, GridIterate::doubt)
            .iter()
            .sum()
    }

    /// Balances a nearly finished iterate around these exchanges, if that can be done from there.
    pub fn settle(mut self, exchanges: &[Vec<Complex>], barrier: f64) -> Option<Vec<Dispatch>> {
        let day = self.ramps.day;
        for (period, exchanges) in self.periods.iter_mut().zip(exchanges) {
            period.elasticities.fill([0.0; 3]);
            period.set_exchanges(exchanges.clone());
            period.hold_still();
        }
        for _ in 0..SETTLING.0 {
            let step = self.centre(barrier);
            if self.is_balanced() {
                return Some(self.dispatches());
            }
            day.crew.map(&mut self.periods, GridIterate::hold_still);
            if step < SETTLING.1 {
                break;
            }
        }
        // Where an area set the price, holding it makes the price jump, which needs more room.
        self.centre(LOOSENING * barrier);
        let wanted_gap = SETTLED_GAP * barrier * (day.model.limits() * self.periods.len()) as f64;
        let is_settled = |_| {
            let is_near = self.improve(wanted_gap).0.after <= wanted_gap;
            let near = self.periods.iter_mut().filter(|_| is_near);
            day.crew.map(near, GridIterate::hold_still);
            is_near && self.is_balanced()
        };
        (0..MOST_LOOSENED_STEPS)
            .any(is_settled)
            .then(|| self.dispatches())
    }

    /// Takes a predictor-corrector step. Returns the gap, and the shortest share that any period took.
    fn improve(&mut self, wanted_gap: f64) -> (Gap, f64) {
        self.factor();
        let predictors = self.direction(&vec![Aim::default(); self.periods.len()]);
        let target = Gap::of_all(&predictors).target(wanted_gap);
        let aims = predictors.iter().zip(&self.periods);
        let aims = aims.map(|(reach, period)| corrector(reach, target.max(period.least_barrier)));
        self.advance(&Vec::from_iter(aims))
    }

    fn centre(&mut self, barrier: f64) -> f64 {
        self.factor();
        self.advance(&vec![Aim::centre(barrier); self.periods.len()])
            .1
    }

    fn factor(&mut self) {
        self.ramps.choose(&mut self.periods);
        self.ramps
            .day
            .crew
            .map(&mut self.periods, GridIterate::factor);
        self.ramps.factor(&mut self.periods);
    }

    fn direction(&mut self, aims: &[Aim]) -> Vec<Reach> {
        let (crew, periods) = (self.ramps.day.crew, &mut self.periods);
        self.ramps.take_aim(periods, aims);
        crew.map(periods.iter_mut().zip(aims), |(period, &aim)| {
            period.take_aim(aim);
            period.steer(std::iter::empty());
        });
        self.ramps.steer(periods);
        let of_ramps = self.ramps.respond(periods);
        together(
            crew.map(periods, |it| it.respond().within(BOUNDARY_SHARE)),
            &of_ramps,
        )
    }

    fn advance(&mut self, aims: &[Aim]) -> (Gap, f64) {
        let reaches = self.direction(aims);
        let each = self.periods.iter_mut().zip(&reaches);
        self.ramps
            .day
            .crew
            .map(each, |(period, reach)| period.advance(reach.step()));
        self.ramps.advance(&mut self.periods, &reaches);
        let steps = reaches.iter().map(|it| it.step().shorter());
        (Gap::of_all(&reaches), steps.fold(1.0, f64::min))
    }

    fn is_balanced(&self) -> bool {
        let periods = self
            .ramps
            .day
            .crew
            .map(&self.periods, GridIterate::is_balanced);
        !periods.contains(&false)
            && self
                .ramps
                .accounts()
                .iter()
                .all(|it| it.unpaid_mw <= TOLERANCE)
    }

    /// Only the sum of their bounds holds.
    fn dispatches(&self) -> Vec<Dispatch> {
        let each = self.periods.iter().zip(self.ramps.accounts());
        self.ramps.day.crew.map(each, |(period, ramps)| {
            let mut dispatch = period.dispatch();
            dispatch.lower_bound += ramps.lagrangian;
            dispatch.cost += ramps.cost_of_unpaid;
            dispatch
        })
    }
}
