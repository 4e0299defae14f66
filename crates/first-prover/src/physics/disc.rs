//! Complex numbers that carry a bound on their own rounding error.

use std::ops::{Add, AddAssign, Mul, Neg, Sub};

use grid::Complex;

/// More than the relative error of any one complex operation in `f64`.
const ROUNDING: f64 = 8.0 * f64::EPSILON;

/// The exact value lies within `radius` of `centre`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Disc {
    pub centre: Complex,
    pub radius: f64,
}

/// The magnitude, without the C library's `hypot`, whose last bit differs between systems.
pub fn abs(value: Complex) -> f64 {
    value.norm_sqr().sqrt()
}

impl Disc {
    pub const ONE: Self = Self::exact(Complex::ONE);

    pub const fn exact(centre: Complex) -> Self {
        Self {
            centre,
            radius: 0.0,
        }
    }

    fn rounded(centre: Complex, radius: f64) -> Self {
        Self {
            centre,
            radius: radius + ROUNDING * (radius + abs(centre)),
        }
    }

    /// The greatest magnitude in the disc.
    pub fn most(self) -> f64 {
        abs(self.centre) + self.radius
    }

    pub fn conj(self) -> Self {
        Self {
            centre: self.centre.conj(),
            ..self
        }
    }

    /// The inverse. Its radius is infinite unless the disc is well clear of zero.
    pub fn inv(self) -> Self {
        let size = abs(self.centre);
        let radius = if self.radius < 0.5 * size {
            self.radius / (size * (size - self.radius))
        } else {
            f64::INFINITY
        };
        Self::rounded(self.centre.inv(), radius)
    }
}

impl Add for Disc {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self::rounded(self.centre + other.centre, self.radius + other.radius)
    }
}

impl AddAssign for Disc {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Neg for Disc {
    type Output = Self;
    fn neg(self) -> Self {
        Self {
            centre: -self.centre,
            ..self
        }
    }
}

impl Sub for Disc {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        self + -other
    }
}

impl Mul for Disc {
    type Output = Self;
    fn mul(self, other: Self) -> Self {
        let radius = self.radius * other.most() + abs(self.centre) * other.radius;
        Self::rounded(self.centre * other.centre, radius)
    }
}
