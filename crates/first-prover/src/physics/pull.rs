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
//! entries that fail at first is enough.

use super::skeleton::{Edge, Rank};
use super::{CENTRE, Unproven};

/// The smallest step in a witness's odds.
const FIRST_STEP: f64 = 1e-5;
/// What an edge's end of lower rank takes of a step. It isn't zero, so that some step always passes.
const LOWER_RANKS_PART: f64 = 1e-3;

/// The quadratics of the limits that fail before any pull.
#[derive(Clone, Debug, Default)]
pub struct Quadratics {
    vertices: usize,
    /// For each of those limits and each vertex k: Q_kk, and twice Q_0k.
    entries: Vec<[f32; 2]>,
    /// The entries off the diagonal that fail, doubled, with their edge and their limit's index.
    failing: Vec<(u32, u32, f32)>,
}

impl Quadratics {
    pub fn clear(&mut self, vertices: usize) {
        self.vertices = vertices;
        self.entries.clear();
        self.failing.clear();
    }

    /// Takes twice a failing entry of the next limit that is kept.
    pub fn enter(&mut self, edge: usize, twice: f32) {
        let limit = self.entries.len() / self.vertices;
        self.failing.push((edge as u32, limit as u32, twice));
    }

    /// Takes Q_kk and twice Q_0k for each vertex. Q_00 must be negative.
    pub fn keep(&mut self, entries: impl Iterator<Item = [f32; 2]>) {
        self.entries.extend(entries);
    }

    /// Each vertex's odds of the centre, which make every cell safe.
    pub fn odds(&self, edges: &[Edge]) -> Result<Vec<f64>, Unproven> {
        let mut odds = vec![0.0; self.vertices];
        let failing = || {
            let read = |&(edge, limit, twice): &(u32, u32, f32)| {
                (&edges[edge as usize], limit as usize, f64::from(twice))
            };
            self.failing.iter().map(read)
        };
        for (edge, limit, twice) in failing() {
            if let Some(k) = edge.spoke() {
                let needed = twice / -self.entry(limit, CENTRE)[0];
                odds[k] = needed.max(odds[k]);
            }
        }
        for (limit, entries) in self.entries.chunks_exact(self.vertices).enumerate() {
            for k in (0..self.vertices).filter(|&k| entries[k][0] > 0.0) {
                odds[k] += least_step(|step| self.diagonal(limit, k, odds[k] + step) <= 0.0)?;
            }
        }
        // An edge of a higher rank gains from every pull of a lower one.
        for rank in [Rank::Rim, Rank::Inner, Rank::Pole] {
            let is_due = |edge: &Edge| edge.ranks[1] == rank && edge.spoke().is_none();
            for (edge, limit, twice) in failing().filter(|(edge, ..)| is_due(edge)) {
                let ([j, k], share) = (edge.ends, edge.share);
                let part = if edge.ranks[0] < rank {
                    LOWER_RANKS_PART
                } else {
                    1.0
                };
                let step = least_step(|step| {
                    let (p_j, p_k) = (odds[j] + part * step, odds[k] + step);
                    let entry = self.pulled(limit, 0.5 * twice, [(j, p_j), (k, p_k)]);
                    let room = || self.diagonal(limit, j, p_j) * self.diagonal(limit, k, p_k);
                    entry <= 0.0 || entry * entry <= share * share * room()
                })?;
                odds[j] += part * step;
                odds[k] += step;
            }
        }
        Ok(odds)
    }

    fn entry(&self, limit: usize, k: usize) -> [f64; 2] {
        self.entries[limit * self.vertices + k].map(f64::from)
    }

    fn pulled(&self, limit: usize, entry: f64, [(j, p_j), (k, p_k)]: [(usize, f64); 2]) -> f64 {
        let spokes = p_j * self.entry(limit, k)[1] + p_k * self.entry(limit, j)[1];
        entry + 0.5 * spokes + p_j * p_k * self.entry(limit, CENTRE)[0]
    }

    fn diagonal(&self, limit: usize, k: usize, odds: f64) -> f64 {
        self.pulled(limit, self.entry(limit, k)[0], [(k, odds); 2])
    }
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
