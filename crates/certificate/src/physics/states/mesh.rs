//! Solves the power flow in the meshes, for a batch of witnesses.
//!
//! A state is a bus's e and i, and its root's w. It meets q = 0 for the flow G = i + e* i / w, which
//! misses the bus's own by a *residual*.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*, transposed};

use super::injections::Injected;
use super::sweeps::Squares;
use super::trunk::Scratch;
use crate::physics::lanes::{Ends, LANES, conj_times, dot, fit, fused, refill};
use crate::physics::model::{Mesh, Model};

/// All but the last are for each bus of a mesh.
#[derive(Clone, Debug, Default)]
pub struct MeshStates {
    /// Its e and its i.
    pub rises: Vec<Ends<C32s>>,
    pub currents: Vec<Ends<C32s>>,
    /// Its |G| over its own squared voltage, at the worse end.
    pub flows: Vec<F32s>,
    /// The greatest of each value of an [`Extent`], with one in each lane.
    pub extents: Vec<F32s>,
    /// For each terminal of a mesh, its F.
    pub terminals: Vec<Ends<C32s>>,
}

/// Bounds on one bus of a mesh, over all witnesses. Each pair has the least and the most.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extent {
    /// The two parts of u = e/w.
    pub real: [f32; 2],
    pub imaginary: [f32; 2],
    /// Its root's squared voltage, and its own.
    pub root: [f32; 2],
    pub own: [f32; 2],
    /// The most of |u|, and of the root of |e|²/w.
    pub ratio: f32,
    pub rise: f32,
    /// The most of |i|, of |e* i / w|, of |G|, and of the residual.
    pub current: f32,
    pub rest: f32,
    pub flow: f32,
    pub residual: f32,
}

impl Extent {
    /// Takes the greatest of the batches' [`MeshStates::extents`].
    #[inline(always)]
    pub fn new<S: Simd>(most: F32<S>) -> Self {
        let (roots, most) = (most.abs().sqrt().to_array(), most.to_array());
        let [real, imaginary, root, own] = [0, 2, 4, 6].map(|it| [-most[it], most[it + 1]]);
        let [.., ratio, rise, current, rest, flow, residual, _, _] = roots;
        Self {
            real,
            imaginary,
            root,
            own,
            ratio,
            rise,
            current,
            rest,
            flow,
            residual,
        }
    }
}

/// G - i, given u and i.
#[inline(always)]
pub fn rest<S: Simd>(ratio: C32<S>, current: C32<S>) -> C32<S> {
    conj_times(ratio, current)
}

impl MeshStates {
    pub fn begin(&mut self, model: &Model) {
        let meshed = model.meshed();
        refill(&mut self.rises, meshed);
        fit(&mut self.currents, meshed);
        fit(&mut self.flows, meshed);
        fit(&mut self.extents, meshed);
        let terminals = model.ratings.len() - model.first_terminal();
        fit(&mut self.terminals, terminals);
    }

    /// Finds a mesh's currents from its last e, and its next e from those. `root` has its root's w.
    #[inline(always)]
    pub fn solve<S: Simd, const KEEPS: bool>(
        &mut self,
        simd: S,
        (model, injected): (&Model, Injected),
        (mesh, root): (&Mesh, Squares),
        Scratch { sums, steps, slots }: &mut Scratch,
    ) {
        let sweep = mesh.whole.sweep_with(KEEPS);
        fit(slots, sweep.slots);
        [slots[0], slots[sweep.zero]] = [[C32s::ZERO; 2]; 2];
        let (squares, one) = (
            [root[0].load(simd), root[1].load(simd)],
            F32::splat(simd, 1.0),
        );
        let inverses = [one / squares[0], one / squares[1]];
        let buses = mesh.rows.clone().zip(mesh.places.clone()).zip(1..);

        for ((index, place), slot) in buses.clone() {
            let flows = flows(simd, (model, injected), sums, index);
            for end in 0..2 {
                let mut voltage = self.rises[place][end].load(simd);
                voltage.re += squares[end];
                let scale = squares[end] / dot(voltage, voltage);
                slots[slot][end].store(conj_times(voltage.conj(), flows[end]) * scale);
            }
            if KEEPS {
                self.currents[place] = slots[slot];
            }
        }
        sweep.solve_each(simd, slots);

        for ((index, place), slot) in buses {
            self.rises[place] = slots[slot];
            for end in 0..2 {
                let rise = slots[slot][end].load(simd);
                steps[index][end].store(fused(dot(rise, rise), inverses[end], rise.re * 2.0));
            }
            if KEEPS {
                let flows = flows(simd, (model, injected), sums, index);
                self.survey(simd, place, flows, (squares, inverses, &steps[index]));
            }
        }
        for end in 0..2 {
            let others = sums[mesh.outlet.joins as usize][end].load(simd);
            sums[mesh.outlet.onto as usize][end]
                .store(slots[sweep.interface][end].load(simd) + others);
        }
        if KEEPS {
            let (first, count) = (
                mesh.ratings.start - model.first_terminal(),
                mesh.ratings.len(),
            );
            self.terminals[first..][..count]
                .copy_from_slice(&slots[sweep.first_terminal..][..count]);
        }
    }

    /// Finds a bus's `flows` and `extents`, given its own flows, its root's w and 1/w, and its step.
    #[inline(always)]
    fn survey<S: Simd>(
        &mut self,
        simd: S,
        place: usize,
        flows: Ends<C32<S>>,
        (squares, inverses, steps): (Ends<F32<S>>, Ends<F32<S>>, &Squares),
    ) {
        let (mut most, mut flow) = ([F32::splat(simd, f32::MIN); LANES], F32::splat(simd, 0.0));
        for end in 0..2 {
            let (w, i) = (squares[end], self.currents[place][end].load(simd));
            let (u, own) = (
                self.rises[place][end].load(simd) * inverses[end],
                w + steps[end].load(simd),
            );
            let (rest, injected) = (rest(u, i), dot(flows[end], flows[end]));
            let residual = flows[end] - i - rest;
            let ranges = [-u.re, u.re, -u.im, u.im, -w, w, -own, own];
            let sizes = [
                dot(u, u),
                dot(u, u) * w,
                dot(i, i),
                dot(rest, rest),
                injected,
                dot(residual, residual),
            ];
            for (most, value) in most.iter_mut().zip(ranges) {
                *most = most.max(value);
            }
            for (most, value) in most[ranges.len()..].iter_mut().zip(sizes) {
                *most = most.max(value);
            }
            flow = flow.max(injected.sqrt() / own);
        }
        self.flows[place].store(flow);
        let mut extent = F32::splat(simd, f32::MIN);
        for witness in transposed(most) {
            extent = extent.max(witness);
        }
        self.extents[place].store(extent);
    }
}

/// What a row's bus injects, with all that hangs from it.
#[inline(always)]
fn flows<S: Simd>(
    simd: S,
    (model, injected): (&Model, Injected),
    sums: &[Ends<C32s>],
    index: usize,
) -> Ends<C32<S>> {
    let row = &model.rows[index];
    let ([low, high], below) = (
        injected.at(simd, row.bus as usize),
        &sums[row.from as usize],
    );
    [low + below[0].load(simd), high + below[1].load(simd)]
}
