//! Discs in the complex plane.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Mul, Neg, Sub};

use grid::Complex;

use super::{Interval, abs, max, rounding, up};

#[derive(Clone, Copy, Debug, Default)]
pub struct Disc {
    pub centre: Complex,
    pub radius: f64,
}

/// A factor that lies in a disc, and whose magnitude may have a better bound than the disc gives.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gain {
    pub disc: Disc,
    pub size: f64,
}

impl Disc {
    pub const ZERO: Self = Self::of(Complex::ZERO);
    pub const ONE: Self = Self::of(Complex::ONE);

    #[inline]
    pub const fn new(centre: Complex, radius: f64) -> Self {
        Self { centre, radius }
    }

    #[inline]
    pub const fn of(exact: Complex) -> Self {
        Self::new(exact, 0.0)
    }

    /// For a centre that is the result of one sum or product.
    #[inline]
    pub fn rounded(centre: Complex, radius: f64) -> Self {
        Self::new(centre, up(radius + rounding(centre)))
    }

    #[inline]
    pub fn widened(self, by: f64) -> Self {
        Self::new(self.centre, up(self.radius + by))
    }

    /// The greatest magnitude in it.
    #[inline]
    pub fn size(self) -> f64 {
        up(abs(self.centre) + self.radius)
    }

    #[inline]
    pub fn re(self) -> Interval {
        Interval::within(self.radius) + self.centre.re
    }

    /// The range of |x|².
    #[inline]
    pub fn norm_sqr(self) -> Interval {
        self.re().squared() + (Interval::within(self.radius) + self.centre.im).squared()
    }

    #[inline]
    pub fn conj(self) -> Self {
        Self::new(self.centre.conj(), self.radius)
    }

    /// The image of a disc is a disc. It isn't a number if this one holds 0.
    pub fn inverse(self) -> Self {
        let power = Self::of(self.centre).norm_sqr() - Interval::of(self.radius).squared();
        let centre = Self::of(self.centre.conj()) * (Interval::of(1.0) / power);
        centre.widened((Interval::of(self.radius) / power).high)
    }
}

impl Gain {
    pub fn widened(self, by: f64) -> Self {
        Self {
            disc: self.disc.widened(by),
            size: up(self.size + by),
        }
    }
}

impl From<Complex> for Disc {
    #[inline]
    fn from(exact: Complex) -> Self {
        Self::of(exact)
    }
}

impl From<f64> for Disc {
    #[inline]
    fn from(exact: f64) -> Self {
        Self::of(exact.into())
    }
}

impl From<Interval> for Disc {
    #[inline]
    fn from(Interval { low, high }: Interval) -> Self {
        let middle = 0.5 * (low + high);
        Self::new(middle.into(), up(max(high - middle, middle - low)))
    }
}

impl From<Disc> for Gain {
    #[inline]
    fn from(disc: Disc) -> Self {
        let size = disc.size();
        Self { disc, size }
    }
}

impl Neg for Disc {
    type Output = Self;
    #[inline]
    fn neg(self) -> Self {
        Self::new(-self.centre, self.radius)
    }
}

impl<T: Into<Self>> Add<T> for Disc {
    type Output = Self;
    #[inline]
    fn add(self, other: T) -> Self {
        let other = other.into();
        Self::rounded(self.centre + other.centre, self.radius + other.radius)
    }
}

impl<T: Into<Self>> AddAssign<T> for Disc {
    #[inline]
    fn add_assign(&mut self, other: T) {
        *self = *self + other;
    }
}

impl<T: Into<Self>> Sub<T> for Disc {
    type Output = Self;
    #[inline]
    fn sub(self, other: T) -> Self {
        self + -other.into()
    }
}

impl<T: Into<Self>> Mul<T> for Disc {
    type Output = Self;
    #[inline]
    fn mul(self, other: T) -> Self {
        let other = other.into();
        let radius = self.radius * other.size() + abs(self.centre) * other.radius;
        Self::rounded(self.centre * other.centre, radius)
    }
}

impl Sum for Disc {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::ZERO, Self::add)
    }
}
