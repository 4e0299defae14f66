//! The equations of a group's Newton step.
//!
//! Each period has a small curvature matrix `H`. With the links' coefficients `A` and weights `W`,
//! the step solves `(H + AᵀWA) Δx = pull` through the links' own matrix `W⁻¹ + A H⁻¹ Aᵀ`.
//!
//! Methods for one period take the number of joined columns, so that callers can make it a constant.

use super::group::Group;
use super::table::Table;
use super::triangle::{self, Corner, LEAST_CURVATURE, add_exchange, copy, dot, exchange, place};
use crate::lanes::*;
use crate::sparse::Matrix;

#[derive(Clone)]
pub struct System<'a> {
    pub group: &'a Group<'a>,
    /// For each period, `H` over the joined columns, and then its diagonal over the lone ones.
    pub curvatures: Table,
    /// For each slot, the P and Q entries of `H⁻¹ a`.
    pub leverage: Vec<C64s>,
    pub matrix: Matrix<F64s>,
    /// For each period, the pull, and once it is taken, `H⁻¹ pull`.
    pub pulls: Table,
    /// The right-hand side of the links' matrix.
    pub strains: Vec<F64s>,
    /// For each period, the change in prices that the direction allows for.
    price_rises: Vec<C64s>,
}

impl<'a> System<'a> {
    pub fn new(group: &'a Group<'a>) -> Self {
        let (layout, columns) = (group.layout, &group.layout.columns);
        let lone = columns.width - columns.joined;
        Self {
            group,
            curvatures: Table::zero(layout.periods, place(columns.joined, lone)),
            leverage: vec![C64s::ZERO; layout.slots.items.len()],
            matrix: Matrix::zero(&layout.pattern),
            pulls: Table::zero(layout.periods, columns.width),
            strains: vec![F64s::ZERO; layout.pattern.size()],
            price_rises: vec![C64s::ZERO; layout.periods],
        }
    }

    /// Factors a period's curvature once it is complete, and adds its part to the links' matrix.
    /// `scratch` must have room for the period's slots and one more.
    #[inline(always)]
    pub fn eliminate<S: Simd>(
        &mut self,
        simd: S,
        (period, joined): (usize, usize),
        scratch: &mut [F64s],
    ) {
        let (group, layout, entries) = (self.group, self.group.layout, &mut self.matrix.entries);
        let (curvature, lone) = self.curvatures[period].split_at_mut(place(joined, 0));
        triangle::factor(simd, joined, curvature);
        for entry in &mut *lone {
            entry.store((entry.load(simd) + LEAST_CURVATURE).recip());
        }
        let (slots, corner) = (layout.slots.range(period), Corner::of(simd, curvature));
        let (divided, reduced) = scratch.split_at_mut(joined);
        let reduced = &mut reduced[..slots.len() * joined];
        for (slot, row) in slots.zip(reduced.chunks_exact_mut(joined)) {
            copy(simd, &group.slots[slot][..joined], row);
            triangle::reduce(simd, curvature, row);
            self.leverage[slot].store(corner.expand(exchange(simd, row)));
        }
        let mut pairs = layout.slot_pairs[period].iter();
        for (index, first) in reduced.chunks_exact(joined).enumerate() {
            triangle::divide(simd, curvature, first, divided);
            for (second, &pair) in reduced[index * joined..]
                .chunks_exact(joined)
                .zip(&mut pairs)
            {
                entries[pair as usize].accumulate(dot(simd, second, divided));
            }
        }
        for &[first, second, pair] in &layout.term_pairs[period] {
            let inverse = lone[layout.terms.items[first as usize][0] as usize - joined].load(simd);
            let (a, b) = (&group.terms[first as usize], &group.terms[second as usize]);
            entries[pair as usize].accumulate(a.load(simd) * b.load(simd) * inverse);
        }
    }

    /// Takes a period's pull once it is complete, and adds its part to the links' strains.
    #[inline(always)]
    pub fn take_pull<S: Simd>(&mut self, simd: S, at @ (period, joined): (usize, usize)) {
        let pull = &mut self.pulls[period];
        solve(simd, joined, &self.curvatures[period], pull);
        self.group.add_values(simd, at, pull, &mut self.strains);
        self.price_rises[period] = C64s::ZERO;
    }

    /// Allows for a rise in each period's prices.
    #[inline(always)]
    pub fn raise_prices<S: Simd>(&mut self, simd: S, rises: &[C64s]) {
        let mut strains = std::mem::take(&mut self.strains);
        for (period, rise) in rises.iter().enumerate() {
            self.price_rises[period] = *rise;
            self.strain_by(simd, period, rise, &mut strains);
        }
        self.strains = strains;
    }

    /// The change in each link's multiplier.
    #[inline(always)]
    pub fn link_rises<S: Simd>(&self, simd: S) -> Vec<F64s> {
        let mut rises = self.strains.clone();
        self.matrix
            .solve(simd, &self.group.layout.pattern, &mut rises);
        rises
    }

    /// Turns `change` from zero into a period's part of the direction.
    #[inline(always)]
    pub fn direction<S: Simd>(
        &self,
        simd: S,
        at @ (period, _): (usize, usize),
        rises: &[F64s],
        change: &mut [F64s],
    ) {
        self.answer_in(simd, at, (&self.price_rises[period], rises), change);
        for (change, free) in change.iter_mut().zip(&self.pulls[period]) {
            change.accumulate(free.load(simd));
        }
    }

    /// The change in each period's columns that a rise in prices causes by itself.
    pub fn answer(&self, rises: &[C64s]) -> Table {
        let (layout, joined) = (self.group.layout, self.group.layout.columns.joined);
        let mut link_rises = vec![F64s::ZERO; self.strains.len()];
        let mut changes = Table::zero(layout.periods, layout.columns.width);
        dispatch!(simd => {
            for (period, rise) in rises.iter().enumerate() {
                self.strain_by(simd, period, rise, &mut link_rises);
            }
            self.matrix.solve(simd, &layout.pattern, &mut link_rises);
            for (period, rise) in rises.iter().enumerate() {
                self.answer_in(simd, (period, joined), (rise, &link_rises), &mut changes[period]);
            }
        });
        changes
    }

    #[inline(always)]
    fn strain_by<S: Simd>(&self, simd: S, period: usize, rise: &C64s, strains: &mut [F64s]) {
        for (slot, link) in self.group.slots_in(period) {
            strains[link].accumulate(-self.leverage[slot].load(simd).dot(rise.load(simd)));
        }
    }

    /// Turns `change` from zero into a period's answer to rises in its prices and the links'.
    #[inline(always)]
    fn answer_in<S: Simd>(
        &self,
        simd: S,
        at @ (period, joined): (usize, usize),
        (rise, link_rises): (&C64s, &[F64s]),
        change: &mut [F64s],
    ) {
        add_exchange(-rise.load(simd), change);
        self.group.subtract(simd, at, link_rises, change);
        solve(simd, joined, &self.curvatures[period], change);
    }

    /// Sets `drifts` to the direction's change in each exchange. A broken lane has none.
    pub fn drift(&self, drifts: &mut [C64s]) {
        dispatch!(simd => {
            let rises = self.link_rises(simd);
            for (period, drift) in drifts.iter_mut().enumerate() {
                let mut change = exchange(simd, &self.pulls[period]);
                for (slot, link) in self.group.slots_in(period) {
                    change -= self.leverage[slot].load(simd) * rises[link].load(simd);
                }
                drift.store(C64::new(finite(change.re), finite(change.im)));
            }
        });
    }
}

/// Multiplies by `H⁻¹`.
#[inline(always)]
fn solve<S: Simd>(simd: S, joined: usize, curvature: &[F64s], x: &mut [F64s]) {
    let (x, lone) = x.split_at_mut(joined);
    let (curvature, inverses) = curvature.split_at(place(joined, 0));
    triangle::reduce(simd, curvature, x);
    triangle::expand(simd, curvature, x);
    for (x, inverse) in lone.iter_mut().zip(inverses) {
        x.store(x.load(simd) * inverse.load(simd));
    }
}
