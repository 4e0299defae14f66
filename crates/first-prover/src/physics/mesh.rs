//! The loops, as one step of the sweep from the leaves to the interface.
//!
//! Multiply the mesh's voltages and currents by the conjugate of its root's voltage, whose square
//! is w. The angle that the stem adds then drops out. A bus with flow F injects a scaled current i,
//! and its scaled voltage is w + e, where e = Z i is linear. What is left to solve is
//!
//! ```text
//! w (F - i) = e* i
//! ```
//!
//! Each bus then gets a row with e as its flow, since its squared voltage is `w + 2 Re e + |e|²/w`.
//! Each rated terminal gets a row with its scaled current as its flow. Nothing depends on those.

use std::collections::BTreeMap;

use super::Unproven;
use super::circuit::{Circuit, Terminal};
use super::gauge::Rating;
use super::sweep::Sweep;

#[derive(Clone, Debug)]
pub struct Mesh {
    /// Each of its buses has the slot of its own number in the model's sweeps.
    pub root: usize,
    /// The other buses. In its own sweeps' slots they follow the root.
    pub buses: Vec<usize>,
    pub terminals: usize,
    /// One sweep with the terminals, and a shorter one without.
    pub sweep: Sweep,
    pub bare_sweep: Sweep,
}

impl Mesh {
    /// The first of the buses is the root.
    pub fn new(circuit: &Circuit, buses: &[usize], ratings: &[Rating]) -> Result<Self, Unproven> {
        let places: BTreeMap<usize, usize> = buses.iter().copied().zip(0..).collect();
        let renumbered = |rating: &Rating| Terminal {
            near: places[&rating.terminal.near],
            far: places[&rating.terminal.far],
            ..rating.terminal
        };
        let terminals: Vec<Terminal> = ratings.iter().map(renumbered).collect();
        let pivots = circuit.pivots(buses);
        Ok(Self {
            root: buses[0],
            buses: buses[1..].to_vec(),
            terminals: terminals.len(),
            sweep: Sweep::new(&pivots, &terminals)?,
            bare_sweep: Sweep::new(&pivots, &[])?,
        })
    }

    pub fn rounding(&self) -> f32 {
        self.sweep.rounding.max(self.bare_sweep.rounding) as f32
    }

    /// The most that any e moves, given bounds on the buses' currents.
    pub fn largest_rise(&self, currents: Vec<f32>) -> f32 {
        let bounds = self.bare_sweep.bound_one([0.0].into_iter().chain(currents));
        bounds[..=self.buses.len()]
            .iter()
            .copied()
            .fold(0.0, f32::max)
    }

    /// Takes bounds on the buses' currents. Leaves bounds on their rows' flows and on what reaches
    /// the root in the model's slots, and returns those on the terminals' flows.
    pub fn bound(&self, currents: Vec<f32>, sums: &mut [f32]) -> Vec<f32> {
        let bounds = self.sweep.bound_one([0.0].into_iter().chain(currents));
        sums[self.root] += bounds[self.sweep.interface];
        for (&bus, &rise) in self.buses.iter().zip(&bounds[1..]) {
            sums[bus] = rise;
        }
        bounds[self.sweep.first_terminal..][..self.terminals].to_vec()
    }
}
