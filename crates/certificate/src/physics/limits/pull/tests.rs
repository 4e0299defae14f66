//! Holds the pulls against a search of each cell, for quadratics of no particular network.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

type Matrix = Vec<Vec<f32>>;

fn odds(skeleton: &Skeleton, limits: &[Matrix]) -> Vec<f64> {
    let twice = |limit: usize, edge: usize| {
        let [j, k] = skeleton.edges[edge].ends;
        2.0 * limits[limit][j][k]
    };
    let mut quadratics = Quadratics::default();
    for (limit, q) in limits.iter().enumerate() {
        for edge in (0..skeleton.edges.len()).filter(|&it| twice(limit, it) > 0.0) {
            quadratics.enter(edge, twice(limit, edge));
        }
        quadratics.keep(limit, (0..q.len()).map(|k| [q[k][k], 2.0 * q[CENTRE][k]]));
    }
    quadratics.odds(skeleton, &twice).unwrap()
}

/// The most that a climb from a random blend finds in a cell of pulled vertices.
fn climb(q: &Matrix, cell: &[usize], odds: &[f64], random: &mut ChaCha8Rng) -> f64 {
    let value = |shares: &[f64]| {
        let mut weights = vec![0.0; q.len()];
        for (&k, share) in cell.iter().chain(&[CENTRE]).zip(shares) {
            weights[k] += share / (1.0 + odds[k]);
            weights[CENTRE] += share * odds[k] / (1.0 + odds[k]);
        }
        let rows = q.iter().zip(&weights);
        let terms = rows.flat_map(|(row, a)| {
            row.iter()
                .zip(&weights)
                .map(move |(&q, b)| f64::from(q) * a * b)
        });
        terms.sum::<f64>() / shares.iter().sum::<f64>().powi(2)
    };
    let mut shares = Vec::from_iter((0..=cell.len()).map(|_| random.random::<f64>()));
    for _ in 0..150 {
        let mut next = shares.clone();
        next[random.random_range(0..=cell.len())] *= random.random_range(-2.0..2.0_f64).exp();
        if value(&next) > value(&shares) {
            shares = next;
        }
    }
    value(&shares)
}

#[test]
fn no_blend_of_the_pulled_vertices_breaks_a_limit() {
    let skeleton = Skeleton::new(&[[1, 2, 3], [1, 3, 4], [1, 4, 2]], &[5, 6]);
    let random = &mut ChaCha8Rng::seed_from_u64(0);
    for case in 0..3000 {
        let limits = [(); 2].map(|()| {
            let mut g = [(); 7].map(|()| random.random_range(-1.0..0.05_f32));
            g[CENTRE] = -random.random_range(0.05..1.0);
            let most = random.random_range(0.5..4.0);
            let c = [(); 49].map(|()| random.random_range(0.0..most));
            let entry = |j: usize, k: usize| {
                0.5 * (g[j] + g[k] + c[7 * j.min(k) + j.max(k)] * f32::from(j != k))
            };
            Vec::from_iter((0..7).map(|j| (0..7).map(|k| entry(j, k)).collect()))
        });
        let limits = &limits[..=case % 2];
        let odds = odds(&skeleton, limits);
        for (q, cell) in limits
            .iter()
            .flat_map(|q| skeleton.cells().map(move |it| (q, it)))
        {
            let most = climb(q, cell, &odds, random);
            assert!(most <= 1e-12, "case {case}: {most} in {cell:?}");
        }
    }
}

#[test]
fn a_spoke_that_rises_but_keeps_its_limit_is_not_pulled() {
    // The centre has 0.16 of room and the witness 0.02. The spoke adds 0.22, and leaves 0.013 at its highest.
    let entry = 0.5 * (0.22 - 0.16 - 0.02);
    let q = vec![vec![-0.16, entry], vec![entry, -0.02]];
    assert_eq!(odds(&Skeleton::new(&[[1]], &[]), &[q]), [0.0; 2]);
}
