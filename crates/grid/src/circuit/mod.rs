//! A network as its file has it, whatever the format, and the part of it that is energised.

mod control;
mod energise;
mod order;
mod regulators;
mod steps;
mod substation;
mod twins;

use std::collections::{BTreeMap, HashMap};
use std::sync::OnceLock;

use crate::elements::Label;
use crate::error::Problems;
use crate::{
    Branch, Bus, Complex, Device, Elements, Error, ExchangeLimits, Meaning, Problem, Result, limits,
};
pub(crate) use control::{Bank, Compensation, Controller, Drive, Hold};
pub(crate) use energise::Energised;
pub use regulators::StatedRegulator;
pub(crate) use regulators::Tapped;
pub(crate) use steps::Stride;
pub(crate) use substation::{Infeed, Regulation, Scene, Substation, Travel};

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
    pub meaning: Meaning,
    pub base_mva: f64,
    pub interface: usize,
    /// Its nominal voltage, or 0 if the file has none.
    pub interface_kilovolts: f64,
    /// The interface's voltage in the file.
    pub setpoint: f64,
    pub exchange: ExchangeLimits,
    pub nodes: Vec<Node>,
    /// A row number is a position here, from 1.
    pub links: Vec<Link>,
    /// The file's own loads and plants.
    pub devices: Vec<Device>,
    /// What the file calls them, by their ids.
    pub device_names: HashMap<String, String>,
    /// What it calls its buses, by their numbers.
    pub bus_names: HashMap<u64, String>,
    pub controllers: Vec<Controller>,
    /// What `locked` can name.
    pub lockable: Elements,
    /// The shunts that switch, by their indices.
    pub switched: BTreeMap<u64, Bank>,
    pub warnings: Vec<Problem>,
    /// The links by their names, once something has asked for one.
    pub branches: OnceLock<Elements>,
}

#[derive(Debug)]
pub(crate) struct Node {
    /// The number by which `devices.csv` refers to it. A transformer's star point has none.
    pub number: Option<u64>,
    pub in_service: bool,
    pub bus: Bus,
    /// Whether the file really limits its voltage from below, and from above.
    pub has_limits: [bool; 2],
}

#[derive(Debug)]
pub(crate) struct Link {
    /// Its ends are positions among the nodes.
    pub branch: Branch,
    pub label: Label,
    /// Whether its from end and its to end are connected.
    pub closed: [bool; 2],
    pub equipment: Equipment,
    /// Whether it is a transformer of a kind that stands along feeders: down to low voltage, or within one level.
    pub is_local: bool,
    /// Whether it stays connected at one end when the bus at the other is out of service.
    pub charges_alone: bool,
    /// Where its taps can go, if the file says.
    pub taps: Option<Taps>,
    /// What moves them, if its equipment changes taps, and to what end.
    pub drive: Drive,
    pub hold: Hold,
    pub ignored_tap: Option<IgnoredTap>,
    /// Its limit at the to end, where the branch has a tighter one that is sure to keep its angle limits.
    pub own_limit: Option<f64>,
    /// Why it can't be modelled, which matters only once it is connected.
    pub fault: Option<Error>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Equipment {
    /// Of two windings.
    Transformer,
    /// The same with an on-load tap changer. Its from end is the high side.
    TapChanger,
    /// The first of three windings, from the high side to the star point. The next two links are the others.
    Winding {
        has_tap_changer: bool,
    },
    Other,
}

/// A saved position that pandapower leaves out of its power flow, though the transformer may have it.
#[derive(Debug)]
pub(crate) struct IgnoredTap {
    /// From neutral.
    pub steps: f64,
    pub cause: String,
}

/// Positions count in steps from neutral.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Taps {
    /// The branch's end that they are on.
    pub end: usize,
    pub range: [f64; 2],
    /// The position that the branch has.
    pub saved: f64,
    /// What a step adds to that end's rated voltage, as a share of it.
    pub step: Complex,
    /// Whether that end's rated voltage is divided by the result instead, as at a star point.
    pub divides: bool,
    /// Whether pandapower never moves them, for want of an angle for their step.
    pub lacks_angle: bool,
}

impl Taps {
    /// The most that one step changes the ratio by, as a share of it.
    pub fn widest_step(&self) -> f64 {
        let sizes = self
            .range
            .map(|position| (1.0 + position * self.step).norm());
        self.step.re.abs() / sizes[0].min(sizes[1])
    }

    /// The end at which plain taps with the same steps would give the same ratios.
    fn acting_end(&self) -> usize {
        self.end ^ usize::from(self.divides)
    }

    /// What moving them to a position multiplies that end's rated voltage by.
    fn factor(&self, position: f64) -> Complex {
        (1.0 + position * self.step) / (1.0 + self.saved * self.step)
    }
}

impl Link {
    pub fn new(branch: Branch, closed: [bool; 2]) -> Self {
        Self {
            branch,
            label: Label::default(),
            closed,
            equipment: Equipment::Other,
            is_local: false,
            charges_alone: false,
            taps: None,
            drive: Drive::default(),
            hold: Hold::default(),
            ignored_tap: None,
            own_limit: None,
            fault: None,
        }
    }

    /// The limits that the file itself puts on its currents.
    pub fn stated_limits(&self) -> [f64; 2] {
        let [from, to] = self.branch.limits;
        [from, self.own_limit.unwrap_or(to)]
    }

    pub fn ends(&self) -> [usize; 2] {
        [self.branch.from, self.branch.to]
    }

    /// Whether it changes taps under load to hold the far side, seen from its end `high`.
    pub fn changes_taps(&self, high: usize) -> bool {
        let winding = Equipment::Winding {
            has_tap_changer: true,
        };
        high == 0 && [Equipment::TapChanger, winding].contains(&self.equipment)
    }

    fn has_taps(&self) -> bool {
        self.taps.is_some() || self.changes_taps(0)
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
            has_limits: limits::are_real([v_min, v_max]),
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

    /// Moves each bus's voltage limits in, but the interface's.
    pub fn narrow_voltages(&mut self, margin: f64) {
        // Messages show these figures.
        let round = |it: f64| (it * 1e12).round() / 1e12;
        for (at, node) in self.nodes.iter_mut().enumerate() {
            if margin > 0.0 && at != self.interface && node.number.is_some() {
                (node.bus.v_min, node.bus.v_max) = (
                    round(node.bus.v_min + margin),
                    round(node.bus.v_max - margin),
                );
            }
        }
    }

    pub fn saved_states(&self) -> Vec<[bool; 2]> {
        self.links.iter().map(|link| link.closed).collect()
    }

    /// Which ends of each link are connected, once `overrides` apply.
    pub fn states(&self, overrides: &BTreeMap<usize, bool>) -> Result<Vec<[bool; 2]>> {
        let mut states = self.saved_states();
        for (&row, &closed) in overrides {
            let state = states.get_mut(row.wrapping_sub(1)).ok_or_else(|| {
                let cause = format!(
                    "there is no such branch: rows run from 1 to {}",
                    self.links.len()
                );
                Error::new(&self.file, format!("branch {row}"), cause)
            })?;
            // One that is closed onto a bus out of service still charges from its other end.
            let link = &self.links[row - 1];
            *state = match closed && link.charges_alone && self.meaning.rare_branches {
                true => link.ends().map(|node| self.nodes[node].in_service),
                false => [closed; 2],
            };
            self.check_link(link, *state)?;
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

    /// How many links join nodes that are `on`, not counting plain couplers.
    pub fn count_closed(&self, overrides: &BTreeMap<usize, bool>, on: &[bool]) -> Result<usize> {
        let states = self.states(overrides)?;
        let counts = |(at, link): &(usize, &Link)| {
            self.joins(link, states[*at]) && on[link.branch.from] && !self.merges(*at)
        };
        Ok(self.links.iter().enumerate().filter(counts).count())
    }

    /// Whether a link's ends can be one bus with nothing lost.
    fn merges(&self, link: usize) -> bool {
        let branch = &self.links[link].branch;
        is_coupler(branch, self.base_mva) && branch.tap == Complex::ONE && !branch.is_rated()
    }

    /// For each node, the first of those that couplers, or the `absorbed` links, make one bus with it.
    fn busbars(&self, states: &[[bool; 2]], absorbed: &[usize]) -> Vec<usize> {
        let mut busbars = Groups::new(self.nodes.len());
        let merged = |&at: &usize| self.merges(at) && self.joins(&self.links[at], states[at]);
        for at in (0..self.links.len())
            .filter(merged)
            .chain(absorbed.iter().copied())
        {
            busbars.join(self.links[at].branch.from, self.links[at].branch.to);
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
        let ends = link.ends();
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
