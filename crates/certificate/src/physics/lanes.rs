//! The prover's arithmetic on lanes, and its two layouts.
//!
//! A sweep visits one row at a time, so its lanes hold 16 cases. Everything else combines cases
//! row by row, so its lanes hold a *block* of 16 rows. A tile of 16 by 16 turns one into the other.

use grid::lanes::{F32, F32s, Simd, prelude::*, transposed};

pub use grid::cache::{prefetch, prefetch_one};

pub use crate::exact::*;

pub const LANES: usize = F32s::LANES;

/// The relative error of one `f32` operation.
pub const UNIT: f64 = 0.5 * f32::EPSILON as f64;
/// Covers the roundings in evaluating any one formula of the proof, relative to its terms.
pub const FORMULA_ROUNDING: f32 = 32.0 * UNIT as f32;
/// More than any square or root loses when it underflows.
pub const UNDERFLOW: f32 = 1e-15;

/// A value for the low end of the band, and one for the high end.
pub type Ends<T> = [T; 2];

/// Exchanges rows and columns, in each of `N` tiles whose lines alternate.
/// `put` takes each new line's place, its tile, and its values.
#[inline(always)]
pub fn turn_into<S: Simd, const N: usize>(
    simd: S,
    tiles: &[[F32s; N]],
    mut put: impl FnMut(usize, usize, F32<S>),
) {
    let tiles = &tiles[..LANES];
    for tile in 0..N {
        let mut lines = [F32::splat(simd, 0.0); LANES];
        for (line, tiles) in lines.iter_mut().zip(tiles) {
            *line = tiles[tile].load(simd);
        }
        for (place, line) in transposed(lines).iter().enumerate() {
            put(place, tile, *line);
        }
    }
}

/// The sum of each line, or its greatest value, in a lane of its own.
#[inline(always)]
pub fn totals<S: Simd, const IS_MOST: bool>(simd: S, tile: &[F32s; LANES]) -> F32<S> {
    let mut quarters = [F32::splat(simd, 0.0); 4];
    for (quarter, [a, b, c, d]) in quarters.iter_mut().zip(tile.as_chunks().0) {
        let first = halved::<S, IS_MOST>(a.load(simd), b.load(simd));
        *quarter = halved::<S, IS_MOST>(first, halved::<S, IS_MOST>(c.load(simd), d.load(simd)));
    }
    let [a, b, c, d] = quarters;
    halved::<S, IS_MOST>(halved::<S, IS_MOST>(a, b), halved::<S, IS_MOST>(c, d))
}

/// The same of each pair of neighbours, in one line and then in another.
#[inline(always)]
fn halved<S: Simd, const IS_MOST: bool>(one: F32<S>, other: F32<S>) -> F32<S> {
    let (even, odd) = one.deinterleave(other);
    if IS_MOST { even.max(odd) } else { even + odd }
}

/// One instruction, where `max` takes three. If either isn't a number, it gives the second.
#[inline(always)]
pub fn greater(one: f32, other: f32) -> f32 {
    if one > other { one } else { other }
}

/// Makes a range hold another.
#[inline(always)]
pub fn widen<S: Simd>(range: &mut [F32<S>; 2], [least, most]: [F32<S>; 2]) {
    *range = [range[0].min(least), range[1].max(most)];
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
