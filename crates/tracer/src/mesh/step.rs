//! The core's step, by elimination of 4×4 blocks in the order of its admittance matrix.
//!
//! A node's unknowns are ξ, the conjugate of its relative change in voltage, and its change in price
//! dλ. The power that node k sends into a line to node j changes by `J_kj (ξ_k − ξ_j)`, plus a term
//! in ξ_k alone. With K the curvature of its toll, the line joins them by the weight
//! `[[JᵀKJ, J_jkᵀ], [J_kj, 0]]`. Each equation reads
//!
//! ```text
//! ground_k x_k + Σ weight_kj (x_k − x_j) = source_k
//! ```
//!
//! Elimination keeps that form. No diagonal is formed by subtraction, so `f32` is enough even
//! beside very short lines.

use grid::lanes::{C32, C32s, F32, Simd, prelude::*};
use grid::narrow;

use super::block::{Block, Vector, load};
use super::flow::Flow;
use super::{Link, Mesh, entry};
use crate::algebra::{Matrix, Symmetric, scale_add, splat};
use crate::limits::Limits;
use crate::model::Model;
use crate::response::Toll;
use crate::tree::Cell;

#[derive(Default)]
pub struct Step {
    /// In each block, the first row and column belong to ξ.
    grounds: Vec<Block>,
    /// One for each entry of the factor. Elimination divides it by its node's pivot.
    weights: Vec<Block>,
    /// The sources, and in the end the solution.
    values: Vec<Vector>,
}

/// The cost on the change in a line's flow.
#[inline(always)]
fn toll<S: Simd>(simd: S, link: &Link, place: usize, cells: &[Cell], limits: &Limits) -> Toll<S> {
    let price = cells[link.from].price.load(simd) + cells[link.to].price.load(simd);
    let losses = price.dot(C32::splat(simd, link.impedance)).abs();
    match limits.currents.get(place) {
        Some(current) => current.toll(losses),
        None => Toll {
            force: C32::zero(simd),
            curvature: Symmetric::uniform(losses),
        },
    }
}

/// The change in a line's flow for each unit of `ξ_from − ξ_to`.
#[inline(always)]
fn conductance<S: Simd>(link: &Link, flow: C32<S>, cells: &[Cell]) -> C32<S> {
    let simd = flow.re.simd;
    scale_add(
        C32::splat(simd, narrow(link.admittance.conj())),
        cells[link.to].voltage.load(simd),
        flow,
    )
}

impl Step {
    /// Eliminates the core, and leaves the whole area's drift and compliance in the interface's cell.
    #[inline(always)]
    pub fn eliminate<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        mesh: &Mesh,
        flows: &[C32s],
        cells: &mut [Cell],
        limits: &Limits,
    ) {
        self.assemble(simd, model, mesh, flows, cells, limits);
        let factor = &mesh.factor;
        for node in (1..model.core).rev() {
            let (neighbours, first) = (factor.entries_of(node), factor.starts[node]);
            let (earlier, weights) = self.weights.split_at_mut(first);
            let (grounds, rest) = self.grounds.split_at_mut(node);
            let ground = &rest[0];
            let mut pivot = ground.load(simd);
            for weight in &weights[..neighbours.len()] {
                pivot = pivot.plus(weight.load(simd));
            }
            let (inverse, source) = (pivot.inverse(), load(simd, &self.values[node]));
            self.values[node] = Vector::default();
            inverse.apply(source, &mut self.values[node]);
            for (place, high) in neighbours.iter().enumerate().rev() {
                let (others, rest) = weights.split_at_mut(place);
                let share = &mut rest[0];
                share.multiply(simd, &inverse);
                grounds[high.bus].add_product(simd, share, ground);
                (share.load(simd).transpose()).apply(source, &mut self.values[high.bus]);
                for (low, weight) in neighbours.iter().zip(&*others) {
                    earlier[entry(factor, high.bus, low.bus)].add_product(simd, share, weight);
                }
            }
        }
        let response = &mut cells[0].response;
        response.drift.store(-self.values[0][1].load(simd));
        response
            .compliance
            .store(Symmetric::of(-self.grounds[0].0[1][1].load(simd)));
    }

    #[inline(always)]
    fn assemble<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        mesh: &Mesh,
        flows: &[C32s],
        cells: &[Cell],
        limits: &Limits,
    ) {
        self.grounds.resize(model.core, Block::default());
        self.values.resize(model.core, Vector::default());
        self.weights.clear();
        self.weights
            .resize(mesh.factor.entries.len(), Block::default());
        let zero = C32::zero(simd);
        for (node, (ground, source)) in self.grounds.iter_mut().zip(&mut self.values).enumerate() {
            let (response, level) = (
                cells[node].response.load(simd),
                cells[node].voltage.load(simd) * 2.0,
            );
            let coupling = Matrix(
                response.coupling * level - cells[node].flow.load(simd) * 2.0,
                zero,
            );
            ground.0[0][0].store(Matrix(
                C32::new(response.stiffness * (level * level), zero.im),
                zero,
            ));
            ground.0[0][1].store(coupling.transpose());
            ground.0[1][0].store(coupling);
            ground.0[1][1].store(-response.compliance.full());
            source[0].store(C32::new(response.push * -level, splat(simd, 0.0)));
            source[1].store(-response.drift);
        }
        for ((link, flow), place) in mesh.links.iter().zip(flows).zip(model.sections.len()..) {
            let (toll, flow) = (toll(simd, link, place, cells, limits), flow.load(simd));
            // The sending end's conductance differs from the receiving end's by the line's losses.
            let excess = flow.conj() * narrow(link.admittance.conj() / link.admittance) - flow;
            let forward = Matrix::times(conductance(link, flow, cells));
            let (excess, back) = (Matrix::times(excess), forward.transpose());
            let (high, low) = if link.from > link.to {
                (forward + excess, forward)
            } else {
                (forward, forward + excess)
            };
            let weight = &mut self.weights[link.entry];
            weight.add(0, 0, back * (toll.curvature.full() * forward));
            weight.add(0, 1, low.transpose());
            weight.add(1, 0, high);
            self.grounds[link.from].add(0, 1, excess.transpose());
            self.grounds[link.to].add(0, 1, -excess.transpose());
            self.values[link.from][0].accumulate(-(back * toll.force));
            self.values[link.to][0].accumulate(back * toll.force);
        }
    }

    /// Carries the interface's step through the core, and moves its lines' multipliers.
    #[inline(always)]
    pub fn substitute<S: Simd>(
        &mut self,
        share: F32<S>,
        model: &Model,
        mesh: &Mesh,
        flow: &mut Flow,
        cells: &mut [Cell],
        limits: &mut Limits,
    ) {
        let (simd, factor) = (share.simd, &mesh.factor);
        self.values[0] = [C32s::ZERO, cells[0].change(simd).0.into()];
        for (node, cell) in cells[..model.core].iter_mut().enumerate().skip(1) {
            let mut value = self.values[node];
            for (neighbour, weight) in factor
                .entries_of(node)
                .iter()
                .zip(&self.weights[factor.starts[node]..])
            {
                (weight.load(simd)).apply(load(simd, &self.values[neighbour.bus]), &mut value);
            }
            self.values[node] = value;
            let voltage = value[0].re.load(simd) * cell.voltage.load(simd) * 2.0;
            cell.advance(value[1].load(simd), voltage, share);
            cell.price.accumulate(value[1].load(simd) * share);
            let change = value[0].load(simd).conj() * share;
            flow.advance(node, change * (splat(simd, 0.1) / change.norm().max(0.1)));
        }
        for ((link, flow), place) in mesh
            .links
            .iter()
            .zip(&flow.flows)
            .zip(model.sections.len()..)
        {
            if let Some(current) = limits.currents.get_mut(place) {
                let difference =
                    self.values[link.from][0].load(simd) - self.values[link.to][0].load(simd);
                current.step(
                    link.rating,
                    difference * conductance(link, flow.load(simd), cells),
                    share,
                );
            }
        }
    }
}
