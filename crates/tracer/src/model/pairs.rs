//! A list of pairs of numbers, laid out so that sixteen lists can be read as lanes.

use std::sync::Arc;

use grid::lanes::{C32, F32, Simd, prelude::*, transposed};
use num_complex::Complex32;

use crate::LANES;
use crate::algebra::splat;

/// The last tile is filled up with zeros.
#[derive(Clone, Default)]
pub struct Pairs(Arc<[[f32; 2]]>);

impl Pairs {
    pub const IN_TILE: usize = LANES / 2;

    pub fn new(pairs: impl ExactSizeIterator<Item = Complex32>) -> Self {
        let room = pairs.len().next_multiple_of(Self::IN_TILE);
        let mut all = Vec::with_capacity(room);
        all.extend(pairs.map(|pair| [pair.re, pair.im]));
        all.resize(room, [0.0; 2]);
        Self(all.into())
    }

    #[inline(always)]
    pub fn all(&self) -> &[[f32; 2]] {
        &self.0
    }

    /// The pairs of one tile, with one list in each lane.
    #[inline(always)]
    pub fn tile<S: Simd>(simd: S, lists: [&Self; LANES], tile: usize) -> [C32<S>; Self::IN_TILE] {
        let mut rows = [splat(simd, 0.0); LANES];
        for (row, list) in rows.iter_mut().zip(lists) {
            *row = F32::load_array_ref(simd, &list.0.as_flattened().as_chunks().0[tile]);
        }
        let (rows, mut pairs) = (transposed(rows), [C32::zero(simd); Self::IN_TILE]);
        for (pair, &[re, im]) in pairs.iter_mut().zip(rows.as_chunks().0) {
            *pair = C32::new(re, im);
        }
        pairs
    }
}
