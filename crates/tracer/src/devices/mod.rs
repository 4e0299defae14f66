//! The flexible devices: their ranges in each lane, and the units that the search moves.
//!
//! A section's devices see one price. Those whose limits are a plain rectangle therefore give the
//! same answer, each scaled to its range, and move as one **pool**. A device that could reach its
//! apparent-power limit, or that has a cost of its own, moves as a **single**. In haste, a small one
//! joins the pool anyway, with the rectangle that suits the price which it last saw.

mod answer;
mod load;
mod powers;
mod respond;

use grid::lanes::{C32, C32s, F32s, Simd, prelude::*};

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

/// Which limits a unit has in any lane.
#[derive(Clone, Copy, PartialEq)]
enum Shape {
    /// Only P can move.
    Segment,
    Rectangle,
    /// The apparent-power limit cuts a corner.
    Rounded {
        s_max: f32,
    },
}

/// A pool or a single.
#[derive(Clone, Copy)]
pub struct Unit {
    pub range: Range,
    /// Where its position is kept. Each section has a slot, and then each device.
    pub slot: usize,
    section: usize,
    /// A single's place among the day's stores.
    store: Option<usize>,
    shape: Shape,
}

/// A unit's step in position, as a function of the step in its price.
#[derive(Clone, Copy, Default)]
struct Move {
    drift: C32s,
    compliance: Symmetrics,
}

/// A cost of `slope · u + weight / 2 * u²` for each unit of half range.
#[derive(Default)]
struct Costs {
    /// One for each unit, or none if all are zero.
    slopes: Vec<C32s>,
    /// The weight on every position, and what stores have on P beyond that.
    weight: F32s,
    store_weight: F32s,
}

#[derive(Default)]
pub struct Devices {
    pub powers: Powers,
    /// The lanes' periods that `powers` was last sorted for.
    periods: Option<[usize; LANES]>,
    units: Vec<Unit>,
    /// How many slots the positions need.
    pub slots: usize,
    /// The sum of all half ranges.
    pub reach: F32s,
    /// Where each section's are.
    sections: Vec<std::ops::Range<usize>>,
    moves: Vec<Move>,
    costs: Costs,
    /// The barrier's μ.
    pub barrier: F32s,
    /// Curvature added to every position, which shortens its steps.
    pub damping: F32s,
}

impl Unit {
    /// Draws a position in to a share of the squared apparent-power limit, if it has one.
    #[inline(always)]
    pub fn within_disc<S: Simd>(&self, position: C32<S>, share: f32) -> C32<S> {
        let Shape::Rounded { s_max } = self.shape else {
            return position;
        };
        let bound = splat(position.re.simd, s_max * s_max * share);
        self.range.retract(position, bound)
    }
}

impl Devices {
    /// Has room for every device to move alone. Lists that grew as they went would leave holes in the heap.
    pub fn new(model: &Model) -> Self {
        let most = model.sections.len() + model.devices.len();
        Self {
            units: Vec::with_capacity(most),
            moves: Vec::with_capacity(most),
            ..Self::default()
        }
    }

    #[inline(always)]
    pub fn of_section(&self, section: usize) -> &[Unit] {
        &self.units[self.sections[section].clone()]
    }

    /// Sets the costs on positions: a task's pull on its stores, or else the spring.
    pub fn set_costs(&mut self, tasks: &[Task; LANES]) {
        let costs = &mut self.costs;
        costs.slopes.clear();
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
        for (lane, task) in tasks.iter().enumerate() {
            let Some(pull) = task.store_pull else {
                continue;
            };
            costs.slopes.resize(self.units.len(), C32s::ZERO);
            for (unit, slope) in self.units.iter().zip(&mut costs.slopes) {
                let Some(store) = unit.store else { continue };
                let Range { middle, half } = &unit.range;
                let offset = (middle.re.0[lane] - pull.outputs[store] as f32)
                    / half.re.0[lane].max(f32::MIN_POSITIVE);
                slope.re.0[lane] = pull.weight as f32 * offset.clamp(-FURTHEST_PULL, FURTHEST_PULL);
            }
        }
    }

    /// Adds a cost that draws every unit towards the leader's position, and turns offsets from
    /// that position into positions.
    #[inline(always)]
    pub fn follow<S: Simd>(
        &mut self,
        simd: S,
        weight: F32s,
        leader: &[C32s],
        offsets: &mut [C32s],
    ) {
        self.costs.slopes.resize(self.units.len(), C32s::ZERO);
        self.costs.weight = weight;
        let whole = splat(simd, 1.0);
        for (slope, unit) in self.costs.slopes.iter_mut().zip(&self.units) {
            let (led, offset) = (leader[unit.slot].load(simd), offsets[unit.slot].load(simd));
            slope.accumulate(led * -weight.load(simd));
            offsets[unit.slot].store(C32::new(
                advance(led.re, offset.re, whole),
                advance(led.im, offset.im, whole),
            ));
        }
    }

    /// Turns positions back into offsets from the leader's.
    #[inline(always)]
    pub fn subtract<S: Simd>(&self, simd: S, leader: &[C32s], positions: &mut [C32s]) {
        for unit in &self.units {
            positions[unit.slot].accumulate(-leader[unit.slot].load(simd));
        }
    }

    /// Moves a lane's units half way to giving and taking nothing.
    pub fn retreat(&self, lane: usize, positions: &mut [C32s]) {
        let halfway = |position: f32, middle: f32, half: f32| {
            position.midpoint((-middle / half.max(f32::MIN_POSITIVE)).clamp(-1.0, 1.0))
        };
        for unit in &self.units {
            let (Range { middle, half }, C32s { re: p, im: q }) =
                (&unit.range, &mut positions[unit.slot]);
            p.0[lane] = halfway(p.0[lane], middle.re.0[lane], half.re.0[lane]).clamp(-0.999, 0.999);
            q.0[lane] = halfway(q.0[lane], middle.im.0[lane], half.im.0[lane]).clamp(-0.999, 0.999);
        }
    }

    /// Fits positions that were found for other ranges to these. A single that has never moved
    /// starts from its section's pool.
    #[inline(always)]
    pub fn admit<S: Simd>(&self, simd: S, positions: &mut [C32s]) {
        for unit in self.units.iter().filter(|unit| unit.slot != unit.section) {
            let own = positions[unit.slot].load(simd);
            let pool = positions[unit.section].load(simd);
            let position = choose(own.norm_sqr().simd_eq(0.0), pool, own);
            positions[unit.slot].store(unit.within_disc(position, 1.0 - 2e-4));
        }
    }

    /// Copies every unit's position in the chosen lanes.
    #[inline(always)]
    pub fn copy_lanes<S: Simd>(&self, simd: S, chosen: Mask<S>, from: &[C32s], to: &mut [C32s]) {
        for unit in &self.units {
            let (new, old) = (from[unit.slot].load(simd), to[unit.slot].load(simd));
            to[unit.slot].store(choose(chosen, new, old));
        }
    }
}
