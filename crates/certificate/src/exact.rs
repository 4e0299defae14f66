//! Arithmetic on lanes that gives every processor the same bits.
//!
//! `mul_add`, and the products and quotients of complex lanes, round once or twice as the processor
//! likes. Whatever `check` must find again uses these in their place.

use grid::lanes::{C32, F32, Simd, prelude::*};
use num_complex::Complex32;

/// What a bound of zero is rounded up to. Products of the least `f32` are subnormal, and some
/// processors take a hundred times as long over those.
pub const TINY: f32 = 1e-17;

/// An `f32` above a value.
#[inline(always)]
pub fn rounded_up(value: f64) -> f32 {
    (value as f32 + TINY).next_up()
}

/// `x * factor + addend`, rounded once. A processor that can't fuse the two emulates it, slowly.
#[inline(always)]
pub fn fused<S: Simd>(x: F32<S>, factor: impl SimdInto<F32<S>, S>, addend: F32<S>) -> F32<S> {
    // Only a constant keeps the other branch from being inlined first, which takes minutes.
    #[cfg(target_arch = "x86_64")]
    if const { size_of::<S::f32s>() < 32 } {
        return emulated(x, factor.simd_into(x.simd), addend);
    }
    x.mul_add_precise(factor, addend)
}

/// Out of line, since each copy is hundreds of instructions to compile.
#[cfg(target_arch = "x86_64")]
#[inline(never)]
fn emulated<S: Simd>(x: F32<S>, factor: F32<S>, addend: F32<S>) -> F32<S> {
    x.simd.vectorize(
        #[inline(always)]
        || x.mul_add_precise(factor, addend),
    )
}

/// The real part of `x * factor`, plus `addend`.
#[inline(always)]
pub fn add_real_part<S: Simd>(x: C32<S>, factor: Complex32, addend: F32<S>) -> F32<S> {
    fused(x.re, factor.re, fused(x.im, -factor.im, addend))
}

/// `x * factor + addend`.
#[inline(always)]
pub fn add_product<S: Simd>(x: C32<S>, factor: Complex32, addend: C32<S>) -> C32<S> {
    C32::new(
        add_real_part(x, factor, addend.re),
        fused(x.re, factor.im, fused(x.im, factor.re, addend.im)),
    )
}

/// `x * factor + addend`, for a real x.
#[inline(always)]
pub fn add_multiple<S: Simd>(x: F32<S>, factor: Complex32, addend: C32<S>) -> C32<S> {
    C32::new(
        fused(x, factor.re, addend.re),
        fused(x, factor.im, addend.im),
    )
}

/// `x * factor`.
#[inline(always)]
pub fn times<S: Simd>(x: C32<S>, factor: Complex32) -> C32<S> {
    C32::new(
        fused(x.re, factor.re, x.im * -factor.im),
        fused(x.re, factor.im, x.im * factor.re),
    )
}

/// `x.conj() * y`.
#[inline(always)]
pub fn conj_times<S: Simd>(x: C32<S>, y: C32<S>) -> C32<S> {
    C32::new(dot(x, y), fused(x.re, y.im, -(x.im * y.re)))
}

/// `(x / y).conj()`, as the current of a power x at a voltage y is.
#[inline(always)]
pub fn conj_over<S: Simd>(x: C32<S>, y: C32<S>) -> C32<S> {
    conj_times(x, y) * square(y).recip()
}

/// The real part of `x.conj() * y`.
#[inline(always)]
pub fn dot<S: Simd>(x: C32<S>, y: C32<S>) -> F32<S> {
    fused(x.re, y.re, x.im * y.im)
}

/// The same, for a y that all lanes share.
#[inline(always)]
pub fn along<S: Simd>(x: C32<S>, y: Complex32) -> F32<S> {
    fused(x.re, y.re, x.im * y.im)
}

#[inline(always)]
pub fn square<S: Simd>(x: C32<S>) -> F32<S> {
    dot(x, x)
}

#[inline(always)]
pub fn size<S: Simd>(x: C32<S>) -> F32<S> {
    square(x).sqrt()
}
