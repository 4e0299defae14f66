//! Up to eight areas whose links have the same layout, an area to a lane.
//!
//! Facets go a period to a lane, since areas differ in how many they have. All else goes an area to
//! a lane, since links join the periods. This file also turns numbers from one form to the other.

use grid::Complex;

use super::Point;
use super::columns::{Columns, NARROW, WIDTH};
use super::links::{Layout, Slot};
use super::shape::Shape;
use crate::lanes::*;

/// A lane with no area has coefficients of zero. No lane's numbers depend on another's.
pub struct Group<'a> {
    pub shapes: Vec<&'a Shape>,
    pub layout: &'a Layout,
    coefficients: Vec<F64s>,
    /// The most leading columns that any facet joins.
    pub joined: usize,
    /// For each period.
    pub plans: Vec<C64s>,
}

/// Sorts items into those that can share a group. Neighbours stay together where they can.
pub fn grouped<T>(mut items: Vec<T>, shape: impl Fn(&T) -> &Shape) -> Vec<Vec<T>> {
    let layout = |item: &T| shape(item).links.layout.id;
    items.sort_by_key(layout);
    let mut groups = Vec::<Vec<T>>::new();
    for item in items {
        match groups.last_mut() {
            Some(last) if last.len() < LANES && layout(&last[0]) == layout(&item) => {
                last.push(item)
            }
            _ => groups.push(vec![item]),
        }
    }
    groups
}

impl<'a> Group<'a> {
    /// Takes one of the lists that [`grouped`] makes.
    pub fn new(shapes: Vec<&'a Shape>) -> Self {
        let links = &shapes[0].links;
        let coefficients = |term| of_each(&shapes, |shape| shape.links.coefficients[term]);
        let plans = |period: usize| {
            let plan = |shape: &&Shape| shape.plans[period / LANES].lane(period % LANES);
            pairs_by_lane(|lane| shapes.get(lane).map_or(Complex::ZERO, plan))
        };
        Self {
            joined: shapes
                .iter()
                .fold(NARROW, |most, shape| most.max(shape.facets.joined)),
            layout: &links.layout,
            coefficients: (0..links.coefficients.len()).map(coefficients).collect(),
            plans: (0..links.layout.periods.len()).map(plans).collect(),
            shapes,
        }
    }

    pub fn periods(&self) -> usize {
        self.plans.len()
    }

    #[inline(always)]
    pub fn coefficients(&self, slot: &Slot) -> Columns {
        let mut dense = Columns::default();
        for (column, a) in self.layout.terms(slot, &self.coefficients) {
            dense.0[column] = *a;
        }
        dense
    }

    #[inline(always)]
    pub fn dot<S: Simd>(&self, simd: S, slot: &Slot, x: &Columns) -> F64<S> {
        let mut sum = zero(simd);
        for (column, a) in self.layout.terms(slot, &self.coefficients) {
            sum = a.load(simd).mul_add(x.0[column].load(simd), sum);
        }
        sum
    }

    /// Subtracts one period's part of `Aᵀ y`, where `A` holds the links' coefficients.
    #[inline(always)]
    pub fn subtract<S: Simd>(&self, simd: S, period: usize, y: &[F64s], sum: &mut Columns) {
        for slot in self.layout.slots_in(period) {
            let y = y[slot.link()].load(simd);
            for (column, a) in self.layout.terms(slot, &self.coefficients) {
                sum.0[column].accumulate(-y * a.load(simd));
            }
        }
    }

    /// Adds one period's part of `A x`.
    #[inline(always)]
    pub fn add_values<S: Simd>(&self, simd: S, period: usize, x: &Columns, values: &mut [F64s]) {
        for slot in self.layout.slots_in(period) {
            values[slot.link()].accumulate(self.dot(simd, slot, x));
        }
    }

    /// From each period's columns to each area's point.
    #[inline(always)]
    pub fn by_area<S: Simd>(&self, simd: S, periods: &[Columns]) -> Vec<Point> {
        let batches = periods.chunks(LANES);
        let mut points = vec![vec![Columns::default(); batches.len()]; self.shapes.len()];
        for (batch, periods) in batches.enumerate() {
            for column in 0..WIDTH {
                let mut rows = [zero(simd); LANES];
                for (row, period) in rows.iter_mut().zip(periods) {
                    *row = period.0[column].load(simd);
                }
                for (point, row) in points.iter_mut().zip(transposed(rows)) {
                    point[batch].0[column].store(row);
                }
            }
        }
        points
    }
}

/// From some entries of each area's batches to those of each period. An empty area gives zeros.
pub fn by_period<B, P>(
    entries: impl Iterator<Item = usize> + Clone,
    (areas, source): (&[impl AsRef<[B]>], impl Fn(&B) -> &[F64s]),
    (periods, target): (&mut [P], impl Fn(&mut P) -> &mut [F64s]),
) {
    dispatch!(simd => {
        for (batch, periods) in periods.chunks_mut(LANES).enumerate() {
            let sources: [&[F64s]; LANES] = std::array::from_fn(|lane| {
                let batches = areas.get(lane).map_or(&[][..], AsRef::as_ref);
                batches.get(batch).map_or(&[][..], &source)
            });
            for entry in entries.clone() {
                let mut rows = [zero(simd); LANES];
                for (row, source) in rows.iter_mut().zip(sources) {
                    *row = source.get(entry).unwrap_or(&F64s::ZERO).load(simd);
                }
                for (period, row) in periods.iter_mut().zip(transposed(rows)) {
                    target(period)[entry].store(row);
                }
            }
        }
    });
}
