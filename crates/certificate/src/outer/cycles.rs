//! Short loops, whose areas cost less than those that follow the spanning tree.
//!
//! Any closed paths give a valid bound. Each of these holds its own chord, and otherwise only the
//! tree's lines and earlier chords, so they can stand in for the tree's loops.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use grid::lanes::{F32s, Simd};

use super::lines::{Line, Lines, Path};

impl Lines {
    /// One for each chord, which comes first in it.
    pub fn short_loops(&self) -> &[Path] {
        self.short_loops.get_or_init(|| {
            let (core, chords) = (&self.lines[..self.core_lines], self.loops.len());
            let mut touching = vec![Vec::new(); self.core_buses];
            let join = |touching: &mut [Vec<usize>], index: usize| {
                touching[core[index].child].push(index);
                touching[core[index].parent].push(index);
            };
            (chords..core.len()).for_each(|index| join(&mut touching, index));
            let length = |chord: usize| -> f32 {
                self.loops[chord]
                    .iter()
                    .map(|step| drop(&core[step.0]))
                    .sum()
            };
            let mut order = Vec::from_iter(0..chords);
            order.sort_by_cached_key(|&chord| length(chord).to_bits());
            let close = |chord| {
                let path = shortest(core, &touching, chord);
                join(&mut touching, chord);
                path
            };
            order.into_iter().map(close).collect()
        })
    }

    /// The short loops' prices that put the same price on each line as some for the tree's loops.
    #[inline(always)]
    pub fn short_prices<S: Simd>(&self, simd: S, prices: &[F32s]) -> Vec<F32s> {
        let (mut left, mut short) = (prices.to_vec(), prices.to_vec());
        for (path, price) in self.short_loops().iter().zip(&mut short).rev() {
            *price = left[path[0].0];
            for &(index, sign) in path {
                if let Some(left) = left.get_mut(index) {
                    left.accumulate(price.load(simd) * -sign);
                }
            }
        }
        short
    }
}

/// The most voltage that a line can drop.
fn drop(line: &Line) -> f32 {
    line.length * line.rating
}

/// Follows a chord, then the shortest way from its parent back to its child.
fn shortest(core: &[Line], touching: &[Vec<usize>], chord: usize) -> Path {
    let Line { parent, child, .. } = core[chord];
    let other = |index: usize, bus: usize| core[index].parent + core[index].child - bus;
    let mut ways = vec![None; touching.len()];
    // The bits of floats that aren't negative are in the floats' order.
    let mut frontier = BinaryHeap::from([Reverse((0, child, chord))]);
    while let Some(Reverse((bits, bus, way))) = frontier.pop()
        && ways[parent].is_none()
    {
        if ways[bus].is_none() {
            ways[bus] = Some(way);
            frontier.extend(touching[bus].iter().map(|&index| {
                let length = f32::from_bits(bits) + drop(&core[index]);
                Reverse((length.to_bits(), other(index, bus), index))
            }));
        }
    }
    let (mut path, mut bus) = (vec![(chord, 1.0)], parent);
    while bus != child {
        let index = ways[bus].expect("the tree joins all buses");
        path.push((index, if core[index].child == bus { 1.0 } else { -1.0 }));
        bus = other(index, bus);
    }
    path
}
