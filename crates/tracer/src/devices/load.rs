//! Sets each lane's loads and ranges for a trace, and sorts the devices into units.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use num_complex::Complex32;

use super::{Devices, Range, Shape, Unit};
use crate::algebra::splat;
use crate::model::{Device, Model, Pairs};
use crate::ring::Estimate;
use crate::{LANES, Task};

/// The bounds that a run of neighbouring lanes sets on the stores, from its first lane on.
type Bounds<'a> = (f32, &'a [[f64; 2]]);

const LANE_NUMBERS: F32s = F32s([
    0., 1., 2., 3., 4., 5., 6., 7., 8., 9., 10., 11., 12., 13., 14., 15.,
]);

impl Devices {
    /// `estimates` has the price that each section is expected to see.
    #[inline(always)]
    pub fn load<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        tasks: &[Task; LANES],
        estimates: &[Estimate],
    ) {
        let periods = tasks.each_ref().map(|task| &model.periods[task.period]);
        let one_period = tasks.iter().all(|task| task.period == tasks[0].period);
        let costed = tasks.iter().any(|task| task.store_pull.is_some());
        let hasty = tasks.iter().all(|task| task.hasty);
        let bounds = store_bounds(tasks);
        self.clear(
            simd,
            model,
            periods.map(|period| &period.demand),
            one_period,
        );
        let p_ranges = periods.map(|period| &period.p_range);
        let mut tile = [C32::zero(simd); Pairs::IN_TILE];
        for (place, device) in model.devices.iter().enumerate() {
            let mut p_range = if one_period {
                let p_range = p_ranges[0].get(place);
                if device.store.is_none() && self.pool_if_plain(simd, device, p_range) {
                    continue;
                }
                C32::splat(simd, p_range)
            } else {
                if place % Pairs::IN_TILE == 0 {
                    tile = Pairs::tile(simd, p_ranges, place);
                }
                tile[place % Pairs::IN_TILE]
            };
            if let Some(store) = device.store {
                p_range = narrowed(p_range, store, &bounds);
            }
            let (middle, half, shape) = if hasty && device.is_small {
                squared_off(device, p_range, estimates[device.section].price.load(simd))
            } else {
                exact(device, p_range)
            };
            let single = shape != Shape::Rectangle || (costed && device.store.is_some());
            self.add(device, middle, half, single.then_some(shape));
        }
        self.list_pools(simd, model);
    }

    /// Leaves only the fixed loads.
    #[inline(always)]
    fn clear<S: Simd>(&mut self, simd: S, model: &Model, demands: [&Pairs; LANES], alike: bool) {
        let members = model.members.len();
        if alike {
            self.draws
                .reset((0..members).map(|member| demands[0].get(member)));
        } else {
            self.draws.reset((0..members).map(|_| Complex32::ZERO));
            for first in (0..members).step_by(Pairs::IN_TILE) {
                for (member, demand) in (first..members).zip(Pairs::tile(simd, demands, first)) {
                    self.draws.add(member, demand, C32::zero(simd));
                }
            }
        }
        self.outputs
            .reset(model.devices.iter().map(|_| Complex32::ZERO));
        self.moves_with.resize(model.devices.len(), 0);
        self.ranges.clear();
        self.ranges.resize(model.sections.len(), Range::default());
        self.units.clear();
    }

    /// Pools a device whose lanes are alike, unless its apparent-power limit cuts a corner.
    #[inline(always)]
    fn pool_if_plain<S: Simd>(&mut self, simd: S, device: &Device, p_range: Complex32) -> bool {
        let ([q_least, q_most], least, most) = (device.q_range, p_range.re, p_range.im);
        let corner = Complex32::new(most.max(-least), q_most.max(-q_least));
        if corner.norm_sqr() > device.s_max * device.s_max {
            return false;
        }
        let half = Complex32::new(most - least, q_most - q_least) * 0.5;
        let middle = Complex32::new(least, q_least) + half;
        self.draws.add_shared(device.member, -middle, -half);
        self.outputs.add_shared(device.index, middle, half);
        self.pool(device, C32::splat(simd, middle), C32::splat(simd, half));
        true
    }

    /// Adds a device to its section's pool, or as a single of some shape.
    #[inline(always)]
    fn add<S: Simd>(
        &mut self,
        device: &Device,
        middle: C32<S>,
        half: C32<S>,
        single: Option<Shape>,
    ) {
        self.outputs.add(device.index, middle, half);
        let Some(shape) = single else {
            self.draws.add(device.member, -middle, -half);
            return self.pool(device, middle, half);
        };
        self.draws
            .add(device.member, -middle, C32::zero(half.re.simd));
        if self.ranges.len() <= device.slot {
            self.ranges.resize(device.slot + 1, Range::default());
        }
        self.ranges[device.slot].middle.store(middle);
        self.ranges[device.slot].half.store(half);
        self.moves_with[device.index] = device.slot;
        self.units.push(Unit {
            slot: device.slot,
            section: device.section,
            member: device.member,
            store: device.store,
            shape,
        });
    }

    #[inline(always)]
    fn pool<S: Simd>(&mut self, device: &Device, middle: C32<S>, half: C32<S>) {
        self.ranges[device.section].middle.accumulate(middle);
        self.ranges[device.section].half.accumulate(half);
        self.moves_with[device.index] = device.section;
    }

    /// Lists the pools that can move after the singles, and sums all their ranges.
    #[inline(always)]
    fn list_pools<S: Simd>(&mut self, simd: S, model: &Model) {
        self.singles = self.units.len();
        for (slot, range) in self.ranges[..model.sections.len()].iter().enumerate() {
            let half = range.half.load(simd);
            let shape = if half.im.simd_gt(0.0).any_true() {
                Shape::Rectangle
            } else {
                Shape::Segment
            };
            if (half.re + half.im).simd_gt(0.0).any_true() {
                self.units.push(Unit {
                    slot,
                    section: slot,
                    member: 0,
                    store: None,
                    shape,
                });
            }
        }
        let mut reach = C32s::ZERO;
        for unit in &self.units {
            reach.accumulate(self.ranges[unit.slot].half.load(simd));
        }
        self.reach.store(reach.re.load(simd) + reach.im.load(simd));
        self.moves
            .resize(self.moves.len().max(self.units.len()), Default::default());
    }
}

/// Neighbouring lanes mostly share their bounds, which are then set together.
fn store_bounds<'a>(tasks: &[Task<'a>; LANES]) -> Vec<Bounds<'a>> {
    let runs = tasks.chunk_by(|a, b| std::ptr::eq(a.store_power, b.store_power));
    runs.scan(0, |lane, run| {
        let first = std::mem::replace(lane, *lane + run.len());
        Some((first as f32, run[0].store_power))
    })
    .collect()
}

/// A store's least and most P, within the bounds that each lane sets.
#[inline(always)]
fn narrowed<S: Simd>(own: C32<S>, store: usize, bounds: &[Bounds]) -> C32<S> {
    let (simd, mut asked) = (own.re.simd, own);
    for (first, powers) in bounds {
        let [least, most] = powers.get(store).unwrap_or(&[f64::MIN, f64::MAX]);
        let onward = LANE_NUMBERS.load(simd).simd_ge(*first);
        asked.re = onward.select(splat(simd, *least as f32), asked.re);
        asked.im = onward.select(splat(simd, *most as f32), asked.im);
    }
    C32::new(
        asked.re.max(own.re).min(own.im),
        asked.im.max(own.re).min(own.im),
    )
}

/// The middle and half of a device's ranges, with Q as wide as it can be at a P of size `p`.
#[inline(always)]
fn rectangle<S: Simd>(device: &Device, p_range: C32<S>, p: F32<S>) -> (C32<S>, C32<S>) {
    let room = (-p).mul_add(p, device.s_max * device.s_max).max(0.0).sqrt();
    let [q_least, q_most] = device.q_range;
    let q_most = room.min(q_most).max(q_least);
    let least = C32::new(p_range.re, (-room).max(q_least).min(q_most));
    let half = C32::new((p_range.im - least.re).max(0.0), q_most - least.im) * 0.5;
    (least + half, half)
}

/// The smallest rectangle around a device's limits, and whether its apparent-power limit cuts that.
#[inline(always)]
fn exact<S: Simd>(device: &Device, p_range: C32<S>) -> (C32<S>, C32<S>, Shape) {
    let (least, most, s_max) = (p_range.re, p_range.im, device.s_max);
    let (middle, half) = rectangle(device, p_range, least.max(-most).max(0.0));
    let corner = C32::new(middle.re.abs(), middle.im.abs()) + half;
    let is_cut = corner.norm_sqr().simd_gt(s_max * s_max * 1.000_001);
    let shape = if is_cut.any_true() {
        Shape::Rounded { s_max }
    } else {
        Shape::Rectangle
    };
    (middle, half, shape)
}

/// The rectangle within a device's limits that has its best answer to `price` as a corner.
#[inline(always)]
fn squared_off<S: Simd>(
    device: &Device,
    p_range: C32<S>,
    price: C32<S>,
) -> (C32<S>, C32<S>, Shape) {
    let along = price.re / price.norm().max(1e-6);
    let best = (along * device.s_max.min(1e9))
        .max(p_range.re)
        .min(p_range.im);
    let p = best.abs().max(device.p_at_full_q);
    let (middle, half) = rectangle(device, C32::new(p_range.re.max(-p), p_range.im.min(p)), p);
    (middle, half, Shape::Rectangle)
}
