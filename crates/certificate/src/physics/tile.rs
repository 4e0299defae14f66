//! Moves numbers between the two layouts that the prover uses.
//!
//! A sweep visits one bus at a time, so its lanes hold 16 cases. Everything else combines cases
//! bus by bus, so its lanes hold a *block* of 16 buses. A tile of 16 by 16 turns one into the other.

use std::ops::Range;

use grid::lanes::{C32s, F32s, Simd, prelude::*};

pub const LANES: usize = F32s::LANES;
/// An edge works through this many blocks at a time, so that it reads memory in long runs.
pub const STRIP: usize = 8;

/// Exchanges rows and columns.
#[inline(always)]
pub fn turn<S: Simd>(simd: S, rows: &[F32s], columns: &mut [F32s]) {
    let (rows, columns) = (&rows[..LANES], &mut columns[..LANES]);
    let mut tile = [F32s::ZERO.load(simd); LANES];
    for lane in 0..LANES {
        tile[lane] = rows[lane].load(simd);
    }
    let tile = transposed(tile);
    for lane in 0..LANES {
        columns[lane].store(tile[lane]);
    }
}

/// [`turn`] for complex numbers.
#[inline(always)]
pub fn turn_complex<S: Simd>(simd: S, rows: &[C32s], columns: &mut [C32s]) {
    let (rows, columns) = (&rows[..LANES], &mut columns[..LANES]);
    let mut tile = [F32s::ZERO.load(simd); LANES];
    for lane in 0..LANES {
        tile[lane] = rows[lane].re.load(simd);
    }
    tile = transposed(tile);
    for lane in 0..LANES {
        columns[lane].re.store(tile[lane]);
        tile[lane] = rows[lane].im.load(simd);
    }
    tile = transposed(tile);
    for lane in 0..LANES {
        columns[lane].im.store(tile[lane]);
    }
}

/// Each perfect shuffle rotates the 8 bits of an element's position by one.
#[inline(always)]
fn transposed<S: Simd, V: SimdBase<S> + Copy>(tile: [V; LANES]) -> [V; LANES] {
    shuffled(shuffled(shuffled(shuffled(tile))))
}

#[inline(always)]
fn shuffled<S: Simd, V: SimdBase<S> + Copy>(tile: [V; LANES]) -> [V; LANES] {
    let mut next = tile;
    for row in 0..LANES / 2 {
        (next[2 * row], next[2 * row + 1]) = tile[row].interleave(tile[row + LANES / 2]);
    }
    next
}

/// Packs values into blocks, and fills the last one with `padding`.
pub fn blocks(values: &[f32], padding: f32) -> Vec<F32s> {
    let block = |chunk: &[f32]| {
        let mut block = F32s::splat(padding);
        block.0[..chunk.len()].copy_from_slice(chunk);
        block
    };
    values.chunks(LANES).map(block).collect()
}

/// Slots, one block's at a time.
#[inline(always)]
pub fn in_blocks<T>(slots: &mut [T]) -> impl Iterator<Item = &mut [T; LANES]> {
    slots.as_chunks_mut().0.iter_mut()
}

/// Splits some blocks into strips.
#[inline(always)]
pub fn strips(blocks: usize) -> impl Iterator<Item = Range<usize>> {
    (0..blocks)
        .step_by(STRIP)
        .map(move |first| first..blocks.min(first + STRIP))
}

/// Changes the length of some working space, and allocates no more than that.
pub fn resize<T: Clone + Default>(space: &mut Vec<T>, length: usize) {
    space.reserve_exact(length.saturating_sub(space.len()));
    space.resize(length, T::default());
}

/// [`resize`], with zeros throughout.
pub fn refill<T: Clone + Default>(space: &mut Vec<T>, length: usize) {
    space.clear();
    resize(space, length);
}

/// The values in some blocks, in order.
pub fn values(blocks: &[F32s]) -> impl Iterator<Item = f32> {
    blocks.iter().flat_map(|block| block.0)
}
