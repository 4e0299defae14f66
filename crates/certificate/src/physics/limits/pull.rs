//! Finds how far to pull each witness towards the centre, so that every limit's quadratic holds.
//!
//! Write a limit's quadratic as a symmetric matrix Q, with the centre at index 0. Pulling witness
//! k at odds p_k replaces its unit vector e_k by `e_k + p_k e_0`, and so Q_jk by
//!
//! ```text
//! Q_jk + p_j Q_0k + p_k Q_0j + p_j p_k Q_00
//! ```
//!
//! Every cell has the centre, so a further pull only shrinks it, and a cell that was once safe stays so.
//!
//! Most are *plainly* safe: the diagonal and the spokes are not positive, and each other entry is at most the
//! edge's share of `sqrt(Q_jj Q_kk)`. Once `p_k >= 2 Q_0k / |Q_00|` throughout a cell, no entry is above its first
//! value, so only those that failed at first need a look. The other cells are tested by [`elimination`](super::elimination).

use super::elimination::first_failure;
use crate::physics::error::Unproven;
use crate::physics::skeleton::{CENTRE, Edge, Rank, Skeleton};

/// The smallest step in a witness's odds.
const FIRST_STEP: f64 = 1e-5;
/// What the witnesses that aren't to blame take of a step. It isn't zero, so that some step always passes.
const BYSTANDERS_PART: f64 = 1e-3;
/// The share of the centre's room that one spoke may use, and that a cell may up to each rank. The rest is for the ranks above.
const SPOKES_ROOM: f64 = 0.3;
const RANKS_ROOM: [(Rank, f64); 3] = [
    (Rank::Boundary, 0.65),
    (Rank::Inner, 0.85),
    (Rank::Pole, 1.0),
];

/// The quadratics of the limits that fail before any pull.
#[derive(Clone, Debug, Default)]
pub struct Quadratics {
    /// Each of those limits, and where its part of `failing` ends.
    limits: Vec<(usize, usize)>,
    /// For each of them and each vertex k: Q_kk, and twice Q_0k.
    entries: Vec<[f32; 2]>,
    /// The entries off the diagonal that fail, doubled, with their edge.
    failing: Vec<(u32, f32)>,
}

/// One limit's part of those.
#[derive(Clone, Copy)]
struct Quadratic<'a> {
    limit: usize,
    entries: &'a [[f32; 2]],
    failing: &'a [(u32, f32)],
}

/// The odds so far, and working space.
struct Pulls<'a> {
    skeleton: &'a Skeleton,
    twice: &'a dyn Fn(usize, usize) -> f32,
    odds: Vec<f64>,
    is_suspect: Vec<bool>,
    /// A cell's Q, before the pulls and after.
    matrices: [Vec<f64>; 2],
}

impl Quadratics {
    pub fn clear(&mut self) {
        self.limits.clear();
        self.entries.clear();
        self.failing.clear();
    }

    /// Takes twice a failing entry of the next limit that is kept.
    pub fn enter(&mut self, edge: usize, twice: f32) {
        self.failing.push((edge as u32, twice));
    }

    /// Takes Q_kk and twice Q_0k for each vertex. Q_00 must be negative.
    pub fn keep(&mut self, limit: usize, entries: impl Iterator<Item = [f32; 2]>) {
        self.limits.push((limit, self.failing.len()));
        self.entries.extend(entries);
    }

    fn each(&self, vertices: usize) -> impl Iterator<Item = Quadratic<'_>> {
        let (mut start, entries) = (0, self.entries.chunks_exact(vertices));
        (self.limits.iter().zip(entries)).map(move |(&(limit, end), entries)| Quadratic {
            limit,
            entries,
            failing: &self.failing[std::mem::replace(&mut start, end)..end],
        })
    }

    /// Each vertex's odds of the centre, which make every cell safe. `twice` gives any limit's doubled entry for any edge.
    pub fn odds(
        &self,
        skeleton: &Skeleton,
        twice: &dyn Fn(usize, usize) -> f32,
    ) -> Result<Vec<f64>, Unproven> {
        let vertices = skeleton.vertices.len();
        let mut pulls = Pulls {
            skeleton,
            twice,
            odds: vec![0.0; vertices],
            is_suspect: Vec::new(),
            matrices: Default::default(),
        };
        for quadratic in self.each(vertices) {
            for k in 1..vertices {
                if !quadratic.is_plain_at(k, pulls.odds[k]) {
                    pulls.mend(quadratic, &[k], SPOKES_ROOM, BYSTANDERS_PART)?;
                }
            }
        }
        // An edge of a higher rank gains from every pull of a lower one.
        for (rank, room) in RANKS_ROOM {
            for quadratic in self.each(vertices) {
                pulls.mend_edges(quadratic, rank, room)?;
            }
            for quadratic in self.each(vertices) {
                pulls.mend_cells(quadratic, rank, room)?;
            }
        }
        Ok(pulls.odds)
    }
}

impl Quadratic<'_> {
    fn entry(self, k: usize) -> [f64; 2] {
        self.entries[k].map(f64::from)
    }

    fn pulled(self, entry: f64, [(j, p_j), (k, p_k)]: [(usize, f64); 2]) -> f64 {
        let spokes = p_j * self.entry(k)[1] + p_k * self.entry(j)[1];
        entry + 0.5 * spokes + p_j * p_k * self.entry(CENTRE)[0]
    }

    fn diagonal(self, k: usize, odds: f64) -> f64 {
        self.pulled(self.entry(k)[0], [(k, odds); 2])
    }

    /// Whether a vertex's own entry passes, and its pull has raised no other.
    fn is_plain_at(self, k: usize, odds: f64) -> bool {
        self.entry(k)[1] + odds * self.entry(CENTRE)[0] <= 0.0 && self.diagonal(k, odds) <= 0.0
    }

    fn is_plain_along(self, edge: &Edge, twice: f32, odds: &[f64]) -> bool {
        let ends @ [(j, p_j), (k, p_k)] = edge.ends.map(|end| (end, odds[end]));
        let entry = self.pulled(0.5 * f64::from(twice), ends);
        let room = || self.diagonal(j, p_j) * self.diagonal(k, p_k);
        entry <= 0.0 || entry * entry <= edge.share * edge.share * room()
    }
}

impl Pulls<'_> {
    /// Mends each edge whose higher end has this rank, by itself. Ends of one rank share the pull.
    fn mend_edges(&mut self, quadratic: Quadratic, rank: Rank, room: f64) -> Result<(), Unproven> {
        for &(edge, twice) in quadratic.failing {
            let edge = &self.skeleton.edges[edge as usize];
            let is_due = edge.ranks[1] == rank && edge.spoke().is_none();
            if is_due && !quadratic.is_plain_along(edge, twice, &self.odds) {
                let part = BYSTANDERS_PART.max(f64::from(edge.ranks[0] == rank));
                self.mend(quadratic, &edge.ends, room, part)?;
            }
        }
        Ok(())
    }

    /// Makes every cell safe, as far as its vertices up to this rank go.
    fn mend_cells(&mut self, quadratic: Quadratic, rank: Rank, room: f64) -> Result<(), Unproven> {
        let (skeleton, odds) = (self.skeleton, &self.odds);
        let is_suspect = |k: usize| skeleton.ranks[k] <= rank && !quadratic.is_plain_at(k, odds[k]);
        self.is_suspect.clear();
        self.is_suspect.extend((0..odds.len()).map(is_suspect));
        for &(edge, twice) in quadratic.failing {
            let edge = &skeleton.edges[edge as usize];
            let is_due = edge.ranks[1] <= rank && edge.spoke().is_none();
            self.is_suspect[edge.ends[0]] |= is_due && !quadratic.is_plain_along(edge, twice, odds);
        }
        if !self.is_suspect.contains(&true) {
            return Ok(());
        }
        for cell in skeleton.cells() {
            if cell.iter().any(|&k| self.is_suspect[k]) {
                let count = cell.partition_point(|&k| skeleton.ranks[k] <= rank);
                self.mend(quadratic, &cell[..count], room, BYSTANDERS_PART)?;
            }
        }
        Ok(())
    }

    /// Pulls some vertices until their cell is safe with a share of the centre's `room`. The first that
    /// fails is to blame, and those before it take a `part` of its step.
    fn mend(
        &mut self,
        quadratic: Quadratic,
        cell: &[usize],
        room: f64,
        part: f64,
    ) -> Result<(), Unproven> {
        let ([first, pulled], size) = (&mut self.matrices, cell.len() + 1);
        first.resize(size * size, 0.0);
        pulled.resize(size * size, 0.0);
        for (row, &j) in cell.iter().enumerate() {
            first[row * size + row] = quadratic.entry(j)[0];
            for (column, &k) in cell.iter().enumerate().skip(row + 1) {
                let twice = (self.twice)(quadratic.limit, self.skeleton.edge(j, k));
                first[row * size + column] = 0.5 * f64::from(twice);
            }
        }
        let mut failure = |odds: &[f64], blamed: usize, step: f64| {
            let end = |place: usize| {
                (
                    cell[place],
                    odds[cell[place]] + step * taken(place, blamed, part),
                )
            };
            let central = quadratic.entry(CENTRE)[0];
            for row in 0..cell.len() {
                let own @ (j, p_j) = end(row);
                for column in row..cell.len() {
                    let place = row * size + column;
                    pulled[place] = quadratic.pulled(first[place], [own, end(column)]);
                }
                pulled[row * size + cell.len()] = 0.5 * quadratic.entry(j)[1] + p_j * central;
            }
            pulled[size * size - 1] = room * central;
            first_failure(pulled, size)
        };
        while let Some(blamed) = failure(&self.odds, 0, 0.0) {
            let passes = |step| failure(&self.odds, blamed, step).is_none_or(|it| it > blamed);
            let step = least_step(passes)?;
            for (place, &k) in cell.iter().enumerate() {
                self.odds[k] += step * taken(place, blamed, part);
            }
        }
        Ok(())
    }
}

/// The share of a step that the vertex at some place in a cell takes.
fn taken(place: usize, blamed: usize, part: f64) -> f64 {
    if place < blamed {
        part
    } else {
        f64::from(place == blamed)
    }
}

/// A step that passes, and is within a few percent of the least one.
fn least_step(mut passes: impl FnMut(f64) -> bool) -> Result<f64, Unproven> {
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

#[cfg(test)]
mod tests;
