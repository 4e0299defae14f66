//! How a group's exchanges answer to prices, once its facets and links are eliminated.
//!
//! It is read in every round of the coupling, which needs only a few digits, so it is kept in
//! single precision. An area whose numbers have broken answers to nothing.

use super::layout::Layout;
use super::system::System;
use super::triangle::Corner;
use crate::lanes::*;
use crate::sparse::Matrix;

/// How much P and Q fall for a unit rise in their prices: the entries `PP`, `PQ` and `QQ`.
pub type Elasticity<T = f64> = [T; 3];

pub struct Response<'a> {
    layout: &'a Layout,
    /// The links' matrix, factored.
    matrix: Matrix<Singles>,
    /// For each slot, the P and Q entries of `H⁻¹ a`.
    leverage: Vec<[Singles; 2]>,
    /// For each period, how much of its response to its own prices the links hold back.
    held: Vec<Elasticity<Singles>>,
    /// Each period's response to its own prices, with the links counted.
    pub elasticities: Vec<Elasticity<F64s>>,
}

impl<'a> Response<'a> {
    /// Takes a system that has been factored.
    pub fn new(system: &System<'a>) -> Self {
        let layout = system.group.layout;
        let mut response = Self {
            layout,
            matrix: Matrix::default(),
            leverage: Vec::with_capacity(layout.slots.items.len()),
            held: Vec::with_capacity(layout.periods),
            elasticities: Vec::with_capacity(layout.periods),
        };
        dispatch!(simd => {
            let inverse = system.matrix.partial_inverse(simd, &layout.pattern);
            response.matrix.round(&system.matrix, #[inline(always)] |lanes| singles(*lanes));
            let (mut leverage, one) = (Vec::new(), F64::splat(simd, 1.0));
            for period in 0..layout.periods {
                let corner = Corner::of(simd, &system.curvatures[period]);
                leverage.clear();
                for slot in layout.slots.range(period) {
                    let found = system.leverage[slot].load(simd);
                    leverage.push(found);
                    response.leverage.push([singles(found.re), singles(found.im)]);
                }
                let p = corner.expand(corner.reduce(C64::new(one, zero(simd))));
                let q = corner.expand(corner.reduce(C64::new(zero(simd), one)));
                let free = [p.re, p.im, q.im];
                let [pp, pq, qq] = restrained(free, &leverage, &layout.slot_pairs[period], &inverse);
                let held = [free[0] - pp, free[1] - pq, free[2] - qq];
                response.held.push([singles(held[0]), singles(held[1]), singles(held[2])]);
                response.elasticities.push([finite(pp).into(), finite(pq).into(), finite(qq).into()]);
            }
        });
        response
    }

    /// Sets `answers` to the change in each period's exchange that the other periods' `rises` in
    /// price cause. Returns the sum of their products.
    pub fn across_periods(&self, rises: &[C64s], answers: &mut [C64s]) -> f64 {
        let layout = self.layout;
        let mut link_rises = vec![F64s::ZERO; layout.pattern.size()];
        dispatch!(simd => {
            for (period, rise) in rises.iter().enumerate() {
                for (&link, leverage) in self.leverage_in(period) {
                    let [p, q] = widen_all(simd, leverage);
                    link_rises[link as usize].accumulate(C64::new(p, q).dot(rise.load(simd)));
                }
            }
            self.matrix.solve(simd, &layout.pattern, &mut link_rises);
            let mut product = zero(simd);
            for (period, (rise, answer)) in rises.iter().zip(answers).enumerate() {
                let (rise, [pp, pq, qq]) = (rise.load(simd), widen_all(simd, &self.held[period]));
                let mut sum = -C64::new(rise.dot(C64::new(pp, pq)), rise.dot(C64::new(pq, qq)));
                for (&link, leverage) in self.leverage_in(period) {
                    let [p, q] = widen_all(simd, leverage);
                    sum += C64::new(p, q) * link_rises[link as usize].load(simd);
                }
                let sum = C64::new(finite(sum.re), finite(sum.im));
                answer.store(sum);
                product += sum.dot(rise);
            }
            product.reduce_sum()
        })
    }

    /// Each of a period's links, with its leverage.
    #[inline(always)]
    fn leverage_in(&self, period: usize) -> impl Iterator<Item = (&u32, &[Singles; 2])> {
        let slots = &self.layout.slots;
        slots[period]
            .iter()
            .zip(&self.leverage[slots.range(period)])
    }
}

/// What is left of a period's `free` elasticity, given the inverse of the links' matrix.
#[inline(always)]
fn restrained<S: Simd>(
    free: Elasticity<F64<S>>,
    leverage: &[C64<S>],
    pairs: &[u32],
    inverse: &[F64s],
) -> Elasticity<F64<S>> {
    let ([mut pp, mut pq, mut qq], mut pairs) = (free, pairs.iter());
    let simd = pp.simd;
    for (first, a) in leverage.iter().enumerate() {
        let mut b = C64::zero(simd);
        for (index, (second, &pair)) in leverage[first..].iter().zip(&mut pairs).enumerate() {
            let share = if index == 0 { 0.5 } else { 1.0 };
            b += *second * (inverse[pair as usize].load(simd) * share);
        }
        pp -= a.re * b.re * 2.0;
        pq -= a.re * b.im + a.im * b.re;
        qq -= a.im * b.im * 2.0;
    }
    // Rounding must not turn it indefinite.
    let (pp, qq) = (pp.max(0.0), qq.max(0.0));
    let most = (pp * qq).sqrt();
    [pp, pq.max(-most).min(most), qq]
}
