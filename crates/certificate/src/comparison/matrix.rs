//! Dense real matrices, whose products take two vectors of lanes at once.

use grid::lanes::{F32, Simd, dispatch, prelude::*};

use super::span::{Span, Spans, UNIT};
use crate::exact::fused;

/// So many rows are summed side by side.
const PANEL: usize = 4;

#[derive(Clone, Debug)]
pub struct Matrix {
    rows: usize,
    columns: usize,
    /// By panel and column: the entries, and their magnitudes.
    entries: Vec<[[f32; PANEL]; 2]>,
}

impl Matrix {
    pub fn new([rows, columns]: [usize; 2], entry: impl Fn(usize, usize) -> f64) -> Self {
        let panel = |first: usize, column: usize| {
            let own: [f32; PANEL] = std::array::from_fn(|it| {
                match first + it < rows {
                    // What is left of a sum that cancels would lead to subnormal numbers, which are slow.
                    true => Some(entry(first + it, column)).filter(|it| it.abs() > 1e-15),
                    false => None,
                }
                .unwrap_or(0.0) as f32
            });
            [own, own.map(f32::abs)]
        };
        let firsts = (0..rows).step_by(PANEL);
        let all = firsts.flat_map(|first| (0..columns).map(move |it| (first, it)));
        Self {
            rows,
            columns,
            entries: all.map(|(first, column)| panel(first, column)).collect(),
        }
    }

    /// The share of each term that covers the rounding of a product.
    pub fn rounding(&self) -> f32 {
        (self.columns + 8) as f32 * UNIT
    }

    /// A range as its middle and its radius, which covers that rounding.
    #[inline(always)]
    pub fn centred<S: Simd>(&self, range: Span<S>) -> Spans {
        let radius = fused(
            range.size(),
            self.rounding(),
            (range.high - range.low) * 0.5,
        );
        [range.middle().into(), radius.into()]
    }

    /// Its product with the first of each pair. With `BOTH`, that of its magnitudes with the second too.
    pub fn times<const BOTH: bool>(&self, vector: &[Spans], product: &mut Vec<Spans>) {
        product.resize(product.len().max(self.rows + PANEL), Spans::default());
        let vector = &vector[..self.columns];
        let panels = self.entries.chunks_exact(self.columns);
        dispatch!(simd => {
            for (panel, found) in panels.zip(product.as_chunks_mut::<PANEL>().0) {
                let mut sums = [[F32::splat(simd, 0.0); 2]; PANEL];
                for (entries, own) in panel.iter().zip(vector) {
                    for side in 0..if BOTH { 2 } else { 1 } {
                        let own = own[side].load(simd);
                        for (sum, &entry) in sums.iter_mut().zip(&entries[side]) {
                            sum[side] = fused(own, entry, sum[side]);
                        }
                    }
                }
                for (found, [first, second]) in found.iter_mut().zip(sums) {
                    Span::new(first, second).store(found);
                }
            }
        });
    }

    /// The product of its magnitudes with a vector.
    pub fn sizes(&self, vector: &[f64]) -> Vec<f64> {
        let panel = |panel: &[[[f32; PANEL]; 2]]| {
            let mut sums = [0.0; PANEL];
            for ([_, sizes], own) in panel.iter().zip(vector) {
                for (sum, &size) in sums.iter_mut().zip(sizes) {
                    *sum += f64::from(size) * own;
                }
            }
            sums
        };
        let panels = self.entries.chunks_exact(self.columns);
        panels.flat_map(panel).take(self.rows).collect()
    }
}

/// The range with a middle and a radius.
#[inline(always)]
pub fn ranged<S: Simd>(simd: S, [middle, radius]: &Spans) -> Span<S> {
    let middle = middle.load(simd);
    Span::new(middle, middle).widened(radius.load(simd))
}
