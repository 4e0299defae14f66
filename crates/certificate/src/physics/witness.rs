//! One period's witnesses: their states in blocks of rows, and the range that they span.

use grid::lanes::{C32, F32, F32s, Simd, prelude::*, transposed};
use grid::{Complex, Period};

use super::flows::{AT_ONCE, Flows};
use super::model::Model;
use super::tile::{LANES, dot, fit};
use super::{Dispatch, widen};

/// Four values for each row of a block: their means over the band's ends, and half their differences.
///
/// They are Re F, Im F, l and w. For the mesh's currents, they are i and then F - i.
pub type State = [[F32s; 4]; 2];

/// Bounds over all witnesses, for a block of rows.
#[derive(Clone, Copy, Debug)]
pub struct Range {
    /// The most of l and of |F|²/w.
    pub loss: F32s,
    /// The most of |F|²/w².
    pub ratio: F32s,
    /// The least and the most w.
    pub squares: [F32s; 2],
}

#[derive(Clone, Debug, Default)]
pub struct Witnesses {
    pub count: usize,
    /// For each block of rows, and then of the mesh's currents: every witness's state.
    states: Vec<State>,
    /// For every eight witnesses, each row's bus's squared voltage, as [`Flows`] leaves them.
    squares: Vec<F32s>,
    rows: usize,
    pub ranges: Vec<Range>,
    /// For each block of the mesh's buses, the most of |i|², |F - i|² and |F|².
    pub currents: Vec<[F32s; 3]>,
    /// For each witness, the flow that reaches the interface at each end of the band.
    pub arriving: Vec<[Complex; 2]>,
    pub flows: Flows,
}

impl Witnesses {
    /// Fails with the place of a dispatch that has no power flow.
    #[inline(always)]
    pub fn solve<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        period: &Period,
        dispatches: &[Dispatch],
    ) -> Result<(), usize> {
        (self.count, self.rows) = (dispatches.len(), model.rows.len());
        let (blocks, stride) = (model.blocks(), self.rows + 1);
        let mesh_blocks = model.mesh.buses.len().div_ceil(LANES);
        fit(&mut self.states, (blocks + mesh_blocks) * self.count);
        fit(&mut self.squares, stride * self.count.div_ceil(AT_ONCE));
        let empty = Range {
            loss: F32s::ZERO,
            ratio: F32s::ZERO,
            squares: [F32s::splat(f32::MAX), F32s::ZERO],
        };
        self.ranges = vec![empty; blocks];
        self.currents = vec![Default::default(); mesh_blocks];
        self.arriving.clear();
        self.flows.begin(model, period);
        for (batch, dispatches) in dispatches.chunks(AT_ONCE).enumerate() {
            let squares = &mut self.squares[batch * stride..][..stride];
            let solved = self.flows.solve(simd, model, dispatches, squares);
            solved.map_err(|place| batch * AT_ONCE + place)?;
            let (flow, _) = self.flows.rows[self.rows - 1];
            let ends = |place: usize| [0, 1].map(|end| widen(flow.lane(2 * place + end)));
            self.arriving.extend((0..dispatches.len()).map(ends));
            self.keep_rows(simd, model, batch);
            self.keep_currents(simd, batch);
        }
        Ok(())
    }

    /// Every witness's state in one block. The mesh's currents follow the rows.
    #[inline(always)]
    pub fn block(&self, block: usize) -> &[State] {
        &self.states[block * self.count..][..self.count]
    }

    /// The least and the most squared voltage of a row's bus, for 16 witnesses.
    #[inline(always)]
    pub fn squares<S: Simd>(&self, simd: S, row: usize, group: usize) -> [F32<S>; 2] {
        let (stride, last) = (self.rows + 1, (self.count - 1) / AT_ONCE);
        let first = self.squares[2 * group * stride + row].load(simd);
        let second = self.squares[last.min(2 * group + 1) * stride + row].load(simd);
        let (low, high) = first.deinterleave(second);
        [low.min(high), low.max(high)]
    }

    #[inline(always)]
    fn keep_rows<S: Simd>(&mut self, simd: S, model: &Model, batch: usize) {
        let squares = &self.squares[batch * (self.rows + 1)..];
        let blocks = self
            .flows
            .rows
            .as_chunks::<LANES>()
            .0
            .iter()
            .zip(&mut self.ranges);
        let states = self.states.chunks_exact_mut(self.count);
        for (block, ((rows, range), states)) in blocks.zip(states).enumerate() {
            let states = &mut states[batch * AT_ONCE..];
            let (re, im) = (
                keep(
                    simd,
                    states,
                    0,
                    #[inline(always)]
                    |line| &rows[line].0.re,
                ),
                keep(
                    simd,
                    states,
                    1,
                    #[inline(always)]
                    |line| &rows[line].0.im,
                ),
            );
            let loss = keep(
                simd,
                states,
                2,
                #[inline(always)]
                |line| &rows[line].1,
            );
            let square = keep(
                simd,
                states,
                3,
                #[inline(always)]
                |line| &squares[model.divisor(block * LANES + line)],
            );

            let [mut low, mut high] = [range.squares[0].load(simd), range.squares[1].load(simd)];
            let (mut most, mut ratio) = (range.loss.load(simd), range.ratio.load(simd));
            for lane in 0..LANES {
                let flow = C32::new(re[lane], im[lane]);
                let inverse = F32::splat(simd, 1.0) / square[lane];
                let exact = dot(flow, flow) * inverse;
                (most, ratio) = (most.max(loss[lane]).max(exact), ratio.max(exact * inverse));
                (low, high) = (low.min(square[lane]), high.max(square[lane]));
            }
            *range = Range {
                loss: most.into(),
                ratio: ratio.into(),
                squares: [low.into(), high.into()],
            };
        }
    }

    #[inline(always)]
    fn keep_currents<S: Simd>(&mut self, simd: S, batch: usize) {
        let blocks = self.flows.mesh.currents.as_chunks::<LANES>().0.iter();
        let states = self
            .states
            .chunks_exact_mut(self.count)
            .skip(self.ranges.len());
        for ((buses, most), states) in blocks.zip(&mut self.currents).zip(states) {
            let states = &mut states[batch * AT_ONCE..];
            let [a, b, c, d] = [
                keep(
                    simd,
                    states,
                    0,
                    #[inline(always)]
                    |line| &buses[line][0].re,
                ),
                keep(
                    simd,
                    states,
                    1,
                    #[inline(always)]
                    |line| &buses[line][0].im,
                ),
                keep(
                    simd,
                    states,
                    2,
                    #[inline(always)]
                    |line| &buses[line][1].re,
                ),
                keep(
                    simd,
                    states,
                    3,
                    #[inline(always)]
                    |line| &buses[line][1].im,
                ),
            ];
            for lane in 0..LANES {
                let current = C32::new(a[lane], b[lane]);
                let rest = C32::new(c[lane], d[lane]);
                for (most, value) in most.iter_mut().zip([current, rest, current + rest]) {
                    most.store(most.load(simd).max(dot(value, value)));
                }
            }
        }
    }
}

/// Turns one value of a block's rows, and stores it in the states of a batch of witnesses. Returns
/// it for each witness and end of the band.
#[inline(always)]
fn keep<'a, S: Simd>(
    simd: S,
    states: &mut [State],
    value: usize,
    of_row: impl Fn(usize) -> &'a F32s,
) -> [F32<S>; LANES] {
    let mut lines = [F32::splat(simd, 0.0); LANES];
    for (row, line) in lines.iter_mut().enumerate() {
        *line = of_row(row).load(simd);
    }
    let lines = transposed(lines);
    for ([mean, half], &[low, high]) in states.iter_mut().zip(lines.as_chunks().0) {
        mean[value].store((high + low) * 0.5);
        half[value].store((high - low) * 0.5);
    }
    lines
}
