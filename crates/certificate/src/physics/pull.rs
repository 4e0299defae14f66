//! Finds how far to pull each witness towards the centre, so that every limit's quadratic holds.
//!
//! Write a limit's quadratic as a symmetric matrix Q, with the centre at index 0. Pulling witness
//! k at odds p_k replaces its unit vector e_k by `e_k + p_k e_0`, and so Q_jk by
//!
//! ```text
//! Q_jk + p_j Q_0k + p_k Q_0j + p_j p_k Q_00
//! ```
//!
//! A cell is safe if, after that, its diagonal and its spokes are not positive, and each other
//! entry is at most the edge's share of `sqrt(Q_jj Q_kk)`. Once every `p_k >= 2 Q_0k / |Q_00|`,
//! no entry is above its first value, and further pulls only lower them. So one pass over the
//! entries that start positive is enough.

use grid::lanes::{F32s, Simd, prelude::*};

use super::skeleton::Edge;
use super::stage::Stage;
use super::tile::{LANES, resize, values};
use super::{CENTRE, Unproven};

/// The smallest step in a witness's odds.
const FIRST_STEP: f64 = 1e-5;
/// What an edge's end of lower rank takes of a step. It isn't zero, so that some step always passes.
const LOWER_RANKS_PART: f64 = 1e-3;

/// The parts of every limit's quadratic that can matter.
#[derive(Clone, Debug, Default)]
pub struct Quadratics {
    /// For each vertex k, Q_kk in the stage's blocks.
    pub vertices: Vec<Vec<F32s>>,
    /// For each vertex k, twice Q_0k.
    spokes: Vec<Vec<f32>>,
    /// The entries off the diagonal that are positive, doubled, with their edge and their limit.
    positive: Vec<(usize, usize, f32)>,
}

/// A witness's odds of the centre, and the position of the limit that raised them most.
#[derive(Clone, Copy, Debug)]
pub struct Odds {
    pub value: f64,
    pub cause: Option<usize>,
    largest_step: f64,
}

impl Odds {
    fn raise(&mut self, step: f64, limit: usize) {
        self.value += step;
        if step > self.largest_step {
            (self.largest_step, self.cause) = (step, Some(limit));
        }
    }
}

impl Quadratics {
    pub fn clear(&mut self, stage: &Stage, vertices: usize) {
        self.vertices.resize_with(vertices, Vec::new);
        self.spokes.resize_with(vertices, Vec::new);
        for (diagonal, spoke) in self.vertices.iter_mut().zip(&mut self.spokes) {
            resize(diagonal, stage.limit_blocks());
            resize(spoke, stage.limit_blocks() * LANES);
        }
        self.positive.clear();
    }

    /// Takes twice Q_jk for each limit, with an edge in each lane.
    #[inline(always)]
    pub fn record<S: Simd>(&mut self, simd: S, (first, edges): (usize, &[Edge]), sums: &[F32s]) {
        for (limit, twice) in sums.iter().enumerate() {
            for lane in
                failing(twice.load(simd).simd_le(0.0).to_bitmask() | u64::MAX << edges.len())
            {
                self.positive.push((first + lane, limit, twice.0[lane]));
            }
        }
        for (lane, edge) in edges.iter().enumerate() {
            if let Some(k) = edge.spoke() {
                for (kept, twice) in self.spokes[k].iter_mut().zip(sums) {
                    *kept = twice.0[lane % LANES];
                }
            }
        }
    }

    /// Fails unless the centre is strictly within every limit.
    pub fn check_centre(&self, stage: &Stage) -> Result<(), Unproven> {
        let broken = (values(&self.vertices[CENTRE]).enumerate())
            .filter(|(_, g)| !(-g).is_normal() || *g > 0.0);
        match broken.max_by(|one, other| one.1.total_cmp(&other.1)) {
            Some((position, _)) => Err(Unproven::centre(stage, position)),
            None => Ok(()),
        }
    }

    /// Odds that make every cell safe, each at least `least`.
    #[inline(always)]
    pub fn odds<S: Simd>(
        &mut self,
        simd: S,
        edges: &[Edge],
        least: f64,
    ) -> Result<Vec<Odds>, Unproven> {
        let start = |vertex| Odds {
            value: if vertex == CENTRE { 0.0 } else { least },
            cause: None,
            largest_step: 0.0,
        };
        let mut odds: Vec<Odds> = (0..self.vertices.len()).map(start).collect();
        for &(index, limit, twice) in &self.positive {
            if let Some(k) = edges[index].spoke() {
                let needed = f64::from(twice) / -at(&self.vertices[CENTRE], limit);
                let step = least_step(|step| odds[k].value + step >= needed)?;
                odds[k].raise(step, limit);
            }
        }
        for (k, odds) in odds.iter_mut().enumerate().skip(1) {
            for (block, g) in self.vertices[k].iter().enumerate() {
                for lane in failing(g.load(simd).simd_le(0.0).to_bitmask()) {
                    let limit = block * LANES + lane;
                    let step =
                        least_step(|step| self.diagonal(limit, k, odds.value + step) <= 0.0)?;
                    odds.raise(step, limit);
                }
            }
        }
        // An edge of a higher rank gains from every pull of a lower one.
        self.positive
            .retain(|&(index, ..)| edges[index].spoke().is_none());
        self.positive.sort_by_key(|&(index, ..)| edges[index].rank);
        for &(index, limit, twice) in &self.positive {
            let Edge {
                ends: [j, k],
                share,
                ..
            } = edges[index];
            let part = if edges[index].lower_rank < edges[index].rank {
                LOWER_RANKS_PART
            } else {
                1.0
            };
            let step = least_step(|step| {
                let (p_j, p_k) = (odds[j].value + part * step, odds[k].value + step);
                let entry = self.pulled(limit, 0.5 * f64::from(twice), [(j, p_j), (k, p_k)]);
                let room = || self.diagonal(limit, j, p_j) * self.diagonal(limit, k, p_k);
                entry <= 0.0 || entry * entry <= share * share * room()
            })?;
            odds[j].raise(part * step, limit);
            odds[k].raise(step, limit);
        }
        Ok(odds)
    }

    fn pulled(&self, limit: usize, entry: f64, [(j, p_j), (k, p_k)]: [(usize, f64); 2]) -> f64 {
        let spokes =
            p_j * f64::from(self.spokes[k][limit]) + p_k * f64::from(self.spokes[j][limit]);
        entry + 0.5 * spokes + p_j * p_k * at(&self.vertices[CENTRE], limit)
    }

    fn diagonal(&self, limit: usize, k: usize, odds: f64) -> f64 {
        self.pulled(limit, at(&self.vertices[k], limit), [(k, odds); 2])
    }
}

fn at(blocks: &[F32s], position: usize) -> f64 {
    blocks[position / LANES].0[position % LANES].into()
}

/// The lanes whose bit is clear. A comparison with a value that isn't a number fails too.
#[inline(always)]
fn failing(passed: u64) -> impl Iterator<Item = usize> {
    let mut left = !(passed as u16);
    std::iter::from_fn(move || {
        let lane = (left != 0).then_some(left.trailing_zeros() as usize);
        left &= left.wrapping_sub(1);
        lane
    })
}

/// A step that passes, and is within a few percent of the least one.
fn least_step(passes: impl Fn(f64) -> bool) -> Result<f64, Unproven> {
    if passes(0.0) {
        return Ok(0.0);
    }
    let mut doubling = (0..64).map(|power| FIRST_STEP * (1_u64 << power) as f64);
    let mut step = doubling
        .find(|&step| passes(step))
        .ok_or(Unproven::IllConditioned)?;
    for share in [0.7, 0.85, 0.92, 0.96] {
        if passes(step * share) {
            step *= share;
        }
    }
    Ok(step)
}
