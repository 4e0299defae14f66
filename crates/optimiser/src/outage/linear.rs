//! What each bus's power adds to one branch's flow, from one solve of the transposed Jacobian.

use grid::Complex;

use super::jacobian::{Equations, Factor, Powers, apply_transposed};
use super::{Pair, Point, Trial, newton};
use crate::Transmission;

/// An island's equations, linearised at one of their solutions.
pub struct Linear<'a> {
    grid: &'a Transmission,
    equations: Equations,
    powers: Powers,
    factor: Factor,
}

impl<'a> Linear<'a> {
    /// After a trial that changes each bus's voltage by this share of itself.
    pub fn new(point: &Point<'a>, trial: &Trial, change: impl Fn(usize) -> Complex) -> Self {
        let (grid, equations) = (point.grid, newton::equations(point, trial, 0.0));
        let voltages = point.voltages.iter().enumerate();
        let voltages = Vec::from_iter(voltages.map(|(bus, it)| it * (1.0 + change(bus))));
        let powers = Powers::at(grid, &equations, &voltages);
        Self {
            grid,
            factor: Factor::new(grid, &equations, &powers),
            equations,
            powers,
        }
    }

    pub fn flow(&self, place: usize) -> [Complex; 2] {
        self.powers.ends[place].map(|it| it.power)
    }

    /// By bus, what one more MW that is drawn there, and one more Mvar, adds to the power into this end.
    pub fn shares(&self, place: usize, end: usize) -> Vec<Pair> {
        let buses = self.grid.branches[place].buses;
        let slopes = self.powers.ends[place][end].slopes();
        let [of_p, of_q] = [Complex::ONE, Complex::I].map(|axis| {
            let mut x = vec![Complex::ZERO; self.equations.is_held.len()];
            for (bus, slopes) in [buses[end], buses[1 - end]].into_iter().zip(&slopes) {
                x[bus] -= apply_transposed(slopes, axis);
            }
            x[self.factor.root].re = 0.0;
            self.factor.solve_transposed(self.grid, &mut x);
            x
        });
        let each = of_p.into_iter().zip(of_q).zip(&self.equations.is_held);
        Vec::from_iter(each.map(|((p, q), is_held)| {
            let by_q = Complex::new(p.im, q.im) * f64::from(!is_held);
            [Complex::new(p.re, q.re), by_q]
        }))
    }
}
