//! Solves the power flows of one bundle of laterals, given the voltages that they hang from.

use grid::lanes::{C32s, F32, F32s, Simd, dispatch, prelude::*};

use super::injections::Injected;
use super::sweeps::{Extremes, Squares, down, up};
use super::trunk::{Scratch, State};
use crate::physics::lanes::{LANES, fit, grow, turn_into};
use crate::physics::model::{Bundle, Lateral};

/// How far a lateral's buses are beyond their lower limits at worst, and beyond their upper ones.
pub type Excesses = [Squares; 2];

/// The states of the bundle at hand. Nothing keeps them any longer.
#[derive(Clone, Debug, Default)]
pub struct Laterals {
    /// The number of its blocks of rows, but for the first.
    pub height: usize,
    /// For each witness and block, with a row in each lane: the first four parts of a [`State`].
    pub ratios: Vec<[F32s; 4]>,
    /// For each witness, with a lateral in each lane: the least and the most of w at the low end, of
    /// w at the high end, and of the second over the first.
    pub spans: Vec<[F32s; 6]>,
    /// For each batch and row, the squared voltage that the states take as given.
    squares: Vec<Vec<Squares>>,
    /// For each row of the batch at hand: what the linear equations make of that, and its F/w.
    linear: Vec<Squares>,
    found: Vec<[F32s; 4]>,
}

impl Laterals {
    pub fn begin(&mut self, bundle: &Bundle, batches: usize) {
        self.height = bundle.weights.len();
        fit(&mut self.ratios, batches * LANES * self.height);
        fit(&mut self.spans, batches * LANES);
        fit(&mut self.linear, bundle.rows.len());
        fit(&mut self.found, bundle.rows.len());
        grow(&mut self.squares, batches);
    }

    /// Sums a batch's flows, as if each lateral had no drop from its squared voltage in `tops`.
    pub fn estimate(
        &mut self,
        (bundle, injected): (&Bundle, Injected),
        (batch, tops): (usize, &[Squares; LANES]),
        Scratch { sums, steps, .. }: &mut Scratch,
    ) {
        let (squares, count) = (&mut self.squares[batch], bundle.rows.len());
        fit(squares, count);
        fit(steps, count);
        squares[..LANES].copy_from_slice(tops);
        squares[LANES..count]
            .as_chunks_mut()
            .0
            .fill(std::array::from_fn::<_, LANES, _>(|lane| {
                tops[lane >> bundle.folds]
            }));
        let (rows, parts) = (
            (&bundle.rows[LANES..], injected),
            (&squares[LANES..], &mut steps[LANES..]),
        );
        dispatch!(simd => up(simd, rows, sums, parts, #[inline(always)] |_, _| ()));
    }

    /// Goes on from [`Self::estimate`] to the batch's states. Writes each lateral's excesses.
    pub fn solve(
        &mut self,
        (bundle, injected): (&Bundle, Injected),
        batch: usize,
        Scratch { sums, steps, .. }: &mut Scratch,
        laterals: (&[Lateral], &mut [Excesses]),
    ) -> Extremes {
        let (rows, squares, found) = (&bundle.rows[..], &mut self.squares[batch], &mut self.found);
        self.linear[..LANES].copy_from_slice(&squares[..LANES]);
        dispatch!(simd => {
            down(simd, (rows, LANES), steps, squares);
            let parts = (&squares[LANES..], &mut steps[LANES..]);
            up(simd, (&rows[LANES..], injected), sums, parts, #[inline(always)] |index, [low, high]| {
                let (low, high) = (C32s::from(low), C32s::from(high));
                found[index] = [low.re, low.im, high.re, high.im];
            });
            down(simd, (rows, LANES), steps, &mut self.linear);
        });
        dispatch!(simd => self.turn(simd, batch));
        dispatch!(simd => self.survey(simd, bundle, batch, laterals))
    }

    #[inline(always)]
    fn turn<S: Simd>(&mut self, simd: S, batch: usize) {
        let height = self.height;
        let ratios = &mut self.ratios[batch * LANES * height..][..LANES * height];
        for (block, tiles) in self.found.chunks_exact(LANES).take(height).enumerate() {
            turn_into(
                simd,
                tiles,
                #[inline(always)]
                |witness, part, line| {
                    ratios[witness * height + block][part].store(line);
                },
            );
        }
    }

    #[inline(always)]
    fn survey<S: Simd>(
        &mut self,
        simd: S,
        bundle: &Bundle,
        batch: usize,
        (laterals, excesses): (&[Lateral], &mut [Excesses]),
    ) -> Extremes {
        let squares = &self.squares[batch];
        let (mut all, mut spans) = (Extremes::NONE, [[F32s::splat(1.0); 6]; LANES]);
        for (lateral, (excesses, span)) in excesses.iter_mut().zip(&mut spans).enumerate() {
            let (mut own, mut beyond) = (Extremes::NONE, [[F32::splat(simd, f32::MIN); 2]; 2]);
            let mut ranges = [[F32::splat(simd, f32::MAX), F32::splat(simd, 0.0)]; 3];
            for index in bundle.places(lateral, laterals[lateral].rows) {
                let (low, high) = (squares[index][0].load(simd), squares[index][1].load(simd));
                for (range, value) in ranges.iter_mut().zip([low, high, high / low]) {
                    *range = [range[0].min(value), range[1].max(value)];
                }
                own.include(simd, &squares[index], &self.linear[index]);
                let [lower, upper] = bundle.rows[index].limits;
                for (end, square) in self.linear[index].iter().enumerate() {
                    let square = square.load(simd);
                    beyond[0][end] = beyond[0][end].max(-square + lower);
                    beyond[1][end] = beyond[1][end].max(square - upper);
                }
            }
            for (stored, found) in excesses
                .as_flattened_mut()
                .iter_mut()
                .zip(beyond.as_flattened())
            {
                stored.store(*found);
            }
            all.join(simd, &own);
            for (stored, found) in span.iter_mut().zip(ranges.as_flattened()) {
                stored.store(*found);
            }
        }
        let turned = &mut self.spans[batch * LANES..][..LANES];
        turn_into(
            simd,
            &spans,
            #[inline(always)]
            |witness, part, line| turned[witness][part].store(line),
        );
        all
    }

    /// One row's state in a batch.
    pub fn state(&self, row: usize, batch: usize) -> State {
        let (block, lane) = (row / LANES - 1, row % LANES);
        let part = |part: usize| {
            let of = |witness: usize| {
                self.ratios[(batch * LANES + witness) * self.height + block][part].0[lane]
            };
            F32s(std::array::from_fn(of))
        };
        let [low, high] = self.squares[batch][row];
        [part(0), part(1), part(2), part(3), low, high]
    }

    /// The bus of some rows at which the first witness of the last batch has least room on one side.
    pub fn tightest(
        &self,
        bundle: &Bundle,
        places: impl Iterator<Item = usize>,
        side: usize,
    ) -> usize {
        let room = |index: usize| {
            let ([low, high], row) = (self.linear[index].map(|it| it.0[0]), &bundle.rows[index]);
            let rooms = [low.min(high) - row.limits[0], row.limits[1] - low.max(high)];
            (rooms[side], row.bus as usize)
        };
        let least = places
            .map(room)
            .min_by(|one, other| one.0.total_cmp(&other.0));
        least.map_or(0, |(_, bus)| bus)
    }
}
