//! Writes each branch's current limits in terms of one flow F and one squared voltage w.

use std::ops::Range;

use grid::{Branch, Complex, Network, narrow};
use num_complex::Complex32;

use super::circuit::{Terminal, terminals};
use super::disc::{Disc, abs};
use super::layout::Layout;
use super::row::Factor;
use crate::physics::error::Unproven;
use crate::physics::lanes::{FORMULA_ROUNDING, UNIT};

/// A current below this share of a limit is taken off the limit, which saves following it.
const NEGLIGIBLE: f64 = 1e-4;

/// The limit `|scale F + idle w|² / w <= bound`, where the bound is about 1.
#[derive(Clone, Copy, Debug)]
pub struct Rating {
    pub branch: usize,
    pub scale: Factor,
    pub idle: Complex32,
    pub bound: f32,
}

impl Rating {
    /// Its current is at most these times the roots of l and w, as a share of its limit.
    pub fn screen(&self) -> [f32; 2] {
        let limit = self.bound.max(f32::MIN_POSITIVE).sqrt();
        [self.scale.size, self.idle.l1_norm()].map(|size| 1.001 * size / limit)
    }
}

/// The tests that together keep every branch within its limits, while voltages keep theirs.
pub struct Rated {
    pub ratings: Vec<Rating>,
    /// For each rating. Its currents are shares of its limit.
    pub terminals: Vec<Terminal>,
    /// The places of those that each bus's row has, and of each mesh's.
    pub of_buses: Vec<Range<u32>>,
    pub of_meshes: Vec<Range<usize>>,
}

impl Rated {
    pub fn new(network: &Network, no_load: &[Complex], layout: &Layout) -> Result<Self, Unproven> {
        let mut found = Vec::new();
        for (index, branch) in network.branches.iter().enumerate() {
            let bus = layout.lower([branch.from, branch.to]);
            let ends = terminals(branch, no_load).into_iter();
            let limited = ends.zip(end_limits(network, branch));
            for (terminal, limit) in limited.filter(|(_, limit)| limit.is_finite()) {
                let voltage = network.buses[terminal.near].v_max / abs(no_load[terminal.near]);
                let (terminal, bound) = scaled(terminal, limit, voltage);
                // The current is `idle v` at the lower end, plus a multiple of the drop z F / v*.
                let scale = match layout.mesh_of[bus] {
                    Some(_) => Disc::ONE,
                    None if bus == terminal.near => terminal.through * layout.impedances[bus],
                    None => -(terminal.through + terminal.idle) * layout.impedances[bus],
                };
                let rating = Rating {
                    branch: index,
                    scale: Factor::new(scale)?,
                    idle: narrow(terminal.idle.centre),
                    bound,
                };
                found.push((layout.mesh_of[bus], bus, rating, terminal));
            }
        }
        // A mesh's come in the order of its buses.
        let mut places = Vec::from_iter(0..network.buses.len());
        for buses in &layout.meshes {
            (1..buses.len()).for_each(|place| places[buses[place]] = place);
        }
        found.sort_by_key(|&(mesh, bus, ..)| (mesh, mesh.map_or(bus, |_| places[bus])));

        let before = |key| found.partition_point(|&(mesh, bus, ..)| (mesh, bus) < key);
        let of_bus = |bus: usize| before((None, bus)) as u32..before((None, bus + 1)) as u32;
        let of_mesh = |mesh: usize| before((Some(mesh), 0))..before((Some(mesh + 1), 0));
        Ok(Self {
            ratings: found.iter().map(|&(_, _, rating, _)| rating).collect(),
            terminals: found.iter().map(|&(.., terminal)| terminal).collect(),
            of_buses: (0..network.buses.len()).map(of_bus).collect(),
            of_meshes: (0..layout.meshes.len()).map(of_mesh).collect(),
        })
    }

    /// One [`Rating::screen`] for all of a bus's row's.
    pub fn screen(&self, bus: usize) -> [f32; 2] {
        let screens = self.of_buses[bus]
            .clone()
            .map(|it| self.ratings[it as usize].screen());
        screens.fold([0.0; 2], |most, own| {
            [most[0].max(own[0]), most[1].max(own[1])]
        })
    }
}

/// A terminal whose currents are shares of `limit`, and the bound on their square. Its bus has at
/// most `voltage`.
fn scaled(mut terminal: Terminal, limit: f64, voltage: f64) -> (Terminal, f32) {
    let scale = Disc::exact(limit.recip().into());
    terminal.through = terminal.through * scale;
    terminal.idle = terminal.idle * scale;
    let mut doubt = terminal.idle.radius + 4.0 * UNIT * terminal.idle.most();
    if terminal.idle.most() < NEGLIGIBLE {
        doubt = std::mem::take(&mut terminal.idle).most();
    }
    let limit = 1.0 - voltage * doubt;
    // No w is above 4.
    let rounding = f64::from(FORMULA_ROUNDING) * (1.0 + 4.0 * terminal.idle.centre.norm_sqr());
    (terminal, (limit * limit.abs() - rounding) as f32)
}

/// The two ends' currents differ only by the tap and by what the branch's shunts take. Where that
/// is next to nothing, a limit at the from end alone implies both.
fn end_limits(network: &Network, branch: &Branch) -> [f64; 2] {
    let [from, to] = branch.limits;
    let tap = abs(branch.tap);
    let taken = abs(branch.shunts[0]) * network.buses[branch.from].v_max / tap
        + abs(branch.shunts[1]) * network.buses[branch.to].v_max;
    if taken <= NEGLIGIBLE * to {
        [from.min((to - taken) / tap), f64::INFINITY]
    } else {
        branch.limits
    }
}
