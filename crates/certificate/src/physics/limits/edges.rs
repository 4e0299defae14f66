//! Finds the edges of a group whose entries fail before any pull.

use grid::lanes::{F32, F32s, Simd, prelude::*};

use crate::physics::lanes::LANES;
use crate::physics::skeleton::{Edge, MOST_VERTICES, Rank};

/// The edges in one group's lanes.
#[derive(Clone, Default)]
pub struct Group {
    ends: [[u8; LANES]; 2],
    /// Four times the square of each edge's share.
    shares: F32s,
    /// A bit for each lane that has an edge.
    lanes: u32,
    /// Whether each of its edges has an end at the centre or a pole.
    is_far: bool,
}

impl Group {
    pub fn new(edges: &[Edge]) -> Self {
        let mut group = Self {
            lanes: (1 << edges.len().min(LANES)) - 1,
            is_far: edges.iter().all(|edge| edge.ranks[1] >= Rank::Centre),
            ..Self::default()
        };
        for (lane, edge) in edges.iter().enumerate() {
            group.ends[0][lane] = edge.ends[0] as u8;
            group.ends[1][lane] = edge.ends[1] as u8;
            group.shares.0[lane] = (3.999 * edge.share * edge.share) as f32;
        }
        group
    }

    /// Whether every edge surely passes at a limit. `highest` has the most of g_j + g_k: over all
    /// pairs, and over those with the centre or a pole.
    #[inline(always)]
    pub fn is_clear<S: Simd>(&self, added: F32<S>, highest: [f32; 2]) -> bool {
        added.simd_le(-highest[usize::from(self.is_far)]).all_true()
    }

    /// The lanes that fail, given each vertex's g, and twice each lane's entry.
    #[inline(always)]
    pub fn failing<S: Simd>(
        &self,
        simd: S,
        added: F32<S>,
        excesses: &[f32; MOST_VERTICES],
    ) -> (impl Iterator<Item = usize> + use<S>, F32s) {
        let mut ends = [F32s::ZERO; 2];
        for (end, vertices) in ends.iter_mut().zip(&self.ends) {
            for (own, &vertex) in end.0.iter_mut().zip(vertices) {
                *own = excesses[usize::from(vertex)];
            }
        }
        let (first, second) = (ends[0].load(simd), ends[1].load(simd));
        let twice = first + second + added;
        let room = first * second * self.shares.load(simd);
        let fits = first.simd_lt(0.0) & (twice * twice).simd_lt(room);
        let mut failing = !((twice.simd_le(0.0) | fits).to_bitmask() as u32) & self.lanes;
        let lanes = std::iter::from_fn(move || {
            let lane = (failing != 0).then(|| failing.trailing_zeros() as usize);
            failing &= failing.wrapping_sub(1);
            lane
        });
        (lanes, twice.into())
    }
}
