//! Solves one period by steps that are checked, where bold ones don't converge.
//!
//! A violation's penalty bends the problem as much as it raises the prices, and bold steps then throw
//! the iterate about. Here a step must lower a merit, and the barrier waits for the iterate.

use super::GridIterate;
use super::dispatch::Warm;
use crate::barrier::{Aim, Step};
use crate::lanes::*;

const MOST_STEPS: usize = 300;
const BOUNDARY_SHARE: f64 = 0.99;
/// The barrier falls to this share, once the cost is within so many gaps of its bound.
const BARRIER_FALL: f64 = 0.2;
const NEAR_GAPS: f64 = 5.0;
/// Along a flat, curved valley that takes very long. After so many steps, this share will do.
const PATIENCE: (usize, f64) = (6, 0.01);
/// In the merit, a mismatch costs this share of the mean price, besides its own bus's.
const MISMATCH_WEIGHT: f64 = 0.3;
/// The merit may rise by this share of the gap.
const HARMLESS_RISE: f64 = 0.01;
const MOST_HALVINGS: usize = 7;
/// The damping is multiplied by the first after a step that was halved, and else by the second.
const DAMPING_CHANGES: [f64; 2] = [4.0, 1.0 / 3.0];
/// The least that it then is, as a share of the mismatches' weight.
const FIRST_DAMPING: f64 = 1e-4;

impl<'a> GridIterate<'a> {
    /// Follows the barrier down from this one.
    pub(super) fn descend(
        &mut self,
        mut barrier: f64,
        warm: &mut Warm<'a>,
        has_time: &dyn Fn() -> bool,
    ) {
        self.least_damping = 0.0;
        let mut waited = 0;
        // A small grid's whole descent takes a moment.
        let is_small = !self.is_large();
        for _ in (0..MOST_STEPS).take_while(|_| is_small || has_time()) {
            let (gap, limits) = self.checked_step(barrier);
            let (cost, wanted_gap) = (self.cost(), self.wanted_gap());
            let (aim, left) = (barrier * limits as f64, (cost - self.lower_bound()).abs());
            let at_stake = self.penalty().max(PATIENCE.1 * cost.abs());
            waited += 1;
            let is_near =
                left <= NEAR_GAPS * aim || waited >= PATIENCE.0 && left <= PATIENCE.1 * at_stake;
            if !gap.is_finite() || is_near && gap <= wanted_gap && self.is_balanced() {
                break;
            }
            if is_near && gap <= 2.0 * aim && aim > 0.5 * wanted_gap {
                warm.offer(self, barrier);
                (barrier, waited) = (BARRIER_FALL * barrier, 0);
            }
        }
        self.least_damping = 0.0;
    }

    /// Returns the gap that the whole step would leave, and how many products make it up.
    fn checked_step(&mut self, barrier: f64) -> (f64, usize) {
        self.factor();
        let reach = self.direction(Aim::centre(barrier)).within(BOUNDARY_SHARE);
        let (Step { primal, dual }, gap) = (reach.step(), reach.gap());
        let after = |halvings: usize| {
            let (mut trial, share) = (self.clone(), 0.5_f64.powi(halvings as i32));
            let (primal, dual) = (share * primal, share * dual);
            trial.advance_above(Step { primal, dual }, 0.0);
            trial
        };
        let (whole, weight) = (after(0), MISMATCH_WEIGHT * self.price_level());
        let merit = |it: &Self| it.merit(&whole, barrier, weight);
        let most = merit(self) + HARMLESS_RISE * gap.after;
        if merit(&whole) <= most {
            *self = whole;
            self.least_damping = DAMPING_CHANGES[1] * self.damping;
        } else {
            let shorter = (1..MOST_HALVINGS).map(after).find(|it| merit(it) <= most);
            *self = shorter.unwrap_or_else(|| after(MOST_HALVINGS));
            self.least_damping = (DAMPING_CHANGES[0] * self.damping).max(FIRST_DAMPING * weight);
        }
        (gap.after, gap.limits)
    }

    /// The Lagrangian with its barrier, at the multipliers of `priced`, and `weight` for each mismatch.
    fn merit(&self, priced: &Self, barrier: f64, weight: f64) -> f64 {
        dispatch!(simd => {
            let (mut sum, mut logs) = (zero(simd), 0.0);
            for outputs in &self.outputs {
                sum += outputs.cost(simd);
                logs += outputs.log_room();
            }
            for (own, priced) in self.balances().zip(priced.balances()) {
                let residual = own.residual(simd);
                sum += own.absolute_cost(simd) + priced.signed_dual(simd) * residual;
                sum += residual.abs() * weight;
                logs += own.log_room();
            }
            for (own, priced) in self.limits().zip(priced.limits()) {
                sum += own.cost(simd) + priced.dual(simd) * own.residual(simd);
                sum += own.unpaid(simd).max(0.0) * weight;
                logs += own.log_room();
            }
            sum.reduce_sum() - barrier * logs
        })
    }
}
