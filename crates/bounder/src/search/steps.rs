//! How far the limits' prices may move in one round. Safety doesn't depend on anything here.
//!
//! Limits that bind together push the same devices. So each step is divided by how far its limit would
//! move if all of them pushed at once. The spanning tree stands in for the network.

use certificate::exact::{fused, square};
use grid::cache::ahead;
use grid::lanes::{C32s, F32, F32s, Simd, prelude::*};

use super::state::State;
use crate::Problem;
use crate::network::Lines;

/// A price of 1 moves a device by this share of its size. At 2 the rounds no longer settle.
pub const DEVICE_PACE: f32 = 0.4;
/// The steps of the limits' prices. Each times the devices' must stay below about 4/3.
const VOLTAGE_PACE: f32 = 1.05 / DEVICE_PACE;
const CURRENT_PACE: f32 = 0.55 / DEVICE_PACE;
/// The least that a voltage is taken to move, and a flow in the core as a multiple of its greatest.
const LEAST_VOLTAGE: f32 = 0.02;
const LEAST_CORE_FLOW: f32 = 4.0;
/// A line counts as pushing from this share of its greatest l.
const NEAR: f32 = 0.9;

#[derive(Clone, Debug)]
pub struct Steps {
    /// By bus: the step of its price.
    pub voltages: Vec<F32s>,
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

    /// Finds the steps from a new state with each line's `S / w`. A bus pushes if it has a price, or is about to pass a limit.
    #[inline(always)]
    pub fn share<S: Simd>(
        &mut self,
        simd: S,
        problem: &Problem,
        (state, own): (&State, &[C32s]),
        (prices, limits): (&[F32s], &[[f32; 2]]),
    ) {
        let (lines, zero) = (problem.lines, F32::splat(simd, 0.0));
        let (voltages, flows, tree) = (
            &mut self.voltages[..],
            &mut self.flows[..],
            lines.busy().tree,
        );
        for index in lines.busy().buses() {
            let [least, most] = limits[index];
            let next = square(ahead(&state.voltages[index]).load(simd)) * 2.0
                - ahead(&state.squares[index]).load(simd);
            let excess = (next - most).max(-next + least);
            let is_pushing = excess
                .max(ahead(&prices[index]).load(simd).abs())
                .simd_gt(0.0);
            ahead(&mut voltages[index])
                .store(is_pushing.select(zero + self.depths[index].recip(), zero));
        }
        for line in tree.iter().rev() {
            let push = voltages[line.child].load(simd);
            voltages[line.parent].accumulate(push);
        }
        (voltages[0], flows[0]) = Default::default();
        for (line, ceiling) in tree
            .iter()
            .zip(&problem.flows.ceilings[lines.loops.len()..])
        {
            let own =
                square(ahead(&own[line.child]).load(simd)) * state.squares[line.child].load(simd);
            let is_near = own.simd_gt(NEAR * ceiling.current.powi(2));
            let above = voltages[line.parent].load(simd) + is_near.select(zero + 1.0, zero);
            let price = fused(voltages[line.child].load(simd), 2.0 * line.length, above);
            voltages[line.child].store(price);
            ahead(&mut flows[line.child]).store(price * self.sizes[line.child]);
        }
        for line in tree.iter().rev() {
            let flow = flows[line.child].load(simd);
            flows[line.parent].accumulate(flow);
        }
        for line in tree {
            let (flow, above) = (
                flows[line.child].load(simd),
                voltages[line.parent].load(simd),
            );
            voltages[line.child].store(fused(flow, 2.0 * line.length, above));
        }

        for line in tree {
            let (moved, depth) = (&mut voltages[line.child], self.depths[line.child]);
            moved.store((moved.load(simd).max(LEAST_VOLTAGE) * (depth / VOLTAGE_PACE)).recip());
        }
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
