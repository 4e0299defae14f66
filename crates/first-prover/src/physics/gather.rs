//! Fills lanes from fixed places in a short list of values, by shuffles.

use super::tile::LANES;
use crate::lanes::{F32, F32s, Simd, fearless_simd::u8x64, prelude::*};

const BYTES: usize = size_of::<f32>();

/// A lane that nothing is picked for gets zero.
#[derive(Clone, Default)]
pub struct Gather {
    /// For each block of values that it reads: where each byte of the result is in it, if it is.
    shuffles: Vec<(usize, [u8; BYTES * LANES])>,
}

impl Gather {
    pub fn pick(&mut self, lane: usize, place: usize) {
        let block = place / LANES;
        let known = self.shuffles.iter().position(|(own, _)| *own == block);
        let shuffle = known.unwrap_or_else(|| {
            self.shuffles.push((block, [u8::MAX; BYTES * LANES]));
            self.shuffles.len() - 1
        });
        self.shuffles[shuffle].1.as_chunks_mut::<BYTES>().0[lane] =
            std::array::from_fn(|byte| (BYTES * (place % LANES) + byte) as u8);
    }

    #[inline(always)]
    pub fn from<S: Simd>(&self, simd: S, blocks: &[F32s]) -> F32<S> {
        let mut found = F32::splat(simd, 0.0).to_bits();
        for (block, bytes) in &self.shuffles {
            let bytes = u8x64::load_array_ref(simd, bytes);
            found |= blocks[*block]
                .load(simd)
                .to_bits()
                .swizzle_dyn_precise(bytes);
        }
        F32::from_bits(found)
    }
}
