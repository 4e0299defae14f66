//! What the [corrections](crate::outage::correction) of trials with many released buses share.
//!
//! Its columns are found as they are first needed, for sixteen held buses at a time.

use grid::Complex;
use grid::lanes::{C32s, F32, F32s};

use super::rough::Rough;
use super::{Single, TRIALS, add, single};
use crate::lanes::*;
use crate::outage::Point;
use crate::outage::correction::{Correction, of_release};

pub struct Releases {
    /// In order, with their rows of `V`.
    held: Vec<usize>,
    rows: Vec<Vec<(usize, Single)>>,
    /// Each has an entry for every held bus, or is empty.
    blocks: Vec<Vec<F32s>>,
}

impl Releases {
    pub fn new(point: &Point, root: usize) -> Self {
        let held = Vec::from_iter((0..=root).filter(|it| point.equations.is_held[*it]));
        let rows = held.iter().map(|&bus| {
            let mut row = Vec::new();
            of_release(point, bus, root, |at, it| row.push((at, single(it))));
            row
        });
        Self {
            rows: rows.collect(),
            blocks: vec![Vec::new(); held.len().div_ceil(TRIALS)],
            held,
        }
    }

    /// Takes room for a solve of the whole grid.
    pub fn share_with(&mut self, correction: &mut Correction, factor: &Rough, x: &mut [C32s]) {
        let rank = |bus| self.held.partition_point(|it| *it < bus);
        let ranks = Vec::from_iter(correction.shared().map(rank));
        for block in ranks.iter().map(|it| it / TRIALS) {
            if self.blocks[block].is_empty() {
                self.blocks[block] = self.block(block, factor, x);
            }
        }
        let ranks = &ranks;
        correction.set_shared(|column| {
            let (block, lane) = (&self.blocks[ranks[column] / TRIALS], ranks[column] % TRIALS);
            move |row: usize| block[ranks[row]].0[lane]
        });
    }

    fn block(&self, block: usize, factor: &Rough, x: &mut [C32s]) -> Vec<F32s> {
        let all = Vec::from_iter(0..=factor.root);
        x.fill(C32s::ZERO);
        for (lane, &bus) in self.held[block * TRIALS..].iter().take(TRIALS).enumerate() {
            add(&mut x[bus], lane, Complex::I);
        }
        let mut sums = Vec::with_capacity(self.rows.len());
        dispatch!(simd => {
            factor.forwards(simd, &all, x);
            factor.backwards(simd, &all, x);
            for row in &self.rows {
                let mut sum = F32::splat(simd, 0.0);
                for (bus, by) in row {
                    let found = x[*bus].load(simd);
                    sum = found.re.mul_add(by.re, found.im.mul_add(by.im, sum));
                }
                sums.push(sum.into());
            }
        });
        sums
    }
}
