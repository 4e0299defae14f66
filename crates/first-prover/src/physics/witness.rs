//! One period's witnesses: their voltages, and how far those are beyond their limits.

use grid::Period;

use super::Outputs;
use super::flows::Solver;
use super::injections::Injections;
use super::model::Model;
use super::tile::{Ends, LANES, fit, grow};
use crate::lanes::{C32s, F32, F32s, Simd, dispatch, prelude::*};

/// The squared voltages for which the bounds on rounding hold.
const SANE_SQUARES: [f32; 2] = [0.0625, 4.0];

/// What is kept of the power flows of 16 witnesses.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    /// Each row's bus's squared voltage, and then the interface's.
    pub voltages: Vec<Ends<F32s>>,
    /// The e of each bus of the mesh.
    pub rises: Vec<Ends<C32s>>,
}

#[derive(Clone, Debug, Default)]
pub struct Witnesses {
    pub count: usize,
    pub injections: Injections,
    /// Each has its own allocation, so that one more doesn't leave a hole in the heap.
    pub batches: Vec<Batch>,
    /// The least and the greatest squared voltage of all.
    pub squares: [f32; 2],
    /// For each stretch, its lower limits and then its upper ones: how far each witness is beyond
    /// them at worst, in whole batches.
    excesses: Vec<F32s>,
    solver: Solver,
}

impl Witnesses {
    /// Solves `count` witnesses, numbered from 0. Fails with one that has no power flow.
    pub fn solve(
        &mut self,
        model: &Model,
        period: &Period,
        (count, outputs): (usize, Outputs),
    ) -> Result<(), usize> {
        (self.count, self.squares) = (count, [f32::MAX, 0.0]);
        let batches = self.batches();
        grow(&mut self.batches, batches);
        fit(&mut self.excesses, batches * 2 * model.stretches.len());
        self.injections.begin(model, period, batches);
        for batch in 0..batches {
            dispatch!(simd => self.injections.take(simd, model, batch, (count, &mut *outputs)));
            let Batch { voltages, rises } = &mut self.batches[batch];
            fit(voltages, model.rows.len() + 1);
            fit(rises, model.mesh.buses.len());
            self.solver
                .solve((model, self.injections.of(batch)), voltages, rises);
            let checked = dispatch!(simd => self.check(simd, model, batch));
            checked.map_err(|lane| batch * LANES + lane)?;
        }
        self.injections.finish(model);
        Ok(())
    }

    #[inline(always)]
    pub fn batches(&self) -> usize {
        self.count.div_ceil(LANES)
    }

    /// How far each witness is beyond a stretch's lower limits (side 0) or its upper ones (1).
    #[inline(always)]
    pub fn excesses(&self, stretch: usize, side: usize) -> &[F32s] {
        &self.excesses[(2 * stretch + side) * self.batches()..][..self.batches()]
    }

    /// The bus of a stretch at which the centre has least room on one side.
    pub fn tightest(&self, model: &Model, stretch: usize, side: usize) -> usize {
        let room = |index: usize| {
            let (bus, [lower, upper]) = model.rows[index].bus.unwrap_or_default();
            let [low, high] = self.batches[0].voltages[index].map(|squares| squares.0[0]);
            ([low.min(high) - lower, upper - low.max(high)][side], bus)
        };
        let rooms = model.stretches[stretch].clone().map(room);
        let least = rooms.min_by(|one, other| one.0.total_cmp(&other.0));
        least.map_or(0, |(_, bus)| bus as usize)
    }

    /// Finds a batch's excesses. Fails with a lane whose squared voltages aren't sane.
    #[inline(always)]
    fn check<S: Simd>(&mut self, simd: S, model: &Model, batch: usize) -> Result<(), usize> {
        let batches = self.batches();
        let voltages = &self.batches[batch].voltages;
        let mut least = F32::splat(simd, self.squares[0]);
        let [mut most, mut total] = [F32::splat(simd, self.squares[1]); 2];
        let excesses = self.excesses.chunks_exact_mut(2 * batches);
        for (rows, excesses) in model.stretches.iter().zip(excesses) {
            let [mut below, mut above] = [F32::splat(simd, f32::MIN); 2];
            for (row, [low, high]) in model.rows[rows.clone()].iter().zip(&voltages[rows.clone()]) {
                let (low, high) = (low.load(simd), high.load(simd));
                let (lesser, greater) = (low.min(high), low.max(high));
                let (_, [lower, upper]) = row.bus.unwrap_or_default();
                (below, above) = (below.max(-lesser + lower), above.max(greater - upper));
                (least, most) = (least.min(lesser), most.max(greater));
                // Minima and maxima drop a value that isn't a number.
                total += low + high;
            }
            excesses[batch].store(below);
            excesses[batches + batch].store(above);
        }
        self.squares = [least.reduce_min(), most.reduce_max()];
        let is_sane =
            least.simd_ge(SANE_SQUARES[0]) & most.simd_le(SANE_SQUARES[1]) & total.simd_eq(total);
        match is_sane.to_bitmask().trailing_ones() as usize {
            LANES.. => Ok(()),
            lane => Err(lane),
        }
    }
}
