//! A period's columns as one fixed vector, so that the small algebra needs no loops over widths.

use std::array::from_fn;

use grid::Complex;

/// The most columns that a summary may have.
pub const WIDTH: usize = 8;
/// Keeps a column that nothing bounds from making a matrix singular.
const LEAST_CURVATURE: f64 = 1e-12;

/// Unused columns are zero.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Columns(pub [f64; WIDTH]);

impl Columns {
    #[inline(always)]
    pub fn of_exchange(exchange: Complex) -> Self {
        Self([exchange.re, exchange.im, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0])
    }

    #[inline(always)]
    pub fn exchange(&self) -> Complex {
        Complex::new(self.0[0], self.0[1])
    }

    #[inline(always)]
    pub fn add(&mut self, scale: f64, other: &Self) {
        self.0 = from_fn(|i| self.0[i] + scale * other.0[i]);
    }

    #[inline(always)]
    pub fn dot(&self, other: &Self) -> f64 {
        sum(from_fn(|i| self.0[i] * other.0[i]))
    }
}

/// Adds in pairs, an order that vectorises.
#[inline(always)]
pub fn sum(x: [f64; WIDTH]) -> f64 {
    ((x[0] + x[4]) + (x[2] + x[6])) + ((x[1] + x[5]) + (x[3] + x[7]))
}

/// A symmetric matrix over a period's columns.
#[derive(Clone, Copy, Default)]
pub struct Square(pub [Columns; WIDTH]);

impl Square {
    #[inline(always)]
    pub fn times(&self, x: &Columns) -> Columns {
        let mut product = Columns::default();
        for (row, &scale) in self.0.iter().zip(&x.0) {
            product.add(scale, row);
        }
        product
    }

    /// Inverts the leading `width` columns, which must be positive definite, by Gauss-Jordan.
    #[inline(always)]
    pub fn invert(&mut self, width: usize) {
        let floors: [f64; WIDTH] = from_fn(|i| 1e-15 * self.0[i].0[i] + LEAST_CURVATURE);
        for (k, floor) in floors.into_iter().enumerate().take(width) {
            let pivot = self.0[k].0;
            let reciprocal = 1.0 / (pivot[k].max(0.0) + floor);
            let scaled = Columns(from_fn(|j| {
                reciprocal * if j == k { 1.0 } else { pivot[j] }
            }));
            for row in &mut self.0 {
                let multiple = row.0[k];
                row.0 = from_fn(|j| if j == k { 0.0 } else { row.0[j] });
                row.add(-multiple, &scaled);
            }
            self.0[k] = scaled;
        }
    }
}
