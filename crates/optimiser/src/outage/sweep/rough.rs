//! The intact grid's factor in single precision, for sixteen right-hand sides.

use grid::lanes::{C32, C32s};

use super::{Single, single};
use crate::lanes::*;
use crate::outage::Point;
use crate::outage::jacobian::{Factor, Pair};
use crate::sparse::Pattern;

/// `matrix · x + sum`.
#[inline(always)]
fn apply<S: Simd>([a, b]: &[Single; 2], x: C32<S>, sum: C32<S>) -> C32<S> {
    C32::new(
        x.re.mul_add(a.re, x.im.mul_add(b.re, sum.re)),
        x.re.mul_add(a.im, x.im.mul_add(b.im, sum.im)),
    )
}

/// The [`Factor`], with the signs of L and U turned.
pub struct Rough<'a> {
    pub pattern: &'a Pattern,
    pub root: usize,
    pivots: Vec<([Single; 2], Single)>,
    lower: Vec<(u32, [Single; 2])>,
    upper: Vec<(u32, [Single; 2])>,
}

impl<'a> Rough<'a> {
    pub fn new(point: &Point<'a>) -> Self {
        let (exact, pattern) = (
            Factor::new(point.grid, &point.equations, &point.powers),
            &point.grid.pattern,
        );
        let turned = |entries: &[Pair]| {
            let entries = entries.iter().map(|it| it.map(|column| single(-column)));
            pattern.rows().iter().copied().zip(entries).collect()
        };
        let pivots = exact.pivots.iter().zip(&exact.response);
        Self {
            pattern,
            root: exact.root,
            pivots: pivots
                .map(|(it, share)| (it.map(single), single(-share)))
                .collect(),
            lower: turned(&exact.lower),
            upper: turned(&exact.upper),
        }
    }

    #[inline(always)]
    pub fn forwards<S: Simd>(&self, bus: usize, known: C32<S>, x: &mut [C32s]) {
        for (row, entry) in &self.lower[self.pattern.column(bus)] {
            let sum = &mut x[*row as usize];
            sum.store(apply(entry, known, sum.load(known.re.simd)));
        }
    }

    #[inline(always)]
    pub fn backwards<S: Simd>(&self, bus: usize, own: C32<S>, x: &[C32s]) -> C32<S> {
        let (simd, (pivot, share)) = (own.re.simd, &self.pivots[bus]);
        if bus == self.root {
            return apply(pivot, own, C32::zero(simd));
        }
        let response = x[self.root].re.load(simd);
        let mut sum = apply(
            pivot,
            own,
            C32::new(response * share.re, response * share.im),
        );
        for (row, entry) in self.upper[self.pattern.column(bus)].iter().rev() {
            sum = apply(entry, x[*row as usize].load(simd), sum);
        }
        sum
    }
}
