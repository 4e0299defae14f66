//! Moves numbers into and out of SIMD lanes. The optimiser works on eight of everything at a time:
//! an area's periods, and a period's buses, branches and generators.

use grid::Complex;
pub use grid::lanes::{C64, C64s, F64, F64s, Simd, dispatch, prelude::*};

pub const LANES: usize = F64s::LANES;

/// A place in some list for each lane.
pub type Places = [u32; LANES];

#[inline(always)]
pub fn by_lane(mut value: impl FnMut(usize) -> f64) -> F64s {
    let mut lanes = F64s::ZERO;
    for (lane, place) in lanes.0.iter_mut().enumerate() {
        *place = value(lane);
    }
    lanes
}

#[inline(always)]
pub fn pairs_by_lane(mut value: impl FnMut(usize) -> Complex) -> C64s {
    let mut pairs = C64s::ZERO;
    for lane in 0..LANES {
        pairs.set_lane(lane, value(lane));
    }
    pairs
}

#[inline(always)]
pub fn gather<S: Simd>(simd: S, places: &Places, value: impl Fn(usize) -> f64) -> F64<S> {
    by_lane(|lane| value(places[lane] as usize)).load(simd)
}

#[inline(always)]
pub fn gather_pairs<S: Simd>(simd: S, places: &Places, values: &[Complex]) -> C64<S> {
    pairs_by_lane(|lane| values[places[lane] as usize]).load(simd)
}

/// Adds each lane to its place.
#[inline(always)]
pub fn scatter<S: Simd>(lanes: F64<S>, places: &Places, sums: &mut [f64]) {
    for (&place, value) in places.iter().zip(lanes.to_array()) {
        sums[place as usize] += value;
    }
}

#[inline(always)]
pub fn zero<S: Simd>(simd: S) -> F64<S> {
    F64::splat(simd, 0.0)
}

/// Treats both as vectors of P and Q.
#[inline(always)]
pub fn along(a: Complex, b: Complex) -> f64 {
    a.re * b.re + a.im * b.im
}

/// The greater in each lane, or infinity where `lanes` is not a number.
#[inline(always)]
pub fn worst<S: Simd>(most: F64<S>, lanes: F64<S>) -> F64<S> {
    let infinite = F64::splat(most.simd, f64::INFINITY);
    lanes.is_nan().select(infinite, most.max(lanes))
}
