//! Solves one lateral's power flows, given the voltages that it hangs from.
//!
//! A sweep up and down at those voltages gives each bus a squared voltage. The next takes those as
//! given. All its passes stay in the nearest cache.

use grid::lanes::{C32, C32s, F32, F32s, Simd, dispatch, prelude::*};
use num_complex::Complex32;

use super::bundle::{Segments, Spans};
use super::injections::Injected;
use super::sweeps::{Squares, through};
use super::trunk::State;
use crate::physics::lanes::{Ends, LANES, dot, fit, prefetch_one, refill, totals};
use crate::physics::model::Line;

/// How far a lateral's buses are beyond their lower limits at worst, and beyond their upper ones.
pub type Excesses = [Squares; 2];

/// One lateral's rows, their [`Loads::rows`](super::estimate::Loads::rows), and one batch's injections.
#[derive(Clone, Copy)]
pub struct Given<'a> {
    pub lines: &'a [Line],
    pub loads: &'a [[Complex32; 2]],
    pub injected: Injected<'a>,
    /// The sites that the next sweeps will read.
    pub ahead: &'a [C32s],
}

/// What is kept of a batch's states in a lateral.
#[derive(Clone, Debug, Default)]
pub struct Found {
    pub passed: Ends<C32s>,
    pub spans: Spans,
    pub excesses: Excesses,
    /// The most by which the linear equations make a squared voltage lower, and higher.
    pub misfits: [F32s; 2],
}

/// The states of the lateral at hand. Nothing keeps them any longer.
#[derive(Clone, Debug, Default)]
pub struct Solver {
    /// Of the last batch.
    pub found: Found,
    rows: usize,
    /// For each batch and row.
    states: Vec<State>,
    /// For each row, the most l in any batch.
    losses: Vec<F32s>,
    /// For the bus above and each row of the batch at hand: its step, and then its squared voltage.
    linear: Vec<Squares>,
    sums: Vec<Ends<C32s>>,
}

impl Solver {
    pub fn begin(&mut self, rows: usize, batches: usize) {
        fit(&mut self.states, batches * rows);
        self.rows = rows;
        refill(&mut self.losses, rows.next_multiple_of(LANES));
        fit(&mut self.linear, 1 + rows);
        fit(&mut self.sums, 1 + rows);
    }

    /// Finds a batch's states. `means` takes its segments'.
    pub fn solve(&mut self, given: Given, (batch, top): (usize, &Squares), means: Segments) {
        self.linear[0] = *top;
        dispatch!(simd => self.guess(simd, given));
        dispatch!(simd => self.sweep(simd, given, batch));
        let states = &self.states[batch * given.lines.len()..];
        dispatch!(simd => self.found.spans[6].store(means.take(simd, (given.lines, given.loads), states)));
        dispatch!(simd => self.survey(simd, given.lines, batch));
    }

    /// Leaves in `linear` the squared voltages that the states take as given.
    #[inline(always)]
    fn guess<S: Simd>(&mut self, simd: S, given: Given) {
        let (linear, one) = (
            &mut self.linear[..=given.lines.len()],
            F32::splat(simd, 1.0),
        );
        let inverses = [one / linear[0][0].load(simd), one / linear[0][1].load(simd)];
        up(
            simd,
            given,
            &mut self.sums,
            #[inline(always)]
            |index, line, end, flow| {
                let loss = dot(flow, flow) * inverses[end];
                through(flow, loss, &line.branch, &mut linear[1 + index][end])
            },
        );
        let mut ranges = [[F32::splat(simd, f32::MAX), F32::splat(simd, 0.0)]; 3];
        down(
            simd,
            given.lines,
            linear,
            #[inline(always)]
            |_, _, [low, high]| {
                for (range, value) in ranges.iter_mut().zip([low, high, high / low]) {
                    *range = [range[0].min(value), range[1].max(value)];
                }
            },
        );
        for (span, found) in self.found.spans.iter_mut().zip(ranges.as_flattened()) {
            span.store(*found);
        }
    }

    /// Finds the states, and leaves their steps in `linear`.
    #[inline(always)]
    fn sweep<S: Simd>(&mut self, simd: S, given: Given, batch: usize) {
        let (rows, one) = (given.lines.len(), F32::splat(simd, 1.0));
        let states = &mut self.states[batch * rows..][..rows];
        let (linear, most) = (&mut self.linear[1..=rows], &mut self.losses[..rows]);
        let passed = up(
            simd,
            given,
            &mut self.sums,
            #[inline(always)]
            |index, line, end, flow| {
                let (state, step) = (&mut states[index], &mut linear[index][end]);
                let ratio = flow * (one / step.load(simd));
                [state[2 * end], state[2 * end + 1], state[4 + end]] =
                    [ratio.re.into(), ratio.im.into(), *step];
                let (loss, most) = (dot(flow, ratio), &mut most[index]);
                most.store(most.load(simd).max(loss));
                prefetch_one(given.ahead, 2 * index + end);
                through(flow, loss, &line.branch, step)
            },
        );
        self.found.passed = [passed[0].into(), passed[1].into()];
    }

    /// Finds what the linear equations make of the squared voltages.
    #[inline(always)]
    fn survey<S: Simd>(&mut self, simd: S, lines: &[Line], batch: usize) {
        let states = &self.states[batch * lines.len()..][..lines.len()];
        let mut beyond = [[F32::splat(simd, f32::MIN); 2]; 2];
        let mut misfits = [F32::splat(simd, 0.0); 2];
        down(
            simd,
            lines,
            &mut self.linear,
            #[inline(always)]
            |index, line, squares| {
                for end in 0..2 {
                    let misfit = squares[end] - states[index][4 + end].load(simd);
                    misfits = [misfits[0].min(misfit), misfits[1].max(misfit)];
                    beyond[0][end] = beyond[0][end].max(-squares[end] + line.limits[0]);
                    beyond[1][end] = beyond[1][end].max(squares[end] - line.limits[1]);
                }
            },
        );
        self.found.excesses = [pair(beyond[0]), pair(beyond[1])];
        self.found.misfits = pair([-misfits[0], misfits[1]]);
    }

    /// For each row, the root of the most l in any batch.
    #[inline(always)]
    pub fn currents<S: Simd>(&self, simd: S, found: &mut Vec<f32>) {
        found.clear();
        for tile in self.losses.as_chunks().0 {
            found.extend(totals::<S, true>(simd, tile).sqrt().to_array());
        }
    }

    /// One row's state in a batch.
    pub fn state(&self, row: usize, batch: usize) -> State {
        self.states[batch * self.rows + row]
    }

    /// The bus at which the first witness of the last batch has least room on one side.
    pub fn tightest(&self, lines: &[Line], side: usize) -> usize {
        let room = |(line, squares): (&Line, &Squares)| {
            let [low, high] = squares.map(|it| it.0[0]);
            let rooms = [
                low.min(high) - line.limits[0],
                line.limits[1] - low.max(high),
            ];
            (rooms[side], line.bus as usize)
        };
        let rooms = lines.iter().zip(&self.linear[1..]).map(room);
        let least = rooms.min_by(|one, other| one.0.total_cmp(&other.0));
        least.map_or(0, |(_, bus)| bus)
    }
}

/// Sums the flows up the chains. `pass` takes a row's F at one end of the band, and gives what it passes on.
#[inline(always)]
fn up<S: Simd>(
    simd: S,
    given: Given,
    sums: &mut [Ends<C32s>],
    mut pass: impl FnMut(usize, &Line, usize, C32<S>) -> C32<S>,
) -> Ends<C32<S>> {
    let (loads, mut carried) = (&given.loads[..given.lines.len()], [C32::zero(simd); 2]);
    for (index, line) in given.lines.iter().enumerate().rev() {
        let (site, loads) = (
            &given.injected.sites[line.site as usize],
            C32::splat(simd, loads[index][0]),
        );
        let sides = &sums[usize::from(line.from)];
        let flow = (carried[0] + sides[0].load(simd)) + (site[0].load(simd) + loads);
        carried[0] = pass(index, line, 0, flow);
        let flow = (carried[1] + sides[1].load(simd)) + (site[1].load(simd) + loads);
        carried[1] = pass(index, line, 1, flow);
        if let Some([onto, joins]) = line.outlet {
            for end in 0..2 {
                let others = sums[usize::from(joins)][end].load(simd);
                sums[usize::from(onto)][end].store(carried[end] + others);
            }
            carried = [C32::zero(simd); 2];
        }
    }
    carried
}

/// Turns the steps in `linear` into squared voltages, and shows `visit` each row's.
#[inline(always)]
fn down<S: Simd>(
    simd: S,
    lines: &[Line],
    linear: &mut [Squares],
    mut visit: impl FnMut(usize, &Line, Ends<F32<S>>),
) {
    let mut squares = [linear[0][0].load(simd), linear[0][1].load(simd)];
    for (index, line) in lines.iter().enumerate() {
        if line.outlet.is_some() {
            let [low, high] = &linear[usize::from(line.parent)];
            squares = [low.load(simd), high.load(simd)];
        }
        for (square, step) in squares.iter_mut().zip(&mut linear[1 + index]) {
            *square += step.load(simd);
            step.store(*square);
        }
        visit(index, line, squares);
    }
}

#[inline(always)]
fn pair<S: Simd>([one, other]: [F32<S>; 2]) -> [F32s; 2] {
    [one.into(), other.into()]
}
