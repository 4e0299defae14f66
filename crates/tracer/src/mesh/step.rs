//! A mesh's step, by elimination of 4×4 blocks in the order of its admittance matrix.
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

use grid::cache::{behind, prefetch, prefetch_one};
use grid::lanes::{C32, F32, F32s, Simd, prelude::*};

use super::block::{Block, Vector, load};
use super::flow::Flow;
use super::fronts::FrontLine;
use super::{Link, Mesh};
use crate::algebra::{Matrix, Symmetric, scale_add, splat};
use crate::limits::Limits;
use crate::response::{Response, Responses, Toll};
use crate::tree::Cell;

/// One mesh's elimination.
pub struct Step {
    /// Each weight over its node's pivot, in the order of the fronts' neighbours.
    shares: Vec<Block>,
    /// By node: the sources, and in the end the solution.
    values: Vec<Vector>,
}

/// Working space that the meshes share. In each block, the first row and column belong to ξ.
pub struct Waiting {
    /// The grounds and weights that wait for their nodes' turn. All are zero between eliminations.
    blocks: Vec<Block>,
}

/// A mesh as it was last evaluated.
#[derive(Clone, Copy)]
pub struct Evaluated<'a> {
    pub mesh: &'a Mesh,
    pub flow: &'a Flow,
    pub cells: &'a [Cell],
}

impl Waiting {
    pub fn new(meshes: &[Mesh]) -> Self {
        let slots = meshes.iter().map(|mesh| mesh.fronts.slots).max();
        Self {
            blocks: vec![Block::default(); slots.unwrap_or(0)],
        }
    }
}

impl Evaluated<'_> {
    #[inline(always)]
    fn cell(&self, node: usize) -> &Cell {
        &self.cells[self.mesh.section(node)]
    }

    /// The cost on the change in a line's flow.
    #[inline(always)]
    fn toll<S: Simd>(&self, simd: S, link: &Link, place: usize, limits: &Limits) -> Toll<S> {
        let price = self.cell(link.from).price.load(simd) + self.cell(link.to).price.load(simd);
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
    fn conductance<S: Simd>(&self, link: &Link, flow: C32<S>) -> C32<S> {
        let (simd, level) = (flow.re.simd, &self.cell(link.to).voltage);
        scale_add(
            C32::splat(simd, link.admittance.conj()),
            level.load(simd),
            flow,
        )
    }

    /// Adds a line's weight, and its part of its ends' grounds and sources.
    #[inline(always)]
    fn join<S: Simd>(
        &self,
        simd: S,
        line: &FrontLine,
        limits: &Limits,
        blocks: &mut [Block],
        values: &mut [Vector],
    ) {
        let (link, flow) = (
            &self.mesh.links[line.link],
            self.flow.flows[line.link].load(simd),
        );
        let toll = self.toll(simd, link, self.mesh.places.start + line.link, limits);
        // The sending end's conductance differs from the receiving end's by the line's losses.
        let excess = flow.conj() * (link.admittance.conj() * link.impedance) - flow;
        let forward = Matrix::times(self.conductance(link, flow));
        let (excess, back) = (Matrix::times(excess), forward.transpose());
        let (high, low) = if link.from > link.to {
            (forward + excess, forward)
        } else {
            (forward, forward + excess)
        };
        let weight = &mut blocks[line.weight];
        weight.add(0, 0, back * (toll.curvature.full() * forward));
        weight.add(0, 1, low.transpose());
        weight.add(1, 0, high);
        blocks[line.from].add(0, 1, excess.transpose());
        blocks[line.to].add(0, 1, -excess.transpose());
        values[link.from][0].accumulate(-(back * toll.force));
        values[link.to][0].accumulate(back * toll.force);
    }
}

/// Adds what hangs from a node to its ground and source.
#[inline(always)]
fn add_response<S: Simd>(
    response: Response<S>,
    cell: &Cell,
    ground: &mut Block,
    source: &mut Vector,
) {
    let simd = response.push.simd;
    let level = cell.voltage.load(simd) * 2.0;
    let coupling = response.coupling * level - cell.flow.load(simd) * 2.0;
    let [[stiffness, upper], [lower, compliance]] = &mut ground.0;
    stiffness.0[0]
        .re
        .accumulate(response.stiffness * (level * level));
    upper.0[0].re.accumulate(coupling.re);
    upper.0[1].re.accumulate(coupling.im);
    lower.0[0].accumulate(coupling);
    compliance.store(compliance.load(simd) - response.compliance.full());
    source[0].re.accumulate(response.push * -level);
    source[1].accumulate(-response.drift);
}

impl Step {
    pub fn new(mesh: &Mesh) -> Self {
        Self {
            shares: vec![Block::default(); mesh.fronts.neighbours.len()],
            values: vec![Vector::default(); mesh.scales.len()],
        }
    }

    /// Returns the mesh's response at its root, given those of what hangs from its other nodes.
    #[inline(always)]
    pub fn eliminate<S: Simd>(
        &mut self,
        simd: S,
        state: Evaluated,
        responses: &[Responses],
        limits: &Limits,
        waiting: &mut Waiting,
    ) -> Response<S> {
        let (fronts, blocks, values) = (
            &state.mesh.fronts,
            &mut waiting.blocks[..],
            &mut self.values[..],
        );
        fronts.prefetch();
        prefetch(&state.mesh.links);
        prefetch(&state.flow.flows);
        values.fill(Vector::default());
        let mut targets = fronts.targets.iter();
        for front in &fronts.fronts {
            for line in &fronts.lines[front.lines.clone()] {
                state.join(simd, line, limits, blocks, values);
            }
            let (response, cell) = (responses[front.node - 1].load(simd), state.cell(front.node));
            add_response(
                response,
                cell,
                &mut blocks[front.ground],
                &mut values[front.node],
            );
            let neighbours = &fronts.neighbours[front.neighbours.clone()];
            let (shares, later) =
                self.shares[front.neighbours.start..].split_at_mut(neighbours.len());
            let mut pivot = blocks[front.ground].load(simd);
            for &(_, weight) in neighbours {
                pivot = pivot.plus(blocks[weight as usize].load(simd));
            }
            let inverse = pivot.inverse();
            for (place, (share, &(_, weight))) in shares.iter_mut().zip(neighbours).enumerate() {
                prefetch_one(later, place);
                share.set_product(simd, &inverse, &blocks[weight as usize]);
            }
            let source = load(simd, &values[front.node]);
            values[front.node] = Vector::default();
            inverse.apply(source, &mut values[front.node]);
            for (share, &(node, _)) in shares.iter().zip(neighbours) {
                (share.load(simd).transpose()).apply(source, &mut values[node as usize]);
            }
            let weights = neighbours[..neighbours.len() - 1]
                .iter()
                .map(|it| it.1 as usize);
            for (first, slot) in std::iter::once(front.ground).chain(weights).enumerate() {
                let right = blocks[slot].take(simd);
                for (share, &target) in shares[first..].iter().zip(&mut targets) {
                    blocks[target as usize].add_product(simd, share, &right);
                }
            }
            blocks[neighbours[neighbours.len() - 1].1 as usize].take(simd);
        }
        let [[stiffness, _], [coupling, compliance]] = blocks[0].take(simd).0;
        let ([push, drift], inverse) = (
            load(simd, &values[0]),
            (state.cell(0).voltage.load(simd) * 2.0).recip(),
        );
        Response {
            drift: -drift,
            compliance: Symmetric::of(-compliance),
            coupling: (coupling.0 + state.flow.supplied.load(simd) * 2.0) * inverse,
            push: -push.re * inverse,
            stiffness: stiffness.0.re * inverse * inverse,
        }
    }

    /// Carries the root's step in price and voltage to the other nodes' `changes` and `leans`, and
    /// moves the lines' multipliers.
    #[inline(always)]
    pub fn substitute<S: Simd>(
        &mut self,
        share: F32<S>,
        state: Evaluated,
        (price, voltage): (C32<S>, F32<S>),
        changes: &mut [Responses],
        leans: &mut [F32s],
        limits: &mut Limits,
    ) {
        let (simd, mesh, values) = (share.simd, state.mesh, &mut self.values[..]);
        let rise = voltage / (state.cell(0).voltage.load(simd) * 2.0);
        values[0] = [C32::new(rise, splat(simd, 0.0)).into(), price.into()];
        for front in mesh.fronts.fronts.iter().rev() {
            let (mut value, own) = (values[front.node], front.neighbours.clone());
            for (&(node, _), weight) in mesh.fronts.neighbours[own.clone()]
                .iter()
                .zip(self.shares[own].iter().map(behind))
            {
                (weight.load(simd)).apply(load(simd, &values[node as usize]), &mut value);
            }
            values[front.node] = value;
            let ([relative, price], level) = (
                load(simd, &value),
                state.cell(front.node).voltage.load(simd),
            );
            changes[front.node - 1].set_change(price, relative.re * level * 2.0);
            leans[mesh.section(front.node)].accumulate((relative.im * -share).min(0.1).max(-0.1));
        }
        for ((link, flow), place) in mesh
            .links
            .iter()
            .zip(&state.flow.flows)
            .zip(mesh.places.clone())
        {
            if let Some(current) = limits.currents.get_mut(place) {
                let difference = values[link.from][0].load(simd) - values[link.to][0].load(simd);
                let change = difference * state.conductance(link, flow.load(simd));
                current.step(link.rating, change, share);
            }
        }
    }
}
