//! How one group's deviations pass through the mesh.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::scene::Scene;
use super::sum::Sum;
use super::terms;
use super::tile::{LANES, Tile, fit, fused, refill, size};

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
    /// Replaces a group's sums at the mesh's buses by their rows', and adds what reaches the root.
    /// Returns the most that each term moves any e.
    #[inline(always)]
    pub fn solve<S: Simd>(
        &mut self,
        simd: S,
        scene: Scene,
        group: usize,
        sums: &mut [Sum],
    ) -> F32s {
        let (mesh, groups) = (&scene.model.mesh, scene.lanes.groups());
        self.inject(simd, scene, group, sums);
        mesh.sweep.solve(simd, &mut self.centres);
        self.feed_back(simd, scene);

        let arriving = self.sum(simd, mesh.sweep.interface);
        sums[mesh.root * groups + group].add(simd, &arriving);
        let mut rise = F32::splat(simd, 0.0);
        for (&bus, slot) in mesh.buses.iter().zip(1..) {
            let (sum, found) = (&mut sums[bus * groups + group], self.sum(simd, slot));
            (sum.centre, sum.radius, sum.size) = (found.centre, found.radius, found.size);
            rise = rise.max(found.size.load(simd));
        }
        rise.into()
    }

    /// What the last group came to, in one of the slots of the mesh's sweep.
    #[inline(always)]
    pub fn sum<S: Simd>(&self, simd: S, slot: usize) -> Sum {
        let (centre, radius) = (self.centres[slot], self.radii[slot]);
        Sum {
            centre,
            radius,
            size: (size(centre.load(simd)) + radius.load(simd)).into(),
            ..Sum::default()
        }
    }

    /// Turns each bus's flow and its own residual into a current.
    #[inline(always)]
    fn inject<S: Simd>(&mut self, simd: S, scene: Scene, group: usize, sums: &[Sum]) {
        let Scene { model, lanes, .. } = scene;
        fit(&mut self.centres, model.mesh.sweep.slots);
        fit(&mut self.mismatches, model.mesh.buses.len());
        let (weights, groups) = (
            lanes.weights.get(group).copied().unwrap_or_default(),
            lanes.groups(),
        );
        let mut tiles = [Tile::default(); 3];
        let buses = model.mesh.buses.iter().zip(&scene.tube.mesh_gains);
        for (place, (&bus, gain)) in buses.enumerate() {
            let (block, line) = (place / LANES, place % LANES);
            if line == 0 {
                let (rows, scales) = scene.block(simd, model.hanging / LANES + block);
                let states = [rows, scene.witnesses.block(model.blocks() + block)];
                terms::of_mesh(
                    simd,
                    lanes.group(group),
                    (states, scales),
                    model.rounding,
                    &mut tiles,
                );
            }
            let sum = &sums[bus * groups + group];
            let residual = C32::new(tiles[0][line].load(simd), tiles[1][line].load(simd));
            let centre = sum.centre.load(simd) + residual;
            let radius = sum.radius.load(simd) + tiles[2][line].load(simd);
            let radius = radius + weights.of(simd, gain.noise, gain.doubt);
            let turned = fused(size(centre) + radius, gain.turn, radius);
            self.centres[1 + place].store(centre);
            self.mismatches[place].store(fused(weights.unit.load(simd), gain.per_square, turned));
        }
    }

    /// Finds the radii. Each e moves its own bus's current, and what all that adds to any e is at
    /// most the contraction's share of the largest.
    #[inline(always)]
    fn feed_back<S: Simd>(&mut self, simd: S, scene: Scene) {
        let (mesh, tube, count) = (&scene.model.mesh, scene.tube, self.mismatches.len());
        refill(&mut self.radii, mesh.bare_sweep.slots);
        self.radii[1..=count].copy_from_slice(&self.mismatches);
        mesh.bare_sweep.bound(simd, &mut self.radii);
        self.radii.truncate(1 + count);

        let mut largest = F32::splat(simd, 0.0);
        for (radius, centre) in self.radii.iter_mut().zip(&self.centres) {
            radius.accumulate(size(centre.load(simd)));
            largest = largest.max(radius.load(simd));
        }
        let added = largest * (tube.mesh_contraction / (1.0 - tube.mesh_contraction));
        let buses = self.mismatches.iter().zip(&tube.mesh_gains);
        for (radius, (mismatch, gain)) in self.radii[1..].iter_mut().zip(buses) {
            let rise = radius.load(simd) + added;
            radius.store(fused(rise, gain.per_rise, mismatch.load(simd)));
        }
        self.radii.resize(mesh.sweep.slots, F32s::ZERO);
        mesh.sweep.bound(simd, &mut self.radii);
    }
}
