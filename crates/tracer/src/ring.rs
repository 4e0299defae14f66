//! The state that lanes carry from one solve to the next.

use grid::lanes::{C32, C32s, F32, F32s, Simd, dispatch, prelude::*};
use num_complex::Complex32;

use crate::LANES;
use crate::algebra::{choose, mask, splat};
use crate::limits::Limits;
use crate::model::Model;
use crate::plan::Order;

/// Sixteen lanes' last solutions, from which their next solves start. A new lane starts cold.
#[derive(Clone, Default)]
pub struct Ring {
    pub(crate) leader: Path,
    /// Its positions are offsets from the leader's.
    pub(crate) follower: Path,
    pub(crate) orders: [Order; LANES],
    /// For each section, as the leader left it.
    pub(crate) estimates: Vec<Estimate>,
}

/// A section's last voltage and price, which save the next solve its first sweep.
#[derive(Clone, Copy, Default)]
pub(crate) struct Estimate {
    /// How far its `w` is above the interface's.
    pub rise: F32s,
    /// In the core, the part of its voltage across that at no load.
    pub lean: F32s,
    pub price: C32s,
}

/// One lane's solution, in about four bytes a device and end.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Seed {
    /// None for a path that is cold.
    paths: [Option<SeedPath>; 2],
    order: Order,
    estimates: Vec<([f32; 2], Complex32)>,
}

#[derive(Clone, Debug, PartialEq)]
struct SeedPath {
    shape: Shape,
    positions: Vec<[i16; 2]>,
    multipliers: Vec<(Site, f32)>,
    tether: Complex32,
}

/// The numbers of devices, sections and current limits. A solution is of no use to a model with others.
type Shape = [usize; 3];

/// Where a multiplier belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Site {
    /// The multiplier is negative for the node's lower limit.
    Voltage(u32),
    Current(u32),
}

/// The lanes' solutions at one end of the band.
#[derive(Clone, Default)]
pub(crate) struct Path {
    shape: Shape,
    pub warm: [bool; LANES],
    /// For each slot, P and Q from −1 to 1 of their ranges.
    pub positions: Vec<C32s>,
    /// In order of site, and only where some lane has one.
    multipliers: Vec<(Site, F32s)>,
    /// The interface's price of power, plus the goal's direction.
    pub tether: C32s,
}

/// A seed's steps for each unit of position. An offset may be as large as 2.
const POSITION_STEPS: f32 = 16_384.0;

impl Ring {
    /// A lane's last solution.
    pub fn seed(&self, lane: usize) -> Seed {
        let paths =
            [&self.leader, &self.follower].map(|path| path.warm[lane].then(|| path.seed(lane)));
        let estimates = self.estimates.iter().filter(|_| self.leader.warm[lane]);
        Seed {
            paths,
            estimates: estimates
                .map(|estimate| {
                    (
                        [estimate.rise.0[lane], estimate.lean.0[lane]],
                        estimate.price.lane(lane),
                    )
                })
                .collect(),
            order: self.orders[lane],
        }
    }

    /// Makes a lane start from `seed`. The default seed makes it start cold.
    pub fn set(&mut self, lane: usize, seed: &Seed) {
        self.orders[lane] = seed.order;
        lengthen(&mut self.estimates, seed.estimates.len());
        for (estimate, &([rise, lean], price)) in self.estimates.iter_mut().zip(&seed.estimates) {
            (estimate.rise.0[lane], estimate.lean.0[lane]) = (rise, lean);
            estimate.price.set_lane(lane, price);
        }
        for (path, seed) in [&mut self.leader, &mut self.follower]
            .into_iter()
            .zip(&seed.paths)
        {
            path.warm[lane] = false;
            if let Some(seed) = seed {
                path.set(lane, seed);
            }
        }
    }

    /// Starts every lane cold unless its solution has this model's shape.
    pub(crate) fn fit(&mut self, model: &Model) {
        let shape = [
            model.devices.len(),
            model.sections.len(),
            model.current_limits(),
        ];
        self.leader.reshape(shape);
        self.follower.reshape(shape);
        self.estimates
            .resize(model.sections.len(), Estimate::default());
    }

    /// Gives the cold lanes a flat profile, at the price that their goals set.
    #[inline(always)]
    pub(crate) fn flatten<S: Simd>(&mut self, simd: S, direction: &C32s) {
        if self.leader.warm == [true; LANES] {
            return;
        }
        let warm = mask(simd, self.leader.warm);
        for Estimate { rise, lean, price } in &mut self.estimates {
            rise.store(warm.select(rise.load(simd), splat(simd, 0.0)));
            lean.store(warm.select(lean.load(simd), splat(simd, 0.0)));
            price.store(choose(warm, price.load(simd), -direction.load(simd)));
        }
    }

    /// Makes room for the positions of this many slots.
    pub(crate) fn widen(&mut self, slots: usize) {
        lengthen(&mut self.leader.positions, slots);
        lengthen(&mut self.follower.positions, slots);
    }
}

fn lengthen<T: Clone + Default>(list: &mut Vec<T>, least: usize) {
    list.resize(list.len().max(least), T::default());
}

impl Path {
    fn reshape(&mut self, shape: Shape) {
        if shape != self.shape {
            *self = Self {
                shape,
                ..Self::default()
            };
        }
    }

    /// Returns some lanes to the middle of every range, with no multipliers.
    pub fn clear(&mut self, lanes: [bool; LANES]) {
        if !lanes.contains(&true) {
            return;
        }
        dispatch!(simd => {
            let cleared = mask(simd, lanes);
            for position in self.positions.iter_mut().chain([&mut self.tether]) {
                position.store(choose(cleared, C32::zero(simd), position.load(simd)));
            }
            for (_, multiplier) in &mut self.multipliers {
                multiplier.store(cleared.select(splat(simd, 0.0), multiplier.load(simd)));
            }
        });
    }

    /// Starts a follower's cold lanes from the leader's positions, which is as good as warm.
    pub fn warm_up(&mut self) {
        self.clear(self.warm.map(|warm| !warm));
        self.warm = [true; LANES];
    }

    fn seed(&self, lane: usize) -> SeedPath {
        let quantise = |position: f32| (position * POSITION_STEPS) as i16;
        let positions = self.positions.iter().map(|position| position.lane(lane));
        let multipliers = self
            .multipliers
            .iter()
            .map(|(site, lanes)| (*site, lanes.0[lane]));
        SeedPath {
            shape: self.shape,
            positions: positions
                .map(|position| [quantise(position.re), quantise(position.im)])
                .collect(),
            multipliers: multipliers
                .filter(|&(_, multiplier)| multiplier != 0.0)
                .collect(),
            tether: self.tether.lane(lane),
        }
    }

    fn set(&mut self, lane: usize, seed: &SeedPath) {
        self.reshape(seed.shape);
        lengthen(&mut self.positions, seed.positions.len());
        self.warm[lane] = true;
        self.tether.set_lane(lane, seed.tether);
        let positions = seed.positions.iter().chain(std::iter::repeat(&[0; 2]));
        for (position, &[p, q]) in self.positions.iter_mut().zip(positions) {
            position.set_lane(lane, Complex32::new(p.into(), q.into()) / POSITION_STEPS);
        }
        for (_, multiplier) in &mut self.multipliers {
            multiplier.0[lane] = 0.0;
        }
        for &(site, multiplier) in &seed.multipliers {
            let place = self
                .multipliers
                .binary_search_by_key(&site, |&(site, _)| site);
            let place = place.unwrap_or_else(|place| {
                self.multipliers.insert(place, (site, F32s::ZERO));
                place
            });
            self.multipliers[place].1.0[lane] = multiplier;
        }
    }

    /// Watches the limits that have multipliers.
    #[inline(always)]
    pub fn recall<S: Simd>(&self, simd: S, limits: &mut Limits) {
        for (site, multiplier) in &self.multipliers {
            let multiplier = multiplier.load(simd);
            match *site {
                Site::Voltage(section) => {
                    let voltage = limits.watch_voltage(section as usize);
                    voltage.price.multiplier.store(multiplier.abs());
                    voltage.side.store(splat(simd, 1.0).copysign(multiplier));
                }
                Site::Current(place) => {
                    let current = limits.watch_current(place as usize);
                    current.price.multiplier.store(multiplier);
                }
            }
        }
    }

    /// Keeps the multipliers that are not zero.
    pub fn remember(&mut self, limits: &Limits) {
        let [_, sections, places] = self.shape;
        self.multipliers.clear();
        dispatch!(simd => {
            for section in 0..sections {
                if let Some(voltage) = limits.voltage(section) {
                    let signed = voltage.price.multiplier.load(simd) * voltage.side.load(simd);
                    self.keep_multiplier(Site::Voltage(section as u32), signed);
                }
            }
            for place in 0..places {
                if let Some(current) = limits.current(place) {
                    let multiplier = current.price.multiplier.load(simd);
                    self.keep_multiplier(Site::Current(place as u32), multiplier);
                }
            }
        });
    }

    #[inline(always)]
    fn keep_multiplier<S: Simd>(&mut self, site: Site, multiplier: F32<S>) {
        if multiplier.abs().simd_gt(0.0).any_true() {
            self.multipliers.push((site, multiplier.into()));
        }
    }
}
