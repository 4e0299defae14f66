//! Factors a positive definite matrix whose blocks each meet only the next, by cyclic reduction.
//!
//! Each level eliminates every other block that is left. That is nearly three times the work of going along the band, but all cores share it.

use crate::crew::Crew;
use crate::dense::{Cholesky, Dense};
use crate::lanes::*;

pub struct Block {
    pub own: Dense,
    /// What each pivot is known to be at least.
    pub least_pivots: Vec<f64>,
    /// Its columns are the next block's.
    pub onward: Dense,
}

struct Eliminated {
    factor: Cholesky,
    /// Where it meets the block before and the one after, divided by that.
    sides: [Dense; 2],
}

/// For each level, its blocks at even places.
#[derive(Default)]
pub struct Band(Vec<Vec<Eliminated>>);

impl Band {
    pub fn factor(crew: &Crew, mut blocks: Vec<Block>) -> Self {
        let mut levels = Vec::new();
        while !blocks.is_empty() {
            let [even, mut odd] = by_turns(blocks);
            let level = crew.map(even.into_iter().enumerate(), |(at, block)| {
                let before = at.checked_sub(1).map(|at| odd[at].onward.transposed());
                let mut sides = [before.unwrap_or_default(), block.onward];
                let factor = Cholesky::new(block.own, &block.least_pivots);
                sides.iter_mut().for_each(|it| factor.divide(it));
                Eliminated { factor, sides }
            });
            let parts = odd.iter_mut().flat_map(|it| [&mut it.own, &mut it.onward]);
            crew.map(parts.enumerate(), |(index, part)| {
                let (before, after) = (
                    &level[index / 2].sides[1],
                    level.get(index / 2 + 1).map(|it| &it.sides),
                );
                if index % 2 == 0 {
                    [before]
                        .into_iter()
                        .chain(after.map(|it| &it[0]))
                        .for_each(|it| part.subtract(it, it));
                } else if let Some([near, far]) = after {
                    *part = Dense::zero(near.panels(), far.panels());
                    part.subtract(near, far);
                }
            });
            levels.push(level);
            blocks = odd;
        }
        Self(levels)
    }

    /// There is a list for each block.
    pub fn solve(&self, crew: &Crew, mut lists: Vec<Vec<F64s>>) -> Vec<Vec<F64s>> {
        let mut halfway = Vec::new();
        for level in &self.0 {
            let [mut even, mut odd] = by_turns(lists);
            let pushes = crew.map(level.iter().zip(&mut even), |(block, x)| {
                block.factor.forwards(x);
                block.sides.each_ref().map(|side| {
                    let mut sums = vec![F64s::ZERO; side.panels()];
                    side.push(x, &mut sums);
                    sums
                })
            });
            for (sums, pushes) in odd.iter_mut().zip(pushes.as_flattened()[1..].chunks(2)) {
                for push in pushes {
                    for (sum, more) in sums.iter_mut().zip(push) {
                        *sum = by_lane(|lane| sum.0[lane] + more.0[lane]);
                    }
                }
            }
            halfway.push(even);
            lists = odd;
        }
        for (level, mut even) in self.0.iter().zip(halfway).rev() {
            crew.map(
                level.iter().zip(&mut even).enumerate(),
                |(at, (block, x))| {
                    for (side, beside) in block.sides.iter().zip([at.wrapping_sub(1), at]) {
                        lists.get(beside).inspect(|known| side.pull(known, x));
                    }
                    block.factor.backwards(x);
                },
            );
            let mut odd = lists.into_iter();
            lists = even
                .into_iter()
                .flat_map(|it| [Some(it), odd.next()])
                .flatten()
                .collect();
        }
        lists
    }
}

/// Those at even places, and the others.
fn by_turns<T>(all: Vec<T>) -> [Vec<T>; 2] {
    let mut halves = [Vec::new(), Vec::new()];
    for (at, item) in all.into_iter().enumerate() {
        halves[at % 2].push(item);
    }
    halves
}

/// With zero in the spare lanes.
pub fn in_lanes(size: usize, value: impl Fn(usize) -> f64) -> impl Iterator<Item = F64s> {
    let lane = move |at: usize| if at < size { value(at) } else { 0.0 };
    (0..size)
        .step_by(LANES)
        .map(move |first| by_lane(|at| lane(first + at)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_of_any_size_solve() {
        let sizes = [3, 41, 8, 0, 17, 9, 0];
        let own = |block: usize, a: usize, b: usize| match a == b {
            true => 70.0,
            false => ((block + a * b + a + b) as f64).sin(),
        };
        let next = |block: usize, a: usize, b: usize| ((block + 3 * a + b * b) as f64).cos();
        let blocks = (0..)
            .zip(sizes.array_windows())
            .map(|(at, &[size, next_size])| Block {
                own: Dense::from_fn(size, size, |a, b| own(at, a, b)),
                least_pivots: vec![1e-9; size],
                onward: Dense::from_fn(size, next_size, |a, b| next(at, a, b)),
            });
        let ones = sizes[..sizes.len() - 1]
            .iter()
            .map(|size| in_lanes(*size, |_| 1.0).collect());
        let x = Crew::with(2, |crew| {
            Band::factor(crew, blocks.collect()).solve(crew, ones.collect())
        });
        let times = |at: usize, entry: &dyn Fn(usize) -> f64| {
            (0..sizes[at])
                .map(|b| entry(b) * x[at][b / LANES].0[b % LANES])
                .sum::<f64>()
        };
        for (at, a) in (0..sizes.len()).flat_map(|at| (0..sizes[at]).map(move |a| (at, a))) {
            let before = (at.checked_sub(1)).map_or(0.0, |at| times(at, &|b| next(at, b, a)));
            let product =
                before + times(at, &|b| own(at, a, b)) + times(at + 1, &|b| next(at, a, b));
            assert!((product - 1.0).abs() < 1e-12, "{at} {a}: {product}");
        }
    }
}
