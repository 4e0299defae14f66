//! The prover's arithmetic on lanes, and its two layouts.
//!
//! A sweep visits one row at a time, so its lanes hold 16 cases. Everything else combines cases
//! row by row, so its lanes hold a *block* of 16 rows. A tile of 16 by 16 turns one into the other.

use num_complex::Complex32;

use crate::lanes::{C32, F32, F32s, Simd, prelude::*, transposed};

pub const LANES: usize = F32s::LANES;

/// A value for the low end of the band, and one for the high end.
pub type Ends<T> = [T; 2];

/// Exchanges rows and columns, in each of `N` tiles whose lines alternate.
#[inline(always)]
pub fn turn<S: Simd, const N: usize>(simd: S, tiles: &mut [[F32s; N]; LANES]) {
    for tile in 0..N {
        let mut lines = [F32::splat(simd, 0.0); LANES];
        for (line, tiles) in lines.iter_mut().zip(&*tiles) {
            *line = tiles[tile].load(simd);
        }
        for (line, tiles) in transposed(lines).iter().zip(&mut *tiles) {
            tiles[tile].store(*line);
        }
    }
}

/// `x * factor + addend`, rounded once. A processor that can't fuse the two emulates it, slowly,
/// and so gets the same bits.
#[inline(always)]
pub fn fused<S: Simd>(x: F32<S>, factor: impl SimdInto<F32<S>, S>, addend: F32<S>) -> F32<S> {
    x.mul_add_precise(factor, addend)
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

/// `x.conj() * y`.
#[inline(always)]
pub fn conj_times<S: Simd>(x: C32<S>, y: C32<S>) -> C32<S> {
    C32::new(dot(x, y), x.re.mul_sub_precise(y.im, x.im * y.re))
}

/// The real part of `x.conj() * y`.
#[inline(always)]
pub fn dot<S: Simd>(x: C32<S>, y: C32<S>) -> F32<S> {
    fused(x.re, y.re, x.im * y.im)
}

#[inline(always)]
pub fn size<S: Simd>(x: C32<S>) -> F32<S> {
    dot(x, x).sqrt()
}

/// One of the values in some blocks.
#[inline(always)]
pub fn at(blocks: &[F32s], position: usize) -> f32 {
    blocks[position / LANES].0[position % LANES]
}

/// Makes some working space at least this long, and allocates no more than that.
pub fn fit<T: Clone + Default>(space: &mut Vec<T>, length: usize) {
    if space.len() < length {
        // Freeing first keeps the old and the new from being held at once.
        *space = Vec::new();
        *space = vec![T::default(); length];
    }
}

/// Exactly this many default values.
pub fn refill<T: Default>(space: &mut Vec<T>, length: usize) {
    space.clear();
    resize(space, length);
}

/// Exactly this many values, of which any old ones are kept. It allocates no more than that.
pub fn resize<T: Default>(space: &mut Vec<T>, length: usize) {
    space.reserve_exact(length.saturating_sub(space.len()));
    space.resize_with(length, T::default);
}

/// At least this many values, of which any old ones are kept.
pub fn grow<T: Default>(space: &mut Vec<T>, length: usize) {
    resize(space, length.max(space.len()));
}
