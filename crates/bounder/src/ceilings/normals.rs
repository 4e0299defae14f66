//! Polygons with sixteen fixed normals, which fill the lanes.

use std::array::from_fn;
use std::sync::LazyLock;

use certificate::exact::{along, times};
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use grid::{Complex, narrow};
use num_complex::Complex32;

use crate::network::{Line, up};

pub const SIDES: usize = F32s::LANES;
/// The cosine and sine of one side's turn.
const TURN: Complex = Complex::new(0.923_879_532_511_286_7, 0.382_683_432_365_089_8);
/// No corner of such a polygon is further from a point than this many times its furthest side.
const CORNER: f32 = 1.02;

/// The sides' outward normals. A polygon is how far it reaches along each.
#[derive(Clone, Copy)]
pub struct Normals<S: Simd>(pub C32<S>);

pub fn normals() -> [Complex; SIDES] {
    from_fn(|side| TURN.powu(side as u32))
}

impl<S: Simd> Normals<S> {
    #[inline(always)]
    pub fn new(simd: S) -> Self {
        static NORMALS: LazyLock<C32s> = LazyLock::new(|| {
            let normals = normals().map(narrow);
            let (re, im) = (F32s(normals.map(|n| n.re)), F32s(normals.map(|n| n.im)));
            C32s { re, im }
        });
        Self(NORMALS.load(simd))
    }

    #[inline(always)]
    pub fn along(self, point: Complex32) -> F32<S> {
        along(self.0, point)
    }

    /// The centre and radius of a disc that holds a polygon, but for rounding.
    #[inline(always)]
    pub fn disc(self, polygon: F32<S>) -> (Complex32, f32) {
        let middle = |side: usize| 0.5 * (polygon[side] - polygon[side + SIDES / 2]);
        let centre = Complex32::new(middle(0), middle(SIDES / 4));
        (centre, radius(polygon - self.along(centre)))
    }

    /// The points where a polygon's neighbouring sides meet. A path through them holds its boundary.
    #[inline(always)]
    pub fn corners(self, polygon: F32<S>) -> C32<S> {
        let (of_own, of_next) = (Complex::I * TURN / -TURN.im, Complex::I / TURN.im);
        let next = polygon.slide::<1>(polygon);
        times(self.0, narrow(of_own)) * polygon + times(self.0, narrow(of_next)) * next
    }

    /// How much further than S the power that reaches a line's parent can go.
    #[inline(always)]
    pub fn loss(self, line: &Line, current: f32, power: f32) -> F32<S> {
        let square = current * current;
        let padding = (line.skew + line.rounding) * (power + line.length * square);
        self.along(line.impedance * -square).max(0.0) + padding
    }
}

/// How far from zero a polygon can be.
#[inline(always)]
pub fn radius<S: Simd>(polygon: F32<S>) -> f32 {
    (polygon.reduce_max() * CORNER).max(f32::MIN_POSITIVE.sqrt())
}

/// The part of a polygon that a line can carry, and the most `|S|` in it.
#[inline(always)]
pub fn within_rating<S: Simd>(line: &Line, flow: F32<S>) -> (F32<S>, f32) {
    let power = radius(flow).min(up((line.rating * line.voltages[0]).into()));
    (flow.min(power), power)
}
