//! Holds the witnesses that halving makes, and the parts of the band, against Newton's method.

use grid::Complex;
use rand::Rng;

use super::cases::{Blend, Case, RESPONDING};
use crate::physics::Exchanges;
use crate::skeleton::Skeleton;

#[test]
fn the_middle_of_an_edge_has_the_exchange_of_that_blend_in_every_part_of_the_band() {
    let mut tight = 0;
    for seed in (1..20).chain(RESPONDING.take(40)) {
        let (case, mut random) = Case::new(seed);
        let mut skeleton = Skeleton::new(&case.cells).unwrap();
        skeleton.halve([[0, 1], [1, 2]].into()).unwrap();
        skeleton.halve([[8, 9]].into()).unwrap();
        let parts = [[0.0, 0.5], [0.5, 1.0]].map(|shares| {
            case.with_part((&skeleton, shares), |it| {
                it.confirm(false, case.effort, &mut Default::default())
            })
        });
        let Ok(exchange) = parts.into_iter().collect::<Result<_, _>>().map(Exchanges) else {
            continue;
        };
        let (normal, weights) = (
            Complex::cis(random.random_range(0.0..7.0)),
            vec![0.25, 0.5, 0.25],
        );
        let drawn = (0..=8).map(|step| {
            let found = case.solve(&Blend {
                weights: weights.clone(),
                t: f64::from(step) / 8.0,
                error: Default::default(),
            });
            case.day.by_busbar(&(found.exchange, found.voltages))
        });
        let drawn = Vec::from_iter(drawn);
        for (part, end) in [(0, 1), (1, 0)] {
            for (own, exact) in exchange.0[part].states[&10].iter().zip(&drawn[4]) {
                assert!((own[end].centre.conj() * case.day.network.base_mva + exact).norm() < 1e-5);
            }
        }
        let least = |busbar: usize| {
            drawn
                .iter()
                .map(|it| (normal.conj() * it[busbar]).re)
                .fold(f64::MAX, f64::min)
        };
        let slack = (0..drawn[0].len()).map(least).sum::<f64>() - exchange.vertex(10, normal).low;
        assert!(
            slack > -2e-7 * case.day.network.base_mva,
            "seed {seed}: {slack}"
        );
        tight += usize::from(slack < 1e-3);
    }
    assert!(tight > 30, "{tight}");
}
