//! When a branch counts as overloaded.

use grid::Complex;

use super::Transmission;

/// Past this share of its rating, a loading that a power flow finds is an overload.
pub const SECURE: f64 = 1.002;
/// A contingency that adds less than this share of the rating leaves a branch as it was.
pub const AS_IT_WAS: f64 = 1e-3;

/// Takes the power into each end.
pub fn loading([first, second]: [Complex; 2]) -> f64 {
    first.norm_sqr().max(second.norm_sqr()).sqrt()
}

impl Transmission {
    /// It is infinite if there is none.
    pub(crate) fn rating_after_trips(&self, place: usize) -> f64 {
        let branch = &self.branches[place];
        let stated = self.case().branches[branch.row].rate_c_mva;
        stated.or(branch.rating).unwrap_or(f64::INFINITY)
    }
}
