//! The state that lanes carry from one solve to the next.

use grid::lanes::{C32s, F32s};
use num_complex::Complex32;

use crate::LANES;
use crate::limits::Limits;
use crate::model::Model;

/// Sixteen lanes' last solutions, from which their next solves start. A new lane starts cold.
#[derive(Clone, Default)]
pub struct Ring {
    /// One for each end of the band, in the order they are solved.
    pub(crate) paths: [Path; 2],
}

/// One lane's solution, in about four bytes a device and end.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Seed {
    /// None for a cold lane.
    ends: Vec<SeedEnd>,
}

#[derive(Clone, Debug, PartialEq)]
struct SeedEnd {
    shape: Shape,
    positions: Vec<[i16; 2]>,
    multipliers: Vec<(Site, f32)>,
    tether: Complex32,
}

/// The numbers of slots, sections and current limits. A solution is of no use to a model with others.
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

const POSITION_STEPS: f32 = 32_768.0;

impl Ring {
    /// A lane's last solution.
    pub fn seed(&self, lane: usize) -> Seed {
        let warm = self.paths.iter().take_while(|path| path.warm[lane]);
        Seed {
            ends: warm.map(|path| path.seed(lane)).collect(),
        }
    }

    /// Makes a lane start from `seed`. The default seed makes it start cold.
    pub fn set(&mut self, lane: usize, seed: &Seed) {
        for (end, path) in self.paths.iter_mut().enumerate() {
            path.warm[lane] = false;
            if let Some(seed) = seed.ends.get(end) {
                path.set(lane, seed);
            }
        }
    }
}

impl Path {
    fn reshape(&mut self, shape: Shape) {
        if shape != self.shape {
            *self = Self {
                shape,
                positions: vec![C32s::ZERO; shape[0]],
                ..Self::default()
            };
        }
    }

    /// Starts every lane cold unless its solution has this model's shape.
    pub fn fit(&mut self, model: &Model) {
        self.reshape([
            model.sections.len() + model.devices.len(),
            model.sections.len(),
            model.current_limits(),
        ]);
    }

    fn seed(&self, lane: usize) -> SeedEnd {
        let quantise = |position: f32| ((position * POSITION_STEPS) as i16).max(-i16::MAX);
        let positions = self.positions.iter().map(|position| position.lane(lane));
        let multipliers = self
            .multipliers
            .iter()
            .map(|(site, lanes)| (*site, lanes.0[lane]));
        SeedEnd {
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

    fn set(&mut self, lane: usize, seed: &SeedEnd) {
        self.reshape(seed.shape);
        self.warm[lane] = true;
        self.tether.set_lane(lane, seed.tether);
        for (position, &[p, q]) in self.positions.iter_mut().zip(&seed.positions) {
            position.set_lane(lane, Complex32::new(p.into(), q.into()) / POSITION_STEPS);
        }
        for (_, lanes) in &mut self.multipliers {
            lanes.0[lane] = 0.0;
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

    /// Starts a lane from the same lane of another path.
    pub fn copy_lane(&mut self, lane: usize, other: &Self) {
        self.set(lane, &other.seed(lane));
    }

    /// Watches the limits that have multipliers.
    pub fn recall(&self, limits: &mut Limits) {
        for &(site, multiplier) in &self.multipliers {
            match site {
                Site::Voltage(node) => {
                    let voltage = limits.watch_voltage(node as usize);
                    voltage.price.multiplier = F32s(multiplier.0.map(f32::abs));
                    voltage.side = F32s(multiplier.0.map(f32::signum));
                }
                Site::Current(line) => {
                    limits.watch_current(line as usize).price.multiplier = multiplier
                }
            }
        }
    }

    /// Keeps the multipliers that are not zero.
    pub fn remember(&mut self, limits: &Limits) {
        let voltages = limits.voltages.iter().map(|voltage| {
            let signed =
                std::array::from_fn(|lane| voltage.price.multiplier.0[lane] * voltage.side.0[lane]);
            (Site::Voltage(voltage.section as u32), F32s(signed))
        });
        let currents = (limits.currents.iter()).map(|current| {
            (
                Site::Current(current.place as u32),
                current.price.multiplier,
            )
        });
        self.multipliers.clear();
        self.multipliers.extend(
            voltages
                .chain(currents)
                .filter(|(_, lanes)| *lanes != F32s::ZERO),
        );
        self.multipliers.sort_unstable_by_key(|&(site, _)| site);
    }
}
