//! Sets each lane's loads and ranges for a trace, and sorts the devices into units.

use grid::lanes::{C32, F32, F32s, Simd, prelude::*};
use num_complex::Complex32;

use super::powers::Plain;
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
        let demands = periods.map(|period| &period.demand);
        self.powers.start(simd, model, demands, one_period);
        let p_ranges = periods.map(|period| &period.p_range);
        let mut tile = [C32::zero(simd); Pairs::IN_TILE];
        let mut devices = model.devices.iter().enumerate().peekable();
        self.units.clear();
        self.sections.resize(model.sections.len(), 0..0);
        for section in (0..model.sections.len()).rev() {
            let (first, mut pool) = (self.units.len(), Range::default());
            while let Some((place, device)) = devices.next_if(|(_, next)| next.section == section) {
                let mut p_range = if one_period {
                    let p_range = p_ranges[0].get(place);
                    if let Some(range) = plain(device, p_range) {
                        self.powers.add_plain(device, range);
                        pool.widen(C32::splat(simd, range.middle), C32::splat(simd, range.half));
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
                let (range, shape) = if hasty && device.is_small {
                    let price = estimates[section].price.load(simd);
                    (squared_off(device, p_range, price), Shape::Rectangle)
                } else {
                    exact(device, p_range)
                };
                if shape == Shape::Rectangle && !(costed && device.store.is_some()) {
                    self.powers.add(device, range, section);
                    pool.widen(range.middle.load(simd), range.half.load(simd));
                } else {
                    self.powers.add(device, range, device.slot);
                    self.units.push(Unit::single(device, range, shape));
                }
            }
            self.units.extend(Unit::pool(simd, section, pool));
            self.sections[section] = first..self.units.len();
        }
        self.moves
            .resize(self.moves.len().max(self.units.len()), Default::default());
    }
}

impl Unit {
    #[inline(always)]
    fn single(device: &Device, range: Range, shape: Shape) -> Self {
        Self {
            range,
            slot: device.slot,
            section: device.section,
            store: device.store,
            shape,
        }
    }

    /// A section's pool, if it can move.
    #[inline(always)]
    fn pool<S: Simd>(simd: S, section: usize, range: Range) -> Option<Self> {
        let half = range.half.load(simd);
        let shape = if half.im.simd_gt(0.0).any_true() {
            Shape::Rectangle
        } else if half.re.simd_gt(0.0).any_true() {
            Shape::Segment
        } else {
            return None;
        };
        Some(Self {
            range,
            slot: section,
            section,
            store: None,
            shape,
        })
    }
}

/// A device's range, unless it is a store's or its apparent-power limit cuts a corner.
#[inline(always)]
fn plain(device: &Device, p_range: Complex32) -> Option<Plain> {
    let ([q_least, q_most], least, most) = (device.q_range, p_range.re, p_range.im);
    let corner = Complex32::new(most.max(-least), q_most.max(-q_least));
    let half = Complex32::new(most - least, q_most - q_least) * 0.5;
    let middle = Complex32::new(least, q_least) + half;
    let is_plain = device.store.is_none() && corner.norm_sqr() <= device.s_max * device.s_max;
    is_plain.then_some(Plain { middle, half })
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

/// A device's range, with Q as wide as it can be at a P of size `p`.
#[inline(always)]
fn rectangle<S: Simd>(device: &Device, p_range: C32<S>, p: F32<S>) -> Range {
    let room = (-p).mul_add(p, device.s_max * device.s_max).max(0.0).sqrt();
    let [q_least, q_most] = device.q_range;
    let q_most = room.min(q_most).max(q_least);
    let least = C32::new(p_range.re, (-room).max(q_least).min(q_most));
    let half = C32::new((p_range.im - least.re).max(0.0), q_most - least.im) * 0.5;
    Range {
        middle: (least + half).into(),
        half: half.into(),
    }
}

/// The smallest rectangle around a device's limits, and whether its apparent-power limit cuts that.
#[inline(always)]
fn exact<S: Simd>(device: &Device, p_range: C32<S>) -> (Range, Shape) {
    let (least, most, s_max) = (p_range.re, p_range.im, device.s_max);
    let range = rectangle(device, p_range, least.max(-most).max(0.0));
    let (middle, half) = (range.middle.load(least.simd), range.half.load(least.simd));
    let corner = C32::new(middle.re.abs(), middle.im.abs()) + half;
    let is_cut = corner.norm_sqr().simd_gt(s_max * s_max * 1.000_001);
    let shape = if is_cut.any_true() {
        Shape::Rounded { s_max }
    } else {
        Shape::Rectangle
    };
    (range, shape)
}

/// The rectangle within a device's limits that has its best answer to `price` as a corner.
#[inline(always)]
fn squared_off<S: Simd>(device: &Device, p_range: C32<S>, price: C32<S>) -> Range {
    let along = price.re / price.norm().max(1e-6);
    let best = (along * device.s_max.min(1e9))
        .max(p_range.re)
        .min(p_range.im);
    let p = best.abs().max(device.p_at_full_q);
    rectangle(device, C32::new(p_range.re.max(-p), p_range.im.min(p)), p)
}
