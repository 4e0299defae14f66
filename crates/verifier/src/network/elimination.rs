//! Sparse Gaussian elimination of a mesh. It isn't trusted: each answer is judged by its residual.

use std::collections::BTreeMap;
use std::ops::{Add, Mul};

use grid::Complex;

use crate::numbers::abs;

/// By place. The root's is first, and is empty.
pub struct Elimination<T>(Vec<Pivot<T>>);

#[derive(Clone, Default)]
struct Pivot<T> {
    impedance: T,
    /// Each earlier neighbour, the share of this bus's current that it gets, and its weight in this bus's e.
    neighbours: Vec<(usize, T, T)>,
}

impl Elimination<Complex> {
    /// From the last bus to the second, which in a day's own order makes little fill.
    pub fn new(mut couplings: Vec<BTreeMap<usize, Complex>>) -> Self {
        let mut pivots = vec![Pivot::default(); couplings.len()];
        for (bus, pivot) in pivots.iter_mut().enumerate().skip(1).rev() {
            let own = std::mem::take(&mut couplings[bus]);
            pivot.impedance = own.values().sum::<Complex>().inv();
            for (&j, outwards) in &own {
                let share = couplings[j].remove(&bus).unwrap_or_default() * pivot.impedance;
                for (&k, onwards) in own.iter().filter(|it| *it.0 != j) {
                    *couplings[j].entry(k).or_default() += share * onwards;
                }
                pivot
                    .neighbours
                    .push((j, share, outwards * pivot.impedance));
            }
        }
        Self(pivots)
    }

    /// The same steps, on magnitudes.
    pub fn magnitudes(&self) -> Elimination<f64> {
        let pivot = |it: &Pivot<Complex>| Pivot {
            impedance: abs(it.impedance),
            neighbours: it
                .neighbours
                .iter()
                .map(|&(j, a, b)| (j, abs(a), abs(b)))
                .collect(),
        };
        Elimination(self.0.iter().map(pivot).collect())
    }
}

impl<T: Copy + Default + Add<Output = T> + Mul<Output = T>> Elimination<T> {
    /// Turns each bus's i into about its e. The root's is 0.
    pub fn solve(&self, mut values: Vec<T>) -> Vec<T> {
        for (bus, pivot) in self.0.iter().enumerate().rev() {
            for &(j, share, _) in &pivot.neighbours {
                values[j] = values[j] + share * values[bus];
            }
        }
        values[0] = T::default();
        for (bus, pivot) in self.0.iter().enumerate().skip(1) {
            let held = pivot
                .neighbours
                .iter()
                .map(|&(j, _, weight)| weight * values[j]);
            values[bus] = held.fold(pivot.impedance * values[bus], T::add);
        }
        values
    }

    /// How many sums and products that takes.
    pub fn operations(&self) -> usize {
        self.0.iter().map(|it| 1 + 4 * it.neighbours.len()).sum()
    }
}
