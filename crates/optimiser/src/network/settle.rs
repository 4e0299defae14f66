//! The last steps that one period of a nearly finished day takes on its own: to balance, and for its bound.

use grid::Complex;

use super::{Dispatch, GridIterate};
use crate::conditions::Conditions;
use crate::lanes::F64s;
use crate::margin::voltage::{mended, needs_of_period};
use crate::{Haste, Hurry};

/// Settling takes this many steps at the barrier that it is given, unless one is shorter than this.
const MOST_SETTLING_STEPS: usize = 4;
const SHORT_SETTLING_STEP: f64 = 0.5;
/// It then starts again at this multiple of the barrier, and goes on to this share of it.
const LOOSENING: f64 = 1000.0;
const SETTLED_GAP: f64 = 0.3;
const MOST_LOOSENED_STEPS: usize = 20;
/// The most times that it goes on because its suspects did what its guards had not foreseen.
const MOST_REVIEWS: usize = 4;
/// The same because its voltages lacked room.
const MOST_WIDENINGS: usize = 5;
const MOST_POLISHING_STEPS: usize = 8;
/// A short one multiplies the damping by this.
const POLISHING_DAMPING: f64 = 5.0;
/// Coming to rest begins with this damping, as a share of the prices, and doubles it with each step.
const RESTING_DAMPING: f64 = 0.3;
const MOST_RESTING_STEPS: usize = 30;

impl GridIterate<'_> {
    /// Balances it near where it is, however far that is from an optimum. Where losses pay, steps
    /// that are free to move the voltages go on finding more, and never balance.
    pub(super) fn at_rest(&self) -> Dispatch {
        let (mut period, barrier) = (self.clone(), self.barrier());
        period.least_damping = RESTING_DAMPING * self.price_level();
        for _ in 0..MOST_RESTING_STEPS {
            if period.is_balanced() {
                break;
            }
            period.centre(barrier);
            period.least_damping *= 2.0;
        }
        period.least_damping = 0.0;
        period.dispatch()
    }

    /// Balances it around these exchanges, if a few steps will do it.
    pub fn settle(&self, exchanges: &[Complex], barrier: f64) -> Option<Dispatch> {
        Some(Self::balanced(|| self.held(exchanges), barrier)?.dispatch())
    }

    /// The same within the limits of `narrow`, until its guards foresee what its suspects do and its voltages have
    /// their room. It keeps any more room that they needed, in case the day goes on.
    pub fn settle_within(
        &mut self,
        [narrow, outlook]: [&Conditions; 2],
        exchanges: &[Complex],
        barrier: f64,
        haste: Hurry,
    ) -> Option<Dispatch> {
        let confined = || {
            let (mut period, room) = (self.held(exchanges), barrier / self.price_level());
            period
                .outputs
                .iter_mut()
                .for_each(|it| it.confine(narrow, barrier, room));
            period.measure();
            period
        };
        let mut period = Self::balanced(confined, barrier)?;
        let mut found = period.secured(outlook, barrier, haste);
        let (given, mut tries) = ((self.model.grid, self.model.rules), 0..MOST_WIDENINGS);
        while outlook.margins.has_voltages() && haste() < Haste::Spent {
            let needs = needs_of_period(given, outlook, &found.state);
            found.voltage_needs = Some(needs.clone());
            if !found.is_lawful() || tries.next().is_none() || !period.lacks_room(&needs) {
                break;
            }
            period.keep_room(&needs, mended);
            let Some(mut next) = Self::balanced(|| period.clone(), barrier) else {
                break;
            };
            let roomy = next.secured(outlook, barrier, haste);
            // Limits, guards and room on branches all come first.
            if roomy.is_more_strained_than(&found, self.model) {
                break;
            }
            self.keep_room(&needs, mended);
            (found, period) = (roomy, next);
        }
        Some(found)
    }

    /// Takes one that is balanced, and goes on until its guards foresee what its suspects do.
    fn secured(&mut self, outlook: &Conditions, barrier: f64, haste: Hurry) -> Dispatch {
        let mut found = self.dispatch();
        for _ in (0..MOST_REVIEWS).take_while(|_| haste() < Haste::Spent) {
            if self.review(outlook, &[], haste).surprise == 0.0 {
                break;
            }
            let Some(next) = Self::balanced(|| self.clone(), barrier) else {
                break;
            };
            (found, *self) = (next.dispatch(), next);
        }
        found
    }

    /// Steps alone until the gradient takes no more than this off its bound, with the tolls as they are and the
    /// areas as elastic. Any multipliers give a bound, so the day need not have taken those steps.
    pub fn polish(&mut self, most_doubt: f64) {
        let (aim, mut best) = (self.aim.target, (self.doubt(), self.save()));
        self.outputs
            .iter_mut()
            .for_each(|it| it.toll_rise = F64s::ZERO);
        for _ in 0..MOST_POLISHING_STEPS {
            let (step, mut rises) = (self.centre(aim), self.exchanges.clone());
            self.read_rises(&mut rises);
            let sites = self.exchanges.iter().zip(&self.elasticities).zip(rises);
            let moved = sites.map(|((exchange, [pp, pq, qq]), rise)| {
                exchange
                    - Complex::new(pp * rise.re + pq * rise.im, pq * rise.re + qq * rise.im)
                        * step.primal
            });
            self.set_exchanges(moved.collect());
            // Damping that only just mends the matrix sends the steps to and fro.
            self.least_damping = f64::from(step.shorter() < SHORT_SETTLING_STEP)
                * POLISHING_DAMPING
                * self.damping.max(1.0);
            let doubt = self.doubt();
            if doubt <= most_doubt {
                return;
            }
            if doubt < best.0 {
                best = (doubt, self.save());
            }
        }
        self.go_back(&best.1);
    }

    fn held(&self, exchanges: &[Complex]) -> Self {
        let mut period = self.clone();
        period.elasticities.fill([0.0; 3]);
        period.set_exchanges(exchanges.to_vec());
        period
    }

    fn balanced(start: impl Fn() -> Self, barrier: f64) -> Option<Self> {
        let mut period = start();
        for _ in 0..MOST_SETTLING_STEPS {
            period.hold_still();
            let step = period.centre(barrier);
            if period.is_balanced() {
                return Some(period);
            }
            if step.shorter() < SHORT_SETTLING_STEP {
                break;
            }
        }
        // Where an area set the price, holding it makes the price jump, which needs more room.
        period = start();
        period.centre(LOOSENING * barrier);
        let wanted_gap = SETTLED_GAP * barrier * period.model.limits() as f64;
        let is_settled = |_| {
            let reach = period.improve(wanted_gap);
            let is_near = reach.gap().after <= wanted_gap;
            if is_near {
                period.hold_still();
            }
            is_near && period.is_balanced()
        };
        (0..MOST_LOOSENED_STEPS).any(is_settled).then_some(period)
    }
}
