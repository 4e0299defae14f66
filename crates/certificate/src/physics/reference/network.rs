//! Steps 1 to 3: the network as rows, and a witness's state in them.

use grid::{Complex, Day};

use crate::physics::model::circuit::{Circuit, terminals};
use crate::physics::model::layout::Layout;

/// Lists are by bus.
pub struct Network {
    pub circuit: Circuit,
    pub layout: Layout,
    pub meshes: Vec<Mesh>,
    pub ratings: Vec<Rating>,
}

/// Its lists are by its buses, without the root.
#[derive(Clone)]
pub struct Mesh {
    pub root: usize,
    pub buses: Vec<usize>,
    /// i = Y e and e = Z i.
    pub y: Vec<Vec<Complex>>,
    pub z: Vec<Vec<Complex>>,
    /// The share of each bus's i that reaches the root.
    pub shares: Vec<Complex>,
    /// Whether its terms are bounded as a ring's. Either is sound.
    pub is_ring: bool,
}

impl Mesh {
    /// One bus's e for a unit of current at another. Either may be the root.
    pub fn impedance(&self, bus: usize, source: usize) -> Complex {
        let [j, k] = [bus, source].map(|bus| self.buses.iter().position(|&it| it == bus));
        j.zip(k).map_or(Complex::ZERO, |(j, k)| self.z[j][k])
    }
}

/// The limit |F + β w|² <= w, where w is that of bus `frame`.
pub struct Rating {
    pub branch: usize,
    pub frame: usize,
    pub beta: Complex,
    pub flow: RatedFlow,
}

pub enum RatedFlow {
    /// This times the F of `frame`.
    Branch(Complex),
    /// The sum of these times the currents of a mesh.
    Meshed(usize, Vec<Complex>),
}

/// For a bus of a mesh, the row's F is its e, and its w is the root's.
#[derive(Clone, Copy, Default)]
pub struct Row {
    pub f: Complex,
    pub w: f64,
    /// In a mesh, its current and the flow that it injects.
    pub i: Complex,
    pub injected: Complex,
    /// The bus's own squared voltage.
    pub square: f64,
}

impl Row {
    pub fn u(self) -> Complex {
        self.f / self.w
    }
}

impl Network {
    pub fn new(day: &Day) -> Self {
        let circuit = Circuit::new(day);
        let layout = Layout::new(day.network.buses.len(), &circuit.links);
        let mut network = Self {
            circuit,
            layout,
            meshes: Vec::new(),
            ratings: Vec::new(),
        };
        network.meshes = network
            .layout
            .meshes
            .iter()
            .map(|buses| network.mesh(buses))
            .collect();
        network.ratings = (0..day.network.branches.len())
            .flat_map(|it| network.ratings_of(day, it))
            .collect();
        network
    }

    /// c_jk, times the twist of bus j.
    pub fn coupling(&self, j: usize, k: usize) -> Complex {
        let link = self
            .circuit
            .links
            .iter()
            .find(|it| [it.high, it.low] == [j.max(k), j.min(k)]);
        link.map_or(Complex::ZERO, |it| it.couplings[usize::from(j < k)].centre)
            * self.layout.twists[j].centre
    }

    /// The z of a bus's row.
    pub fn z(&self, bus: usize) -> Complex {
        self.layout.mesh_of[bus].map_or(self.layout.impedances[bus].centre, |_| Complex::ONE)
    }

    /// The bus whose squared voltage its own steps from.
    pub fn parent(&self, bus: usize) -> usize {
        self.layout.feeder(bus)
    }

    /// The matrix Y of some buses of a mesh, whose only other neighbours are `held`.
    pub fn admittances(&self, held: &[usize], buses: &[usize]) -> Vec<Vec<Complex>> {
        let entry = |j: usize, k: usize| match j == k {
            true => held
                .iter()
                .chain(buses)
                .map(|&other| self.coupling(j, other))
                .sum(),
            false => -self.coupling(j, k),
        };
        let row = |&j: &usize| buses.iter().map(|&k| entry(j, k)).collect();
        buses.iter().map(row).collect()
    }

    /// For each rated end of a mesh's branch, the weights of the mesh's currents in its F.
    pub fn weights(&self, branch: usize) -> impl Iterator<Item = &[Complex]> {
        self.ratings
            .iter()
            .filter_map(move |rating| match &rating.flow {
                RatedFlow::Meshed(_, weights) if rating.branch == branch => Some(&weights[..]),
                _ => None,
            })
    }

    fn mesh(&self, all: &[usize]) -> Mesh {
        let (root, buses) = (all[0], all[1..].to_vec());
        let y = self.admittances(&[root], &buses);
        let z = inverse(y.clone());
        let share = |k: usize| {
            buses
                .iter()
                .zip(&z)
                .map(|(&j, row)| self.coupling(root, j) * row[k])
                .sum()
        };
        let shares = (0..buses.len()).map(share).collect();
        Mesh {
            root,
            buses,
            y,
            z,
            shares,
            is_ring: false,
        }
    }

    fn ratings_of(&self, day: &Day, branch: usize) -> Vec<Rating> {
        let own = &day.network.branches[branch];
        let (bus, ends) = (
            self.layout.lower([own.from, own.to]),
            terminals(own, &self.circuit.no_load),
        );
        let rating = |side: usize| {
            let (end, limit) = (ends[side], own.limits[side]);
            let (through, beta) = (end.through.centre / limit, end.idle.centre / limit);
            let Some(index) = self.layout.mesh_of[bus] else {
                let alpha = if bus == end.near {
                    through
                } else {
                    -(through + beta)
                } * self.z(bus);
                return Rating {
                    branch,
                    frame: bus,
                    beta,
                    flow: RatedFlow::Branch(alpha),
                };
            };
            let mesh = &self.meshes[index];
            let e = |bus: usize, k: usize| mesh.impedance(bus, mesh.buses[k]);
            let weights = (0..mesh.buses.len())
                .map(|k| (through + beta) * e(end.near, k) - through * e(end.far, k));
            Rating {
                branch,
                frame: mesh.root,
                beta,
                flow: RatedFlow::Meshed(index, weights.collect()),
            }
        };
        (0..2)
            .filter(|&side| own.limits[side].is_finite())
            .map(rating)
            .collect()
    }

    /// The rows of a solved power flow, which imports `exchange`.
    pub fn state(&self, voltages: &[Complex], exchange: Complex) -> Vec<Row> {
        let v: Vec<Complex> = voltages
            .iter()
            .zip(&self.circuit.no_load)
            .map(|(v, idle)| v / idle)
            .collect();
        let row = |bus: usize| {
            let (parent, square) = (self.parent(bus), v[bus].norm_sqr());
            let (f, w) = match (bus, self.layout.mesh_of[bus]) {
                (0, _) => (
                    self.circuit.leaks[0].centre * square - exchange.conj(),
                    square,
                ),
                (_, Some(_)) => (
                    (v[bus] - v[parent]) * v[parent].conj(),
                    v[parent].norm_sqr(),
                ),
                (_, None) => ((v[bus] - v[parent]) * v[bus].conj() / self.z(bus), square),
            };
            Row {
                f,
                w,
                square,
                ..Row::default()
            }
        };
        let mut rows: Vec<Row> = (0..v.len()).map(row).collect();
        for mesh in &self.meshes {
            for (&bus, y) in mesh.buses.iter().zip(&mesh.y) {
                rows[bus].i = y.iter().zip(&mesh.buses).map(|(y, &k)| y * rows[k].f).sum();
                rows[bus].injected = rows[bus].i * (1.0 + rows[bus].u()).conj();
            }
        }
        rows
    }

    /// A rating's F + β w, in a state.
    pub fn rated_flow(&self, rating: &Rating, rows: &[Row]) -> Complex {
        let flow = match &rating.flow {
            RatedFlow::Branch(alpha) => alpha * rows[rating.frame].f,
            RatedFlow::Meshed(mesh, weights) => weights
                .iter()
                .zip(&self.meshes[*mesh].buses)
                .map(|(h, &k)| h * rows[k].i)
                .sum(),
        };
        flow + rating.beta * rows[rating.frame].square
    }
}

/// By Gauss and Jordan, in place. A network's matrix needs no exchange of rows.
pub fn inverse(mut matrix: Vec<Vec<Complex>>) -> Vec<Vec<Complex>> {
    for pivot in 0..matrix.len() {
        let scale = std::mem::replace(&mut matrix[pivot][pivot], Complex::ONE).inv();
        let own: Vec<Complex> = matrix[pivot].iter().map(|it| it * scale).collect();
        for row in &mut matrix {
            let factor = std::mem::take(&mut row[pivot]);
            row.iter_mut()
                .zip(&own)
                .for_each(|(entry, own)| *entry -= factor * own);
        }
        matrix[pivot] = own;
    }
    matrix
}
