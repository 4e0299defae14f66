//! An area's facets, in rows of eight periods, a period to a lane. A fleet has millions, and every
//! step reads each of them from memory, so they are kept in the fewest bytes that lose nothing.

use std::ops::Range;

use super::MARGIN;
use super::columns::{Columns, NARROW, WIDTH};
use crate::lanes::*;

pub struct Facets {
    pub narrow: Rows<NARROW>,
    pub wide: Rows<WIDTH>,
    /// [`NARROW`] if each wide facet has only one column, and otherwise [`WIDTH`].
    pub joined: usize,
}

/// Facets over the first `N` columns. A period with fewer than others is filled up with `0 ≤ 1`.
pub struct Rows<const N: usize> {
    table: Table<N>,
    pub batches: Vec<Batch<N>>,
}

/// The rows of eight periods. Their normals are stored as multiples of each column's unit.
pub struct Batch<const N: usize> {
    pub rows: Range<usize>,
    pub units: [F64s; N],
}

/// Each row's normals and bounds.
enum Table<const N: usize> {
    /// It holds what flexgate's own summariser writes, in under a third of the bytes.
    Lattice(Vec<([[i16; LANES]; N], Singles)>),
    Double(Vec<([F64s; N], F64s)>),
}

impl Facets {
    pub fn new(periods: &[summary::Period]) -> Self {
        let is_narrow = |normal: &[f64]| normal.iter().skip(NARROW).all(|a| *a == 0.0);
        let is_single = |normal: &[f64]| normal.iter().filter(|a| **a != 0.0).count() == 1;
        let mut facets = periods.iter().flat_map(|period| period.facets.iter());
        let are_apart = facets.all(|(normal, _)| is_narrow(normal) || is_single(normal));
        Self {
            joined: if are_apart { NARROW } else { WIDTH },
            narrow: Rows::new(periods, is_narrow),
            wide: Rows::new(periods, |normal| !is_narrow(normal)),
        }
    }

    /// With those that fill up the lanes.
    pub fn count(&self) -> usize {
        LANES * (self.narrow.count() + self.wide.count())
    }
}

impl<const N: usize> Rows<N> {
    fn new(periods: &[summary::Period], belongs: impl Fn(&[f64]) -> bool) -> Self {
        let (mut rows, mut batches) = (Vec::<([F64s; N], F64s)>::new(), Vec::new());
        for periods in periods.chunks(LANES) {
            let first = rows.len();
            for (lane, period) in periods.iter().enumerate() {
                let facets = period.facets.iter().filter(|(normal, _)| belongs(normal));
                for (row, (normal, bound)) in (first..).zip(facets) {
                    if row == rows.len() {
                        rows.push(([F64s::ZERO; N], F64s::splat(1.0)));
                    }
                    rows[row].1.0[lane] = bound;
                    for (column, &a) in rows[row].0.iter_mut().zip(normal) {
                        column.0[lane] = a;
                    }
                }
            }
            batches.push(Batch {
                units: dispatch!(simd => divide_by_units(simd, &mut rows[first..])),
                rows: first..rows.len(),
            });
        }
        let table = dispatch!(simd => Table::new(simd, rows));
        Self { table, batches }
    }

    pub fn count(&self) -> usize {
        self.batches.last().map_or(0, |batch| batch.rows.end)
    }

    /// Calls `visit` with each row of a batch: its number, its normals in the batch's units, and
    /// `b + relaxation − a · x`.
    #[inline(always)]
    pub fn each_slack<S: Simd>(
        &self,
        simd: S,
        (batch, x, relaxation): (&Batch<N>, &Columns, f64),
        mut visit: impl FnMut(usize, [F64<S>; N], F64<S>),
    ) {
        let (x, rows, margin) = (
            batch.scaled(simd, x),
            batch.rows.clone(),
            MARGIN + relaxation,
        );
        match &self.table {
            Table::Lattice(table) => {
                for (row, (a, b)) in rows.clone().zip(&table[rows]) {
                    let a = widen_all(simd, a);
                    visit(row, a, -dot(&a, &x, -(b.widen(simd) + margin)));
                }
            }
            Table::Double(table) => {
                for (row, (a, b)) in rows.clone().zip(&table[rows]) {
                    let a = widen_all(simd, a);
                    visit(row, a, -dot(&a, &x, -(b.widen(simd) + margin)));
                }
            }
        }
    }
}

impl<const N: usize> Batch<N> {
    /// What a stored normal must be multiplied by to give `a · x`.
    #[inline(always)]
    pub fn scaled<S: Simd>(&self, simd: S, x: &Columns) -> [F64<S>; N] {
        let mut scaled = widen_all(simd, &self.units);
        for (scaled, x) in scaled.iter_mut().zip(&x.0) {
            *scaled *= x.load(simd);
        }
        scaled
    }

    /// Adds a sum of multiples of stored normals.
    #[inline(always)]
    pub fn add_normals<S: Simd>(&self, sums: [F64<S>; N], total: &mut Columns) {
        for ((total, sum), unit) in total.0.iter_mut().zip(sums).zip(&self.units) {
            total.accumulate(sum * unit.load(sum.simd));
        }
    }
}

impl<const N: usize> Table<N> {
    #[inline(always)]
    fn new<S: Simd>(simd: S, mut rows: Vec<([F64s; N], F64s)>) -> Self {
        let (mut lattice, mut error) = (Vec::with_capacity(rows.len()), zero(simd));
        for (normal, bound) in &rows {
            let (multiples, single) = lattice.push_mut(([[0; LANES]; N], singles(*bound)));
            error += (single.widen(simd) - bound.load(simd)).abs();
            for (multiples, a) in multiples.iter_mut().zip(normal) {
                // Adding this leaves the nearest whole number in the low bits.
                let shifted = F64s::from(a.load(simd) + 1.5 * (1_u64 << 52) as f64);
                for (multiple, shifted) in multiples.iter_mut().zip(shifted.0) {
                    *multiple = shifted.to_bits() as i16;
                }
                error += (multiples.widen(simd) - a.load(simd)).abs();
            }
        }
        if error.reduce_max() == 0.0 {
            return Self::Lattice(lattice);
        }
        rows.shrink_to_fit();
        Self::Double(rows)
    }
}

/// Each unit is the least power of two that brings its column within the range of an `i16`.
#[inline(always)]
fn divide_by_units<S: Simd, const N: usize>(simd: S, rows: &mut [([F64s; N], F64s)]) -> [F64s; N] {
    const EXPONENT: u64 = 0x7ff << 52;
    let mut units = [F64s::ZERO; N];
    for (column, unit) in units.iter_mut().enumerate() {
        let mut largest = F64::splat(simd, 1e-30);
        for (normal, _) in &*rows {
            largest = largest.max(normal[column].load(simd).abs());
        }
        let power = |lane: usize| f64::from_bits(largest[lane].to_bits() & EXPONENT);
        *unit = by_lane(|lane| power(lane) / f64::from(1 << (i16::BITS - 2)));
        let per_unit = unit.load(simd).recip();
        for (normal, _) in &mut *rows {
            normal[column].store(normal[column].load(simd) * per_unit);
        }
    }
    units
}

#[inline(always)]
pub fn dot<S: Simd, const N: usize>(a: &[F64<S>; N], x: &[F64<S>; N], mut sum: F64<S>) -> F64<S> {
    for (a, x) in a.iter().zip(x) {
        sum = a.mul_add(*x, sum);
    }
    sum
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_a_lattice_holds_exactly_goes_into_one() {
        for (small, bound, fits) in [(0.25, 1.5, true), (0.1, 1.5, false), (0.25, 0.1, false)] {
            let normals = [by_lane(|lane| 100.0 * lane as f64), F64s::splat(-small)];
            let mut rows = normals.map(|a| ([a], F64s::splat(bound))).to_vec();
            let batch = Batch {
                units: dispatch!(simd => divide_by_units(simd, &mut rows)),
                rows: 0..2,
            };
            let table = dispatch!(simd => Table::new(simd, rows));
            assert_eq!(matches!(table, Table::Lattice(_)), fits);
            let (batches, mut slacks) = (Vec::new(), Vec::new());
            let (rows, at) = (
                Rows { table, batches },
                (&batch, &Columns::unit(0), -MARGIN),
            );
            dispatch!(simd => rows.each_slack(simd, at, |_, _, s| slacks.push(F64s::from(s))));
            assert_eq!(slacks, normals.map(|a| by_lane(|lane| bound - a.0[lane])));
        }
    }
}
