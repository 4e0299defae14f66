//! The equations of a group's Newton step.
//!
//! Each period has a small curvature matrix `H`. With the links' coefficients `A` and weights `W`,
//! the step solves `(H + AᵀWA) Δx = pull` through the links' own matrix `W⁻¹ + A H⁻¹ Aᵀ`.

use super::group::Group;
use super::table::Table;
use super::triangle::{self, Corner, LEAST_CURVATURE, add_exchange, dot, exchange, place};
use crate::lanes::*;
use crate::sparse::Matrix;

#[derive(Clone)]
pub struct System<'a> {
    pub group: &'a Group<'a>,
    /// For each period, `H` over the joined columns, and then its diagonal over the lone ones.
    pub curvatures: Table,
    /// Each slot's coefficients, [reduced](triangle::reduce).
    pub reduced: Table,
    pub matrix: Matrix<F64s>,
    /// The right-hand side: for each period, and for each link.
    pub pulls: Table,
    pub strains: Vec<F64s>,
}

impl<'a> System<'a> {
    pub fn new(group: &'a Group<'a>) -> Self {
        let (layout, columns) = (group.layout, &group.layout.columns);
        let lone = columns.width - columns.joined;
        Self {
            group,
            curvatures: Table::zero(layout.periods, place(columns.joined, lone)),
            reduced: Table::zero(layout.slots.items.len(), columns.joined),
            matrix: Matrix::zero(&layout.pattern),
            pulls: Table::zero(layout.periods, columns.width),
            strains: vec![F64s::ZERO; layout.pattern.size()],
        }
    }

    /// Where a period keeps a lone column's curvature.
    #[inline(always)]
    pub fn lone_place(&self, column: usize) -> usize {
        let joined = self.group.layout.columns.joined;
        place(joined, column - joined)
    }

    /// Factors a period's curvature once it is complete, and adds its part to the links' matrix.
    #[inline(always)]
    pub fn eliminate<S: Simd>(&mut self, simd: S, period: usize, scratch: &mut [F64s]) {
        let (group, layout, first_lone) = (
            self.group,
            self.group.layout,
            self.lone_place(self.group.layout.columns.joined),
        );
        let (joined, entries) = (layout.columns.joined, &mut self.matrix.entries);
        let (curvature, lone) = self.curvatures[period].split_at_mut(first_lone);
        triangle::factor(simd, joined, curvature);
        for entry in &mut *lone {
            entry.store((entry.load(simd) + LEAST_CURVATURE).recip());
        }
        let slots = layout.slots.range(period);
        for slot in slots.clone() {
            self.reduced[slot].copy_from_slice(&group.slots[slot]);
            triangle::reduce(simd, curvature, &mut self.reduced[slot]);
        }
        let mut pairs = layout.slot_pairs[period].iter();
        for first in slots.clone() {
            triangle::divide(simd, curvature, &self.reduced[first], scratch);
            for (second, &pair) in (first..slots.end).zip(&mut pairs) {
                entries[pair as usize].accumulate(dot(simd, &self.reduced[second], scratch));
            }
        }
        for &[first, second, pair] in &layout.term_pairs[period] {
            let inverse = lone[layout.terms.items[first as usize][0] as usize - joined].load(simd);
            let (a, b) = (&group.terms[first as usize], &group.terms[second as usize]);
            entries[pair as usize].accumulate(a.load(simd) * b.load(simd) * inverse);
        }
    }

    /// Reduces a period's pull once it is complete, and adds its part to the links' strains.
    #[inline(always)]
    pub fn take_pull<S: Simd>(&mut self, simd: S, period: usize, scratch: &mut [F64s]) {
        let (joined, curvature) = (self.group.layout.columns.joined, &self.curvatures[period]);
        let (pull, lone) = self.pulls[period].split_at_mut(joined);
        triangle::reduce(simd, curvature, pull);
        triangle::divide(simd, curvature, pull, scratch);
        let inverses = &curvature[place(joined, 0)..];
        for ((free, pull), inverse) in scratch[joined..].iter_mut().zip(lone).zip(inverses) {
            free.store(pull.load(simd) * inverse.load(simd));
        }
        let rows = (&self.reduced, period);
        self.group
            .add_values(simd, rows, scratch, &mut self.strains);
    }

    /// Changes the right-hand side for a rise in each period's prices.
    #[inline(always)]
    pub fn raise_prices<S: Simd>(&mut self, simd: S, rises: &[C64s]) {
        for (period, rise) in rises.iter().enumerate() {
            let corner = Corner::of(simd, &self.curvatures[period]);
            let pull = corner.reduce(-rise.load(simd));
            add_exchange(pull, &mut self.pulls[period]);
            let free = corner.divide(pull);
            for (slot, link) in self.group.slots_in(period) {
                self.strains[link].accumulate(exchange(simd, &self.reduced[slot]).dot(free));
            }
        }
    }

    /// The change in each link's multiplier.
    #[inline(always)]
    pub fn link_rises<S: Simd>(&self, simd: S) -> Vec<F64s> {
        let mut rises = self.strains.clone();
        self.matrix
            .solve(simd, &self.group.layout.pattern, &mut rises);
        rises
    }

    /// Sets `change` to a period's part of the direction.
    #[inline(always)]
    pub fn direction<S: Simd>(&self, simd: S, period: usize, rises: &[F64s], change: &mut [F64s]) {
        let (joined, curvature) = (self.group.layout.columns.joined, &self.curvatures[period]);
        change.copy_from_slice(&self.pulls[period]);
        self.group
            .subtract(simd, (&self.reduced, period), rises, change);
        let (change, lone) = change.split_at_mut(joined);
        triangle::expand(simd, curvature, change);
        for (change, inverse) in lone.iter_mut().zip(&curvature[place(joined, 0)..]) {
            change.store(change.load(simd) * inverse.load(simd));
        }
    }

    /// Sets `drifts` to the direction's change in each exchange. A broken lane has none.
    pub fn drift(&self, drifts: &mut [C64s]) {
        dispatch!(simd => {
            let rises = self.link_rises(simd);
            for (period, drift) in drifts.iter_mut().enumerate() {
                let mut pull = exchange(simd, &self.pulls[period]);
                for (slot, link) in self.group.slots_in(period) {
                    pull -= exchange(simd, &self.reduced[slot]) * rises[link].load(simd);
                }
                let change = Corner::of(simd, &self.curvatures[period]).expand(pull);
                drift.store(C64::new(finite(change.re), finite(change.im)));
            }
        });
    }
}
