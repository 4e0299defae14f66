//! From a circuit and the state of its switches to the network that is energised.

use std::collections::BTreeMap;

use super::substation::{Infeed, Regulation};
use super::{COUPLER_BASE_MVA, COUPLER_STAND_IN, Circuit, Node, is_coupler, order};
use crate::{Branch, Bus, Complex, Edition, Error, Network, Result, limits};

pub(crate) struct Energised {
    pub network: Network,
    /// Each node's bus in it. Nodes joined by couplers share a bus.
    pub positions: Vec<Option<usize>>,
    /// The transformers of a regulated substation.
    pub infeeds: Vec<Infeed>,
}

impl Circuit {
    pub fn energise(
        &self,
        overrides: &BTreeMap<usize, bool>,
        band: [f64; 2],
        regulation: Option<Regulation>,
    ) -> Result<Energised> {
        let states = self.states(overrides)?;
        let leaders = self.busbars(&states);
        let infeeds =
            regulation.map_or(Ok(Vec::new()), |it| self.infeeds(&states, &leaders, it))?;
        let links = || self.links.iter().zip(states.iter().copied());
        let closed = links().filter(|&(link, state)| self.joins(link, state));
        let edges = closed.map(|(link, _)| (leaders[link.branch.from], leaders[link.branch.to]));
        let Some(order) = order::number(self.nodes.len(), leaders[self.interface], edges) else {
            let what = "elimination steps: it has too many loops";
            return Err(limits::exceeded(&self.file, limits::ELIMINATION_WORK, what));
        };
        let positions: Vec<_> = leaders.iter().map(|&it| order.positions[it]).collect();

        // A regulated substation's high side isn't at the band's voltage.
        let own_band = regulation.is_none().then_some(band);
        let mut buses = self.buses(&positions, order.count, own_band)?;
        let mut branches = Vec::with_capacity(buses.len());
        for (at, (link, state)) in links().enumerate() {
            let infeed = infeeds.binary_search_by_key(&at, |it| it.link).ok();
            let branch = infeed.map_or(&link.branch, |it| &infeeds[it].stand_in);
            let ends = [positions[branch.from], positions[branch.to]];
            let (bus, drawn) = match (self.joins(link, state), state, ends) {
                (true, _, [Some(from), Some(to)]) if from != to => {
                    branches.push(placed(branch, from, to, self.base_mva));
                    if infeed.is_some() {
                        // A stand-in's shunt only shapes its limit, so the interface cancels it.
                        buses[0].shunt -= branch.shunts[0];
                    }
                    continue;
                }
                (true, _, [Some(bus), _]) => (bus, bridged(branch, self.base_mva)),
                (false, [true, false], [Some(bus), _]) => (bus, open(branch, 0)),
                (false, [false, true], [_, Some(bus)]) => (bus, open(branch, 1)),
                _ => continue,
            };
            if bus == 0 && regulation.is_some() {
                continue;
            }
            let highest = if bus == 0 { band[1] } else { buses[bus].v_max };
            let is_overloaded = |end: usize| drawn.ends[end].norm() * highest > branch.limits[end];
            if self.edition >= Edition::Second && (0..2).any(is_overloaded) {
                let cause = "it joins no two buses, yet draws more current than its limit";
                return Err(Error::new(&self.file, &branch.name, cause));
            }
            buses[bus].shunt += drawn.total;
        }
        branches.sort_by_key(|branch| branch.from.max(branch.to));
        let network = Network {
            base_mva: self.base_mva,
            buses,
            branches,
            core: order.core,
        };
        Ok(Energised {
            network,
            positions,
            infeeds,
        })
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
struct Drawn {
    total: Complex,
    ends: [Complex; 2],
}

/// With both its ends on the bus.
fn bridged(branch: &Branch, base_mva: f64) -> Drawn {
    let (turn, impedance) = (branch.tap.inv(), placed(branch, 0, 0, base_mva).impedance);
    let [near, far] = [branch.shunts[0] / branch.tap.norm_sqr(), branch.shunts[1]];
    let series = (turn - 1.0) / impedance;
    Drawn {
        total: (turn - 1.0).norm_sqr() / impedance + near + far,
        ends: [series * turn.conj() + near, far - series],
    }
}

/// With one `end` on the bus, and the other open.
fn open(branch: &Branch, end: usize) -> Drawn {
    let (near, far) = (branch.shunts[end], branch.shunts[1 - end]);
    let mut total = near + far / (1.0 + branch.impedance * far);
    if end == 0 {
        total /= branch.tap.norm_sqr();
    }
    let mut ends = [Complex::ZERO; 2];
    ends[end] = total;
    Drawn { total, ends }
}
