//! A period's Newton matrix with more nodes and entries than the grid's own pattern has.
//!
//! In the grid's order, an entry between distant buses would fill in much of the factor. So this has
//! its own order, and the grid's part is copied in.

use super::block::{Block, PRICE, Vector};
use crate::sparse::{Pattern, elimination_order};

/// A port that nothing feeds with P, or with Q, would have a minor of zero. Its two negative eigenvalues
/// would go uncounted, and hide as many where the grid bends the wrong way.
const LEAST_GIVE: f64 = 1e-14;

pub struct Wide {
    pub pattern: Pattern,
    /// Each node's place in the order.
    ranks: Vec<u32>,
    /// Where each entry of the grid's own matrix goes that isn't only fill.
    copies: Vec<(u32, Spot)>,
}

/// Where the block for two nodes is kept, and whether transposed.
#[derive(Clone, Copy)]
pub struct Spot(u32, bool);

impl Spot {
    /// In the grid's own pattern.
    pub fn narrow(pattern: &Pattern, row: usize, column: usize) -> Self {
        Self(pattern.position(row, column) as u32, row < column)
    }

    /// Has a node draw its first two unknowns, as P and Q.
    pub fn balance(self, blocks: &mut [Block]) {
        let block = &mut blocks[self.0 as usize].0;
        (block[PRICE][0], block[PRICE + 1][1]) = (1.0, 1.0);
        (block[PRICE][PRICE], block[PRICE + 1][PRICE + 1]) = (-LEAST_GIVE, -LEAST_GIVE);
    }

    /// Adds to two rows and two columns, from the `first`.
    #[inline(always)]
    pub fn add(self, blocks: &mut [Block], first: usize, value: impl Fn(usize, usize) -> f64) {
        let block = &mut blocks[self.0 as usize].0;
        for (row, column) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let (i, j) = if self.1 { (column, row) } else { (row, column) };
            block[first + i][first + j] += value(row, column);
        }
    }
}

impl Wide {
    /// `own` has the pairs of the `narrow` pattern, and `more` the others.
    pub fn new(
        narrow: &Pattern,
        own: &[(usize, usize)],
        size: usize,
        more: &[(usize, usize)],
    ) -> Self {
        let pairs = || own.iter().chain(more).copied();
        let mut ranks = vec![0; size];
        for (rank, node) in (0..).zip(elimination_order(size, pairs())) {
            ranks[node] = rank;
        }
        let ranked = pairs().map(|(a, b)| (ranks[a] as usize, ranks[b] as usize));
        let mut wide = Self {
            pattern: Pattern::new(size, ranked),
            ranks,
            copies: Vec::new(),
        };
        let diagonal = (0..narrow.size()).map(|bus| (bus, bus));
        let copy =
            |(a, b): (usize, usize)| (narrow.position(a, b) as u32, wide.spot(a.max(b), a.min(b)));
        wide.copies = diagonal.chain(own.iter().copied()).map(copy).collect();
        wide.copies.sort_unstable_by_key(|it| it.0);
        wide.copies.dedup_by_key(|it| it.0);
        wide
    }

    /// A node's place in the order of elimination.
    pub fn rank(&self, node: usize) -> usize {
        self.ranks[node] as usize
    }

    pub fn joins(&self, a: usize, b: usize) -> bool {
        let (a, b) = (self.ranks[a], self.ranks[b]);
        let column = &self.pattern.rows()[self.pattern.column(a.min(b) as usize)];
        a == b || column.binary_search(&a.max(b)).is_ok()
    }

    /// Of the block whose rows are the first's.
    pub fn spot(&self, row: usize, column: usize) -> Spot {
        let (row, column) = (self.ranks[row] as usize, self.ranks[column] as usize);
        Spot::narrow(&self.pattern, row, column)
    }

    pub fn copy(&self, narrow: &[Block], blocks: &mut Vec<Block>) {
        blocks.clear();
        blocks.reserve_exact(self.pattern.entries());
        blocks.resize(self.pattern.entries(), Block::default());
        for &(from, Spot(to, is_transposed)) in &self.copies {
            let block = &narrow[from as usize];
            blocks[to as usize] = match is_transposed {
                true => block.mirrored(),
                false => *block,
            };
        }
    }

    pub fn ranked(&self, x: &[Vector]) -> Vec<Vector> {
        let mut ranked = vec![[0.0; 4]; x.len()];
        for (value, rank) in x.iter().zip(&self.ranks) {
            ranked[*rank as usize] = *value;
        }
        ranked
    }

    pub fn unranked(&self, x: &[Vector]) -> Vec<Vector> {
        self.ranks.iter().map(|rank| x[*rank as usize]).collect()
    }
}
