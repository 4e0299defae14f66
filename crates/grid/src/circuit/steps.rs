//! How far the shunts behind a tap changer widen its steps. `docs/internals/regulators.md` derives it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::regulators::{Chains, Motion};
use super::substation::MOST_DROP;
use super::{Circuit, Equipment, Link};
use crate::{Error, Network, Result};

/// The share of a step that may come back to it through the network. At 1 the voltage runs away.
const MOST_FEEDBACK: f64 = 0.9;

/// A step that a day widens by this much leaves no set.
const RUNAWAY: f64 = 0.95;
/// The share by which capacitors alone may raise a voltage. No lawful network comes near it.
const MOST_RESONANCE: f64 = 0.5;

/// How a regulator's steps grow with the shunts behind it.
#[derive(Clone, Debug)]
pub(crate) struct Stride {
    /// The bus that it holds, if that is energised.
    pub(super) held: Option<usize>,
    motion: Motion,
    /// What its own load may multiply a step by.
    loaded: f64,
    /// The share of a step that the network's shunts send back, and what each further unit of power adds.
    feedback: f64,
    per_power: f64,
    /// What capacitors in front of it multiply all feedback by.
    resonance: f64,
}

impl Stride {
    /// What the network's shunts multiply a step by.
    pub(super) fn widening(&self) -> f64 {
        1.0 / (1.0 - self.feedback)
    }

    /// Whether further shunts of that `power` leave a step no bound.
    pub fn runs_away(&self, power: f64) -> bool {
        self.feedback_with(power) > MOST_FEEDBACK
    }

    fn feedback_with(&self, power: f64) -> f64 {
        self.feedback + self.per_power * power
    }

    /// How far the voltage may stand beyond each end of the band, with further shunts of that `power`.
    pub fn overshoot(&self, power: f64) -> [f64; 2] {
        let feedback = self.resonance * self.feedback_with(power);
        let [low, high] = self.motion.reach(self.loaded * self.widening());
        let [least, most] = (self.motion).exact_reach(self.loaded / (1.0 - feedback.min(RUNAWAY)));
        [low - least, most - high]
    }
}

impl Circuit {
    /// Finds each [`super::Hold::widening`]. Switching may put any of the area's shunts behind any transformer.
    pub(super) fn widen_hunting_steps(&mut self) {
        let fixed = self.nodes.iter().map(|it| it.bus.shunt);
        let charging = self.links.iter().flat_map(|it| it.branch.shunts);
        let swings = self.switched.values().map(|it| it.half.norm());
        let susceptance: f64 = fixed
            .chain(charging)
            .map(|it| it.im.max(0.0))
            .chain(swings)
            .sum();
        for at in 0..self.links.len() {
            let link = &self.links[at];
            let (Some([low, _]), true) = (link.hold.voltages, link.hold.may_hunt) else {
                continue;
            };
            let others = match link.equipment {
                Equipment::Winding { .. } => &self.links[at + 1..at + 3],
                _ => &[],
            };
            let whole = |of: fn(&Link) -> f64| of(link) + others.iter().map(of).fold(0.0, f64::max);
            let drop = whole(|it| {
                it.branch.impedance.norm() * it.branch.limits[0].min(it.branch.limits[1])
            })
            .min(MOST_DROP);
            let feedback =
                (2.0 * whole(|it| it.branch.impedance.norm()) * susceptance).min(MOST_FEEDBACK);
            let low = (low + link.hold.shift[0]).max(crate::limits::VOLTAGE[0]);
            self.links[at].hold.widening = (low + drop) / (low - drop) / (1.0 - feedback) - 1.0;
        }
    }

    /// One for each regulator of the `chains`.
    pub(super) fn strides(
        &self,
        states: &[[bool; 2]],
        band: [f64; 2],
        (network, positions): (&Network, &[Option<usize>]),
        chains: &Chains,
    ) -> Result<Vec<Stride>> {
        let (impedances, powers) = (self.path_impedances(states), shunt_powers(network));
        let capacitors = self.unregulated_capacitors(network, positions);
        let stride = |((held, link), (motion, loaded)): ((usize, usize), (Motion, f64))| {
            let mut stride = Stride {
                held: positions[held],
                motion,
                loaded,
                feedback: 0.0,
                per_power: 0.0,
                resonance: 1.0,
            };
            let branch = &self.links[link].branch;
            let parent = std::cmp::min_by_key(branch.from, branch.to, |&it| positions[it]);
            let (Some(held), Some(bus)) = (positions[held], positions[parent]) else {
                return Ok(stride);
            };
            let low = if bus == 0 {
                band[0]
            } else {
                network.buses[bus].v_min
            };
            // A voltage that has already sagged gives way more easily.
            let stiffness = low * (2.0 * low - band[1]).clamp(low / 2.0, low);
            let own = branch.impedance.norm() * branch.tap.norm_sqr().max(1.0);
            let feedback = 2.0 * (impedances[parent] + own) * powers[held] / stiffness;
            if feedback > MOST_FEEDBACK {
                let cause = format!(
                    "the shunts behind it are so large that a step of its taps has no bound, if {} may fall to {low} pu",
                    network.buses[bus].name
                );
                return Err(Error::new(&self.file, &branch.name, cause));
            }
            let shared = (capacitors.iter())
                .map(|&(node, it)| it * impedances[node].min(impedances[parent]));
            stride.resonance = 1.0 / (1.0 - shared.sum::<f64>().min(MOST_RESONANCE));
            stride.feedback = feedback;
            stride.per_power = 2.0 * (impedances[parent] + own) / stiffness;
            Ok(stride)
        };
        let banks = chains.regulators.iter().map(|it| (it.0, it.1[0]));
        banks
            .zip(chains.motions.iter().cloned())
            .map(stride)
            .collect()
    }

    /// Nodes that are energised and behind no regulator, each with some of its capacitive susceptance.
    fn unregulated_capacitors(
        &self,
        network: &Network,
        positions: &[Option<usize>],
    ) -> Vec<(usize, f64)> {
        let above = network.regulators_above();
        let fixed = self.nodes.iter().map(|it| it.bus.shunt.im).enumerate();
        let charging = (self.links.iter())
            .flat_map(|it| it.ends().into_iter().zip(it.branch.shunts.map(|it| it.im)));
        let swings = self.switched.values().map(|it| (it.node, it.half.norm()));
        let counts = |&(node, it): &(usize, f64)| {
            it > 0.0 && positions[node].is_some_and(|bus| above[bus].is_none())
        };
        fixed.chain(charging).chain(swings).filter(counts).collect()
    }

    /// For each node, the sum of the impedances' sizes on its shortest path to the interface, as seen from it.
    fn path_impedances(&self, states: &[[bool; 2]]) -> Vec<f64> {
        let mut ways = vec![Vec::new(); self.nodes.len()];
        for (link, _) in (self.links.iter().zip(states)).filter(|it| self.joins(it.0, *it.1)) {
            let (z, turns) = (link.branch.impedance.norm(), link.branch.tap.norm_sqr());
            let [from, to] = link.ends();
            ways[from].push((to, 1.0 / turns, z));
            ways[to].push((from, turns, z * turns));
        }
        let mut found = vec![f64::INFINITY; self.nodes.len()];
        // Positive numbers sort as their bits do.
        let mut waiting = BinaryHeap::from([Reverse((0, self.interface))]);
        while let Some(Reverse((bits, node))) = waiting.pop() {
            if found[node].is_infinite() {
                found[node] = f64::from_bits(bits);
                for (next, scale, z) in std::mem::take(&mut ways[node]) {
                    waiting.push(Reverse(((found[node] * scale + z).to_bits(), next)));
                }
            }
        }
        found
    }
}

/// For each held bus, the most that the shunts behind it draw. Regulators further on may rest through a step, so theirs count.
fn shunt_powers(network: &Network) -> Vec<f64> {
    let (above, mut powers) = (network.regulators_above(), vec![0.0; network.buses.len()]);
    for it in &network.switched {
        if let Some(regulator) = above[it.bus] {
            powers[network.held_bus(regulator)] += it.swing;
        }
    }
    for regulator in network.regulators.iter().rev() {
        let branch = &network.branches[regulator.branch];
        powers[branch.to] += regulator.idle.norm() * regulator.band[1].powi(2);
        if let Some(outer) = above[branch.from] {
            powers[network.held_bus(outer)] += powers[branch.to];
        }
    }
    powers
}
