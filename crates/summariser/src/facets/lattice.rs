//! The few values that a facet's coefficients may take.
//!
//! Two facets on a lattice are either parallel or clearly not, which spares a simplex solver tiny
//! pivots. They also pack into few bits. Every step is a power of two, so all is exact in `f32`.

use certificate::{Facet, PerPole};
use grid::Complex;

/// The steps of a normal's smaller part, and then the others as shares of the set's radius.
const NORMAL_STEP: f64 = 1.0 / 2048.0;
const SLOPE_STEP: f64 = 1.0 / 2048.0;
/// The poles' weights are close to a sum of the other columns, so on a fine lattice they would make
/// nearly singular bases.
const POLE_STEP: f64 = 1.0 / 1024.0;
const BOUND_STEP: f64 = 1.0 / 16384.0;
/// A solver's tolerances are for rows of about unit size. But 1e-6 in a row must stay a small part of 1 kVA.
const MOST_DIVISOR: f64 = 16.0;

#[derive(Clone, Copy)]
pub struct Lattice {
    normal: f64,
    /// In MVA.
    slope: f64,
    pole: f64,
    bound: f64,
}

impl Lattice {
    /// For a set of this radius in MVA, with steps that are `fineness` times the usual ones.
    pub fn new(radius: f64, fineness: f64) -> Self {
        let [radius, fineness] = [radius, fineness].map(|size| size.log2().round().exp2());
        Self {
            normal: NORMAL_STEP * fineness,
            slope: SLOPE_STEP * fineness * radius,
            pole: POLE_STEP * fineness * radius,
            bound: BOUND_STEP * fineness * radius,
        }
    }

    /// A plane's normal and slope, scaled so that the normal's larger part is 1 or -1.
    pub fn plane(self, normal: Complex, slope: f64) -> (Complex, f64) {
        let scale = normal.re.abs().max(normal.im.abs());
        let nearest = |value: f64, step: f64| narrow((value / scale / step).round() * step);
        let [p, q] = [normal.re, normal.im].map(|part| nearest(part, self.normal));
        (Complex::new(p, q), nearest(slope, self.slope))
    }

    pub fn slope_below(self, slope: f64) -> f64 {
        below(slope, self.slope)
    }

    /// The facet that lies just within a height, and within those that the poles have for its bound.
    pub fn facet(
        self,
        normal: Complex,
        slope: f64,
        height: f64,
        poles: impl Fn(f64) -> PerPole,
    ) -> Facet {
        let bound = below(height, self.bound);
        let weight = |height: f64| match height.is_finite() {
            true => 0.0 - below(height - bound, self.pole),
            false => 0.0,
        };
        Facet {
            normal,
            slope,
            poles: poles(bound).map(weight),
            bound,
        }
    }
}

fn narrow(value: f64) -> f64 {
    f64::from(value as f32) + 0.0
}

/// The greatest multiple of `step` that is an `f32` and leaves room for rounding below `value`.
fn below(value: f64, step: f64) -> f64 {
    let multiple = (value / step - 1e-3).floor() * step;
    match narrow(multiple) {
        near if near > multiple => (near as f32).next_down().into(),
        near => near,
    }
}

/// Divides the facets by a power of two that brings their largest coefficient near 1, like the
/// links'. A simplex solver's rounding error in a row grows with the row's size.
pub fn balance(facets: &mut [Facet]) {
    let coefficients = facets
        .iter()
        .flat_map(|facet| facet.poles.into_iter().chain([facet.slope]));
    let largest = coefficients.map(f64::abs).fold(1.0, f64::max);
    let divisor = largest.log2().ceil().exp2().min(MOST_DIVISOR);
    for facet in facets {
        *facet = Facet {
            normal: facet.normal / divisor,
            slope: facet.slope / divisor,
            poles: facet.poles.map(|weight| weight / divisor),
            bound: facet.bound / divisor,
        };
    }
}
