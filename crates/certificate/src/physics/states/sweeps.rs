//! The two halves of a round of the power flow, for a batch of witnesses at both ends of the band.

use grid::cache::{ahead, behind};
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::injections::Injected;
use crate::physics::lanes::{Ends, add_multiple, dot, fused};
use crate::physics::model::{Branch, Row};

/// A squared voltage, or a step from the parent's.
pub type Squares = Ends<F32s>;

/// What a branch passes on, given its F and its l. Also writes its step.
#[inline(always)]
pub fn through<S: Simd>(flow: C32<S>, loss: F32<S>, branch: &Branch, step: &mut F32s) -> C32<S> {
    let [active, reactive, bow] = branch.step;
    step.store(fused(flow.re, active, fused(flow.im, reactive, loss * bow)));
    add_multiple(loss, branch.passed, flow)
}

/// Sums the flows up some rows of branches, whose w are `squares`, and finds their steps. `keep` is
/// told each row's place and its F/w.
#[inline(always)]
pub fn up<S: Simd>(
    simd: S,
    (rows, injected): (&[Row], Injected),
    sums: &mut [Ends<C32s>],
    (squares, steps): (&[Squares], &mut [Squares]),
    mut keep: impl FnMut(usize, Ends<C32<S>>),
) {
    let (squares, steps) = (&squares[..rows.len()], &mut steps[..rows.len()]);
    for (index, row) in rows.iter().map(behind).enumerate().rev() {
        if let Some(later) = rows.get(index.wrapping_sub(6)) {
            injected.prefetch(later.bus as usize);
        }
        let _ = (behind(&squares[index]), behind(&steps[index]));
        let own = injected.at(simd, row.bus as usize);
        let (below, others) = (sums[row.from as usize], sums[row.outlet.joins as usize]);
        let (onto, mut ratios) = (&mut sums[row.outlet.onto as usize], own);
        let branch = row.branch();
        for end in 0..2 {
            let flow = below[end].load(simd) + own[end];
            ratios[end] = flow * (F32::splat(simd, 1.0) / squares[index][end].load(simd));
            let passed = through(
                flow,
                dot(flow, ratios[end]),
                &branch,
                &mut steps[index][end],
            );
            onto[end].store(passed + others[end].load(simd));
        }
        keep(index, ratios);
    }
}

/// Sums the steps down the rows from `first`. Returns the most that this changes `squares`.
#[inline(always)]
pub fn down<S: Simd>(
    simd: S,
    (rows, first): (&[Row], usize),
    steps: &[Squares],
    squares: &mut [Squares],
) -> F32<S> {
    let (steps, squares) = (&steps[..rows.len()], &mut squares[..rows.len()]);
    let mut change = F32::splat(simd, 0.0);
    for index in first..rows.len() {
        let above = squares[ahead(&rows[index]).parent as usize];
        for end in 0..2 {
            let square = above[end].load(simd) + ahead(&steps[index][end]).load(simd);
            change = change.max((square - ahead(&squares[index][end]).load(simd)).abs());
            squares[index][end].store(square);
        }
    }
    change
}

/// The range of a batch's squared voltages, and of their misfits.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extremes {
    pub squares: [F32s; 2],
    /// The most by which the linear equations make a squared voltage lower, and higher.
    pub misfits: [F32s; 2],
}

impl Extremes {
    pub const NONE: Self = Self {
        squares: [F32s::splat(f32::MAX), F32s::ZERO],
        misfits: [F32s::ZERO; 2],
    };

    /// Takes in one row, with what the linear equations make of its squared voltage.
    #[inline(always)]
    pub fn include<S: Simd>(&mut self, simd: S, squares: &Squares, linear: &Squares) {
        let (low, high) = (squares[0].load(simd), squares[1].load(simd));
        let (one, other) = (linear[0].load(simd) - low, linear[1].load(simd) - high);
        let ([least, most], [fall, rise]) = (&mut self.squares, &mut self.misfits);
        least.store(least.load(simd).min(low.min(high)));
        most.store(most.load(simd).max(low.max(high)));
        fall.store(fall.load(simd).max(-one.min(other)));
        rise.store(rise.load(simd).max(one.max(other)));
    }

    #[inline(always)]
    pub fn join<S: Simd>(&mut self, simd: S, other: &Self) {
        let ([least, most], [fall, rise]) = (&mut self.squares, &mut self.misfits);
        least.store(least.load(simd).min(other.squares[0].load(simd)));
        most.store(most.load(simd).max(other.squares[1].load(simd)));
        fall.store(fall.load(simd).max(other.misfits[0].load(simd)));
        rise.store(rise.load(simd).max(other.misfits[1].load(simd)));
    }
}
