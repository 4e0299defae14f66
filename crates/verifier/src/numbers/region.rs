//! The sets in which flows deviate. A loss moves P and Q along a line, which a box holds better than a disc.

use std::iter::Sum;
use std::ops::{Add, AddAssign};

use grid::Complex;

use super::{Disc, Gain, Interval, abs, min, rounding, up};

/// What is in both a disc and a box, round one centre.
#[derive(Clone, Copy, Debug, Default)]
pub struct Region {
    pub centre: Complex,
    pub radius: f64,
    /// The box's, in the real part and in the imaginary one.
    pub half_widths: [f64; 2],
}

impl Region {
    /// `direction` times an interval.
    #[inline]
    pub fn segment(direction: impl Into<Gain>, lengths: Interval) -> Self {
        let Disc { centre, radius } = lengths.into();
        let half_widths = [radius, 0.0];
        Self {
            centre,
            radius,
            half_widths,
        }
        .times(direction)
    }

    #[inline]
    pub fn disc(self) -> Disc {
        Disc::new(self.centre, self.radius)
    }

    /// The greatest magnitude in it.
    #[inline]
    pub fn size(self) -> f64 {
        self.disc().size()
    }

    /// The same, or that of its box's furthest corner if that is less.
    pub fn tight_size(self) -> f64 {
        let (centre, [re, im]) = (self.centre, self.half_widths);
        let corner = Complex::new(centre.re.abs() + re, centre.im.abs() + im);
        min(self.size(), up(abs(corner)))
    }

    #[inline]
    pub fn widened(self, by: f64) -> Self {
        let [re, im] = self.half_widths;
        Self {
            centre: self.centre,
            radius: up(self.radius + by),
            half_widths: [up(re + by), up(im + by)],
        }
    }

    /// With g and c for the centres, (g + a)(c + d) is gc + ac + (g + a)d.
    #[inline]
    pub fn times(self, gain: impl Into<Gain>) -> Self {
        let Gain { disc, size } = gain.into();
        let (centre, radius) = (self.centre * disc.centre, self.radius * size);
        let (re, im) = (disc.centre.re.abs(), disc.centre.im.abs());
        let half_width = |parts| min(self.boxed(parts) + disc.radius * self.radius, radius);
        let half_widths = [half_width([re, im]), half_width([im, re])];
        Self {
            centre,
            radius,
            half_widths,
        }
        .widened(disc.radius * abs(self.centre) + rounding(centre))
    }

    /// The range of Re(z x).
    #[inline]
    pub fn along(self, z: impl Into<Gain>) -> Interval {
        let Gain { disc: z, size } = z.into();
        let spread = self.spread([z.centre.re.abs(), z.centre.im.abs()], size);
        let unsure = (z.radius + rounding(z.centre)) * (self.centre.l1_norm() + self.radius);
        Interval::within(up(spread + unsure)) + (z.centre * self.centre).re
    }

    /// How far Re(z x) can be from the centre's, given bounds on z's two parts and on its size.
    #[inline]
    pub fn spread(self, parts: [f64; 2], size: f64) -> f64 {
        min(self.boxed(parts), size * self.radius)
    }

    #[inline]
    fn boxed(self, [re, im]: [f64; 2]) -> f64 {
        re * self.half_widths[0] + im * self.half_widths[1]
    }
}

impl From<Disc> for Region {
    #[inline]
    fn from(Disc { centre, radius }: Disc) -> Self {
        let half_widths = [radius; 2];
        Self {
            centre,
            radius,
            half_widths,
        }
    }
}

impl Add for Region {
    type Output = Self;
    #[inline]
    fn add(self, other: Self) -> Self {
        let ([a, b], [c, d]) = (self.half_widths, other.half_widths);
        let sum = Self {
            centre: self.centre + other.centre,
            radius: self.radius + other.radius,
            half_widths: [a + c, b + d],
        };
        sum.widened(rounding(sum.centre))
    }
}

impl AddAssign for Region {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Region {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Self::add)
    }
}
