//! A current limit, as a bound that is linear in the deviations.
//!
//! Scaled, it is |F|² <= w. If F deviates by at most S and w falls by at most f, then it holds where
//!
//! ```text
//! |F_blend|² / w_blend  +  2 S / sqrt(w_blend)  +  f / w_blend  <=  1
//! ```
//!
//! The first term is the blend of the witnesses' own, less the variance of their F/w. Where the
//! witnesses are far from the limit, or reach it only at a high voltage, a row's own gains on S and f
//! are smaller, and stand in.

use grid::lanes::{C32, F32, F32s, Simd, prelude::*};
use num_complex::Complex32;

use crate::physics::lanes::{Ends, FORMULA_ROUNDING, LANES, add_product, dot, fused, size};
use crate::physics::states::{State, ratios};
use crate::physics::tube::{TREE_RISE, Watched};

/// What deviations add to a watched rating's excess.
#[derive(Clone, Copy, Debug)]
pub struct Meter {
    per_flow: f32,
    per_swing: f32,
    per_fall: f32,
    /// A disc that holds what forecast error adds to the scaled F, and the most that this adds to
    /// any witness's excess.
    doubt: (Complex32, f32),
    most_doubt: f32,
}

impl Meter {
    /// `states` has each batch's, and `doubt` holds what forecast error adds to its F.
    #[inline(always)]
    pub fn new<S: Simd>(
        simd: S,
        watched: &Watched,
        states: &[State],
        doubt: (Complex32, f32),
        round_up: f32,
    ) -> Self {
        let (rating, bounds) = (&watched.rating, watched.bounds);
        let doubt = (doubt.0 * rating.scale.value, doubt.1 * rating.scale.size);
        let [mut ratio, mut most_doubt] = [F32::splat(simd, 0.0); 2];
        for state in states {
            for (own, square) in scaled(simd, watched, state) {
                ratio = ratio.max(dot(own, own));
                most_doubt = most_doubt.max(doubted(simd, (own, square), doubt));
            }
        }
        let bounds = bounds.with_flow(ratio.reduce_max().sqrt(), 0.0);
        let (idle, least) = (rating.idle.l1_norm(), bounds.squares[0]);
        let (stray, doubted) = (
            rating.scale.size * watched.stray + idle * TREE_RISE.max(least),
            doubt.0.l1_norm() + doubt.1,
        );
        let own = [
            bounds.most_ratio(doubted) + bounds.most_ratio(stray),
            bounds.most_ratio(doubted).powi(2),
        ];
        let plain = [2.0 / least.sqrt(), 1.0 / least];
        let [per_current, per_fall] =
            if own[0] < plain[0] { own } else { plain }.map(|it| it * round_up);
        Self {
            per_flow: per_current * rating.scale.size,
            per_swing: per_current * idle,
            per_fall,
            doubt,
            most_doubt: most_doubt.reduce_max(),
        }
    }

    /// Its F deviates by at most `flow`, and its w within a span.
    #[inline(always)]
    pub fn added<S: Simd>(&self, flow: F32<S>, [fall, rise]: [F32<S>; 2]) -> F32<S> {
        let fall = fall.max(0.0);
        fused(
            flow,
            self.per_flow,
            fused(fall.max(rise), self.per_swing, fall * self.per_fall),
        )
    }

    /// How far a batch is beyond the rating at each end of the band, under forecast error.
    #[inline(always)]
    pub fn excesses<S: Simd>(&self, simd: S, watched: &Watched, state: &State) -> Ends<F32<S>> {
        let ([least, most], mut found) = (watched.bounds.squares, [F32::splat(simd, 0.0); 2]);
        for (found, (ratio, square)) in found.iter_mut().zip(scaled(simd, watched, state)) {
            // Rounding moves each witness's own value, and the variance, by a share of it.
            let own = dot(ratio, ratio) * square * (1.0 + FORMULA_ROUNDING * most / least);
            // A blend's is a mean in which each witness weighs its share times its w.
            let spared =
                (doubted(simd, (ratio, square), self.doubt) - self.most_doubt) * (square / most);
            *found = own - watched.rating.bound + (spared + self.most_doubt);
        }
        found
    }
}

/// The scaled F over w, and w, at each end of the band.
#[inline(always)]
fn scaled<S: Simd>(simd: S, watched: &Watched, state: &State) -> Ends<(C32<S>, F32<S>)> {
    let ([low, high], idle) = (ratios(simd, state), C32::splat(simd, watched.rating.idle));
    [
        (
            add_product(low, watched.rating.scale.value, idle),
            state[4].load(simd),
        ),
        (
            add_product(high, watched.rating.scale.value, idle),
            state[5].load(simd),
        ),
    ]
}

/// The most that an error in a disc adds to |F|²/w. It is the same error for all witnesses, so it
/// keeps its direction.
#[inline(always)]
fn doubted<S: Simd>(
    simd: S,
    (ratio, square): (C32<S>, F32<S>),
    (centre, radius): (Complex32, f32),
) -> F32<S> {
    if radius == 0.0 {
        return F32::splat(simd, 0.0);
    }
    let flow = ratio * square;
    let moved = size(flow + C32::splat(simd, centre)) + radius;
    (moved * moved * (1.0 + FORMULA_ROUNDING) - dot(flow, flow)) / square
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
