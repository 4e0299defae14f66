//! An area's facets over the columns that they join, in rows of eight periods, a period to a lane.
//! A fleet has millions, and every step reads each of them from memory, so their normals are kept
//! in the fewest bytes that lose nothing.

use std::ops::Range;

use super::MARGIN;
use super::table::Table;
use crate::lanes::*;

/// Rows are worked on in blocks of this many, which is what keeps a loop over the columns busy.
pub const ROWS: usize = 4;

/// A number for each row of a block.
pub type Block<S> = [F64<S>; ROWS];

/// A period with fewer than others is filled up with `0 ≤ 1`.
pub struct Facets {
    pub joined: usize,
    /// The blocks of each batch of eight periods.
    pub batches: Vec<Range<usize>>,
    /// For each batch and column, what the stored normals are multiples of.
    pub units: Table,
    normals: Normals,
    bounds: Vec<[F64s; ROWS]>,
}

/// For each block and column.
enum Normals {
    /// It holds what flexgate's own summariser writes, in a quarter of the bytes.
    Lattice(Vec<[[i16; LANES]; ROWS]>),
    Double(Vec<[F64s; ROWS]>),
}

impl Facets {
    /// Leaves out the facets that have a part in any further column, and those that say nothing.
    pub fn new(periods: &[summary::Period], joined: usize) -> Self {
        let (mut normals, mut bounds, mut batches) = (Vec::new(), Vec::new(), Vec::new());
        let mut units = Table::zero(periods.len().div_ceil(LANES), joined);
        let (mut lattice, mut is_exact) = (Vec::new(), true);
        for (batch, periods) in periods.chunks(LANES).enumerate() {
            let first = bounds.len();
            for (lane, period) in periods.iter().enumerate() {
                let belongs = |&(normal, bound): &(&[f64], f64)| {
                    let last = normal.iter().rposition(|a| *a != 0.0);
                    last.map_or(bound < 0.0, |last| last < joined)
                };
                for (row, (normal, bound)) in period.facets.iter().filter(belongs).enumerate() {
                    let (block, row) = (first + row / ROWS, row % ROWS);
                    if block == bounds.len() {
                        bounds.push([F64s::splat(1.0); ROWS]);
                        normals.resize(bounds.len() * joined, [F64s::ZERO; ROWS]);
                    }
                    bounds[block][row].0[lane] = bound + MARGIN;
                    for (column, &a) in normals[block * joined..][..joined].iter_mut().zip(normal) {
                        column[row].0[lane] = a;
                    }
                }
            }
            let normals = &mut normals[first * joined..];
            dispatch!(simd => {
                divide_by_units(simd, normals, &mut units[batch]);
                is_exact &= add_to_lattice(simd, normals, &mut lattice);
            });
            batches.push(first..bounds.len());
        }
        lattice.shrink_to_fit();
        let normals = if is_exact {
            Normals::Lattice(lattice)
        } else {
            Normals::Double(normals)
        };
        Self {
            joined,
            batches,
            units,
            normals,
            bounds,
        }
    }

    pub fn blocks(&self) -> usize {
        self.bounds.len()
    }

    /// With those that fill up the lanes.
    pub fn count(&self) -> usize {
        LANES * ROWS * self.blocks()
    }

    /// Sets `scaled` to what a batch's stored normals must be multiplied by, to give their products
    /// with these vectors.
    #[inline(always)]
    pub fn scale<S: Simd, const K: usize>(
        &self,
        simd: S,
        batch: usize,
        vectors: [&Table; K],
        scaled: &mut [[F64s; K]],
    ) {
        for (index, vector) in vectors.iter().enumerate() {
            let columns = vector[batch].iter().zip(&self.units[batch]);
            for (scaled, (x, unit)) in scaled.iter_mut().zip(columns) {
                scaled[index].store(x.load(simd) * unit.load(simd));
            }
        }
    }

    /// A block's products with each scaled vector. The first, which is a point, gives `a · x − b`.
    #[inline(always)]
    pub fn products<S: Simd, const K: usize>(
        &self,
        simd: S,
        block: usize,
        scaled: &[[F64s; K]],
    ) -> [Block<S>; K] {
        let mut sums = [[zero(simd); ROWS]; K];
        for (sum, bound) in sums[0].iter_mut().zip(&self.bounds[block]) {
            *sum = -bound.load(simd);
        }
        self.each_column(
            simd,
            block,
            scaled,
            #[inline(always)]
            |vectors, a| {
                for (sums, x) in sums.iter_mut().zip(vectors) {
                    for (sum, a) in sums.iter_mut().zip(a) {
                        *sum = a.mul_add(x.load(simd), *sum);
                    }
                }
            },
        );
        sums
    }

    /// Adds multiples of a block's stored normals.
    #[inline(always)]
    pub fn add_normals<S: Simd>(&self, block: usize, multiples: Block<S>, sums: &mut [F64s]) {
        self.each_column(
            multiples[0].simd,
            block,
            sums,
            #[inline(always)]
            |sum, a| {
                add_products(a, multiples, sum);
            },
        );
    }

    /// Turns a sum of a batch's stored normals into one of true normals.
    #[inline(always)]
    pub fn unscale<S: Simd>(&self, simd: S, batch: usize, sums: &mut [F64s]) {
        for (sum, unit) in sums.iter_mut().zip(&self.units[batch]) {
            sum.store(sum.load(simd) * unit.load(simd));
        }
    }

    /// Calls `visit` with each of a block's columns of stored normals, and an item for each.
    #[inline(always)]
    pub fn each_column<S: Simd, T>(
        &self,
        simd: S,
        block: usize,
        items: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
        mut visit: impl FnMut(T, Block<S>),
    ) {
        let items = items.into_iter();
        let columns = block * self.joined..block * self.joined + items.len();
        match &self.normals {
            Normals::Lattice(all) => {
                for (item, a) in items.zip(&all[columns]) {
                    visit(item, widen_all(simd, a));
                }
            }
            Normals::Double(all) => {
                for (item, a) in items.zip(&all[columns]) {
                    visit(item, widen_all(simd, a));
                }
            }
        }
    }

    /// How far a point is outside the worst facet, and the most that one period's terms can add up to.
    pub fn measure(&self, point: &Table) -> (f64, f64) {
        let mut scaled = vec![[F64s::ZERO]; self.joined];
        dispatch!(simd => {
            let (mut excess, mut sizes) = (F64::splat(simd, f64::NEG_INFINITY), zero(simd));
            for (batch, blocks) in self.batches.iter().enumerate() {
                self.scale(simd, batch, [point], &mut scaled);
                for block in blocks.clone() {
                    for value in self.products(simd, block, &scaled)[0] {
                        excess = worst(excess, value);
                    }
                }
                let mut size = zero(simd);
                for [x] in &scaled {
                    size += x.load(simd).abs() * f64::from(i16::MAX);
                }
                sizes = sizes.max(size);
            }
            (excess.reduce_max(), sizes.reduce_max())
        })
    }
}

#[inline(always)]
pub fn add_products<S: Simd>(a: Block<S>, b: Block<S>, sum: &mut F64s) {
    let mut total = sum.load(a[0].simd);
    for (a, b) in a.into_iter().zip(b) {
        total = a.mul_add(b, total);
    }
    sum.store(total);
}

/// Returns whether the lattice holds them exactly.
#[inline(always)]
fn add_to_lattice<S: Simd>(
    simd: S,
    normals: &[[F64s; ROWS]],
    lattice: &mut Vec<[[i16; LANES]; ROWS]>,
) -> bool {
    let mut error = zero(simd);
    for rows in normals {
        for (multiples, a) in lattice.push_mut(Default::default()).iter_mut().zip(rows) {
            // Adding this leaves the nearest whole number in the low bits.
            let shifted = F64s::from(a.load(simd) + 1.5 * (1_u64 << 52) as f64);
            for (multiple, shifted) in multiples.iter_mut().zip(shifted.0) {
                *multiple = shifted.to_bits() as i16;
            }
            error += (multiples.widen(simd) - a.load(simd)).abs();
        }
    }
    error.reduce_max() == 0.0
}

/// Each unit is the least power of two that brings its column within the range of an `i16`.
#[inline(always)]
fn divide_by_units<S: Simd>(simd: S, normals: &mut [[F64s; ROWS]], units: &mut [F64s]) {
    const EXPONENT: u64 = 0x7ff << 52;
    let joined = units.len();
    for (column, unit) in units.iter_mut().enumerate() {
        let mut largest = F64::splat(simd, 1e-30);
        for a in normals.iter().skip(column).step_by(joined).flatten() {
            largest = largest.max(a.load(simd).abs());
        }
        let power = |lane: usize| f64::from_bits(largest[lane].to_bits() & EXPONENT);
        *unit = by_lane(|lane| power(lane) / f64::from(1 << (i16::BITS - 2)));
        let per_unit = unit.load(simd).recip();
        for a in normals.iter_mut().skip(column).step_by(joined).flatten() {
            a.store(a.load(simd) * per_unit);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_a_lattice_holds_exactly_goes_into_one() {
        let start = "2027-06-01T00:00:00Z".parse().unwrap();
        let mut periods = synthetic::summaries::stand_in("a", 20.0, start, 1, 1).periods;
        for (small, fits) in [(0.25, true), (0.1, false)] {
            let rows = vec![-700.0, 0.0, 1.5, small, 1.0, 0.1];
            periods[0].facets = summary::Facets::from_values(2, rows);
            let facets = Facets::new(&periods, 2);
            assert_eq!(matches!(facets.normals, Normals::Lattice(_)), fits);
            let point = Table::from_fn(1, 2, |_, column| F64s::splat([1.0, 0.0][column]));
            assert_eq!(facets.measure(&point).0, small - (0.1 + MARGIN));
        }
    }
}
