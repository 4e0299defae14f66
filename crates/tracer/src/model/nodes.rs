//! The buses as a core with trees hanging from it.
//!
//! Within a tree, taps are referred to the tree's top and phase shifts are dropped, which changes
//! no power and no magnitude.

use std::cmp::Reverse;
use std::ops::Range;

use grid::{Branch, Complex, Day, Network, least_fill, narrow};
use num_complex::Complex32;

use super::chains::{Chains, Size, Span, sizes};
use super::groups::Groups;
use super::lines::{CoreLine, Line};

/// The usual limits of voltage are a tenth either way.
const USUAL_RANGE: f64 = 0.2;
/// Unless some bus is eliminated with more neighbours, a better order isn't worth finding.
const WIDE_FRONT: usize = 8;

/// Nodes `0..core` are the interface and the loops. Then come the buses inside the core's lines, up
/// to `trees`. Every later one hangs from an earlier one.
pub struct Nodes {
    pub nodes: Vec<Node>,
    pub core: usize,
    pub trees: usize,
    pub core_lines: Vec<CoreLine>,
    /// The trunk's first, and their nodes and lines in the same order.
    pub meshes: Vec<MeshNodes>,
    /// Each bus's node.
    pub node_of: Vec<usize>,
}

/// A part of the core that hangs from one node.
pub struct MeshNodes {
    pub root: usize,
    /// Its other nodes, and its lines.
    pub nodes: Range<usize>,
    pub lines: Range<usize>,
}

#[derive(Clone, Copy, Default)]
pub struct Node {
    pub bus: usize,
    /// For a bus inside a line of the core, the node whose price it shares.
    pub parent: usize,
    /// From the parent. A node of the core has one with no impedance and no limit.
    pub line: Line,
    /// The power that its shunts draw for each unit of `w`, the squared referred voltage.
    pub shunt: Complex32,
    /// The bus's squared voltage over `w`.
    pub ratio: f32,
    /// Its floor and its ceiling, as bounds on `w`.
    pub limits: [f32; 2],
    pub has_device: bool,
    /// Whether a device there follows a curve of its voltage.
    pub is_steep: bool,
    /// The `w` at which a regulator holds it, if one does.
    pub held: Option<f32>,
    /// Whether it is held, or behind one that is.
    pub is_regulated: bool,
    /// From its floor to its ceiling, in per unit, but no more than is usual.
    pub voltage_range: f32,
    /// The impedance of the shortest path from the interface, or from its regulator.
    pub distance: f32,
    /// In the core, the last of that path's lines.
    pub way_in: Option<usize>,
}

impl Nodes {
    pub fn new(day: &Day) -> Self {
        let network = &day.network;
        let in_core = in_core(network);
        let sizes = match in_core[1..].contains(&true) {
            true => sizes(day),
            false => vec![Size::default(); in_core.len()],
        };
        let chains = Chains::new(day, &in_core, &sizes);
        let groups = Groups::new(&chains, held_percents(network, &in_core, &chains, &sizes));
        let Chains { mut spans, owners } = chains;
        let group = |span: &Span| {
            groups.of_bus[span.buses[0]].max(groups.of_bus[span.buses[span.branches.len()]])
        };
        // Within a mesh they follow their stops' members, so that a sweep reads those in order.
        spans.sort_by_key(|span| {
            (
                group(span),
                Reverse(span.buses[0].max(span.buses[span.branches.len()])),
            )
        });
        let rank = |bus: usize| usize::from(owners[bus] != bus) + 2 * usize::from(!in_core[bus]);
        let mut order = Vec::from_iter(0..in_core.len());
        let turns = turns(day, &spans);
        order.sort_by_key(|&bus| (rank(bus), groups.of_bus[bus], turns[bus]));
        let [core, trees] = [1, 2].map(|next| order.partition_point(|&bus| rank(bus) < next));
        let mut node_of = vec![0; order.len()];
        for (node, &bus) in order.iter().enumerate() {
            node_of[bus] = node;
        }
        let mesh = |(index, &root): (usize, &usize)| {
            let first_node =
                |index| order[..core].partition_point(|&bus| groups.of_bus[bus] < index);
            let first_line = |index| spans.partition_point(|span| group(span) < index);
            MeshNodes {
                root: node_of[root],
                nodes: first_node(index).max(1)..first_node(index + 1),
                lines: first_line(index)..first_line(index + 1),
            }
        };
        let meshes = groups.roots.iter().enumerate().map(mesh).collect();
        let nodes = order
            .iter()
            .map(|&bus| Node {
                bus,
                parent: node_of[owners[bus]],
                voltage_range: (network.buses[bus].v_max - network.buses[bus].v_min)
                    .min(USUAL_RANGE) as f32,
                ..Node::default()
            })
            .collect();
        let mut nodes = Self {
            nodes,
            core,
            trees,
            meshes,
            core_lines: (spans
                .iter()
                .map(|span| CoreLine::new(network, span, &node_of, day.band[1])))
            .collect(),
            node_of,
        };
        for device in &day.devices {
            nodes.nodes[nodes.node_of[device.bus]].has_device = true;
        }
        for response in day.responses(0) {
            nodes.nodes[nodes.node_of[response.bus]].is_steep = !response.ramps.is_empty();
        }
        nodes.refer(network, day.band[1]);
        nodes.measure_distances();
        nodes
    }

    /// Behind a regulator, each limit leaves room for its dead band.
    fn refer(&mut self, network: &Network, top: f64) {
        let above = network.regulators_above();
        let mut ratios = vec![1.0; self.nodes.len()];
        let mut shunts: Vec<Complex> = self
            .nodes
            .iter()
            .map(|node| network.buses[node.bus].shunt)
            .collect();
        for (index, branch) in network.branches.iter().enumerate() {
            let (from, to) = (self.node_of[branch.from], self.node_of[branch.to]);
            let turns = branch.tap.norm_sqr();
            shunts[from] += branch.shunts[0] / turns;
            shunts[to] += branch.shunts[1];
            let child = from.max(to);
            if child < self.trees {
                continue;
            }
            ratios[child] = if child == to {
                ratios[from] / turns
            } else {
                ratios[to] * turns
            };
            self.nodes[child].parent = from.min(to);
            let derated = above[self.nodes[child].bus].map(|regulator| Branch {
                limits: branch
                    .limits
                    .map(|it| it * regulator.band[0] / regulator.square().sqrt()),
                ..branch.clone()
            });
            let branch = derated.as_ref().unwrap_or(branch);
            self.nodes[child].line = Line::new(index, branch, ratios[to], child == to, top);
        }
        for ((node, shunt), &ratio) in self.nodes.iter_mut().zip(shunts).zip(&ratios) {
            (node.shunt, node.ratio) = (narrow(shunt.conj() * ratio), ratio as f32);
            let bus = &network.buses[node.bus];
            node.limits = [bus.v_min, bus.v_max].map(|limit| (limit * limit / ratio) as f32);
            if let Some(regulator) = above[node.bus] {
                let held = network.held_bus(regulator);
                let (play, is_held) = (
                    (regulator.play() / ratios[self.node_of[held]]) as f32,
                    held == node.bus,
                );
                node.limits = [node.limits[0] + play, node.limits[1] - play];
                node.held = is_held.then(|| regulator.square() as f32 / node.ratio);
                node.is_regulated = true;
            }
        }
        self.nodes[0].limits = [-1e3, 1e3];
    }

    fn measure_distances(&mut self) {
        for node in &mut self.nodes[1..] {
            node.distance = f32::INFINITY;
        }
        let mut shortened = true;
        while std::mem::take(&mut shortened) {
            for (index, line) in self.core_lines.iter().enumerate() {
                for (near, far) in [(line.from, line.to), (line.to, line.from)] {
                    let through = self.nodes[near].distance + line.impedance.norm() as f32;
                    if through < self.nodes[far].distance {
                        (self.nodes[far].distance, shortened) = (through, true);
                        self.nodes[far].way_in = Some(index);
                    }
                }
            }
        }
        for index in self.core..self.nodes.len() {
            let Node { parent, line, .. } = self.nodes[index];
            let above = self.nodes[parent]
                .held
                .map_or(self.nodes[parent].distance, |_| 0.0);
            self.nodes[index].distance = above + line.impedance.norm();
        }
    }
}

/// For each bus, a key that is higher the sooner it is to be eliminated. Where keys tie, the network's order holds.
fn turns(day: &Day, spans: &[Span]) -> Vec<usize> {
    let mut turns = vec![0; day.network.buses.len()];
    if (1..day.network.core).any(|bus| day.flow.factor.entries_of(bus).len() > WIDE_FRONT) {
        let edges = (spans.iter()).map(|span| (span.buses[0], span.buses[span.branches.len()]));
        let sequence = least_fill(turns.len(), 0, edges).unwrap_or_default();
        for (turn, &bus) in (1..).zip(sequence.iter().rev()) {
            turns[bus] = turn;
        }
    }
    turns
}

/// For each node of the core, the flexibility of its trees and of the buses that share its price.
fn held_percents(network: &Network, in_core: &[bool], chains: &Chains, sizes: &[Size]) -> Vec<f64> {
    let mut parents = chains.owners.clone();
    for branch in network
        .branches
        .iter()
        .filter(|it| !in_core[it.from.max(it.to)])
    {
        parents[branch.from.max(branch.to)] = branch.from.min(branch.to);
    }
    let mut percents: Vec<f64> = sizes.iter().map(|size| size.flexibility).collect();
    for (bus, &parent) in parents.iter().enumerate().rev().filter(|it| it.0 != *it.1) {
        percents[parent] += percents[bus];
    }
    percents
}

/// Whether each bus is in a loop, or on the way to one. Parallel branches count as a loop.
fn in_core(network: &Network) -> Vec<bool> {
    let buses = network.buses.len();
    let mut in_core: Vec<bool> = (0..buses).map(|bus| bus < network.core).collect();
    let mut seen = vec![false; buses];
    for branch in network.branches.iter().rev() {
        let (high, low) = (branch.from.max(branch.to), branch.from.min(branch.to));
        in_core[high] |= std::mem::replace(&mut seen[high], true);
        in_core[low] |= in_core[high];
    }
    in_core
}
