//! Lists of steps `x[to] = x[base] + factor * x[from]`, on complex numbers or on magnitudes.

use grid::lanes::{C32s, F32s, Simd};
use grid::{Complex, widen};
use num_complex::Complex32;

use crate::physics::lanes::{add_product, fused};

/// Steps move within runs of about this many, so that their slots stay in the cache.
const WINDOW: usize = 64;

#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub to: u32,
    pub base: u32,
    pub from: u32,
    pub factor: Complex32,
    pub size: f32,
}

#[derive(Clone, Debug)]
pub struct Steps {
    list: Vec<Step>,
    pub slots: usize,
}

impl Steps {
    pub fn new(steps: &[Step], slots: usize) -> Self {
        let list = staggered(steps, slots);
        Self { list, slots }
    }

    /// Replaces the currents in the buses' slots by their response. Voltages leave out the
    /// interface's own, and currents leave out the no-load current.
    #[inline(always)]
    pub fn solve<S: Simd>(&self, simd: S, x: &mut [C32s]) {
        self.solve_each::<S, 1>(simd, x.as_chunks_mut().0);
    }

    /// [`Self::solve`] for several sets of lanes at once.
    #[inline(always)]
    pub fn solve_each<S: Simd, const N: usize>(&self, simd: S, x: &mut [[C32s; N]]) {
        for step in &self.list {
            let (from, mut sums) = (x[step.from as usize], x[step.base as usize]);
            for (sum, from) in sums.iter_mut().zip(&from) {
                sum.store(add_product(from.load(simd), step.factor, sum.load(simd)));
            }
            x[step.to as usize] = sums;
        }
    }

    /// Replaces the magnitudes in the buses' slots by M of them, to within their rounding.
    #[inline(always)]
    pub fn bound<S: Simd>(&self, simd: S, x: &mut [F32s]) {
        for step in &self.list {
            let from = x[step.from as usize].load(simd);
            let base = x[step.base as usize].load(simd);
            x[step.to as usize].store(fused(from, step.size, base));
        }
    }

    pub fn count(&self) -> usize {
        self.list.len()
    }

    /// Only the steps that the `wanted` slots' results depend on. It leaves there the slots that those read.
    pub fn pruned(&self, wanted: &mut [bool]) -> Self {
        let is_needed = |step: &&Step| {
            let is_needed = std::mem::take(&mut wanted[step.to as usize]);
            wanted[step.base as usize] |= is_needed;
            wanted[step.from as usize] |= is_needed;
            is_needed
        };
        let mut list = Vec::from_iter(self.list.iter().rev().filter(is_needed).copied());
        list.reverse();
        Self {
            list,
            slots: self.slots,
        }
    }

    /// [`Self::solve`] for one case.
    pub fn solve_one(&self, currents: impl IntoIterator<Item = Complex32>) -> Vec<Complex32> {
        let mut x: Vec<Complex32> = currents.into_iter().collect();
        x.resize(self.slots, Complex32::ZERO);
        for step in &self.list {
            x[step.to as usize] = x[step.base as usize] + step.factor * x[step.from as usize];
        }
        x
    }

    /// For each slot, the weight that its start has in the end of the slot `last`, and the same in M.
    pub fn weights_in(&self, last: usize) -> Vec<(Complex, f64)> {
        let mut weights = vec![(Complex::ZERO, 0.0); self.slots];
        weights[last] = (Complex::ONE, 1.0);
        for step in self.list.iter().rev() {
            let (own, size) = std::mem::take(&mut weights[step.to as usize]);
            for (slot, factor, most) in [
                (step.base, Complex::ONE, 1.0),
                (step.from, widen(step.factor), step.size),
            ] {
                weights[slot as usize].0 += own * factor;
                weights[slot as usize].1 += size * f64::from(most);
            }
        }
        weights
    }

    /// [`Self::bound`] for one case.
    pub fn bound_one(&self, currents: impl IntoIterator<Item = f32>) -> Vec<f32> {
        let mut x: Vec<f32> = currents.into_iter().collect();
        x.resize(self.slots, 0.0);
        for step in &self.list {
            x[step.to as usize] = x[step.base as usize] + step.size * x[step.from as usize];
        }
        x
    }
}

/// The same steps with the same results, each as early as it can be. Neighbours then seldom wait
/// for each other.
fn staggered(steps: &[Step], slots: usize) -> Vec<Step> {
    let (mut written, mut read) = (vec![0; slots], vec![0; slots]);
    let mut timed = Vec::new();
    for (index, &step) in steps.iter().enumerate() {
        let [to, base, from] = [step.to, step.base, step.from].map(|slot| slot as usize);
        let time = 1 + written[to]
            .max(read[to])
            .max(written[base].max(written[from]))
            .max(index / WINDOW * WINDOW);
        (written[to], read[base], read[from]) = (time, read[base].max(time), read[from].max(time));
        timed.push((time, step));
    }
    timed.sort_by_key(|&(time, _)| time);
    timed.into_iter().map(|(_, step)| step).collect()
}
