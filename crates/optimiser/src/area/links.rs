//! A summary's links, arranged for periods that come eight at a time.
//!
//! A period's links fill its first *slots*, in ascending order. A slot that a period doesn't need
//! names the spare link `0 ≤ 1`, with coefficients of zero.

use std::ops::Range;

use summary::Summary;

use super::columns::{Columns, Loaded, WIDTH};
use super::{MARGIN, Unusable};
use crate::lanes::*;
use crate::sparse::Pattern;

/// A Newton step costs the square of the links that share a period.
const MOST_LINKS: usize = 2_000;
const MOST_LINK_PAIRS: usize = 4_000_000;

pub struct Links {
    /// Sorted by their last period, which keeps a chain's factor banded. Spare ones follow.
    pub bounds: Vec<F64s>,
    /// Two links are neighbours when they share a period.
    pub pattern: Pattern,
    /// The link that each slot names.
    pub slots: Vec<Places>,
    /// For each slot, its part of `columns` and `coefficients`.
    terms: Vec<Range<usize>>,
    columns: Vec<u8>,
    coefficients: Vec<F64s>,
    /// Where the links' matrix joins each slot with itself and each later one of its batch.
    pub pairs: Vec<Places>,
    pub batches: Vec<Span>,
}

/// One batch's part of the slots, and of the pairs.
#[derive(Clone)]
pub struct Span {
    pub slots: Range<usize>,
    pub pairs: Range<usize>,
}

/// A link that involves a period, and its coefficients there.
type Involvement = (u32, [f64; WIDTH]);

impl Links {
    pub fn new(summary: &Summary) -> Result<Self, Unusable> {
        let mut sorted: Vec<_> = summary.links.iter().collect();
        sorted.sort_by_cached_key(|link| {
            (link.terms.iter().map(|term| term.0).max(), link.terms.len())
        });
        let mut periods = vec![Vec::<Involvement>::new(); summary.periods.len()];
        for (index, link) in (0..).zip(&sorted) {
            for &(period, column, coefficient) in &link.terms {
                let involved = &mut periods[period];
                if involved.last().is_none_or(|last| last.0 != index) {
                    involved.push((index, [0.0; WIDTH]));
                }
                let last = involved.len() - 1;
                involved[last].1[column] += coefficient;
            }
        }
        let batches = periods.chunks(LANES);
        let pairs = batches.clone().map(|batch| LANES * slots(batch).pow(2));
        if sorted.len() > MOST_LINKS || pairs.sum::<usize>() > MOST_LINK_PAIRS {
            return Err(Unusable::TooManyLinks);
        }
        let bound = |link: usize| sorted.get(link).map_or(1.0, |link| link.max + MARGIN);
        let bounds: Vec<_> = (0..=sorted.len() / LANES)
            .map(|group| by_lane(|lane| bound(group * LANES + lane)))
            .collect();
        // Eliminating a period's first link fills in the pairs among its others.
        let neighbours = periods.iter().flat_map(|involved| {
            let links = involved.iter();
            links.map(|link| (involved[0].0 as usize, link.0 as usize))
        });
        let mut links = Self {
            pattern: Pattern::new(bounds.len() * LANES, neighbours),
            bounds,
            slots: Vec::new(),
            terms: Vec::new(),
            columns: Vec::new(),
            coefficients: Vec::new(),
            pairs: Vec::new(),
            batches: Vec::new(),
        };
        batches.for_each(|batch| links.add_batch(batch, sorted.len() as u32));
        Ok(links)
    }

    fn add_batch(&mut self, batch: &[Vec<Involvement>], spare: u32) {
        let (first_slot, first_pair) = (self.slots.len(), self.pairs.len());
        for slot in 0..slots(batch) {
            let of = |lane: usize| batch.get(lane).and_then(|involved| involved.get(slot));
            self.slots.push(std::array::from_fn(|lane| {
                of(lane).map_or(spare, |link| link.0)
            }));
            let first_term = self.columns.len();
            for column in 0..WIDTH {
                let coefficients = by_lane(|lane| of(lane).map_or(0.0, |link| link.1[column]));
                if coefficients != F64s::ZERO {
                    self.columns.push(column as u8);
                    self.coefficients.push(coefficients);
                }
            }
            self.terms.push(first_term..self.columns.len());
        }
        let slots = &self.slots[first_slot..];
        for (index, first) in slots.iter().enumerate() {
            for second in &slots[index..] {
                self.pairs
                    .push(std::array::from_fn(|lane| match second[lane] {
                        link if link == spare => spare,
                        link => self.pattern.position(first[lane] as usize, link as usize) as u32,
                    }));
            }
        }
        self.batches.push(Span {
            slots: first_slot..self.slots.len(),
            pairs: first_pair..self.pairs.len(),
        });
    }

    /// A slot's columns that any lane uses, with their coefficients.
    #[inline(always)]
    pub fn terms(&self, slot: usize) -> impl Iterator<Item = (usize, &F64s)> {
        let terms = self.terms[slot].clone();
        let columns = self.columns[terms.clone()].iter();
        (columns.map(|&column| usize::from(column) % WIDTH)).zip(&self.coefficients[terms])
    }

    #[inline(always)]
    pub fn coefficients<S: Simd>(&self, simd: S, slot: usize) -> Loaded<S> {
        let mut dense = Columns::default();
        for (column, a) in self.terms(slot) {
            dense.0[column] = *a;
        }
        dense.load(simd)
    }

    #[inline(always)]
    pub fn dot<S: Simd>(&self, simd: S, slot: usize, x: &Columns) -> F64<S> {
        let mut sum = zero(simd);
        for (column, a) in self.terms(slot) {
            sum = a.load(simd).mul_add(x.0[column].load(simd), sum);
        }
        sum
    }

    /// Adds one batch's part of `A x`.
    #[inline(always)]
    pub fn add_values<S: Simd>(&self, simd: S, batch: usize, x: &Columns, values: &mut [f64]) {
        for slot in self.batches[batch].slots.clone() {
            scatter(self.dot(simd, slot, x), &self.slots[slot], values);
        }
    }

    /// Subtracts one batch's part of `Aᵀ y`.
    #[inline(always)]
    pub fn subtract<S: Simd>(&self, simd: S, batch: usize, y: &[f64], sum: &mut Columns) {
        for slot in self.batches[batch].slots.clone() {
            let y = gather(simd, &self.slots[slot], |link| y[link]);
            for (column, a) in self.terms(slot) {
                sum.0[column].accumulate(-y * a.load(simd));
            }
        }
    }

    /// `b − A x`.
    #[inline(always)]
    pub fn slacks<S: Simd>(&self, simd: S, point: &[Columns]) -> Vec<F64s> {
        let mut values = vec![0.0; self.pattern.size()];
        for (batch, x) in point.iter().enumerate() {
            self.add_values(simd, batch, x, &mut values);
        }
        let groups = self.bounds.iter().zip(values.chunks(LANES));
        groups
            .map(|(bounds, values)| by_lane(|lane| bounds.0[lane] - values[lane]))
            .collect()
    }
}

fn slots(batch: &[Vec<Involvement>]) -> usize {
    batch.iter().map(Vec::len).fold(0, usize::max)
}
