//! What each bus draws and each device gives, as functions of the units' positions.
//!
//! Every sweep reads all of this, so it is kept small. Most devices have the same range in every
//! lane, and only the others have lanes of their own.

use std::slice::Iter;

use grid::lanes::{C32, C32s, Simd, prelude::*, transposed};
use num_complex::Complex32;

use super::answer::Range;
use crate::LANES;
use crate::algebra::{by_parts, splat};
use crate::model::{Device, Model, Pairs};

/// The middle and half of a range that all lanes share.
#[derive(Clone, Copy, Default)]
pub struct Plain {
    pub middle: Complex32,
    pub half: Complex32,
}

/// What a bus gives: its loads and its plain devices, which move with the pool, and then some others.
#[derive(Clone, Copy, Default)]
pub struct Supply {
    plain: Plain,
    others: u32,
}

/// Where a device's range is.
#[derive(Clone, Copy)]
enum Source {
    Plain(Plain),
    Other(u32),
}

#[derive(Default)]
pub struct Powers {
    /// By member.
    pub supplies: Vec<Supply>,
    /// Each member's fixed loads, if the lanes' periods differ.
    demands: Vec<C32s>,
    /// The range and slot of each device that isn't plain, in order of member.
    ranges: Vec<Range>,
    slots: Vec<usize>,
    /// Each device's range and slot, in the day's order.
    sources: Vec<(Source, usize)>,
}

/// Reads what the members give, each in turn.
pub struct Reader<'a> {
    demands: Iter<'a, C32s>,
    others: std::iter::Zip<Iter<'a, Range>, Iter<'a, usize>>,
    positions: &'a [C32s],
}

impl Plain {
    #[inline(always)]
    fn output<S: Simd>(&self, position: C32<S>) -> C32<S> {
        let simd = position.re.simd;
        by_parts(C32::splat(simd, self.half), position) + C32::splat(simd, self.middle)
    }
}

impl Powers {
    /// Leaves only each lane's fixed loads, which may be `alike`.
    #[inline(always)]
    pub fn start<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        demands: [&Pairs; LANES],
        alike: bool,
    ) {
        let members = model.members.len();
        self.supplies.clear();
        self.demands.clear();
        self.ranges.clear();
        self.slots.clear();
        self.supplies.resize(members, Supply::default());
        self.sources
            .resize(model.devices.len(), (Source::Other(0), 0));
        if alike {
            for (member, supply) in self.supplies.iter_mut().enumerate() {
                supply.plain.middle = -demands[0].get(member);
            }
            return;
        }
        for first in (0..members).step_by(Pairs::IN_TILE) {
            for demand in Pairs::tile(simd, demands, first) {
                self.demands.push(demand.into());
            }
        }
    }

    /// Adds a device that moves with its section's pool.
    #[inline(always)]
    pub fn add_plain(&mut self, device: &Device, range: Plain) {
        let plain = &mut self.supplies[device.member].plain;
        plain.middle += range.middle;
        plain.half += range.half;
        self.sources[device.index] = (Source::Plain(range), device.section);
    }

    /// Adds a device that moves with some slot. Devices must come in order of member.
    #[inline(always)]
    pub fn add(&mut self, device: &Device, range: Range, slot: usize) {
        self.supplies[device.member].others += 1;
        self.sources[device.index] = (Source::Other(self.ranges.len() as u32), slot);
        self.ranges.push(range);
        self.slots.push(slot);
    }

    pub fn reader<'a>(&'a self, positions: &'a [C32s]) -> Reader<'a> {
        Reader {
            demands: self.demands.iter(),
            others: self.ranges.iter().zip(&self.slots),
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
        let mut outputs = vec![vec![[0.0; 2]; room]; lanes];
        let mut rows = [splat(simd, 0.0); LANES];
        for (tile, sources) in self.sources.chunks(Pairs::IN_TILE).enumerate() {
            for (pair, &(source, slot)) in rows.as_chunks_mut().0.iter_mut().zip(sources) {
                let position = positions[slot].load(simd);
                let output = match source {
                    Source::Plain(range) => range.output(position),
                    Source::Other(place) => self.ranges[place as usize].output(simd, position),
                };
                *pair = [output.re, output.im];
            }
            for (outputs, row) in outputs.iter_mut().zip(transposed(rows)) {
                row.store_slice(&mut outputs.as_flattened_mut()[tile * LANES..][..LANES]);
            }
        }
        for outputs in &mut outputs {
            outputs.truncate(self.sources.len());
        }
        outputs
    }
}

impl Reader<'_> {
    /// What the next member gives, while its section's pool is at `pool`.
    #[inline(always)]
    pub fn next<S: Simd>(&mut self, supply: &Supply, pool: C32<S>) -> C32<S> {
        let (simd, mut given) = (pool.re.simd, supply.plain.output(pool));
        if let Some(demand) = self.demands.next() {
            given -= demand.load(simd);
        }
        for (range, &slot) in self.others.by_ref().take(supply.others as usize) {
            given += range.output(simd, self.positions[slot].load(simd));
        }
        given
    }

    #[inline(always)]
    pub fn pool<S: Simd>(&self, simd: S, section: usize) -> C32<S> {
        self.positions[section].load(simd)
    }
}
