//! Which witnesses share a cell. Halving an edge makes its middle one more witness, and cuts each of its cells in two.

use std::collections::{BTreeMap, BTreeSet};

use crate::budget::Tally;
use crate::{Budget, Cause, Cells};

/// Usually, and where whole stars are halved. A false claim soon has that many.
const MOST_CELLS: [usize; 2] = [50_000, 3_000];
/// What a term's sweeps cost at each bus, and what one face of a cell does, in a [`Budget`]'s visits.
const SWEEP_VISITS: usize = 8;
const FACE_VISITS: usize = 16;

/// A *star* is the witnesses of all cells that have some vertex or edge. Only their blends give its term any weight.
pub type Star = BTreeSet<usize>;

/// Pairs of witnesses, the lower first.
pub type Edges = BTreeSet<[usize; 2]>;

/// A blend of the given witnesses.
pub type Weights = BTreeMap<usize, f64>;

#[derive(Clone, Default)]
pub struct Skeleton {
    /// The pieces of each triangle with the poles.
    pub cells: Vec<Vec<usize>>,
    /// Each witness that is in a cell.
    pub vertices: BTreeMap<usize, Star>,
    /// Each two that share one, the lower first.
    pub edges: BTreeMap<[usize; 2], Star>,
    /// Each witness as a blend of the given ones. Up to 52 halvings deep, its weights are exact.
    pub weights: Vec<Weights>,
    /// Whether errors are followed outwards from each limit that fails, and a witness that fails has its edges blamed.
    pub is_last_resort: bool,
    pub budget: Budget,
    /// Each edge that was halved, in turn, with its middle.
    halved: Vec<([usize; 2], usize)>,
}

impl Skeleton {
    pub fn new(given: &Cells) -> Result<Self, Cause> {
        let cells = Vec::from_iter(
            given
                .triangles
                .iter()
                .map(|it| [it, &given.poles[..]].concat()),
        );
        let is_whole = |cell: &Vec<usize>| {
            let is_new = |(place, k): (usize, &usize)| !cell[..place].contains(k);
            cell.iter().all(|&k| k < given.witnesses.len()) && cell.iter().enumerate().all(is_new)
        };
        if cells.is_empty() || !cells.iter().all(is_whole) {
            return Err(Cause::Malformed("its cells don't fit its witnesses"));
        }
        let mut skeleton = Self {
            weights: Vec::from_iter((0..given.witnesses.len()).map(|k| [(k, 1.0)].into())),
            ..Self::default()
        };
        skeleton.join(cells);
        Ok(skeleton)
    }

    /// One witness, with nothing round it.
    pub fn lone() -> Self {
        let mut skeleton = Self {
            weights: vec![[(0, 1.0)].into()],
            ..Self::default()
        };
        skeleton.join(vec![vec![0]]);
        skeleton
    }

    /// The cells then hold the same blends as before. `None` if there are no edges, or the cells grow too many.
    pub fn halve(&mut self, edges: Edges) -> Option<()> {
        let mut cells = edges.first().map(|_| self.cells.clone())?;
        for edge in edges {
            self.halved.push((edge, self.weights.len()));
            cut(&mut cells, (edge, self.weights.len()));
            self.weights.push(middle(&self.weights, edge));
            (cells.len() <= MOST_CELLS[usize::from(self.is_last_resort)]).then_some(())?;
        }
        self.join(cells);
        Some(())
    }

    /// Takes about one proof's work from the budget, in a network of that `size`.
    pub fn charge(&self, size: usize) -> Result<Tally<'_>, Cause> {
        let stars = self.vertices.values().chain(self.edges.values());
        let faces = self.cells.iter().map(|it| FACE_VISITS << it.len());
        (self.budget).afford(
            stars
                .map(|it| (it.len() + SWEEP_VISITS) * size)
                .chain(faces)
                .sum(),
        )
    }

    /// The edges to blame for the witnesses that fail. Their own terms take their gains over their stars, which halving shrinks.
    pub fn blamed_for(&self, fails: impl Fn(&usize) -> bool) -> Edges {
        let edges = self.edges.keys().filter(|_| self.is_last_resort);
        edges.filter(|it| it.iter().any(&fails)).copied().collect()
    }

    /// What the halvings make of a cell, or of some of its witnesses.
    pub fn pieces(&self, whole: &[usize]) -> Vec<Vec<usize>> {
        let mut pieces = vec![whole.to_vec()];
        self.halved.iter().for_each(|&it| cut(&mut pieces, it));
        pieces
    }

    fn join(&mut self, cells: Vec<Vec<usize>>) {
        let (mut vertices, mut edges) = (BTreeMap::<_, Star>::new(), BTreeMap::<_, Star>::new());
        for cell in &cells {
            for &k in cell {
                vertices.entry(k).or_default().extend(cell);
                for &j in cell.iter().filter(|&&j| j < k) {
                    edges.entry([j, k]).or_default().extend(cell);
                }
            }
        }
        (self.cells, self.vertices, self.edges) = (cells, vertices, edges);
    }
}

pub fn middle(all: &[Weights], edge: [usize; 2]) -> Weights {
    let mut weights = Weights::new();
    for (&given, weight) in edge.iter().flat_map(|&k| &all[k]) {
        *weights.entry(given).or_default() += 0.5 * weight;
    }
    weights
}

/// Each cell that has the edge gives way to two, with its middle in place of either end.
pub fn cut(cells: &mut Vec<impl AsMut<[usize]> + Clone>, (edge, middle): ([usize; 2], usize)) {
    for index in 0..cells.len() {
        let cell = cells[index].as_mut();
        if let [Some(j), Some(k)] = edge.map(|k| cell.iter().position(|&it| it == k)) {
            let mut other = cells[index].clone();
            (cells[index].as_mut()[j], other.as_mut()[k]) = (middle, middle);
            cells.push(other);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IteratorRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::Witness;
    use crate::quadratic::solve;

    #[test]
    fn after_any_halvings_each_blend_is_one_of_a_piece_of_its_own_witnesses() {
        let witness = Witness {
            outputs: Default::default(),
            energy_use: 0.0,
            nudge_mva: grid::Complex::ZERO,
        };
        let cells = Cells {
            witnesses: vec![witness; 6],
            triangles: vec![[0, 1, 2], [0, 2, 3]],
            poles: vec![4, 5],
        };
        for seed in 0..100 {
            let (mut skeleton, random) = (
                Skeleton::new(&cells).unwrap(),
                &mut ChaCha8Rng::seed_from_u64(seed),
            );
            for _ in 0..3 {
                let edges = skeleton.edges.keys().copied().choose_multiple(random, 3);
                skeleton.halve(Edges::from_iter(edges)).unwrap();
            }
            for whole in [&[0, 2, 3, 4, 5][..], &[1, 2, 4, 5]] {
                let blend =
                    Vec::from_iter(whole.iter().map(|k| (k, random.random_range(0.0..1.0))));
                let holds = |piece: &&Vec<usize>| {
                    let row = |&(given, sum): &(&usize, f64)| {
                        let each = piece
                            .iter()
                            .map(|&k| skeleton.weights[k].get(given).map_or(0.0, |&it| it));
                        each.chain([sum]).collect()
                    };
                    solve(blend.iter().map(row).collect())
                        .iter()
                        .all(|&it| it >= 0.0)
                };
                let pieces = skeleton.pieces(whole);
                let [piece] = Vec::from_iter(pieces.iter().filter(holds))[..] else {
                    panic!("seed {seed}: not just one piece has the blend");
                };
                assert!((skeleton.cells.iter()).any(|cell| piece.iter().all(|k| cell.contains(k))));
            }
            assert!((skeleton.weights.iter()).all(|it| it.values().sum::<f64>() == 1.0));
        }
    }
}
