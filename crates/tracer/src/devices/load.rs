//! Sets each lane's loads and ranges for a trace, and sorts the devices into units.

use grid::Curve;
use grid::cache::ahead;
use grid::lanes::{C32, F32, F32s, Simd, prelude::*};

use super::{Devices, Powers, Range, Single};
use crate::algebra::{Mask, choose, mask, splat};
use crate::model::{Device, Model, Pairs};
use crate::ring::Estimate;
use crate::{LANES, Task};

/// Some lanes, and the bounds that they set on the stores.
type Bounds<'a, S> = (Mask<S>, &'a [[f32; 2]]);

impl Devices {
    /// Sets the loads and the plain devices, unless the last trace had the same periods.
    #[inline(always)]
    pub fn enter<S: Simd>(&mut self, simd: S, model: &Model, periods: [usize; LANES]) {
        // Which lane has which of a pair makes no difference here.
        let (is_shared, mut key) = (model.pair(periods).is_some(), periods);
        if is_shared {
            key.sort_unstable();
            let last = key[LANES - 1];
            key[1..].fill(last);
        }
        if self.periods.replace(key) != Some(key) {
            self.powers.sort(simd, model, periods);
        }
        if !is_shared {
            // Every device is one of the others, whose range holds its least and most P for now.
            let p_ranges = periods.map(|period| &model.periods[period].p_range);
            for (index, tile) in self.powers.ranges[1..]
                .chunks_mut(Pairs::IN_TILE)
                .enumerate()
            {
                for (range, p_range) in tile.iter_mut().zip(Pairs::tile(simd, p_ranges, index)) {
                    range.middle.store(p_range);
                }
            }
        }
    }

    /// Sets the other devices. `estimates` has the price that each section is expected to see.
    #[inline(always)]
    pub fn load<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        tasks: &[Task; LANES],
        estimates: &[Estimate],
    ) {
        let periods = tasks.each_ref().map(|task| task.period);
        let pair = (model.pair(periods)).map(|pair| pair.map(|it| it.p_range.all()));
        let is_first = mask(simd, periods.map(|it| it == periods[0]));
        let costed = tasks.iter().any(|task| task.store_pull.is_some());
        let hasty = tasks.iter().all(|task| task.hasty);
        let bounds = store_bounds(simd, tasks, &mut self.bounds);
        let Powers {
            others,
            ranges,
            sources,
            sections,
            ..
        } = &mut self.powers;
        let (devices, sources, singles) =
            (&model.devices[..], &mut sources[..], &mut self.singles[..]);
        let mut others = others
            .iter_mut()
            .zip(ranges.iter_mut().map(ahead))
            .enumerate()
            .skip(1);
        let (mut reach, mut count, mut slots) = (C32::zero(simd), 0, sections.len() as u32);
        // A pass of its own overlaps its waits for memory.
        for (pool, estimate) in self
            .halves
            .iter_mut()
            .map(ahead)
            .zip(estimates.iter().map(ahead))
        {
            let price = estimate.price.load(simd);
            pool.re.store(price.re / price.norm().max(1e-6));
        }
        let pools = self.halves.iter_mut().zip(&mut self.singles_from);
        for (&(plain, own), (pool, singles_from)) in sections.iter().zip(pools).rev() {
            let mut half = C32::splat(simd, plain);
            let cosine = pool.re.load(simd);
            for _ in 0..own {
                let (index, (other, range)) = others.next().expect("it was counted");
                let device = ahead(&devices[other.place as usize]);
                let mut p_range = match pair {
                    Some([first, second]) => {
                        let ([a, b], [c, d]) =
                            (first[other.place as usize], second[other.place as usize]);
                        let first = C32::new(splat(simd, a), splat(simd, b));
                        choose(is_first, first, C32::new(splat(simd, c), splat(simd, d)))
                    }
                    None => range.middle.load(simd),
                };
                if let Some(store) = device.store {
                    p_range = narrowed(p_range, store as usize, &bounds);
                }
                let (mut found, s_max) = if device.is_boxed {
                    (rectangle(p_range, C32::splat(simd, device.q_range)), None)
                } else if device.has_curve
                    && let Some(curve) = &model.curves[device.index as usize]
                {
                    (slanted(curve, p_range), None)
                } else if hasty & device.is_small {
                    (squared_off(device, p_range, cosine), None)
                } else {
                    exact(device, p_range)
                };
                if device.stops {
                    let stands = p_range.im.simd_le(0.0);
                    for q in [&mut found.middle.im, &mut found.half.im] {
                        q.store(stands.select(splat(simd, 0.0), q.load(simd)));
                    }
                }
                *range = found;
                let is_single =
                    s_max.is_some() | device.has_curve | (costed & device.store.is_some());
                other.slot = if is_single {
                    device.slot
                } else {
                    device.section
                };
                sources[device.index as usize].slot = other.slot;
                if is_single {
                    singles[count] = Single {
                        other: index as u32,
                        slot: device.slot,
                        section: device.section,
                        store: device.store,
                        s_max,
                        is_slanted: device.has_curve,
                    };
                    (count, slots) = (count + 1, slots.max(device.slot + 1));
                    reach += found.size(simd);
                } else {
                    half += found.half.load(simd);
                }
            }
            reach += half;
            pool.store(half);
            *singles_from = count as u32;
        }
        self.reach.store(reach.re + reach.im);
        (self.single_count, self.slots) = (count, slots as usize);
        let moves = self.single_moves.len().max(count);
        self.single_moves.resize(moves, Default::default());
    }
}

/// Each distinct list of bounds, copied to `copies`. Lanes mostly share a few.
#[inline(always)]
fn store_bounds<'a, S: Simd>(
    simd: S,
    tasks: &[Task; LANES],
    copies: &'a mut [Vec<[f32; 2]>; LANES],
) -> Vec<Bounds<'a, S>> {
    let mut bounds = Vec::new();
    for (lane, (task, copy)) in tasks.iter().zip(copies).enumerate() {
        let shares = |other: &Task| std::ptr::eq(other.store_power, task.store_power);
        if !task.store_power.is_empty() && !tasks[..lane].iter().any(shares) {
            copy.resize(task.store_power.len(), [0.0; 2]);
            for (copy, &bound) in copy
                .as_flattened_mut()
                .iter_mut()
                .zip(task.store_power.as_flattened().iter().map(ahead))
            {
                *copy = bound as f32;
            }
            bounds.push((mask(simd, tasks.each_ref().map(shares)), &copy[..]));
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
        asked.re = lanes.select(splat(simd, least), asked.re);
        asked.im = lanes.select(splat(simd, most), asked.im);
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

/// A straight part of a curve, as the diagonal of a rectangle whose half range of Q has its slope's sign.
#[inline(always)]
fn slanted<S: Simd>(curve: &Curve, p_range: C32<S>) -> Range {
    let at = |p: F32<S>| {
        let lanes = p.to_array();
        let first = curve.at(lanes[0].into()) as f32;
        // The lanes mostly share a period.
        match p.simd_eq(lanes[0]).all_true() {
            true => splat(p.simd, first),
            false => F32s(lanes.map(|it| curve.at(it.into()) as f32)).load(p.simd),
        }
    };
    rectangle(p_range, C32::new(at(p_range.re), at(p_range.im)))
}

/// A device's least and most Q at a P of size `p`.
#[inline(always)]
fn q_range<S: Simd>(device: &Device, p: F32<S>) -> C32<S> {
    let room = (-p).mul_add(p, device.s_max * device.s_max).max(0.0).sqrt();
    let most = room.min(device.q_range.im).max(device.q_range.re);
    C32::new((-room).max(device.q_range.re).min(most), most)
}

/// The smallest rectangle around a device's limits, and its apparent-power limit if that cuts it.
#[inline(always)]
fn exact<S: Simd>(device: &Device, p_range: C32<S>) -> (Range, Option<f32>) {
    let (least, most, s_max) = (p_range.re, p_range.im, device.s_max);
    let range = rectangle(p_range, q_range(device, least.max(-most).max(0.0)));
    let (middle, half) = (range.middle.load(least.simd), range.half.load(least.simd));
    let corner = C32::new(middle.re.abs(), middle.im.abs()) + half;
    let is_cut = corner.norm_sqr().simd_gt(s_max * s_max * 1.000_001);
    (range, is_cut.any_true().then_some(s_max))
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
