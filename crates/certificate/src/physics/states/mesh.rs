//! Solves the power flow in the meshes, for a batch of witnesses.
//!
//! A state is a bus's e and i, and its root's w. It meets q = 0 for the flow G = i + e* i / w, which
//! misses the bus's own by a *residual*.

use grid::cache::ahead;
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::injections::Injected;
use super::sweeps::Squares;
use super::trunk::Scratch;
use crate::physics::lanes::{
    Ends, LANES, add_product, conj_times, dot, fit, fused, prefetch, refill, totals,
};
use crate::physics::model::{Mesh, Model, Outlet};

const ROWS_AHEAD: usize = 10;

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

    /// One round of the iteration: finds a mesh's currents from its last e, and its next e from those.
    /// `root` has its root's w. It takes each strand in one go, and keeps no current.
    #[inline(always)]
    pub fn improve<S: Simd>(
        &mut self,
        simd: S,
        (model, injected): (&Model, Injected),
        (mesh, root): (&Mesh, Squares),
        Scratch { sums, steps, slots }: &mut Scratch,
    ) {
        let (outline, root, zero) = (&mesh.outline, Root::new(simd, root), C32::zero(simd));
        let (rises, steps) = (
            &mut self.rises[mesh.places.clone()],
            &mut steps[mesh.rows.clone()],
        );
        fit(slots, outline.bare_sweep.slots);
        [slots[0], slots[outline.bare_sweep.zero]] = [[C32s::ZERO; 2]; 2];
        for bus in 0..outline.kept {
            prefetch_row((model, injected), mesh.rows.start + bus);
            let flows = flows(simd, (model, injected), sums, mesh.rows.start + bus);
            slots[1 + bus] = stored(root.currents(simd, flows, ahead(&rises[bus])));
        }
        for (index, strand) in outline.strands.iter().enumerate() {
            if let Some(later) = outline.strands.get(index + 3) {
                prefetch(&ahead(later).members);
            }
            let (mut at_a, mut at_b) = ([zero; 2], [zero; 2]);
            for member in strand.members.iter().rev() {
                prefetch_row((model, injected), mesh.rows.start + member.bus);
                let flows = flows(simd, (model, injected), sums, mesh.rows.start + member.bus);
                let currents = root.currents(simd, flows, ahead(&rises[member.bus]));
                for end in 0..2 {
                    let held = currents[end] + at_a[end];
                    at_a[end] = add_product(held, member.forward[0].value, zero);
                    at_b[end] = add_product(held, member.forward[1].value, at_b[end]);
                    rises[member.bus][end].store(add_product(held, member.impedance.value, zero));
                }
            }
            for end in 0..2 {
                slots[strand.ends[0]][end].accumulate(at_a[end]);
                slots[strand.ends[1]][end].accumulate(at_b[end]);
            }
        }
        outline.bare_sweep.solve_each(simd, slots);

        for bus in 0..outline.kept {
            (rises[bus], steps[bus]) = (slots[1 + bus], root.steps(simd, &slots[1 + bus]));
        }
        for strand in &outline.strands {
            let (a, b) = (&slots[strand.ends[0]], &slots[strand.ends[1]]);
            let mut above_b = [
                a[0].load(simd) - b[0].load(simd),
                a[1].load(simd) - b[1].load(simd),
            ];
            for member in &strand.members {
                let own = ahead(&mut rises[member.bus]);
                for end in 0..2 {
                    above_b[end] =
                        add_product(above_b[end], member.backward.value, own[end].load(simd));
                    own[end].store(above_b[end] + b[end].load(simd));
                }
                *ahead(&mut steps[member.bus]) = root.steps(simd, own);
            }
        }
        pass_on(
            simd,
            &slots[outline.bare_sweep.interface],
            mesh.outlet,
            sums,
        );
    }

    /// The last round, which gives the states.
    #[inline(always)]
    pub fn finish<S: Simd>(
        &mut self,
        simd: S,
        (model, injected): (&Model, Injected),
        (mesh, root): (&Mesh, Squares),
        Scratch { sums, steps, slots }: &mut Scratch,
    ) {
        let (sweep, root) = (&mesh.whole.sweep, Root::new(simd, root));
        fit(slots, sweep.slots);
        [slots[0], slots[sweep.zero]] = [[C32s::ZERO; 2]; 2];
        let buses = mesh.rows.clone().zip(mesh.places.clone()).zip(1..);
        for ((index, place), slot) in buses.clone() {
            prefetch_row((model, injected), index);
            let flows = flows(simd, (model, injected), sums, index);
            slots[slot] = stored(root.currents(simd, flows, ahead(&self.rises[place])));
            *ahead(&mut self.currents[place]) = slots[slot];
        }
        sweep.solve_each(simd, slots);

        for ((index, place), slot) in buses {
            prefetch_row((model, injected), index);
            let _ = (
                ahead(&self.rises[place]),
                ahead(&self.currents[place]),
                ahead(&steps[index]),
            );
            (self.rises[place], steps[index]) = (slots[slot], root.steps(simd, &slots[slot]));
            let flows = flows(simd, (model, injected), sums, index);
            self.survey(simd, place, flows, (root, &steps[index]));
        }
        pass_on(simd, &slots[sweep.interface], mesh.outlet, sums);
        let (first, count) = (
            mesh.ratings.start - model.first_terminal(),
            mesh.ratings.len(),
        );
        self.terminals[first..][..count].copy_from_slice(&slots[sweep.first_terminal..][..count]);
    }

    /// Finds a bus's `flows` and `extents`, given its own flows, its root, and its step.
    #[inline(always)]
    fn survey<S: Simd>(
        &mut self,
        simd: S,
        place: usize,
        flows: Ends<C32<S>>,
        (Root { squares, inverses }, steps): (Root<S>, &Squares),
    ) {
        let (mut most, mut flow) = ([F32s::ZERO; LANES], F32::splat(simd, 0.0));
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
            for (most, &value) in most.iter_mut().zip(&ranges) {
                most.store(if end == 0 {
                    value
                } else {
                    most.load(simd).max(value)
                });
            }
            for (most, &value) in most[ranges.len()..].iter_mut().zip(&sizes) {
                most.store(if end == 0 {
                    value
                } else {
                    most.load(simd).max(value)
                });
            }
            flow = flow.max(injected.sqrt() / own);
        }
        ahead(&mut self.flows[place]).store(flow);
        ahead(&mut self.extents[place]).store(totals::<S, true>(simd, &most));
    }
}

/// A root's w, and 1/w.
#[derive(Clone, Copy)]
struct Root<S: Simd> {
    squares: Ends<F32<S>>,
    inverses: Ends<F32<S>>,
}

impl<S: Simd> Root<S> {
    #[inline(always)]
    fn new(simd: S, [low, high]: Squares) -> Self {
        let (squares, one) = ([low.load(simd), high.load(simd)], F32::splat(simd, 1.0));
        Self {
            squares,
            inverses: [one / squares[0], one / squares[1]],
        }
    }

    /// i = G / ν*.
    #[inline(always)]
    fn currents(self, simd: S, mut flows: Ends<C32<S>>, rises: &Ends<C32s>) -> Ends<C32<S>> {
        for end in 0..2 {
            let mut voltage = rises[end].load(simd);
            voltage.re += self.squares[end];
            flows[end] = conj_times(voltage.conj(), flows[end])
                * (self.squares[end] / dot(voltage, voltage));
        }
        flows
    }

    /// From its w to a bus's own squared voltage.
    #[inline(always)]
    fn steps(self, simd: S, rises: &Ends<C32s>) -> Squares {
        let (low, high) = (rises[0].load(simd), rises[1].load(simd));
        [
            fused(dot(low, low), self.inverses[0], low.re * 2.0).into(),
            fused(dot(high, high), self.inverses[1], high.re * 2.0).into(),
        ]
    }
}

#[inline(always)]
fn stored<S: Simd>([low, high]: Ends<C32<S>>) -> Ends<C32s> {
    [low.into(), high.into()]
}

#[inline(always)]
fn pass_on<S: Simd>(simd: S, flows: &Ends<C32s>, outlet: Outlet, sums: &mut [Ends<C32s>]) {
    for end in 0..2 {
        let others = sums[outlet.joins as usize][end].load(simd);
        sums[outlet.onto as usize][end].store(flows[end].load(simd) + others);
    }
}

/// Asks for the site of a row a little further on.
#[inline(always)]
fn prefetch_row((model, injected): (&Model, Injected), index: usize) {
    if let Some(later) = model.rows.get(index + ROWS_AHEAD) {
        injected.prefetch(ahead(later).bus as usize);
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
