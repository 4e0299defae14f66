//! From a circuit and the state of its switches to the network that is energised.

use std::collections::{BTreeMap, HashMap};

use super::regulators::Tapped;
use super::substation::{StandIn, Substation};
use super::{
    COUPLER_BASE_MVA, COUPLER_STAND_IN, Circuit, Equipment, Node, Stride, is_coupler, order, twins,
};
use crate::{Branch, Bus, Complex, Error, Network, Regulator, Result, Switched, limits};

pub(crate) struct Energised {
    pub network: Network,
    /// As [`crate::OuterLimits::currents`].
    pub outer_limits: BTreeMap<usize, [f64; 2]>,
    /// As [`crate::Day::split_busbars`].
    pub split_busbars: Vec<usize>,
    /// Each node's bus in it. Nodes joined by couplers share a bus.
    pub positions: Vec<Option<usize>>,
    /// The transformers that it has with their taps as saved, by their links.
    pub fixed: Vec<usize>,
    /// One for each of the network's regulators.
    pub strides: Vec<Stride>,
    /// Empty unless it is regulated.
    pub substation: Substation,
}

impl Circuit {
    /// A regulated substation's stand-ins take the place of its transformers, and chains that of the other `tapped` links.
    pub fn energise(
        &self,
        states: &[[bool; 2]],
        band: [f64; 2],
        substation: Option<Substation>,
        tapped: &[(usize, Tapped)],
    ) -> Result<Energised> {
        self.energise_with(states, band, substation, tapped, None)
    }

    /// Without `widenings`, it finds them from the network, and starts again if they widen a regulator's band.
    fn energise_with(
        &self,
        states: &[[bool; 2]],
        band: [f64; 2],
        substation: Option<Substation>,
        tapped: &[(usize, Tapped)],
        widenings: Option<&[f64]>,
    ) -> Result<Energised> {
        let (is_regulated, substation) = (substation.is_some(), substation.unwrap_or_default());
        let mut leaders = self.busbars(states, &substation.absorbed);
        leaders.extend(self.nodes.len()..self.nodes.len() + substation.guards.len());
        let mut replaced: HashMap<_, _> = substation.spurs.iter().map(|&at| (at, None)).collect();
        for infeed in &substation.infeeds {
            replaced.extend(infeed.links.iter().map(|&at| (at, None)));
            replaced.insert(infeed.links[0], Some(&infeed.stand_in));
        }
        replaced.extend(
            substation
                .couplers
                .iter()
                .map(|(at, branch)| (*at, Some(branch))),
        );
        let is_inner =
            |at: usize| !replaced.contains_key(&at) && self.joins(&self.links[at], states[at]);
        let inner = Vec::from_iter(tapped.iter().filter(|it| is_inner(it.0)));
        let chains = Self::chains(&leaders, inner.iter().copied(), widenings);
        leaders.extend(chains.first..chains.first + chains.buses.len());
        replaced.extend(
            chains
                .regulators
                .iter()
                .flat_map(|it| &it.1)
                .map(|&at| (at, None)),
        );
        // Each branch with its state, whether it joins its ends, whether it is a stand-in, and its outer limits.
        let links = || {
            self.links
                .iter()
                .zip(states)
                .enumerate()
                .filter_map(|(at, (link, &state))| {
                    let other = replaced.get(&at).copied();
                    let (branch, outer) = match other {
                        Some(other) => (&other?.branch, other?.outer_limits),
                        None => (&link.branch, link.stated_limits()),
                    };
                    Some((
                        branch,
                        state,
                        self.joins(link, state),
                        other.is_some(),
                        outer,
                    ))
                })
        };
        let closed = links()
            .filter(|it| it.2)
            .map(|it| it.0)
            .chain(substation.guards.iter().map(|it| &it.branch))
            .chain(&chains.branches);
        let edges = closed.map(|branch| (leaders[branch.from], leaders[branch.to]));
        let Some(order) = order::number(leaders.len(), leaders[self.interface], edges) else {
            let what = "elimination steps: it has too many loops";
            return Err(limits::exceeded(&self.file, limits::ELIMINATION_WORK, what));
        };
        let positions: Vec<_> = leaders.iter().map(|&it| order.positions[it]).collect();

        // A regulated substation's high side isn't at the band's voltage.
        let own_band = (!is_regulated).then_some(band);
        let mut buses = self.buses(&positions, order.count, own_band)?;
        let mut branches = Vec::with_capacity(buses.len());
        for (branch, state, joins, stands_in, outer) in links() {
            let ends = [positions[branch.from], positions[branch.to]];
            let (bus, drawn) = match (joins, state, ends) {
                (true, _, [Some(from), Some(to)]) if from != to => {
                    let placed = match stands_in {
                        true => stand_in(branch, [from, to], &mut buses),
                        false => placed(branch, from, to, self.base_mva),
                    };
                    branches.push((placed, outer));
                    continue;
                }
                (true, _, [Some(bus), _]) => (bus, bridged(branch, self.base_mva)),
                (false, [true, false], [Some(bus), _]) => (bus, open(branch, 0)),
                (false, [false, true], [_, Some(bus)]) => (bus, open(branch, 1)),
                _ => continue,
            };
            // The substation has allowed for it.
            if bus == 0 && is_regulated {
                continue;
            }
            let highest = if bus == 0 { band[1] } else { buses[bus].v_max };
            let is_overloaded = |end: usize| drawn.ends[end].norm() * highest > branch.limits[end];
            if self.meaning.stated_limits && (0..2).any(is_overloaded) {
                let cause = "it joins no two buses, yet draws more current than its limit";
                return Err(Error::new(&self.file, &branch.name, cause));
            }
            buses[bus].shunt += drawn.total;
        }
        for StandIn {
            branch: guard,
            outer_limits,
        } in &substation.guards
        {
            if let [Some(from), Some(to)] = [positions[guard.from], positions[guard.to]] {
                buses[to].name.clone_from(&guard.name);
                branches.push((stand_in(guard, [from, to], &mut buses), *outer_limits));
            }
        }
        for (bus, position) in chains.buses.iter().cloned().zip(&positions[chains.first..]) {
            if let Some(position) = *position {
                buses[position] = bus;
            }
        }
        for (branch, outer) in chains
            .branches
            .iter()
            .cloned()
            .zip(chains.outer_limits.clone())
        {
            if let [Some(from), Some(to)] = [positions[branch.from], positions[branch.to]] {
                let limits = if self.meaning.outer_ratings {
                    outer
                } else {
                    branch.limits
                };
                branches.push((Branch { from, to, ..branch }, limits));
            }
        }
        branches.sort_by_key(|(branch, _)| branch.from.max(branch.to));
        let held = chains.regulators.iter().filter_map(|it| positions[it.0]);
        let branches = twins::join(branches, held, buses.len());
        let looser = branches.iter().enumerate().filter_map(|(at, (it, outer))| {
            let outer = [0, 1].map(|end| outer[end].max(it.limits[end]));
            (outer != it.limits).then_some((at, outer))
        });
        let outer_limits = looser.collect();
        let head = |&node: &usize| {
            let is_head = |(it, _): &(Branch, _)| it.from == 0 && Some(it.to) == positions[node];
            branches.iter().position(is_head)
        };
        let split_busbars = substation.heads.iter().filter_map(head).collect();
        let mut regulators = BTreeMap::new();
        for (held, links, regulator) in &chains.regulators {
            if let Some(branch) = branches
                .iter()
                .position(|it| Some(it.0.to) == positions[*held])
            {
                regulators.insert(
                    branch,
                    (
                        links,
                        Regulator {
                            branch,
                            ..regulator.clone()
                        },
                    ),
                );
            }
        }
        let mut switched = Vec::new();
        for (index, bank) in &self.switched {
            let Some(bus) = positions[bank.node] else {
                continue;
            };
            if bus == 0 && is_regulated {
                return Err(self.refuse_high_bank(*index));
            }
            let highest = if bus == 0 { band[1] } else { buses[bus].v_max };
            switched.push(Switched {
                bus,
                admittance: bank.half,
                swing: bank.half.norm() * highest * highest,
            });
        }
        let mut network = Network {
            switched,
            base_mva: self.base_mva,
            buses,
            branches: branches.into_iter().map(|it| it.0).collect(),
            core: order.core,
            regulators: regulators.values().map(|it| it.1.clone()).collect(),
        };
        let mut strides = Vec::new();
        if !regulators.is_empty() {
            if let Some(regulator) = network.misplaced_regulator() {
                self.refuse_in_loop(regulators[&regulator.branch].0)?;
            }
            network.cancel_idle_powers();
            strides = self.strides(states, band, (&network, &positions), &chains)?;
            if widenings.is_none() {
                let found = Vec::from_iter(strides.iter().map(Stride::widening));
                let wider = Self::chains(&leaders, inner.into_iter(), Some(&found)).regulators;
                if (wider.iter().zip(&chains.regulators)).any(|(a, b)| a.2.band != b.2.band) {
                    let substation = is_regulated.then_some(substation);
                    return self.energise_with(states, band, substation, tapped, Some(&found));
                }
            }
        }
        let is_fixed = |at: &usize| {
            let link = &self.links[*at];
            link.equipment != Equipment::Other
                && self.joins(link, states[*at])
                && positions[link.branch.from].is_some()
                && !replaced.contains_key(at)
        };
        let stride = |regulator| {
            let held = Some(network.held_bus(regulator));
            let own = strides.iter().find(|it| it.held == held);
            own.expect("each regulator has a chain").clone()
        };
        Ok(Energised {
            strides: network.regulators.iter().map(stride).collect(),
            fixed: (0..self.links.len()).filter(is_fixed).collect(),
            network,
            split_busbars,
            outer_limits,
            positions,
            substation,
        })
    }

    pub(super) fn refuse_high_bank(&self, index: u64) -> Error {
        let cause = "it switches on a regulated substation's high side, which isn't modelled: list its controller in locked if it stays as saved";
        Error::new(&self.file, format!("shunt {index}"), cause)
    }

    /// Each bus has the name of its first node, and the tightest limits of them all.
    fn buses(
        &self,
        positions: &[Option<usize>],
        count: usize,
        band: Option<[f64; 2]>,
    ) -> Result<Vec<Bus>> {
        let mut buses = vec![Node::new(String::new(), None, limits::VOLTAGE).bus; count];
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
                index == self.interface
                    || band.is_none_or(|[low, high]| node.v_min <= low && high <= node.v_max)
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

/// Its shunts only shape its limits, so its buses cancel them.
fn stand_in(branch: &Branch, [from, to]: [usize; 2], buses: &mut [Bus]) -> Branch {
    buses[from].shunt -= branch.shunts[0];
    buses[to].shunt -= branch.shunts[1];
    Branch {
        from,
        to,
        ..branch.clone()
    }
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

/// The admittance of a branch that hangs on one bus.
pub(super) struct Drawn {
    pub total: Complex,
    pub ends: [Complex; 2],
}

/// With both its ends on the bus.
pub(super) fn bridged(branch: &Branch, base_mva: f64) -> Drawn {
    let (turn, impedance) = (branch.tap.inv(), placed(branch, 0, 0, base_mva).impedance);
    let [near, far] = [branch.shunts[0] / branch.tap.norm_sqr(), branch.shunts[1]];
    let series = (turn - 1.0) / impedance;
    Drawn {
        total: (turn - 1.0).norm_sqr() / impedance + near + far,
        ends: [series * turn.conj() + near, far - series],
    }
}

/// With one `end` on the bus, and the other open.
pub(super) fn open(branch: &Branch, end: usize) -> Drawn {
    let (near, far) = (branch.shunts[end], branch.shunts[1 - end]);
    let mut total = near + far / (1.0 + branch.impedance * far);
    if end == 0 {
        total /= branch.tap.norm_sqr();
    }
    let mut ends = [Complex::ZERO; 2];
    ends[end] = total;
    Drawn { total, ends }
}
