//! Long sums in sixteen lanes, rounded up.

use certificate::exact::fused;
use grid::lanes::{C32, F32, F32s, Simd, prelude::*};

const LANES: usize = F32s::LANES;
/// How many terms are added in `f32` before their sum moves on to `f64`.
const BLOCK: usize = 32;

/// At least the magnitude, with no square root.
#[inline(always)]
pub fn taxicab<S: Simd>(value: C32<S>) -> F32<S> {
    value.re.abs() + value.im.abs()
}

/// A sum that is rounded up.
pub struct Sum<S: Simd> {
    totals: [f64; LANES],
    /// The sum of the latest terms, the sum of their magnitudes, and their number.
    block: F32<S>,
    size: F32<S>,
    count: usize,
}

impl<S: Simd> Sum<S> {
    #[inline(always)]
    pub fn new(simd: S) -> Self {
        let zero = F32::splat(simd, 0.0);
        Self {
            totals: [0.0; LANES],
            block: zero,
            size: zero,
            count: 0,
        }
    }

    #[inline(always)]
    pub fn simd(&self) -> S {
        self.block.simd
    }

    #[inline(always)]
    pub fn add(&mut self, one: F32<S>, other: F32<S>) {
        self.block += one + other;
        self.size += one.abs() + other.abs();
        self.count += 1;
        if self.count == BLOCK {
            self.flush();
        }
    }

    #[inline(always)]
    pub fn totals(mut self) -> [f64; LANES] {
        self.flush();
        self.totals
    }

    /// The allowance also covers the few roundings within each term.
    #[inline(always)]
    fn flush(&mut self) {
        let block = fused(self.size, BLOCK as f32 * f32::EPSILON, self.block);
        for (total, part) in self.totals.iter_mut().zip(block.to_array()) {
            *total += f64::from(part);
        }
        *self = Self {
            totals: self.totals,
            ..Self::new(block.simd)
        };
    }
}
