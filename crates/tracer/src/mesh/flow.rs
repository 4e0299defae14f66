//! The core's voltages and prices, each by fixed-point iteration on a factored matrix.
//!
//! With D the power that a node's trees draw and Y the admittance matrix, `Y v = −conj(D / v)`.
//! Stationarity in v gives the prices, through `φ = λ conj(v)`:
//!
//! ```text
//! Yᵀ φ = (conj(λ) D − 2 w ν) / v + the current limits' terms
//! ```
//!
//! A short line's current is a small difference of voltages, so this part works in `f64`, eight
//! lanes at a time.

use grid::lanes::{C32, C32s, C64, C64s, F32, F32s, F64, Simd, prelude::*};

use super::Mesh;
use super::inside::Inside;
use crate::algebra::splat;
use crate::devices::Reader;
use crate::limits::Limits;
use crate::model::Model;
use crate::tree::{COLLAPSE, Cell};

const MOST_ROUNDS: usize = 5;
/// A round that moves no voltage by more than this is the last.
const SETTLED: f32 = 3e-4;

/// Each half of the lanes has its own lists, with one entry a node.
#[derive(Default)]
pub struct Flow {
    voltages: [Vec<C64s>; 2],
    /// The current limits' terms in the equation of the prices.
    tolls: [Vec<C64s>; 2],
    work: Vec<C64s>,
    inside: Inside,
    /// The power that each line's series impedance delivers to its to node.
    pub flows: Vec<C32s>,
}

#[inline(always)]
fn widen_real<S: Simd>(value: F32<S>, half: usize) -> F64<S> {
    let (low, high) = value.widen();
    if half == 0 { low } else { high }
}

#[inline(always)]
fn widen<S: Simd>(value: C32<S>, half: usize) -> C64<S> {
    C64::new(widen_real(value.re, half), widen_real(value.im, half))
}

#[inline(always)]
fn store_real<S: Simd>(target: &mut F32s, half: usize, value: F64<S>) {
    target.0[8 * half..][..8].copy_from_slice(&value.narrow(value).to_array()[..8]);
}

#[inline(always)]
fn store<S: Simd>(target: &mut C32s, half: usize, value: C64<S>) {
    store_real(&mut target.re, half, value.re);
    store_real(&mut target.im, half, value.im);
}

/// `1 / v`, held finite beyond voltage collapse.
#[inline(always)]
fn inverse<S: Simd>(voltage: C64<S>) -> C64<S> {
    voltage.conj() * voltage.norm_sqr().max(f64::from(COLLAPSE)).recip()
}

impl Flow {
    /// Starts from each node's `w` and lean: the part of its voltage across that at no load.
    #[inline(always)]
    pub fn start<S: Simd>(&mut self, mesh: &Mesh, node: usize, voltage: F32<S>, lean: F32<S>) {
        let (core, along) = (
            mesh.phases.len(),
            (-lean).mul_add(lean, voltage).max(0.0).sqrt(),
        );
        self.work.resize(core, C64s::ZERO);
        for (half, voltages) in self.voltages.iter_mut().enumerate() {
            voltages.resize(core, C64s::ZERO);
            voltages[node].store(widen(C32::new(along, lean), half) * mesh.phases[node]);
        }
    }

    /// A node's lean.
    #[inline(always)]
    pub fn lean<S: Simd>(&self, simd: S, mesh: &Mesh, node: usize) -> F32<S> {
        let [low, high] = &self.voltages;
        let back = mesh.phases[node].conj();
        let (low, high) = (low[node].load(simd) * back, high[node].load(simd) * back);
        low.im.narrow(high.im)
    }

    /// Moves a node's voltage by a share of itself.
    #[inline(always)]
    pub fn advance<S: Simd>(&mut self, node: usize, share: C32<S>) {
        for (half, voltages) in self.voltages.iter_mut().enumerate() {
            let voltage = voltages[node].load(share.re.simd);
            voltages[node].accumulate(voltage * widen(share, half));
        }
    }

    /// Sets the core's voltages and prices, and notes its lines. Returns the exchange, and the
    /// most that any squared voltage moved.
    #[inline(always)]
    pub fn evaluate<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        mesh: &Mesh,
        reader: Reader,
        cells: &mut [Cell],
        limits: &mut Limits,
    ) -> (C32<S>, F32<S>) {
        self.inside.share_out(simd, model, mesh, reader, cells);
        let mut supplied = C32s::ZERO;
        for half in 0..2 {
            store(
                &mut supplied,
                half,
                self.solve_voltages(simd, mesh, cells, half),
            );
        }
        let mut moved = splat(simd, 0.0);
        for (index, cell) in cells[..model.core].iter_mut().enumerate().skip(1) {
            let [low, high] = [
                self.voltages[0][index].load(simd),
                self.voltages[1][index].load(simd),
            ];
            let voltage = low.norm_sqr().narrow(high.norm_sqr()).max(COLLAPSE);
            moved = moved.max((voltage - cell.voltage.load(simd)).abs());
            cell.voltage.store(voltage);
        }
        self.note_lines(simd, model, mesh, cells, limits);
        for half in 0..2 {
            self.improve_prices(simd, mesh, cells, half);
        }
        (supplied.load(simd) + cells[0].flow.load(simd), moved)
    }

    /// Returns the power that the interface sends into the core's lines.
    #[inline(always)]
    fn solve_voltages<S: Simd>(
        &mut self,
        simd: S,
        mesh: &Mesh,
        cells: &[Cell],
        half: usize,
    ) -> C64<S> {
        let voltages = &mut self.voltages[half];
        let mut supplied = C64s::ZERO;
        for _ in 0..MOST_ROUNDS {
            for ((current, voltage), cell) in
                self.work.iter_mut().zip(&*voltages).zip(cells).skip(1)
            {
                current.store(
                    -(widen(cell.flow.load(simd), half) * inverse(voltage.load(simd))).conj(),
                );
            }
            self.work[0] = C64s::ZERO;
            supplied = mesh.factor.solve_lanes(simd, &mut self.work, voltages[0]);
            std::mem::swap(voltages, &mut self.work);
            let mut moved = F64::splat(simd, 0.0);
            for (new, old) in voltages.iter().zip(&self.work) {
                moved = moved.max((new.load(simd) - old.load(simd)).norm_sqr());
            }
            if !moved.simd_gt(f64::from(SETTLED).powi(2)).any_true() {
                break;
            }
        }
        voltages[0].load(simd).mul_conj(supplied.load(simd))
    }

    #[inline(always)]
    fn note_lines<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        mesh: &Mesh,
        cells: &[Cell],
        limits: &mut Limits,
    ) {
        for tolls in &mut self.tolls {
            tolls.clear();
            tolls.resize(model.core, C64s::ZERO);
        }
        let screen = limits.screen(simd);
        self.flows.clear();
        for (link, place) in mesh.links.iter().zip(model.sections.len()..) {
            let mut flow = C32s::ZERO;
            for (half, voltages) in self.voltages.iter().enumerate() {
                let (from, to) = (voltages[link.from].load(simd), voltages[link.to].load(simd));
                store(
                    &mut flow,
                    half,
                    to.mul_conj(from.mul_add(link.from_gain, to * -link.admittance)),
                );
            }
            self.flows.push(flow);
            let voltage = cells[link.to].voltage.load(simd);
            let heaviest = self.inside.walk(model, link, flow.load(simd), cells);
            limits.note_current(screen, place, heaviest, voltage);
            let Some(current) = limits.currents.get_mut(place) else {
                continue;
            };
            let toll = current.price_of_power(link.rating, voltage);
            for (half, tolls) in self.tolls.iter_mut().enumerate() {
                let toll = widen(toll, half).mul_conj(self.voltages[half][link.to].load(simd));
                tolls[link.from].accumulate(toll * -link.from_gain);
                tolls[link.to].accumulate(toll * link.admittance);
            }
        }
        let lift = limits.aim.lift.load(simd);
        self.inside
            .note_voltages(screen, lift, model, cells, limits);
    }

    #[inline(always)]
    fn improve_prices<S: Simd>(&mut self, simd: S, mesh: &Mesh, cells: &mut [Cell], half: usize) {
        let voltages = &self.voltages[half];
        for (index, (source, cell)) in self.work.iter_mut().zip(&*cells).enumerate() {
            let mut term = cell.flow.load(simd).mul_conj(cell.price.load(simd));
            term.re -= cell.voltage.load(simd) * cell.pressure.load(simd) * 2.0;
            source.store(
                widen(term, half) * inverse(voltages[index].load(simd))
                    + self.tolls[half][index].load(simd),
            );
        }
        let interface = widen(cells[0].price.load(simd), half) * voltages[0].load(simd);
        mesh.transposed
            .solve_lanes(simd, &mut self.work, interface.into());
        for ((solved, voltage), cell) in self.work.iter().zip(voltages).zip(cells).skip(1) {
            store(
                &mut cell.price,
                half,
                solved.load(simd).mul_conj(inverse(voltage.load(simd))),
            );
        }
    }
}
