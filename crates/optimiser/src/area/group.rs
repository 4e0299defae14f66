//! Up to eight areas with the same layout, an area to a lane.

use grid::Complex;

use super::layout::Layout;
use super::shape::Shape;
use super::table::Table;
use super::triangle::{add_multiple, dot};
use crate::lanes::*;

/// The most areas in a group.
pub const TEAM: usize = LANES;

/// A lane with no area has coefficients of zero. No lane's numbers depend on another's.
pub struct Group<'a> {
    pub shapes: Vec<&'a Shape>,
    pub layout: &'a Layout,
    /// As in a [`Shape`].
    pub(super) slots: Table,
    pub(super) terms: Vec<F64s>,
    pub(super) side_signs: Table,
    pub(super) plans: Vec<C64s>,
}

/// Sorts items into those that can share a group. Neighbours stay together where they can.
pub fn grouped<T>(mut items: Vec<T>, shape: impl Fn(&T) -> &Shape) -> Vec<Vec<T>> {
    let layout = |item: &T| shape(item).layout.id;
    items.sort_by_key(layout);
    let mut groups = Vec::<Vec<T>>::new();
    for item in items {
        match groups.last_mut() {
            Some(last) if last.len() < TEAM && layout(&last[0]) == layout(&item) => last.push(item),
            _ => groups.push(vec![item]),
        }
    }
    groups
}

impl<'a> Group<'a> {
    /// Takes one of the lists that [`grouped`] makes.
    pub fn new(shapes: Vec<&'a Shape>) -> Self {
        let layout = &shapes[0].layout;
        let plans = |t: usize| {
            pairs_by_lane(|lane| shapes.get(lane).map_or(Complex::ZERO, |it| it.plans[t]))
        };
        let table = |part: fn(&Shape) -> &Table<f64>| {
            Table::of_areas(&shapes.iter().map(|shape| part(shape)).collect::<Vec<_>>())
        };
        Self {
            layout,
            slots: table(|shape| &shape.slots),
            terms: table(|shape| &shape.terms).cells,
            side_signs: table(|shape| &shape.side_signs),
            plans: (0..layout.periods).map(plans).collect(),
            shapes,
        }
    }

    pub fn periods(&self) -> usize {
        self.layout.periods
    }

    /// Each of a period's slots, with its link.
    #[inline(always)]
    pub(super) fn slots_in(&self, period: usize) -> impl Iterator<Item = (usize, usize)> {
        let links = self.layout.slots[period].iter().map(|&link| link as usize);
        self.layout.slots.range(period).zip(links)
    }

    /// Each of a period's lone terms: its column, link and coefficient.
    #[inline(always)]
    pub(super) fn terms_in(&self, period: usize) -> impl Iterator<Item = (usize, usize, &F64s)> {
        let terms = self.layout.terms[period]
            .iter()
            .zip(&self.terms[self.layout.terms.range(period)]);
        terms.map(|(&[column, link], a)| (column as usize, link as usize, a))
    }

    /// Subtracts one period's part of `Aᵀ y`, where `A` holds the links' coefficients.
    #[inline(always)]
    pub(super) fn subtract<S: Simd>(
        &self,
        simd: S,
        (period, joined): (usize, usize),
        y: &[F64s],
        sum: &mut [F64s],
    ) {
        for (slot, link) in self.slots_in(period) {
            add_multiple(
                -y[link].load(simd),
                &self.slots[slot][..joined],
                &mut sum[..joined],
            );
        }
        for (column, link, a) in self.terms_in(period) {
            sum[column].accumulate(-y[link].load(simd) * a.load(simd));
        }
    }

    /// Adds one period's part of `A x`.
    #[inline(always)]
    pub(super) fn add_values<S: Simd>(
        &self,
        simd: S,
        (period, joined): (usize, usize),
        x: &[F64s],
        values: &mut [F64s],
    ) {
        for (slot, link) in self.slots_in(period) {
            values[link].accumulate(dot(simd, &self.slots[slot][..joined], &x[..joined]));
        }
        for (column, link, a) in self.terms_in(period) {
            values[link].accumulate(x[column].load(simd) * a.load(simd));
        }
    }
}
