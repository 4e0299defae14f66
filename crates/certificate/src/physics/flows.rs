//! Solves the power flows of eight dispatches at once, each at both ends of the band.
//!
//! A round sums the flows up the rows, and the squared voltages down them. So the linear equations
//! always hold, and nothing depends on convergence: what it leaves is the residual of l w = |F|².

use std::mem::take;

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*, transposed};
use grid::{Period, narrow};
use num_complex::Complex32;

use super::Dispatch;
use super::mesh::MeshFlows;
use super::model::Model;
use super::row::Row;
use super::sweep::UNIT;
use super::tile::{LANES, add_multiple, add_product, add_real_part, dot, fit, refill};

/// Witnesses that one sweep solves. Each takes a lane for each end of the band.
pub const AT_ONCE: usize = LANES / 2;
const MOST_ROUNDS: usize = 60;
/// The last round moves no squared voltage by more than this.
const SETTLED: f32 = 1.5e-3;
/// The squared voltages for which the bounds on rounding hold.
const SANE_SQUARES: [f32; 2] = [0.0625, 4.0];

/// Working space, with one case in each lane.
#[derive(Clone, Debug, Default)]
pub struct Flows {
    /// For each row, F and l.
    pub rows: Vec<(C32s, F32s)>,
    /// Each row's bus's squared voltage, and then the interface's.
    pub squares: Vec<F32s>,
    pub mesh: MeshFlows,
    /// The largest squared voltage in any flow of this period.
    pub highest: f32,
    /// For each bus, and then for no bus: its loads' flow.
    fixed: Vec<Complex32>,
    /// For each site, its devices' flow.
    injected: Vec<C32s>,
    /// For every eight devices, their largest |P| and |Q| in this period, in turn.
    largest: Vec<F32s>,
    sums: Vec<C32s>,
}

impl Flows {
    pub fn begin(&mut self, model: &Model, period: &Period) {
        let devices = model.day.devices.len();
        self.fixed.clear();
        (self.fixed).extend(period.fixed.iter().map(|power| narrow(power.conj())));
        self.fixed.push(Complex32::ZERO);
        let sites = model.sites.iter().max().map_or(0, |&last| last as usize);
        fit(&mut self.injected, sites + 1);
        fit(&mut self.squares, model.rows.len() + 1);
        fit(&mut self.rows, model.blocks() * LANES);
        refill(&mut self.largest, devices.div_ceil(AT_ONCE));
        self.highest = 0.0;
    }

    /// For each bus, and then for no bus: how far rounding may have moved its injection.
    pub fn rounding(&self, model: &Model) -> Vec<f32> {
        let mut totals = vec![(0.0, 0.0); self.fixed.len()];
        let largest = self.largest.iter().flat_map(|it| it.0.as_chunks().0);
        for (device, [p, q]) in model.day.devices.iter().zip(largest) {
            let (count, size) = &mut totals[device.bus];
            (*count, *size) = (*count + 1.0, *size + p + q);
        }
        // A least pull rounds each output too, by a few units of the centre's and its own.
        let bound = |((count, size), fixed): ((f32, f32), &Complex32)| {
            ((count + 8.0) * size + 4.0 * fixed.l1_norm()) * UNIT as f32
        };
        totals.into_iter().zip(&self.fixed).map(bound).collect()
    }

    /// Solves up to [`AT_ONCE`] dispatches. Fails with the place of a dispatch that has no solution.
    #[inline(always)]
    pub fn solve<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        dispatches: &[Dispatch],
    ) -> Result<(), usize> {
        self.inject(simd, model, dispatches);
        let band = model.day.band.map(|voltage| (voltage * voltage) as f32);
        self.squares
            .fill(F32s(std::array::from_fn(|lane| band[lane % 2])));
        self.mesh.clear(&model.mesh);
        refill(&mut self.sums, model.slots);
        for _ in 0..MOST_ROUNDS {
            self.up(simd, model, 0..model.hanging);
            if !model.mesh.buses.is_empty() {
                for &bus in &model.mesh.buses {
                    let devices = &self.injected[model.sites[bus] as usize];
                    self.sums[bus].accumulate(injection(simd, devices, self.fixed[bus]));
                }
                let square = self.squares[model.divisor(model.hanging)].load(simd);
                self.mesh.solve(simd, &model.mesh, square, &mut self.sums);
            }
            self.up(simd, model, model.hanging..model.rows.len());
            if !self.down(simd, &model.rows) {
                break;
            }
        }
        let inverse = F32::splat(simd, 1.0) / self.squares[model.divisor(model.hanging)].load(simd);
        let terminals = self.mesh.terminals(simd, &model.mesh);
        for (row, &flow) in self.rows[model.rows.len()..].iter_mut().zip(terminals) {
            *row = (
                flow,
                (dot(flow.load(simd), flow.load(simd)) * inverse).into(),
            );
        }
        self.check(simd)
    }

    #[inline(always)]
    fn inject<S: Simd>(&mut self, simd: S, model: &Model, dispatches: &[Dispatch]) {
        self.injected.fill(C32s::ZERO);
        // Spare lanes repeat a dispatch, so they take no extra rounds.
        let lanes: [&[Complex32]; LANES] =
            std::array::from_fn(|lane| dispatches[lane / 2 % dispatches.len()][lane % 2]);
        for (chunk, devices) in model.day.devices.chunks(AT_ONCE).enumerate() {
            let mut largest = self.largest[chunk].load(simd);
            let mut lines = [largest; LANES];
            for lane in 0..LANES {
                lines[lane] = flattened(simd, &lanes[lane][chunk * AT_ONCE..]);
                largest = largest.max(lines[lane].abs());
            }
            self.largest[chunk].store(largest);
            for (device, &[p, q]) in devices.iter().zip(transposed(lines).as_chunks().0) {
                self.injected[model.sites[device.bus] as usize].accumulate(C32::new(p, -q));
            }
        }
    }

    /// Most rows are the parent of the row before. So the latest sum stays in registers, since
    /// waiting for it to pass through memory would take longer than the arithmetic.
    #[inline(always)]
    fn up<S: Simd>(&mut self, simd: S, model: &Model, rows: std::ops::Range<usize>) {
        let (sums, squares) = (&mut self.sums[..], &self.squares[..]);
        let (sites, injected, fixed) = (&model.sites[..], &self.injected[..], &self.fixed[..]);
        let mut held = model.top();
        let mut sum = take(&mut sums[held]).load(simd);
        for (row, found) in model.rows[rows.clone()].iter().zip(&mut self.rows[rows]) {
            let (slot, onto, bus) = (row.slot as usize, row.onto as usize, row.source as usize);
            if slot != held {
                sums[held].store(sum);
                sum = take(&mut sums[slot]).load(simd);
            }
            let flow = sum + injection(simd, &injected[sites[bus] as usize], fixed[bus]);
            let inverse = F32::splat(simd, 1.0) / squares[row.divisor as usize].load(simd);
            let loss = dot(flow, flow) * inverse;
            *found = (flow.into(), loss.into());
            // The held slot is zero in memory, so a row that shares its parent's finds nothing there.
            let others = take(&mut sums[onto]).load(simd);
            let passed = add_product(flow, row.forward.value, others);
            (held, sum) = (onto, add_multiple(loss, row.loss.value, passed));
        }
        sums[held].store(sum);
    }

    /// Returns whether any squared voltage is still moving.
    #[inline(always)]
    fn down<S: Simd>(&mut self, simd: S, rows: &[Row]) -> bool {
        let squares = &mut self.squares[..=rows.len()];
        let (mut change, mut square) = (F32::splat(simd, 0.0), squares[rows.len()].load(simd));
        for (index, (row, (flow, loss))) in rows.iter().zip(&self.rows).enumerate().rev() {
            if row.parent as usize != index + 1 {
                square = squares[row.parent as usize].load(simd);
            }
            square += add_real_part(flow.load(simd), row.rise.value, loss.load(simd) * row.bow);
            change = change.max((square - squares[index].load(simd)).abs());
            squares[index].store(square);
        }
        change.simd_gt(SETTLED).any_true()
    }

    /// Any flow that isn't a number reaches some squared voltage, and fails here.
    #[inline(always)]
    fn check<S: Simd>(&mut self, simd: S) -> Result<(), usize> {
        let mut highest = F32::splat(simd, self.highest);
        let mut is_sane = highest.simd_eq(highest);
        for square in &self.squares {
            let square = square.load(simd);
            is_sane &= square.simd_ge(SANE_SQUARES[0]) & square.simd_le(SANE_SQUARES[1]);
            highest = highest.max(square);
        }
        self.highest = highest.reduce_max();
        match is_sane.to_bitmask().trailing_ones() as usize {
            LANES.. => Ok(()),
            lane => Err(lane / 2),
        }
    }
}

#[inline(always)]
fn injection<S: Simd>(simd: S, devices: &C32s, loads: Complex32) -> C32<S> {
    devices.load(simd) + C32::splat(simd, loads)
}

/// The first eight outputs' P and Q in turn, with zeros for any that are missing.
#[inline(always)]
fn flattened<S: Simd>(simd: S, outputs: &[Complex32]) -> F32<S> {
    let eight = outputs.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [Complex32::ZERO; AT_ONCE];
        padded[..outputs.len()].copy_from_slice(outputs);
        padded
    });
    let mut line = F32s::ZERO;
    for (pair, output) in line.0.as_chunks_mut().0.iter_mut().zip(eight) {
        *pair = [output.re, output.im];
    }
    line.load(simd)
}
