//! The four sweeps of one iteration over the trees.
//!
//! Node j has parent p, impedance z, arriving power S, squared voltage w and `ℓ = |S|² / w`. The
//! parent sends `S + zℓ`, and `w_p = w + 2 z·S + |z|² ℓ`. The price of power λ and the price of
//! voltage ν are the multipliers of those two equations, so
//!
//! ```text
//! m = 2 (λ_p·z − ν|z|²) / w
//! λ = λ_p − 2νz + mS + the current limit's price
//! ν = Σ ν_child + λ·shunt − mℓ/2 + the voltage and current limits' prices
//! ```
//!
//! Two sweeps evaluate these: S and ν upwards, then w and λ downwards. Two more solve for the
//! step, which leaves out marginal losses. That slows the last digits but moves no solution.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use crate::algebra::{scale_add, splat};
use crate::limits::{Limits, Screen};
use crate::model::{Line, Model};
use crate::response::Responses;

/// Iterates beyond voltage collapse are held at this squared voltage, so that they stay finite.
pub const COLLAPSE: f32 = 0.3;

/// A node's state.
#[derive(Clone, Copy, Default)]
pub struct Cell {
    /// What the node and its trees draw.
    pub flow: C32s,
    pub voltage: F32s,
    pub price: C32s,
    /// ν on the way up. On the way down it becomes the curvature of the line's losses.
    pub pressure: F32s,
    pub response: Responses,
}

impl Cell {
    /// The step in price and voltage. It takes the place of the response that gave it.
    #[inline(always)]
    pub fn change<S: Simd>(&self, simd: S) -> (C32<S>, F32<S>) {
        (
            self.response.drift.load(simd),
            self.response.push.load(simd),
        )
    }

    /// Records the step, and takes a share of it as the next evaluation's starting point.
    #[inline(always)]
    pub fn advance<S: Simd>(&mut self, price: C32<S>, voltage: F32<S>, share: F32<S>) {
        let simd = share.simd;
        self.response.drift.store(price);
        self.response.push.store(voltage);
        let next = voltage
            .min(0.2)
            .max(-0.2)
            .mul_add(share, self.voltage.load(simd));
        self.voltage.store(next.max(COLLAPSE));
    }

    /// Starts the node's response with its shunt alone.
    #[inline(always)]
    pub fn clear_response(&mut self, shunt: num_complex::Complex32) {
        self.response = Responses {
            coupling: C32s::splat(shunt),
            ..Responses::default()
        };
    }
}

/// `ℓ`, held where the line's own losses would run away.
#[inline(always)]
fn squared_current<S: Simd>(line: &Line, flow: C32<S>, inverse_voltage: F32<S>) -> F32<S> {
    (flow.norm_sqr() * inverse_voltage).min(line.most_current)
}

/// Sums S and ν into the core. Each cell starts with its own node's share.
#[inline(always)]
pub fn gather<S: Simd>(simd: S, model: &Model, cells: &mut [Cell]) {
    for index in (model.core..cells.len()).rev() {
        let (parent, line) = (model.nodes[index].parent, &model.lines[index]);
        let (z, cell) = (C32::splat(simd, line.impedance), &cells[index]);
        let (flow, inverse) = (cell.flow.load(simd), cell.voltage.load(simd).recip());
        let current = squared_current(line, flow, inverse);
        let pressure = cell.pressure.load(simd);
        let cost = pressure.mul_add(
            -line.impedance.norm_sqr(),
            cells[parent].price.load(simd).dot(z),
        );
        let pressure = pressure - cost * inverse * current;
        cells[index].pressure.store(pressure);
        cells[parent].pressure.accumulate(pressure);
        cells[parent].flow.accumulate(scale_add(z, current, flow));
    }
}

/// Carries w and λ out from the core, and judges the lines. Returns the most that any w moved.
#[inline(always)]
pub fn spread<S: Simd>(
    simd: S,
    model: &Model,
    cells: &mut [Cell],
    limits: &mut Limits,
    screen: Screen<S>,
) -> F32<S> {
    let mut moved = splat(simd, 0.0);
    for index in model.core..cells.len() {
        let (node, line) = (&model.nodes[index], &model.lines[index]);
        let (z, size) = (C32::splat(simd, line.impedance), line.impedance.norm_sqr());
        let (sent, price) = (
            cells[node.parent].voltage.load(simd),
            cells[node.parent].price.load(simd),
        );
        let cell = &mut cells[index];
        let (flow, old, pressure) = (
            cell.flow.load(simd),
            cell.voltage.load(simd),
            cell.pressure.load(simd),
        );
        let inverse = old.recip();
        let drop = squared_current(line, flow, inverse).mul_add(size, z.dot(flow) * 2.0);
        let voltage = (sent - drop).max(COLLAPSE);
        moved = moved.max((voltage - old).abs());
        let curvature = pressure.mul_add(-size, price.dot(z)) * (inverse + inverse);
        let mut price = scale_add(flow, curvature, scale_add(z, pressure * -2.0, price));
        if let Some(toll) = limits.judge_current(screen, index, line, flow, voltage) {
            price += toll;
        }
        limits.screen_voltage(screen, index, node, voltage);
        cell.voltage.store(voltage);
        cell.price.store(price);
        cell.pressure.store(curvature.max(0.0));
        cell.clear_response(node.shunt);
    }
    moved
}

/// Turns each node's response into its subtree's, seen from the parent, and sums them into the core.
#[inline(always)]
pub fn eliminate<S: Simd>(simd: S, model: &Model, cells: &mut [Cell], limits: &mut Limits) {
    for index in (model.core..cells.len()).rev() {
        let cell = &mut cells[index];
        let (response, losses) = (cell.response.load(simd), cell.pressure.load(simd));
        let response = match limits.current(index) {
            Some(current) => response.through(current.toll(losses)),
            None => response.through_losses(losses),
        };
        let response = response.across(C32::splat(simd, model.lines[index].impedance * 2.0));
        cell.response.store(response);
        cells[model.nodes[index].parent]
            .response
            .accumulate(response);
    }
}

/// Carries the step out from the core, and moves the lines' multipliers.
#[inline(always)]
pub fn substitute<S: Simd>(share: F32<S>, model: &Model, cells: &mut [Cell], limits: &mut Limits) {
    let simd = share.simd;
    for index in model.core..cells.len() {
        let (price, voltage) = cells[model.nodes[index].parent].change(simd);
        let (cell, line) = (&mut cells[index], &model.lines[index]);
        let (flow, pressure) = cell.response.load(simd).at(price, voltage);
        let drop = C32::splat(simd, line.impedance * -2.0);
        let (price, losses) = (scale_add(drop, pressure, price), cell.pressure.load(simd));
        let price = match limits.current(index) {
            Some(current) => {
                let toll = current.toll(losses).at(flow);
                current.step(line, flow, share);
                price + toll
            }
            None => scale_add(flow, losses, price),
        };
        cell.advance(price, voltage + drop.dot(flow), share);
    }
}
