//! Sets each lane's loads and ranges for a trace, and sorts the devices into units.

use grid::lanes::{C32, F32, Simd, prelude::*};

use super::{Devices, Range, Shape, Unit};
use crate::algebra::{Mask, mask, splat};
use crate::model::{Device, Model, Pairs};
use crate::ring::Estimate;
use crate::{LANES, Task};

/// Some lanes, and the bounds that they set on the stores.
type Bounds<'a, S> = (Mask<S>, &'a [[f64; 2]]);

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
        let periods = tasks.each_ref().map(|task| task.period);
        if self.periods.replace(periods) != Some(periods) {
            self.powers.sort(simd, model, periods);
        }
        let one_period = periods == [periods[0]; LANES];
        let costed = tasks.iter().any(|task| task.store_pull.is_some());
        let hasty = tasks.iter().all(|task| task.hasty);
        let bounds = store_bounds(simd, tasks);
        let p_ranges = periods.map(|period| &model.periods[period].p_range);
        let mut tile = [C32::zero(simd); Pairs::IN_TILE];
        let (mut others, mut reach) = (0..0, C32::zero(simd));
        self.units.clear();
        self.sections.resize(model.sections.len(), 0..0);
        self.slots = model.sections.len();
        for section in (0..model.sections.len()).rev() {
            let (first, (plain, count)) = (self.units.len(), self.powers.sections[section]);
            let mut middle = C32::splat(simd, plain.middle);
            let mut half = C32::splat(simd, plain.half);
            let price = estimates[section].price.load(simd);
            let cosine = price.re / price.norm().max(1e-6);
            others = others.end..others.end + count;
            for other in others.clone() {
                let place = self.powers.others[other].place as usize;
                let device = &model.devices[place];
                let mut p_range = if one_period {
                    C32::splat(simd, p_ranges[0].get(place))
                } else {
                    if place.is_multiple_of(Pairs::IN_TILE) {
                        tile = Pairs::tile(simd, p_ranges, place);
                    }
                    tile[place % Pairs::IN_TILE]
                };
                if let Some(store) = device.store {
                    p_range = narrowed(p_range, store, &bounds);
                }
                let (range, shape) = if device.is_boxed {
                    (
                        rectangle(p_range, C32::splat(simd, device.q_range)),
                        Shape::Rectangle,
                    )
                } else if hasty && device.is_small {
                    (squared_off(device, p_range, cosine), Shape::Rectangle)
                } else {
                    exact(device, p_range)
                };
                if shape == Shape::Rectangle && !(costed && device.store.is_some()) {
                    self.powers.set(other, device, range, section);
                    middle += range.middle.load(simd);
                    half += range.half.load(simd);
                } else {
                    self.powers.set(other, device, range, device.slot);
                    self.units.push(Unit::single(device, range, shape));
                    self.slots = self.slots.max(device.slot + 1);
                    reach += range.half.load(simd);
                }
            }
            reach += half;
            if let Some(pool) = Unit::pool(section, middle, half) {
                self.units.push(pool);
            }
            self.sections[section] = first..self.units.len();
        }
        self.reach.store(reach.re + reach.im);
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
    fn pool<S: Simd>(section: usize, middle: C32<S>, half: C32<S>) -> Option<Self> {
        let shape = if half.im.simd_gt(0.0).any_true() {
            Shape::Rectangle
        } else if half.re.simd_gt(0.0).any_true() {
            Shape::Segment
        } else {
            return None;
        };
        Some(Self {
            range: Range {
                middle: middle.into(),
                half: half.into(),
            },
            slot: section,
            section,
            store: None,
            shape,
        })
    }
}

/// Each distinct list of bounds. Lanes mostly share a few.
#[inline(always)]
fn store_bounds<'a, S: Simd>(simd: S, tasks: &[Task<'a>; LANES]) -> Vec<Bounds<'a, S>> {
    let mut bounds = Vec::new();
    for (lane, task) in tasks.iter().enumerate() {
        let shares = |other: &Task| std::ptr::eq(other.store_power, task.store_power);
        if !task.store_power.is_empty() && !tasks[..lane].iter().any(shares) {
            bounds.push((mask(simd, tasks.each_ref().map(shares)), task.store_power));
        }
    }
    bounds
}

/// A store's least and most P, within the bounds that each lane sets.
#[inline(always)]
fn narrowed<S: Simd>(own: C32<S>, store: usize, bounds: &[Bounds<S>]) -> C32<S> {
    let (simd, mut asked) = (own.re.simd, own);
    for (lanes, powers) in bounds {
        let [least, most] = powers[store];
        asked.re = lanes.select(splat(simd, least as f32), asked.re);
        asked.im = lanes.select(splat(simd, most as f32), asked.im);
    }
    C32::new(
        asked.re.max(own.re).min(own.im),
        asked.im.max(own.re).min(own.im),
    )
}

/// From the least and most of P, and of Q.
#[inline(always)]
fn rectangle<S: Simd>(p_range: C32<S>, q_range: C32<S>) -> Range {
    let half = C32::new((p_range.im - p_range.re).max(0.0), q_range.im - q_range.re) * 0.5;
    Range {
        middle: (C32::new(p_range.re, q_range.re) + half).into(),
        half: half.into(),
    }
}

/// A device's least and most Q at a P of size `p`.
#[inline(always)]
fn q_range<S: Simd>(device: &Device, p: F32<S>) -> C32<S> {
    let room = (-p).mul_add(p, device.s_max * device.s_max).max(0.0).sqrt();
    let most = room.min(device.q_range.im).max(device.q_range.re);
    C32::new((-room).max(device.q_range.re).min(most), most)
}

/// The smallest rectangle around a device's limits, and whether its apparent-power limit cuts that.
#[inline(always)]
fn exact<S: Simd>(device: &Device, p_range: C32<S>) -> (Range, Shape) {
    let (least, most, s_max) = (p_range.re, p_range.im, device.s_max);
    let range = rectangle(p_range, q_range(device, least.max(-most).max(0.0)));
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

/// The rectangle within a device's limits that has its best answer to a price as a corner.
/// `cosine` is that of the price's angle.
#[inline(always)]
fn squared_off<S: Simd>(device: &Device, p_range: C32<S>, cosine: F32<S>) -> Range {
    let best = (cosine * device.s_max.min(1e9))
        .max(p_range.re)
        .min(p_range.im);
    let p = best.abs().max(device.p_at_full_q);
    rectangle(
        C32::new(p_range.re.max(-p), p_range.im.min(p)),
        q_range(device, p),
    )
}
