//! Ceilings on a hanging line's losses that follow the corners of its flow, with any slope.
//!
//! `|S|² / w` is convex, so an affine function that lies above it at the polygon's corners, at both
//! limits of w, lies above it everywhere between.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::lines::{Bus, Line};
use crate::exact::{dot, fused, square};

/// Every feasible state has `l <= 2 centre · S + voltage w_child + bound`, in each lane.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cap {
    pub centre: C32s,
    pub voltage: F32s,
    pub bound: F32s,
}

impl Cap {
    /// Its value at a given `S / w` and w.
    #[inline(always)]
    pub fn at<S: Simd>(&self, flow: C32<S>, square: F32<S>) -> F32<S> {
        let simd = square.simd;
        let slope = dot(self.centre.load(simd), flow) * 2.0 + self.voltage.load(simd);
        fused(slope, square, self.bound.load(simd))
    }
}

/// Points whose convex hull holds a line's S, but for rounding.
#[derive(Clone, Copy, Debug, Default)]
pub struct Corners {
    pub points: C32s,
    /// At least `|S|`, and the length of each point.
    pub power: f32,
}

impl Corners {
    /// The lowest cap with a given centre, and the corners that it touches at the least and the most w.
    #[inline(always)]
    pub fn cap<S: Simd>(&self, line: &Line, bus: &Bus, centre: C32<S>) -> (Cap, [C32<S>; 2]) {
        let (simd, [low, high]) = (centre.re.simd, bus.squares);
        let squares = square(self.points.load(simd));
        let losses: [F32s; 2] = [(squares / low).into(), (squares / high).into()];
        let slope = centre * -2.0;
        let mut most = [F32::splat(simd, f32::NEG_INFINITY); 2];
        let mut touched = [C32::zero(simd); 2];
        for corner in 0..F32s::LANES {
            let point = C32::splat(simd, self.points.lane(corner));
            let linear = dot(slope, point);
            for end in 0..2 {
                let excess = linear + losses[end].0[corner];
                let is_most = excess.simd_gt(most[end]);
                most[end] = is_most.select(excess, most[end]);
                touched[end].re = is_most.select(point.re, touched[end].re);
                touched[end].im = is_most.select(point.im, touched[end].im);
            }
        }
        let voltage = (most[1] - most[0]) / (high - low);
        let bound = (most[0] - voltage * low).max(most[1] - voltage * high);
        let size = (slope.re.abs() + slope.im.abs() + self.power / low) * self.power
            + voltage.abs() * high;
        let cap = Cap {
            centre: centre.into(),
            voltage: voltage.into(),
            bound: (bound + size * (4.0 * line.rounding)).into(),
        };
        (cap, touched)
    }
}
