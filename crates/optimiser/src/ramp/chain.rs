//! Solves all periods together within their ramps, with every area's exchange given.

use grid::Complex;

use super::{Foothold, Footing, Period, Ramps, together};
use crate::barrier::{Aim, Gap, Reach};

use crate::joint::{Joint, grid_corrector};
use crate::network::{Dispatch, GridIterate};

const MOST_STEPS: usize = 100;
const BOUNDARY_SHARE: f64 = 0.99;
/// A ramp may be passed by this much rounding, in MW.
const TOLERANCE: f64 = 2e-3;
/// It has jammed after this many steps in a row in which some period goes less than this share of the way.
const JAM: (usize, f64) = (5, 0.05);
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

    /// Steps until the gap is within this share of the cost.
    pub fn approach(&mut self, share: f64, has_time: &dyn Fn() -> bool) {
        for _ in (0..MOST_STEPS).take_while(|_| has_time()) {
            let gap = self.improve(self.still_to_go()).0.after;
            if !gap.is_finite() || gap < share * self.each(|it| it.cost().abs()).iter().sum::<f64>()
            {
                return;
            }
        }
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
        let footing = self.footing();
        let found = self
            .balance(exchanges, barrier, has_time)
            .then(|| self.dispatches());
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
        let predictors = self.begin(Aim::default());
        let target = if self.is_bold {
            Gap::of_all(&predictors).bold_target(wanted_gap)
        } else {
            Gap::of_all(&predictors).target(wanted_gap)
        };
        let aims = predictors.iter().zip(&self.periods);
        let aims = aims.map(|(reach, period)| grid_corrector(period, reach, target));
        let reaches = self.direction(&Vec::from_iter(aims));
        self.advance(reaches)
    }

    fn centre(&mut self, barrier: f64) -> f64 {
        let reaches = self.begin(Aim::centre(barrier));
        self.advance(reaches).1
    }

    /// Factors the periods, and finds a first direction.
    fn begin(&mut self, aim: Aim) -> Vec<Reach> {
        let (aims, periods) = (vec![aim; self.periods.len()], &mut self.periods);
        self.ramps.choose(periods);
        self.ramps.take_aim(periods, &aims);
        self.ramps.factor(periods, |period| {
            period.factor();
            period.take_aim(aim);
            period.steer_halfway(std::iter::empty());
        });
        self.respond()
    }

    fn direction(&mut self, aims: &[Aim]) -> Vec<Reach> {
        let (crew, periods) = (self.ramps.day.crew, &mut self.periods);
        self.ramps.take_aim(periods, aims);
        crew.map(periods.iter_mut().zip(aims), |(period, &aim)| {
            period.take_aim(aim);
            period.steer_halfway(std::iter::empty());
        });
        self.respond()
    }

    /// Once they are steered halfway.
    fn respond(&mut self) -> Vec<Reach> {
        let (crew, periods) = (self.ramps.day.crew, &mut self.periods);
        self.ramps.steer(periods);
        let of_ramps = self.ramps.respond(periods);
        together(
            crew.map(periods, |it| it.respond().within(BOUNDARY_SHARE)),
            &of_ramps,
        )
    }

    fn advance(&mut self, reaches: Vec<Reach>) -> (Gap, f64) {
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
