//! Small dense matrices, kept in panels of eight columns.

use crate::lanes::*;

pub type Tile = [F64s; LANES];

/// Rows and columns are padded to whole panels.
#[derive(Clone, Default)]
pub struct Dense {
    rows: usize,
    panels: usize,
    entries: Vec<F64s>,
}

/// Subtracts `aᵀ b`.
#[inline(always)]
pub fn subtract_product<S: Simd>(simd: S, a: &[F64s], b: &[F64s], tile: &mut Tile) {
    // Four rows fill AVX2's registers.
    for (half, rows) in tile.as_chunks_mut::<4>().0.iter_mut().enumerate() {
        let mut sums = [zero(simd); 4];
        for (a, b) in a.iter().zip(b) {
            for (row, sum) in sums.iter_mut().enumerate() {
                *sum = b.load(simd).mul_add(a.0[4 * half + row], *sum);
            }
        }
        for (row, sum) in rows.iter_mut().zip(sums) {
            row.accumulate(-sum);
        }
    }
}

impl Dense {
    pub fn from_fn(rows: usize, columns: usize, entry: impl Fn(usize, usize) -> f64) -> Self {
        let mut it = Self::zero(rows.div_ceil(LANES), columns.div_ceil(LANES));
        for row in 0..rows {
            for column in 0..columns {
                it.entries[column / LANES * it.rows + row].0[column % LANES] = entry(row, column);
            }
        }
        it
    }

    /// Of so many tiles down and across.
    pub fn zero(down: usize, panels: usize) -> Self {
        let (rows, entries) = (down * LANES, vec![F64s::ZERO; down * LANES * panels]);
        Self {
            rows,
            panels,
            entries,
        }
    }

    pub fn panels(&self) -> usize {
        self.panels
    }

    #[inline(always)]
    pub fn at(&self, row: usize, column: usize) -> f64 {
        self.entries[column / LANES * self.rows + row].0[column % LANES]
    }

    pub fn transposed(&self) -> Self {
        Self::from_fn(self.panels * LANES, self.rows, |row, column| {
            self.at(column, row)
        })
    }

    #[inline(always)]
    fn panel(&self, index: usize) -> &[F64s] {
        &self.entries[index * self.rows..][..self.rows]
    }

    #[inline(always)]
    pub fn tile(&mut self, down: usize, across: usize) -> &mut Tile {
        &mut self.entries[across * self.rows..].as_chunks_mut().0[down]
    }

    /// Subtracts `aᵀ b`. If they are the same, it does so only from the diagonal upwards.
    pub fn subtract(&mut self, a: &Self, b: &Self) {
        let is_symmetric = std::ptr::eq(a, b);
        dispatch!(simd => {
            for across in 0..b.panels {
                for down in 0..if is_symmetric { across + 1 } else { a.panels } {
                    subtract_product(simd, a.panel(down), b.panel(across), self.tile(down, across));
                }
            }
        });
    }

    /// Subtracts `selfᵀ x`.
    pub fn push(&self, x: &[F64s], sums: &mut [F64s]) {
        dispatch!(simd => {
            for (across, sum) in sums.iter_mut().enumerate() {
                sum.accumulate(-combine(simd, self.panel(across), x));
            }
        });
    }

    /// Subtracts `self x`.
    pub fn pull(&self, x: &[F64s], sums: &mut [F64s]) {
        dispatch!(simd => {
            for (down, sum) in sums.iter_mut().enumerate() {
                sum.accumulate(-self.row_products(simd, down, x, 0));
            }
        });
    }

    /// Of one tile's rows with `x`, from this panel on.
    #[inline(always)]
    fn row_products<S: Simd>(&self, simd: S, down: usize, x: &[F64s], first: usize) -> F64<S> {
        let mut sums = [zero(simd); LANES];
        for (across, x) in x.iter().enumerate().skip(first) {
            for (sum, row) in sums
                .iter_mut()
                .zip(&self.panel(across).as_chunks::<LANES>().0[down])
            {
                *sum = row.load(simd).mul_add(x.load(simd), *sum);
            }
        }
        let [a, b, c, d, e, f, g, h] = transposed(sums);
        (a + b) + (c + d) + ((e + f) + (g + h))
    }
}

/// The sum of a panel's first rows, each times its part of `x`.
#[inline(always)]
fn combine<S: Simd>(simd: S, panel: &[F64s], x: &[F64s]) -> F64<S> {
    let mut sums = [zero(simd); 4];
    for (tile, x) in panel.as_chunks::<LANES>().0.iter().zip(x) {
        for (row, entries) in tile.iter().enumerate() {
            sums[row % 4] = entries.load(simd).mul_add(x.0[row], sums[row % 4]);
        }
    }
    (sums[0] + sums[1]) + (sums[2] + sums[3])
}

/// The `U` of a positive definite `UᵀU`, with the reciprocals on its diagonal.
pub struct Cholesky(Dense);

impl Cholesky {
    /// Reads the upper triangle. Each pivot is known to be at least so much, whatever rounding makes of it.
    pub fn new(mut it: Dense, least_pivots: &[f64]) -> Self {
        dispatch!(simd => {
            for across in 0..it.panels {
                let (done, rest) = it.entries.split_at_mut(across * it.rows);
                let (above, below) = rest.split_at_mut(across * LANES);
                divide(simd, done, it.rows, above);
                let tile = &mut below.as_chunks_mut().0[0];
                subtract_product(simd, above, above, tile);
                for row in 0..LANES {
                    let mut sum = tile[row].load(simd);
                    for before in &tile[..row] {
                        sum = before.load(simd).mul_add(-before.0[row], sum);
                    }
                    let scale = sum[row].max(*least_pivots.get(across * LANES + row).unwrap_or(&1.0)).sqrt().recip();
                    tile[row].store(sum * scale);
                    tile[row].0[..row].fill(0.0);
                    tile[row].0[row] = scale;
                }
            }
        });
        Self(it)
    }

    /// Makes it `U⁻ᵀ` times itself.
    pub fn divide(&self, other: &mut Dense) {
        dispatch!(simd => {
            for panel in other.entries.chunks_mut(other.rows.max(1)) {
                divide(simd, &self.0.entries, self.0.rows, panel);
            }
        });
    }

    /// The same for a vector.
    pub fn forwards(&self, x: &mut [F64s]) {
        dispatch!(simd => {
            for at in 0..x.len() {
                let panel = self.0.panel(at);
                let mut left = x[at].load(simd) - combine(simd, panel, &x[..at]);
                for (row, entries) in panel.as_chunks::<LANES>().0[at].iter().enumerate() {
                    x[at].0[row] = left[row] * entries.0[row];
                    left = entries.load(simd).mul_add(-x[at].0[row], left);
                }
            }
        });
    }

    /// Makes it `U⁻¹` times itself.
    pub fn backwards(&self, x: &mut [F64s]) {
        dispatch!(simd => {
            for at in (0..x.len()).rev() {
                let known = self.0.row_products(simd, at, x, at + 1);
                x[at].accumulate(-known);
                for (row, entries) in self.0.panel(at).as_chunks::<LANES>().0[at].iter().enumerate().rev() {
                    let mut left = x[at].0[row];
                    for column in (row + 1..LANES).rev() {
                        left -= entries.0[column] * x[at].0[column];
                    }
                    x[at].0[row] = left * entries.0[row];
                }
            }
        });
    }
}

/// Multiplies a panel by `U⁻ᵀ`, given the panels of `U`, which have so many rows.
#[inline(always)]
fn divide<S: Simd>(simd: S, factor: &[F64s], rows: usize, panel: &mut [F64s]) {
    for down in 0..panel.len() / LANES {
        let ((above, below), own) = (
            panel.split_at_mut(down * LANES),
            &factor[down * rows..][..rows],
        );
        let (tile, corner) = (
            &mut below.as_chunks_mut().0[0],
            &own.as_chunks::<LANES>().0[down],
        );
        subtract_product(simd, own, above, tile);
        for row in 0..LANES {
            let mut sum = tile[row].load(simd);
            for before in 0..row {
                sum = tile[before].load(simd).mul_add(-corner[before].0[row], sum);
            }
            tile[row].store(sum * corner[row].0[row]);
        }
    }
}
