//! Encloses the flow in every line, over all feasible dispatches of one period.
//!
//! Losses are convex in the flows, so a bound towards import needs a [`Ceiling`] on them. The
//! enclosures give each line one, and also a first, loose outer polygon.
//!
//! A hanging line's flow is what lies below it, less the losses, which a polygon follows closely.
//! Its sixteen sides fill the lanes.

use std::array::from_fn;

use grid::{Complex, Period, narrow, widen};
use num_complex::Complex32;

use super::lines::{Line, Lines, ROUNDING, up};
use super::polygon::Side;
use super::reach::Range;
use crate::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use crate::physics::disc::Disc;
use crate::polygon::dot;

const SIDES: usize = F32s::LANES;
/// The cosine and sine of one side's turn.
const TURN: Complex = Complex::new(0.923_879_532_511_286_7, 0.382_683_432_365_089_8);
/// No corner of such a polygon is further from a point than this many times its furthest side.
const CORNER: f32 = 1.02;

/// Every feasible state has `l <= 2 centre · S + bound`, and `|I| <= current`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ceiling {
    pub centre: Complex32,
    pub bound: f32,
    pub current: f32,
}

pub struct Flows {
    /// One for each line.
    pub ceilings: Vec<Ceiling>,
    /// A polygon that holds the exchange.
    pub exchange: Vec<Side>,
}

/// The sides' outward normals. A polygon is how far it reaches along each.
#[derive(Clone, Copy)]
struct Normals<S: Simd>(C32<S>);

fn normals() -> [Complex; SIDES] {
    from_fn(|side| TURN.powu(side as u32))
}

impl<S: Simd> Normals<S> {
    #[inline(always)]
    fn new(simd: S) -> Self {
        let normals = normals().map(narrow);
        let (re, im) = (F32s(normals.map(|n| n.re)), F32s(normals.map(|n| n.im)));
        Self(C32s { re, im }.load(simd))
    }

    #[inline(always)]
    fn along(self, point: Complex32) -> F32<S> {
        self.0.re.mul_add(point.re, self.0.im * point.im)
    }

    /// The centre and radius of a disc that holds a polygon, but for rounding.
    #[inline(always)]
    fn disc(self, polygon: F32<S>) -> (Complex32, f32) {
        let middle = |side: usize| 0.5 * (polygon[side] - polygon[side + SIDES / 2]);
        let centre = Complex32::new(middle(0), middle(SIDES / 4));
        (centre, radius(polygon - self.along(centre)))
    }

    /// How much further than S the power that reaches a line's parent can go.
    #[inline(always)]
    fn loss(self, line: &Line, current: f32, power: f32) -> F32<S> {
        let square = current * current;
        let padding = (line.skew + line.rounding) * (power + line.length * square);
        self.along(line.impedance * -square).max(0.0) + padding
    }
}

/// How far from zero a polygon can be.
#[inline(always)]
fn radius<S: Simd>(polygon: F32<S>) -> f32 {
    (polygon.reduce_max() * CORNER).max(f32::MIN_POSITIVE.sqrt())
}

impl Lines {
    /// The polygon alone needs no ceilings on the hanging lines, so only `is_hinted` gets them.
    #[inline(always)]
    pub fn flows<S: Simd>(
        &self,
        simd: S,
        period: &Period,
        ranges: &[Range],
        is_hinted: bool,
    ) -> Flows {
        let normals = Normals::new(simd);
        let mut injected = self.injections(simd, normals, period, ranges);
        let mut ceilings = vec![Ceiling::default(); self.lines.len()];
        for index in (self.core_lines..self.lines.len()).rev() {
            let line = &self.lines[index];
            let (flow, power) = self.within_rating(line, injected[line.child].load(simd));
            let current =
                (line.rating).min(up((power / self.buses[line.child].voltages[0]).into()));
            if is_hinted {
                ceilings[index] = self.ceiling(normals, line, flow, [power, current]);
            }
            injected[line.parent].accumulate(flow + normals.loss(line, current, power));
        }

        // The exchange is minus the core's injections and losses, which are summed in `f64`.
        let (mut total, mut powers) = ([0.0; SIDES], Vec::new());
        for flow in &injected[..self.core_buses] {
            add(&mut total, *flow);
            let (centre, radius) = normals.disc(flow.load(simd));
            powers.push(Disc {
                centre: widen(centre),
                radius: f64::from(radius) + ROUNDING * f64::from(radius + centre.l1_norm()),
            });
        }
        ceilings[..self.core_lines].copy_from_slice(&self.core_ceilings(&powers));
        for (line, ceiling) in self.lines[..self.core_lines].iter().zip(&ceilings) {
            let power = ceiling.current * self.buses[line.child].voltages[1];
            add(
                &mut total,
                normals.loss(line, ceiling.current, power).into(),
            );
        }
        total.rotate_left(SIDES / 2);
        let side = |(normal, reach)| (normal, reach + self.idle_reach(normal));
        Flows {
            ceilings,
            exchange: self::normals().into_iter().zip(total).map(side).collect(),
        }
    }

    /// The part of a polygon that a line can carry, and the most `|S|` in it.
    #[inline(always)]
    fn within_rating<S: Simd>(&self, line: &Line, flow: F32<S>) -> (F32<S>, f32) {
        let rated = line.rating * self.buses[line.child].voltages[1];
        let power = radius(flow).min(up(rated.into()));
        (flow.min(power), power)
    }

    /// Within a disc, `|S|²` is at most linear in S.
    #[inline(always)]
    fn ceiling<S: Simd>(
        &self,
        normals: Normals<S>,
        line: &Line,
        flow: F32<S>,
        [power, current]: [f32; 2],
    ) -> Ceiling {
        let bus = &self.buses[line.child];
        let ((centre, radius), scale) = (normals.disc(flow), bus.squares[0].recip());
        let padding = 4.0 * line.rounding * power * power;
        Ceiling {
            centre: centre * scale,
            bound: (radius * radius - centre.norm_sqr() + padding) * scale,
            current,
        }
    }

    /// How far the exchange with nothing connected goes along a normal.
    fn idle_reach(&self, normal: Complex) -> f64 {
        let [low, high] =
            (self.buses[0].squares).map(|square| f64::from(square) * dot(normal, self.idle));
        low.max(high)
    }

    /// What each bus's loads and devices can inject.
    #[inline(always)]
    fn injections<S: Simd>(
        &self,
        simd: S,
        normals: Normals<S>,
        period: &Period,
        ranges: &[Range],
    ) -> Vec<F32s> {
        let mut injected: Vec<F32s> = Vec::with_capacity(self.buses.len());
        for (bus, &fixed) in self.buses.iter().zip(&period.fixed) {
            let fixed = narrow(fixed);
            let padding = bus.leak + bus.rounding * (bus.leak + fixed.l1_norm());
            injected.push((normals.along(fixed) + padding).into());
        }
        for range in ranges {
            let padding = self.buses[range.bus].rounding * range.size;
            injected[range.bus].accumulate(range.reach(simd, normals.0) + padding);
        }
        injected
    }
}

#[inline(always)]
fn add(total: &mut [f64; SIDES], polygon: F32s) {
    for (total, reach) in total.iter_mut().zip(polygon.0) {
        *total += f64::from(reach);
    }
}
