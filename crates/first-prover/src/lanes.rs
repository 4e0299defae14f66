//! SIMD lanes as they were when these proofs were made, so that no work on `grid::lanes` moves a bit here.

use std::ops::{Add, AddAssign, Div, Mul, Neg, Sub, SubAssign};

pub use fearless_simd::{self, Simd, prelude};
use prelude::*;

/// Sixteen `f32` lanes.
pub type F32<S> = fearless_simd::f32x16<S>;

/// `dispatch!(simd => kernel(simd, ...))` runs a kernel on the best instruction set.
macro_rules! dispatch {
    ($simd:pat => $kernel:expr) => {
        fearless_simd::dispatch!(grid::lanes::level(), $simd => $kernel)
    };
}
pub(crate) use dispatch;

/// Swaps the rows and lanes of `N` vectors of `N` lanes. Each perfect shuffle rotates the bits of an
/// element's position by one.
#[inline(always)]
pub fn transposed<S: Simd, V: SimdBase<S> + Copy, const N: usize>(mut rows: [V; N]) -> [V; N] {
    for _ in 0..N.ilog2() {
        let before = rows;
        for row in 0..N / 2 {
            (rows[2 * row], rows[2 * row + 1]) = before[row].interleave(before[row + N / 2]);
        }
    }
    rows
}

macro_rules! lanes_of {
    ($scalar:ident, $lanes:literal, $real:ident, $complex:ident, $reals:ident, $complexes:ident) => {
        /// Real lanes in memory, aligned to a cache line.
        #[derive(Clone, Copy, Debug, Default, PartialEq)]
        #[repr(C, align(64))]
        pub struct $reals(pub [$scalar; $lanes]);

        impl $reals {
            pub const LANES: usize = $lanes;
            pub const ZERO: Self = Self::splat(0.0);

            #[inline(always)]
            pub const fn splat(value: $scalar) -> Self {
                Self([value; $lanes])
            }

            #[inline(always)]
            pub fn load<S: Simd>(&self, simd: S) -> $real<S> {
                $real::load_array_ref(simd, &self.0)
            }

            #[inline(always)]
            pub fn store<S: Simd>(&mut self, value: $real<S>) {
                value.store_array(&mut self.0);
            }

            /// Adds to the stored value.
            #[inline(always)]
            pub fn accumulate<S: Simd>(&mut self, value: $real<S>) {
                self.store(self.load(value.simd) + value);
            }
        }

        impl<S: Simd> From<$real<S>> for $reals {
            #[inline(always)]
            fn from(value: $real<S>) -> Self {
                Self(value.to_array())
            }
        }

        /// Complex lanes in memory.
        #[derive(Clone, Copy, Debug, Default, PartialEq)]
        pub struct $complexes {
            pub re: $reals,
            pub im: $reals,
        }

        impl $complexes {
            pub const ZERO: Self = Self::splat(num_complex::Complex::new(0.0, 0.0));

            #[inline(always)]
            pub const fn splat(value: num_complex::Complex<$scalar>) -> Self {
                Self {
                    re: $reals::splat(value.re),
                    im: $reals::splat(value.im),
                }
            }

            #[inline(always)]
            pub fn lane(&self, lane: usize) -> num_complex::Complex<$scalar> {
                num_complex::Complex::new(self.re.0[lane], self.im.0[lane])
            }

            #[inline(always)]
            pub fn set_lane(&mut self, lane: usize, value: num_complex::Complex<$scalar>) {
                (self.re.0[lane], self.im.0[lane]) = (value.re, value.im);
            }

            #[inline(always)]
            pub fn load<S: Simd>(&self, simd: S) -> $complex<S> {
                $complex::new(self.re.load(simd), self.im.load(simd))
            }

            #[inline(always)]
            pub fn store<S: Simd>(&mut self, value: $complex<S>) {
                self.re.store(value.re);
                self.im.store(value.im);
            }

            /// Adds to the stored value.
            #[inline(always)]
            pub fn accumulate<S: Simd>(&mut self, value: $complex<S>) {
                self.re.accumulate(value.re);
                self.im.accumulate(value.im);
            }
        }

        impl<S: Simd> From<$complex<S>> for $complexes {
            #[inline(always)]
            fn from(value: $complex<S>) -> Self {
                Self {
                    re: value.re.into(),
                    im: value.im.into(),
                }
            }
        }

        /// Complex lanes in registers. They multiply by real or complex lanes or scalars.
        #[derive(Clone, Copy, Debug)]
        pub struct $complex<S: Simd> {
            pub re: $real<S>,
            pub im: $real<S>,
        }

        impl<S: Simd> $complex<S> {
            #[inline(always)]
            pub fn new(re: $real<S>, im: $real<S>) -> Self {
                Self { re, im }
            }

            #[inline(always)]
            pub fn splat(simd: S, value: num_complex::Complex<$scalar>) -> Self {
                Self::new($real::splat(simd, value.re), $real::splat(simd, value.im))
            }

            #[inline(always)]
            pub fn zero(simd: S) -> Self {
                $complexes::ZERO.load(simd)
            }

            #[inline(always)]
            pub fn conj(self) -> Self {
                Self::new(self.re, -self.im)
            }

            /// The real part of `self * other.conj()`.
            #[inline(always)]
            pub fn dot(self, other: Self) -> $real<S> {
                self.re.mul_add(other.re, self.im * other.im)
            }

            #[inline(always)]
            pub fn norm_sqr(self) -> $real<S> {
                self.dot(self)
            }

            #[inline(always)]
            pub fn norm(self) -> $real<S> {
                self.norm_sqr().sqrt()
            }

            /// `self * other.conj()`.
            #[inline(always)]
            pub fn mul_conj(self, other: Self) -> Self {
                Self::new(
                    self.dot(other),
                    self.im.mul_sub(other.re, self.re * other.im),
                )
            }

            /// `self * factor + addend`, in four fused operations.
            #[inline(always)]
            pub fn mul_add(self, factor: num_complex::Complex<$scalar>, addend: Self) -> Self {
                Self::new(
                    self.re
                        .mul_add(factor.re, self.im.mul_add(-factor.im, addend.re)),
                    self.re
                        .mul_add(factor.im, self.im.mul_add(factor.re, addend.im)),
                )
            }
        }

        operator!($complex, Add, add, Self, |a, b| (a.re + b.re, a.im + b.im));
        operator!($complex, Sub, sub, Self, |a, b| (a.re - b.re, a.im - b.im));
        operator!($complex, Mul, mul, $scalar, |a, b| (a.re * b, a.im * b));
        operator!($complex, Mul, mul, $real<S>, |a, b| (a.re * b, a.im * b));
        operator!($complex, Mul, mul, Self, |a, b| product!(a, b));
        operator!(
            $complex,
            Mul,
            mul,
            num_complex::Complex<$scalar>,
            |a, b| product!(a, b)
        );

        impl<S: Simd> Div for $complex<S> {
            type Output = Self;
            #[inline(always)]
            fn div(self, other: Self) -> Self {
                self.mul_conj(other).mul(other.norm_sqr().recip())
            }
        }

        impl<S: Simd> Neg for $complex<S> {
            type Output = Self;
            #[inline(always)]
            fn neg(self) -> Self {
                Self::new(-self.re, -self.im)
            }
        }

        impl<S: Simd> AddAssign for $complex<S> {
            #[inline(always)]
            fn add_assign(&mut self, other: Self) {
                *self = *self + other;
            }
        }

        impl<S: Simd> SubAssign for $complex<S> {
            #[inline(always)]
            fn sub_assign(&mut self, other: Self) {
                *self = *self - other;
            }
        }
    };
}

macro_rules! operator {
    ($complex:ident, $trait:ident, $method:ident, $other:ty, |$a:ident, $b:ident| $parts:expr) => {
        impl<S: Simd> $trait<$other> for $complex<S> {
            type Output = Self;
            #[inline(always)]
            fn $method(self, $b: $other) -> Self {
                let $a = self;
                let (re, im) = $parts;
                Self { re, im }
            }
        }
    };
}

macro_rules! product {
    ($a:ident, $b:ident) => {
        (
            $a.re.mul_sub($b.re, $a.im * $b.im),
            $a.re.mul_add($b.im, $a.im * $b.re),
        )
    };
}

lanes_of!(f32, 16, F32, C32, F32s, C32s);
