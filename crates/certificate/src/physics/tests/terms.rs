//! Holds the prover's terms against their definition. The reference shares their formulas, so it
//! would share a fault in those.

use grid::Complex;
use grid::lanes::{F32s, dispatch};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cases::{self, POLES};
use super::pair::{Pair, with_all_pairs};
use crate::physics::lanes::LANES;
use crate::physics::terms::unpack;

/// Each witness's weight, and the share of the way up the band.
struct Blend(Vec<f64>, f64);

impl Blend {
    /// Within one cell, and mostly on its boundary.
    fn random(random: &mut ChaCha8Rng) -> Self {
        let (faces, mut weights) = (cases::faces(), vec![0.0; POLES[1] + 1]);
        for slot in faces[random.random_range(0..faces.len())]
            .into_iter()
            .chain(POLES)
        {
            weights[slot] = random.random_range(-1.0..1.0_f64).max(1e-12);
        }
        let total: f64 = weights.iter().sum();
        let along = random.random_range(-0.3..1.3_f64).clamp(0.0, 1.0);
        Self(weights.iter().map(|it| it / total).collect(), along)
    }

    /// What it leaves in a bus's equations: the variance, and -q/w.
    fn leaves(&self, pair: &Pair, bus: usize) -> (f64, Complex) {
        let ([mut loss, mut w], [mut f, mut i, mut injected]) = ([0.0; 2], [Complex::ZERO; 3]);
        for (ends, weight) in pair.tube.blends.witnesses.iter().zip(&self.0) {
            for (rows, share) in ends.iter().zip([1.0 - self.1, self.1]) {
                let (row, weight) = (rows[bus], weight * share);
                (loss, w) = (loss + weight * row.f.norm_sqr() / row.w, w + weight * row.w);
                (f, i) = (f + weight * row.f, i + weight * row.i);
                injected += weight * row.injected;
            }
        }
        (loss - f.norm_sqr() / w, injected - i - f.conj() * i / w)
    }

    /// The sum of the terms' discs, given each group's in three parts.
    fn sum(&self, pair: &Pair, discs: impl Fn(usize) -> [F32s; 3]) -> (Complex, f64) {
        let vertices = self.0.iter().map(|it| it * 4.0 * self.1 * (1.0 - self.1));
        let edges = pair
            .claim
            .skeleton
            .edges
            .iter()
            .map(|it| self.0[it.ends[0]] * self.0[it.ends[1]]);
        let first_edge = pair.space.witnesses.batches() * LANES;
        let terms = (0..).zip(vertices).chain((first_edge..).zip(edges));
        terms.fold((Complex::ZERO, 0.0), |sum, (term, weight)| {
            let [re, im, radius] =
                discs(term / LANES).map(|it| weight * f64::from(it.0[term % LANES]));
            (sum.0 + Complex::new(re, im), sum.1 + radius)
        })
    }
}

#[test]
fn the_terms_hold_what_every_blend_leaves() {
    let (random, mut nearest) = (&mut ChaCha8Rng::seed_from_u64(0), [0.0_f64; 2]);
    with_all_pairs(150, 6, |pair| {
        // Only thorough states are as exact as the reference's.
        for _ in (0..30).filter(|_| pair.claim.is_thorough) {
            let (model, terms, blend) =
                (pair.claim.model, &pair.space.terms, Blend::random(random));
            let mut assert_within =
                |kind: usize, exact: Complex, (centre, radius): (Complex, f64), noise: f32| {
                    let used = (exact - centre).norm() / (radius + f64::from(noise) + 1e-12);
                    assert!(
                        used <= 1.0,
                        "{}: {exact} for {centre} and {radius}",
                        pair.case.name
                    );
                    nearest[kind] = nearest[kind].max(used);
                };
            let leaves = |row: usize| blend.leaves(pair, model.rows[row].bus as usize);
            let meshed = || {
                model
                    .meshes
                    .iter()
                    .flat_map(|it| it.rows.clone().zip(it.places.clone()))
            };
            for row in 0..model.rows.len() {
                let packed = |group: usize| match meshed().find(|it| it.0 == row) {
                    Some((_, place)) => &terms.meshes.kept.of(group)[place][3],
                    None => &terms.rows.of(group)[model.rows[row].place as usize][0],
                };
                let interval = |group: usize| {
                    dispatch!(simd => {
                        let (centre, radius) = unpack(simd, packed(group));
                        [centre.into(), F32s::ZERO, radius.into()]
                    })
                };
                let noise = pair.space.tube.steady[row].noise[1];
                assert_within(0, leaves(row).0.into(), blend.sum(pair, interval), noise);
            }
            for (row, place) in meshed() {
                let disc = blend.sum(pair, |group| {
                    let [disc @ .., _] = terms.meshes.kept.of(group)[place];
                    disc
                });
                assert_within(1, leaves(row).1, disc, pair.space.tube.buses[place].noise);
            }
        }
    });
    assert!(
        nearest.iter().all(|&used| used > 0.8),
        "only {nearest:?} of a radius was used"
    );
}
