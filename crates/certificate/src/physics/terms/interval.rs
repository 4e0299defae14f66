//! Intervals in 32 bits, so that one turn of a tile moves both ends.

use grid::lanes::{F32, F32s, Simd, prelude::*};

use crate::physics::lanes::{FORMULA_ROUNDING, fused};
use crate::physics::model::Model;

/// The centre takes 18 of a lane's bits, and the radius 14.
const CENTRE_BITS: u32 = !0 << 14;
/// The most that the centre loses, as a share, and a factor that makes up for what the radius does.
const CENTRE_LOSES: f32 = 1.0 / 512.0;
const RADIUS_GAINS: f32 = 1.0 + 1.0 / 63.0;

/// Packs intervals, with room for their own rounding and for that of the sweeps that they enter.
#[derive(Clone, Copy)]
pub struct Packer {
    per_most: f32,
    per_centre: f32,
}

impl Packer {
    /// Each end of an interval may also be off by the share `doubt` of itself.
    pub fn new(model: &Model, doubt: f32) -> Self {
        let per_most = model.round_up() * RADIUS_GAINS;
        let margin = CENTRE_LOSES + FORMULA_ROUNDING + 2.0 * (model.rounding + doubt);
        let per_centre = (margin - 1.0) * per_most;
        Self {
            per_most,
            per_centre,
        }
    }

    /// Neither end may be negative.
    #[inline(always)]
    pub fn pack<S: Simd>(self, least: F32<S>, most: F32<S>) -> F32<S> {
        let centre = (least + most) * 0.5;
        let radius = fused(most, self.per_most, centre * self.per_centre);
        F32::from_bits(centre.to_bits() & CENTRE_BITS | radius.to_bits() >> 17)
    }
}

/// The centre and the radius.
#[inline(always)]
pub fn unpack<S: Simd>(simd: S, interval: &F32s) -> (F32<S>, F32<S>) {
    let bits = interval.load(simd).to_bits();
    (
        F32::from_bits(bits & CENTRE_BITS),
        F32::from_bits((bits & !CENTRE_BITS) << 17),
    )
}
