//! The sets in which deviations lie.

use grid::Complex;

/// A real interval, from its least to its most.
pub type Interval = [f64; 2];

pub fn range(values: impl Iterator<Item = f64>) -> Interval {
    values.fold([f64::MAX, f64::MIN], |[least, most], it| {
        [least.min(it), most.max(it)]
    })
}

pub fn most(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(0.0, f64::max)
}

/// The flows that are in both a disc and a box, round one centre.
#[derive(Clone, Copy, Debug, Default)]
pub struct Set {
    pub centre: Complex,
    pub radius: f64,
    pub half_widths: [f64; 2],
}

impl Set {
    pub fn disc(centre: Complex, radius: f64) -> Self {
        Self {
            centre,
            radius,
            half_widths: [radius; 2],
        }
    }

    /// `direction` times an interval.
    pub fn segment(direction: Complex, [least, most]: Interval) -> Self {
        let half = 0.5 * (most - least);
        Self {
            centre: direction * (least + half),
            radius: direction.norm() * half,
            half_widths: [direction.re.abs() * half, direction.im.abs() * half],
        }
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            centre: self.centre + other.centre,
            radius: self.radius + other.radius,
            half_widths: [0, 1].map(|part| self.half_widths[part] + other.half_widths[part]),
        }
    }

    /// A disc that holds it times a factor.
    pub fn times(self, factor: Complex) -> Self {
        Self::disc(self.centre * factor, self.radius * factor.norm())
    }

    pub fn size(self) -> f64 {
        self.centre.norm() + self.radius
    }

    /// The range of Re(z F).
    pub fn along(self, z: Complex) -> Interval {
        let boxed = z.re.abs() * self.half_widths[0] + z.im.abs() * self.half_widths[1];
        let (middle, half) = ((z * self.centre).re, boxed.min(z.norm() * self.radius));
        [middle - half, middle + half]
    }
}

/// A disc that holds the sum of some sets, each times its factor.
pub fn combine(factors: &[Complex], sets: &[Set]) -> Set {
    let parts = sets
        .iter()
        .zip(factors)
        .map(|(set, &factor)| set.times(factor));
    parts.fold(Set::default(), Set::plus)
}
