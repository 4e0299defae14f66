//! Boxes in the complex plane.

use std::ops::{Add, AddAssign, Mul, Neg};

use grid::Complex;

use crate::numbers::{Disc, Interval, up};

/// The ranges of a power's P and Q, or of an impedance's r and x.
#[derive(Clone, Copy, Debug, Default)]
pub struct Power {
    pub p: Interval,
    pub q: Interval,
}

impl Power {
    pub const ZERO: Self = Self::of(Complex::ZERO);

    pub const fn of(exact: Complex) -> Self {
        Self {
            p: Interval::of(exact.re),
            q: Interval::of(exact.im),
        }
    }

    pub fn of_disc(disc: Disc) -> Self {
        Self::of(disc.centre) + Self::within([disc.radius; 2])
    }

    pub fn within([p, q]: [f64; 2]) -> Self {
        Self {
            p: Interval::within(p),
            q: Interval::within(q),
        }
    }

    /// The greatest magnitude in it.
    pub fn size(self) -> f64 {
        up((self.p.size().powi(2) + self.q.size().powi(2)).sqrt())
    }

    /// The range of Re(other* self).
    pub fn dot(self, other: Self) -> Interval {
        self.p * other.p + self.q * other.q
    }
}

impl Neg for Power {
    type Output = Self;
    fn neg(self) -> Self {
        Self {
            p: -self.p,
            q: -self.q,
        }
    }
}

impl Add for Power {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self {
            p: self.p + other.p,
            q: self.q + other.q,
        }
    }
}

impl AddAssign for Power {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Mul<Interval> for Power {
    type Output = Self;
    fn mul(self, factor: Interval) -> Self {
        Self {
            p: self.p * factor,
            q: self.q * factor,
        }
    }
}
