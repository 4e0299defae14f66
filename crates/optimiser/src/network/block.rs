//! The 4×4 blocks of a period's Newton matrix. Each bus has an angle, a voltage and two prices.

use std::array::from_fn;

use crate::sparse::Entry;

pub const ANGLE: usize = 0;
pub const VOLTAGE: usize = 1;
/// The price of active power. That of reactive power follows it.
pub const PRICE: usize = 2;

pub type Vector = [f64; 4];

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Block(pub [Vector; 4]);

impl Block {
    #[inline(always)]
    fn transposed(&self) -> Self {
        Self(from_fn(|row| from_fn(|column| self.0[column][row])))
    }

    /// `xᵀ · self`.
    #[inline(always)]
    fn combine_rows(&self, x: &Vector) -> Vector {
        let [a, b, c, d] = &self.0;
        from_fn(|i| (x[0] * a[i] + x[1] * b[i]) + (x[2] * c[i] + x[3] * d[i]))
    }
}

#[inline(always)]
fn subtract(sum: &mut Vector, x: Vector) {
    *sum = from_fn(|i| sum[i] - x[i]);
}

impl Entry for Block {
    type Vector = Vector;

    /// By cofactors, which don't mind entries that differ by twenty orders of magnitude.
    #[inline(always)]
    fn invert(&self) -> (Self, usize) {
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
    fn times(&self, other: &Self) -> Self {
        Self(from_fn(|row| other.combine_rows(&self.0[row])))
    }

    #[inline(always)]
    fn subtract_outer(&mut self, a: &Self, b: &Self) {
        let product = a.times(&b.transposed());
        for (row, less) in self.0.iter_mut().zip(product.0) {
            subtract(row, less);
        }
    }

    #[inline(always)]
    fn subtract_product(&self, x: &Vector, sum: &mut Vector) {
        subtract(sum, self.transposed().combine_rows(x));
    }

    #[inline(always)]
    fn subtract_transposed(&self, x: &Vector, sum: &mut Vector) {
        subtract(sum, self.combine_rows(x));
    }

    #[inline(always)]
    fn apply(&self, x: &Vector) -> Vector {
        self.combine_rows(x)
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
        let (inverse, negatives) = block.invert();
        assert_eq!(negatives, 2);
        for (row, values) in block.times(&inverse).0.iter().enumerate() {
            for (column, value) in values.iter().enumerate() {
                assert!((value - f64::from(row == column)).abs() < 1e-12);
            }
        }
    }
}
