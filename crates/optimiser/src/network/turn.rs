//! One side's limit on the angle across each of eight branches.
//!
//! It counts in the MW that the angle would drive, so that it is priced and reported as an overload.

use crate::lanes::*;
use crate::limit::Soft;
use crate::transmission::AngleLimits;

/// A limit starts at least this far from being met, in radians.
const FIRST_ROOM: f64 = 0.05;

/// `slope · angle ≤ most`. A branch that is out, or has no such limit, has `0 ≤ 1`.
#[derive(Clone)]
pub struct Turns {
    pub slope: F64s,
    most: F64s,
    pub limit: Soft,
}

impl Turns {
    pub fn new(limits: &AngleLimits, live: F64s, penalty: f64, barrier: f64) -> Self {
        let slope = by_lane(|lane| limits.slope.0[lane] * live.0[lane]);
        let most = by_lane(|lane| match slope.0[lane] {
            0.0 => 1.0,
            _ => limits.most.0[lane],
        });
        let first = by_lane(|lane| -most.0[lane].max(FIRST_ROOM * slope.0[lane].abs()));
        let limit = Soft::new(first, 0.0, penalty, barrier);
        Self { slope, most, limit }
    }

    /// Takes how far the first end leads the second.
    #[inline(always)]
    pub fn measure<S: Simd>(&mut self, angle: F64<S>) {
        let (slope, most) = (self.slope.load(angle.simd), self.most.load(angle.simd));
        self.limit.value.store(slope.mul_sub(angle, most));
    }
}
