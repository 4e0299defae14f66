//! How far a device's output can go in a given direction.

use grid::lanes::{C64, F64, Simd, prelude::*};
use grid::{Complex, Day, Period};

use crate::physics::corner;

/// A square root near zero keeps only half of its digits.
const ROUNDING: f64 = 1e-7;

/// The most of `direction · output` within a device's limits, rounded up.
///
/// On the circle of apparent power, the best point lies along the direction. Where the box cuts
/// off one of its coordinates, the other takes up the room that this leaves.
#[inline(always)]
pub fn reach<S: Simd>(
    simd: S,
    day: &Day,
    period: &Period,
    index: usize,
    direction: C64<S>,
) -> F64<S> {
    let device = &day.devices[index];
    let p_range = [period.p_min[index], period.p_max[index]];
    let q_range = [device.q_min, device.q_max];
    let Complex { re: p, im: q } = corner(day, period, index);
    let square = device.s_max * device.s_max;
    let mut room = [F64::splat(simd, p), F64::splat(simd, q)];
    if p * p + q * q > square {
        let along =
            direction * (direction.norm().max(f64::MIN_POSITIVE.sqrt()).recip() * device.s_max);
        let (p, q) = (within(along.re, p_range), within(along.im, q_range));
        room = [
            (-q * q + square).max(0.0).sqrt(),
            (-p * p + square).max(0.0).sqrt(),
        ];
    }
    let rounding =
        (direction.re.abs() + direction.im.abs()) * (ROUNDING * (p + q).min(device.s_max));
    rounding
        + direction.dot(C64::new(
            within(room[0].copysign(direction.re), p_range),
            within(room[1].copysign(direction.im), q_range),
        ))
}

#[inline(always)]
fn within<S: Simd>(value: F64<S>, [least, most]: [f64; 2]) -> F64<S> {
    value.max(least).min(most)
}
