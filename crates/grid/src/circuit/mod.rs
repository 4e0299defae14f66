//! A network as its file has it, whatever the format, and the part of it that is energised.

mod energise;
mod order;
mod substation;

use std::collections::{BTreeMap, HashMap};

use crate::error::Problems;
use crate::{
    Branch, Bus, Complex, Device, Edition, Error, ExchangeLimits, Problem, Result, limits,
};
pub(crate) use energise::Energised;
pub(crate) use substation::{Infeed, Regulation};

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
    pub edition: Edition,
    pub base_mva: f64,
    pub interface: usize,
    /// The interface's voltage in the file.
    pub setpoint: f64,
    pub exchange: ExchangeLimits,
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
    pub equipment: Equipment,
    /// Why it can't be modelled, which matters only once it is connected.
    pub fault: Option<Error>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Equipment {
    /// Of two windings.
    Transformer,
    /// A transformer with an on-load tap changer at its from end.
    TapChanger,
    Other,
}

impl Link {
    pub fn new(branch: Branch, closed: [bool; 2]) -> Self {
        Self {
            branch,
            closed,
            equipment: Equipment::Other,
            fault: None,
        }
    }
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
            self.check_link(&self.links[row - 1], *state)?;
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

    /// For each node, the first of those that couplers make one bus with it.
    fn busbars(&self, states: &[[bool; 2]]) -> Vec<usize> {
        let mut busbars = Groups::new(self.nodes.len());
        for (link, &state) in self.links.iter().zip(states) {
            if merges(&link.branch, self.base_mva) && self.joins(link, state) {
                busbars.join(link.branch.from, link.branch.to);
            }
        }
        (0..self.nodes.len()).map(|it| busbars.leader(it)).collect()
    }

    /// Refuses the faulty links that the file leaves connected.
    pub fn check_links(&self) -> Result<()> {
        let mut problems = Problems::default();
        for link in &self.links {
            problems.keep(self.check_link(link, link.closed));
        }
        problems.or(())
    }

    fn check_link(&self, link: &Link, state: [bool; 2]) -> Result<()> {
        let ends = [link.branch.from, link.branch.to];
        let is_live = |end: usize| state[end] && self.nodes[ends[end]].in_service;
        match &link.fault {
            Some(fault) if (0..2).any(is_live) => Err(fault.clone()),
            _ => Ok(()),
        }
    }
}

fn is_coupler(branch: &Branch, base_mva: f64) -> bool {
    branch.impedance.norm_sqr() < (COUPLER_IMPEDANCE * base_mva / COUPLER_BASE_MVA).powi(2)
}

/// Whether its ends can be one bus with nothing lost.
fn merges(branch: &Branch, base_mva: f64) -> bool {
    is_coupler(branch, base_mva) && branch.tap == Complex::ONE && !branch.is_rated()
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
