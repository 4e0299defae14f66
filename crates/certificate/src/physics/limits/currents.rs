//! A current limit, as a bound that is linear in the deviations.
//!
//! Scaled, it is |F|² <= w. If F deviates by at most S and w falls by at most f, then it holds where
//!
//! ```text
//! |F_blend|² / w_blend  +  2 S / sqrt(w_blend)  +  f / w_blend  <=  1
//! ```
//!
//! The first term is the blend of the witnesses' own, less the variance of their F/w.

use grid::lanes::{C32, F32, F32s, Simd, prelude::*};
use num_complex::Complex32;

use crate::physics::lanes::{Ends, FORMULA_ROUNDING, LANES, add_product, dot, fused, size};
use crate::physics::states::{State, ratios};
use crate::physics::tube::Watched;

/// What deviations add to a watched rating's excess.
#[derive(Clone, Copy, Debug)]
pub struct Meter {
    per_flow: f32,
    per_swing: f32,
    per_fall: f32,
}

impl Meter {
    pub fn new(
        Watched {
            rating, squares, ..
        }: &Watched,
        round_up: f32,
    ) -> Self {
        let per_current = 2.0 * round_up / squares[0].sqrt();
        Self {
            per_flow: per_current * rating.scale.size,
            per_swing: per_current * rating.idle.l1_norm(),
            per_fall: round_up / squares[0],
        }
    }

    /// Its F deviates by at most `flow`, and its w within a span.
    #[inline(always)]
    pub fn added<S: Simd>(self, flow: F32<S>, [fall, rise]: [F32<S>; 2]) -> F32<S> {
        let fall = fall.max(0.0);
        fused(
            flow,
            self.per_flow,
            fused(fall.max(rise), self.per_swing, fall * self.per_fall),
        )
    }
}

/// How far a batch is beyond a rating at each end of the band, once F has any error in a disc.
/// That error is the same for all witnesses, so it keeps its direction.
#[inline(always)]
pub fn excesses<S: Simd>(
    simd: S,
    watched: &Watched,
    state: &State,
    (centre, radius): (Complex32, f32),
) -> Ends<F32<S>> {
    let (rating, [least, most], ratios) = (&watched.rating, watched.squares, ratios(simd, state));
    let (centre, radius) = (centre * rating.scale.value, radius * rating.scale.size);
    let mut found = [F32::splat(simd, 0.0); 2];
    for end in 0..2 {
        let (ratio, square) = (
            add_product(
                ratios[end],
                rating.scale.value,
                C32::splat(simd, rating.idle),
            ),
            state[4 + end].load(simd),
        );
        // Rounding moves each witness's own value, and the variance, by a share of it.
        found[end] = fused(
            dot(ratio, ratio) * square,
            1.0 + FORMULA_ROUNDING * most / least,
            F32::splat(simd, -rating.bound),
        );
        if radius > 0.0 {
            let flow = ratio * square;
            let moved = size(flow + C32::splat(simd, centre)) + radius;
            found[end] +=
                (moved * moved * (1.0 + FORMULA_ROUNDING) - dot(flow, flow)).max(0.0) / least;
        }
    }
    found
}

/// The least by which an edge's variance lowers a rating's excess. `states` has each batch's.
pub fn variance(watched: &Watched, states: &[State], ends: [usize; 2]) -> f32 {
    let at = |state: &State, lane: usize| state.each_ref().map(|part: &F32s| part.0[lane]);
    let [one, other] = ends.map(|witness| at(&states[witness / LANES], witness % LANES));
    let apart =
        |part: usize| (one[part] - other[part]).powi(2) + (one[part + 1] - other[part + 1]).powi(2);
    let least = one[4].min(one[5]).min(other[4].min(other[5]));
    0.999 * watched.rating.scale.value.norm_sqr() * least * apart(0).min(apart(2))
}
