//! Puts the segments of several laterals side by side, so that their terms share lanes.

use std::ops::Range;

use grid::lanes::F32s;

use super::chains::Lateral;
use crate::physics::lanes::LANES;

/// A bundle has at most this many blocks of segments, so that its states stay in the second cache.
const MOST_BLOCKS: usize = 12;

/// Up to 16 laterals. In every block of 16 segments, each has the same few lanes.
#[derive(Clone, Debug)]
pub struct Bundle {
    /// Their places among the model's.
    pub laterals: Range<usize>,
    /// Each has two to the power of this many lanes.
    pub folds: u32,
    /// For each block, its segments' three weights.
    pub weights: Vec<[F32s; 3]>,
    /// With a lateral in each lane, its depth.
    pub depths: F32s,
}

impl Bundle {
    /// Takes as many laterals as fit, from `first` on. None may have more segments than that one.
    pub fn new(laterals: &[Lateral], first: usize) -> Self {
        let segments = laterals[first].segments.len();
        let lanes = segments.div_ceil(MOST_BLOCKS).next_power_of_two();
        let mut bundle = Self {
            laterals: first..laterals.len().min(first + LANES / lanes),
            folds: lanes.ilog2(),
            weights: vec![[F32s::ZERO; 3]; segments.div_ceil(lanes)],
            depths: F32s::ZERO,
        };
        for (member, lateral) in laterals[bundle.laterals.clone()].iter().enumerate() {
            bundle.depths.0[member] = lateral.depth;
            for (segment, own) in lateral.segments.iter().enumerate() {
                let (block, lane) = bundle.place(member, segment);
                for (weights, &own) in bundle.weights[block].iter_mut().zip(own) {
                    weights.0[lane] = own;
                }
            }
        }
        bundle
    }

    /// Whether all of its laterals are.
    pub fn is_idle(&self) -> bool {
        self.weights.is_empty()
    }

    /// The block and the lane of a member's segment.
    #[inline(always)]
    pub fn place(&self, member: usize, segment: usize) -> (usize, usize) {
        let block = segment >> self.folds;
        (
            block,
            (member << self.folds) + segment - (block << self.folds),
        )
    }
}
