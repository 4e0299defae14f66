//! A circuit under one state of its switches, and what it shows of a substation.

use std::collections::HashSet;

use crate::circuit::{Circuit, Equipment, Groups, Link, is_coupler};
use crate::{Complex, Error, Result};

pub(crate) struct Scene<'a> {
    pub(super) circuit: &'a Circuit,
    pub(super) states: &'a [[bool; 2]],
    /// For each node, whether a device stands there.
    pub(super) occupied: Vec<bool>,
    /// For each node, the closed links that end there.
    incident: Vec<Vec<usize>>,
    /// For each node, the links that hang there with their other end open.
    pub(super) hanging: Vec<Vec<usize>>,
}

impl<'a> Scene<'a> {
    /// `devices` gives the node of each.
    pub fn new(
        circuit: &'a Circuit,
        states: &'a [[bool; 2]],
        devices: impl Iterator<Item = usize>,
    ) -> Self {
        let mut occupied = vec![false; circuit.nodes.len()];
        devices.for_each(|node| occupied[node] = true);
        let mut incident = vec![Vec::new(); circuit.nodes.len()];
        let mut hanging = vec![Vec::new(); circuit.nodes.len()];
        for (at, link) in circuit.links.iter().enumerate() {
            for (node, is_connected) in link.ends().into_iter().zip(states[at]) {
                match circuit.joins(link, states[at]) {
                    true => incident[node].push(at),
                    false => hanging[node].extend(is_connected.then_some(at)),
                }
            }
        }
        Self {
            circuit,
            states,
            occupied,
            incident,
            hanging,
        }
    }

    pub(super) fn is_closed(&self, link: usize) -> bool {
        self.circuit
            .joins(&self.circuit.links[link], self.states[link])
    }

    pub(super) fn closed_at(&self, node: usize) -> impl Iterator<Item = usize> {
        self.incident[node].iter().copied()
    }

    /// Whether it is closed, and no more than a rating keeps its ends from being one bus.
    pub(super) fn is_switch(&self, link: usize) -> bool {
        let branch = &self.circuit.links[link].branch;
        self.is_closed(link)
            && is_coupler(branch, self.circuit.base_mva)
            && (branch.tap, branch.shunts) == (Complex::ONE, [Complex::ZERO; 2])
    }

    /// Whether only closed links draw a current there.
    pub(super) fn is_bare(&self, node: usize) -> bool {
        !self.occupied[node]
            && self.circuit.nodes[node].bus.shunt == Complex::ZERO
            && self.hanging[node].is_empty()
            && self.bank_at(node).is_none()
    }

    /// The index of a switched shunt there.
    pub(super) fn bank_at(&self, node: usize) -> Option<u64> {
        let mut banks = self
            .circuit
            .switched
            .iter()
            .filter(|_| self.circuit.meaning.substation_banks);
        banks.find(|it| it.1.node == node).map(|it| *it.0)
    }

    /// The switches in a row that carry on from `node` just the current that came by the links
    /// `before`, and the node that they end at.
    pub(super) fn switches_on(&self, mut node: usize, before: &[usize]) -> (Vec<usize>, usize) {
        let mut passed = Vec::new();
        while self.is_bare(node) {
            let is_new = |at: &usize| !before.contains(at) && passed.last() != Some(at);
            let next = match self.closed_at(node).filter(is_new).collect::<Vec<_>>()[..] {
                [next] if self.is_switch(next) => next,
                _ => break,
            };
            let [from, to] = self.circuit.links[next].ends();
            node = from + to - node;
            passed.push(next);
        }
        (passed, node)
    }

    pub(super) fn least_limit(&self, links: &[usize]) -> f64 {
        let limits = links
            .iter()
            .flat_map(|&at| self.circuit.links[at].branch.limits);
        limits.fold(f64::INFINITY, f64::min)
    }

    /// For each node, whether closed links that `pass` join it to the interface.
    fn joined(&self, pass: impl Fn(usize) -> bool) -> Vec<bool> {
        let (circuit, mut groups) = (self.circuit, Groups::new(self.occupied.len()));
        for (at, link) in circuit.links.iter().enumerate() {
            if self.is_closed(at) && pass(at) {
                groups.join(link.branch.from, link.branch.to);
            }
        }
        let own = groups.leader(circuit.interface);
        (0..self.occupied.len())
            .map(|node| groups.leader(node) == own)
            .collect()
    }

    /// For each node, whether it is on the interface's busbar or in its switchgear.
    pub(super) fn high_side(&self) -> Vec<bool> {
        let has_travel = self.circuit.meaning.tap_travel;
        self.joined(|at| self.circuit.merges(at) || (has_travel && self.is_switch(at)))
    }

    /// The parts of the network that only a zone joins to each other.
    pub(super) fn parts(&self, zone: &[bool]) -> Groups {
        let mut parts = Groups::new(zone.len());
        for (at, link) in self.circuit.links.iter().enumerate() {
            let [from, to] = link.ends();
            if self.is_closed(at) && !zone[from] && !zone[to] {
                parts.join(from, to);
            }
        }
        parts
    }

    /// That of all shunts in a node's part.
    pub(super) fn susceptance(&self, parts: &mut Groups, node: usize) -> f64 {
        let (circuit, own) = (self.circuit, parts.leader(node));
        let both = |at: &usize| circuit.links[*at].branch.shunts.iter().sum::<Complex>().im;
        let at_node = |node: usize| {
            // A closed link is met at both its ends.
            let closed: f64 = self.incident[node].iter().map(both).sum();
            let hanging: f64 = self.hanging[node].iter().map(both).sum();
            circuit.nodes[node].bus.shunt.im + closed / 2.0 + hanging
        };
        let nodes = (0..circuit.nodes.len()).filter(|&it| parts.leader(it) == own);
        nodes.map(at_node).sum()
    }

    /// The closed links that leave a zone, each with its end there.
    pub(super) fn leaving(&self, zone: &[bool]) -> impl Iterator<Item = (usize, &'a Link, usize)> {
        let links = self.circuit.links.iter().enumerate();
        links
            .filter(|&(at, link)| {
                self.is_closed(at) && zone[link.branch.from] != zone[link.branch.to]
            })
            .map(|(at, link)| (at, link, usize::from(zone[link.branch.to])))
    }

    /// Those that leave the high side, but for spurs.
    pub(super) fn feeding(&self, zone: &[bool]) -> impl Iterator<Item = (usize, &'a Link, usize)> {
        self.leaving(zone)
            .filter(|&(at, _, high)| self.spur(zone, at, high).is_none())
    }

    /// How many of the links that feed the area are transformers, and how many aren't.
    pub fn count_feeds(&self) -> [usize; 2] {
        let mut counts = [0; 2];
        for (_, link, _) in self.feeding(&self.high_side()) {
            counts[usize::from(link.equipment == Equipment::Other)] += 1;
        }
        counts
    }

    /// The on-load tap changers that feed the area, unless something else does too.
    pub fn tap_changers(&self) -> Vec<&'a Link> {
        let zone = self.high_side();
        let leaving = self
            .feeding(&zone)
            .map(|(_, link, high)| link.changes_taps(high).then_some(link));
        leaving.collect::<Option<_>>().unwrap_or_default()
    }

    /// For each node, whether no transformer lies between it and the interface.
    fn first_level(&self) -> Vec<bool> {
        self.joined(|at| self.circuit.links[at].equipment == Equipment::Other)
    }

    /// The transformers that are nearest to the interface, in order.
    fn first_transformers(&self) -> Vec<usize> {
        self.leaving(&self.first_level()).map(|it| it.0).collect()
    }

    /// For each node, the leader of those that only switchgear separates from it.
    fn busbars(&self) -> Vec<usize> {
        let switches = (0..self.circuit.links.len()).filter(|&at| self.is_switch(at));
        self.circuit.busbars(self.states, &Vec::from_iter(switches))
    }

    /// Whether the lines from the interface do more than lead to one substation.
    fn is_feeder(&self) -> bool {
        if self.count_feeds()[1] == 0 {
            return false;
        }
        let (near, zone, busbars) = (self.high_side(), self.first_level(), self.busbars());
        let mut parts = self.parts(&zone);
        let (sites, fed): (HashSet<_>, HashSet<_>) = (self.feeding(&zone))
            .map(|(_, link, high)| {
                (
                    busbars[link.ends()[high]],
                    parts.leader(link.ends()[1 - high]),
                )
            })
            .unzip();
        let mut served = (0..zone.len()).filter(|&it| zone[it] && !near[it] && self.occupied[it]);
        match fed.len() {
            // Transformers in parallel may each have a line, and the station's own load beside them.
            1 => served.any(|it| !sites.contains(&busbars[it])),
            _ => sites.len() > 1 || served.next().is_some(),
        }
    }

    /// The first transformers, in order, but for a feeder's own.
    pub fn substation_transformers(&self) -> Vec<usize> {
        let (circuit, mut first) = (self.circuit, self.first_transformers());
        let is_local = |at: &usize| circuit.links[*at].is_local;
        if circuit.meaning.feeder_taps && first.iter().any(is_local) {
            let states = circuit.saved_states();
            let devices = (0..self.occupied.len()).filter(|&it| self.occupied[it]);
            let saved = Scene::new(circuit, &states, devices);
            let (known, was_feeder) = (saved.first_transformers(), saved.is_feeder());
            let is_feeder = self.is_feeder();
            // Switching doesn't change what a transformer is, so the saved state decides where it can.
            let is_on_feeder =
                |at: &usize| was_feeder || (is_feeder && known.binary_search(at).is_err());
            first.retain(|at| !(is_local(at) && is_on_feeder(at)));
        }
        first
    }

    /// With its taps held as saved, a set relies on a drop across the substation that they undo.
    /// So where tap changers feed the area, yet don't count as regulating, the settings must say so.
    pub fn check_unregulated(&self) -> Result<()> {
        let near = self.high_side();
        let zone = self.first_level();
        let (changers, others): (Vec<_>, Vec<_>) = self
            .feeding(&zone)
            .partition(|(_, link, high)| link.changes_taps(*high));
        let Some((_, changer, _)) = changers.first() else {
            return Ok(());
        };
        let line = self
            .leaving(&near)
            .find(|it| it.1.equipment == Equipment::Other);
        let leaders = self.busbars();
        let is_one_substation = others.is_empty()
            && (0..zone.len()).all(|node| near[node] || !(zone[node] && self.occupied[node]))
            && changers
                .iter()
                .all(|it| leaders[it.1.branch.from] == leaders[changer.branch.from]);
        let name = &changer.branch.name;
        let (place, cause) = match (line, others.first()) {
            (Some((_, line, _)), _) if is_one_substation => (
                &line.branch.name,
                format!("it lies between the interface and the tap changer of {name}"),
            ),
            (Some(_), _) => return Ok(()),
            (None, Some((_, other, _))) => (
                &other.branch.name,
                format!("it has no on-load tap changer, beside {name} that has one"),
            ),
            (None, None) => (
                name,
                "its tap changer feeds the area only after switching".to_owned(),
            ),
        };
        Err(self.not_regulated(place, &cause))
    }

    pub(super) fn not_regulated(&self, place: &str, cause: &str) -> Error {
        let advice = "If its taps really stay as saved, say so in area.toml: regulated_substation = false. \
                      The band is then the high side's. If they move, as a line regulator's do, \
                      set that and list it in regulators too";
        let cause = format!("{cause}, which isn't modelled in a regulated substation. {advice}");
        Error::new(&self.circuit.file, place, cause)
    }
}
