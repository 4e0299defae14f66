//! SIMD lanes, compiled for every instruction set and chosen at run time.
//!
//! Write a kernel generic over [`Simd`], and enter it through [`dispatch!`]. **Every function and
//! closure between the two must be `#[inline(always)]`**, or it is compiled for the baseline CPU
//! and each operation becomes a call. To keep a large kernel out of line, wrap its body in
//! `simd.vectorize(#[inline(always)] || ...)`.
//!
//! | in registers | in memory, with no type parameter | lanes |
//! | --- | --- | --- |
//! | [`F32`], [`C32`] | [`F32s`], [`C32s`] | 16 |
//! | [`F64`], [`C64`] | [`F64s`], [`C64s`] | 8 |
//!
//! Real lanes have `+ - * /` with lanes or scalars, `mul_add`, `sqrt`, `abs`, `min`, `max`,
//! `reduce_max`, and comparisons such as `a.simd_lt(b).select(x, y)`.
//!
//! ```
//! use flexgate_grid::lanes::{F64s, Simd, dispatch, prelude::*};
//!
//! #[inline(always)]
//! fn hypotenuses<S: Simd>(simd: S, sides: &mut [F64s]) {
//!     for side in sides {
//!         let x = side.load(simd);
//!         side.store((x * x + 16.0).sqrt());
//!     }
//! }
//!
//! let mut sides = [F64s::splat(3.0)];
//! dispatch!(simd => hypotenuses(simd, &mut sides));
//! assert_eq!(sides[0].0, [5.0; 8]);
//! ```

use std::ops::{Add, AddAssign, Div, Mul, Neg, Sub, SubAssign};
use std::sync::LazyLock;

pub use fearless_simd::{self, Level, Simd, prelude};
use prelude::*;

/// Sixteen `f32` lanes.
pub type F32<S> = fearless_simd::f32x16<S>;
/// Eight `f64` lanes.
pub type F64<S> = fearless_simd::f64x8<S>;

/// The best instruction set of this CPU. `FLEXGATE_SIMD=avx2` or `baseline` asks for a lower one.
#[inline]
pub fn level() -> Level {
    static LEVEL: LazyLock<Level> = LazyLock::new(|| {
        let best = Level::new();
        match std::env::var("FLEXGATE_SIMD").as_deref() {
            #[cfg(target_arch = "x86_64")]
            Ok("avx2") => best.as_avx2().map_or(best, Level::Avx2),
            Ok("baseline") => Level::baseline(),
            _ => best,
        }
    });
    *LEVEL
}

/// `dispatch!(simd => kernel(simd, ...))` runs a kernel at [`level`], and `dispatch!(level, simd => ...)` at another.
#[macro_export]
#[doc(hidden)]
macro_rules! dispatch_lanes {
    ($simd:tt => $kernel:expr) => {
        $crate::dispatch_lanes!($crate::lanes::level(), $simd => $kernel)
    };
    ($level:expr, $simd:tt => $kernel:expr) => {
        match $level {
            // The library's own macro adds a copy for SSE4.2, which takes long to build and gains next to nothing.
            #[cfg(target_arch = "x86_64")]
            level => match (level.as_avx512(), level.as_avx2(), level.as_sse2()) {
                (Some(own), ..) => $crate::dispatch_lanes!(@with own, $simd => $kernel),
                (_, Some(own), _) => $crate::dispatch_lanes!(@with own, $simd => $kernel),
                (.., Some(own)) => $crate::dispatch_lanes!(@with own, $simd => $kernel),
                _ => unreachable!("every x86-64 processor has SSE2"),
            },
            #[cfg(not(target_arch = "x86_64"))]
            level => $crate::lanes::fearless_simd::dispatch!(level, $simd => $kernel),
        }
    };
    (@with $own:ident, $simd:tt => $kernel:expr) => {{
        let $simd = $own;
        $crate::lanes::Simd::vectorize($own, #[inline(always)] || $kernel)
    }};
}
#[doc(inline)]
pub use dispatch_lanes as dispatch;

/// Swaps the rows and lanes of sixteen [`F32`] or eight [`F64`].
#[inline(always)]
pub fn transposed<T: Tile>(rows: T) -> T {
    rows.transposed()
}

/// As many vectors as each has lanes.
pub trait Tile {
    fn transposed(self) -> Self;
}

impl<S: Simd> Tile for [F64<S>; 8] {
    #[inline(always)]
    fn transposed(self) -> Self {
        shuffled(self)
    }
}

impl<S: Simd> Tile for [F32<S>; 16] {
    #[inline(always)]
    fn transposed(self) -> Self {
        #[cfg(target_arch = "x86_64")]
        if const { size_of::<S::f32s>() == 32 }
            && let Some(avx2) = self[0].simd.level().as_avx2()
        {
            let (mut rows, mut columns) = ([F32s::ZERO; 16], self);
            for (row, own) in rows.iter_mut().zip(&self) {
                row.store(*own);
            }
            for (quarter, columns) in columns.as_chunks_mut::<4>().0.iter_mut().enumerate() {
                for (column, found) in columns.iter_mut().zip(&four_columns(avx2, &rows, quarter)) {
                    *column = found.load(column.simd);
                }
            }
            return columns;
        }
        shuffled(self)
    }
}

#[cfg(target_arch = "x86_64")]
fearless_simd::kernel!(
    /// AVX2 shuffles across its halves slowly, so the loads do that part.
    #[inline(always)]
    fn four_columns(avx2: Avx2, rows: &[F32s; 16], quarter: usize) -> [F32s; 4] {
        use std::arch::x86_64::{_mm256_unpackhi_ps as high, _mm256_unpacklo_ps as low};

        use fearless_simd::{f32x4, f32x8};

        let mut columns = [F32s::ZERO; 4];
        for (half, rows) in rows.as_chunks::<8>().0.iter().enumerate() {
            let part = |row: usize| f32x4::from_slice(avx2, &rows[row].0[4 * quarter..][..4]);
            let both = |row: usize| part(row).combine(part(row + 4)).into();
            let (a, b, c, d) = (both(0), both(1), both(2), both(3));
            let (a, b, c, d) = (low(a, c), low(b, d), high(a, c), high(b, d));
            let found = [low(a, b), high(a, b), low(c, d), high(c, d)];
            for (column, &found) in columns.iter_mut().zip(&found) {
                f32x8::simd_from(avx2, found).store_slice(&mut column.0[8 * half..][..8]);
            }
        }
        columns
    }
);

/// Each perfect shuffle rotates the bits of an element's position by one.
#[inline(always)]
fn shuffled<S: Simd, V: SimdBase<S> + Copy, const N: usize>(mut rows: [V; N]) -> [V; N] {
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
            pub const LANES: usize = $lanes;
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
lanes_of!(f64, 8, F64, C64, F64s, C64s);
