//! 4×4 matrices in lanes, for the core's step.

use grid::lanes::{C32, C32s, Simd};

use crate::algebra::{Matrices, Matrix};

/// By rows, of 2×2 parts.
#[derive(Clone, Copy, Default)]
pub struct Block(pub [[Matrices; 2]; 2]);

pub type Vector = [C32s; 2];

/// A [`Block`] in registers.
#[derive(Clone, Copy)]
pub struct Parts<S: Simd>(pub [[Matrix<S>; 2]; 2]);

impl Block {
    #[inline(always)]
    pub fn load<S: Simd>(&self, simd: S) -> Parts<S> {
        let [[a, b], [c, d]] = &self.0;
        Parts([[a.load(simd), b.load(simd)], [c.load(simd), d.load(simd)]])
    }

    #[inline(always)]
    pub fn add<S: Simd>(&mut self, row: usize, column: usize, value: Matrix<S>) {
        let part = &mut self.0[row][column];
        part.store(part.load(value.0.re.simd) + value);
    }

    /// Leaves it zero.
    #[inline(always)]
    pub fn take<S: Simd>(&mut self, simd: S) -> Parts<S> {
        let (parts, zero) = (self.load(simd), C32::zero(simd));
        for part in self.0.as_flattened_mut() {
            part.store(Matrix(zero, zero));
        }
        parts
    }

    /// Adds `leftᵀ * right`.
    #[inline(always)]
    pub fn add_product<S: Simd>(&mut self, simd: S, left: &Self, right: &Parts<S>) {
        for row in 0..2 {
            let first = left.0[0][row].load(simd).transpose();
            let second = left.0[1][row].load(simd).transpose();
            for column in 0..2 {
                let sum = first.mul_add(right.0[0][column], self.0[row][column].load(simd));
                self.0[row][column].store(second.mul_add(right.0[1][column], sum));
            }
        }
    }

    /// Sets it to `left * right`.
    #[inline(always)]
    pub fn set_product<S: Simd>(&mut self, simd: S, left: &Parts<S>, right: &Self) {
        for column in 0..2 {
            let (upper, lower) = (right.0[0][column].load(simd), right.0[1][column].load(simd));
            for row in 0..2 {
                self.0[row][column].store(left.0[row][0].mul_add(upper, left.0[row][1] * lower));
            }
        }
    }
}

impl<S: Simd> Parts<S> {
    #[inline(always)]
    pub fn plus(self, other: Self) -> Self {
        let ([[a, b], [c, d]], [[e, f], [g, h]]) = (self.0, other.0);
        Self([[a + e, b + f], [c + g, d + h]])
    }

    #[inline(always)]
    pub fn transpose(self) -> Self {
        let [[a, b], [c, d]] = self.0;
        Self([
            [a.transpose(), c.transpose()],
            [b.transpose(), d.transpose()],
        ])
    }

    /// Adds the block times `vector` to `sum`.
    #[inline(always)]
    pub fn apply(&self, vector: [C32<S>; 2], sum: &mut Vector) {
        for ([first, second], sum) in self.0.iter().zip(sum) {
            let simd = vector[0].re.simd;
            sum.store(second.apply_add(vector[1], first.apply_add(vector[0], sum.load(simd))));
        }
    }

    /// Pivots on the lower left part, which holds the lines' admittances and is never singular.
    #[inline(always)]
    pub fn inverse(self) -> Self {
        let [[curvature, upper], [lower, compliance]] = self.0;
        let first = lower.inverse();
        let (left, right) = (curvature * first, first * compliance);
        let second = (upper - curvature * right).inverse();
        let corner = -(second * left);
        Self([
            [-(right * second), first - right * corner],
            [second, corner],
        ])
    }
}

#[inline(always)]
pub fn load<S: Simd>(simd: S, [first, second]: &Vector) -> [C32<S>; 2] {
    [first.load(simd), second.load(simd)]
}
