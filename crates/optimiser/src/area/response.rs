//! How an area's exchanges answer to prices, once its facets and links are eliminated.
//!
//! Each period has a small curvature matrix `D`. With the links' coefficients `A` and weights `W`,
//! the Newton step solves `(D + AᵀWA) Δx = pull` through the links' own matrix `W⁻¹ + A D⁻¹ Aᵀ`.

use super::columns::{Columns, Triangle, WIDTH};
use super::links::Links;
use crate::lanes::*;
use crate::limit::Hard;
use crate::sparse::Matrix;

/// How much P and Q fall for a unit rise in their prices: the entries `PP`, `PQ` and `QQ`.
pub type Elasticity<T = f64> = [T; 3];

#[derive(Clone)]
pub struct Response<'a> {
    links: &'a Links,
    matrix: Matrix<f64>,
    /// For each slot, the P and Q entries of `D⁻¹ a`.
    leverage: Vec<C64s>,
    /// For each batch, how much of its response to its own prices the links hold back.
    held: Vec<Elasticity<F64s>>,
}

impl<'a> Response<'a> {
    pub fn new(links: &'a Links) -> Self {
        Self {
            links,
            matrix: Matrix::zero(&links.pattern),
            leverage: vec![C64s::ZERO; links.slots.len()],
            held: vec![[F64s::ZERO; 3]; links.batches.len()],
        }
    }

    /// Takes the links' limits, and each batch's factored curvature.
    #[inline(always)]
    pub fn factor<'t, S: Simd>(
        &mut self,
        simd: S,
        limits: &[Hard],
        curvatures: impl Iterator<Item = &'t Triangle>,
    ) {
        let (links, entries) = (self.links, &mut self.matrix.entries);
        entries.fill(0.0);
        for (entries, limit) in entries.chunks_mut(LANES).zip(limits) {
            entries.copy_from_slice(&limit.weight(simd).recip().to_array());
        }
        for (span, curvature) in links.batches.iter().zip(curvatures) {
            let mut pairs = links.pairs[span.pairs.clone()].iter();
            for first in span.slots.clone() {
                let mut divided = Columns::default();
                divided.store(curvature.solve(simd, links.coefficients(simd, first)));
                let [re, im, ..] = divided.0;
                self.leverage[first] = C64s { re, im };
                for (second, pair) in (first..span.slots.end).zip(&mut pairs) {
                    scatter(links.dot(simd, second, &divided), pair, entries);
                }
            }
        }
        self.matrix.factor(&links.pattern);
    }

    /// Turns the links' strains into the changes in their multipliers.
    #[inline(always)]
    pub fn solve(&self, strains: &mut [f64]) {
        self.matrix.solve(&self.links.pattern, strains);
    }

    /// Each period's response to its own prices, with the links counted.
    #[inline(always)]
    pub fn elasticities<'t, S: Simd>(
        &mut self,
        simd: S,
        curvatures: impl Iterator<Item = &'t Triangle>,
    ) -> Vec<Elasticity<F64s>> {
        let links = self.links;
        let inverse = self.matrix.partial_inverse(&links.pattern);
        let mut elasticities = Vec::with_capacity(self.held.len());
        for ((span, curvature), held) in links.batches.iter().zip(curvatures).zip(&mut self.held) {
            let free = free_elasticity(simd, curvature);
            let [mut pp, mut pq, mut qq] = free;
            let mut pairs = links.pairs[span.pairs.clone()].iter();
            for first in span.slots.clone() {
                let mut b = C64::zero(simd);
                for (second, pair) in (first..span.slots.end).zip(&mut pairs) {
                    let share = if second == first { 0.5 } else { 1.0 };
                    let entry = gather(simd, pair, |at| inverse[at]) * share;
                    b += self.leverage[second].load(simd) * entry;
                }
                let a = self.leverage[first].load(simd);
                pp -= a.re * b.re * 2.0;
                pq -= a.re * b.im + a.im * b.re;
                qq -= a.im * b.im * 2.0;
            }
            // Rounding must not turn it indefinite.
            let (pp, qq) = (pp.max(0.0), qq.max(0.0));
            let most = (pp * qq).sqrt();
            let pq = pq.max(-most).min(most);
            *held = [
                (free[0] - pp).into(),
                (free[1] - pq).into(),
                (free[2] - qq).into(),
            ];
            elasticities.push([pp.into(), pq.into(), qq.into()]);
        }
        elasticities
    }

    /// Sets `answers` to the change in each period's exchange that the other periods' `rises` in
    /// price cause. Returns the sum of their products.
    pub fn across_periods(&self, rises: &[C64s], answers: &mut [C64s]) -> f64 {
        let links = self.links;
        let mut link_rises = vec![0.0; links.pattern.size()];
        dispatch!(simd => {
            for (span, rise) in links.batches.iter().zip(rises) {
                for slot in span.slots.clone() {
                    let strain = self.leverage[slot].load(simd).dot(rise.load(simd));
                    scatter(strain, &links.slots[slot], &mut link_rises);
                }
            }
            self.solve(&mut link_rises);
            let mut product = zero(simd);
            let batches = links.batches.iter().zip(&self.held);
            for ((span, [pp, pq, qq]), (rise, answer)) in batches.zip(rises.iter().zip(answers)) {
                let (pp, pq, qq) = (pp.load(simd), pq.load(simd), qq.load(simd));
                let rise = rise.load(simd);
                let mut sum = -C64::new(rise.dot(C64::new(pp, pq)), rise.dot(C64::new(pq, qq)));
                for slot in span.slots.clone() {
                    let link_rise = gather(simd, &links.slots[slot], |link| link_rises[link]);
                    sum += self.leverage[slot].load(simd) * link_rise;
                }
                answer.store(sum);
                product += sum.dot(rise);
            }
            product.reduce_sum()
        })
    }
}

/// The part of `D⁻¹` in P and Q.
#[inline(always)]
fn free_elasticity<S: Simd>(simd: S, curvature: &Triangle) -> Elasticity<F64<S>> {
    let mut units = [[zero(simd); WIDTH]; 2];
    (units[0][0], units[1][1]) = (F64::splat(simd, 1.0), F64::splat(simd, 1.0));
    let [p, q] = [
        curvature.solve(simd, units[0]),
        curvature.solve(simd, units[1]),
    ];
    [p[0], p[1], q[1]]
}
