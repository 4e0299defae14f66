//! How a small change in what a bus draws spreads over the intact grid's branches and voltages.

use grid::Complex;

use super::jacobian::Factor;
use super::{Pair, Point, apply};

impl Point<'_> {
    /// Gives the MW that enter each branch's first end if these buses draw so much more.
    pub fn flow_rises(&self) -> impl Fn(&mut dyn Iterator<Item = (usize, Complex)>) -> Vec<f64> {
        let falls = self.falls();
        move |drawn| {
            let x = falls(drawn);
            let each = (0..self.grid.branches.len()).map(|place| self.rise_at(place, 0, &x).re);
            Vec::from_iter(each.map(|mw| if mw.is_finite() { mw } else { 0.0 }))
        }
    }

    /// Gives for a bus what one more MW, and one more Mvar, adds to each end of each branch.
    pub fn shares(&self) -> impl Fn(usize) -> Vec<[Pair; 2]> + Sync {
        let falls = self.falls();
        move |bus| {
            let falls = [Complex::ONE, Complex::I].map(|it| falls(&mut [(bus, it)].into_iter()));
            let at = |place, end| [&falls[0], &falls[1]].map(|x| self.rise_at(place, end, x));
            let ends = |place| [at(place, 0), at(place, 1)];
            (0..self.grid.branches.len()).map(ends).collect()
        }
    }

    /// The part of the response that generators on other buses give.
    pub fn weight_of_others(&self, bus: usize) -> f64 {
        1.0 - self.equations.weights[bus]
    }

    /// Gives the fall in each bus's angle, and in its voltage as a share of it.
    fn falls(&self) -> impl Fn(&mut dyn Iterator<Item = (usize, Complex)>) -> Vec<Complex> + Sync {
        let factor = Factor::new(self.grid, &self.equations, &self.powers);
        move |drawn| {
            let mut x = vec![Complex::ZERO; self.voltages.len()];
            for (bus, power) in drawn {
                x[bus] +=
                    Complex::new(power.re, power.im * f64::from(!self.equations.is_held[bus]));
            }
            factor.solve(self.grid, &mut x);
            x[factor.root].re = 0.0;
            x
        }
    }

    #[inline(always)]
    fn rise_at(&self, place: usize, end: usize, falls: &[Complex]) -> Complex {
        let [near, far] = self.powers.ends[place][end].slopes();
        let buses = self.grid.branches[place].buses;
        -apply(&near, falls[buses[end]]) - apply(&far, falls[buses[1 - end]])
    }
}
