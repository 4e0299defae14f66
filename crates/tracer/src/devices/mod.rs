//! The flexible devices: their ranges in each lane, and the units that the search moves.
//!
//! A section's devices see one price. Those whose limits are a plain rectangle therefore give the
//! same answer, each scaled to its range, and move as one **pool**. A device that could reach its
//! apparent-power limit, or that has a curve or a cost of its own, moves as a **single**. In haste, a small one
//! joins the pool anyway, with the rectangle that suits the price which it last saw.

mod answer;
mod load;
mod powers;
mod respond;

use grid::cache::ahead;
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use crate::algebra::{Mask, Symmetrics, choose, splat};
use crate::model::Model;
use crate::{LANES, Task};
use answer::{Range, advance};
pub use powers::{Powers, Reader};

/// Draws every unit towards the middle of its range. Behind a full transformer the price is about
/// zero, and devices would otherwise work against each other, which the proof pays for.
const SPRING: f32 = 0.006;
const ROUGH_SPRING: f32 = 0.012;
/// How far from the middle of its range a store may be drawn towards, in halves of that range.
const FURTHEST_PULL: f32 = 4.0;

/// A device that moves alone.
#[derive(Clone, Copy, Default)]
pub struct Single {
    /// Its place among the devices with ranges of their own.
    other: u32,
    /// Where its position is kept. Each section's pool has a slot, and then each device.
    pub slot: u32,
    pub section: u32,
    /// Its place among the day's stores.
    store: Option<u32>,
    /// Its apparent-power limit, if that cuts a corner in any lane.
    s_max: Option<f32>,
    /// Whether it follows a curve, so that its position in Q is that in P.
    pub is_slanted: bool,
}

/// A step in position, as a function of the step in price.
#[derive(Clone, Copy, Default)]
struct Move<Compliance> {
    drift: C32s,
    compliance: Compliance,
}

/// A cost of `slope · u + weight / 2 * u²` for each unit of half range.
#[derive(Default)]
struct Costs {
    /// On P, one for each single, or none if all are zero.
    slopes: Vec<F32s>,
    /// The weight on every position, and what stores have on P beyond that.
    weight: F32s,
    store_weight: F32s,
}

#[derive(Default)]
pub struct Devices {
    pub powers: Powers,
    /// The lanes' periods that `powers` was last sorted for.
    periods: Option<[usize; LANES]>,
    /// Half the range of each section's pool.
    pub halves: Vec<C32s>,
    /// Room for every device, of which the first `single_count` are in use.
    singles: Vec<Single>,
    single_count: usize,
    /// How many belong to each section and those after it. The last section's come first.
    singles_from: Vec<u32>,
    /// How many slots the positions need.
    pub slots: usize,
    /// The sum of all half ranges.
    pub reach: F32s,
    pool_moves: Vec<Move<C32s>>,
    single_moves: Vec<Move<Symmetrics>>,
    /// Working space for the lanes' bounds on the stores.
    bounds: [Vec<[f32; 2]>; LANES],
    costs: Costs,
    /// The barrier's μ.
    pub barrier: F32s,
    /// Curvature added to every position, which shortens its steps.
    pub damping: F32s,
}

impl Single {
    /// Draws a position in to a share of the squared apparent-power limit, if it has one, or onto its curve.
    #[inline(always)]
    pub fn within_disc<S: Simd>(&self, range: &Range, position: C32<S>, share: f32) -> C32<S> {
        match self.s_max {
            Some(s_max) => range.retract(position, splat(position.re.simd, s_max * s_max * share)),
            None if self.is_slanted => C32::new(position.re, position.re),
            None => position,
        }
    }
}

impl Devices {
    pub fn new(model: &Model) -> Self {
        Self {
            powers: Powers::new(model),
            halves: vec![C32s::ZERO; model.sections.len()],
            singles: vec![Single::default(); model.devices.len()],
            singles_from: vec![0; model.sections.len() + 1],
            pool_moves: vec![Move::default(); model.sections.len()],
            // A list that grew as it went would leave holes in the heap.
            single_moves: Vec::with_capacity(model.devices.len()),
            ..Self::default()
        }
    }

    /// Each with its range.
    #[inline(always)]
    pub fn singles(&self) -> impl Iterator<Item = (&Single, &Range)> {
        self.powers.with_ranges(&self.singles[..self.single_count])
    }

    #[inline(always)]
    pub fn singles_of(&self, section: usize) -> impl Iterator<Item = (&Single, &Range)> {
        self.powers
            .with_ranges(&self.singles[self.singles_in(section..section + 1)])
    }

    /// Where some sections' singles are.
    #[inline(always)]
    fn singles_in(&self, sections: std::ops::Range<usize>) -> std::ops::Range<usize> {
        self.singles_from[sections.end] as usize..self.singles_from[sections.start] as usize
    }

    /// The slots that are in use.
    #[inline(always)]
    fn used_slots(&self) -> impl Iterator<Item = usize> {
        let singles = self.singles[..self.single_count].iter();
        (0..self.halves.len()).chain(singles.map(|single| single.slot as usize))
    }

    /// Sets the costs on positions: a task's pull on its stores, or else the spring.
    #[inline(always)]
    pub fn set_costs<S: Simd>(&mut self, simd: S, tasks: &[Task; LANES]) {
        let costs = &mut self.costs;
        costs.weight = F32s(tasks.map(|task| {
            if task.store_pull.is_some() {
                0.0
            } else if task.rough {
                ROUGH_SPRING
            } else {
                SPRING
            }
        }));
        costs.store_weight =
            F32s(tasks.map(|task| task.store_pull.map_or(0.0, |pull| pull.weight as f32)));
        costs.slopes.clear();
        if tasks.iter().all(|task| task.store_pull.is_none()) {
            return;
        }
        let singles = &self.singles[..self.single_count];
        costs.slopes.resize(singles.len(), F32s::ZERO);
        for (lane, task) in tasks.iter().enumerate() {
            let Some(pull) = task.store_pull else {
                continue;
            };
            for (single, wish) in singles.iter().zip(&mut costs.slopes) {
                wish.0[lane] = single
                    .store
                    .map_or(0.0, |it| pull.outputs[it as usize] as f32);
            }
        }
        for ((single, range), slope) in self.powers.with_ranges(singles).zip(&mut costs.slopes) {
            if single.store.is_some() {
                let offset = (range.middle.re.load(simd) - slope.load(simd))
                    / range.half.re.load(simd).max(f32::MIN_POSITIVE);
                slope.store(
                    offset.min(FURTHEST_PULL).max(-FURTHEST_PULL) * costs.store_weight.load(simd),
                );
            }
        }
    }

    /// Makes the spring draw every unit towards the leader's position with this weight, and turns
    /// offsets from that position into positions.
    #[inline(always)]
    pub fn follow<S: Simd>(&mut self, weight: F32<S>, leader: &[C32s], offsets: &mut [C32s]) {
        self.costs.weight.store(weight);
        let (simd, whole) = (weight.simd, splat(weight.simd, 1.0));
        for slot in self.used_slots() {
            let (led, offset) = (leader[slot].load(simd), ahead(&offsets[slot]).load(simd));
            offsets[slot].store(C32::new(
                advance(led.re, offset.re, whole),
                advance(led.im, offset.im, whole),
            ));
        }
    }

    /// Turns positions back into offsets from the leader's.
    #[inline(always)]
    pub fn subtract<S: Simd>(&self, simd: S, leader: &[C32s], positions: &mut [C32s]) {
        for slot in self.used_slots() {
            positions[slot].accumulate(-leader[slot].load(simd));
        }
    }

    /// Moves some lanes' units half way to giving and taking nothing.
    #[inline(always)]
    pub fn retreat<S: Simd>(&self, simd: S, model: &Model, lanes: Mask<S>, positions: &mut [C32s]) {
        let pools = self
            .powers
            .middles(simd, model)
            .into_iter()
            .zip(&self.halves);
        let pools = pools.map(|(middle, &half)| Range { middle, half });
        let ranges: Vec<Range> = pools.chain(self.singles().map(|it| *it.1)).collect();
        for (slot, range) in self.used_slots().zip(&ranges) {
            let position = positions[slot].load(simd);
            positions[slot].store(choose(lanes, range.halfway_to_rest(position), position));
        }
        for (single, _) in self.singles().filter(|it| it.0.is_slanted) {
            let position = &mut positions[single.slot as usize];
            position.im = position.re;
        }
    }

    /// Fits positions that were found for other ranges to these. A single that has never moved
    /// starts from its section's pool.
    #[inline(always)]
    pub fn admit<S: Simd>(&self, simd: S, positions: &mut [C32s]) {
        for (single, range) in self.singles() {
            let own = positions[single.slot as usize].load(simd);
            let pool = positions[single.section as usize].load(simd);
            let position = choose(own.norm_sqr().simd_eq(0.0), pool, own);
            positions[single.slot as usize].store(single.within_disc(range, position, 1.0 - 2e-4));
        }
    }

    /// Copies every unit's position in the chosen lanes.
    #[inline(always)]
    pub fn copy_lanes<S: Simd>(&self, simd: S, chosen: Mask<S>, from: &[C32s], to: &mut [C32s]) {
        for slot in self.used_slots() {
            let (new, old) = (ahead(&from[slot]).load(simd), ahead(&to[slot]).load(simd));
            to[slot].store(choose(chosen, new, old));
        }
    }
}
