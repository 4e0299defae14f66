//! What the terms need of a bundle's states.

use grid::lanes::{F32, F32s, Simd, prelude::*, transposed};
use num_complex::Complex32;

use super::trunk::State;
use crate::physics::lanes::{LANES, UNIT, fit, fused, widen};
use crate::physics::model::{Bundle, Line};

/// The least and the most of a lateral's w at the low end, of its w at the high end, and of the
/// second over the first. Last is its *scatter*: at least the sum, over both ends and all rows, of
/// |z| times the square of how far u is from a constant plus its segment's mean.
pub type Spans = [F32s; 7];

/// A line for each of 16 segments, and once it is turned for each of 16 witnesses. The spare line
/// keeps a witness's blocks out of each other's sets in the cache.
type Tile = [[F32s; 4]; LANES + 1];

/// Call `begin`, fill in the `segments` and the `spans` of each lateral in each batch, and call `turn`.
#[derive(Clone, Debug, Default)]
pub struct Means {
    height: usize,
    /// For each batch and block: the segments' means, as the first four parts of a state.
    tiles: Vec<Tile>,
    /// For each batch and lateral. Once they are turned, for each witness with a lateral in each lane.
    pub spans: Vec<Spans>,
}

/// Takes one lateral's means in one batch.
pub struct Segments<'a> {
    tiles: &'a mut [Tile],
    bundle: &'a Bundle,
    member: usize,
}

impl Segments<'_> {
    /// Keeps each segment's mean of u less its loads' flow, from the last. Returns the scatter.
    #[inline(always)]
    pub fn take<S: Simd>(
        self,
        simd: S,
        (lines, loads): (&[Line], &[[Complex32; 2]]),
        states: &[State],
    ) -> F32<S> {
        let (zero, mut count) = (F32::splat(simd, 0.0), 0);
        let (mut means, [mut all, mut of_means]) = ([zero; 4], [zero; 2]);
        let rows = lines.iter().zip(loads).zip(&states[..lines.len()]);
        for ((line, [_, loads]), state) in rows.rev() {
            let mut shifted = [zero; 4];
            for (part, constant) in [loads.re, loads.im, loads.re, loads.im]
                .into_iter()
                .enumerate()
            {
                shifted[part] = state[part].load(simd) - constant;
                means[part] = fused(shifted[part], line.share, means[part]);
            }
            all = fused(squared(shifted), line.size, all);
            if line.is_top {
                of_means = fused(squared(means), line.length, of_means);
                let (block, lane) = self.bundle.place(self.member, count);
                for (kept, mean) in self.tiles[block][lane].iter_mut().zip(means) {
                    kept.store(mean);
                }
                (means, count) = ([zero; 4], count + 1);
            }
        }
        // Its spare lanes have no weight, but must be numbers.
        for spare in count..self.tiles.len() << self.bundle.folds {
            let (block, lane) = self.bundle.place(self.member, spare);
            self.tiles[block][lane] = [F32s::ZERO; 4];
        }
        // The difference of two sums loses what they round, and so do the means.
        let rounded = (16 * (lines.len() + 2)) as f32 * UNIT as f32;
        all * (1.0 + rounded) - of_means
    }
}

#[inline(always)]
fn squared<S: Simd>([a, b, c, d]: [F32<S>; 4]) -> F32<S> {
    fused(a, a, fused(b, b, fused(c, c, d * d)))
}

impl Means {
    pub fn begin(&mut self, bundle: &Bundle, batches: usize) {
        self.height = bundle.weights.len();
        fit(&mut self.tiles, batches * self.height);
        fit(&mut self.spans, batches * LANES);
    }

    #[inline(always)]
    pub fn segments<'a>(
        &'a mut self,
        bundle: &'a Bundle,
        member: usize,
        batch: usize,
    ) -> Segments<'a> {
        let tiles = &mut self.tiles[batch * self.height..][..self.height];
        Segments {
            tiles,
            bundle,
            member,
        }
    }

    /// Lanes that no lateral has are left with any values.
    #[inline(always)]
    pub fn turn<S: Simd>(&mut self, simd: S, batches: usize) {
        for tile in &mut self.tiles[..batches * self.height] {
            turn(simd, tile);
        }
        for tile in self.spans.chunks_exact_mut(LANES).take(batches) {
            turn(simd, tile);
        }
    }

    /// A witness's means in each block, with a segment in each lane.
    #[inline(always)]
    pub fn of(&self, witness: usize) -> impl Iterator<Item = &[F32s; 4]> {
        let tiles = &self.tiles[witness / LANES * self.height..][..self.height];
        tiles.iter().map(move |tile| &tile[witness % LANES])
    }
}

/// The range of w over both ends, and that of the swing.
#[inline(always)]
pub fn ranges<S: Simd>(simd: S, spans: &Spans) -> [[F32<S>; 2]; 2] {
    let mut squares = span(simd, spans, 0);
    widen(&mut squares, span(simd, spans, 1));
    [squares, span(simd, spans, 2)]
}

/// One of the three ranges.
#[inline(always)]
pub fn span<S: Simd>(simd: S, spans: &Spans, which: usize) -> [F32<S>; 2] {
    [spans[2 * which].load(simd), spans[2 * which + 1].load(simd)]
}

/// Exchanges rows and columns, in each of `N` tiles whose lines alternate.
#[inline(always)]
fn turn<S: Simd, const N: usize>(simd: S, tiles: &mut [[F32s; N]]) {
    let tiles = &mut tiles[..LANES];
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
