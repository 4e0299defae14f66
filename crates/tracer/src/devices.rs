//! The flexible devices: their ranges in each lane, and their answer to the price at their bus.
//!
//! A device's P and Q are positions `u` in (−1, 1) of their ranges, held inside by the barrier
//! `μ log(1 − u²)`. They carry no multipliers. The curvature is the secant from `u` to the best
//! answer to the present price, so one step gets there if the price holds. An apparent-power limit
//! adds a second barrier, whose multiplier also comes from the best answer.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use crate::algebra::{Symmetric, Symmetrics, splat};
use crate::model::Model;
use crate::tree::Cell;
use crate::tune::T;
use crate::{LANES, Task};

/// Positions stay this far from ±1, where `f32` could no longer tell the distance.
const EDGE: f32 = 1.0 - 2e-6;

#[derive(Clone, Copy, Default)]
struct Slot {
    middle: C32s,
    /// Half of each range.
    half: C32s,
    /// The step in position is `drift + compliance * (half * dλ)`, part by part.
    drift: C32s,
    compliance: Symmetrics,
}

/// Which limits a device has in any lane.
#[derive(Clone, Copy, PartialEq)]
enum Shape {
    /// Only P can move.
    Segment,
    Rectangle,
    /// The apparent-power limit cuts a corner.
    Rounded,
}

/// A cost of `linear · x + weight / 2 * (u − anchor)²` for each unit of half range.
#[derive(Default)]
pub struct Costs {
    /// For each device, the cost's slope at `u = 0`. Empty if there is no cost.
    pub slopes: Vec<C32s>,
    /// The weight on every position, and what stores have on P beyond that.
    pub weight: F32s,
    pub store_weight: F32s,
}

#[derive(Default)]
pub struct Devices {
    slots: Vec<Slot>,
    shapes: Vec<Shape>,
    pub costs: Costs,
    /// The barrier's μ.
    pub barrier: F32s,
    /// The sum of all half ranges.
    pub reach: F32s,
}

/// Multiplies P by P and Q by Q.
#[inline(always)]
fn by_parts<S: Simd>(left: C32<S>, right: C32<S>) -> C32<S> {
    C32::new(left.re * right.re, left.im * right.im)
}

impl Slot {
    #[inline(always)]
    fn output<S: Simd>(&self, simd: S, position: C32<S>) -> C32<S> {
        by_parts(position, self.half.load(simd)) + self.middle.load(simd)
    }

    /// Draws a position into the disc of squared radius `bound`, and keeps it within its ranges.
    #[inline(always)]
    fn retract<S: Simd>(&self, position: C32<S>, bound: F32<S>) -> C32<S> {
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
        C32::new(
            outside.select(u, position.re),
            outside.select(v, position.im),
        )
    }
}

impl Devices {
    /// Sets each lane's ranges and costs.
    #[inline(always)]
    pub fn load<S: Simd>(&mut self, simd: S, model: &Model, tasks: &[Task; LANES]) {
        self.slots.resize(model.devices.len(), Slot::default());
        self.shapes.clear();
        let periods = tasks.map(|task| &model.periods[task.period].p_range);
        let mut reach = splat(simd, 0.0);
        for (index, (device, slot)) in model.devices.iter().zip(&mut self.slots).enumerate() {
            let (mut least, mut most) = (F32s::ZERO, F32s::ZERO);
            for lane in 0..LANES {
                let [low, high] = periods[lane][index];
                let asked = device
                    .store
                    .and_then(|store| tasks[lane].store_power.get(store));
                [least.0[lane], most.0[lane]] = asked.map_or([low, high], |asked| {
                    asked.map(|p| (p as f32).max(low).min(high))
                });
            }
            let (least, most) = (least.load(simd), most.load(simd));
            let (nearest, furthest) = (least.max(-most).max(0.0), most.max(-least));
            let bound = device.s_max * device.s_max;
            let room = (-nearest).mul_add(nearest, bound).max(0.0).sqrt();
            let q_most = room.min(device.q_range[1]).max(device.q_range[0]);
            let q_least = (-room).max(device.q_range[0]).min(q_most);
            let half = C32::new((most - least).max(0.0), q_most - q_least) * 0.5;
            slot.half.store(half);
            slot.middle.store(C32::new(least, q_least) + half);
            reach += half.re + half.im;
            let corner = C32::new(furthest, q_most.max(-q_least));
            self.shapes
                .push(if corner.norm_sqr().simd_gt(bound * 1.000_001).any_true() {
                    Shape::Rounded
                } else if half.im.simd_gt(0.0).any_true() {
                    Shape::Rectangle
                } else {
                    Shape::Segment
                });
        }
        self.reach.store(reach);
    }

    /// Sets the costs that the tasks put on stores.
    pub fn cost_stores(&mut self, model: &Model, tasks: &[Task; LANES]) {
        let costs = &mut self.costs;
        costs.slopes.clear();
        costs.weight = F32s::ZERO;
        costs.store_weight =
            F32s(tasks.map(|task| task.store_pull.map_or(0.0, |pull| pull.weight as f32)));
        for (lane, task) in tasks.iter().enumerate() {
            if task.store_prices.is_empty() && task.store_pull.is_none() {
                continue;
            }
            costs.slopes.resize(self.slots.len(), C32s::ZERO);
            for ((device, slot), slope) in
                model.devices.iter().zip(&self.slots).zip(&mut costs.slopes)
            {
                let Some(store) = device.store else { continue };
                let pull = task.store_pull.map_or(0.0, |pull| {
                    let offset = slot.middle.re.0[lane] - pull.outputs[store] as f32;
                    pull.weight as f32
                        * (offset / slot.half.re.0[lane].max(f32::MIN_POSITIVE)).clamp(-1.0, 1.0)
                });
                slope.re.0[lane] = pull
                    + task
                        .store_prices
                        .get(store)
                        .map_or(0.0, |&price| price as f32);
            }
        }
    }

    /// Adds a cost that draws every device towards `anchors`.
    #[inline(always)]
    pub fn draw_towards<S: Simd>(&mut self, weight: F32<S>, anchors: &[C32s]) {
        self.costs.slopes.resize(self.slots.len(), C32s::ZERO);
        self.costs.weight.store(weight);
        for (slope, anchor) in self.costs.slopes.iter_mut().zip(anchors) {
            slope.accumulate(anchor.load(weight.simd) * -weight);
        }
    }

    /// Brings positions that were found for other ranges within the apparent-power limits.
    #[inline(always)]
    pub fn admit<S: Simd>(&self, simd: S, model: &Model, positions: &mut [C32s]) {
        for (index, position) in positions.iter_mut().enumerate() {
            if self.shapes[index] == Shape::Rounded {
                let bound = splat(simd, model.devices[index].s_max.powi(2) * (1.0 - 2e-4));
                position.store(self.slots[index].retract(position.load(simd), bound));
            }
        }
    }

    /// One lane's outputs.
    pub fn outputs(&self, positions: &[C32s], lane: usize) -> Vec<[f32; 2]> {
        let output = |(slot, position): (&Slot, &C32s)| {
            let (middle, half, position) = (
                slot.middle.lane(lane),
                slot.half.lane(lane),
                position.lane(lane),
            );
            [
                middle.re + half.re * position.re,
                middle.im + half.im * position.im,
            ]
        };
        self.slots.iter().zip(positions).map(output).collect()
    }

    /// Takes the outputs off the power that each node draws.
    #[inline(always)]
    pub fn inject<S: Simd>(&self, simd: S, model: &Model, positions: &[C32s], cells: &mut [Cell]) {
        for ((device, slot), position) in model.devices.iter().zip(&self.slots).zip(positions) {
            let flow = &mut cells[device.node].flow;
            flow.store(flow.load(simd) - slot.output(simd, position.load(simd)));
        }
    }

    /// Adds each device's response to its node's. Returns what the goal would gain, to first
    /// order, if every device gave its best answer to the present prices.
    #[inline(always)]
    pub fn respond<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        positions: &[C32s],
        cells: &mut [Cell],
    ) -> F32<S> {
        let barrier = self.barrier.load(simd);
        let weight = self.costs.weight.load(simd);
        let store_weight = weight + self.costs.store_weight.load(simd);
        let mut gap = splat(simd, 0.0);
        for (index, (device, slot)) in model.devices.iter().zip(&mut self.slots).enumerate() {
            let cell = &mut cells[device.node];
            let position = positions[index].load(simd);
            let weights = C32::new(
                if device.store.is_some() {
                    store_weight
                } else {
                    weight
                },
                weight,
            );
            let mut price = cell.price.load(simd);
            if let Some(slope) = self.costs.slopes.get(index) {
                price -= by_parts(weights, position) + slope.load(simd);
            }
            let damping = C32::new(weights.re + T.damping, weights.im + T.damping);
            let half = slot.half.load(simd);
            let response = &mut cell.response;
            if self.shapes[index] == Shape::Rounded {
                let (residual, compliance) =
                    rounded(slot, device.s_max, position, price, damping, barrier);
                let drift = compliance * residual;
                gap += residual.dot(drift);
                slot.drift.store(drift);
                slot.compliance.store(compliance);
                response.drift.accumulate(-by_parts(drift, half));
                response.compliance.accumulate(Symmetric {
                    pp: compliance.pp * half.re * half.re,
                    pq: compliance.pq * half.re * half.im,
                    qq: compliance.qq * half.im * half.im,
                });
                continue;
            }
            let (residual, compliance) =
                bounded(position.re, price.re, price.re, damping.re, barrier);
            let drift = residual * compliance;
            gap += residual * drift * half.re;
            slot.drift.re.store(drift);
            slot.compliance.pp.store(compliance);
            response.drift.re.accumulate(-drift * half.re);
            response.compliance.pp.accumulate(compliance * half.re);
            if self.shapes[index] == Shape::Rectangle {
                let (residual, compliance) =
                    bounded(position.im, price.im, price.im, damping.im, barrier);
                let drift = residual * compliance;
                gap += residual * drift * half.im;
                slot.drift.im.store(drift);
                slot.compliance.qq.store(compliance);
                response.drift.im.accumulate(-drift * half.im);
                response.compliance.qq.accumulate(compliance * half.im);
            }
        }
        gap
    }

    /// Moves each device by a share of its step, given the change in its node's price.
    #[inline(always)]
    pub fn step<S: Simd>(
        &self,
        share: F32<S>,
        model: &Model,
        positions: &mut [C32s],
        cells: &[Cell],
    ) {
        let simd = share.simd;
        for (index, (device, slot)) in model.devices.iter().zip(&self.slots).enumerate() {
            let (price, _) = cells[device.node].change(simd);
            let position = &mut positions[index];
            let old = position.load(simd);
            if self.shapes[index] == Shape::Rounded {
                let half = slot.half.load(simd);
                let step =
                    slot.compliance.load(simd) * by_parts(price, half) + slot.drift.load(simd);
                let new = C32::new(
                    advance(old.re, step.re, share),
                    advance(old.im, step.im, share),
                );
                // The step is along the rim's tangent, and leaves the disc by its square.
                let output = slot.output(simd, old);
                let bound = splat(simd, device.s_max * device.s_max);
                let room = bound - output.norm_sqr();
                let planned = output.dot(by_parts(step, half)).mul_add(share * -2.0, room);
                let kept = planned
                    .min(bound * 0.02)
                    .max(room * T.keep)
                    .max(bound * 1e-5);
                position.store(slot.retract(new, bound - kept));
                continue;
            }
            let step = slot
                .compliance
                .pp
                .load(simd)
                .mul_add(price.re, slot.drift.re.load(simd));
            position.re.store(advance(old.re, step, share));
            if self.shapes[index] == Shape::Rectangle {
                let step = slot
                    .compliance
                    .qq
                    .load(simd)
                    .mul_add(price.im, slot.drift.im.load(simd));
                position.im.store(advance(old.im, step, share));
            }
        }
    }
}

/// Takes a share of a step, keeping part of the distance to each bound.
#[inline(always)]
fn advance<S: Simd>(position: F32<S>, step: F32<S>, share: F32<S>) -> F32<S> {
    let most = 1.0 - T.keep;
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

/// The gradient and inverse Hessian, in positions, of a device with an apparent-power limit.
#[inline(always)]
fn rounded<S: Simd>(
    slot: &Slot,
    s_max: f32,
    position: C32<S>,
    price: C32<S>,
    damping: C32<S>,
    barrier: F32<S>,
) -> (C32<S>, Symmetric<S>) {
    let simd = barrier.simd;
    let (half, output) = (slot.half.load(simd), slot.output(simd, position));
    let bound = s_max * s_max;
    let tiny = bound * 1e-6;

    // The rim's multiplier at the best answer: on the open rim, or where it meets a bound.
    let corner =
        slot.middle.load(simd) + C32::new(half.re.copysign(price.re), half.im.copysign(price.im));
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
