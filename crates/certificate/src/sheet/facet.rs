//! One inequality of a period's set.

use grid::Complex;

use crate::energy::{CHARGE, COLUMNS, RELEASE, USE};

/// `normal · (P, Q) - slope × energy_use + poles · (charge, release) <= bound`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Facet {
    pub normal: Complex,
    pub slope: f64,
    pub poles: [f64; 2],
    pub bound: f64,
}

impl Facet {
    /// No energy use is negative. Triangles that use none clear it.
    pub const GROUND: Self = Self {
        normal: Complex::ZERO,
        slope: 1.0,
        poles: [0.0; 2],
        bound: 0.0,
    };

    /// Its coefficients, in the order of a summary's columns.
    pub(crate) fn row(&self) -> [f64; COLUMNS.len()] {
        let Self {
            normal,
            slope,
            poles,
            ..
        } = *self;
        [
            normal.re,
            normal.im,
            0.0 - slope,
            poles[0],
            poles[1],
            0.0,
            0.0,
        ]
    }

    /// `None` for a row that only limits the further columns.
    pub(crate) fn from_row((row, bound): (&[f64], f64)) -> Option<Self> {
        let at = |column: usize| row.get(column).copied().unwrap_or(0.0);
        let normal = Complex::new(at(0), at(1));
        let poles = [at(CHARGE), at(RELEASE)];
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

    /// Its side of the polygon at one `energy_use`, with neither pole in play.
    pub fn side(&self, energy_use: f64) -> (Complex, f64) {
        (self.normal, self.bound + self.slope * energy_use)
    }
}
