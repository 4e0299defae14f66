//! Steps 2 and 3: the branch flow equations, and a witness's state at one end of the band.
//!
//! A state is any F for each row, and any squared voltage for each bus. Its l, i and G are exactly what those
//! give. So it can miss only two equations: each bus's balance of flows, and each step of the squared voltage.

use grid::Complex;

use crate::network::{Network, Part};
use crate::numbers::{Disc, Interval, max};

/// Lists are by bus.
pub struct State {
    /// The bus's own squared voltage.
    pub squares: Vec<f64>,
    /// Its row's F and w, and F/w after one rounding. In a mesh, F is the bus's e and w is the root's.
    pub f: Vec<Complex>,
    pub w: Vec<f64>,
    pub u: Vec<Complex>,
    /// For each mesh and place: the current i, and the flow G = i ν* that it carries.
    pub currents: Vec<Vec<[Disc; 2]>>,
    /// Likewise, i/w.
    pub a: Vec<Vec<Disc>>,
}

/// For each bus, the most by which any state misses its balance of flows, and its step.
pub type Misfits = Vec<[f64; 2]>;

impl State {
    /// `None` if these are nowhere near a power flow's figures.
    pub fn new(network: &Network, (f, squares): (Vec<Complex>, Vec<f64>)) -> Option<Self> {
        let w = Vec::from_iter(network.frames.iter().map(|&frame| squares[frame]));
        let u = Vec::from_iter(f.iter().zip(&w).map(|(f, w)| f / w));
        let is_sane = |bus: usize| (0.01..100.0).contains(&squares[bus]) && f[bus].l1_norm() < 1e12;
        let currents = network.meshes.iter().map(|mesh| {
            let e = mesh.gather(|bus| f[bus]);
            let nu = mesh.gather(|bus| Disc::rounded(u[bus], 0.0) + 1.0);
            let i = (0..e.len()).map(|place| mesh.current(place, &e));
            i.zip(nu).map(|(i, nu)| [i, i * nu.conj()]).collect()
        });
        let currents: Vec<Vec<_>> = (0..network.len())
            .all(is_sane)
            .then(|| currents.collect())?;
        let a = network
            .meshes
            .iter()
            .zip(&currents)
            .map(|(mesh, currents)| {
                let over_w = Interval::of(1.0) / squares[mesh.root()];
                currents.iter().map(|&[i, _]| i * over_w).collect()
            });
        Some(Self {
            a: a.collect(),
            squares,
            f,
            w,
            u,
            currents,
        })
    }

    /// A disc that holds a row's exact u.
    #[inline]
    pub fn u(&self, bus: usize) -> Disc {
        Disc::rounded(self.u[bus], 0.0)
    }

    /// The equations themselves. It raises the misfits to this state's.
    pub fn measure(
        &self,
        network: &Network,
        (injected, voltage): (Vec<Disc>, Interval),
        misfits: &mut Misfits,
    ) {
        let Self { squares, f, w, .. } = self;
        let l = |bus: usize| Disc::of(f[bus]).norm_sqr() / w[bus];
        let (mut balances, mut due) = (injected, vec![voltage.squared(); f.len()]);
        for &busbar in &network.busbars {
            balances[busbar] += -f[busbar];
        }
        for &part in &network.parts {
            match part {
                Part::Branch {
                    bus,
                    parent,
                    z,
                    z_squared,
                } => {
                    balances[bus] += -f[bus];
                    balances[parent] += Disc::of(f[bus]) - z.disc.conj() * l(bus);
                    due[bus] = (z.disc * f[bus]).re() * 2.0 - z_squared * l(bus) + squares[parent];
                    due[bus] = network.held[bus].map_or(due[bus], |it| it.square);
                }
                Part::Mesh(index) => {
                    let (mesh, currents) = (&network.meshes[index], &self.currents[index]);
                    balances[mesh.root()] += -currents[0][0];
                    for (place, bus) in mesh.others() {
                        balances[bus] += -currents[place][1];
                        due[bus] = l(bus) + 2.0 * f[bus].re + w[bus];
                    }
                }
            }
        }
        for (bus, [balance, step]) in misfits.iter_mut().enumerate() {
            *balance = max(
                *balance,
                (balances[bus] + network.slopes[bus].disc * squares[bus]).size(),
            );
            *step = max(*step, (due[bus] - squares[bus]).size());
        }
    }
}
