//! The meshed core: the interface, the loops, and the paths between them.
//!
//! The trees enter it as loads, with their responses. Its state is evaluated exactly, in complex
//! voltages ([`flow`]), and its step is solved by block elimination ([`step`]).

mod block;
pub mod flow;
mod inside;
pub mod step;

use grid::{Branch, Bus, Complex, Factor, Network, PowerFlow, narrow};
use num_complex::Complex32;

use crate::model::{CoreLine, Line, Nodes};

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
    /// Its branches, from the `to` end back, and the buses between them.
    pub lines: Vec<Line>,
    stops: Vec<Stop>,
    /// Their joint impedance, and their least rating.
    impedance: Complex32,
    pub rating: f32,
    from: usize,
    pub to: usize,
    /// The series current is `from_gain * v_from - admittance * v_to`.
    from_gain: Complex,
    admittance: Complex,
    /// The entry of the factor that joins its ends.
    entry: usize,
}

/// A bus inside a line.
struct Stop {
    member: usize,
    /// The node whose price it shares.
    section: usize,
    /// Of what it draws, the part that the line's `to` end stands in for.
    share: Complex32,
}

impl Mesh {
    /// `member_nodes` has the node of each member.
    pub fn new(network: &Network, nodes: &Nodes, member_nodes: &[usize]) -> Self {
        let Nodes {
            core_lines, core, ..
        } = nodes;
        let mut members = vec![0; nodes.nodes.len()];
        for (member, &node) in member_nodes.iter().enumerate() {
            members[node] = member;
        }
        let series = |line: &CoreLine| Branch {
            from: line.from,
            to: line.to,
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
            .zip(core_lines)
            .map(|(branch, line)| Link::new(line, stops(line, nodes, &members), branch, &factor))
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
    fn new(line: &CoreLine, stops: Vec<Stop>, branch: &Branch, factor: &Factor) -> Self {
        let admittance = branch.impedance.inv();
        Self {
            lines: line.lines.clone(),
            stops,
            impedance: narrow(line.impedance),
            rating: line.rating,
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

/// The shares leave the voltages at the line's ends as they were.
fn stops(line: &CoreLine, nodes: &Nodes, members: &[usize]) -> Vec<Stop> {
    let mut share = Complex32::ONE;
    let stop = |(&node, passed): (&usize, &Line)| {
        share -= (passed.impedance / narrow(line.impedance)).conj();
        Stop {
            member: members[node],
            section: nodes.nodes[node].parent,
            share,
        }
    };
    line.inside.iter().zip(&line.lines).map(stop).collect()
}

/// The index of the entry that joins two neighbours.
#[inline(always)]
fn entry(factor: &Factor, high: usize, low: usize) -> usize {
    factor.starts[high]
        + factor
            .entries_of(high)
            .partition_point(|entry| entry.bus < low)
}
