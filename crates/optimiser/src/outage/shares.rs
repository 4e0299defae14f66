//! How a small change in what a bus draws spreads over the intact grid's branches and voltages.

use grid::Complex;

use super::jacobian::Factor;
use super::{Pair, Point, apply};

impl Point<'_> {
    /// Gives each bus's fall in per unit if these buses draw so much more.
    pub fn voltage_falls(&self) -> impl Fn(&mut dyn Iterator<Item = (usize, Complex)>) -> Vec<f64> {
        let factor = Factor::new(self.grid, &self.equations, &self.powers);
        let sizes = Vec::from_iter(self.voltages.iter().map(|it| it.norm()));
        move |drawn| {
            let mut x = vec![Complex::ZERO; sizes.len()];
            for (bus, power) in drawn {
                x[bus] = Complex::new(power.re, power.im * f64::from(!self.equations.is_held[bus]));
            }
            factor.solve(self.grid, &mut x);
            Vec::from_iter(x.iter().zip(&sizes).map(|(x, size)| x.im * size))
        }
    }

    /// Gives for a bus what one more MW, and one more Mvar, adds to each end of each branch.
    pub fn shares(&self) -> impl Fn(usize) -> Vec<[Pair; 2]> + Sync {
        let (grid, equations) = (self.grid, &self.equations);
        let factor = Factor::new(grid, equations, &self.powers);
        move |bus| {
            // The bus's own generators may be at a limit, so the others give it all.
            let others = 1.0 - equations.weights[bus];
            let mw = if others > 1e-6 { others.recip() } else { 1.0 };
            let mvar = f64::from(!equations.is_held[bus]);
            let falls = [Complex::new(mw, 0.0), Complex::new(0.0, mvar)].map(|drawn| {
                let mut x = vec![Complex::ZERO; self.voltages.len()];
                x[bus] = drawn;
                factor.solve(grid, &mut x);
                x[factor.root].re = 0.0;
                x
            });
            let branches = grid.branches.iter().zip(&self.powers.ends);
            let each = branches.map(|(branch, ends)| {
                [0, 1].map(|end| {
                    let ([near, far], buses) = (ends[end].slopes(), branch.buses);
                    (falls.each_ref())
                        .map(|x| -apply(&near, x[buses[end]]) - apply(&far, x[buses[1 - end]]))
                })
            });
            each.collect()
        }
    }
}
