//! Holds a lateral's sums, which come from its segments, against those of its rows.

use grid::lanes::{F32s, dispatch};
use grid::{Complex, PowerFlow, widen};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cases::{self, Case};
use super::pair::{Pair, with_pair};
use crate::physics::lanes::LANES;
use crate::physics::model::{Line, UNLIKENESS};
use crate::physics::reference::lateral::{self, LateralRow};
use crate::physics::terms::unpack;
use crate::physics::tube::{Scene, most_rise};

/// Generated areas. In half of them a cable may be unlike its neighbours, and loads are uneven.
fn case(seed: u64) -> Case {
    let (mut case, mut random) = (cases::generated(seed), ChaCha8Rng::seed_from_u64(seed));
    if seed >= 12 {
        for branch in &mut case.day.network.branches {
            branch.impedance.im *= [1.0, 1.0, 1.0002, 0.3][random.random_range(0..4)];
        }
        *case.day.flow = PowerFlow::new(&case.day.network).unwrap();
        for load in &mut case.period.fixed {
            *load *= [0.0, 0.0, 0.0, 4.0][random.random_range(0..4)];
        }
    }
    case
}

/// Solves each lateral again, and shows `test` its place, its rows and each witness's scatter.
fn for_each_lateral(mut test: impl FnMut(&Pair, usize, &[LateralRow], &[f64])) {
    for case in (0..24).map(case) {
        with_pair(&case, false, |pair| {
            let (model, count) = (pair.claim.model, pair.space.witnesses.count);
            let mut witnesses = pair.space.witnesses.clone();
            for bundle in &model.bundles {
                let mut found = Vec::new();
                for index in bundle.laterals.clone() {
                    witnesses.solve_lateral(model, bundle, index);
                    let state = |row: usize, k: usize| {
                        let state = witnesses.lateral.state(row, k / LANES);
                        let [a, b, c, d, low, high] = state.map(|it| f64::from(it.0[k % LANES]));
                        [(Complex::new(a, b), low), (Complex::new(c, d), high)]
                    };
                    let lines = model.lines[model.laterals[index].rows.clone()].iter();
                    found.push(Vec::from_iter(lines.enumerate().map(|(row, line)| {
                        LateralRow {
                            parent: line.parent.checked_sub(1).map(usize::from),
                            z: widen(line.z()),
                            states: (0..count).map(|k| state(row, k)).collect(),
                        }
                    })));
                }
                for (member, rows) in found.iter().enumerate() {
                    let scatter = |k: usize| match bundle.is_idle() {
                        true => witnesses.means.spans[k / LANES * LANES + member][6].0[k % LANES],
                        false => witnesses.means.spans[k][6].0[member],
                    };
                    let scatters = Vec::from_iter((0..count).map(|k| f64::from(scatter(k))));
                    test(pair, bundle.laterals.start + member, rows, &scatters);
                }
            }
        });
    }
}

/// Each segment's rows, from the top. Rows with no devices below them have no mean to share.
fn segments(lines: &[Line]) -> Vec<Vec<usize>> {
    let joins = |&one: &usize, &next: &usize| {
        !lines[next].is_top && (lines[one].share > 0.0) == (lines[next].share > 0.0)
    };
    let places = Vec::from_iter(0..lines.len());
    places.chunk_by(joins).map(<[_]>::to_vec).collect()
}

/// The scatter's slack would hide a fault in these.
#[test]
fn a_segment_has_alike_cables_and_the_references_weights() {
    for_each_lateral(|pair, index, rows, _| {
        let (lateral, name) = (&pair.claim.model.laterals[index], &pair.case.name);
        let lines = &pair.claim.model.lines[lateral.rows.clone()];
        let mut segments = segments(lines);
        segments.retain(|places| lines[places[0]].is_top);
        assert_eq!(segments.len(), lateral.segments.len());
        for (places, own) in segments.iter().rev().zip(&lateral.segments) {
            let exact = lateral::segment_weights(rows, places);
            for (&own, exact) in own.iter().zip(exact) {
                assert!(
                    (f64::from(own) - exact).abs() <= 1e-5 * exact,
                    "{name}: {own} for {exact}"
                );
            }
            let length: f64 = places.iter().map(|&it| rows[it].z.norm()).sum();
            let whole = Complex::new(exact[0], exact[1]) / length;
            for z in places.iter().map(|&it| rows[it].z) {
                let (miss, most) = (z / z.norm() - whole, whole * f64::from(UNLIKENESS));
                assert!(
                    miss.re.abs() <= most.re && miss.im.abs() <= most.im,
                    "{name}: {z} in {whole}"
                );
            }
        }
    });
}

#[test]
fn an_idle_laterals_noise_holds_the_variance_between_any_two_states() {
    let mut sharp = 0;
    for_each_lateral(|pair, index, rows, scatters| {
        if !pair.claim.model.laterals[index].is_idle() {
            return;
        }
        let states = 2 * scatters.len();
        let lost = |both: usize| -> f64 {
            let own = |row: &LateralRow| {
                let [(u, v), (other, w)] =
                    [both / states, both % states].map(|it| row.states[it / 2][it % 2]);
                row.z.norm() * 0.5 * v * w / (v + w) * (u - other).norm_sqr()
            };
            rows.iter().map(own).sum()
        };
        let most = (0..states * states).map(lost).fold(0.0, f64::max);
        let noise = f64::from(pair.space.tube.laterals[index].noise[0]);
        assert!(most <= noise, "{}: {noise} for {most}", pair.case.name);
        sharp += usize::from(most > 0.1 * noise);
    });
    assert!(sharp > 0);
}

#[test]
fn a_laterals_sums_hold_those_of_its_rows() {
    let mut totals = [0.0; 2];
    for_each_lateral(|pair, index, rows, _| {
        if pair.claim.model.laterals[index].is_idle() {
            return;
        }
        let (skeleton, first_edge) = (pair.claim.skeleton, pair.space.witnesses.batches() * LANES);
        let vertices = (0..skeleton.vertices.len()).map(|k| (k, lateral::vertex_sums(rows, k)));
        let edges = (first_edge..).zip(&skeleton.edges);
        let edges = edges.map(|(term, edge)| (term, lateral::edge_sums(rows, edge.ends)));
        for (term, exact) in vertices.chain(edges) {
            let (own, name) = (
                &pair.space.terms.laterals.of(term / LANES)[index],
                &pair.case.name,
            );
            let lane = |lanes: F32s| f64::from(lanes.0[term % LANES]);
            for (packed, [least, most]) in own.iter().zip(&exact[..2]) {
                let [centre, radius] = dispatch!(simd => {
                    let (centre, radius) = unpack(simd, packed);
                    [centre.into(), radius.into()].map(lane)
                });
                assert!(
                    centre - radius <= *least + 1e-30 && *most <= centre + radius + 1e-30,
                    "{name}, term {term}: {centre} and {radius} for {least} to {most}"
                );
            }
            let rise = lane(own[2]) * f64::from(pair.claim.model.round_up());
            assert!(
                exact[2][1] <= rise + 1e-30,
                "{name}, term {term}: {rise} for {exact:?}"
            );
            totals = [totals[0] + rise, totals[1] + exact[2][1]];
        }
    });
    // Most of the difference is the scatter of the uneven loads.
    assert!(totals[0] < 1.5 * totals[1], "{totals:?}");
}

#[test]
fn a_laterals_scatter_holds_that_of_its_segments() {
    let mut merged = 0;
    for_each_lateral(|pair, index, rows, scatters| {
        let (model, name) = (pair.claim.model, &pair.case.name);
        let lines = &model.lines[model.laterals[index].rows.clone()];
        let constants = &pair.space.witnesses.loads.rows[model.laterals[index].rows.clone()];
        let mut exact = vec![0.0; scatters.len()];
        for places in segments(lines) {
            let segment = Vec::from_iter(
                places
                    .iter()
                    .map(|&it| (&rows[it], widen(constants[it][1]))),
            );
            for (k, sum) in exact.iter_mut().enumerate() {
                *sum += lateral::scatter(&segment, lines[places[0]].is_top, k);
            }
            merged += places.len() - 1;
        }
        for (own, exact) in scatters.iter().zip(exact) {
            assert!(exact <= *own + 1e-30, "{name}: {own} for {exact}");
        }
    });
    assert!(merged > 300, "only {merged} rows joined a segment");
}

/// The tube is round the voltages that the states took as given, so it must hold a misfit either way.
#[test]
fn a_laterals_misfit_counts_against_the_tubes_rise() {
    let test = |pair: &mut Pair| {
        let (model, period, space) = (pair.claim.model, pair.claim.period, &mut pair.space);
        assert!(space.follower.strays(model).is_some());
        space.witnesses.lateral_misfits = [0.0, most_rise(model)];
        let witnesses = &space.witnesses;
        let scene = Scene {
            model,
            period,
            witnesses,
        };
        space.follower.begin(scene, &space.tube).unwrap();
        assert!(space.follower.strays(model).is_none());
    };
    with_pair(&case(0), false, test).unwrap();
}
