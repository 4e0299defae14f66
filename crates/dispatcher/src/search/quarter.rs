//! The last resort, which trusts no model of the triangulation.

use std::cell::Cell;

use grid::Complex;

use super::{CORNERS, Spot, Weights, nearest_in_flat};

const MOST_ROUNDS: usize = 16;
/// With no bound on its bends, a search may need this many times as long, since it goes back.
const BACKTRACKING: usize = 8;
/// For each place in the beam, a piece may stray from flat by this share of its longest side, beyond what its parent's edges showed.
/// A zigzag's middle shows nothing, so a wider search takes less on trust.
const UNSEEN_BEND: f64 = 0.006;

thread_local! {
    static SEARCHES: Cell<usize> = const { Cell::new(0) };
}

/// How many of the slowest searches among a proof's blends this thread has made. One can take seconds.
pub fn slow_searches() -> usize {
    SEARCHES.get()
}

/// A part of a triangle, with the true exchanges at its corners.
#[derive(Clone, Copy)]
struct Piece {
    triangle: usize,
    corners: [(Weights, Complex); 3],
    /// About how far its blends may lie from flat.
    stray: f64,
}

impl Piece {
    fn nearest(&self, target: Complex) -> (Spot, f64) {
        let (local, miss) = nearest_in_flat(self.corners.map(|corner| corner.1), target);
        let weight = |k: usize| {
            self.corners
                .iter()
                .zip(local)
                .map(|(corner, share)| corner.0[k] * share)
                .sum()
        };
        (
            Spot {
                triangle: self.triangle,
                weights: [0, 1, 2].map(weight),
            },
            miss,
        )
    }
}

/// The slow, sure search for thin or folded triangulations: quarters the triangles again and again by true
/// power flows, keeping the `beam` pieces nearest to the target. Returns the best spot and its miss.
///
/// Knees crease a triangulation, and a crease near the target would take the whole beam. So one that `has_knees` keeps
/// every piece that may hold the target, and takes first those that are nearest for how far they may stray.
pub fn quarter(
    triangles: usize,
    target: Complex,
    (beam, has_knees): (usize, bool),
    enough: f64,
    mut exchanges: impl FnMut(&[Spot]) -> Vec<Complex>,
) -> (Spot, f64) {
    SEARCHES.set(SEARCHES.get() + 1);
    let mut measure = |spots: Vec<Spot>| {
        let made = exchanges(&spots);
        let piece = |(spots, made): (&[Spot], &[Complex])| Piece {
            triangle: spots[0].triangle,
            corners: [0, 1, 2].map(|k| (spots[k].weights, made[k])),
            stray: f64::INFINITY,
        };
        spots
            .chunks(3)
            .zip(made.chunks(3))
            .map(piece)
            .collect::<Vec<_>>()
    };
    let whole = |triangle| CORNERS.map(|weights| Spot { triangle, weights });
    let mut pieces = measure((0..triangles).flat_map(whole).collect());
    let mut best = (Spot::default(), f64::INFINITY);
    let (mut waiting, unseen) = (Vec::new(), (UNSEEN_BEND * beam as f64).min(1.0));
    let rank = |it: &Piece| it.nearest(target).1 / if has_knees { it.stray } else { 1.0 };
    for round in 0..MOST_ROUNDS * if has_knees { BACKTRACKING } else { 1 } {
        if has_knees {
            pieces.append(&mut waiting);
            pieces.retain(|it| rank(it) <= 1.0);
        }
        pieces.sort_by(|a, b| rank(a).total_cmp(&rank(b)));
        if pieces.len() > beam && (round > 0 || !has_knees) {
            waiting = pieces.split_off(beam);
        }
        let Some(first) = pieces.first() else { break };
        let guess = first.nearest(target).0;
        let middles = pieces.iter().flat_map(|piece| {
            [[1, 2], [2, 0], [0, 1]].map(|[j, k]| Spot {
                triangle: piece.triangle,
                weights: [0, 1, 2].map(|i| piece.corners[j].0[i].midpoint(piece.corners[k].0[i])),
            })
        });
        let middles = measure(middles.chain([guess; 3]).collect());
        let miss = (middles[pieces.len()].corners[0].1 - target).norm();
        if miss < best.1 {
            best = (guess, miss);
        }
        if miss <= enough {
            break;
        }
        let quarters = pieces.iter().zip(middles).flat_map(|(piece, middle)| {
            let ([a, b, c], [bc, ca, ab]) = (piece.corners, middle.corners);
            let strays = [[b, c, bc], [c, a, ca], [a, b, ab]].map(|edge| {
                let [tail, head, middle] = edge.map(|it| it.1);
                (middle - (tail + head) / 2.0).norm() + unseen * (head - tail).norm()
            });
            let stray = strays.into_iter().fold(enough, f64::max);
            [[a, ab, ca], [ab, b, bc], [ca, bc, c], [bc, ca, ab]].map(|corners| Piece {
                corners,
                stray,
                ..*piece
            })
        });
        pieces = quarters.collect();
    }
    best
}
