//! What each bus draws and each device gives, as functions of the units' positions.
//!
//! Every sweep reads all of this, so it is kept small. A **plain** device has the same rectangle in
//! every lane and in every trace of a period. Only the **others** have lanes of their own.

use grid::lanes::{C32, C32s, Simd, prelude::*, transposed};
use num_complex::Complex32;

use super::answer::Range;
use crate::LANES;
use crate::algebra::{by_parts_add, splat};
use crate::model::{Device, Model, Pairs};

/// The middle and half of a range that all lanes share.
#[derive(Clone, Copy, Default)]
pub struct Plain {
    pub middle: Complex32,
    pub half: Complex32,
}

/// What a bus gives: its loads and its plain devices, which move with the pool, and then some others.
#[derive(Clone, Copy, Default)]
struct Supply {
    plain: Plain,
    /// The first of its others, and one past the last.
    others: [u32; 2],
}

/// A device gives the sum of a plain range and one with lanes, of which one is empty.
#[derive(Clone, Copy, Default)]
struct Source {
    plain: Plain,
    range: u32,
    slot: u32,
}

/// A device that isn't plain.
#[derive(Clone, Copy)]
pub struct Other {
    /// Among the model's devices.
    pub place: u32,
    slot: u32,
}

#[derive(Default)]
pub struct Powers {
    /// By member.
    supplies: Vec<Supply>,
    /// Each member's fixed loads, if the lanes' periods differ.
    demands: Vec<C32s>,
    /// In order of member.
    pub others: Vec<Other>,
    /// An empty range, and then that of each other.
    ranges: Vec<Range>,
    /// In the day's order.
    sources: Vec<Source>,
    /// For each section, the sum of its plain ranges and how many others it has.
    pub sections: Vec<(Plain, usize)>,
}

/// Reads what the members give at some positions.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    supplies: &'a [Supply],
    demands: &'a [C32s],
    others: &'a [Other],
    ranges: &'a [Range],
    pub positions: &'a [C32s],
}

impl Plain {
    /// A device's range, unless it is a store's or its apparent-power limit cuts a corner.
    #[inline(always)]
    fn of(device: &Device, p_range: Complex32) -> Option<Self> {
        let (least, most) = (p_range.re, p_range.im);
        let (q_least, q_most) = (device.q_range.re, device.q_range.im);
        let corner = Complex32::new(most.max(-least), q_most.max(-q_least));
        let half = Complex32::new(most - least, q_most - q_least) * 0.5;
        let middle = Complex32::new(least, q_least) + half;
        let is_plain = device.store.is_none() && corner.norm_sqr() <= device.s_max * device.s_max;
        is_plain.then_some(Self { middle, half })
    }

    #[inline(always)]
    fn widen(&mut self, other: Self) {
        self.middle += other.middle;
        self.half += other.half;
    }

    #[inline(always)]
    fn output<S: Simd>(&self, position: C32<S>) -> C32<S> {
        let simd = position.re.simd;
        by_parts_add(
            C32::splat(simd, self.half),
            position,
            C32::splat(simd, self.middle),
        )
    }
}

impl Powers {
    /// Sets each lane's fixed loads, and sorts out the plain devices. There are none if the lanes'
    /// periods differ.
    #[inline(always)]
    pub fn sort<S: Simd>(&mut self, simd: S, model: &Model, periods: [usize; LANES]) {
        let shared = (periods == [periods[0]; LANES]).then(|| &model.periods[periods[0]]);
        self.supplies.clear();
        self.demands.clear();
        if let Some(period) = shared {
            let supply = |demand: Complex32| Supply {
                plain: Plain {
                    middle: -demand,
                    half: Complex32::ZERO,
                },
                others: [0; 2],
            };
            self.supplies.extend(period.demand.iter().map(supply));
        } else {
            self.supplies.resize(model.members.len(), Supply::default());
            let demands = periods.map(|period| &model.periods[period].demand);
            self.demands
                .reserve_exact(model.members.len().next_multiple_of(Pairs::IN_TILE));
            for first in (0..model.members.len()).step_by(Pairs::IN_TILE) {
                for demand in Pairs::tile(simd, demands, first) {
                    self.demands.push(demand.into());
                }
            }
        }
        self.others.clear();
        self.sections.clear();
        self.sections
            .resize(model.sections.len(), Default::default());
        self.sources.resize(model.devices.len(), Source::default());
        for (place, device) in model.devices.iter().enumerate() {
            let plain = shared.and_then(|period| Plain::of(device, period.p_range.get(place)));
            self.add(place, device, plain);
        }
        self.ranges.resize(self.others.len() + 1, Range::default());
    }

    #[inline(always)]
    fn add(&mut self, place: usize, device: &Device, plain: Option<Plain>) {
        let (supply, slot) = (&mut self.supplies[device.member], device.section as u32);
        let (pool, others) = &mut self.sections[device.section];
        let mut source = Source {
            slot,
            ..Source::default()
        };
        if let Some(plain) = plain {
            supply.plain.widen(plain);
            pool.widen(plain);
            source.plain = plain;
        } else {
            let place = place as u32;
            self.others.push(Other { place, slot });
            source.range = self.others.len() as u32;
            let earlier = supply.others[1] - supply.others[0];
            supply.others = [source.range - 1 - earlier, source.range];
            *others += 1;
        }
        self.sources[device.index] = source;
    }

    /// Gives one of the others its range, and the slot that it moves with.
    #[inline(always)]
    pub fn set(&mut self, other: usize, device: &Device, range: Range, slot: usize) {
        self.ranges[other + 1] = range;
        self.others[other].slot = slot as u32;
        self.sources[device.index].slot = slot as u32;
    }

    #[inline(always)]
    pub fn reader<'a>(&'a self, positions: &'a [C32s]) -> Reader<'a> {
        Reader {
            supplies: &self.supplies,
            demands: &self.demands,
            others: &self.others,
            ranges: &self.ranges[1..][..self.others.len()],
            positions,
        }
    }

    /// The outputs of the first `lanes` lanes, each in the day's order.
    #[inline(always)]
    pub fn outputs<S: Simd>(
        &self,
        simd: S,
        positions: &[C32s],
        lanes: usize,
    ) -> Vec<Vec<[f32; 2]>> {
        let room = self.sources.len().next_multiple_of(Pairs::IN_TILE);
        let mut outputs: Vec<Vec<[f32; 2]>> =
            (0..lanes).map(|_| Vec::with_capacity(room)).collect();
        let mut rows = [splat(simd, 0.0); LANES];
        for sources in self.sources.chunks(Pairs::IN_TILE) {
            for (pair, source) in rows.as_chunks_mut().0.iter_mut().zip(sources) {
                let position = positions[source.slot as usize].load(simd);
                let output = source.plain.output(position)
                    + self.ranges[source.range as usize].output(simd, position);
                *pair = [output.re, output.im];
            }
            for (outputs, row) in outputs.iter_mut().zip(&transposed(rows)) {
                outputs.extend_from_slice(row.to_array().as_chunks().0);
            }
        }
        for outputs in &mut outputs {
            outputs.truncate(self.sources.len());
        }
        outputs
    }
}

impl Reader<'_> {
    /// What a member gives, while its section's pool is at `pool`.
    #[inline(always)]
    pub fn given<S: Simd>(&self, member: usize, pool: C32<S>) -> C32<S> {
        let (simd, supply) = (pool.re.simd, &self.supplies[member]);
        let mut given = supply.plain.output(pool);
        if let Some(demand) = self.demands.get(member) {
            given -= demand.load(simd);
        }
        for other in supply.others[0] as usize..supply.others[1] as usize {
            let position = &self.positions[self.others[other].slot as usize];
            given += self.ranges[other].output(simd, position.load(simd));
        }
        given
    }
}
