//! The flexible devices: their ranges in each lane, and the units that the search moves.
//!
//! A section's devices see one price. Those whose limits are a plain rectangle therefore give the
//! same answer, each scaled to its range, and move as one **pool**. A device that could reach its
//! apparent-power limit, or that has a cost of its own, moves as a **single**.

mod answer;
mod draws;
mod respond;

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use crate::algebra::{Symmetrics, splat};
use crate::model::{Device, Model};
use crate::{LANES, Task};
use answer::{Range, advance};
use draws::Draws;

/// Draws every unit towards the middle of its range. Behind a full transformer the price is about
/// zero, and devices would otherwise work against each other, which the proof pays for.
const SPRING: f32 = 0.012;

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
    /// Where its range and position are kept. Each section has a slot, and then each device.
    pub slot: usize,
    section: usize,
    /// A single's bus.
    pub member: usize,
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
    /// By slot.
    pub ranges: Vec<Range>,
    pub draws: Draws,
    /// The singles in order of member, then the pools that can move.
    units: Vec<Unit>,
    singles: usize,
    /// For each device, the slot of the unit that it moves with.
    moves_with: Vec<usize>,
    moves: Vec<Move>,
    costs: Costs,
    /// The barrier's μ.
    pub barrier: F32s,
    /// Curvature added to every position, which shortens its steps.
    pub damping: F32s,
    /// The sum of all half ranges.
    pub reach: F32s,
}

impl Devices {
    pub fn singles(&self) -> &[Unit] {
        &self.units[..self.singles]
    }

    /// Sets each lane's loads and ranges, and sorts the devices into units.
    #[inline(always)]
    pub fn load<S: Simd>(&mut self, simd: S, model: &Model, tasks: &[Task; LANES]) {
        let sections = model.sections.len();
        let one_period = tasks.iter().all(|task| task.period == tasks[0].period);
        let costed = tasks.iter().any(|task| task.store_pull.is_some());
        self.draws.start(model, tasks, one_period);
        self.ranges
            .resize(sections + model.devices.len(), Range::default());
        self.ranges[..sections].fill(Range::default());
        self.units.clear();
        self.moves_with.clear();
        let mut reach = splat(simd, 0.0);
        for (device, slot) in model.devices.iter().zip(sections..) {
            let (middle, half, rounded) = range(
                simd,
                device,
                p_range(simd, model, device, tasks, one_period),
            );
            self.ranges[slot] = Range {
                middle: middle.into(),
                half: half.into(),
            };
            reach += half.re + half.im;
            let single = rounded || (costed && device.store.is_some());
            let pooled = if single { C32::zero(simd) } else { half };
            self.draws.add(
                device.member,
                middle,
                pooled,
                !one_period || device.store.is_some(),
            );
            if single {
                let shape = if rounded {
                    Shape::Rounded {
                        s_max: device.s_max,
                    }
                } else {
                    Shape::Rectangle
                };
                self.units.push(Unit {
                    slot,
                    section: device.section,
                    member: device.member,
                    store: device.store,
                    shape,
                });
                self.moves_with.push(slot);
            } else {
                self.ranges[device.section].middle.accumulate(middle);
                self.ranges[device.section].half.accumulate(half);
                self.moves_with.push(device.section);
            }
        }
        self.reach.store(reach);
        self.singles = self.units.len();
        for (slot, range) in self.ranges[..sections].iter().enumerate() {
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
        self.moves
            .resize(self.moves.len().max(self.units.len()), Move::default());
    }

    /// Sets the costs on positions: a task's pull on its stores, or else the spring.
    pub fn set_costs(&mut self, tasks: &[Task; LANES]) {
        let costs = &mut self.costs;
        costs.slopes.clear();
        costs.weight = F32s(tasks.map(|task| {
            if task.store_pull.is_some() {
                0.0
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
                let Range { middle, half } = &self.ranges[unit.slot];
                let offset = (middle.re.0[lane] - pull.outputs[store] as f32)
                    / half.re.0[lane].max(f32::MIN_POSITIVE);
                slope.re.0[lane] = pull.weight as f32 * offset.clamp(-1.0, 1.0);
            }
        }
    }

    /// Adds a cost that draws every unit towards the leader's position, and turns offsets from
    /// that position into positions.
    #[inline(always)]
    pub fn follow<S: Simd>(&mut self, simd: S, weight: f32, leader: &[C32s], offsets: &mut [C32s]) {
        self.costs.slopes.resize(self.units.len(), C32s::ZERO);
        self.costs.weight = F32s::splat(weight);
        let whole = splat(simd, 1.0);
        for (slope, unit) in self.costs.slopes.iter_mut().zip(&self.units) {
            let (led, offset) = (leader[unit.slot].load(simd), offsets[unit.slot].load(simd));
            slope.accumulate(led * -weight);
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
                (&self.ranges[unit.slot], &mut positions[unit.slot]);
            p.0[lane] = halfway(p.0[lane], middle.re.0[lane], half.re.0[lane]).clamp(-0.999, 0.999);
            q.0[lane] = halfway(q.0[lane], middle.im.0[lane], half.im.0[lane]).clamp(-0.999, 0.999);
        }
    }

    /// Fits positions that were found for other ranges to these. A single that has never moved
    /// starts from its section's pool.
    #[inline(always)]
    pub fn admit<S: Simd>(&self, simd: S, positions: &mut [C32s]) {
        for unit in self.singles() {
            let (own, pool) = (
                positions[unit.slot].load(simd),
                positions[unit.section].load(simd),
            );
            let new = own.norm_sqr().simd_eq(0.0);
            let mut position = C32::new(new.select(pool.re, own.re), new.select(pool.im, own.im));
            if let Shape::Rounded { s_max } = unit.shape {
                position = self.ranges[unit.slot]
                    .retract(position, splat(simd, s_max * s_max * (1.0 - 2e-4)));
            }
            positions[unit.slot].store(position);
        }
    }

    /// Copies every unit's position in the lanes where `chosen` is positive.
    #[inline(always)]
    pub fn copy_lanes<S: Simd>(&self, chosen: F32<S>, from: &[C32s], to: &mut [C32s]) {
        let (simd, chosen) = (chosen.simd, chosen.simd_gt(0.0));
        for unit in &self.units {
            let (new, old) = (from[unit.slot].load(simd), to[unit.slot].load(simd));
            to[unit.slot].store(C32::new(
                chosen.select(new.re, old.re),
                chosen.select(new.im, old.im),
            ));
        }
    }

    /// The outputs of the first `lanes` lanes, each in the day's order.
    #[inline(always)]
    pub fn outputs<S: Simd>(
        &self,
        simd: S,
        model: &Model,
        positions: &[C32s],
        lanes: usize,
    ) -> Vec<Vec<[f32; 2]>> {
        let mut outputs = vec![vec![[0.0; 2]; model.devices.len()]; lanes];
        let ranges = &self.ranges[model.sections.len()..];
        for ((device, range), &slot) in model.devices.iter().zip(ranges).zip(&self.moves_with) {
            let output = range.output(simd, positions[slot].load(simd));
            let (low, high) = output.re.interleave(output.im);
            let pairs = [low.to_array(), high.to_array()];
            for (outputs, &pair) in outputs.iter_mut().zip(pairs.as_flattened().as_chunks().0) {
                outputs[device.index] = pair;
            }
        }
        outputs
    }
}

/// A device's least and most P in each lane.
#[inline(always)]
fn p_range<S: Simd>(
    simd: S,
    model: &Model,
    device: &Device,
    tasks: &[Task; LANES],
    one_period: bool,
) -> [F32<S>; 2] {
    let [least, most] = model.periods[tasks[0].period].p_range[device.index];
    let (mut least, mut most) = (F32s::splat(least), F32s::splat(most));
    if !one_period {
        for (lane, task) in tasks.iter().enumerate() {
            [least.0[lane], most.0[lane]] = model.periods[task.period].p_range[device.index];
        }
    }
    let (least, most) = (least.load(simd), most.load(simd));
    let Some(store) = device.store else {
        return [least, most];
    };
    let (mut low, mut high) = (least, most);
    // Neighbouring lanes mostly share their bounds, which are then set together.
    let mut lane = 0;
    for run in tasks.chunk_by(|a, b| std::ptr::eq(a.store_power, b.store_power)) {
        let [from, to] = run[0]
            .store_power
            .get(store)
            .map_or([f32::MIN, f32::MAX], |asked| asked.map(|p| p as f32));
        let onward = LANE_NUMBERS.load(simd).simd_ge(lane as f32);
        (low, high) = (
            onward.select(splat(simd, from), low),
            onward.select(splat(simd, to), high),
        );
        lane += run.len();
    }
    [low.max(least).min(most), high.max(least).min(most)]
}

const LANE_NUMBERS: F32s = F32s([
    0., 1., 2., 3., 4., 5., 6., 7., 8., 9., 10., 11., 12., 13., 14., 15.,
]);

/// The middle and half of a device's ranges, and whether its apparent-power limit cuts them.
#[inline(always)]
fn range<S: Simd>(simd: S, device: &Device, [least, most]: [F32<S>; 2]) -> (C32<S>, C32<S>, bool) {
    let bound = device.s_max * device.s_max;
    let (mut q_least, mut q_most) = (
        splat(simd, device.q_range[0]),
        splat(simd, device.q_range[1]),
    );
    let furthest = most.max(-least);
    let mut rounded = C32::new(furthest, q_most.max(-q_least))
        .norm_sqr()
        .simd_gt(bound)
        .any_true();
    if rounded {
        let nearest = least.max(-most).max(0.0);
        let room = (-nearest).mul_add(nearest, bound).max(0.0).sqrt();
        q_most = room.min(q_most).max(q_least);
        q_least = (-room).max(q_least).min(q_most);
        rounded = C32::new(furthest, q_most.max(-q_least))
            .norm_sqr()
            .simd_gt(bound * 1.000_001)
            .any_true();
    }
    let half = C32::new((most - least).max(0.0), q_most - q_least) * 0.5;
    (C32::new(least, q_least) + half, half, rounded)
}
