//! The loops whose areas are priced: those that follow the spanning tree, or shorter ones that cost less.
//!
//! Any closed paths give a valid bound. Each short one holds its own chord, and otherwise only the
//! tree's lines and earlier chords, so they can stand in for the tree's loops.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::f32::consts::PI;

use grid::lanes::{F32s, Simd};

use super::{Line, Lines, Path, ROUNDING};
use crate::ceilings::Ceiling;

/// Some loops in one period. Each one's sum of `2 Im(z* S)` is four times the area that its voltages
/// enclose, so it is at most their path's squared length over π. For any `d > 0`, that square is at
/// most `(Σ d) Σ |z|² l / d`. Here d is a line's greatest drop.
#[derive(Clone, Debug)]
pub struct Loops<'a> {
    pub paths: &'a [Path],
    is_short: bool,
    /// For each path, at least `Σ d / π`, and what the rounding of its price may add to a bound.
    pub sizes: Vec<[f32; 2]>,
    /// For each line of the core, `|z|² / d`.
    pub weights: Vec<f32>,
}

impl<'a> Loops<'a> {
    pub fn new(lines: &'a Lines, ceilings: &[Ceiling], is_short: bool) -> Self {
        let paths = if is_short {
            lines.short_loops()
        } else {
            &lines.loops
        };
        let core = || lines.lines[..lines.core_lines].iter().zip(ceilings);
        let own = |(line, ceiling): (&Line, &Ceiling)| {
            let drop = line.length * ceiling.current;
            let rounding = line.rounding + paths.len() as f32 * f32::EPSILON;
            [drop, drop * rounding * lines.buses[line.child].voltages[1]]
        };
        let drops = Vec::from_iter(core().map(own));
        let size = |path: &Path| {
            let add = |[drop, size]: [f32; 2], &(line, _): &(usize, f32)| {
                [drop + drops[line][0], size + drops[line][1]]
            };
            let [drop, size] = path.iter().fold([0.0; 2], add);
            let rounding = ROUNDING as f32 + (path.len() + paths.len()) as f32 * f32::EPSILON;
            [drop / PI * (1.0 + rounding), size * (4.0 + 4.0 * drop)]
        };
        Self {
            paths,
            is_short,
            sizes: paths.iter().map(size).collect(),
            weights: core()
                .map(|(line, ceiling)| line.length / ceiling.current)
                .collect(),
        }
    }

    /// The prices that put the same price on each line as some for the tree's loops.
    #[inline(always)]
    pub fn prices<S: Simd>(&self, simd: S, prices: &[F32s]) -> Vec<F32s> {
        let mut left = prices.to_vec();
        if !self.is_short {
            return left;
        }
        let mut short = left.clone();
        for (path, price) in self.paths.iter().zip(&mut short).rev() {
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
