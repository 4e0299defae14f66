//! The sharpest M for single currents: the magnitudes of their responses to every bus.
//!
//! Elimination carries a bus's current to both ends of its street, and forgets that the two parts
//! then pull against each other. Where a few large streets hold the power, that can treble a current.

use std::sync::OnceLock;

use grid::Complex;

use super::disc::abs;
use super::sweep::Sweep;
use crate::physics::lanes::{LANES, UNIT};

/// A mesh with more buses times terminals keeps none, since all of them could take over 64 MB.
const MOST_ENTRIES: usize = 1 << 24;
/// Nor does one with more steps times terminals. Its buses are nearly all junctions, whose matrix is as sharp.
const MOST_STEPS: usize = 1 << 30;

/// For each terminal, found when it is first wanted.
#[derive(Clone, Debug)]
pub struct Responses(Vec<OnceLock<Box<[f32]>>>);

impl Responses {
    pub fn new(sweep: &Sweep, buses: usize, terminals: usize) -> Self {
        let is_small = buses * terminals <= MOST_ENTRIES && sweep.count() * terminals <= MOST_STEPS;
        Self(vec![OnceLock::new(); if is_small { terminals } else { 0 }])
    }

    /// A terminal's response to each of the `buses` but the root. `sweep` keeps every bus.
    pub fn sizes(&self, sweep: &Sweep, terminal: usize, buses: usize) -> Option<&[f32]> {
        Some(self.0.get(terminal)?.get_or_init(|| {
            let weights = sweep.weights_in(sweep.first_terminal + terminal);
            let size =
                |&(own, most): &(Complex, f64)| (abs(own) + 2.0 * sweep.rounding * most) as f32;
            weights[1..=buses].iter().map(size).collect()
        }))
    }

    /// Bounds a terminal's current, given a bound on that of each of those buses.
    #[inline(always)]
    pub fn bound(&self, sweep: &Sweep, terminal: usize, currents: &[f32]) -> f32 {
        let Some(sizes) = self.sizes(sweep, terminal, currents.len()) else {
            return f32::INFINITY;
        };
        let mut sums = [0.0; LANES];
        let ((sizes, last_sizes), (blocks, last)) =
            (sizes.as_chunks::<LANES>(), currents.as_chunks::<LANES>());
        for (sizes, currents) in sizes.iter().zip(blocks) {
            add_products(&mut sums, sizes, currents);
        }
        add_products(&mut sums, last_sizes, last);
        let roundings = currents.len() / LANES + 2 * LANES;
        sums.iter().sum::<f32>() * (1.0 + 2.0 * roundings as f32 * UNIT as f32)
    }
}

#[inline(always)]
fn add_products(sums: &mut [f32], sizes: &[f32], currents: &[f32]) {
    for ((sum, size), current) in sums.iter_mut().zip(sizes).zip(currents) {
        *sum += size * current;
    }
}
