//! 2×2 matrices in lanes. They act on complex lanes, read as vectors (re, im).

use std::ops::{Add, Mul, Neg, Sub};

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use crate::LANES;

pub type Mask<S> = grid::lanes::fearless_simd::mask32x16<S>;

/// `vector * scale + addend`.
#[inline(always)]
pub fn scale_add<S: Simd>(vector: C32<S>, scale: F32<S>, addend: C32<S>) -> C32<S> {
    C32::new(
        vector.re.mul_add(scale, addend.re),
        vector.im.mul_add(scale, addend.im),
    )
}

/// Multiplies P by P and Q by Q.
#[inline(always)]
pub fn by_parts<S: Simd>(left: C32<S>, right: C32<S>) -> C32<S> {
    C32::new(left.re * right.re, left.im * right.im)
}

/// [`by_parts`], plus `addend`.
#[inline(always)]
pub fn by_parts_add<S: Simd>(left: C32<S>, right: C32<S>, addend: C32<S>) -> C32<S> {
    C32::new(
        left.re.mul_add(right.re, addend.re),
        left.im.mul_add(right.im, addend.im),
    )
}

/// `first` in the lanes of a mask, and `second` in the others.
#[inline(always)]
pub fn choose<S: Simd>(mask: Mask<S>, first: C32<S>, second: C32<S>) -> C32<S> {
    C32::new(
        mask.select(first.re, second.re),
        mask.select(first.im, second.im),
    )
}

/// The mask of the lanes that are true.
#[inline(always)]
pub fn mask<S: Simd>(simd: S, lanes: [bool; LANES]) -> Mask<S> {
    F32s(lanes.map(f32::from)).load(simd).simd_gt(0.0)
}

/// Lanes that all hold `value`.
#[inline(always)]
pub fn splat<S: Simd>(simd: S, value: f32) -> F32<S> {
    F32::splat(simd, value)
}

/// A matrix, as its two columns.
#[derive(Clone, Copy)]
pub struct Matrix<S: Simd>(pub C32<S>, pub C32<S>);

/// A [`Matrix`] in memory.
#[derive(Clone, Copy, Default)]
pub struct Matrices(pub [C32s; 2]);

impl Matrices {
    #[inline(always)]
    pub fn load<S: Simd>(&self, simd: S) -> Matrix<S> {
        Matrix(self.0[0].load(simd), self.0[1].load(simd))
    }

    #[inline(always)]
    pub fn store<S: Simd>(&mut self, value: Matrix<S>) {
        self.0[0].store(value.0);
        self.0[1].store(value.1);
    }
}

impl<S: Simd> Matrix<S> {
    /// The matrix that multiplies by a complex number.
    #[inline(always)]
    pub fn times(factor: C32<S>) -> Self {
        Self(factor, C32::new(-factor.im, factor.re))
    }

    #[inline(always)]
    pub fn transpose(self) -> Self {
        Self(
            C32::new(self.0.re, self.1.re),
            C32::new(self.0.im, self.1.im),
        )
    }

    #[inline(always)]
    pub fn inverse(self) -> Self {
        let scale = self.0.re.mul_sub(self.1.im, self.0.im * self.1.re).recip();
        Self(
            C32::new(self.1.im, -self.0.im) * scale,
            C32::new(-self.1.re, self.0.re) * scale,
        )
    }

    #[inline(always)]
    pub fn plus_identity(mut self) -> Self {
        self.0.re += 1.0;
        self.1.im += 1.0;
        self
    }

    /// `self * vector + addend`.
    #[inline(always)]
    pub fn apply_add(self, vector: C32<S>, addend: C32<S>) -> C32<S> {
        scale_add(self.0, vector.re, scale_add(self.1, vector.im, addend))
    }

    /// `self * other + addend`.
    #[inline(always)]
    pub fn mul_add(self, other: Self, addend: Self) -> Self {
        Self(
            self.apply_add(other.0, addend.0),
            self.apply_add(other.1, addend.1),
        )
    }
}

impl<S: Simd> Mul<C32<S>> for Matrix<S> {
    type Output = C32<S>;
    #[inline(always)]
    fn mul(self, vector: C32<S>) -> C32<S> {
        scale_add(self.0, vector.re, self.1 * vector.im)
    }
}

impl<S: Simd> Mul for Matrix<S> {
    type Output = Self;
    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Self(self * other.0, self * other.1)
    }
}

impl<S: Simd> Add for Matrix<S> {
    type Output = Self;
    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0, self.1 + other.1)
    }
}

impl<S: Simd> Sub for Matrix<S> {
    type Output = Self;
    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0, self.1 - other.1)
    }
}

impl<S: Simd> Neg for Matrix<S> {
    type Output = Self;
    #[inline(always)]
    fn neg(self) -> Self {
        Self(-self.0, -self.1)
    }
}

/// A symmetric matrix.
#[derive(Clone, Copy)]
pub struct Symmetric<S: Simd> {
    pub pp: F32<S>,
    pub pq: F32<S>,
    pub qq: F32<S>,
}

/// A [`Symmetric`] in memory.
#[derive(Clone, Copy, Default)]
pub struct Symmetrics {
    pub pp: F32s,
    pub pq: F32s,
    pub qq: F32s,
}

impl Symmetrics {
    #[inline(always)]
    pub fn load<S: Simd>(&self, simd: S) -> Symmetric<S> {
        Symmetric {
            pp: self.pp.load(simd),
            pq: self.pq.load(simd),
            qq: self.qq.load(simd),
        }
    }

    #[inline(always)]
    pub fn store<S: Simd>(&mut self, value: Symmetric<S>) {
        self.pp.store(value.pp);
        self.pq.store(value.pq);
        self.qq.store(value.qq);
    }

    #[inline(always)]
    pub fn accumulate<S: Simd>(&mut self, value: Symmetric<S>) {
        self.pp.accumulate(value.pp);
        self.pq.accumulate(value.pq);
        self.qq.accumulate(value.qq);
    }
}

impl<S: Simd> Symmetric<S> {
    /// `value` times the identity.
    #[inline(always)]
    pub fn uniform(value: F32<S>) -> Self {
        Self {
            pp: value,
            pq: splat(value.simd, 0.0),
            qq: value,
        }
    }

    /// A product that is symmetric apart from rounding.
    #[inline(always)]
    pub fn of(matrix: Matrix<S>) -> Self {
        Self {
            pp: matrix.0.re,
            pq: matrix.1.re,
            qq: matrix.1.im,
        }
    }

    #[inline(always)]
    pub fn full(self) -> Matrix<S> {
        Matrix(C32::new(self.pp, self.pq), C32::new(self.pq, self.qq))
    }

    /// Adds `left * rightᵀ`, as one term of a sum that is symmetric.
    #[inline(always)]
    pub fn plus_outer(self, left: C32<S>, right: C32<S>) -> Self {
        Self {
            pp: left.re.mul_add(right.re, self.pp),
            pq: left.re.mul_add(right.im, self.pq),
            qq: left.im.mul_add(right.im, self.qq),
        }
    }
}

impl<S: Simd> Mul<C32<S>> for Symmetric<S> {
    type Output = C32<S>;
    #[inline(always)]
    fn mul(self, vector: C32<S>) -> C32<S> {
        self.full() * vector
    }
}
