//! The 4×4 blocks of a period's Newton matrix. Each bus has an angle, a voltage and two prices.

use std::array::from_fn;

use grid::lanes::fearless_simd::f64x4;

use crate::lanes::*;
use crate::sparse::{Entry, Operator};

pub const ANGLE: usize = 0;
pub const VOLTAGE: usize = 1;
/// The price of active power. That of reactive power follows it.
pub const PRICE: usize = 2;

pub type Vector = [f64; 4];

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Block<T = f64>(pub [[T; 4]; 4]);

impl Block {
    pub fn mirrored(&self) -> Self {
        let [a, b, c, d] = &self.0;
        let column = |at: usize| [a[at], b[at], c[at], d[at]];
        Self([column(0), column(1), column(2), column(3)])
    }

    #[inline(always)]
    pub fn single(&self) -> Block<f32> {
        Block(from_fn(|row| from_fn(|column| self.0[row][column] as f32)))
    }
}

impl<T: Copy + Into<f64>> Block<T> {
    /// The first two rows, and the last two.
    #[inline(always)]
    fn halves<S: Simd>(&self, simd: S) -> [F64<S>; 2] {
        let half = |first: usize| by_lane(|lane| self.0.as_flattened()[first + lane].into());
        [half(0).load(simd), half(LANES).load(simd)]
    }

    /// `xᵀ · self`.
    #[inline(always)]
    fn combine_rows<S: Simd>(&self, simd: S, x: &Vector) -> f64x4<S> {
        let [top, bottom] = self.halves(simd);
        let first = f64x4::splat(simd, x[0]).combine(x[1]);
        let second = f64x4::splat(simd, x[2]).combine(x[3]);
        let (low, high) = top.mul_add(first, bottom * second).split();
        low + high
    }

    /// `self · x`.
    #[inline(always)]
    fn combine_columns<S: Simd>(&self, simd: S, x: &Vector) -> f64x4<S> {
        let ([top, bottom], x) = (self.halves(simd), f64x4::load_array_ref(simd, x));
        let (even, odd) = (top * x.combine(x)).deinterleave(bottom * x.combine(x));
        let (low, high) = (even + odd).split();
        let (even, odd) = low.deinterleave(high);
        even + odd
    }
}

impl Block {
    #[inline(always)]
    fn transposed<S: Simd>(&self, simd: S) -> Self {
        let [top, bottom] = self.halves(simd);
        let (low, high) = top.interleave(bottom);
        let (top, bottom) = low.interleave(high);
        let ((a, b), (c, d)) = (top.split(), bottom.split());
        Self([a.to_array(), b.to_array(), c.to_array(), d.to_array()])
    }

    /// `xᵀ · self`, for a block that is used several times.
    #[inline(always)]
    fn times_row<S: Simd>(&self, simd: S, x: &Vector) -> f64x4<S> {
        let mut sum = f64x4::load_array_ref(simd, &self.0[0]) * x[0];
        for row in [1, 2, 3] {
            sum = f64x4::load_array_ref(simd, &self.0[row]).mul_add(x[row], sum);
        }
        sum
    }
}

#[inline(always)]
fn subtract<S: Simd>(sum: &mut Vector, x: f64x4<S>) {
    (f64x4::load_array_ref(x.simd, sum) - x).store_array(sum);
}

impl Entry for Block {
    /// By cofactors, which don't mind entries that differ by twenty orders of magnitude.
    #[inline(always)]
    fn invert<S: Simd>(&self, _: S) -> (Self, usize) {
        let [[a, ..], [b, e, ..], [c, f, h, _], [d, g, i, j]] = self.0;
        let top = [
            a * e - b * b,
            a * f - b * c,
            a * g - b * d,
            b * f - e * c,
            b * g - e * d,
        ];
        let (cross, prices) = (c * g - f * d, h * j - i * i);
        let bottom = [c * i - d * h, c * j - d * i, f * i - g * h, f * j - g * i];
        let determinant =
            top[0] * prices - top[1] * bottom[3] + top[2] * bottom[2] + top[3] * bottom[1]
                - top[4] * bottom[0]
                + cross * cross;
        let c00 = e * prices - f * bottom[3] + g * bottom[2];
        let c10 = f * bottom[1] - b * prices - g * bottom[0];
        let c20 = b * bottom[3] - e * bottom[1] + g * cross;
        let c30 = e * bottom[0] - b * bottom[2] - f * cross;
        let c11 = a * prices - c * bottom[1] + d * bottom[0];
        let c21 = b * bottom[1] - a * bottom[3] - d * cross;
        let c31 = a * bottom[2] - b * bottom[0] + c * cross;
        let c22 = d * top[4] - g * top[2] + j * top[0];
        let c32 = g * top[1] - d * top[3] - i * top[0];
        let c33 = c * top[3] - f * top[1] + h * top[0];
        let cofactors = [
            [c00, c10, c20, c30],
            [c10, c11, c21, c31],
            [c20, c21, c22, c32],
            [c30, c31, c32, c33],
        ];
        // Jacobi's rule: each change of sign among nested minors is a negative eigenvalue.
        let minors = [1.0, j, prices, c00, determinant];
        let changes = minors.windows(2).filter(|m| (m[0] < 0.0) != (m[1] < 0.0));
        let scale = 1.0 / determinant;
        let inverse = from_fn(|row| from_fn(|column| cofactors[row][column] * scale));
        (Self(inverse), changes.count())
    }

    #[inline(always)]
    fn times<S: Simd>(&self, simd: S, other: &Self) -> Self {
        let mut product = Self::default();
        for (product, row) in product.0.iter_mut().zip(&self.0) {
            other.times_row(simd, row).store_array(product);
        }
        product
    }

    #[inline(always)]
    fn subtract_outer<S: Simd>(&mut self, simd: S, a: &Self, b: &Self) {
        let b = b.transposed(simd);
        for (sum, row) in self.0.iter_mut().zip(&a.0) {
            subtract(sum, b.times_row(simd, row));
        }
    }
}

impl<T: Copy + Into<f64>> Operator for Block<T> {
    type Vector = Vector;

    #[inline(always)]
    fn apply<S: Simd>(&self, simd: S, x: &Vector) -> Vector {
        self.combine_rows(simd, x).to_array()
    }

    #[inline(always)]
    fn subtract_product<S: Simd>(&self, simd: S, x: &Vector, sum: &mut Vector) {
        subtract(sum, self.combine_columns(simd, x));
    }

    #[inline(always)]
    fn subtract_transposed<S: Simd>(&self, simd: S, x: &Vector, sum: &mut Vector) {
        subtract(sum, self.combine_rows(simd, x));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saddle_block_inverts_and_has_two_negative_eigenvalues() {
        let block = Block([
            [5.0, 1.0, 7.0, -2.0],
            [1.0, 3.0, 2.5, 6.0],
            [7.0, 2.5, -0.5, 0.1],
            [-2.0, 6.0, 0.1, -0.2],
        ]);
        let (inverse, negatives) = dispatch!(simd => block.invert(simd));
        assert_eq!(negatives, 2);
        for (row, values) in dispatch!(simd => block.times(simd, &inverse))
            .0
            .iter()
            .enumerate()
        {
            for (column, value) in values.iter().enumerate() {
                assert!((value - f64::from(row == column)).abs() < 1e-12);
            }
        }
    }
}
