//! Chooses the *laterals*: whole subtrees that the proof bounds as one. The rest is the *trunk*.
//!
//! A lateral's terms are sums over its rows with fixed weights, so they need no sweep. Its gains
//! have no sign, and its buses share one bound on their voltages' rise. Any subtree whose branches
//! have no negative resistance or reactance is sound. One that would lose much stays in the trunk.

use std::cmp::Reverse;
use std::ops::Range;

use grid::lanes::F32s;
use grid::{Complex, Day};
use num_complex::Complex32;

use super::disc::abs;
use super::layout::Layout;
use super::row::{Row, Slots};
use crate::physics::lanes::LANES;

/// By how much a lateral may overstate a squared voltage's rise, between rest and all of its devices
/// at full power. A centre has about a hundred times as much room.
const MOST_LOOSENESS: f64 = 1e-3;
/// Its losses count against each current limit in it. This is their most, as a share of one that may bind.
const MOST_LOSS_SHARE: f64 = 0.1;
/// A bundle has at most this many blocks of rows, so that its states stay in the second cache.
const MOST_BLOCKS: usize = 12;
const MOST_ROWS: usize = MOST_BLOCKS * LANES;

/// Up to 16 laterals. In every block of 16 rows, each has the same few lanes.
#[derive(Clone, Debug)]
pub struct Bundle {
    /// Their places among the model's.
    pub laterals: Range<usize>,
    /// Each has two to the power of this many lanes.
    pub folds: u32,
    /// The first 16 stand for the buses that they hang from.
    pub rows: Vec<Row>,
    /// For each lateral, the slot in which a sweep leaves what it passes on.
    pub tops: Vec<u32>,
    /// For each further block: r, x, and the most that any w in the lateral rises if l falls by 1.
    pub weights: Vec<[F32s; 3]>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Lateral {
    /// The trunk's row that it hangs from, and that row's place among the feeds.
    pub parent: usize,
    pub feed: usize,
    pub rows: usize,
    /// The greatest sum of |z| down to any of its buses.
    pub depth: f32,
    /// Below the cosine between any two of its z.
    pub alignment: f32,
    /// The most of |z| / (r + x).
    pub slant: f32,
}

/// What a bus's subtree and its branch come to, with every device at full power.
#[derive(Clone, Copy)]
pub struct Estimate {
    flow: f64,
    /// The direction and size of its losses.
    pub loss: Complex,
    /// The greatest voltage drop within it.
    drop: f64,
    /// How far its losses move a squared voltage: as a lateral would have it, and truly.
    rises: [f64; 2],
    rows: usize,
    /// The least rating that may bind, of a branch with others below it.
    rating: f64,
    has_one_range: bool,
    pub is_lateral: bool,
}

/// For each bus. `ratings` has each one's branch's, as a flow.
pub fn estimates(day: &Day, layout: &Layout, ratings: &[f64], wanted: bool) -> Vec<Estimate> {
    let buses = &day.network.buses;
    let empty = |bus: usize| Estimate {
        flow: 0.0,
        loss: Complex::ZERO,
        drop: 0.0,
        rises: [0.0; 2],
        rows: 0,
        rating: f64::INFINITY,
        has_one_range: true,
        is_lateral: wanted && bus >= day.network.core,
    };
    let mut estimates: Vec<Estimate> = (0..buses.len()).map(empty).collect();
    for device in &day.devices {
        estimates[device.bus].flow += device.size();
    }
    for &bus in layout.order[1..].iter().rev() {
        let (z, parent) = (layout.impedances[bus].centre, layout.parents[bus]);
        let own = &mut estimates[bus];
        own.pass(z, ratings[bus]);
        let own = *own;
        let range = |bus: usize| [buses[bus].v_min, buses[bus].v_max];
        estimates[parent].join(own, range(bus) == range(parent));
    }
    estimates
}

impl Estimate {
    /// Goes up through its own branch.
    fn pass(&mut self, z: Complex, rating: f64) {
        if self.rows > 0 && self.flow > 0.5 * rating {
            self.rating = self.rating.min(rating);
        }
        self.flow = self.flow.min(rating);
        let drop = abs(z) * self.flow;
        self.rises[0] += drop * drop + 2.0 * abs(z) * abs(self.loss);
        self.rises[1] += drop * drop + 2.0 * (z * self.loss).re;
        self.loss += z.conj() * self.flow * self.flow;
        (self.drop, self.rows) = (self.drop + drop, self.rows + 1);

        // Its gains and its range of w each widen a term by twice the drop. Where the limits differ,
        // the bus that binds may be the one that rises least.
        let truly = self.rises[1] * f64::from(self.has_one_range);
        self.is_lateral &= z.re >= 0.0
            && z.im >= 0.0
            && self.rows <= MOST_ROWS
            && self.rises[0] * (1.0 + 4.0 * self.drop) - truly <= MOST_LOOSENESS
            && abs(self.loss) <= MOST_LOSS_SHARE * self.rating;
    }

    fn join(&mut self, child: Self, has_its_range: bool) {
        self.flow += child.flow;
        self.loss += child.loss;
        self.drop = self.drop.max(child.drop);
        self.rises[0] += child.rises[0];
        self.rises[1] = self.rises[1].max(child.rises[1]);
        self.rows += child.rows;
        self.rating = self.rating.min(child.rating);
        self.has_one_range &= child.has_one_range && has_its_range;
        self.is_lateral &= child.is_lateral;
    }
}

/// Each lateral's buses, its top first and each after its parent. The largest come first, so that
/// those of a bundle are alike.
pub fn members(layout: &Layout, estimates: &[Estimate]) -> Vec<Vec<usize>> {
    let (mut laterals, mut lateral_of) = (Vec::new(), vec![None; estimates.len()]);
    for &bus in layout.order.iter().filter(|&&it| estimates[it].is_lateral) {
        let lateral = lateral_of[layout.parents[bus]].unwrap_or_else(|| {
            laterals.push(Vec::new());
            laterals.len() - 1
        });
        laterals[lateral].push(bus);
        lateral_of[bus] = Some(lateral);
    }
    laterals.sort_by_key(|buses| Reverse(buses.len()));
    laterals
}

impl Bundle {
    /// Takes as many of the laterals' `members` as fit, from `first` on. `of_buses` has every bus's
    /// row, and `idle` changes nothing. Also returns its number of slots.
    pub fn new(
        (members, first): (&[Vec<usize>], usize),
        layout: &Layout,
        (of_buses, idle): (&[Row], &Row),
    ) -> (Self, usize) {
        let lanes = members[first]
            .len()
            .div_ceil(MOST_BLOCKS)
            .next_power_of_two();
        let blocks = members[first].len().div_ceil(lanes);
        let mut bundle = Self {
            laterals: first..members.len().min(first + LANES / lanes),
            folds: lanes.ilog2(),
            rows: vec![idle.clone(); (1 + blocks) * LANES],
            tops: Vec::new(),
            weights: vec![[F32s::ZERO; 3]; blocks],
        };
        for (lateral, buses) in members[bundle.laterals.clone()].iter().enumerate() {
            for (member, &bus) in buses.iter().enumerate() {
                let parent = buses.iter().position(|&it| it == layout.parents[bus]);
                let parent = parent.map_or(lateral, |parent| bundle.place(lateral, parent)) as u32;
                let place = bundle.place(lateral, member);
                bundle.rows[place] = Row {
                    parent,
                    ..of_buses[bus].clone()
                };
            }
        }

        let mut slots = Slots::new(bundle.rows.len());
        for (index, row) in bundle.rows.iter_mut().enumerate().skip(LANES).rev() {
            row.from = slots.read(index);
            row.outlet = slots.add_to(row.parent as usize);
        }
        bundle.tops = (0..bundle.laterals.len())
            .map(|it| slots.read(it))
            .collect();
        let depths = depths(&bundle.rows);
        for (index, row) in bundle.rows.iter().enumerate().skip(LANES) {
            let rise = row.z.size * (depths[index] + depths[row.parent as usize]);
            let own = [row.z.value.re, row.z.value.im, rise];
            for (weights, own) in bundle.weights[index / LANES - 1].iter_mut().zip(own) {
                weights.0[index % LANES] = own;
            }
        }
        (bundle, slots.count)
    }

    /// The row of one of its laterals' members.
    #[inline(always)]
    pub fn place(&self, lateral: usize, member: usize) -> usize {
        let block = member >> self.folds;
        (1 + block) * LANES + (lateral << self.folds) + member - (block << self.folds)
    }

    /// The rows of one of its laterals, which has `count`. Each is after its parent.
    #[inline(always)]
    pub fn places(
        &self,
        lateral: usize,
        count: usize,
    ) -> impl DoubleEndedIterator<Item = usize> + Clone {
        (0..count).map(move |member| self.place(lateral, member))
    }

    /// Its laterals, given their numbers of rows. They hang from nothing yet.
    pub fn describe(&self, counts: impl Iterator<Item = usize>) -> impl Iterator<Item = Lateral> {
        let depths = depths(&self.rows);
        counts.enumerate().map(move |(lateral, rows)| {
            let places = self.places(lateral, rows);
            let units = places
                .clone()
                .map(|place| self.rows[place].z)
                .map(|z| z.value / z.size);
            let by_angle = |one: &Complex32, other: &Complex32| {
                (one.im - one.re).total_cmp(&(other.im - other.re))
            };
            let flattest = units.clone().min_by(by_angle).unwrap_or_default();
            let steepest = units.max_by(by_angle).unwrap_or_default();
            Lateral {
                rows,
                depth: places.map(|place| depths[place]).fold(0.0, f32::max),
                alignment: (flattest * steepest.conj()).re - 1e-3,
                slant: 1.001 / flattest.l1_norm().min(steepest.l1_norm()),
                ..Lateral::default()
            }
        })
    }
}

/// For each row of a bundle, the sum of |z| down to its bus.
fn depths(rows: &[Row]) -> Vec<f32> {
    let mut depths = vec![0.0; rows.len()];
    for (index, row) in rows.iter().enumerate().skip(LANES) {
        depths[index] = depths[row.parent as usize] + row.z.size;
    }
    depths
}
