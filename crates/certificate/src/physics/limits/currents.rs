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
//!
//! Forecast error moves F by a blend of one point in each witness's own disc. So it counts as a move of
//! each witness's F, which changes both the first term and the variance. The weather's error below the rating
//! moves F and w together, so it is taken out of those discs, and judged at each end of its range.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use num_complex::Complex32;

use crate::physics::lanes::{Ends, FORMULA_ROUNDING, LANES, add_product, dot, fused, size};
use crate::physics::states::{State, Witnesses, ratios};
use crate::physics::tube::{TREE_RISE, Watched};

/// What deviations add to a watched rating's excess.
#[derive(Clone, Copy, Debug)]
pub struct Meter {
    per_flow: f32,
    per_swing: f32,
    per_fall: f32,
    /// With all the surplus below it, and with all the shortfall. If both are 0, only the first counts.
    outcomes: [Outcome; 2],
    count: usize,
}

/// What forecast error may do to a rating, at an exposure of 0 and of 1.
#[derive(Clone, Copy, Debug)]
pub struct Outcome {
    /// Discs that hold what it adds to the scaled F.
    doubts: [Disc; 2],
    /// How much less it lowers the rating's w than its node's.
    pub spared: [f32; 2],
}

type Disc = (Complex32, f32);

impl Meter {
    /// `states` has each batch's, and `doubts` hold what forecast error adds to its F.
    #[inline(always)]
    pub fn new<S: Simd>(
        simd: S,
        watched: &Watched,
        states: &[State],
        doubts: [Disc; 2],
        (round_up, is_by_hull): (f32, bool),
    ) -> Self {
        let (rating, bounds) = (&watched.rating, watched.bounds);
        let doubts = doubts.map(|it| (it.0 * rating.scale.value, it.1 * rating.scale.size));
        let mut ratio = F32::splat(simd, 0.0);
        for state in states {
            for (own, _) in scaled(simd, watched, state) {
                ratio = ratio.max(dot(own, own));
            }
        }
        let [firm, whole] = doubts.map(|(centre, radius)| centre.l1_norm() + radius);
        let bounds = bounds.with_flow(ratio.reduce_max().sqrt(), 0.0);
        let (idle, least) = (rating.idle.l1_norm(), bounds.squares[0]);
        let (stray, doubted) = (
            rating.scale.size * watched.stray + idle * TREE_RISE.max(least),
            firm.max(whole),
        );
        let own = [
            bounds.most_ratio(doubted) + bounds.most_ratio(stray),
            bounds.most_ratio(doubted).powi(2),
        ];
        let plain = [2.0 / least.sqrt(), 1.0 / least];
        let gains = match is_by_hull {
            true => [2.0, bounds.inverse.sqrt()],
            false if own[0] < plain[0] => own,
            false => plain,
        };
        let [per_current, per_fall] = gains.map(|it| it * round_up);
        let (relief, share) = (watched.relief, 0.999 / round_up);
        let outcome = |lacked: f32| {
            let doubt = |kind: usize| {
                let ((centre, radius), own) = (doubts[kind], share * relief.spans[kind]);
                (
                    centre + rating.scale.value * (own * (0.5 - lacked)),
                    radius * (1.0 + FORMULA_ROUNDING) - rating.scale.size * (0.5 * own),
                )
            };
            let per_shortfall = 2.0 * share * share * relief.resistance * (1.0 - lacked);
            let spared = |kind: usize| relief.spared[kind] + per_shortfall * relief.spans[kind];
            Outcome {
                doubts: [doubt(0), doubt(1)],
                spared: [spared(0), spared(1)],
            }
        };
        Self {
            per_flow: per_current * rating.scale.size,
            per_swing: per_current * idle,
            per_fall,
            outcomes: [outcome(0.0), outcome(1.0)],
            count: 1 + usize::from(relief.spans[1] > 0.0),
        }
    }

    /// The limit is convex, so it holds under any error if it does in each of these.
    #[inline(always)]
    pub fn outcomes(&self) -> &[Outcome] {
        &self.outcomes[..self.count]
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
}

impl Outcome {
    /// How far a batch is beyond the rating at each end of the band, under forecast error.
    #[inline(always)]
    pub fn excesses<S: Simd>(
        &self,
        watched: &Watched,
        state: &State,
        exposures: F32<S>,
    ) -> Ends<F32<S>> {
        let (simd, (centre, radius)) = (exposures.simd, self.doubt(exposures));
        let ([least, most], mut found) = (watched.bounds.squares, [F32::splat(simd, 0.0); 2]);
        for (found, (ratio, square)) in found.iter_mut().zip(scaled(simd, watched, state)) {
            let mut own = dot(ratio, ratio) * square;
            if self.doubts[1].1 != 0.0 {
                let moved = size(ratio * square + centre) + radius;
                own = moved * moved * (1.0 + FORMULA_ROUNDING) / square;
            }
            // Rounding moves each witness's own value, and the variance, by a share of it.
            *found = own * (1.0 + FORMULA_ROUNDING * most / least) - watched.rating.bound;
        }
        found
    }

    /// The same [by the hull](super::hull). It leaves in `flows` each A, with the centre of its error.
    #[inline(always)]
    pub fn excesses_by_hull<S: Simd>(
        &self,
        (watched, state): (&Watched, &State),
        exposures: F32<S>,
        flows: &mut Ends<C32s>,
    ) -> Ends<F32<S>> {
        let (simd, (centre, radius)) = (exposures.simd, self.doubt(exposures));
        let (mut found, idle) = ([radius; 2], watched.rating.idle.l1_norm());
        for (end, (ratio, square)) in scaled(simd, watched, state).into_iter().enumerate() {
            let flow = ratio * square + centre;
            let (most, allowed) = (size(flow) + radius, (square * watched.rating.bound).sqrt());
            let rounded = fused(square, idle, most + allowed + size(centre)) * FORMULA_ROUNDING;
            (flows[end], found[end]) = (flow.into(), (most - allowed + rounded) * 2.0);
        }
        found
    }

    /// The centre and the radius of what it adds to each witness.
    #[inline(always)]
    fn doubt<S: Simd>(&self, exposures: F32<S>) -> (C32<S>, F32<S>) {
        let [firm, whole] = self.doubts;
        let centre = C32::new(
            exposed(exposures, [firm.0.re, whole.0.re]),
            exposed(exposures, [firm.0.im, whole.0.im]),
        );
        (centre, exposed(exposures, [firm.1, whole.1]))
    }

    /// The least by which an edge's variance lowers its excess. `states` has each batch's.
    pub fn variance(
        &self,
        watched: &Watched,
        (states, witnesses): (&[State], &Witnesses),
        ends: [usize; 2],
    ) -> f32 {
        let at = |state: &State, lane: usize| state.each_ref().map(|part: &F32s| part.0[lane]);
        let [one, other] = ends.map(|witness| at(&states[witness / LANES], witness % LANES));
        let change = |end: usize| {
            let [re, im] = [2 * end, 2 * end + 1].map(|part| one[part] - other[part]);
            Complex32::new(re, im)
        };
        let least = one[4].min(one[5]).min(other[4].min(other[5]));
        let ([firm, whole], scale) = (self.doubts, watched.rating.scale.value);
        if whole.1 == 0.0 {
            let apart = change(0).norm_sqr().min(change(1).norm_sqr());
            return 0.999 * scale.norm_sqr() * least * apart;
        }
        let [a, b] = ends.map(|witness| {
            let share = witnesses.batches[witness / LANES].exposures.0[witness % LANES];
            let rest = 1.0 - share;
            (
                firm.0 * rest + whole.0 * share,
                firm.1 * rest + whole.1 * share,
            )
        });
        let apart = |end: usize| {
            let (v, w) = (one[4 + end], other[4 + end]);
            let centres = change(end) * scale + (a.0 / v - b.0 / w);
            let most = |(centre, radius): Disc| centre.l1_norm() + radius;
            let rounded = FORMULA_ROUNDING * (most(a) / v + most(b) / w);
            (centres.norm_sqr().sqrt() - (a.1 / v - b.1 / w).abs() - rounded).max(0.0)
        };
        0.999 * least * apart(0).min(apart(1)).powi(2)
    }
}

/// What lies each exposure's share of the way from one value to another.
#[inline(always)]
pub fn exposed<S: Simd>(exposures: F32<S>, [firm, whole]: [f32; 2]) -> F32<S> {
    fused(exposures, whole, (-exposures + 1.0) * firm)
}

/// Each witness's share of a rating, at the worse end of the band.
#[inline(always)]
pub fn loading<S: Simd>(simd: S, watched: &Watched, state: &State) -> F32<S> {
    let [(low, at_low), (high, at_high)] = scaled(simd, watched, state);
    (dot(low, low) * at_low)
        .max(dot(high, high) * at_high)
        .sqrt()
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
