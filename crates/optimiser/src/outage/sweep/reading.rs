//! What the solved trials' voltages mean.

use grid::Complex;
use grid::lanes::{C32, F32, F32s};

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

    /// Calls `found` with the lane, the branch and the MVA of each loading above its branch's mark.
    pub fn scan(&self, trials: &[Trial], marks: &[f32], found: impl FnMut(usize, usize, f32)) {
        self.scan_with(trials, marks, &[], found);
    }

    /// The same for each that its [spread](Self::spread) may take above the mark, if there are any.
    pub fn scan_with(
        &self,
        trials: &[Trial],
        marks: &[f32],
        spreads: &[F32s],
        mut found: impl FnMut(usize, usize, f32),
    ) {
        let mut high = Vec::new();
        dispatch!(simd => {
            for (place, (link, mark)) in self.links.iter().zip(marks).enumerate() {
                let first = self.w[link.buses[0] as usize].load(simd);
                let second = self.w[link.buses[1] as usize].load(simd);
                let (swings, mut most) = (swings(first, second), F32::splat(simd, 0.0));
                for (end, w) in [first, second].into_iter().enumerate() {
                    let (square, power) = (growth(w) + 1.0, link.power[end]);
                    let own = C32::new(square * power.re, square * power.im);
                    most = most.max(swings[end].mul_add(link.across[end], own).norm_sqr());
                }
                let left = -spreads.get(place).unwrap_or(&F32s::ZERO).load(simd) + *mark;
                if most.simd_gt(left * left.abs()).any_true() {
                    high.push((place, most.sqrt().to_array(), left.to_array()));
                }
            }
        });
        for (place, loadings, marks) in high {
            let bus = self.links[place].buses[0] as usize;
            for (lane, Trial { outage, .. }) in trials.iter().enumerate() {
                let is_high = self.is_solved[lane] && loadings[lane] > marks[lane];
                if is_high && !outage.branches.contains(&place) && !outage.loses(bus) {
                    found(lane, place, loadings[lane]);
                }
            }
        }
    }
}
