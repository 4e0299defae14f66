//! One device's answer to the price at its bus.
//!
//! A device's P and Q are positions `u` in (−1, 1) of their ranges, held inside by the barrier
//! `μ log(1 − u²)`. They carry no multipliers. The curvature is the secant from `u` to the best
//! answer to the present price, so one step gets there if the price holds. An apparent-power limit
//! adds a second barrier, whose multiplier also comes from the best answer.

use grid::lanes::{C32, C32s, F32, Simd, prelude::*};

use crate::algebra::{Symmetric, by_parts, by_parts_add, choose, splat};

/// Positions stay this far from ±1, where `f32` could no longer tell the distance.
const EDGE: f32 = 1.0 - 2e-6;
/// A step leaves at least this share of the distance to each bound.
pub const ROOM_KEPT: f32 = 0.3;

/// The ranges of P and Q.
#[derive(Clone, Copy, Default)]
pub struct Range {
    pub middle: C32s,
    pub half: C32s,
}

impl Range {
    #[inline(always)]
    pub fn output<S: Simd>(&self, simd: S, position: C32<S>) -> C32<S> {
        by_parts_add(position, self.half.load(simd), self.middle.load(simd))
    }

    /// Half of each range, whichever way it slants.
    #[inline(always)]
    pub fn size<S: Simd>(&self, simd: S) -> C32<S> {
        let half = self.half.load(simd);
        C32::new(half.re, half.im.abs())
    }

    /// The position half way to giving and taking nothing.
    #[inline(always)]
    pub fn halfway_to_rest<S: Simd>(&self, position: C32<S>) -> C32<S> {
        let simd = position.re.simd;
        let (middle, half) = (self.middle.load(simd), self.half.load(simd));
        let mut parts = [
            (position.re, middle.re, half.re),
            (position.im, middle.im, half.im),
        ];
        for (position, middle, half) in &mut parts {
            let rest = (-*middle / half.max(f32::MIN_POSITIVE)).min(1.0).max(-1.0);
            *position = ((*position + rest) * 0.5).min(0.999).max(-0.999);
        }
        C32::new(parts[0].0, parts[1].0)
    }

    /// Draws a position into the disc of squared radius `bound`, and keeps it within its ranges.
    #[inline(always)]
    pub fn retract<S: Simd>(&self, position: C32<S>, bound: F32<S>) -> C32<S> {
        let simd = bound.simd;
        let (middle, half) = (self.middle.load(simd), self.half.load(simd));
        let output = self.output(simd, position);
        let outside = output.norm_sqr().simd_gt(bound);
        if !outside.any_true() {
            return position;
        }
        let shrink = (bound / output.norm_sqr()).sqrt();
        let edge = position.re.abs().max(0.99);
        let u = (output.re.mul_sub(shrink, middle.re) / half.re.max(f32::MIN_POSITIVE))
            .min(edge)
            .max(-edge);
        let p = u.mul_add(half.re, middle.re);
        let q = (bound - p * p)
            .max(0.0)
            .sqrt()
            .min(output.im.abs())
            .copysign(output.im);
        let v = ((q - middle.im) / half.im.max(f32::MIN_POSITIVE))
            .min(EDGE)
            .max(-EDGE);
        choose(outside, C32::new(u, v), position)
    }
}

/// Takes a share of a step, keeping part of the distance to each bound.
#[inline(always)]
pub fn advance<S: Simd>(position: F32<S>, step: F32<S>, share: F32<S>) -> F32<S> {
    let most = 1.0 - ROOM_KEPT;
    let step = step
        .min(position.mul_add(-most, most))
        .max(position.mul_add(-most, -most));
    step.mul_add(share, position).min(EDGE).max(-EDGE)
}

/// The residual and one over the curvature of one position. `borne` is the part of the price that
/// its own bounds bear at the best answer.
#[inline(always)]
fn bounded<S: Simd>(
    position: F32<S>,
    price: F32<S>,
    borne: F32<S>,
    damping: F32<S>,
    barrier: F32<S>,
) -> (F32<S>, F32<S>) {
    let room = (-position).mul_add(position, 1.0);
    let secant = borne.mul_add(position, barrier) + borne.mul_add(borne, barrier * barrier).sqrt();
    (
        price - (barrier + barrier) * position / room,
        room / damping.mul_add(room, secant),
    )
}

/// The same for both parts of a rectangle.
#[inline(always)]
pub fn boxed<S: Simd>(
    position: C32<S>,
    price: C32<S>,
    damping: C32<S>,
    barrier: F32<S>,
) -> (C32<S>, C32<S>) {
    let p = bounded(position.re, price.re, price.re, damping.re, barrier);
    let q = bounded(position.im, price.im, price.im, damping.im, barrier);
    (C32::new(p.0, q.0), C32::new(p.1, q.1))
}

/// The gradient and inverse Hessian, in positions, of a device that stays on its range's diagonal.
/// `spring` is the part of the price that doesn't come from the network.
#[inline(always)]
pub fn slanted<S: Simd>(
    range: &Range,
    position: F32<S>,
    (price, spring): (C32<S>, F32<S>),
    damping: F32<S>,
    barrier: F32<S>,
) -> (C32<S>, Symmetric<S>) {
    let half = range.half.load(barrier.simd);
    let length = half.norm().max(1e-18);
    let price = price.dot(half) / length + spring;
    let (residual, compliance) = bounded(position, price, price, damping, barrier);
    let (residual, each) = (residual * length * 0.5, compliance / length);
    (
        C32::new(residual, residual),
        Symmetric {
            pp: each,
            pq: each,
            qq: each,
        },
    )
}

/// The gradient and inverse Hessian, in positions, of a device with an apparent-power limit.
#[inline(always)]
pub fn rounded<S: Simd>(
    range: &Range,
    s_max: f32,
    position: C32<S>,
    price: C32<S>,
    damping: C32<S>,
    barrier: F32<S>,
) -> (C32<S>, Symmetric<S>) {
    let simd = barrier.simd;
    let (half, output) = (range.half.load(simd), range.output(simd, position));
    let bound = s_max * s_max;
    let tiny = bound * 1e-6;

    // The rim's multiplier at the best answer: on the open rim, or where it meets a bound.
    let corner =
        range.middle.load(simd) + C32::new(half.re.copysign(price.re), half.im.copysign(price.im));
    let beside_p = price.im * price.im / (-corner.re).mul_add(corner.re, bound).max(tiny);
    let beside_q = price.re * price.re / (-corner.im).mul_add(corner.im, bound).max(tiny);
    let open = price.norm_sqr() * bound.recip();
    let cut_p = (price.re * price.re).simd_gt(open * corner.re * corner.re);
    let cut_q = (price.im * price.im).simd_gt(open * corner.im * corner.im);
    let squared = cut_p.select(beside_p, cut_q.select(beside_q, open));
    let multiplier = corner
        .norm_sqr()
        .simd_gt(bound)
        .select(squared.sqrt(), splat(simd, 0.0));

    let rim_barrier = (half.re + half.im) * barrier * 0.25;
    let nearness = ((-output.norm_sqr() + bound).max(tiny) * 0.5).recip();
    let (pushed, borne) = (
        price - output * (rim_barrier * nearness),
        price - output * multiplier,
    );
    let (p_residual, p) = bounded(
        position.re,
        pushed.re,
        borne.re,
        multiplier.mul_add(half.re, damping.re),
        barrier,
    );
    let (q_residual, q) = bounded(
        position.im,
        pushed.im,
        borne.im,
        multiplier.mul_add(half.im, damping.im),
        barrier,
    );

    // The rim adds `rim * output * outputᵀ` to the Hessian, which is inverted as a 2×2 matrix.
    let pressing = (price.dot(output).max(0.0) / bound).min(multiplier);
    let rim = rim_barrier.mul_add(2.0 / bound, pressing) * nearness;
    let along = by_parts(output, C32::new(p, q));
    let (on_p, on_q) = (
        along.re * output.re * half.re * rim,
        along.im * output.im * half.im * rim,
    );
    let scale = (on_p + on_q + 1.0).recip();
    let small = s_max * 1e-12;
    let compliance = Symmetric {
        pp: on_q.mul_add(p, p) * scale / half.re.max(small),
        pq: -along.re * along.im * rim * scale,
        qq: on_p.mul_add(q, q) * scale / half.im.max(small),
    };
    (by_parts(C32::new(p_residual, q_residual), half), compliance)
}
