//! The meshes: parts of the core that each hang from one node, their **root**.
//!
//! The trees enter a mesh as loads, with their responses, and the mesh enters its root in the same
//! way. Its state is evaluated exactly, in complex voltages ([`flow`]), and its step is solved by
//! block elimination ([`step`]).

mod block;
pub mod flow;
mod fronts;
mod inside;
mod solver;
pub mod step;

use std::ops::Range;

use grid::{Branch, Bus, Complex, Factor, Network, PowerFlow, narrow};
use num_complex::Complex32;

use crate::model::{CoreLine, Line, MeshNodes, Nodes};
use fronts::Fronts;
use solver::Solver;

/// A mesh's topology. Its root is its node 0, and its sections are its other nodes.
///
/// A node's complex voltage is kept as a multiple `x` of the one that it has at no load.
pub struct Mesh {
    pub root: usize,
    pub sections: Range<usize>,
    pub links: Vec<Link>,
    stops: Vec<Stop>,
    /// Those of the links' current limits.
    pub places: Range<usize>,
    /// For each node, `w` over `|x|²`.
    scales: Vec<f32>,
    solver: Solver,
    fronts: Fronts,
}

/// A line of a mesh.
pub struct Link {
    /// Its branches, from the `to` end back, and the places of the buses between them.
    pub lines: Vec<Line>,
    stops: Range<usize>,
    /// That of the last branch.
    inverse_rating: f32,
    /// Their joint impedance, its inverse, and their least rating.
    impedance: Complex32,
    admittance: Complex32,
    rating: f32,
    from: usize,
    to: usize,
    /// It delivers `x_to conj(gain (x_from − x_to) + idle_current x_to)`.
    gain: Complex32,
    idle_current: Complex32,
    /// The entry of the factor that joins its ends.
    entry: usize,
}

/// A bus inside a line.
struct Stop {
    member: u32,
    /// Its floor, and its ceiling.
    limits: [f32; 2],
    /// The node whose price it shares, and that node's section.
    owner: u32,
    section: u32,
    /// Of what it draws, the part that the line's `to` end stands in for.
    share: Complex32,
    /// Those of the branch towards that end.
    impedance: Complex32,
    inverse_rating: f32,
}

impl MeshNodes {
    /// A node's number within the mesh.
    fn local(&self, node: usize) -> usize {
        if node == self.root {
            0
        } else {
            node + 1 - self.nodes.start
        }
    }
}

impl Mesh {
    /// `members` has each node's member, and `first_place` is the current limit of the core's first line.
    pub fn new(
        network: &Network,
        nodes: &Nodes,
        own: &MeshNodes,
        members: &[usize],
        first_place: usize,
    ) -> Self {
        let lines = &nodes.core_lines[own.lines.clone()];
        let series = |line: &CoreLine| Branch {
            from: own.local(line.from),
            to: own.local(line.to),
            // A trace of resistance keeps a capacitor from cancelling a reactance exactly.
            impedance: line.impedance + 1e-9 * line.impedance.norm(),
            tap: line.tap,
            shunts: [Complex::ZERO; 2],
            ..network.branches[line.lines[0].branch].clone()
        };
        let bus = Bus {
            shunt: Complex::ZERO,
            ..network.buses[0].clone()
        };
        let part = Network {
            regulators: Vec::new(),
            switched: Vec::new(),
            base_mva: network.base_mva,
            buses: vec![bus; own.nodes.len() + 1],
            branches: lines.iter().map(series).collect(),
            core: own.nodes.len() + 1,
        };
        let factor = PowerFlow::new(&part)
            .expect("resistance keeps every pivot from zero")
            .factor;
        let mut all_stops = Vec::new();
        let link = |(branch, line)| {
            let first = all_stops.len();
            all_stops.extend(stops(line, nodes, own, members));
            Link::new(line, first..all_stops.len(), branch, &factor)
        };
        let links: Vec<Link> = part.branches.iter().zip(lines).map(link).collect();
        Self {
            root: own.root,
            sections: own.nodes.clone(),
            places: first_place + own.lines.start..first_place + own.lines.end,
            scales: factor
                .no_load
                .iter()
                .map(|it| it.norm_sqr() as f32)
                .collect(),
            solver: Solver::new(&factor),
            fronts: Fronts::new(&factor, &links),
            links,
            stops: all_stops,
        }
    }

    #[inline(always)]
    fn section(&self, node: usize) -> usize {
        if node == 0 {
            self.root
        } else {
            self.sections.start + node - 1
        }
    }
}

impl Link {
    fn new(line: &CoreLine, stops: Range<usize>, branch: &Branch, factor: &Factor) -> Self {
        let (from, to, admittance) = (branch.from, branch.to, branch.impedance.inv());
        let [sending, receiving] = [factor.no_load[from] / branch.tap, factor.no_load[to]];
        Self {
            lines: line.lines.clone(),
            inverse_rating: line.lines[stops.len()].inverse_rating,
            stops,
            impedance: narrow(line.impedance),
            admittance: narrow(admittance),
            rating: line.rating,
            from,
            to,
            gain: narrow(receiving.conj() * admittance * sending),
            idle_current: narrow(receiving.conj() * admittance * (sending - receiving)),
            entry: entry(factor, from.max(to), from.min(to)),
        }
    }
}

/// The shares leave the voltages at the line's ends as they were.
fn stops(line: &CoreLine, nodes: &Nodes, own: &MeshNodes, members: &[usize]) -> Vec<Stop> {
    let mut share = Complex32::ONE;
    let stop = |(&node, passed): (&usize, &Line)| {
        share -= (passed.impedance / narrow(line.impedance)).conj();
        Stop {
            member: members[node] as u32,
            limits: nodes.nodes[node].limits,
            owner: own.local(nodes.nodes[node].parent) as u32,
            section: nodes.nodes[node].parent as u32,
            share,
            impedance: passed.impedance,
            inverse_rating: passed.inverse_rating,
        }
    };
    line.inside.iter().zip(&line.lines).map(stop).collect()
}

/// The index of the entry that joins two neighbours.
fn entry(factor: &Factor, high: usize, low: usize) -> usize {
    factor.starts[high]
        + factor
            .entries_of(high)
            .partition_point(|entry| entry.bus < low)
}

/// A node's parent in the tree of elimination: the neighbour that goes next.
fn parent(factor: &Factor, node: usize) -> usize {
    factor.entries_of(node).last().map_or(0, |entry| entry.bus)
}
