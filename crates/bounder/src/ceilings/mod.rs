//! Encloses the flow in every line, over all feasible dispatches of one period.
//!
//! Losses are convex in the flows, so a bound towards import needs a [`Ceiling`] on them. The
//! enclosures give each line one, and also a first, loose outer polygon.
//!
//! In the trunk, a hanging line's flow is what lies below it, less the losses, which a polygon of `normals`
//! follows closely. The `mesh` and the laterals get discs. For the careful pass, `corridors` and `envelope`
//! prove lower ceilings on hanging lines, and `totals` and `offsets` on the core.

pub mod corridors;
pub mod envelope;
pub mod mesh;
mod normals;
pub mod offsets;
pub mod totals;

use certificate::exact::size;
use certificate::physics::disc::Disc;
use grid::cache::ahead;
use grid::lanes::{C32, C32s, F32s, Simd, prelude::*};
use grid::{Complex, Period, narrow, widen};
use num_complex::Complex32;
use summary::polygon::dot;

use super::network::reach::Range;
use super::network::{Bus, Line, Lines, ROUNDING, up};
use super::polygon::Side;
use envelope::Envelope;
use normals::{Normals, SIDES, normals, radius, within_rating};

/// Only a line with this share of the losses is worth its corridors.
const HEAVY: f32 = 0.001;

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
    /// For each bus of the core, a disc that holds what it and its hanging lines inject.
    pub core_powers: Vec<Disc>,
    /// For each lateral, its fixed power.
    pub lateral_powers: Vec<Complex32>,
    /// For each bus of the trunk, a polygon that holds what it and its hanging lines inject.
    injected: Vec<F32s>,
    /// The same without the trunk's lines.
    own: Vec<F32s>,
}

impl Lines {
    #[inline(always)]
    pub fn flows<S: Simd>(&self, simd: S, period: &Period, ranges: &[Range]) -> Flows {
        let normals = Normals::new(simd);
        let mut injected = self.injections(normals, period, ranges);
        let mut ceilings = vec![Ceiling::default(); self.lines.len()];
        let mut discs = vec![Default::default(); self.laterals.cells];
        let mut lateral_powers = Vec::with_capacity(self.laterals.list.len());
        for lateral in &self.laterals.list {
            let own = (&period.fixed[..], ranges);
            let arriving = lateral.enclose(&self.laterals.twigs, own, &mut discs, &mut ceilings);
            let mut polygon = normals.along(arriving.fixed) + arriving.spare;
            for range in &ranges[lateral.ranges.clone()] {
                polygon += range.reach(normals.0);
            }
            injected[self.in_trunk(lateral.root)].accumulate(polygon);
            lateral_powers.push(arriving.fixed);
        }
        let own = injected.clone();
        for index in (self.core_lines..self.trunk_lines).rev() {
            let (line, bus) = (&self.lines[index], &self.buses[self.lines[index].child]);
            let (flow, power) = within_rating(line, injected[self.in_trunk(line.child)].load(simd));
            let current = line.rating.min(up((power / bus.voltages[0]).into()));
            ceilings[index] = Ceiling::within(line, bus, normals.disc(flow), [power, current]);
            injected[self.in_trunk(line.parent)]
                .accumulate(flow + normals.loss(line, current, power));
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
            core_powers: powers,
            lateral_powers,
            own,
            injected,
        }
    }

    /// Fits an envelope to each hanging line of the trunk, from the leaves inwards. Each passes on a
    /// polygon from its own corners, which is smaller than that in `flows`.
    #[inline(always)]
    pub fn fit_envelopes<S: Simd>(&self, simd: S, flows: &Flows, envelopes: &mut [Envelope]) {
        let (normals, corridors) = (Normals::new(simd), self.corridors(simd, flows));
        let losses =
            |index: usize| self.lines[index].length * flows.ceilings[index].current.powi(2);
        let heavy = HEAVY * (0..self.trunk_lines).map(losses).sum::<f32>();
        let mut injected = flows.own.clone();
        for hanging in (0..envelopes.len()).rev() {
            envelopes[hanging.saturating_sub(1)].prefetch();
            let (index, envelope) = (self.core_lines + hanging, &mut envelopes[hanging]);
            let (line, current) = (&self.lines[index], flows.ceilings[index].current);
            let (flow, power) = within_rating(line, injected[self.in_trunk(line.child)].load(simd));
            let points = normals.corners(flow);
            let corridors = Some(&corridors[hanging]).filter(|_| losses(index) > heavy);
            envelope.fit(
                simd,
                (points.into(), power.max(radius(size(points)))),
                &self.buses[line.child],
                corridors,
            );
            let arriving = envelope.arriving(line, normals.0, points);
            injected[self.in_trunk(line.parent)]
                .accumulate(arriving.min(flow + normals.loss(line, current, power)));
        }
    }

    /// The corners of all else that a hanging line's parent gets. The number is at least the terms that those come from.
    #[inline(always)]
    pub fn beside<S: Simd>(&self, simd: S, flows: &Flows, index: usize) -> (C32s, f32) {
        let (line, normals) = (&self.lines[index], Normals::new(simd));
        let (flow, power) =
            within_rating(line, flows.injected[self.in_trunk(line.child)].load(simd));
        let own = flow + normals.loss(line, flows.ceilings[index].current, power);
        let all = flows.injected[self.in_trunk(line.parent)].load(simd);
        (
            normals.corners(all - own).into(),
            (all.abs() + own.abs()).reduce_max(),
        )
    }

    /// The core's buses keep their numbers.
    #[inline(always)]
    pub fn in_trunk(&self, bus: usize) -> usize {
        self.laterals.places[bus].index
    }

    /// How far the exchange with nothing connected goes along a normal.
    fn idle_reach(&self, normal: Complex) -> f64 {
        let [low, high] =
            (self.buses[0].squares).map(|square| f64::from(square) * dot(normal, self.idle));
        low.max(high)
    }

    /// What the loads and devices at each bus of the trunk can inject.
    #[inline(always)]
    fn injections<S: Simd>(
        &self,
        normals: Normals<S>,
        period: &Period,
        ranges: &[Range],
    ) -> Vec<F32s> {
        let mut injected = vec![F32s::ZERO; self.trunk().tree.len() + 1];
        for index in self.trunk().buses() {
            let (bus, fixed) = (ahead(&self.buses[index]), narrow(period.fixed[index]));
            let padding = bus.leak + bus.rounding * (bus.leak + fixed.l1_norm());
            injected[self.in_trunk(index)].store(normals.along(fixed) + padding);
        }
        for range in &ranges[..self.trunk().ranges] {
            let padding = self.buses[range.bus].rounding * range.size;
            injected[self.in_trunk(range.bus)].accumulate(range.reach(normals.0) + padding);
        }
        injected
    }
}

impl Flows {
    /// The corners of what a bus of the core and its hanging lines inject.
    #[inline(always)]
    pub fn core_corners<S: Simd>(&self, simd: S, bus: usize) -> C32<S> {
        Normals::new(simd).corners(self.injected[bus].load(simd))
    }
}

impl Ceiling {
    /// Within a disc, `|S|²` is at most linear in S. `power` is the size of that disc's terms.
    #[inline(always)]
    pub fn within(
        line: &Line,
        bus: &Bus,
        (centre, radius): (Complex32, f32),
        [power, current]: [f32; 2],
    ) -> Self {
        let (scale, padding) = (bus.per_least[1], 4.0 * line.rounding * power * power);
        Self {
            centre: centre * scale,
            bound: (radius * radius - centre.norm_sqr() + padding) * scale,
            current,
        }
    }
}

#[inline(always)]
fn add(total: &mut [f64; SIDES], polygon: F32s) {
    for (total, reach) in total.iter_mut().zip(polygon.0) {
        *total += f64::from(reach);
    }
}
