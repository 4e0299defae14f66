//! Moves numbers into and out of SIMD lanes. The optimiser works on eight of everything at a time:
//! areas, an area's periods, and a period's buses, branches and generators.

use grid::Complex;
pub use grid::lanes::{C64, C64s, F64, F64s, Simd, dispatch, prelude::*};

pub const LANES: usize = F64s::LANES;

/// A place in some list for each lane.
pub type Places = [u32; LANES];

/// A number for each lane, however it is stored. A plain `f64` is the same in all of them.
pub trait PerLane: Copy {
    fn lane(&self, lane: usize) -> f64;

    #[inline(always)]
    fn widen<S: Simd>(&self, simd: S) -> F64<S> {
        by_lane(|lane| self.lane(lane)).load(simd)
    }
}

impl PerLane for f64 {
    #[inline(always)]
    fn lane(&self, _: usize) -> f64 {
        *self
    }
}

impl PerLane for F64s {
    #[inline(always)]
    fn lane(&self, lane: usize) -> f64 {
        self.0[lane]
    }
}

impl<T: Copy + Into<f64>> PerLane for [T; LANES] {
    #[inline(always)]
    fn lane(&self, lane: usize) -> f64 {
        self[lane].into()
    }
}

/// Lanes in single precision, for what is read far more often than it is computed.
pub type Singles = [f32; LANES];

#[inline(always)]
pub fn singles(lanes: impl Into<F64s>) -> Singles {
    let (lanes, mut singles) = (lanes.into(), [0.0; LANES]);
    for (single, lane) in singles.iter_mut().zip(lanes.0) {
        *single = lane as f32;
    }
    singles
}

#[inline(always)]
pub fn by_lane(mut value: impl FnMut(usize) -> f64) -> F64s {
    let mut lanes = F64s::ZERO;
    for (lane, place) in lanes.0.iter_mut().enumerate() {
        *place = value(lane);
    }
    lanes
}

/// Something of each item, and zero in the lanes that have none.
#[inline(always)]
pub fn of_each<T>(items: &[T], value: impl Fn(&T) -> f64) -> F64s {
    by_lane(|lane| items.get(lane).map_or(0.0, &value))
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

/// Swaps rows and lanes. Each perfect shuffle rotates the bits of an element's position by one.
#[inline(always)]
pub fn transposed<S: Simd>(mut rows: [F64<S>; LANES]) -> [F64<S>; LANES] {
    for _ in 0..LANES.ilog2() {
        let before = rows;
        for row in 0..LANES / 2 {
            (rows[2 * row], rows[2 * row + 1]) = before[row].interleave(before[row + LANES / 2]);
        }
    }
    rows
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

#[inline(always)]
pub fn widen_all<S: Simd, const N: usize>(simd: S, stored: &[impl PerLane; N]) -> [F64<S>; N] {
    let mut loaded = [zero(simd); N];
    for (loaded, lanes) in loaded.iter_mut().zip(stored) {
        *loaded = lanes.widen(simd);
    }
    loaded
}

/// Zero in each lane that is infinite or not a number.
#[inline(always)]
pub fn finite<S: Simd>(lanes: F64<S>) -> F64<S> {
    lanes
        .abs()
        .simd_lt(f64::INFINITY)
        .select(lanes, zero(lanes.simd))
}
