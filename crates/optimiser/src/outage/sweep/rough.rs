//! The intact grid's factor in single precision, for sixteen right-hand sides.
//!
//! A backward solve needs a bus's value only until the last column that has its row. So it keeps them in a few dozen
//! *slots*, which stay in the nearest cache.

use std::ops::Range;

use grid::lanes::{C32, C32s, F32};

use super::{Single, single};
use crate::lanes::*;
use crate::outage::Point;
use crate::outage::jacobian::{Factor, Pair};

/// A real 2×2 matrix, by its columns.
type Block = [Single; 2];

/// `matrix · x + sum`.
#[inline(always)]
pub fn apply<S: Simd>([a, b]: &Block, x: C32<S>, sum: C32<S>) -> C32<S> {
    C32::new(
        x.re.mul_add(a.re, x.im.mul_add(b.re, sum.re)),
        x.re.mul_add(a.im, x.im.mul_add(b.im, sum.im)),
    )
}

#[inline(always)]
fn transposed([a, b]: &Block) -> Block {
    [Single::new(a.re, b.re), Single::new(a.im, b.im)]
}

/// The [`Factor`] as far as its root, with the signs of L and U turned.
pub struct Rough {
    pub root: usize,
    pub columns: Vec<Column>,
    /// With their rows, and with their rows' slots.
    pub lower: Vec<(u32, Block)>,
    pub upper: Vec<(u32, Block)>,
    pub slots: usize,
}

pub struct Column {
    pub pivot: Block,
    /// Of the response.
    share: Single,
    pub slot: u32,
    entries: [u32; 2],
}

impl Column {
    #[inline(always)]
    pub fn entries(&self) -> Range<usize> {
        self.entries[0] as usize..self.entries[1] as usize
    }

    /// The part of its bus's value that comes from the response.
    #[inline(always)]
    pub fn of_response<S: Simd>(&self, response: F32<S>) -> C32<S> {
        C32::new(response * self.share.re, response * self.share.im)
    }
}

impl Rough {
    pub fn new(point: &Point) -> Self {
        let exact = Factor::new(point.grid, &point.equations, &point.powers);
        let (root, pattern) = (exact.root, &point.grid.pattern);
        let entries = |bus: usize| {
            let each = pattern
                .column(bus)
                .map(|at| (at, pattern.rows()[at] as usize));
            each.filter(move |it| it.1 <= root)
        };
        let mut last_users = Vec::from_iter(0..=root);
        for bus in (0..=root).rev() {
            entries(bus).for_each(|(_, row)| last_users[row] = bus);
        }
        let (mut slots, mut free, mut count) = (vec![0; root + 1], Vec::new(), 0);
        for bus in (0..=root).rev() {
            slots[bus] = free.pop().unwrap_or(count);
            count = count.max(slots[bus] + 1);
            let used = entries(bus).map(|it| it.1).chain([bus]);
            free.extend(used.filter(|it| last_users[*it] == bus).map(|it| slots[it]));
        }
        let turned = |entry: Pair| entry.map(|column| single(-column));
        let (mut lower, mut upper) = (Vec::new(), Vec::new());
        let columns = Vec::from_iter((0..=root).map(|bus| {
            let first = lower.len();
            for (at, row) in entries(bus) {
                lower.push((row as u32, turned(exact.lower[at])));
                upper.push((slots[row], turned(exact.upper[at])));
            }
            Column {
                pivot: exact.pivots[bus].map(single),
                share: single(-exact.response[bus]),
                slot: slots[bus],
                entries: [first as u32, lower.len() as u32],
            }
        }));
        Self {
            root,
            columns,
            lower,
            upper,
            slots: count as usize,
        }
    }

    /// In the elimination tree.
    pub fn parent(&self, bus: usize) -> Option<usize> {
        Some(self.lower[self.columns[bus].entries()].first()?.0 as usize)
    }

    /// A path has some buses and all above them, in order. Only those may have a right-hand side.
    #[inline(always)]
    pub fn forwards<S: Simd>(&self, simd: S, path: &[usize], x: &mut [C32s]) {
        for &bus in path {
            eliminate(
                &self.lower[self.columns[bus].entries()],
                x[bus].load(simd),
                x,
            );
        }
    }

    /// It finds only the path's values.
    #[inline(always)]
    pub fn backwards<S: Simd>(&self, simd: S, path: &[usize], x: &mut [C32s]) {
        let mut response = F32::splat(simd, 0.0);
        for &bus in path.iter().rev() {
            let column = &self.columns[bus];
            let mut sum = apply(
                &column.pivot,
                x[bus].load(simd),
                column.of_response(response),
            );
            let rows = self.lower[column.entries()].iter();
            for ((row, _), (_, entry)) in rows.zip(&self.upper[column.entries()]).rev() {
                sum = apply(entry, x[*row as usize].load(simd), sum);
            }
            x[bus].store(sum);
            if bus == self.root {
                response = sum.re;
            }
        }
    }

    /// Both of those, for the transposed matrix.
    #[inline(always)]
    pub fn solve_transposed<S: Simd>(&self, simd: S, path: &[usize], x: &mut [C32s]) {
        for &bus in path {
            let (column, own) = (&self.columns[bus], x[bus].load(simd));
            let rows = self.lower[column.entries()].iter();
            for ((row, _), (_, entry)) in rows.zip(&self.upper[column.entries()]) {
                let sum = &mut x[*row as usize];
                sum.store(apply(&transposed(entry), own, sum.load(simd)));
            }
            (x[self.root].re).accumulate(own.re * column.share.re + own.im * column.share.im);
            x[bus].store(apply(&transposed(&column.pivot), own, C32::zero(simd)));
        }
        for &bus in path.iter().rev() {
            let mut sum = x[bus].load(simd);
            for (row, entry) in &self.lower[self.columns[bus].entries()] {
                sum = apply(&transposed(entry), x[*row as usize].load(simd), sum);
            }
            x[bus].store(sum);
        }
    }
}

/// Takes a column of L.
#[inline(always)]
pub fn eliminate<S: Simd>(entries: &[(u32, Block)], known: C32<S>, x: &mut [C32s]) {
    for (row, entry) in entries {
        let sum = &mut x[*row as usize];
        sum.store(apply(entry, known, sum.load(known.re.simd)));
    }
}
