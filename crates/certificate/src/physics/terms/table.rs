//! The terms, and tables of their values. Every 16 terms are a *group*, which shares lanes.

use std::ops::Range;

use grid::lanes::{F32, F32s, Simd};

use crate::physics::lanes::{LANES, grow, prefetch_one, turn_into};
use crate::physics::skeleton::Skeleton;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Term {
    /// What a witness adds in the middle of the band.
    Vertex(usize),
    Edge([usize; 2]),
    Blank,
}

/// The vertices and then the edges, each in whole groups.
pub fn list(skeleton: &Skeleton) -> Vec<Term> {
    let mut terms = Vec::from_iter((0..skeleton.vertices.len()).map(Term::Vertex));
    terms.resize(terms.len().next_multiple_of(LANES), Term::Blank);
    terms.extend(skeleton.edges.iter().map(|edge| Term::Edge(edge.ends)));
    terms.resize(terms.len().next_multiple_of(LANES), Term::Blank);
    terms
}

/// `N` values for each group and each of some items.
#[derive(Clone, Debug, Default)]
pub struct Table<const N: usize> {
    /// Each group has its own allocation, so that one more doesn't move the others.
    groups: Vec<Vec<[F32s; N]>>,
}

impl<const N: usize> Table<N> {
    pub fn begin(&mut self, terms: &[Term], items: usize) {
        grow(&mut self.groups, terms.len() / LANES);
        for group in &mut self.groups[..terms.len() / LANES] {
            if group.len() < items {
                *group = vec![[F32s::ZERO; N]; items.next_multiple_of(LANES)];
            }
        }
    }

    /// Fills in up to 16 items. `value` has those in its lanes.
    #[inline(always)]
    pub fn fill<S: Simd>(
        &mut self,
        simd: S,
        terms: &[Term],
        items: Range<usize>,
        mut value: impl FnMut(Term) -> [F32<S>; N],
    ) {
        let mut tiles = [[F32s::ZERO; N]; LANES];
        for (terms, group) in terms.chunks_exact(LANES).zip(&mut self.groups) {
            let items = &mut group[items.clone()];
            for (lane, (&term, line)) in terms.iter().zip(&mut tiles).enumerate() {
                prefetch_one(items, lane);
                let found = value(term);
                for part in 0..N {
                    line[part].store(found[part]);
                }
            }
            turn_into(
                simd,
                &tiles,
                #[inline(always)]
                |item, part, line| {
                    if let Some(item) = items.get_mut(item) {
                        item[part].store(line);
                    }
                },
            );
        }
    }

    #[inline(always)]
    pub fn of(&self, group: usize) -> &[[F32s; N]] {
        &self.groups[group]
    }
}
