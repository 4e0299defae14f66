//! How full a flow gets if its P and its Q may each be off by so much.
//!
//! The square of that is the sum, over both, of `x² + 2h·|x| + h²`. A solve can't step across the kink of `|x|`,
//! so it is rounded off to `√(x² + (h/4)²)`, which is never less.

use grid::Complex;

use crate::lanes::*;

const ROUNDING: f64 = 0.25;
/// Keeps a flow of nothing from dividing by zero.
const LEAST_SQUARE: f64 = 1e-30;

/// The half widths of a box round a flow, in MW and Mvar.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Sway(pub Complex);

/// One axis's part of the square, and its weight: half of that part's slope, over `x`. The weight is no less
/// than half of its curvature either, so a step that takes it for that never overshoots the kink.
macro_rules! along_axis {
    ($x:expr, $half:expr) => {{
        let (square, half) = ($x * $x, $half);
        let size = (square + half * half * (ROUNDING * ROUNDING) + LEAST_SQUARE).sqrt();
        (square + half * (size * 2.0 + half), half / size + 1.0)
    }};
}

impl Sway {
    /// The largest loading, and the weights of P and Q.
    pub fn at(self, power: Complex) -> (f64, Complex) {
        let (p, q) = (
            along_axis!(power.re, self.0.re),
            along_axis!(power.im, self.0.im),
        );
        ((p.0 + q.0).sqrt(), Complex::new(p.1, q.1))
    }

    pub fn loading(self, power: Complex) -> f64 {
        self.at(power).0
    }

    /// For eight flows and their half widths: the square of that loading, and the weights.
    #[inline(always)]
    pub fn squares<S: Simd>(power: C64<S>, half: C64<S>) -> (F64<S>, C64<S>) {
        let (p, q) = (
            along_axis!(power.re, half.re),
            along_axis!(power.im, half.im),
        );
        (p.0 + q.0, C64::new(p.1, q.1))
    }
}
