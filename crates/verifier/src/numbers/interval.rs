//! Real intervals.

use std::iter::Sum;
use std::ops::{Add, Div, Mul, Neg, Sub};

use super::{TINY, max, min};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Interval {
    pub low: f64,
    pub high: f64,
}

impl Interval {
    pub const ZERO: Self = Self::of(0.0);

    #[inline]
    pub const fn new(low: f64, high: f64) -> Self {
        Self { low, high }
    }

    #[inline]
    pub const fn of(exact: f64) -> Self {
        Self::new(exact, exact)
    }

    /// From `-radius` to `radius`.
    #[inline]
    pub fn within(radius: f64) -> Self {
        Self::new(-radius, radius)
    }

    /// For ends that have each been rounded once.
    #[inline]
    fn rounded(low: f64, high: f64) -> Self {
        let step = |end: f64| end.abs() * f64::EPSILON + TINY;
        Self::new(low - step(low), high + step(high))
    }

    #[inline]
    pub fn hull(self, other: Self) -> Self {
        Self::new(min(self.low, other.low), max(self.high, other.high))
    }

    /// What is in both, given that something is.
    pub fn meet(self, other: Self) -> Self {
        Self::new(max(self.low, other.low), min(self.high, other.high))
    }

    /// The greatest magnitude in it.
    #[inline]
    pub fn size(self) -> f64 {
        max(-self.low, self.high)
    }

    #[inline]
    pub fn squared(self) -> Self {
        let least = max(max(self.low, -self.high), 0.0);
        Self::rounded(least * least, self.size() * self.size())
    }

    /// Of its part that isn't negative.
    pub fn sqrt(self) -> Self {
        Self::rounded(max(self.low, 0.0).sqrt(), self.high.sqrt())
    }

    /// The hull of an operation on each pair of ends.
    #[inline]
    fn at_ends(self, other: Self, operation: impl Fn(f64, f64) -> f64) -> Self {
        let [a, b] = [
            operation(self.low, other.low),
            operation(self.low, other.high),
        ];
        let [c, d] = [
            operation(self.high, other.low),
            operation(self.high, other.high),
        ];
        Self::rounded(min(min(a, b), min(c, d)), max(max(a, b), max(c, d)))
    }
}

impl From<f64> for Interval {
    #[inline]
    fn from(exact: f64) -> Self {
        Self::of(exact)
    }
}

impl Neg for Interval {
    type Output = Self;
    #[inline]
    fn neg(self) -> Self {
        Self::new(-self.high, -self.low)
    }
}

impl<T: Into<Self>> Add<T> for Interval {
    type Output = Self;
    #[inline]
    fn add(self, other: T) -> Self {
        let other = other.into();
        Self::rounded(self.low + other.low, self.high + other.high)
    }
}

impl<T: Into<Self>> Sub<T> for Interval {
    type Output = Self;
    #[inline]
    fn sub(self, other: T) -> Self {
        self + -other.into()
    }
}

impl<T: Into<Self>> Mul<T> for Interval {
    type Output = Self;
    #[inline]
    fn mul(self, other: T) -> Self {
        self.at_ends(other.into(), f64::mul)
    }
}

/// The quotient isn't a number unless the divisor is positive.
impl<T: Into<Self>> Div<T> for Interval {
    type Output = Self;
    #[inline]
    fn div(self, other: T) -> Self {
        match other.into() {
            other if other.low > 0.0 => self.at_ends(other, f64::div),
            _ => Self::of(f64::NAN),
        }
    }
}

impl Sum for Interval {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::ZERO, Self::add)
    }
}
