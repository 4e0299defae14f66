//! About what each lateral passes on, with no sweep for a witness. No bound relies on it.
//!
//! The devices' flows in a lateral's rows are near a multiple of its profile. So its losses are near
//! a square of that multiple, which is a weighted sum of its sites.

use grid::lanes::{C32, C32s, Simd};
use num_complex::Complex32;

use super::injections::Injections;
use super::sweeps::Squares;
use crate::physics::lanes::{Ends, add_multiple, dot, fused, prefetch, refill};
use crate::physics::model::Model;

/// What the loads come to in one period.
#[derive(Clone, Debug, Default)]
pub struct Loads {
    /// For each of the laterals' rows: its bus's loads' flow, and the sum of those from it down.
    pub rows: Vec<[Complex32; 2]>,
    /// For each lateral: the multiple of its profile that is nearest to those sums, and what the
    /// rest loses at a w of 1.
    laterals: Vec<[Complex32; 2]>,
}

impl Loads {
    pub fn find(&mut self, model: &Model, injections: &Injections) {
        refill(&mut self.rows, model.lines.len());
        self.laterals.clear();
        for (index, lateral) in model.laterals.iter().enumerate() {
            if let Some(next) = model.laterals.get(index + 2) {
                prefetch(&model.lines[next.rows.clone()]);
            }
            let (rows, lines) = (lateral.rows.clone(), &model.lines[lateral.rows.clone()]);
            let (rows, [mut multiple, mut lost]) = (&mut self.rows[rows], [Complex32::ZERO; 2]);
            for (index, line) in lines.iter().enumerate().rev() {
                let own = injections.loads(line.bus as usize);
                let sum = rows[index][1] + own;
                rows[index] = [own, sum];
                if let Some(parent) = line.parent.checked_sub(1) {
                    rows[usize::from(parent)][1] += sum;
                }
                multiple += sum * (line.size * line.profile);
                lost += line.z().conj() * sum.norm_sqr();
            }
            let rest = lost - lateral.impedance * multiple.norm_sqr();
            self.laterals.push([multiple, rest]);
        }
    }

    /// Adds each lateral's flow to its feed's site, as if its buses had the interface's voltage.
    #[inline(always)]
    pub fn estimate<S: Simd>(
        &self,
        simd: S,
        model: &Model,
        band: &Squares,
        sites: &mut [Ends<C32s>],
    ) {
        let inverses = band.map(|it| it.0[0].recip());
        for (lateral, &[multiple, rest]) in model.laterals.iter().zip(&self.laterals) {
            let mut flows = [C32::splat(simd, self.rows[lateral.rows.start][1]); 2];
            let mut multiples = [C32::splat(simd, multiple); 2];
            let own = sites[lateral.sites.clone()].iter();
            for (site, &moment) in own.zip(&model.moments[lateral.sites.clone()]) {
                for end in 0..2 {
                    let (own, sum) = (site[end].load(simd), multiples[end]);
                    flows[end] += own;
                    multiples[end] =
                        C32::new(fused(own.re, moment, sum.re), fused(own.im, moment, sum.im));
                }
            }
            let feed = &mut sites[model.feeds[lateral.feed].site];
            for end in 0..2 {
                let flow = flows[end] - C32::splat(simd, rest * inverses[end]);
                let squared = dot(multiples[end], multiples[end]) * inverses[end];
                feed[end].accumulate(add_multiple(squared, -lateral.impedance, flow));
            }
        }
    }
}
