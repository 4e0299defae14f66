//! Solves the power flows of a batch of witnesses, each at both ends of the band.
//!
//! A round sums the flows up the rows, and the squared voltages down them. Only the voltages are
//! kept, since one more sweep up gives everything else. Nothing depends on convergence.

use std::ops::Range;

use super::injections::Injected;
use super::model::Model;
use super::response::Response;
use super::row::Row;
use super::running::Running;
use super::tile::{Ends, add_multiple, add_real_part, dot, fused, refill};
use crate::lanes::{C32, C32s, F32, F32s, Simd, dispatch, prelude::*};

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
    let flow = sum.load(simd) + own;
    let inverse = F32::splat(simd, 1.0) / square.load(simd);
    let loss = dot(flow, flow) * inverse;
    sum.store(add_multiple(loss, row.loss.value, flow));
    Passage {
        ratio: flow * inverse,
        step: add_real_part(flow, row.rise.value, loss * row.bow),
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
