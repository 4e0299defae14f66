//! The columns of eight periods or of eight areas, in lanes, and the small matrices over them.

use grid::Complex;

use crate::lanes::*;

/// The most columns that a summary may have.
pub const WIDTH: usize = 8;
/// Nearly all facets use no more than this many leading columns.
pub const NARROW: usize = 5;
/// Keeps a column that nothing bounds from making a matrix singular.
const LEAST_CURVATURE: f64 = 1e-12;

/// Unused columns are zero, and so are the spare lanes.
#[derive(Clone, Copy, Default)]
pub struct Columns(pub [F64s; WIDTH]);

/// [`Columns`] in registers.
pub type Loaded<S> = [F64<S>; WIDTH];

impl Columns {
    pub fn of_exchange(exchange: C64s) -> Self {
        let mut columns = Self::default();
        (columns.0[0], columns.0[1]) = (exchange.re, exchange.im);
        columns
    }

    #[inline(always)]
    pub fn unit(column: usize) -> Self {
        let mut columns = Self::default();
        columns.0[column] = F64s::splat(1.0);
        columns
    }

    #[inline(always)]
    pub fn exchange(&self, lane: usize) -> Complex {
        Complex::new(self.0[0].0[lane], self.0[1].0[lane])
    }

    #[inline(always)]
    pub fn load<S: Simd>(&self, simd: S) -> Loaded<S> {
        widen_all(simd, &self.0)
    }

    /// Adds to the leading columns.
    #[inline(always)]
    pub fn accumulate<S: Simd>(&mut self, more: &[F64<S>]) {
        for (column, more) in self.0.iter_mut().zip(more) {
            column.accumulate(*more);
        }
    }
}

/// The lower triangle of a symmetric matrix. Factoring replaces it with `D⁻¹` and `L`.
#[derive(Clone, Copy)]
pub struct Triangle(pub [F64s; WIDTH * (WIDTH + 1) / 2]);

impl Default for Triangle {
    fn default() -> Self {
        Self([F64s::ZERO; _])
    }
}

impl Triangle {
    #[inline(always)]
    pub fn at(&mut self, row: usize, column: usize) -> &mut F64s {
        &mut self.0[place(row, column)]
    }

    #[inline(always)]
    fn get<S: Simd>(&self, simd: S, row: usize, column: usize) -> F64<S> {
        self.0[place(row, column)].load(simd)
    }

    /// The places of the entries that may not be zero.
    pub fn places(joined: usize) -> impl Iterator<Item = usize> + Clone {
        let diagonal = (joined..WIDTH).map(|row| place(row, row));
        (0..place(joined, 0)).chain(diagonal)
    }

    /// The matrix must be positive definite but for rounding. Past the first `joined` columns,
    /// which is [`NARROW`] or all of them, only its diagonal counts.
    #[inline(always)]
    pub fn factor<S: Simd>(&mut self, simd: S, joined: usize) {
        match joined {
            NARROW => self.factor_with::<S, NARROW>(simd),
            _ => self.factor_with::<S, WIDTH>(simd),
        }
    }

    /// Once factored.
    #[inline(always)]
    pub fn solve<S: Simd>(&self, simd: S, joined: usize, x: &Columns) -> Columns {
        let x = match joined {
            NARROW => self.solve_with::<S, NARROW>(simd, x.load(simd)),
            _ => self.solve_with::<S, WIDTH>(simd, x.load(simd)),
        };
        let mut solution = Columns::default();
        for (column, x) in solution.0.iter_mut().zip(x) {
            column.store(x);
        }
        solution
    }

    #[inline(always)]
    fn factor_with<S: Simd, const JOINED: usize>(&mut self, simd: S) {
        for row in 0..WIDTH {
            let mut unscaled = [zero(simd); WIDTH];
            let whole = self.get(simd, row, row);
            let mut pivot = whole;
            for column in 0..if row < JOINED { row } else { 0 } {
                let mut entry = self.get(simd, row, column);
                for (k, earlier) in unscaled.iter().enumerate().take(column) {
                    entry -= *earlier * self.get(simd, column, k);
                }
                unscaled[column] = entry;
                let scaled = entry * self.get(simd, column, column);
                self.at(row, column).store(scaled);
                pivot -= scaled * entry;
            }
            let floor = whole.mul_add(1e-15, LEAST_CURVATURE);
            self.at(row, row).store((pivot.max(0.0) + floor).recip());
        }
    }

    #[inline(always)]
    fn solve_with<S: Simd, const JOINED: usize>(&self, simd: S, mut x: Loaded<S>) -> Loaded<S> {
        for row in 1..JOINED {
            for column in 0..JOINED {
                if column < row {
                    x[row] = (-x[column]).mul_add(self.get(simd, row, column), x[row]);
                }
            }
        }
        for column in (0..WIDTH).rev() {
            x[column] *= self.get(simd, column, column);
            for row in 0..JOINED {
                if row > column {
                    x[column] = (-x[row]).mul_add(self.get(simd, row, column), x[column]);
                }
            }
        }
        x
    }
}

#[inline(always)]
fn place(row: usize, column: usize) -> usize {
    row * (row + 1) / 2 + column
}
