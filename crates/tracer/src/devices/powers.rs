//! What each bus draws and each device gives, as functions of the units' positions.
//!
//! Every sweep reads all of this, so it is kept small. A **plain** device has the same rectangle in
//! every lane and in every trace of a period. Only the **others** have lanes of their own.

use grid::cache::{ahead, prefetch, prefetch_one};
use grid::lanes::{C32, C32s, Simd};
use num_complex::Complex32;

use super::Single;
use super::answer::Range;
use crate::LANES;
use crate::algebra::by_parts_add;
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
    /// The first of its others, and one past the last.
    others: [u32; 2],
}

/// A device gives the sum of a plain range and one with lanes, of which one is empty.
#[derive(Clone, Copy, Default)]
pub struct Source {
    plain: Plain,
    other: u32,
    pub slot: u32,
}

/// A device that isn't plain.
#[derive(Clone, Copy, Default)]
pub struct Other {
    /// Among the model's devices.
    pub place: u32,
    pub slot: u32,
}

#[derive(Default)]
pub struct Powers {
    /// By member.
    supplies: Vec<Supply>,
    /// Each member's fixed loads, if the lanes' periods differ.
    demands: Vec<C32s>,
    /// An empty one, and then the rest in order of member.
    pub others: Vec<Other>,
    /// For each of those.
    pub ranges: Vec<Range>,
    /// In the day's order.
    pub sources: Vec<Source>,
    /// For each section, the sum of its plain half ranges and how many others it has.
    pub sections: Vec<(Complex32, u32)>,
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
        let (q_least, q_most) = match device.stops && most <= 0.0 {
            true => (0.0, 0.0),
            false => (device.q_range.re, device.q_range.im),
        };
        let half = Complex32::new(most - least, q_most - q_least) * 0.5;
        let middle = Complex32::new(least, q_least) + half;
        let fits = (most <= device.p_at_full_q) & (-least <= device.p_at_full_q);
        (device.store.is_none() & fits).then_some(Self { middle, half })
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
    pub fn new(model: &Model) -> Self {
        Self {
            supplies: vec![Supply::default(); model.members.len()],
            others: vec![Other::default(); model.devices.len() + 1],
            ranges: Vec::with_capacity(model.devices.len() + Pairs::IN_TILE),
            sources: vec![Source::default(); model.devices.len()],
            sections: vec![Default::default(); model.sections.len()],
            ..Self::default()
        }
    }

    /// Sets each lane's fixed loads, and sorts out the plain devices. There are none if the lanes'
    /// loads differ.
    #[inline(always)]
    pub fn sort<S: Simd>(&mut self, simd: S, model: &Model, periods: [usize; LANES]) {
        let (period, pair) = (&model.periods[periods[0]], model.pair(periods));
        let (twin, is_shared) = (pair.map_or(period, |it| it[1]), pair.is_some());
        let scale = -f32::from(is_shared);
        for (supply, demand) in self
            .supplies
            .iter_mut()
            .map(ahead)
            .zip(period.demand.all().iter().map(ahead))
        {
            *supply = Supply::default();
            supply.plain.middle = Complex32::new(demand[0], demand[1]) * scale;
        }
        let tiles = model.members.len().div_ceil(Pairs::IN_TILE) * usize::from(!is_shared);
        self.demands.resize(tiles * Pairs::IN_TILE, C32s::ZERO);
        let demands = periods.map(|period| &model.periods[period].demand);
        for (index, tile) in self.demands.chunks_exact_mut(Pairs::IN_TILE).enumerate() {
            for (lanes, demand) in tile.iter_mut().zip(Pairs::tile(simd, demands, index)) {
                lanes.store(demand);
            }
        }
        prefetch(&self.sources);
        self.sections.fill(Default::default());
        let mut count = 1;
        let p_ranges = period
            .p_range
            .all()
            .iter()
            .map(ahead)
            .zip(twin.p_range.all().iter().map(ahead));
        for (place, (device, (p_range, twins))) in
            model.devices.iter().map(ahead).zip(p_ranges).enumerate()
        {
            let plain = Plain::of(device, Complex32::new(p_range[0], p_range[1]));
            let plain = plain.filter(|_| is_shared & (p_range == twins));
            let (is_other, plain) = (u32::from(plain.is_none()), plain.unwrap_or_default());
            let (supply, slot) = (&mut self.supplies[device.member as usize], device.section);
            supply.plain.middle += plain.middle;
            supply.plain.half += plain.half;
            supply.others = [
                count + supply.others[0] - supply.others[1],
                count + is_other,
            ];
            let (half, others) = &mut self.sections[slot as usize];
            (*half, *others) = (*half + plain.half, *others + is_other);
            self.others[count as usize] = Other {
                place: place as u32,
                slot,
            };
            self.sources[device.index as usize] = Source {
                plain,
                other: count * is_other,
                slot,
            };
            count += is_other;
        }
        let ranges = self.ranges.len().max(count as usize);
        self.ranges.resize(ranges, Range::default());
    }

    #[inline(always)]
    pub fn with_ranges<'a>(
        &'a self,
        singles: &'a [Single],
    ) -> impl Iterator<Item = (&'a Single, &'a Range)> {
        let ranges = &self.ranges[..];
        singles
            .iter()
            .map(move |single| (single, &ranges[single.other as usize]))
    }

    /// The middle of each section's pool.
    #[inline(always)]
    pub fn middles<S: Simd>(&self, simd: S, model: &Model) -> Vec<C32s> {
        let mut middles = vec![C32s::ZERO; model.sections.len()];
        for source in &self.sources {
            if let Some(middle) = middles.get_mut(source.slot as usize) {
                let own = self.ranges[source.other as usize].middle.load(simd);
                middle.accumulate(own + C32::splat(simd, source.plain.middle));
            }
        }
        middles
    }

    #[inline(always)]
    pub fn reader<'a>(&'a self, positions: &'a [C32s]) -> Reader<'a> {
        Reader {
            supplies: &self.supplies,
            demands: &self.demands,
            others: &self.others[..self.ranges.len()],
            ranges: &self.ranges,
            positions,
        }
    }

    /// What one of the day's devices gives.
    #[inline(always)]
    pub fn output<S: Simd>(&self, simd: S, positions: &[C32s], device: usize) -> C32<S> {
        if let Some(later) = self.sources.get(device + LANES) {
            prefetch_one(&self.ranges, later.other as usize);
        }
        let source = ahead(&self.sources[device]);
        let position = positions[source.slot as usize].load(simd);
        source.plain.output(position) + self.ranges[source.other as usize].output(simd, position)
    }
}

impl<'a> Reader<'a> {
    /// Some members' supplies, and their fixed loads if those have lanes.
    #[inline(always)]
    pub fn supplies(&self, members: std::ops::Range<usize>) -> (&'a [Supply], &'a [C32s]) {
        let demands = self.demands.get(members.clone()).unwrap_or_default();
        (&self.supplies[members], demands)
    }

    /// What a member gives, while its section's pool is at `pool`.
    #[inline(always)]
    pub fn given<S: Simd>(&self, member: usize, pool: C32<S>) -> C32<S> {
        self.given_by(&self.supplies[member], self.demands.get(member), pool)
    }

    #[inline(always)]
    pub fn given_by<S: Simd>(
        &self,
        supply: &Supply,
        demand: Option<&C32s>,
        pool: C32<S>,
    ) -> C32<S> {
        let (simd, mut given) = (pool.re.simd, supply.plain.output(pool));
        if let Some(demand) = demand {
            given -= ahead(demand).load(simd);
        }
        let mut other = supply.others[0];
        while other != supply.others[1] {
            let position = &self.positions[ahead(&self.others[other as usize]).slot as usize];
            given += ahead(&self.ranges[other as usize]).output(simd, position.load(simd));
            other += 1;
        }
        given
    }
}
