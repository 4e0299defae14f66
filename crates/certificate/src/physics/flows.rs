//! Solves the power flows of a batch of witnesses, each at both ends of the band.
//!
//! A round sums the flows up the rows, and the squared voltages down them. Only the voltages are
//! kept, since one more sweep up gives everything else. Nothing depends on convergence.

use std::ops::Range;

use grid::lanes::{C32, C32s, F32, F32s, Simd, dispatch, prelude::*};

use super::injections::Injected;
use super::mesh::Mesh;
use super::model::Model;
use super::row::{Row, Running};
use super::sweep::Sweep;
use super::tile::{Ends, add_multiple, add_real_part, conj_times, dot, fit, fused, refill};

const MOST_ROUNDS: usize = 60;
/// The last round moves no case's least or greatest squared voltage by more than this. The next
/// would move them by about a twentieth of it.
const SETTLED: f32 = 1.5e-2;

/// A sweep's result in one row, at one end of the band.
#[derive(Clone, Copy)]
pub struct Passage<S: Simd> {
    /// F over w.
    pub ratio: C32<S>,
    /// Its bus's squared voltage less its parent's, by the linear equation.
    pub step: F32<S>,
}

/// Goes up through one row, whose w is `squares`.
#[inline(always)]
pub fn pass<S: Simd>(
    simd: S,
    (running, injected): (&mut Running<Ends<C32s>>, Injected),
    row: &Row,
    squares: &Ends<F32s>,
) -> Ends<Passage<S>> {
    running.enter(row);
    let own = injected.at(simd, row.source as usize);
    let [low, high] = &mut running.sum;
    let passages = [
        pass_at_end(simd, row, low, own[0], &squares[0]),
        pass_at_end(simd, row, high, own[1], &squares[1]),
    ];
    if let Some((sums, others)) = running.leave(row) {
        for (sum, others) in sums.iter_mut().zip(others) {
            let (own, others) = (sum.load(simd), others.load(simd));
            sum.re.store(fused(own.re, row.passes, others.re));
            sum.im.store(fused(own.im, row.passes, others.im));
        }
    }
    passages
}

#[inline(always)]
fn pass_at_end<S: Simd>(
    simd: S,
    row: &Row,
    sum: &mut C32s,
    own: C32<S>,
    square: &F32s,
) -> Passage<S> {
    let (flow, inverse) = (
        sum.load(simd) + own,
        F32::splat(simd, 1.0) / square.load(simd),
    );
    let loss = dot(flow, flow) * inverse;
    sum.store(add_multiple(loss, row.loss.value, flow));
    Passage {
        ratio: flow * inverse,
        step: add_real_part(flow, row.rise.value, loss * row.bow),
    }
}

/// The mesh's part of a sweep, in the slots of one of its [`Sweep`]s.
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

/// Working space.
#[derive(Clone, Debug, Default)]
pub struct Solver {
    sums: Vec<Ends<C32s>>,
    response: Response,
}

impl Solver {
    /// Finds each row's bus's squared voltage and then the interface's, and the mesh's e.
    pub fn solve(
        &mut self,
        (model, injected): (&Model, Injected),
        squares: &mut [Ends<F32s>],
        rises: &mut [Ends<C32s>],
    ) {
        let band = (model.day.band).map(|voltage| F32s::splat((voltage * voltage) as f32));
        squares.fill(band);
        rises.fill([C32s::ZERO; 2]);
        let (trees, core) = (0..model.hanging, model.hanging..model.rows.len());
        let (mesh, mut extremes) = ((&model.mesh, &model.mesh.bare_sweep), [band; 2]);
        for round in 0..MOST_ROUNDS {
            refill(&mut self.sums, model.slots);
            self.up((model, injected), trees.clone(), squares);
            if !rises.is_empty() {
                // The mesh settles more slowly than the trees, so it gets a start on them.
                for _ in 0..if round == 0 { 2 } else { 1 } {
                    let root = &squares[model.mesh_root()];
                    self.response
                        .inject(mesh, (&self.sums, injected), (rises, root));
                    rises.copy_from_slice(self.response.solve(mesh));
                }
                self.response.hand_over(mesh, &mut self.sums);
            }
            self.up((model, injected), core.clone(), squares);
            let before = extremes;
            extremes = dispatch!(simd => down(simd, &model.rows, squares));
            let lanes =
                |extremes: [Ends<F32s>; 2]| extremes.into_iter().flatten().flat_map(|it| it.0);
            let mut changes = lanes(before).zip(lanes(extremes));
            if !changes.any(|(before, now)| (now - before).abs() > SETTLED) {
                break;
            }
        }
    }

    /// Replaces the rows' squared voltages by their steps. No row divides by an earlier one's.
    fn up(
        &mut self,
        (model, injected): (&Model, Injected),
        indices: Range<usize>,
        squares: &mut [Ends<F32s>],
    ) {
        let (rows, sums) = (&model.rows[indices.clone()], &mut self.sums[..]);
        dispatch!(simd => up(simd, (sums, injected), rows, indices.start, squares));
    }
}

#[inline(always)]
fn up<S: Simd>(
    simd: S,
    (sums, injected): (&mut [Ends<C32s>], Injected),
    rows: &[Row],
    first: usize,
    squares: &mut [Ends<F32s>],
) {
    let mut running = Running::new(sums, rows);
    for (row, index) in rows.iter().zip(first..) {
        let divisor = &squares[row.divisor as usize];
        let [low, high] = pass(simd, (&mut running, injected), row, divisor);
        squares[index] = [low.step.into(), high.step.into()];
    }
    running.finish();
}

/// Replaces the rows' steps by their squared voltages. Returns the least and the greatest.
#[inline(always)]
fn down<S: Simd>(simd: S, rows: &[Row], squares: &mut [Ends<F32s>]) -> [Ends<F32s>; 2] {
    let [mut least, mut most] = [squares[rows.len()]; 2];
    for (index, row) in rows.iter().enumerate().rev() {
        for end in 0..2 {
            let square =
                squares[row.parent as usize][end].load(simd) + squares[index][end].load(simd);
            squares[index][end].store(square);
            least[end].store(least[end].load(simd).min(square));
            most[end].store(most[end].load(simd).max(square));
        }
    }
    [least, most]
}
