//! The last resort, which trusts no model of the triangulation.

use grid::Complex;

use super::{CORNERS, Spot, Weights, nearest_in_flat};

/// A part of a triangle, with the true exchanges at its corners.
#[derive(Clone, Copy)]
struct Piece {
    triangle: usize,
    corners: [(Weights, Complex); 3],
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
pub fn quarter(
    triangles: usize,
    target: Complex,
    beam: usize,
    enough: f64,
    mut exchanges: impl FnMut(&[Spot]) -> Vec<Complex>,
) -> (Spot, f64) {
    let mut measure = |spots: Vec<Spot>| {
        let made = exchanges(&spots);
        let piece = |(spots, made): (&[Spot], &[Complex])| Piece {
            triangle: spots[0].triangle,
            corners: [0, 1, 2].map(|k| (spots[k].weights, made[k])),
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
    for _ in 0..16 {
        pieces.sort_by(|a, b| a.nearest(target).1.total_cmp(&b.nearest(target).1));
        pieces.truncate(beam);
        let guess = pieces[0].nearest(target).0;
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
            [[a, ab, ca], [ab, b, bc], [ca, bc, c], [bc, ca, ab]]
                .map(|corners| Piece { corners, ..*piece })
        });
        pieces = quarters.collect();
    }
    best
}
