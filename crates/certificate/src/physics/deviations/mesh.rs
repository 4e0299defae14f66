//! How deviations pass through a mesh: their centres by Z, and their radii by M.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::sources::Sources;
use super::sum::Discs;
use crate::physics::lanes::{add_product, fit, fused, size};
use crate::physics::model::Mesh;
use crate::physics::tube::BusGain;

/// The slots of a mesh's sweeps. Call `begin`, `inject` for each bus, and `solve`.
#[derive(Clone, Debug, Default)]
pub struct Response {
    centres: Vec<C32s>,
    radii: Vec<F32s>,
    /// For each bus but the root: the radius of its current before its own e moves that, the size
    /// of its e's centre, and a first bound on its e's radius.
    buses: Vec<[F32s; 3]>,
}

impl Response {
    pub fn begin(&mut self, mesh: &Mesh) {
        fit(&mut self.centres, mesh.sweep.slots);
        fit(&mut self.radii, mesh.sweep.slots);
        fit(&mut self.buses, mesh.rows.len());
    }

    /// Turns a bus's flow and its own residual into a current, whose radius gains `rounding` of its size.
    #[inline(always)]
    pub fn inject<S: Simd>(
        &mut self,
        simd: S,
        bus: usize,
        (gain, rounding): (&BusGain, f32),
        [flow, residual]: [&Discs; 2],
    ) {
        let centres = [residual.centre.load(simd), flow.centre.load(simd)];
        self.centres[1 + bus].store(add_product(
            centres[0] + centres[1],
            gain.turn,
            C32::zero(simd),
        ));
        let mut radius = F32::splat(simd, 0.0);
        for (kind, own) in [residual, flow].into_iter().enumerate() {
            radius = fused(
                size(centres[kind]),
                gain.turn_radii[kind] + rounding * gain.stretches[1],
                fused(own.radius.load(simd), gain.stretches[kind], radius),
            );
        }
        (self.buses[bus][0], self.radii[1 + bus]) = (radius.into(), radius.into());
    }

    /// Each e moves its own bus's current, and what all that adds to any e is at most its feedback
    /// times the largest. One more round then has each bus's own. Returns the greatest |y_e|.
    #[inline(always)]
    pub fn solve<S: Simd>(
        &mut self,
        simd: S,
        sources: &Sources,
        index: usize,
        has_terminals: bool,
    ) -> F32<S> {
        let (mesh, tube) = (&sources.model.meshes[index], sources.tube);
        let (gains, swing) = (
            &tube.buses[mesh.places.clone()],
            sources.swing(simd, mesh.root),
        );
        let sweep = mesh.sweep_with(has_terminals);
        let (kind, scale) = (sources.kind, tube.meshes[index].scales[sources.kind]);
        [self.centres[0], self.centres[sweep.zero]] = [C32s::ZERO; 2];
        sweep.solve(simd, &mut self.centres);
        [self.radii[0], self.radii[mesh.bare_sweep.zero]] = [F32s::ZERO; 2];
        mesh.bare_sweep.bound(simd, &mut self.radii);

        let mut largest = F32::splat(simd, 0.0);
        let found = self.centres[1..].iter().zip(&self.radii[1..]);
        for ((bus, gain), (centre, radius)) in self.buses.iter_mut().zip(gains).zip(found) {
            bus[1].store(size(centre.load(simd)));
            largest = largest.max(fused(
                swing,
                gain.ratios[kind],
                bus[1].load(simd) + radius.load(simd),
            ));
        }
        let largest = largest
            * (scale * sources.model.round_up() / (1.0 - scale * tube.meshes[index].contraction));
        for ((bus, gain), radius) in self.buses.iter_mut().zip(gains).zip(&mut self.radii[1..]) {
            bus[2].store(fused(largest, gain.feedback, radius.load(simd)));
            let moved = fused(
                swing,
                gain.ratios[kind],
                bus[1].load(simd) + bus[2].load(simd),
            );
            radius.store(fused(moved, scale * gain.per_rise, bus[0].load(simd)));
        }
        [self.radii[0], self.radii[sweep.zero]] = [F32s::ZERO; 2];
        // Only the plain bound covers the rounding of the witnesses' own currents.
        match &mesh.junctions {
            Some(junctions) if has_terminals && sources.group.is_some() => {
                junctions.bound(simd, &mut self.radii)
            }
            _ => sweep.bound(simd, &mut self.radii),
        }

        let mut most = F32::splat(simd, 0.0);
        for (bus, radius) in self.buses[..gains.len()].iter().zip(&mut self.radii[1..]) {
            radius.store(radius.load(simd).min(bus[2].load(simd)));
            most = most.max(bus[1].load(simd) + radius.load(simd));
        }
        most
    }

    /// What one of the sweep's slots came to.
    #[inline(always)]
    pub fn at(&self, slot: usize) -> Discs {
        Discs {
            centre: self.centres[slot],
            radius: self.radii[slot],
        }
    }
}
