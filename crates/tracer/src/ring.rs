//! The state that lanes carry from one solve to the next.

use grid::lanes::{C32, C32s, F32s, Simd, dispatch, prelude::*};
use num_complex::Complex32;

use crate::LANES;
use crate::algebra::{choose, mask, splat};
use crate::limits::{Multipliers, Site};
use crate::model::Model;
use crate::plan::Order;

/// Sixteen lanes' last solutions, from which their next solves start. A new lane starts cold.
#[derive(Clone, Default)]
pub struct Ring {
    pub(crate) leader: Path,
    /// Its positions are offsets from the leader's.
    pub(crate) follower: Path,
    pub(crate) orders: [Order; LANES],
    /// The slack that each lane last aimed for, if it was a centre.
    pub(crate) aims: [f32; LANES],
    pub(crate) estimates: Estimates,
}

/// Where the leader left the network, which saves the next solve its first sweep.
#[derive(Clone, Default)]
pub(crate) struct Estimates {
    pub sections: Vec<Estimate>,
    /// For each node of the core, its lean, as [`Flow::solve`](crate::mesh::flow::Flow::solve) defines it.
    pub leans: Vec<F32s>,
}

/// A section's last voltage and price.
#[derive(Clone, Copy, Default)]
pub(crate) struct Estimate {
    /// How far its `w` is above the interface's.
    pub rise: F32s,
    pub price: C32s,
}

/// One lane's solution.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Seed {
    /// None for a path that is cold.
    paths: [Option<SeedPath>; 2],
    order: Order,
    estimates: Vec<(f32, Complex32)>,
    leans: Vec<f32>,
}

#[derive(Clone, Debug, PartialEq)]
struct SeedPath {
    shape: Shape,
    positions: Vec<Complex32>,
    multipliers: Vec<(Site, f32)>,
    tether: Complex32,
    exchange: Complex32,
}

/// The numbers of devices, sections and current limits, and a hash of the buses' order, which the next
/// day's loads may change. A solution is of no use to a model with others.
type Shape = [usize; 4];

/// The lanes' solutions at one end of the band.
#[derive(Clone, Default)]
pub(crate) struct Path {
    shape: Shape,
    pub warm: [bool; LANES],
    /// For each slot, P and Q from −1 to 1 of their ranges.
    pub positions: Vec<C32s>,
    pub multipliers: Multipliers,
    /// The interface's price of power, plus the goal's direction.
    pub tether: C32s,
    /// What these positions made when they were last evaluated.
    pub exchange: C32s,
}

impl Ring {
    /// A lane's last solution.
    pub fn seed(&self, lane: usize) -> Seed {
        let (Estimates { sections, leans }, order) = (&self.estimates, self.orders[lane]);
        if !self.leader.warm[lane] {
            return Seed {
                order,
                ..Seed::default()
            };
        }
        let own = |estimate: &Estimate| (estimate.rise.0[lane], estimate.price.lane(lane));
        Seed {
            paths: [&self.leader, &self.follower].map(|path| path.seed(lane)),
            estimates: sections.iter().map(own).collect(),
            leans: leans.iter().map(|lean| lean.0[lane]).collect(),
            order,
        }
    }

    /// Makes a lane start from `seed`. The default seed makes it start cold.
    pub fn set(&mut self, lane: usize, seed: &Seed) {
        (self.orders[lane], self.aims[lane]) = (seed.order, 0.0);
        let Estimates { sections, leans } = &mut self.estimates;
        lengthen(sections, seed.estimates.len());
        lengthen(leans, seed.leans.len());
        for (estimate, &(rise, price)) in sections.iter_mut().zip(&seed.estimates) {
            estimate.rise.0[lane] = rise;
            estimate.price.set_lane(lane, price);
        }
        for (lean, &own) in leans.iter_mut().zip(&seed.leans) {
            lean.0[lane] = own;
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
            order_of(&model.buses),
        ];
        self.leader.reshape(shape);
        self.follower.reshape(shape);
        let Estimates { sections, leans } = &mut self.estimates;
        sections.resize(model.sections.len(), Estimate::default());
        leans.resize(model.core, F32s::ZERO);
    }

    /// Gives the cold lanes a flat profile, at the price that their goals set.
    #[inline(always)]
    pub(crate) fn flatten<S: Simd>(&mut self, simd: S, direction: &C32s) {
        if self.leader.warm == [true; LANES] {
            return;
        }
        let warm = mask(simd, self.leader.warm);
        for lean in &mut self.estimates.leans {
            lean.store(warm.select(lean.load(simd), splat(simd, 0.0)));
        }
        for Estimate { rise, price } in &mut self.estimates.sections {
            rise.store(warm.select(rise.load(simd), splat(simd, 0.0)));
            price.store(choose(warm, price.load(simd), -direction.load(simd)));
        }
    }

    /// Makes room for the positions of this many slots.
    pub(crate) fn widen(&mut self, slots: usize) {
        lengthen(&mut self.leader.positions, slots);
        lengthen(&mut self.follower.positions, slots);
    }
}

fn order_of(buses: &[usize]) -> usize {
    let terms = buses
        .iter()
        .zip(1_usize..)
        .map(|(bus, place)| (bus ^ place << 16).wrapping_mul(bus + place));
    terms.fold(0, usize::wrapping_add)
}

fn lengthen<T: Clone + Default>(list: &mut Vec<T>, least: usize) {
    list.reserve_exact(least.saturating_sub(list.len()));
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
            self.multipliers.clear(simd, cleared);
        });
    }

    /// Starts a follower's cold lanes from the leader's positions, which is as good as warm.
    pub fn warm_up(&mut self) {
        self.clear(self.warm.map(|warm| !warm));
        self.warm = [true; LANES];
    }

    fn seed(&self, lane: usize) -> Option<SeedPath> {
        let positions = self.positions.iter().map(|position| position.lane(lane));
        self.warm[lane].then(|| SeedPath {
            shape: self.shape,
            positions: positions.collect(),
            multipliers: self.multipliers.lane(lane),
            tether: self.tether.lane(lane),
            exchange: self.exchange.lane(lane),
        })
    }

    fn set(&mut self, lane: usize, seed: &SeedPath) {
        self.reshape(seed.shape);
        lengthen(&mut self.positions, seed.positions.len());
        self.warm[lane] = true;
        self.tether.set_lane(lane, seed.tether);
        self.exchange.set_lane(lane, seed.exchange);
        let own = seed
            .positions
            .iter()
            .chain(std::iter::repeat(&Complex32::ZERO));
        for (position, &own) in self.positions.iter_mut().zip(own) {
            position.set_lane(lane, own);
        }
        self.multipliers.set_lane(lane, &seed.multipliers);
    }
}

#[test]
fn lanes_start_cold_on_a_model_of_the_same_size_in_another_order() {
    let area = grid::Area::parse(&synthetic::area(901, 30)).unwrap();
    let day = area.day(&grid::Conditions::new(area.forecast.start, 1));
    let (mut model, mut ring) = (Model::new(&day.unwrap()), Ring::default());
    ring.fit(&model);
    ring.leader.warm = [true; LANES];
    ring.fit(&model);
    assert_eq!(ring.leader.warm, [true; LANES]);
    model.buses.swap(1, 2);
    ring.fit(&model);
    assert_eq!(ring.leader.warm, [false; LANES]);
}
