//! Sets of numbers, whose arithmetic rounds outwards: every result holds the exact one.
//!
//! What overflows, or isn't a number, stays so. Each test that confirms something is written to fail then.

mod disc;
mod interval;
mod region;
#[cfg(test)]
mod tests;

use grid::Complex;

pub use disc::{Disc, Gain};
pub use interval::Interval;
pub use region::Region;

/// More than underflow can lose.
const TINY: f64 = 1e-60;

/// Rounds up what took at most a hundred sums, products, quotients or roots of numbers that aren't negative.
#[inline]
pub fn up(magnitude: f64) -> f64 {
    magnitude * (1.0 + 64.0 * f64::EPSILON) + TINY
}

/// More than one complex sum or product with this result can have lost.
#[inline]
fn rounding(result: Complex) -> f64 {
    2.0 * f64::EPSILON * result.l1_norm()
}

/// The magnitude, after three roundings.
#[inline]
pub fn abs(value: Complex) -> f64 {
    value.norm_sqr().sqrt()
}

/// Unlike [`f64::max`], it keeps what isn't a number.
#[inline]
pub fn max(one: f64, other: f64) -> f64 {
    if one > other || one.is_nan() {
        one
    } else {
        other
    }
}

#[inline]
pub fn min(one: f64, other: f64) -> f64 {
    if one < other || one.is_nan() {
        one
    } else {
        other
    }
}

/// The greatest of some values and 0.
#[inline]
pub fn most(values: impl IntoIterator<Item = f64>) -> f64 {
    values.into_iter().fold(0.0, max)
}
