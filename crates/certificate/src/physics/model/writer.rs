//! Writes an elimination as steps.
//!
//! A branch's current comes from a voltage difference that has steps of its own. Subtracting two
//! bus voltages would lose most of the digits, and make M hundreds of times too large.

use std::collections::{BTreeMap, BTreeSet};

use num_complex::Complex32;

use super::circuit::{Pivot, Terminal};
use super::disc::{Disc, abs};
use super::steps::Step;
use crate::physics::lanes::{LANES, UNIT, rounded_up};

pub struct Writer<'a> {
    pivots: &'a [Pivot],
    /// First those that carry each bus's current to its neighbours, from the last bus to the second.
    pub steps: Vec<Step>,
    /// For each slot, the most units of rounding on any path of steps that leads to it.
    pub roundings: Vec<f64>,
    pub first_terminal: usize,
    pub interface: usize,
    pub zero: usize,
    /// For a bus and a lower one, the slot of their voltages' difference.
    pub differences: BTreeMap<(usize, usize), usize>,
}

impl<'a> Writer<'a> {
    pub fn new(pivots: &'a [Pivot], terminals: &[Terminal]) -> Self {
        let buses = pivots.len();
        let first_terminal = buses.next_multiple_of(LANES);
        let interface = first_terminal + terminals.len().next_multiple_of(LANES);
        let mut writer = Self {
            first_terminal,
            interface,
            pivots,
            steps: Vec::new(),
            roundings: vec![0.0; interface + 2],
            zero: interface + 1,
            differences: BTreeMap::new(),
        };
        let zero = writer.zero;

        for bus in (1..buses).rev() {
            for neighbour in &pivots[bus].neighbours {
                writer.step(neighbour.bus, neighbour.bus, neighbour.forward, bus);
            }
        }
        writer.step(interface, 0, Disc::default(), zero);
        writer.step(0, zero, Disc::default(), zero);
        // A bus with one neighbour drops its voltage by its own current, before that is overwritten.
        let hangs =
            |terminal: &Terminal| pivots[terminal.near.max(terminal.far)].neighbours.len() == 1;
        let (hanging, meshed): (Vec<_>, Vec<_>) = (first_terminal..)
            .zip(terminals)
            .partition(|(_, terminal)| hangs(terminal));
        for &(slot, terminal) in &hanging {
            let bus = terminal.near.max(terminal.far);
            let factor = terminal.through * pivots[bus].impedance;
            writer.step(
                slot,
                zero,
                if bus == terminal.near {
                    factor
                } else {
                    -factor
                },
                bus,
            );
        }
        let wanted = wanted_differences(pivots, meshed.iter().map(|&(_, terminal)| terminal));
        for (bus, others) in wanted.iter().enumerate().skip(1) {
            for &other in others.iter().chain(&[0]) {
                writer.find_difference(bus, other);
            }
        }
        for &(slot, terminal) in &meshed {
            let (across, through) =
                writer.difference(terminal.near, terminal.far, terminal.through);
            writer.step(slot, zero, through, across);
        }
        for (slot, terminal) in (first_terminal..)
            .zip(terminals)
            .filter(|(_, terminal)| terminal.idle.most() != 0.0)
        {
            writer.step(slot, slot, terminal.idle, terminal.near);
        }

        writer
    }

    pub fn slots(&self) -> usize {
        self.roundings.len()
    }

    /// Fused or not, a step rounds its sum by 2 units. The product takes 1.5 more, and the factor 2.
    fn step(&mut self, to: usize, base: usize, factor: Disc, from: usize) {
        self.roundings[to] = (self.roundings[base] + 2.0).max(self.roundings[from] + 5.5);
        self.steps.push(Step {
            to: to as u32,
            base: base as u32,
            from: from as u32,
            factor: Complex32::new(factor.centre.re as f32, factor.centre.im as f32),
            // So the factor's own uncertainty is at most one unit of its size.
            size: rounded_up(abs(factor.centre) + factor.radius / UNIT),
        });
    }

    /// A slot and a factor whose product is `factor * (v_one - v_other)`.
    fn difference(&self, one: usize, other: usize, factor: Disc) -> (usize, Disc) {
        let slot = match (one.max(other), one.min(other)) {
            _ if one == other => self.zero,
            (high, 0) => high,
            pair => self.differences[&pair],
        };
        (slot, if one > other { factor } else { -factor })
    }

    /// Writes `v_bus - v_other = impedance * current + sum of backward * (v_neighbour - v_other)`.
    fn find_difference(&mut self, bus: usize, other: usize) {
        let pivot = &self.pivots[bus];
        let mut slot = bus;
        if other != 0 {
            slot = self.roundings.len();
            self.roundings.push(0.0);
            self.differences.insert((bus, other), slot);
        }
        if let [parent] = pivot.neighbours[..] {
            // A single neighbour has the weight 1, and is the only `other` but for the interface.
            let base = if other == 0 { parent.bus } else { self.zero };
            return self.step(slot, base, pivot.impedance, bus);
        }
        self.step(slot, self.zero, pivot.impedance, bus);
        for neighbour in pivot.neighbours.iter().filter(|next| next.bus != other) {
            let (from, weight) = self.difference(neighbour.bus, other, neighbour.backward);
            self.step(slot, slot, weight, from);
        }
    }
}

/// For each bus, the lower buses other than the interface from which its difference is needed.
fn wanted_differences<'a>(
    pivots: &[Pivot],
    terminals: impl Iterator<Item = &'a Terminal>,
) -> Vec<BTreeSet<usize>> {
    let mut wanted = vec![BTreeSet::new(); pivots.len()];
    let want = |wanted: &mut [BTreeSet<usize>], one: usize, other: usize| {
        if one != other && one.min(other) != 0 {
            wanted[one.max(other)].insert(one.min(other));
        }
    };
    for terminal in terminals {
        want(&mut wanted, terminal.near, terminal.far);
    }
    for bus in (1..wanted.len()).rev() {
        for other in wanted[bus].clone() {
            for neighbour in &pivots[bus].neighbours {
                want(&mut wanted, neighbour.bus, other);
            }
        }
    }
    wanted
}
