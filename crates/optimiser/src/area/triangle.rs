//! A period's curvature over the columns that its facets join, as a lower triangle in lanes.
//!
//! It is factored as `Lᵀ D L`, from the last column to the first. P and Q then come last, so a
//! change in their prices, or the change in them that it makes, involves only the top corner.

use summary::MAX_COLUMNS;

use crate::lanes::*;

/// Keeps a column that nothing bounds from making a matrix singular.
pub const LEAST_CURVATURE: f64 = 1e-12;

#[inline(always)]
pub const fn place(row: usize, column: usize) -> usize {
    row * (row + 1) / 2 + column
}

/// Replaces a matrix that is positive definite, but for rounding, with `D⁻¹` and `L`.
#[inline(always)]
pub fn factor<S: Simd>(simd: S, size: usize, entries: &mut [F64s]) {
    let mut floors = [Singles::default(); MAX_COLUMNS];
    for (row, floor) in floors[..size].iter_mut().enumerate() {
        *floor = singles(
            entries[place(row, row)]
                .load(simd)
                .mul_add(1e-15, LEAST_CURVATURE),
        );
    }
    for last in (0..size).rev() {
        let (above, row) = entries.split_at_mut(place(last, 0));
        let inverse = (row[last].load(simd).max(0.0) + floors[last].widen(simd)).recip();
        row[last].store(inverse);
        for index in (0..last).rev() {
            let multiplier = row[index].load(simd) * inverse;
            add_multiple(-multiplier, &row[..=index], &mut above[place(index, 0)..]);
            row[index].store(multiplier);
        }
    }
}

/// Multiplies by `L⁻ᵀ`: the first half of a solve.
#[inline(always)]
pub fn reduce<S: Simd>(simd: S, entries: &[F64s], x: &mut [F64s]) {
    for last in (1..x.len()).rev() {
        let known = x[last].load(simd);
        add_multiple(-known, &entries[place(last, 0)..][..last], x);
    }
}

/// Multiplies by `D⁻¹`.
#[inline(always)]
pub fn divide<S: Simd>(simd: S, entries: &[F64s], x: &[F64s], quotient: &mut [F64s]) {
    for (row, (quotient, x)) in quotient.iter_mut().zip(x).enumerate() {
        quotient.store(x.load(simd) * entries[place(row, row)].load(simd));
    }
}

/// Multiplies by `L⁻¹ D⁻¹`: the second half.
#[inline(always)]
pub fn expand<S: Simd>(simd: S, entries: &[F64s], x: &mut [F64s]) {
    for index in 0..x.len() {
        let row = &entries[place(index, 0)..][..=index];
        let value = x[index].load(simd) * row[index].load(simd) - dot(simd, &row[..index], x);
        x[index].store(value);
    }
}

/// The factor's part for P and Q.
#[derive(Clone, Copy)]
pub struct Corner<S: Simd> {
    inverses: [F64<S>; 2],
    multiplier: F64<S>,
}

impl<S: Simd> Corner<S> {
    #[inline(always)]
    pub fn of(simd: S, entries: &[F64s]) -> Self {
        Self {
            inverses: [entries[0].load(simd), entries[2].load(simd)],
            multiplier: entries[1].load(simd),
        }
    }

    #[inline(always)]
    pub fn reduce(self, x: C64<S>) -> C64<S> {
        C64::new(x.re - self.multiplier * x.im, x.im)
    }

    #[inline(always)]
    pub fn divide(self, x: C64<S>) -> C64<S> {
        C64::new(x.re * self.inverses[0], x.im * self.inverses[1])
    }

    #[inline(always)]
    pub fn expand(self, x: C64<S>) -> C64<S> {
        let x = self.divide(x);
        C64::new(x.re, x.im - self.multiplier * x.re)
    }
}

/// The first two columns.
#[inline(always)]
pub fn exchange<S: Simd>(simd: S, x: &[F64s]) -> C64<S> {
    C64::new(x[0].load(simd), x[1].load(simd))
}

#[inline(always)]
pub fn add_exchange<S: Simd>(more: C64<S>, x: &mut [F64s]) {
    x[0].accumulate(more.re);
    x[1].accumulate(more.im);
}

/// Over the shorter of the two.
#[inline(always)]
pub fn dot<S: Simd>(simd: S, a: &[F64s], b: &[F64s]) -> F64<S> {
    let mut sum = zero(simd);
    for (a, b) in a.iter().zip(b) {
        sum = a.load(simd).mul_add(b.load(simd), sum);
    }
    sum
}

#[inline(always)]
pub fn add_multiple<S: Simd>(multiple: F64<S>, a: &[F64s], sums: &mut [F64s]) {
    for (sum, a) in sums.iter_mut().zip(a) {
        sum.store(
            a.load(multiple.simd)
                .mul_add(multiple, sum.load(multiple.simd)),
        );
    }
}

#[inline(always)]
pub fn copy<S: Simd>(simd: S, from: &[F64s], to: &mut [F64s]) {
    for (to, from) in to.iter_mut().zip(from) {
        to.store(from.load(simd));
    }
}

/// Runs a kernel with `$joined` as a constant if it is what flexgate's own summaries nearly always
/// have, so that its loops unroll.
macro_rules! sized {
    ($joined:ident, $simd:ident => $kernel:expr) => {
        match $joined {
            9 => dispatch!($simd => {
                let $joined = 9;
                $kernel
            }),
            _ => dispatch!($simd => $kernel),
        }
    };
}
pub(super) use sized;
