//! A network as its file has it, whatever the format, and the part of it that is energised.

mod order;

use std::collections::{BTreeMap, HashMap};

use crate::{Branch, Bus, Complex, Device, Error, Network, Problem, Result, limits};

/// A branch with less impedance than this is a coupler.
const COUPLER_IMPEDANCE: f64 = 1e-8;
/// The reactance of a coupler that has to stay a branch, for the sake of its rating or its tap.
const COUPLER_STAND_IN: Complex = Complex::new(0.0, 1e-7);
/// Both are per unit on this base, so that they are the same ohms whatever base a file uses.
const COUPLER_BASE_MVA: f64 = 100.0;

/// Every bus and branch of a file, on or off, per unit.
#[derive(Debug, Default)]
pub(crate) struct Circuit {
    pub file: String,
    pub base_mva: f64,
    pub interface: usize,
    /// The interface's voltage in the file.
    pub setpoint: f64,
    pub nodes: Vec<Node>,
    /// A row number is a position here, from 1.
    pub links: Vec<Link>,
    /// The file's own loads and plants.
    pub devices: Vec<Device>,
    pub warnings: Vec<Problem>,
}

#[derive(Debug)]
pub(crate) struct Node {
    /// The number by which `devices.csv` refers to it. A transformer's star point has none.
    pub number: Option<u64>,
    pub in_service: bool,
    pub bus: Bus,
}

#[derive(Debug)]
pub(crate) struct Link {
    /// Its ends are positions among the nodes.
    pub branch: Branch,
    /// Whether its from end and its to end are connected.
    pub closed: [bool; 2],
}

impl Node {
    /// A node in service, with no shunt.
    pub fn new(name: String, number: Option<u64>, [v_min, v_max]: [f64; 2]) -> Self {
        let [lowest, highest] = limits::VOLTAGE;
        let bus = Bus {
            name,
            v_min: v_min.max(lowest),
            v_max: v_max.min(highest),
            shunt: Complex::ZERO,
        };
        Self {
            number,
            in_service: true,
            bus,
        }
    }
}

impl Circuit {
    pub fn nodes_by_number(&self) -> HashMap<u64, usize> {
        let numbered = self.nodes.iter().enumerate();
        numbered
            .filter_map(|(index, node)| Some((node.number?, index)))
            .collect()
    }

    /// Which ends of each link are connected, once `overrides` apply.
    fn states(&self, overrides: &BTreeMap<usize, bool>) -> Result<Vec<[bool; 2]>> {
        let mut states: Vec<[bool; 2]> = self.links.iter().map(|link| link.closed).collect();
        for (&row, &closed) in overrides {
            let state = states.get_mut(row.wrapping_sub(1)).ok_or_else(|| {
                let cause = format!(
                    "there is no such branch: rows run from 1 to {}",
                    self.links.len()
                );
                Error::new(&self.file, format!("branch {row}"), cause)
            })?;
            *state = [closed; 2];
        }
        Ok(states)
    }

    fn joins(&self, link: &Link, state: [bool; 2]) -> bool {
        state == [true; 2]
            && self.nodes[link.branch.from].in_service
            && self.nodes[link.branch.to].in_service
    }

    /// For each node, whether it has a path to the interface.
    pub fn reached(&self, overrides: &BTreeMap<usize, bool>) -> Result<Vec<bool>> {
        let mut islands = Groups::new(self.nodes.len());
        for (link, state) in self.links.iter().zip(self.states(overrides)?) {
            if self.joins(link, state) {
                islands.join(link.branch.from, link.branch.to);
            }
        }
        let fed = islands.leader(self.interface);
        Ok((0..self.nodes.len())
            .map(|node| islands.leader(node) == fed)
            .collect())
    }

    /// The energised network, and each node's bus in it. Nodes joined by couplers share a bus.
    pub fn energise(
        &self,
        overrides: &BTreeMap<usize, bool>,
        band: [f64; 2],
    ) -> Result<(Network, Vec<Option<usize>>)> {
        let states = self.states(overrides)?;
        let links = || self.links.iter().zip(states.iter().copied());
        let closed = || {
            links()
                .filter(|&(link, state)| self.joins(link, state))
                .map(|(link, _)| &link.branch)
        };
        let mut busbars = Groups::new(self.nodes.len());
        for branch in closed().filter(|branch| merges(branch, self.base_mva)) {
            busbars.join(branch.from, branch.to);
        }
        let leaders: Vec<usize> = (0..self.nodes.len())
            .map(|node| busbars.leader(node))
            .collect();
        let edges = closed().map(|branch| (leaders[branch.from], leaders[branch.to]));
        let order =
            order::number(self.nodes.len(), leaders[self.interface], edges).ok_or_else(|| {
                limits::exceeded(
                    &self.file,
                    limits::ELIMINATION_WORK,
                    "elimination steps: it has too many loops",
                )
            })?;
        let positions: Vec<Option<usize>> = leaders
            .iter()
            .map(|&leader| order.positions[leader])
            .collect();

        let mut buses = self.buses(&positions, order.count, band)?;
        let mut branches = Vec::with_capacity(buses.len());
        for (link, state) in links() {
            let branch = &link.branch;
            match (
                self.joins(link, state),
                state,
                [positions[branch.from], positions[branch.to]],
            ) {
                (true, _, [Some(from), Some(to)]) if from != to => {
                    branches.push(placed(branch, from, to, self.base_mva))
                }
                (true, _, [Some(bus), _]) => {
                    buses[bus].shunt += bridged_admittance(branch, self.base_mva)
                }
                (false, [true, false], [Some(bus), _]) => {
                    buses[bus].shunt += open_admittance(branch, 0)
                }
                (false, [false, true], [_, Some(bus)]) => {
                    buses[bus].shunt += open_admittance(branch, 1)
                }
                _ => {}
            }
        }
        branches.sort_by_key(|branch| branch.from.max(branch.to));
        Ok((
            Network {
                base_mva: self.base_mva,
                buses,
                branches,
                core: order.core,
            },
            positions,
        ))
    }

    /// Each bus has the name of its first node, and the tightest limits of them all.
    fn buses(&self, positions: &[Option<usize>], count: usize, band: [f64; 2]) -> Result<Vec<Bus>> {
        let [v_min, v_max] = limits::VOLTAGE;
        let mut buses = vec![
            Bus {
                name: String::new(),
                v_min,
                v_max,
                shunt: Complex::ZERO
            };
            count
        ];
        buses[0]
            .name
            .clone_from(&self.nodes[self.interface].bus.name);
        for (index, (Node { bus: node, .. }, position)) in
            self.nodes.iter().zip(positions).enumerate()
        {
            let Some(position) = *position else { continue };
            let bus = &mut buses[position];
            bus.shunt += node.shunt;
            if bus.name.is_empty() {
                bus.name.clone_from(&node.name);
            }
            let fits = if position == 0 {
                index == self.interface || (node.v_min <= band[0] && band[1] <= node.v_max)
            } else {
                (bus.v_min, bus.v_max) = (bus.v_min.max(node.v_min), bus.v_max.min(node.v_max));
                bus.v_min <= bus.v_max
            };
            if !fits {
                let (low, high) = (node.v_min, node.v_max);
                let cause = format!(
                    "no voltage that it can have lies within its limits of {low} and {high} pu"
                );
                return Err(Error::new(&self.file, &node.name, cause));
            }
        }
        Ok(buses)
    }
}

fn is_coupler(branch: &Branch, base_mva: f64) -> bool {
    branch.impedance.norm_sqr() < (COUPLER_IMPEDANCE * base_mva / COUPLER_BASE_MVA).powi(2)
}

/// Whether its ends can be one bus with nothing lost.
fn merges(branch: &Branch, base_mva: f64) -> bool {
    is_coupler(branch, base_mva) && branch.tap == Complex::ONE && !branch.is_rated()
}

fn placed(branch: &Branch, from: usize, to: usize, base_mva: f64) -> Branch {
    let impedance = if is_coupler(branch, base_mva) {
        COUPLER_STAND_IN * base_mva / COUPLER_BASE_MVA
    } else {
        branch.impedance
    };
    Branch {
        from,
        to,
        impedance,
        ..branch.clone()
    }
}

/// What a branch draws when both its ends are on one bus.
fn bridged_admittance(branch: &Branch, base_mva: f64) -> Complex {
    let through = (branch.tap.inv() - 1.0).norm_sqr() / placed(branch, 0, 0, base_mva).impedance;
    through + branch.shunts[0] / branch.tap.norm_sqr() + branch.shunts[1]
}

/// What a branch draws at `end` when its other end is open.
fn open_admittance(branch: &Branch, end: usize) -> Complex {
    let (near, far) = (branch.shunts[end], branch.shunts[1 - end]);
    let admittance = near + far / (1.0 + branch.impedance * far);
    if end == 0 {
        admittance / branch.tap.norm_sqr()
    } else {
        admittance
    }
}

/// Disjoint sets of nodes.
struct Groups(Vec<usize>);

impl Groups {
    fn new(size: usize) -> Self {
        Self((0..size).collect())
    }

    fn leader(&mut self, mut node: usize) -> usize {
        while self.0[node] != node {
            self.0[node] = self.0[self.0[node]];
            node = self.0[node];
        }
        node
    }

    fn join(&mut self, a: usize, b: usize) {
        let (a, b) = (self.leader(a), self.leader(b));
        self.0[a.max(b)] = a.min(b);
    }
}
