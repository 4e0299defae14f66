//! How one group's deviations pass through the mesh.

use super::block::Block;
use super::mesh::Mesh;
use super::replay::MeshStates;
use super::scene::Scene;
use super::sum::{Brought, Sum};
use super::sweep::Sweep;
use super::terms;
use super::tile::{LANES, fit, fused, size};
use super::tube::Tube;
use crate::lanes::{C32, C32s, F32, F32s, Simd, dispatch, prelude::*};

/// What is known of the mesh's buses, a block at a time.
#[derive(Clone, Copy)]
pub struct Core<'a> {
    pub blocks: &'a [Block],
    pub states: &'a [MeshStates],
    pub tube: &'a Tube,
    /// The mesh's sweep, for the terminals that are watched.
    pub sweep: &'a Sweep,
}

/// What the trees bring to the core, in one group.
#[derive(Clone, Copy)]
pub struct Trees<'a> {
    pub brought: &'a [Brought],
    pub roots: &'a [Option<usize>],
}

impl<'a> Trees<'a> {
    #[inline(always)]
    pub fn under(self, slot: usize) -> &'a Brought {
        match self.roots.get(slot) {
            Some(&Some(root)) => &self.brought[root],
            _ => &Brought::ZERO,
        }
    }
}

/// Working space.
#[derive(Clone, Debug, Default)]
pub struct Loops {
    /// The slots of the mesh's sweeps.
    centres: Vec<C32s>,
    radii: Vec<F32s>,
    /// For each bus but the root, the radius of its current before its own e moves that.
    mismatches: Vec<F32s>,
}

impl Loops {
    /// Puts a group's sums for the rows of the mesh's buses in `sums`, and adds what reaches the root.
    /// Returns the most that each term moves any e.
    pub fn solve(
        &mut self,
        (scene, core): (Scene, Core),
        group: usize,
        (trees, sums): (Trees, &mut [Sum]),
    ) -> F32s {
        let mesh = &scene.model.mesh;
        dispatch!(simd => self.inject(simd, (scene, core), group, trees));
        dispatch!(simd => core.sweep.solve(simd, &mut self.centres));
        dispatch!(simd => self.feed_back(simd, mesh, core));
        dispatch!(simd => self.hand_over(simd, mesh, trees, sums))
    }

    #[inline(always)]
    fn hand_over<S: Simd>(&self, simd: S, mesh: &Mesh, trees: Trees, sums: &mut [Sum]) -> F32s {
        let arriving = self.sum(simd, mesh.sweep.interface);
        sums[mesh.root].join(simd, 1.0, &arriving);
        let mut rise = F32::splat(simd, 0.0);
        for (&bus, slot) in mesh.buses.iter().zip(1..) {
            let found = self.sum(simd, slot);
            sums[bus] = Sum {
                strays: trees.under(bus).strays,
                ..found
            };
            rise = rise.max(found.size.load(simd));
        }
        rise.into()
    }

    /// What the last group came to, in one of the slots of the mesh's sweep.
    #[inline(always)]
    pub fn sum<S: Simd>(&self, simd: S, slot: usize) -> Sum {
        let (centre, radius) = (self.centres[slot], self.radii[slot]);
        Brought {
            centre,
            radius,
            ..Brought::ZERO
        }
        .sum(simd)
    }

    /// Turns each bus's flow and its own residual into a current.
    #[inline(always)]
    fn inject<S: Simd>(
        &mut self,
        simd: S,
        (scene, core): (Scene, Core),
        group: usize,
        trees: Trees,
    ) {
        let Scene { model, lanes, .. } = scene;
        fit(&mut self.centres, model.mesh.sweep.slots);
        fit(&mut self.mismatches, model.mesh.buses.len());
        let weights = lanes.weights.get(group).copied().unwrap_or_default();
        let mut discs = [[F32s::ZERO; 3]; LANES];
        let buses = model.mesh.buses.iter().zip(&core.tube.mesh_gains);
        for (place, (&bus, gain)) in buses.enumerate() {
            let (block, line) = (place / LANES, place % LANES);
            if line == 0 {
                let (states, range) = (&core.states[block].states, &core.blocks[block].range);
                terms::of_mesh(simd, lanes.group(group), (states, range), model, &mut discs);
            }
            let sum = trees.under(bus);
            let residual = C32::new(discs[line][0].load(simd), discs[line][1].load(simd));
            let centre = sum.centre.load(simd) + residual;
            let radius = sum.radius.load(simd) + discs[line][2].load(simd);
            let radius = radius + weights.of(simd, gain.noise, gain.doubt);
            let turned = fused(size(centre) + radius, gain.turn, radius);
            self.centres[1 + place].store(centre);
            self.mismatches[place].store(fused(weights.unit.load(simd), gain.per_square, turned));
        }
    }

    /// Finds the radii. Each e moves its own bus's current, and what all that adds to any e is at
    /// most the contraction's share of the largest.
    #[inline(always)]
    fn feed_back<S: Simd>(&mut self, simd: S, mesh: &Mesh, Core { tube, sweep, .. }: Core) {
        let count = mesh.buses.len();
        fit(&mut self.radii, sweep.slots);
        [self.radii[0], self.radii[mesh.bare_sweep.zero]] = [F32s::ZERO; 2];
        self.radii[1..=count].copy_from_slice(&self.mismatches);
        mesh.bare_sweep.bound(simd, &mut self.radii);

        let mut largest = F32::splat(simd, 0.0);
        for (radius, centre) in self.radii[..=count].iter_mut().zip(&self.centres) {
            radius.accumulate(size(centre.load(simd)));
            largest = largest.max(radius.load(simd));
        }
        let added = largest * (tube.mesh_contraction / (1.0 - tube.mesh_contraction));
        let buses = self.mismatches.iter().zip(&tube.mesh_gains);
        for (radius, (mismatch, gain)) in self.radii[1..].iter_mut().zip(buses) {
            let rise = radius.load(simd) + added;
            radius.store(fused(rise, gain.per_rise, mismatch.load(simd)));
        }
        self.radii[sweep.zero] = F32s::ZERO;
        sweep.bound(simd, &mut self.radii);
    }
}
