//! Discs with twice the digits, for an elimination whose radii outgrow those of `f64`.
//!
//! A radius knows nothing of errors that cancel, so it multiplies with every pivot that it passes.

use std::ops::{Add, Mul, Neg};

use grid::Complex;

use super::disc::{Disc, Enclosing, abs};

/// With u = 2⁻⁵³, a sum is off by at most 5u² of its two terms' sizes, and a product by 16u² of its own.
const ROUNDING: f64 = 16.0 * f64::EPSILON * f64::EPSILON;
/// Covers a radius's own rounding, and the low digits that a size leaves out.
const ROUND_UP: f64 = 1.0 + 16.0 * f64::EPSILON;
/// More than any size whose square underflows.
const UNDERFLOW: f64 = 1e-150;

/// The exact sum of a number and a second that is at most u times the first.
#[derive(Clone, Copy, Debug, Default)]
struct Pair(f64, f64);

impl Pair {
    /// Knuth's sum, which is exact.
    fn sum(one: f64, other: f64) -> Self {
        let high = one + other;
        let taken = high - one;
        Self(high, (one - (high - taken)) + (other - taken))
    }

    fn plus(self, other: Self) -> Self {
        let Self(high, low) = Self::sum(self.0, other.0);
        Self::sum(high, low + (self.1 + other.1))
    }

    fn times(self, other: Self) -> Self {
        let high = self.0 * other.0;
        let low = self.0.mul_add(other.0, -high);
        Self::sum(high, low + (self.0 * other.1 + self.1 * other.0))
    }

    fn negated(self) -> Self {
        Self(-self.0, -self.1)
    }
}

/// The exact value lies within `radius` of its two parts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fine {
    re: Pair,
    im: Pair,
    radius: f64,
}

impl Fine {
    fn new(re: Pair, im: Pair, radius: f64) -> Self {
        let radius = radius * ROUND_UP;
        Self { re, im, radius }
    }

    fn high(self) -> Complex {
        Complex::new(self.re.0, self.im.0)
    }

    fn size(self) -> f64 {
        abs(self.high()) + UNDERFLOW
    }
}

impl Enclosing for Fine {
    fn of(centre: Complex) -> Self {
        Self::new(Pair(centre.re, 0.0), Pair(centre.im, 0.0), 0.0)
    }

    fn conjugate(self) -> Self {
        let im = self.im.negated();
        Self { im, ..self }
    }

    /// For any y, 1/x is y/(1 − r) with r = 1 − xy. One step of Newton's method makes r small.
    fn inverse(self) -> Self {
        let rest = |guess: Self| Self::of(Complex::ONE) + -(self * guess);
        let first = Self::of(self.high().inv());
        let guess = Self {
            radius: 0.0,
            ..first + first * rest(first)
        };
        let radius = match rest(guess).disc().most() {
            rest @ ..0.5 => guess.size() * rest / (1.0 - rest),
            _ => f64::INFINITY,
        };
        Self::new(guess.re, guess.im, radius)
    }

    fn disc(self) -> Disc {
        Disc {
            centre: self.high(),
            radius: (self.radius + f64::EPSILON * self.size()) * ROUND_UP,
        }
    }
}

impl Add for Fine {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        let radius = self.radius + other.radius + ROUNDING * (self.size() + other.size());
        Self::new(self.re.plus(other.re), self.im.plus(other.im), radius)
    }
}

impl Neg for Fine {
    type Output = Self;
    fn neg(self) -> Self {
        let (re, im) = (self.re.negated(), self.im.negated());
        Self { re, im, ..self }
    }
}

impl Mul for Fine {
    type Output = Self;
    fn mul(self, other: Self) -> Self {
        let (size, others) = (self.size(), other.size());
        let moved = self.radius * (others + other.radius) + size * other.radius;
        Self::new(
            (self.re.times(other.re)).plus(self.im.times(other.im).negated()),
            (self.re.times(other.im)).plus(self.im.times(other.re)),
            moved + ROUNDING * size * others + UNDERFLOW,
        )
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Each identity cancels every digit, so what is left of its centre is rounding alone.
        #[test]
        fn radii_hold_what_rounding_leaves_of_an_identity(parts in prop::array::uniform6(0.01..100.0_f64)) {
            let [a, b, c] = [0, 2, 4].map(|at| Fine::of(Complex::new(parts[at], -parts[at + 1])).inverse());
            let scale = (a.size() + b.size()) * c.size();
            for (rest, scale) in [
                ((a + b) * c + -(a * c) + -(b * c), scale),
                ((a + b) * c * (a + b).inverse() + -c, c.size()),
                ((a * b).conjugate() + -(b.conjugate() * a.conjugate()), a.size() * b.size()),
            ] {
                prop_assert!(abs(rest.high()) <= rest.radius && rest.radius < 1e-28 * scale);
            }
        }
    }

    #[test]
    fn a_disc_that_holds_zero_has_no_inverse() {
        let third = Fine::of(3.0.into()).inverse();
        let nothing = third + third + third + Fine::of((-1.0).into());
        assert_eq!(nothing.inverse().radius, f64::INFINITY);
    }
}
