//! Holds the witnesses that halving makes, and the parts of the band, against Newton's method.

use grid::Complex;
use rand::Rng;

use super::cases::{Blend, Case, RESPONDING};
use crate::Cause;
use crate::physics::{Blends, Effort, Exchanges};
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

#[test]
fn where_no_tube_holds_shorter_edges_find_one_and_its_blends_have_solutions() {
    let (mut lacking, mut mended) = (0, 0);
    for seed in 7..20 {
        let (mut case, mut random) = Case::new(seed);
        case.cells.poles.clear();
        // It is weakened until it fails.
        for _ in 0..30 {
            let confirm = |it: &Blends| it.confirm(false, Effort::Usual, &mut Default::default());
            if case.with_blends(confirm).is_err() {
                break;
            }
            (case.day.network.branches.iter_mut()).for_each(|it| it.impedance *= 1.15);
            *case.day.flow = grid::PowerFlow::new(&case.day.network).unwrap();
        }
        let (mut skeleton, mut tube) = (Skeleton::new(&case.cells).unwrap(), Default::default());
        for round in 0..3 {
            let confirm = |it: &Blends| Ok(it.confirm(false, Effort::Usual, &mut tube));
            match case.with_part((&skeleton, [0.0, 1.0]), confirm) {
                Ok(Err(setback)) if setback.cause == Cause::NearCollapse => {
                    lacking += usize::from(round == 0);
                    skeleton.halve(setback.edges).expect("it blames some edges");
                    continue;
                }
                Ok(Ok(_)) if round > 0 => {
                    mended += 1;
                    for _ in 0..30 {
                        let found = case.solve(&case.blend(&mut random)).voltages;
                        assert!(found.iter().all(|it| (0.5..1.5).contains(&it.norm())));
                    }
                }
                _ => (),
            }
            break;
        }
    }
    assert!(mended > 0, "none of {lacking}");
}
