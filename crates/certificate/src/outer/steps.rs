//! How far the limits' prices may move in one round. Safety doesn't depend on anything here.
//!
//! Limits that bind together push the same devices. So each step is divided by how far its limit would
//! move if all of them pushed at once. The spanning tree stands in for the network.

use grid::lanes::{C32s, F32, F32s, Simd, prelude::*};

use super::Problem;
use super::lines::Lines;
use crate::exact::{fused, square};

/// A price of 1 moves a device by this share of its size. At 2 the rounds no longer settle.
pub const DEVICE_PACE: f32 = 0.5;
/// The steps of the limits' prices. Each times the devices' must stay below about 4/3.
const VOLTAGE_PACE: f32 = 1.3 / DEVICE_PACE;
const CURRENT_PACE: f32 = 1.0 / DEVICE_PACE;
/// The least that a voltage is taken to move, and a flow in the core as a multiple of its greatest.
const LEAST_VOLTAGE: f32 = 0.02;
const LEAST_CORE_FLOW: f32 = 4.0;
/// A line counts as pushing from this share of its greatest l.
const NEAR: f32 = 0.9;

#[derive(Clone, Debug)]
pub struct Steps {
    /// By bus: how far its w would move.
    voltages: Vec<F32s>,
    /// By slot: how far its line's flow would move.
    flows: Vec<F32s>,
    /// By bus: what its w gains from its own injection, and the size of its devices.
    depths: Vec<f32>,
    sizes: Vec<f32>,
}

impl Steps {
    pub fn new(lines: &Lines) -> Self {
        let mut depths = vec![0.0; lines.buses.len()];
        for line in &lines.lines[lines.loops.len()..] {
            depths[line.child] = depths[line.parent] + 2.0 * line.length;
        }
        Self {
            voltages: vec![F32s::ZERO; depths.len()],
            flows: vec![F32s::ZERO; lines.slots()],
            sizes: vec![0.0; depths.len()],
            depths,
        }
    }

    pub fn measure(&mut self, problem: &Problem) {
        self.sizes.fill(0.0);
        for range in &problem.ranges {
            self.sizes[range.bus] += range.size;
        }
    }

    /// Notes the lanes in which a bus pushes: those where `strain` is above zero.
    #[inline(always)]
    pub fn push<S: Simd>(&mut self, bus: usize, strain: F32<S>) {
        let zero = F32::splat(strain.simd, 0.0);
        self.voltages[bus].store(
            strain
                .simd_gt(0.0)
                .select(zero + self.depths[bus].recip(), zero),
        );
    }

    /// Finds the steps from those pushes, each line's `S / w`, and each bus's w.
    #[inline(always)]
    pub fn share<S: Simd>(&mut self, simd: S, problem: &Problem, flows: &[C32s], squares: &[F32s]) {
        let (chords, zero) = (problem.lines.loops.len(), F32::splat(simd, 0.0));
        let tree = &problem.lines.lines[chords..];
        for line in tree.iter().rev() {
            let push = self.voltages[line.child].load(simd);
            self.voltages[line.parent].accumulate(push);
        }
        (self.voltages[0], self.flows[0]) = Default::default();
        for (line, ceiling) in tree.iter().zip(&problem.flows.ceilings[chords..]) {
            let own = square(flows[line.slot].load(simd)) * squares[line.child].load(simd);
            let is_near = own.simd_gt(NEAR * ceiling.current.powi(2));
            let above = self.voltages[line.parent].load(simd) + is_near.select(zero + 1.0, zero);
            let price = fused(
                self.voltages[line.child].load(simd),
                2.0 * line.length,
                above,
            );
            self.voltages[line.child].store(price);
            self.flows[line.child].store(price * self.sizes[line.child]);
        }
        for line in tree.iter().rev() {
            let flow = self.flows[line.child].load(simd);
            self.flows[line.parent].accumulate(flow);
        }
        for line in tree {
            let (flow, above) = (self.flows[line.child], self.voltages[line.parent]);
            self.voltages[line.child].store(fused(
                flow.load(simd),
                2.0 * line.length,
                above.load(simd),
            ));
        }
    }

    #[inline(always)]
    pub fn of_voltage<S: Simd>(&self, simd: S, bus: usize) -> F32<S> {
        (self.voltages[bus].load(simd).max(LEAST_VOLTAGE) * (self.depths[bus] / VOLTAGE_PACE))
            .recip()
    }

    #[inline(always)]
    pub fn of_current<S: Simd>(&self, simd: S, problem: &Problem, index: usize) -> F32<S> {
        let (lines, current) = (problem.lines, problem.flows.ceilings[index].current);
        let least = current
            * if index < lines.core_lines {
                LEAST_CORE_FLOW
            } else {
                1.0
            };
        let flow = self.flows[lines.lines[index].slot].load(simd).max(least);
        (flow * (4.0 * current * current / CURRENT_PACE)).recip()
    }
}
