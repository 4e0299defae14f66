//! Solves one period on its own, with every area's exchange given.

use grid::Complex;

use super::{GridIterate, GridState, Model};
use crate::transmission::Conditions;

const MOST_STEPS: usize = 100;
/// After this many steps, a period that chases losses is calmed every few steps.
const RESTLESS_STEPS: usize = 40;
const STEPS_A_CALMING: usize = 4;
const CALMING_GROWTH: f64 = 4.0;
/// Settling takes this many steps at the barrier that it is given, unless one is shorter than this.
const MOST_SETTLING_STEPS: usize = 4;
const SHORT_SETTLING_STEP: f64 = 0.5;
/// It then starts again at this multiple of the barrier, and goes on to this share of it.
const LOOSENING: f64 = 1000.0;
const SETTLED_GAP: f64 = 0.3;
const MOST_LOOSENED_STEPS: usize = 20;
/// A period is solved to this share of its cost.
const ACCURACY: f64 = 1e-7;
/// The first barriers to try, in MW at the dearest price. The first suits a grid that can meet its
/// limits. One that can't has prices as high as the penalties, and jams unless the barrier is too.
const FIRST_BARRIERS_MW: [f64; 2] = [10.0, 1e4];
/// It has jammed after this many steps in a row that are shorter than this share.
const JAM: (usize, f64) = (3, 0.1);

/// The generation that carries one period.
#[derive(Clone)]
pub struct Dispatch {
    pub state: GridState,
    /// For an hour.
    pub cost: f64,
    /// The part of that which is for violations.
    pub penalty: f64,
    /// With these exchanges, no hour costs less if losses are linear, and they earn no more than this.
    pub lower_bound: f64,
    pub gain_from_losses: f64,
    pub is_balanced: bool,
    pub site_prices: Vec<Complex>,
}

impl Model<'_> {
    /// Solves from a flat start. Also returns the iterate from part of the way there, when the
    /// barrier first fell to `warmth` MW at the period's prices.
    pub fn dispatch(
        &self,
        outlook: &Conditions,
        exchanges: &[Complex],
        warmth: f64,
    ) -> (Dispatch, GridIterate<'_>) {
        let flat =
            |mw: f64| GridIterate::new(self, outlook, exchanges.to_vec(), mw * self.dearest_mwh);
        let [first, second] = FIRST_BARRIERS_MW;
        let mut barriers = vec![second * self.strictness, second];
        barriers.dedup();
        let (mut period, mut warm) = (flat(first), None);
        let (mut steps, mut short_steps) = (0, 0);
        while steps < MOST_STEPS {
            steps += 1;
            if steps >= RESTLESS_STEPS && steps % STEPS_A_CALMING == 0 {
                period.calm(CALMING_GROWTH);
            }
            let cost = period.cost();
            let wanted_gap = ACCURACY * cost.abs().max(1.0);
            // Damped steps close the gap without nearing the optimum, so it must wait for them.
            let still_to_go = if period.damping > 0.0 && !period.is_calmed() {
                cost - period.lower_bound()
            } else {
                0.0
            };
            let reach = period.improve(wanted_gap.max(still_to_go));
            let (gap, step) = (reach.gap(), reach.step());
            if gap.after <= wanted_gap && period.is_balanced() {
                break;
            }
            let warm_barrier = || warmth * self.dearest_mwh.max(period.mean_price());
            if warm.is_none() && gap.after <= warm_barrier() * gap.limits as f64 {
                warm = Some(period.clone());
            }
            short_steps = if step.shorter() < JAM.1 {
                short_steps + 1
            } else {
                0
            };
            let is_broken = !gap.after.is_finite();
            if let Some(barrier) = barriers.pop_if(|_| short_steps >= JAM.0 || is_broken) {
                (period, warm) = (flat(barrier), None);
                (steps, short_steps) = (0, 0);
            } else if is_broken {
                // A flat start at least has finite numbers, and shows all of its load as unserved.
                period = flat(first);
                break;
            }
        }
        (period.dispatch(), warm.unwrap_or(period))
    }
}

impl GridIterate<'_> {
    /// Balances a nearly finished iterate around these exchanges, if a few steps will do it.
    pub fn settle(&self, exchanges: &[Complex], barrier: f64) -> Option<Dispatch> {
        let held = || {
            let mut period = self.clone();
            period.elasticities.fill([0.0; 3]);
            period.set_exchanges(exchanges.to_vec());
            period
        };
        let mut period = held();
        for _ in 0..MOST_SETTLING_STEPS {
            let step = period.centre(barrier);
            if period.is_balanced() {
                return Some(period.dispatch());
            }
            if step.shorter() < SHORT_SETTLING_STEP {
                break;
            }
        }
        // Where an area set the price, holding it makes the price jump, which needs more room.
        let mut period = held();
        period.centre(LOOSENING * barrier);
        let wanted_gap = SETTLED_GAP * barrier * self.model.limits() as f64;
        let is_settled =
            |_| period.improve(wanted_gap).gap().after <= wanted_gap && period.is_balanced();
        (0..MOST_LOOSENED_STEPS)
            .any(is_settled)
            .then(|| period.dispatch())
    }

    fn dispatch(&self) -> Dispatch {
        let is_balanced = self.is_balanced();
        let leftover = if is_balanced {
            self.cost_of_mismatch()
        } else {
            0.0
        };
        let state = self.state();
        Dispatch {
            penalty: if state.violations.is_none() {
                0.0
            } else {
                self.penalty()
            },
            state,
            cost: self.cost() + leftover,
            lower_bound: self.lower_bound(),
            gain_from_losses: self.gain_from_losses(),
            is_balanced,
            site_prices: self.site_prices(),
        }
    }
}
