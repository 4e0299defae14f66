//! Step 1: the network as branches and meshes, which join in a tree behind each busbar.
//!
//! Each bus's voltage is divided by its no-load voltage, and its current multiplied by the conjugate of
//! that. Bus j then injects Σ c_jk (v_j - v_k) + leak_j v_j. The no-load voltages aren't trusted: any error in
//! them is in the leaks.

mod elimination;
mod layout;
mod mesh;

use std::collections::BTreeMap;

use grid::{Complex, Day};

use crate::Refused;
use crate::numbers::{Disc, Gain, Interval};
use layout::Layout;
use mesh::Reading;
pub use mesh::{Bound, Mesh};

/// For each bus j, its c_jk.
type Couplings = Vec<BTreeMap<usize, Disc>>;

/// Lists are by bus. Each split busbar but the first has a copy of the interface, after the day's buses.
pub struct Network {
    /// The interface and its copies. Nothing joins what is behind one to what is behind another.
    pub busbars: Vec<usize>,
    /// Each is after the one that feeds it.
    pub parts: Vec<Part>,
    pub meshes: Vec<Mesh>,
    /// The bus whose squared voltage is the w of its row: its mesh's root, or else itself.
    pub frames: Vec<usize>,
    pub twists: Vec<Disc>,
    /// Its true squared voltage over its ω.
    pub scales: Vec<Interval>,
    /// What the flow that it injects gains for each unit of its squared voltage.
    pub slopes: Vec<Gain>,
    /// The least and the most squared voltage of each of the day's buses.
    pub squares: Vec<[Interval; 2]>,
    pub ratings: Vec<Rating>,
    pub held: Vec<Option<Held>>,
}

/// The squared voltage of a bus that a regulator holds, which follows from nothing else.
#[derive(Clone, Copy)]
pub struct Held {
    /// In the middle of its band, and how far it may be from there.
    pub square: Interval,
    pub play: Interval,
}

#[derive(Clone, Copy)]
pub enum Part {
    Branch {
        bus: usize,
        parent: usize,
        z: Gain,
        z_squared: Interval,
    },
    Mesh(usize),
}

/// The limit |flow + β w|² ≤ w at one end of a branch, where w is the squared voltage of `frame`.
pub struct Rating {
    pub branch: usize,
    pub frame: usize,
    pub flow: RatedFlow,
    pub beta: Disc,
}

#[derive(Clone, Copy)]
pub enum RatedFlow {
    /// α, which multiplies the F of `frame`.
    Branch(Disc),
    Meshed {
        mesh: usize,
        reading: usize,
    },
}

/// The current that enters a branch at bus `near`: `through (v_near - v_far) + idle v_near`.
struct Terminal {
    branch: usize,
    near: usize,
    far: usize,
    through: Disc,
    idle: Disc,
    limit: f64,
}

impl Network {
    pub fn new(day: &Day) -> Result<Self, Refused> {
        let buses = &day.network.buses;
        let count = buses.len() + day.split_busbars.len().saturating_sub(1);
        let busbars = Vec::from_iter([0].into_iter().chain(buses.len()..count));
        let mut no_load = vec![Disc::ONE; count];
        for (own, &voltage) in no_load.iter_mut().zip(&day.flow.factor.no_load).skip(1) {
            *own = voltage.into();
        }
        let terminals = terminals(day, &busbars, &no_load);
        let (mut couplings, mut leaks) = (vec![BTreeMap::new(); count], vec![Disc::ZERO; count]);
        for (bus, own) in buses.iter().enumerate() {
            leaks[bus] = Disc::of(own.shunt) * no_load[bus].norm_sqr();
        }
        for it in &terminals {
            let scale = no_load[it.near].conj();
            *couplings[it.near].entry(it.far).or_default() += scale * it.through;
            leaks[it.near] += scale * it.idle;
        }
        let layout = Layout::new(&busbars, &couplings)
            .ok_or_else(|| Refused::malformed("a bus isn't behind exactly one busbar"))?;
        let (parts, twists) = parts(&layout, &couplings);
        let mut readings = vec![Vec::new(); layout.meshes.len()];
        let rated = terminals.iter().filter(|it| it.limit != f64::INFINITY);
        let ratings = rated.map(|it| it.rating(&layout, (&couplings, &twists), &mut readings));
        let ratings = ratings.collect();
        let mesh = |((root, buses), readings): (&(usize, Vec<usize>), _)| {
            Mesh::new(*root, buses, (&couplings, twists[*root]), readings)
        };
        let meshes: Option<_> = layout.meshes.iter().zip(readings).map(mesh).collect();
        let squares = buses.iter().zip(&no_load).map(|(bus, no_load)| {
            [bus.v_min, bus.v_max].map(|limit| Interval::of(limit).squared() / no_load.norm_sqr())
        });
        let mut held = vec![None; count];
        for regulator in &day.network.regulators {
            let (bus, square) = (day.network.held_bus(regulator), regulator.square());
            let band = Interval::new(regulator.band[0], regulator.band[1]).squared();
            held[bus] = Some(Held {
                square: Interval::of(square) / no_load[bus].norm_sqr(),
                play: (band - square) / no_load[bus].norm_sqr(),
            });
        }
        Ok(Self {
            held,
            scales: no_load.iter().map(|it| it.norm_sqr()).collect(),
            meshes: meshes.ok_or(Refused::IllConditioned)?,
            frames: (0..count).map(|bus| layout.frame(bus)).collect(),
            slopes: (0..count)
                .map(|bus| (-twists[bus] * leaks[bus]).into())
                .collect(),
            squares: squares.collect(),
            busbars,
            parts,
            twists,
            ratings,
        })
    }

    /// The number of buses.
    pub fn len(&self) -> usize {
        self.frames.len()
    }

    /// A rating's flow + β w, given each row's F and each squared voltage.
    pub fn rated(&self, rating: &Rating, f: &[Complex], squares: &[f64]) -> Disc {
        let flow = match rating.flow {
            RatedFlow::Branch(alpha) => alpha * f[rating.frame],
            RatedFlow::Meshed { mesh, reading } => self.meshes[mesh].read(reading, |bus| f[bus]),
        };
        flow + rating.beta * squares[rating.frame]
    }
}

/// Both ends of each branch, which is an ideal transformer and then a pi section.
fn terminals(day: &Day, busbars: &[usize], no_load: &[Disc]) -> Vec<Terminal> {
    let ends = |(branch, own): (usize, &grid::Branch)| {
        let busbar = day.split_busbars.iter().position(|&head| head == branch);
        let interface = busbars[busbar.unwrap_or(0)];
        let buses = [own.from, own.to].map(|bus| if bus == 0 { interface } else { bus });
        let (series, mut inner) = (
            Disc::of(own.impedance).inverse(),
            buses.map(|it| no_load[it]),
        );
        let mut outwards = [Disc::ONE; 2];
        // A coupler's admittance would magnify even the rounding of a product with 1.
        if own.tap != Complex::ONE {
            let ratio = Disc::of(own.tap).inverse();
            (inner[0], outwards[0]) = (inner[0] * ratio, ratio.conj());
        }
        [[0, 1], [1, 0]].map(|[near, far]| Terminal {
            branch,
            near: buses[near],
            far: buses[far],
            through: outwards[near] * series * inner[far],
            idle: outwards[near]
                * (series * (inner[near] - inner[far]) + inner[near] * own.shunts[near]),
            limit: own.limits[near],
        })
    };
    day.network
        .branches
        .iter()
        .enumerate()
        .flat_map(ends)
        .collect()
}

/// The parts in order, and each bus's twist.
fn parts(layout: &Layout, couplings: &Couplings) -> (Vec<Part>, Vec<Disc>) {
    let (mut parts, mut twists) = (Vec::new(), vec![Disc::ONE; couplings.len()]);
    let mut meshes = 0;
    for &(bus, parent) in &layout.tree {
        twists[bus] = twists[parent];
        if layout.mesh_of[bus].is_none() {
            let inwards = twists[parent] * couplings[parent][&bus];
            twists[bus] = inwards * couplings[bus][&parent].inverse();
            let z = inwards.inverse();
            parts.push(Part::Branch {
                bus,
                parent,
                z: z.into(),
                z_squared: z.norm_sqr(),
            });
        } else if layout.mesh_of[bus] == Some(meshes) {
            parts.push(Part::Mesh(meshes));
            meshes += 1;
        }
    }
    (parts, twists)
}

impl Terminal {
    /// Multiplies the current by the conjugate of its frame's voltage, and divides it by its limit.
    fn rating(
        &self,
        layout: &Layout,
        (couplings, twists): (&Couplings, &[Disc]),
        readings: &mut [Vec<Reading>],
    ) -> Rating {
        let Self {
            branch, near, far, ..
        } = *self;
        let [through, beta] =
            [self.through, self.idle].map(|it| it * (Interval::of(1.0) / self.limit));
        let bus = layout.further([near, far]);
        let z = |parent: usize| (twists[parent] * couplings[parent][&bus]).inverse();
        let flow = match layout.mesh_of[bus] {
            None if bus == near => RatedFlow::Branch(through * z(far)),
            None => RatedFlow::Branch(-(through + beta) * z(near)),
            Some(mesh) => {
                readings[mesh].push(Reading {
                    near,
                    far,
                    through,
                    beta,
                });
                let reading = readings[mesh].len() - 1;
                RatedFlow::Meshed { mesh, reading }
            }
        };
        let frame = layout.frame(bus);
        Rating {
            branch,
            frame,
            flow,
            beta,
        }
    }
}
