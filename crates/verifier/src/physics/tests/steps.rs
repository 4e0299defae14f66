//! Holds the terms, the gains and a mesh's response against their definitions. In a whole power flow, one bound's
//! slack would hide a fault in another.

use grid::Complex;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::cases::Case;
use crate::network::{Bound, Network, Rating};
use crate::numbers::{Disc, Interval, Region};
use crate::physics::state::State;
use crate::physics::sweep::Sweeper;
use crate::physics::terms::Term;
use crate::physics::tube::{Tube, Width};
use crate::physics::{Blends, ByTerm};

fn holds(region: Region, value: Complex) -> bool {
    (value - region.centre).norm() <= region.radius + 1e-12
}

fn spans(interval: Interval, value: f64) -> bool {
    (interval.low - 1e-12..interval.high + 1e-12).contains(&value)
}

fn on_circle(radius: f64, random: &mut ChaCha8Rng) -> Complex {
    Complex::from_polar(radius, random.random_range(0.0..7.0))
}

fn with_each_case(test: impl Fn(&Case, &Blends, &mut ChaCha8Rng)) {
    let solved = (0..200).map(Case::new).filter_map(|(case, mut random)| {
        let run = |blends: &Blends| {
            test(&case, blends, &mut random);
            Ok(())
        };
        case.with_blends(run).ok()
    });
    assert!(solved.count() > 180);
}

#[test]
fn what_a_blend_misses_is_within_the_sum_of_its_terms() {
    with_each_case(|case, blends, random| {
        let (buses, skeleton) = (blends.network.len(), blends.skeleton);
        let ranges = |star| blends.gains(star, [&Tube::none(buses); 2]).ranges;
        let terms = ByTerm {
            edges: skeleton
                .edges
                .iter()
                .map(|(&edge, star)| (edge, blends.edge_terms(edge, &ranges(star))))
                .collect(),
            vertices: skeleton
                .vertices
                .iter()
                .map(|(&k, star)| (k, blends.vertex_term(k, &ranges(star))))
                .collect(),
            errors: Default::default(),
            misfits: Term::none(buses),
        };
        for blend in (0..60).map(|_| case.blend(random)) {
            let parts = blend.weigh(&terms);
            let row = |bus: usize| {
                (
                    blend.mean(blends, |it| it.f[bus]),
                    blend.mean(blends, |it| it.w[bus].into()).re,
                )
            };
            for bus in 0..buses {
                let l = blend
                    .mean(blends, |it| (it.f[bus].norm_sqr() / it.w[bus]).into())
                    .re;
                let bound = parts
                    .iter()
                    .map(|&(weight, term)| term.variances[bus] * weight)
                    .sum();
                assert!(
                    spans(bound, l - row(bus).0.norm_sqr() / row(bus).1),
                    "{blend:?}"
                );
            }
            for (mesh, place, bus) in blends.meshed() {
                let [i, g] = [0, 1]
                    .map(|part| blend.mean(blends, |it| it.currents[mesh][place][part].centre));
                let bound = parts
                    .iter()
                    .map(|&(weight, term)| term.flows[bus].times(Disc::from(weight)))
                    .sum();
                assert!(
                    holds(bound, g - i * (1.0 + row(bus).0 / row(bus).1).conj()),
                    "{blend:?}"
                );
            }
        }
    });
}

/// In a whole blend, the slack of the range of w hides this part.
#[test]
fn an_edge_has_room_for_the_covariance_of_its_swings() {
    with_each_case(|_, blends, _| {
        let none = Tube::none(blends.network.len());
        for &edge in blends.skeleton.edges.keys() {
            let ranges = blends.gains(&edge, [&none; 2]).ranges;
            let ([one, other], terms) = (
                edge.map(|k| &blends.states[&k]),
                blends.edge_terms(edge, &ranges),
            );
            for (bus, own) in ranges.iter().enumerate().filter(|it| it.1.rho() > 1e-6) {
                // At the middle of both the edge and the band.
                let w = [0, 1].map(|end| 0.5 * (one[end].w[bus] + other[end].w[bus]));
                let u = [0, 1].map(|end| 0.5 * (one[end].f[bus] + other[end].f[bus]) / w[end]);
                let mean = [one, other].map(|it| (it[1].u[bus] - it[0].u[bus]) * it[1].w[bus]);
                let covariance = u[1] - u[0] - 0.5 * (mean[0] + mean[1]) / w[1];
                let needed = 0.5 * w[0] * w[1] / (w[0] + w[1])
                    * (1.0 + 1.0 / own.rho())
                    * covariance.norm_sqr();
                let at_end = one[0].w[bus].max(other[0].w[bus])
                    * (one[0].u[bus] - other[0].u[bus]).norm_sqr();
                assert!(0.25 * (terms[0].variances[bus].high - at_end) >= needed - 1e-12);
            }
        }
    });
}

#[test]
fn an_edge_that_breaks_a_limit_at_either_end_of_the_band_is_blamed() {
    with_each_case(|_, blends, _| {
        let (skeleton, none) = (blends.skeleton, (Region::default(), Interval::ZERO));
        for end in 0..2 {
            let mut y = ByTerm {
                errors: skeleton.vertices.keys().map(|&k| (k, [none; 2])).collect(),
                edges: skeleton.edges.keys().map(|&it| (it, [none; 2])).collect(),
                vertices: skeleton.vertices.keys().map(|&k| (k, none)).collect(),
                misfits: none,
            };
            y.edges.get_mut(&[0, 1]).unwrap()[end].1 = Interval::of(-100.0);
            let verdict = blends.keeps_current(&blends.network.ratings[0], &y, None);
            assert_eq!(verdict, Err([[0, 1]].into()));
        }
    });
}

#[test]
fn the_gains_hold_the_change_between_any_two_states_of_their_tubes() {
    with_each_case(|_, blends, random| {
        for round in 0..40 {
            // Some widths are 0, so that each of the others counts by itself.
            let mut size = || random.random_range(-0.1..0.15_f64).max(0.0);
            let widths = [(); 2].map(|()| Width {
                w: Interval::new(-size(), size()),
                f: size(),
                i: size(),
            });
            let tubes = widths.map(|width| Tube(vec![width; blends.network.len()]));
            let gains = blends.gains(&[0, 1, 2][..=round % 3], tubes.each_ref());
            let state = &blends.states[&0][round % 2];
            let rows = |bus: usize, random: &mut ChaCha8Rng| {
                widths.map(|Width { w, f, .. }| {
                    (
                        state.f[bus] + on_circle(f, random),
                        state.w[bus] + if random.random() { w.low } else { w.high },
                    )
                })
            };
            for bus in 0..blends.network.len() {
                let [(f, w), (to_f, to_w)] = rows(bus, random);
                let bound = gains.loss(bus, Disc::of(to_f - f).into(), (to_w - w).into());
                assert!(
                    spans(bound, to_f.norm_sqr() / to_w - f.norm_sqr() / w),
                    "{widths:?}"
                );
            }
            for (mesh, place, bus) in blends.meshed() {
                let [(e, w), (to_e, to_w)] = rows(bus, random);
                let [i, to_i] = widths
                    .map(|it| state.currents[mesh][place][0].centre + on_circle(it.i, random));
                let y_g = to_i * (1.0 + to_e / to_w).conj() - i * (1.0 + e / w).conj();
                // As a centre, and as a radius.
                for set in [Disc::of, |it: Complex| Disc::new(Complex::ZERO, it.norm())] {
                    let bound = gains.current(
                        (mesh, place),
                        set(y_g).into(),
                        set(to_e - e),
                        (to_w - w).into(),
                    );
                    assert!(holds(bound, to_i - i), "{widths:?}");
                }
            }
        }
    });
}

#[test]
fn a_meshs_response_holds_that_of_any_currents_within_their_discs() {
    for (case, mut random) in (0..120).map(Case::new) {
        for mesh in Network::new(&case.day).unwrap().meshes {
            for (moved, _) in mesh.others() {
                let e = mesh.gather(|_| on_circle(0.1, &mut random));
                let mut i = Vec::from_iter((0..e.len()).map(|place| mesh.current(place, &e)));
                i[moved] = (i[moved] + on_circle(1.0, &mut random)).widened(1.0);
                for bound in [Bound::Sparse, Bound::Exact] {
                    let (discs, _) = mesh.respond(&i, bound);
                    assert!(
                        discs
                            .iter()
                            .zip(&e)
                            .all(|(&disc, &e)| holds(disc.into(), e))
                    );
                }
            }
        }
    }
}

#[test]
fn the_misfits_reach_from_a_poor_state_to_the_true_one() {
    let mut reached = 0;
    for (case, mut random) in (0..120).map(Case::new) {
        let (network, skeleton) = (
            &Network::new(&case.day).unwrap(),
            &crate::Skeleton::new(&case.cells).unwrap(),
        );
        let Ok(mut blends) = Blends::new(
            (&case.day, network),
            (0, &case.period),
            skeleton,
            &case.cells.witnesses,
            [0.0, 1.0],
        ) else {
            continue;
        };
        let (injected, voltage) = (blends.injected(0, 0), blends.voltage(0));
        let [exact, _] = blends.states.remove(&0).unwrap();
        let (mut f, mut squares) = (exact.f.clone(), exact.squares.clone());
        match (random.random_range(0..f.len()), random.random()) {
            (bus, true) => f[bus] += on_circle(1e-4, &mut random),
            (bus, false) => squares[bus] += 1e-3,
        }
        let poor = [(); 2].map(|()| State::new(network, (f.clone(), squares.clone())).unwrap());
        poor[0].measure(network, (injected, voltage), &mut blends.misfits);
        blends.states.insert(0, poor);
        let width = Width {
            w: Interval::within(2e-3),
            f: 0.02,
            i: 0.02,
        };
        let gains = blends.gains(&[0], [&Tube::none(f.len()), &Tube(vec![width; f.len()])]);
        if let Some(sweeper) = Sweeper::new(network, &gains, case.effort, &blends.tally) {
            let y = sweeper.deviation(&gains, &blends.misfit_term(), None);
            for bus in 0..f.len() {
                assert!(
                    spans(y.w[bus], exact.squares[bus] - squares[bus])
                        && holds(y.f[bus], exact.f[bus] - f[bus])
                );
            }
            reached += 1;
        }
    }
    assert!(reached > 100);
}

#[test]
fn a_star_has_every_witness_of_a_blend_in_which_its_term_has_weight() {
    let (case, mut random) = Case::new(8);
    let skeleton = crate::Skeleton::new(&case.cells).unwrap();
    for blend in (0..200).map(|_| case.blend(&mut random)) {
        let used = crate::skeleton::Star::from_iter((0..8).filter(|&k| blend.weights[k] > 0.0));
        for &k in &used {
            assert!(skeleton.vertices[&k].is_superset(&used));
            assert!(
                used.range(..k)
                    .all(|&j| skeleton.edges[&[j, k]].is_superset(&used))
            );
        }
    }
}

/// The deviations are made up, and as large as the limit lets them be.
#[test]
fn a_confirmed_current_holds_for_any_sum_of_its_deviations() {
    assert_currents_hold(|blends, rating, y| blends.keeps_current(rating, y, None).is_ok());
}

#[test]
fn so_it_does_by_the_hull() {
    assert_currents_hold(|blends, rating, y| {
        let each = blends
            .states
            .values()
            .flatten()
            .map(|it| it.squares[rating.frame]);
        blends
            .keeps_hull(rating, y, each.fold(f64::MAX, f64::min) - 0.5)
            .is_ok()
    });
}

fn assert_currents_hold(keeps: impl Fn(&Blends, &Rating, &ByTerm<(Region, Interval)>) -> bool) {
    with_each_case(|case, blends, random| {
        let (rating, skeleton) = (&blends.network.ratings[0], blends.skeleton);
        let (none, of_edges) = (Disc::ZERO, random.random_range(-2.0..2.0_f64).max(0.0));
        // Each witness is level with the others, but its error is more or less doubtful.
        let mut error = |&k: &usize| {
            let radius = random.random_range(0.0..1.0_f64).powi(3);
            let centre = Complex::from_polar(1.0 - radius, random.random_range(0.0..0.1));
            (k, [Disc::new(centre, radius), none])
        };
        let terms = ByTerm {
            errors: skeleton.vertices.keys().map(&mut error).collect(),
            edges: (skeleton
                .edges
                .keys()
                .map(|&it| (it, [Disc::of(Complex::I * of_edges); 2])))
            .collect(),
            vertices: skeleton.vertices.keys().map(|&k| (k, none)).collect(),
            misfits: none,
        };
        let mut scales = [0.0, 2.0];
        for _ in 0..12 {
            let middle = 0.5 * (scales[0] + scales[1]);
            let mut scaled = terms.map(|&it| ((it * middle).into(), Interval::ZERO));
            (scaled.edges.values_mut().flatten()).for_each(|it| it.1 = Interval::of(-1.0));
            scales[usize::from(!keeps(blends, rating, &scaled))] = middle;
        }
        assert!(scales[0] > 0.3);
        for blend in (0..60).map(|_| case.blend(random)) {
            let own = blend.mean(blends, |it| {
                blends.network.rated(rating, &it.f, &it.squares).centre
            });
            let y: Disc = blend
                .weigh(&terms)
                .iter()
                .map(|&(weight, &it)| it * weight)
                .sum();
            let w = blend.mean(blends, |it| it.squares[rating.frame].into()).re;
            let fall = 0.5 - 0.5 * blend.weights.iter().map(|it| it * it).sum::<f64>();
            assert!(
                (y * scales[0] + own).size().powi(2) <= w - fall,
                "{blend:?}"
            );
        }
    });
}
