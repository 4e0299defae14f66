//! Encloses the flow in every line, over all feasible dispatches of one period.
//!
//! Losses are convex in the flows, so a bound towards import needs a [`Ceiling`] on them. The
//! enclosures give each line one, and also a first, loose outer polygon.
//!
//! A hanging line's flow is what lies below it, less the losses, which a polygon follows closely.
//! Its sixteen sides fill the lanes. In the core, discs of current go through the linear network.

use std::array::from_fn;

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use grid::{Complex, Period};
use num_complex::Complex32;

use super::lines::{Line, Lines, ROUNDING, up};
use super::polygon::Side;
use super::reach::Range;
use crate::physics::disc::{Disc, abs};
use crate::physics::{narrow, widen};
use crate::polygon::dot;

const SIDES: usize = F32s::LANES;
/// The cosine and sine of one side's turn.
const TURN: Complex = Complex::new(0.923_879_532_511_286_7, 0.382_683_432_365_089_8);
/// No corner of such a polygon is further from a point than this many times its furthest side.
const CORNER: f32 = 1.02;
const CORE_ROUNDS: usize = 3;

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

impl<S: Simd> Normals<S> {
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
    #[inline(always)]
    pub fn flows<S: Simd>(&self, simd: S, period: &Period, ranges: &[Range]) -> Flows {
        let sides: [Complex; SIDES] = from_fn(|side| TURN.powu(side as u32));
        let normals = C32s {
            re: F32s(sides.map(|normal| normal.re as f32)),
            im: F32s(sides.map(|normal| normal.im as f32)),
        };
        let normals = Normals(normals.load(simd));
        let mut injected = self.injections(simd, normals, period, ranges);
        let mut ceilings = vec![Ceiling::default(); self.lines.len()];
        for (line, ceiling) in self
            .lines
            .iter()
            .zip(&mut ceilings)
            .skip(self.core_lines)
            .rev()
        {
            let (bus, flow) = (&self.buses[line.child], injected[line.child].load(simd));
            let power = radius(flow).min(line.rating * bus.voltages[1] * CORNER);
            let (flow, current) = (flow.min(power), line.rating.min(power / bus.voltages[0]));
            injected[line.parent].accumulate(flow + normals.loss(line, current, power));

            let ((centre, radius), scale) = (normals.disc(flow), bus.squares[0].recip());
            let padding = 4.0 * line.rounding * power * power;
            *ceiling = Ceiling {
                centre: centre * scale,
                bound: (radius * radius - centre.norm_sqr() + padding) * scale,
                current,
            };
        }

        // The exchange is minus the core's injections and losses, which are summed in `f64`.
        let mut total = [0.0; SIDES];
        let mut powers = Vec::new();
        for flow in &injected[..self.core_buses] {
            add(&mut total, *flow);
            let (centre, radius) = normals.disc(flow.load(simd));
            powers.push(Disc {
                centre: widen(centre),
                radius: f64::from(radius) + ROUNDING * f64::from(radius + centre.l1_norm()),
            });
        }
        let (voltages, currents) = self.core_state(&powers);
        for ((line, ceiling), current) in self.lines.iter().zip(&mut ceilings).zip(currents) {
            *ceiling = core_ceiling(voltages[line.child], current, line.rating);
            let power = ceiling.current * self.buses[line.child].voltages[1];
            add(
                &mut total,
                normals.loss(line, ceiling.current, power).into(),
            );
        }
        let side = |side: usize| {
            let idle = |square: f32| f64::from(square) * dot(sides[side], self.idle);
            let [low, high] = self.buses[0].squares.map(idle);
            (
                sides[side],
                total[(side + SIDES / 2) % SIDES] + low.max(high),
            )
        };
        Flows {
            ceilings,
            exchange: (0..SIDES).map(side).collect(),
        }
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

    /// Discs for the core's voltages, and for the currents in its lines.
    fn core_state(&self, powers: &[Disc]) -> (Vec<Disc>, Vec<Disc>) {
        let limits = |bus: usize| self.buses[bus].voltages.map(f64::from);
        let [low, high] = limits(0);
        let interface = Disc {
            centre: low.midpoint(high).into(),
            radius: 0.5 * (high - low),
        };
        let around_zero = |(bus, power): (usize, &Disc)| Disc {
            centre: Complex::ZERO,
            radius: power.most() / limits(bus)[0],
        };
        let mut injected: Vec<Disc> = powers.iter().enumerate().map(around_zero).collect();
        let mut response = self.core_response(&injected);
        for _ in 0..CORE_ROUNDS {
            for (bus, (current, power)) in injected.iter_mut().zip(powers).enumerate() {
                let voltage = response[bus] + interface;
                let size = abs(voltage.centre);
                let least = limits(bus)[0].max(size - voltage.radius);
                let radius = (power.radius + abs(power.centre) * voltage.radius / size) / least;
                if radius < current.radius {
                    let centre = (power.centre / voltage.centre).conj();
                    *current = Disc { centre, radius };
                }
            }
            response = self.core_response(&injected);
        }
        let voltages = response[..powers.len()]
            .iter()
            .map(|&drop| drop + interface);
        let currents = &response[self.core.first_terminal..][..self.core_lines];
        (voltages.collect(), currents.to_vec())
    }

    fn core_response(&self, injected: &[Disc]) -> Vec<Disc> {
        let rounding = 2.0 * self.core.rounding + ROUNDING;
        let radii = injected
            .iter()
            .map(|disc| (disc.radius + rounding * disc.most()) as f32);
        let centres = self
            .core
            .solve_one(injected.iter().map(|disc| narrow(disc.centre)));
        let disc = |(centre, radius)| Disc {
            centre: widen(centre),
            radius: f64::from(radius),
        };
        centres
            .into_iter()
            .zip(self.core.bound_one(radii))
            .map(disc)
            .collect()
    }
}

#[inline(always)]
fn add(total: &mut [f64; SIDES], polygon: F32s) {
    for (total, reach) in total.iter_mut().zip(polygon.0) {
        *total += f64::from(reach);
    }
}

/// The current's disc, with its linear term restated in power. That is exact at the voltage's
/// centre, and `turning` allows for the rest of the voltage's disc.
fn core_ceiling(voltage: Disc, current: Disc, rating: f32) -> Ceiling {
    let most = current.most().min(rating.into());
    let scale = abs(current.centre) * most / abs(voltage.centre);
    let turning = scale * (voltage.radius + ROUNDING * voltage.most());
    Ceiling {
        centre: narrow((current.centre / voltage.centre).conj()),
        bound: up(current.radius.powi(2) - current.centre.norm_sqr() + 2.0 * turning),
        current: up(most),
    }
}
