//! The meshed core: the interface, the loops, and the paths between them.
//!
//! The trees enter it as loads, with their responses. Its state is evaluated exactly, in complex
//! voltages ([`flow`]), and its step is solved by block elimination ([`step`]).

mod block;
pub mod flow;
pub mod step;

use grid::{Branch, Bus, Complex, Factor, Network, PowerFlow};

use crate::model::{Line, Nodes};

/// The core's topology. Its nodes are in elimination order, from the last to the first.
pub struct Mesh {
    pub links: Vec<Link>,
    /// The admittance matrix of the series impedances, and its transpose.
    factor: Factor,
    transposed: Factor,
    /// The direction of each node's voltage at no load.
    phases: Vec<Complex>,
}

/// A line of the core.
pub struct Link {
    /// Among the model's lines.
    pub line: usize,
    from: usize,
    pub to: usize,
    /// The series current is `from_gain * v_from - admittance * v_to`.
    from_gain: Complex,
    admittance: Complex,
    /// The entry of the factor that joins its ends.
    entry: usize,
}

impl Mesh {
    /// The core's lines are numbered from `first_line`.
    pub fn new(network: &Network, nodes: &Nodes, first_line: usize) -> Self {
        let Nodes {
            core_lines,
            node_of,
            core,
            ..
        } = nodes;
        let series = |line: &Line| {
            let branch = &network.branches[line.branch];
            Branch {
                from: node_of[branch.from],
                to: node_of[branch.to],
                // A trace of resistance keeps a capacitor from cancelling a reactance exactly.
                impedance: branch.impedance + 1e-9 * branch.impedance.norm(),
                shunts: [Complex::ZERO; 2],
                ..branch.clone()
            }
        };
        let bus = Bus {
            shunt: Complex::ZERO,
            ..network.buses[0].clone()
        };
        let mut part = Network {
            base_mva: network.base_mva,
            buses: vec![bus; *core],
            branches: core_lines.iter().map(series).collect(),
            core: *core,
        };
        let factorise = |part: &Network| {
            PowerFlow::new(part)
                .expect("resistance keeps every pivot from zero")
                .factor
        };
        let factor = factorise(&part);
        let links = part
            .branches
            .iter()
            .zip(first_line..)
            .map(|(branch, line)| Link::new(line, branch, &factor))
            .collect();
        for branch in &mut part.branches {
            branch.tap = branch.tap.conj();
        }
        Self {
            links,
            phases: factor
                .no_load
                .iter()
                .map(|voltage| Complex::cis(voltage.arg()))
                .collect(),
            transposed: factorise(&part),
            factor,
        }
    }
}

impl Link {
    fn new(line: usize, branch: &Branch, factor: &Factor) -> Self {
        let admittance = branch.impedance.inv();
        Self {
            line,
            from: branch.from,
            to: branch.to,
            from_gain: admittance / branch.tap,
            admittance,
            entry: entry(
                factor,
                branch.from.max(branch.to),
                branch.from.min(branch.to),
            ),
        }
    }
}

/// The index of the entry that joins two neighbours.
#[inline(always)]
fn entry(factor: &Factor, high: usize, low: usize) -> usize {
    factor.starts[high]
        + factor
            .entries_of(high)
            .partition_point(|entry| entry.bus < low)
}
