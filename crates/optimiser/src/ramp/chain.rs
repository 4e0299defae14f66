//! Solves all periods together within their ramps, with every area's exchange given.

use grid::Complex;

use super::{Foothold, Footing, Period, Ramps, together};
use crate::barrier::{Aim, Gap, Reach};

use crate::joint::{Joint, corrector};
use crate::network::{Dispatch, GridIterate};

const MOST_STEPS: usize = 100;
const BOUNDARY_SHARE: f64 = 0.99;
/// A ramp may be passed by this much rounding, in MW.
const TOLERANCE: f64 = 2e-3;
/// It has jammed after this many steps in a row in which some period goes less than this share of the way.
const JAM: (usize, f64) = (5, 0.05);
/// With little time left, the gap may be this share of the cost.
const HURRIED_GAP: f64 = 1e-3;
/// Settling takes this many steps at the barrier that it is given, unless one is shorter than this.
const SETTLING: (usize, f64) = (6, 0.2);
/// It then starts again at this multiple of the barrier, and goes on to this share of it.
const LOOSENING: f64 = 1000.0;
const SETTLED_GAP: f64 = 1.0;
const MOST_LOOSENED_STEPS: usize = 40;

pub struct Chain<'c, 'a> {
    periods: Vec<&'c mut GridIterate<'a>>,
    ramps: &'c mut Ramps<'a>,
    /// Whether it aims as low as a step of the whole day does.
    is_bold: bool,
}

impl<'c, 'a> Chain<'c, 'a> {
    pub fn new(periods: &'c mut [impl Period<'a>], ramps: &'c mut Ramps<'a>) -> Self {
        let periods = periods.iter_mut().map(Period::grid).collect();
        let is_bold = ramps.day.model.grid.is_large();
        Self {
            periods,
            ramps,
            is_bold,
        }
    }

    fn each<R: Send>(&mut self, work: impl Fn(&mut GridIterate<'a>) -> R + Sync) -> Vec<R> {
        self.ramps.day.crew.map(&mut self.periods, |it| work(it))
    }

    fn footing(&mut self) -> Footing {
        Foothold::of_each(self.ramps.day.crew, &mut self.periods, Some(self.ramps))
    }

    /// Returns whether it converged, and a footing from part of the way.
    pub fn solve(
        &mut self,
        may_give_up: bool,
        mut has_time: impl FnMut() -> bool,
    ) -> (bool, Footing) {
        let (day, mut warm, mut is_warm) = (self.ramps.day, self.footing(), false);
        let (warmth, mut short_steps) = (Joint::own_warmth(day), 0);
        for _ in (0..MOST_STEPS).take_while(|_| has_time()) {
            let wanted_gap: f64 = self.each(|it| it.wanted_gap()).iter().sum();
            let (gap, step) = self.improve(self.still_to_go().max(wanted_gap));
            if gap.after <= wanted_gap && self.is_balanced() {
                return (true, warm);
            }
            if gap.after <= wanted_gap {
                self.each(GridIterate::hold_still);
            }
            short_steps = if step < JAM.1 { short_steps + 1 } else { 0 };
            if !gap.after.is_finite() || may_give_up && short_steps >= JAM.0 {
                break;
            }
            let states = self.each(|it| (it.cost().abs(), it.is_warm(warmth, gap.mean())));
            let cost: f64 = states.iter().map(|it| it.0).sum();

            // Prices follow a barrier that is still far too high, and would make that look low.
            let is_low = !day.is_guarded() || gap.after < cost;
            if !is_warm && is_low && 2 * states.iter().filter(|it| it.1).count() > states.len() {
                (is_warm, warm) = (true, self.footing());
            }
        }
        (false, warm)
    }

    /// Steps until the gap is within this share of the cost, and returns the barrier there.
    pub fn approach(&mut self, share: f64, has_time: &dyn Fn() -> bool) -> Option<f64> {
        for _ in (0..MOST_STEPS).take_while(|_| has_time()) {
            let gap = Some(self.improve(self.still_to_go()).0).filter(|it| it.after.is_finite())?;
            if gap.after < share * self.each(|it| it.cost().abs()).iter().sum::<f64>() {
                return Some(gap.mean());
            }
        }
        None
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
            .map(damped, |it| it.doubt())
            .iter()
            .sum()
    }

    /// Balances a nearly finished iterate around these exchanges, if that can be done from there in time. It is left as it was.
    pub fn settle(
        mut self,
        exchanges: &[Vec<Complex>],
        barrier: f64,
        has_time: &dyn Fn() -> bool,
    ) -> Option<Vec<Dispatch>> {
        self.and_back(|it| it.balance(exchanges, barrier, has_time))
    }

    /// The same from an earlier footing, which had these exchanges.
    pub fn finish_from(
        mut self,
        footing: &Footing,
        exchanges: &[Vec<Complex>],
        has_time: &dyn Fn() -> bool,
    ) -> Option<Vec<Dispatch>> {
        self.and_back(|it| {
            it.go_back(footing);
            it.each(|period| period.elasticities.fill([0.0; 3]));
            let barrier = it.approach(HURRIED_GAP, has_time);
            barrier.is_some_and(|barrier| it.balance(exchanges, barrier, has_time))
        })
    }

    fn and_back(&mut self, is_solved: impl FnOnce(&mut Self) -> bool) -> Option<Vec<Dispatch>> {
        let footing = self.footing();
        let found = is_solved(self).then(|| self.dispatches());
        self.go_back(&footing);
        found
    }

    fn go_back(&mut self, footing: &Footing) {
        let each = self.periods.iter_mut().zip(footing);
        self.ramps
            .day
            .crew
            .map(each, |(period, foothold)| period.go_back(&foothold.grid));
        self.ramps.load(&mut self.periods, footing);
    }

    fn balance(
        &mut self,
        exchanges: &[Vec<Complex>],
        barrier: f64,
        has_time: &dyn Fn() -> bool,
    ) -> bool {
        let day = self.ramps.day;
        for (period, exchanges) in self.periods.iter_mut().zip(exchanges) {
            period.elasticities.fill([0.0; 3]);
            period.set_exchanges(exchanges.clone());
            period.hold_still();
        }
        for _ in (0..SETTLING.0).take_while(|_| has_time()) {
            let step = self.centre(barrier);
            if self.is_balanced() {
                return true;
            }
            self.each(GridIterate::hold_still);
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
            day.crew.map(near, |it| it.hold_still());
            is_near && self.is_balanced()
        };
        (0..MOST_LOOSENED_STEPS)
            .take_while(|_| has_time())
            .any(is_settled)
    }

    /// Takes a predictor-corrector step. Returns the gap, and the shortest share that any period took.
    fn improve(&mut self, wanted_gap: f64) -> (Gap, f64) {
        self.factor();
        let predictors = self.direction(&vec![Aim::default(); self.periods.len()]);
        let target = if self.is_bold {
            Gap::of_all(&predictors).bold_target(wanted_gap)
        } else {
            Gap::of_all(&predictors).target(wanted_gap)
        };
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
        self.each(GridIterate::factor);
        self.ramps.factor(&mut self.periods);
    }

    fn direction(&mut self, aims: &[Aim]) -> Vec<Reach> {
        let (crew, periods) = (self.ramps.day.crew, &mut self.periods);
        self.ramps.take_aim(periods, aims);
        crew.map(periods.iter_mut().zip(aims), |(period, &aim)| {
            period.take_aim(aim);
            period.steer_halfway(std::iter::empty());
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
            .map(&self.periods, |it| it.is_balanced());
        !periods.contains(&false)
            && self
                .ramps
                .accounts()
                .iter()
                .all(|it| it.unpaid_mw <= TOLERANCE)
    }

    /// Only the sum of their bounds holds.
    pub fn dispatches(&self) -> Vec<Dispatch> {
        let each = self.periods.iter().zip(self.ramps.accounts());
        self.ramps.day.crew.map(each, |(period, ramps)| {
            let mut dispatch = period.dispatch();
            dispatch.lower_bound += ramps.lagrangian;
            dispatch.cost += ramps.cost_of_unpaid;
            dispatch
        })
    }
}
