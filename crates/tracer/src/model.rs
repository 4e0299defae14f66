//! The network and devices of a day, arranged for the search.
//!
//! Nodes `0..core` are the interface and the loops. Every later node hangs from an earlier one by
//! one line. Within a tree, taps are referred to the tree's top and phase shifts are dropped,
//! which changes no power and no magnitude.

use grid::{Branch, Complex, Day, Network};
use num_complex::Complex32;

use crate::mesh::Mesh;

/// What the search knows of a [`Day`]. Threads share one.
pub struct Model {
    pub(crate) nodes: Vec<Node>,
    /// The line to node `j` is `lines[j]`, for `j` outside the core. The core's lines follow them.
    pub(crate) lines: Vec<Line>,
    pub(crate) core: usize,
    pub(crate) mesh: Option<Mesh>,
    /// In the day's order.
    pub(crate) devices: Vec<Device>,
    pub(crate) periods: Vec<Period>,
    /// The interface voltages to trace at, lowest first.
    pub(crate) band: Vec<f64>,
    /// The share of the devices' range that the lines could carry to the interface.
    pub(crate) carried_share: f32,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Node {
    pub bus: usize,
    pub parent: usize,
    /// The power that its shunts draw for each unit of `w`, the squared referred voltage.
    pub shunt: Complex32,
    /// The bounds on `w`.
    pub floor: f32,
    pub ceiling: f32,
    /// The bus's squared voltage over `w`.
    pub ratio: f32,
    /// One over the impedance between it and the interface: the power that moves `w` by about 1.
    pub strength: f32,
}

/// A series impedance with a current limit at each end.
#[derive(Clone, Copy, Default)]
pub(crate) struct Line {
    pub branch: usize,
    pub impedance: Complex32,
    /// The ends carry the series flow plus these, times `w`.
    pub charging: [Complex32; 2],
    /// One over each end's squared limit. Zero means no limit.
    pub inverse_limits: [f32; 2],
    /// The series current that is sure to be within both limits. It may be infinite.
    pub rating: f32,
    /// The squared current at which it would drop a third of the voltage.
    pub most_current: f32,
}

#[derive(Clone, Copy)]
pub(crate) struct Device {
    pub node: usize,
    pub store: Option<usize>,
    pub q_range: [f32; 2],
    pub s_max: f32,
}

pub(crate) struct Period {
    /// What each node's fixed loads draw.
    pub demand: Vec<Complex32>,
    /// Each device's least and most P.
    pub p_range: Vec<[f32; 2]>,
}

pub(crate) fn narrow(value: Complex) -> Complex32 {
    Complex32::new(value.re as f32, value.im as f32)
}

impl Model {
    /// Takes about as long as reading every period of the day once.
    pub fn new(day: &Day) -> Self {
        let network = &day.network;
        let (order, core) = node_order(network);
        let mut node_of = vec![0; order.len()];
        for (node, &bus) in order.iter().enumerate() {
            node_of[bus] = node;
        }
        let (nodes, lines) = refer(network, &order, &node_of, core);
        let devices: Vec<Device> = (day.devices.iter())
            .map(|device| Device {
                node: node_of[device.bus],
                store: device.store,
                q_range: [device.q_min as f32, device.q_max as f32],
                s_max: device.s_max as f32,
            })
            .collect();
        let periods = (0..day.periods).map(|period| {
            let grid::Period {
                fixed,
                p_min,
                p_max,
                ..
            } = day.period(period);
            Period {
                demand: order.iter().map(|&bus| narrow(-fixed[bus])).collect(),
                p_range: p_min
                    .iter()
                    .zip(&p_max)
                    .map(|(&least, &most)| [least as f32, most as f32])
                    .collect(),
            }
        });
        let mut band = day.band.to_vec();
        band.dedup();
        let mut model = Self {
            mesh: (core > 1).then(|| Mesh::new(network, &lines[order.len()..], &node_of, core)),
            nodes,
            lines,
            core,
            devices,
            periods: periods.collect(),
            band,
            carried_share: 1.0,
        };
        model.carried_share = model.carried_share();
        model
    }

    fn carried_share(&self) -> f32 {
        let mut reach = vec![0.0; self.nodes.len()];
        for (index, device) in self.devices.iter().enumerate() {
            let p_range = self.periods.iter().map(|period| period.p_range[index]);
            let widest = p_range.fold(0.0, |widest: f32, [least, most]| widest.max(most - least));
            reach[device.node] += widest.max(device.q_range[1] - device.q_range[0]) / 2.0;
        }
        let whole: f32 = reach.iter().sum();
        for (index, node) in self.nodes.iter().enumerate().skip(self.core).rev() {
            reach[node.parent] += reach[index].min(self.lines[index].rating);
        }
        (reach[..self.core].iter().sum::<f32>() / whole).min(1.0)
    }
}

/// The bus of each node, and how many nodes the core has. Parallel branches count as a loop.
fn node_order(network: &Network) -> (Vec<usize>, usize) {
    let buses = network.buses.len();
    let mut in_core: Vec<bool> = (0..buses).map(|bus| bus < network.core).collect();
    let mut seen = vec![false; buses];
    for branch in network.branches.iter().rev() {
        let (high, low) = (branch.from.max(branch.to), branch.from.min(branch.to));
        in_core[high] |= std::mem::replace(&mut seen[high], true);
        in_core[low] |= in_core[high];
    }
    let (mut order, trees): (Vec<usize>, Vec<usize>) = (0..buses).partition(|&bus| in_core[bus]);
    let core = order.len();
    order.extend(trees);
    (order, core)
}

fn refer(
    network: &Network,
    order: &[usize],
    node_of: &[usize],
    core: usize,
) -> (Vec<Node>, Vec<Line>) {
    let size = order.len();
    let mut nodes = vec![Node::default(); size];
    let mut lines = vec![Line::default(); size];
    let mut ratios = vec![1.0; size];
    let mut shunts: Vec<Complex> = order.iter().map(|&bus| network.buses[bus].shunt).collect();
    for (index, branch) in network.branches.iter().enumerate() {
        let (from, to) = (node_of[branch.from], node_of[branch.to]);
        let turns = branch.tap.norm_sqr();
        shunts[from] += branch.shunts[0] / turns;
        shunts[to] += branch.shunts[1];
        let child = from.max(to);
        if child < core {
            lines.push(Line::new(index, branch, 1.0, true));
            continue;
        }
        ratios[child] = if child == to {
            ratios[from] / turns
        } else {
            ratios[to] * turns
        };
        nodes[child].parent = from.min(to);
        lines[child] = Line::new(index, branch, ratios[to], child == to);
    }
    let mut distances = core_distances(network, &lines[size..], node_of);
    for (index, node) in nodes.iter_mut().enumerate() {
        if index >= core {
            distances[index] = distances[node.parent] + lines[index].impedance.norm();
        }
        let (bus, ratio) = (&network.buses[order[index]], ratios[index]);
        node.bus = order[index];
        node.shunt = narrow(shunts[index].conj() * ratio);
        node.floor = (bus.v_min * bus.v_min / ratio) as f32;
        node.ceiling = (bus.v_max * bus.v_max / ratio) as f32;
        node.ratio = ratio as f32;
        node.strength = distances[index].recip();
    }
    (nodes, lines)
}

/// The impedance of the shortest path from the interface to each node of the core.
fn core_distances(network: &Network, lines: &[Line], node_of: &[usize]) -> Vec<f32> {
    let mut distances = vec![f32::INFINITY; node_of.len()];
    distances[0] = 0.0;
    let mut shortened = true;
    while std::mem::take(&mut shortened) {
        for line in lines {
            let branch = &network.branches[line.branch];
            let (from, to) = (node_of[branch.from], node_of[branch.to]);
            for (near, far) in [(from, to), (to, from)] {
                let through = distances[near] + line.impedance.norm();
                if through < distances[far] {
                    (distances[far], shortened) = (through, true);
                }
            }
        }
    }
    distances
}

impl Line {
    /// `ratio` refers the branch's to bus. The series flow runs towards that bus if `forward`.
    fn new(index: usize, branch: &Branch, ratio: f64, forward: bool) -> Self {
        let sign = if forward { 1.0 } else { -1.0 };
        let charging = [
            branch.shunts[0].conj() * (sign * ratio),
            branch.shunts[1].conj() * (-sign * ratio),
        ];
        let limits = [branch.limits[0] * branch.tap.norm(), branch.limits[1]]
            .map(|limit| limit * ratio.sqrt());
        let sure = |end: usize| (limits[end] - 1.2 * charging[end].norm()).max(0.1 * limits[end]);
        Self {
            branch: index,
            impedance: narrow(branch.impedance / ratio),
            charging: charging.map(narrow),
            inverse_limits: limits.map(|limit| limit.powi(-2) as f32),
            rating: sure(0).min(sure(1)) as f32,
            most_current: (0.1 * ratio * ratio / branch.impedance.norm_sqr()) as f32,
        }
    }
}
