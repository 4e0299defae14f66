//! A list of pairs of numbers, laid out so that sixteen lists can be read as lanes.

use grid::lanes::{C32, F32s, Simd, transposed};
use num_complex::Complex32;

use crate::LANES;

/// The last tile is filled up with zeros.
#[derive(Default)]
pub struct Pairs {
    tiles: Vec<F32s>,
    len: usize,
}

impl Pairs {
    pub const IN_TILE: usize = LANES / 2;

    pub fn new(pairs: impl ExactSizeIterator<Item = Complex32>) -> Self {
        let len = pairs.len();
        let mut tiles = vec![F32s::ZERO; len.div_ceil(Self::IN_TILE)];
        let places = tiles.iter_mut().flat_map(|tile| tile.0.as_chunks_mut().0);
        for (place, pair) in places.zip(pairs) {
            *place = [pair.re, pair.im];
        }
        Self { tiles, len }
    }

    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = Complex32> {
        (0..self.len).map(|index| self.get(index))
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> Complex32 {
        let (tile, place) = (&self.tiles[index / Self::IN_TILE].0, index % Self::IN_TILE);
        Complex32::new(tile[2 * place], tile[2 * place + 1])
    }

    /// The pairs from `first`, which starts a tile, with one list in each lane.
    #[inline(always)]
    pub fn tile<S: Simd>(simd: S, lists: [&Self; LANES], first: usize) -> [C32<S>; Self::IN_TILE] {
        let mut rows = [F32s::ZERO.load(simd); LANES];
        for (row, list) in rows.iter_mut().zip(lists) {
            *row = list.tiles[first / Self::IN_TILE].load(simd);
        }
        let (rows, mut pairs) = (transposed(rows), [C32::zero(simd); Self::IN_TILE]);
        for (pair, &[re, im]) in pairs.iter_mut().zip(rows.as_chunks().0) {
            *pair = C32::new(re, im);
        }
        pairs
    }
}
