//! The mesh's part of a sweep up the rows, for a batch of witnesses.

use super::injections::Injected;
use super::mesh::Mesh;
use super::sweep::Sweep;
use super::tile::{Ends, conj_times, dot, fit};
use crate::lanes::{C32, C32s, F32s, Simd, dispatch};

/// The slots of one of the mesh's [`Sweep`]s.
#[derive(Clone, Debug, Default)]
pub struct Response {
    pub slots: Vec<Ends<C32s>>,
}

impl Response {
    /// Finds the currents that the buses' flows in `sums` and their own injections make, if their e
    /// are `rises` and the root's w is `square`.
    pub fn inject(
        &mut self,
        (mesh, sweep): (&Mesh, &Sweep),
        flows: (&[Ends<C32s>], Injected),
        (rises, square): (&[Ends<C32s>], &Ends<F32s>),
    ) {
        fit(&mut self.slots, sweep.slots);
        [self.slots[0], self.slots[sweep.zero]] = [[C32s::ZERO; 2]; 2];
        for ((&bus, rises), slot) in mesh.buses.iter().zip(rises).zip(&mut self.slots[1..]) {
            dispatch!(simd => currents(simd, mesh_flows(simd, flows, bus), (rises, square), slot));
        }
    }

    /// Replaces the currents by the buses' e, and returns those.
    pub fn solve(&mut self, (mesh, sweep): (&Mesh, &Sweep)) -> &[Ends<C32s>] {
        dispatch!(simd => sweep.solve_each(simd, &mut self.slots));
        &self.slots[1..=mesh.buses.len()]
    }

    /// Replaces the buses' flows in `sums` by their e, and adds what reaches the root.
    pub fn hand_over(&self, (mesh, sweep): (&Mesh, &Sweep), sums: &mut [Ends<C32s>]) {
        for (sum, arriving) in sums[mesh.root].iter_mut().zip(&self.slots[sweep.interface]) {
            dispatch!(simd => sum.accumulate(arriving.load(simd)));
        }
        for (&bus, &rises) in mesh.buses.iter().zip(&self.slots[1..]) {
            sums[bus] = rises;
        }
    }
}

/// The F of a bus of the mesh: what its trees have summed, and its own injection.
#[inline(always)]
pub fn mesh_flows<S: Simd>(
    simd: S,
    (sums, injected): (&[Ends<C32s>], Injected),
    bus: usize,
) -> Ends<C32<S>> {
    let ([low, high], own) = (&sums[bus], injected.at(simd, bus));
    [low.load(simd) + own[0], high.load(simd) + own[1]]
}

/// F over the conjugate of 1 + e/w.
#[inline(always)]
fn currents<S: Simd>(
    simd: S,
    flows: Ends<C32<S>>,
    (rises, square): (&Ends<C32s>, &Ends<F32s>),
    found: &mut Ends<C32s>,
) {
    for end in 0..2 {
        let (square, mut voltage) = (square[end].load(simd), rises[end].load(simd));
        voltage.re += square;
        found[end].store(conj_times(voltage.conj(), flows[end]) * (square / dot(voltage, voltage)));
    }
}
