//! How far each bus of the core can be from its centre's current, given its power and its voltage.
//!
//! With `v = e^jθ / x`, the offset is `|d|² = |s|² x² - 2 x Re((s I₀)* e^jθ) + |I₀|²`. That is convex in s,
//! and in x. So what lies above it at the corners of s's polygon, at both limits of x, lies above it between.

use certificate::exact::{along, square, times};
use certificate::physics::disc::{Disc, abs};
use grid::lanes::{C32, F32, Simd, prelude::*};
use grid::{Complex, narrow, widen};
use num_complex::Complex32;

use crate::network::{Bus, ROUNDING, up};

/// Over a narrower range of w the slope is less steep than it could be, which keeps its rounding small.
const LEAST_WINDOW: f64 = 0.05;

/// Every feasible state has `|d|² <= power · s + voltage w + bound`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Offset {
    pub power: Complex,
    pub voltage: f64,
    pub bound: f64,
}

impl Offset {
    /// From the corners of s, the centre I₀, a disc for v, and the most `|Im v|`.
    #[inline(always)]
    pub fn new<S: Simd>(
        corners: C32<S>,
        centre: Complex,
        bus: &Bus,
        (voltage, sideways): (Disc, f64),
    ) -> Self {
        let [lowest, highest] = bus.voltages.map(f64::from);
        let lowest = lowest.max(abs(voltage.centre) - voltage.radius);
        let sine = up((sideways / lowest).min(1.0));
        let cosine = match voltage.centre.re > voltage.radius {
            true => (1.0 - sine * sine - ROUNDING as f32).max(0.0).sqrt(),
            false => -1.0,
        };
        let product = times(corners, narrow(centre));
        let aligned = product.re.min(product.re * cosine) - product.im.abs() * sine;
        let (squares, own) = (square(corners), centre.norm_sqr() as f32);
        let [most, least] = [lowest, highest].map(|it| it.recip() as f32);
        let at_low = (squares * most - aligned * 2.0) * most + own;
        let at_high = (squares * least - aligned * 2.0) * least + own;

        // Any slope is sound. This one follows the offset from one end of the range of P to the other.
        let (first, last) = (corners.re[8], corners.re[0]);
        let width = last - first;
        let none = F32::splat(at_low.simd, 0.0);
        let is_first = corners.re.simd_lt(first + 0.5 * width);
        let rise =
            is_first.select(none, at_low).reduce_max() - is_first.select(at_low, none).reduce_max();
        let size = squares.reduce_max().sqrt() * most + own.sqrt();
        let slope = Complex32::new(rise / width.max(0.01 * size + f32::MIN_POSITIVE), 0.0);

        let linear = along(corners, slope);
        let high = f64::from((at_high - linear).reduce_max());
        let low = f64::from((at_low - linear).reduce_max()).max(high);
        let voltage = (high - low) / (highest * highest - lowest * lowest).max(LEAST_WINDOW);
        let padding = 8.0 * ROUNDING * f64::from(size * (size + slope.re.abs() / most));
        Self {
            power: widen(slope),
            voltage,
            bound: low - voltage * lowest * lowest + padding,
        }
    }
}
