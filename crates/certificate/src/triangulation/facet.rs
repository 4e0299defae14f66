//! One inequality of a period's set.

use grid::Complex;
use summary::columns::{Layout, POLES, USE};

use crate::figures::{MOST_POLES, PerPole};

/// `normal · (P, Q) - slope × energy_use + poles · (the poles' weights) <= bound`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Facet {
    pub normal: Complex,
    pub slope: f64,
    pub poles: PerPole,
    pub bound: f64,
}

impl Facet {
    /// No energy use is negative. Triangles that use none clear it.
    pub const GROUND: Self = Self {
        normal: Complex::ZERO,
        slope: 1.0,
        poles: [0.0; MOST_POLES],
        bound: 0.0,
    };

    /// Its coefficients, in the order of a summary's columns.
    pub(crate) fn write(&self, row: &mut [f64], layout: Layout) {
        row[..=USE].copy_from_slice(&[self.normal.re, self.normal.im, 0.0 - self.slope]);
        row[layout.pole_columns()].copy_from_slice(&self.poles[..layout.poles]);
    }

    /// `None` for a row that only limits the further columns.
    pub(crate) fn from_row((row, bound): (&[f64], f64), poles: usize) -> Option<Self> {
        let at = |column: usize| row.get(column).copied().unwrap_or(0.0);
        let normal = Complex::new(at(0), at(1));
        let poles = std::array::from_fn(|pole| if pole < poles { at(POLES + pole) } else { 0.0 });
        (normal != Complex::ZERO).then_some(Self {
            normal,
            slope: -at(USE),
            poles,
            bound,
        })
    }

    /// The slope at which heights are taken for it or for its wall, and the least that clears it.
    pub(super) fn slope_and_least(&self, is_wall: bool) -> (f64, f64) {
        match is_wall {
            true => (0.0, self.bound + self.slope),
            false => (self.slope, self.bound),
        }
    }

    /// Its side of the polygon at one `energy_use`, with no pole in play.
    pub fn side(&self, energy_use: f64) -> (Complex, f64) {
        (self.normal, self.bound + self.slope * energy_use)
    }

    /// The same with the poles at some weights.
    pub fn side_with(&self, energy_use: f64, weights: &PerPole) -> (Complex, f64) {
        let (normal, bound) = self.side(energy_use);
        let taken = self
            .poles
            .iter()
            .zip(weights)
            .map(|(own, weight)| own * weight);
        (normal, bound - taken.sum::<f64>())
    }
}
