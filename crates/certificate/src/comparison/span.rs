//! Ranges in lanes. They don't round outwards by themselves: each row's slack and noise cover that.

use std::ops::Add;

use grid::lanes::{F32, F32s, Simd, prelude::*};

use crate::exact::fused;

pub const LANES: usize = F32s::LANES;
/// The relative error of one operation.
pub const UNIT: f32 = 0.5 * f32::EPSILON;

/// A [`Span`] in memory.
pub type Spans = [F32s; 2];

#[derive(Clone, Copy)]
pub struct Span<S: Simd> {
    pub low: F32<S>,
    pub high: F32<S>,
}

/// The least range in single precision that is sure to hold another.
pub fn outward([low, high]: [f64; 2]) -> [f32; 2] {
    [(low as f32).next_down(), (high as f32).next_up()]
}

impl<S: Simd> Span<S> {
    #[inline(always)]
    pub fn new(low: F32<S>, high: F32<S>) -> Self {
        Self { low, high }
    }

    #[inline(always)]
    pub fn splat(simd: S, [low, high]: [f32; 2]) -> Self {
        Self::new(F32::splat(simd, low), F32::splat(simd, high))
    }

    #[inline(always)]
    pub fn load(simd: S, [low, high]: &Spans) -> Self {
        Self::new(low.load(simd), high.load(simd))
    }

    /// Loads a running sum, and starts it afresh.
    #[inline(always)]
    pub fn take(simd: S, sum: &mut Spans) -> Self {
        let taken = Self::load(simd, sum);
        Self::splat(simd, [0.0; 2]).store(sum);
        taken
    }

    #[inline(always)]
    pub fn store(self, [low, high]: &mut Spans) {
        low.store(self.low);
        high.store(self.high);
    }

    #[inline(always)]
    pub fn add_to(self, sum: &mut Spans) {
        (Self::load(self.low.simd, sum) + self).store(sum);
    }

    /// Adds another range times a constant, whose sign picks the ends.
    #[inline(always)]
    pub fn plus(self, other: Self, factor: f32) -> Self {
        let (low, high) = match factor < 0.0 {
            true => (other.high, other.low),
            false => (other.low, other.high),
        };
        Self::new(fused(low, factor, self.low), fused(high, factor, self.high))
    }

    /// [`Self::plus`] for a factor that isn't negative.
    #[inline(always)]
    pub fn raised(self, other: Self, factor: f32) -> Self {
        Self::new(
            fused(other.low, factor, self.low),
            fused(other.high, factor, self.high),
        )
    }

    /// Takes off another range times such a factor.
    #[inline(always)]
    pub fn lowered(self, other: Self, factor: f32) -> Self {
        Self::new(
            fused(other.high, -factor, self.low),
            fused(other.low, -factor, self.high),
        )
    }

    #[inline(always)]
    pub fn widened(self, by: F32<S>) -> Self {
        Self::new(self.low - by, self.high + by)
    }

    /// Moves each end out by a share of its own size.
    #[inline(always)]
    pub fn loosened(self, share: f32) -> Self {
        Self::new(
            fused(self.low.abs(), -share, self.low),
            fused(self.high.abs(), share, self.high),
        )
    }

    /// The greatest magnitude in it.
    #[inline(always)]
    pub fn size(self) -> F32<S> {
        self.high.max(-self.low)
    }

    /// The least of its products with a factor in each lane.
    #[inline(always)]
    pub fn least_times(self, factor: F32<S>) -> F32<S> {
        (self.low * factor).min(self.high * factor)
    }

    #[inline(always)]
    pub fn middle(self) -> F32<S> {
        (self.low + self.high) * 0.5
    }

    #[inline(always)]
    pub fn holding(self, other: Self) -> Self {
        Self::new(self.low.min(other.low), self.high.max(other.high))
    }
}

impl<S: Simd> Add for Span<S> {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self::new(self.low + other.low, self.high + other.high)
    }
}

/// The greater of two, or the second if the first isn't a number. Processors differ in what `max` does then.
#[inline(always)]
pub fn at_least<S: Simd>(value: F32<S>, least: F32<S>) -> F32<S> {
    value.simd_gt(least).select(value, least)
}

/// A value within a range, even if it isn't a number.
#[inline(always)]
pub fn within<S: Simd>(value: F32<S>, [low, high]: [f32; 2]) -> F32<S> {
    at_least(value, F32::splat(value.simd, low)).min(high)
}
