//! What the solved trials' voltages mean.

use grid::Complex;
use grid::lanes::F32s;

use super::{Sweep, growth, read, swings};
use crate::lanes::*;
use crate::outage::Trial;

impl Sweep<'_> {
    /// The change in a bus's voltage, as a share of it.
    pub fn change(&self, lane: usize, bus: usize) -> Complex {
        read(&self.w[bus], lane)
    }

    /// The size of a bus's voltage, over what it was.
    pub fn voltage_share(&self, lane: usize, bus: usize) -> f64 {
        (1.0 + self.change(lane, bus)).norm_sqr().sqrt()
    }

    /// For each of these buses, which are in order, the Mvar that its generators must add.
    pub fn reactive_rises(&self, trials: &[Trial], buses: &[usize]) -> Vec<F32s> {
        let mut rises = vec![F32s::ZERO; buses.len()];
        dispatch!(simd => {
            for (&bus, rise) in buses.iter().zip(&mut rises) {
                rise.store(growth(self.w[bus].load(simd)) * self.nodes[bus].drawn.im);
                for &(place, end) in &self.point.topology.ends[bus] {
                    let link = &self.links[place];
                    let far = self.w[link.buses[1 - end] as usize].load(simd);
                    rise.accumulate((swings(self.w[bus].load(simd), far)[0] * link.across[end]).im);
                }
            }
        });
        for (lane, trial) in trials.iter().enumerate() {
            let opened = self.point.opened(trial.outage);
            let opened = opened.map(|(place, end, bus)| (bus, -self.flow(lane, place)[end]));
            for (bus, power) in opened.chain(trial.drawn.iter().copied()) {
                if let Ok(at) = buses.binary_search(&bus) {
                    rises[at].0[lane] += power.im as f32;
                }
            }
        }
        rises
    }

    /// The power that enters each end of a branch, if it is closed.
    pub fn flow(&self, lane: usize, place: usize) -> [Complex; 2] {
        let [first, second] = self.links[place]
            .buses
            .map(|bus| read(&self.w[bus as usize], lane));
        let ends = &self.point.powers.ends[place];
        [ends[0].after(first, second), ends[1].after(second, first)]
    }

    /// The MW that a weight of 1 would give.
    pub fn response(&self, lane: usize) -> f64 {
        self.response.0[lane].into()
    }

    /// The buses that have some lane's voltage outside their range, which is of the square of its share, less 1.
    pub fn buses_outside(&self, ranges: &[[f32; 2]]) -> Vec<usize> {
        let mut buses = Vec::new();
        dispatch!(simd => for (bus, (w, &[least, most])) in self.w.iter().zip(ranges).enumerate() {
            let grown = growth(w.load(simd));
            if (grown.simd_lt(least) | grown.simd_gt(most)).any_true() {
                buses.push(bus);
            }
        });
        buses
    }
}
