//! Lists of steps `x[to] = x[base] + factor * x[from]`, on complex numbers or on magnitudes.

use grid::cache::{ahead, behind};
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

    /// The same results in fewer slots. Those from `first` on are working space, which is written before it is
    /// read. Each gives up its place after its last use, so that a large mesh's stay in the cache.
    pub fn compacted(mut self, first: usize) -> Self {
        let mut last_uses = vec![0; self.slots];
        for (time, step) in self.list.iter().enumerate() {
            for slot in [step.to, step.base, step.from] {
                last_uses[slot as usize] = time;
            }
        }
        let mut places =
            Vec::from_iter((0..self.slots).map(|it| (it < first).then_some(it as u32)));
        let (mut free, mut fresh) = (Vec::new(), first as u32..);
        for (time, step) in self.list.iter_mut().enumerate() {
            let slots @ [to, base, from] = [step.to, step.base, step.from].map(|it| it as usize);
            [step.base, step.from] =
                [base, from].map(|it| places[it].expect("it has been written"));
            places[to] = places[to].or_else(|| free.pop()).or_else(|| fresh.next());
            step.to = places[to].expect("there is always a fresh place");
            for slot in slots
                .into_iter()
                .filter(|&it| it >= first && last_uses[it] == time)
            {
                free.extend(places[slot].take());
            }
        }
        self.slots = fresh.start as usize;
        self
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
        for step in self.list.iter().map(ahead) {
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
        for step in self.list.iter().map(ahead) {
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
        let mut list = Vec::from_iter(
            self.list
                .iter()
                .rev()
                .map(behind)
                .filter(is_needed)
                .copied(),
        );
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
        for step in self.list.iter().map(ahead) {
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
        for step in self.list.iter().map(ahead) {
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

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn compacted_steps_give_the_same_bits_in_fewer_slots() {
        const FIRST: u32 = 6;
        for seed in 0..200 {
            let (mut random, mut written) = (ChaCha8Rng::seed_from_u64(seed), FIRST);
            let step = |_| {
                let [to, base, from] = [1, 0, 0].map(|fresh| match random.random_bool(0.3) {
                    true => random.random_range(0..FIRST),
                    false => random.random_range(written - 4..written + fresh),
                });
                written = written.max(to + 1);
                let factor = Complex32::from_polar(0.5, random.random_range(0.0..6.3));
                Step {
                    to,
                    base,
                    from,
                    factor,
                    size: 0.5,
                }
            };
            let list = Vec::from_iter((0..300).map(step));
            let plain = Steps::new(&list, written as usize);
            let compact = plain.clone().compacted(FIRST as usize);
            let [one, other] = [&plain, &compact]
                .map(|it| it.solve_one((1..=FIRST).map(|it| Complex32::from(it as f32))));
            assert_eq!(one[..FIRST as usize], other[..FIRST as usize]);
            assert!(compact.slots < plain.slots);
        }
    }
}
