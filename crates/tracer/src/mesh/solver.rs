//! Solves with a mesh's factored admittance matrix A, scaled so that its rows sum to zero.
//!
//! A short line's current is a small difference of voltages. So the substitution finds the
//! differences between neighbours, and the voltages from those, for which `f32` is enough.

use std::ops::Range;

use grid::cache::prefetch;
use grid::lanes::{C32, C32s, F32, Simd, prelude::*};
use grid::{Factor, narrow};
use num_complex::Complex32;

use super::{entry, parent};
use crate::algebra::splat;

/// Both lists go by depth in the tree of elimination, so that neighbours in them seldom wait for each other.
pub struct Solver {
    terms: Vec<Term>,
    rows: Vec<Row>,
    sides: Vec<Side>,
    /// By node.
    inverse_pivots: Vec<Complex32>,
    /// The current that the root supplies for each unit of its `x`, at no load.
    root_admittance: Complex32,
}

/// An entry of the factor.
struct Term {
    high: u32,
    low: u32,
    forward: Complex32,
    backward: Complex32,
}

/// A node, the neighbour that it is most closely tied to, and the entry between them.
struct Row {
    node: u32,
    nearest: u32,
    entry: u32,
    sides: Range<u32>,
}

/// The entry to another of its neighbours.
struct Side {
    entry: u32,
    backward: Complex32,
    /// That neighbour's `x` less the nearest's is `sign` times the difference of entry `via`.
    via: u32,
    sign: f32,
}

impl Solver {
    pub fn new(factor: &Factor) -> Self {
        let no_load = &factor.no_load;
        let mut depths = vec![0; no_load.len()];
        for node in 1..depths.len() {
            depths[node] = depths[parent(factor, node)] + 1;
        }
        let mut order = Vec::from_iter(1..depths.len());
        order.sort_by_key(|&node| (depths[node], factor.entries_of(node).len()));
        let (mut terms, mut rows, mut sides) = (Vec::new(), Vec::new(), Vec::new());
        for node in order {
            let first = terms.len();
            terms.extend(factor.entries_of(node).iter().map(|own| {
                let ratio = no_load[own.bus] / no_load[node];
                Term {
                    high: node as u32,
                    low: own.bus as u32,
                    forward: narrow(own.forward * ratio.conj()),
                    backward: narrow(own.backward * ratio),
                }
            }));
            let (own, first_side) = (&terms[first..], sides.len() as u32);
            let nearest = own
                .iter()
                .max_by(|a, b| a.backward.norm_sqr().total_cmp(&b.backward.norm_sqr()));
            let nearest = nearest.expect("the mesh is connected").low;
            let between = |one: u32, other: u32| {
                entry(factor, one.max(other) as usize, one.min(other) as usize) as u32
            };
            sides.extend(
                own.iter()
                    .filter(|term| term.low != nearest)
                    .map(|term| Side {
                        entry: between(term.high, term.low),
                        backward: term.backward,
                        via: between(term.low, nearest),
                        sign: if term.low > nearest { 1.0 } else { -1.0 },
                    }),
            );
            rows.push(Row {
                node: node as u32,
                nearest,
                entry: between(node as u32, nearest),
                sides: first_side..sides.len() as u32,
            });
        }
        let pivots = factor.inverse_pivots.iter().zip(no_load);
        Self {
            terms,
            rows,
            sides,
            inverse_pivots: pivots
                .map(|(inverse, idle)| narrow(inverse / idle.norm_sqr()))
                .collect(),
            root_admittance: narrow(factor.interface_admittance),
        }
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        prefetch(&self.terms);
        prefetch(&self.rows);
        prefetch(&self.sides);
        prefetch(&self.inverse_pivots);
    }

    pub fn entries(&self) -> usize {
        self.terms.len()
    }

    /// Eliminates every node's source in a system with A, or with its transpose. Returns the source
    /// that the root then lacks, if its unknown is `root`.
    #[inline(always)]
    pub fn eliminate<S: Simd, const TRANSPOSED: bool>(
        &self,
        sources: &mut [C32s],
        root: C32<S>,
    ) -> C32<S> {
        let simd = root.re.simd;
        for term in self.terms.iter().rev() {
            let factor = if TRANSPOSED {
                term.backward
            } else {
                term.forward
            };
            let source = sources[term.high as usize].load(simd);
            let sum = &mut sources[term.low as usize];
            sum.store(source.mul_add(factor, sum.load(simd)));
        }
        root * self.root_admittance - sources[0].load(simd)
    }

    /// Finds every `x` but the root's, and for each entry its higher node's less its lower one's.
    /// Returns the square of the most that any `x` moved.
    #[inline(always)]
    pub fn substitute<S: Simd>(
        &self,
        simd: S,
        sources: &[C32s],
        voltages: &mut [C32s],
        differences: &mut [C32s],
    ) -> F32<S> {
        let mut moved = splat(simd, 0.0);
        for row in &self.rows {
            let (node, sides) = (
                row.node as usize,
                &self.sides[row.sides.start as usize..row.sides.end as usize],
            );
            let mut own = sources[node].load(simd) * self.inverse_pivots[node];
            for side in sides {
                own = (differences[side.via as usize].load(simd) * side.sign)
                    .mul_add(side.backward, own);
            }
            differences[row.entry as usize].store(own);
            for side in sides {
                let apart = differences[side.via as usize].load(simd) * side.sign;
                differences[side.entry as usize].store(own - apart);
            }
            let voltage = voltages[row.nearest as usize].load(simd) + own;
            moved = moved.max((voltage - voltages[node].load(simd)).norm_sqr());
            voltages[node].store(voltage);
        }
        moved
    }

    /// Turns the eliminated sources of a system with the transpose into its solution.
    #[inline(always)]
    pub fn substitute_transposed<S: Simd>(&self, values: &mut [C32s], root: C32<S>) {
        let simd = root.re.simd;
        for (value, &inverse) in values.iter_mut().zip(&self.inverse_pivots) {
            value.store(value.load(simd) * inverse);
        }
        values[0].store(root);
        for term in &self.terms {
            let known = values[term.low as usize].load(simd);
            let sum = &mut values[term.high as usize];
            sum.store(known.mul_add(term.forward, sum.load(simd)));
        }
    }
}
