//! What a whole proof says is true of its blends. Most witnesses break limits, so their pulls end on those.

use super::super::Prover;
use super::super::inputs::{Fit, Slice};
use super::super::plan::{Patch, Plan, pulled};
use super::*;
use crate::physics::Proof;
use crate::polygon::dot;
use crate::triangulation::Compared;
use crate::{Corner, Triangulation};

/// Single precision may ask a plant for a little more than it has.
const SLACK_MVA: f64 = 1e-6;

/// A fan round the centre.
fn triangles() -> Vec<[u8; 3]> {
    Vec::from_iter((1..=6).map(|it| [0, it, it % 6 + 1]))
}

/// Each case that has one, with the prover that found it.
fn proofs() -> Vec<(Case, Proof, Prover)> {
    let faces = Vec::from_iter(triangles().iter().map(|it| it.map(usize::from).to_vec()));
    let prove = |case: Case| {
        let mut prover = Prover::default();
        let proof = prover.prove(
            (&case.day, &case.tree),
            &case.period,
            &mut case.reader(),
            (&faces, &POLES),
        );
        Some((case, proof.ok()?, prover))
    };
    let all = Vec::from_iter(cases(false).filter_map(prove));
    for kind in 0..6 {
        let is_own = |seed: u64| kind == if seed < SEEDS { seed % 5 } else { 5 };
        let count = all.iter().filter(|it| is_own(it.0.seed)).count();
        assert!(count >= 10, "only {count} of kind {kind} are proved");
    }
    all
}

/// Some corners and the poles, after their pulls.
fn cell(proof: &Proof, corners: [u8; 3]) -> Vec<Blend> {
    let slots = corners.into_iter().map(usize::from).chain(POLES);
    slots
        .map(|slot| pulled(slot, proof.vertex(slot).pull))
        .collect()
}

#[test]
fn every_blend_keeps_every_limit_and_errors_move_it_no_further_than_the_drift() {
    let mut nearest = f64::MIN;
    for (mut case, proof, _) in proofs() {
        for &corners in triangles().iter().cycle().take(60) {
            let (blends, seed) = (cell(&proof, corners), case.seed);
            let parts = Vec::from_iter(blends.iter().zip(case.weights(blends.len())));
            let shares = vec![case.share(); case.tree.busbars];
            let [exact, off] =
                [false, true].map(|has_errors| case.solve(&parts, &shares, has_errors));
            let worst = case.day.network.worst_limit(&off.voltages);
            assert!(worst.amount <= SLACK, "seed {seed}: {worst:?}");
            nearest = nearest.max(worst.amount);
            let moved = (off.exchange - exact.exchange) * case.day.network.base_mva;
            for (own, [down, up]) in [moved.re, moved.im].into_iter().zip(proof.drifts) {
                assert!(
                    (-down - SLACK_MVA..=up + SLACK_MVA).contains(&own),
                    "seed {seed}: {own} for {down} and {up}"
                );
            }
            if case.day.forecast_error == Default::default() {
                assert!(
                    moved.norm() <= proof.play_mva + SLACK_MVA,
                    "seed {seed}: {moved}"
                );
            }
        }
    }
    assert!(
        nearest > -1e-3,
        "no blend came nearer than {nearest} to a limit"
    );
}

#[test]
fn each_witness_makes_the_exchange_on_record() {
    for (mut case, proof, _) in proofs() {
        for (slot, end) in (0..WITNESSES).flat_map(|it| [(it, 0), (it, 1)]) {
            let (vertex, shares) = (proof.vertex(slot), vec![end as f64; case.tree.busbars]);
            let solved = case.solve(&[(&pulled(slot, vertex.pull), 1.0)], &shares, false);
            let off = solved.exchange * case.day.network.base_mva - vertex.exchange[end];
            assert!(off.norm() <= vertex.error_mva, "seed {}: {off}", case.seed);
        }
    }
}

/// Evidence stores guides, so these lines are part of its format. Once that is released, a new rule needs a new format.
#[test]
fn the_lines_that_some_guides_stand_for_never_change() {
    assert_eq!(
        digest_of_lines(|_| ()),
        "d7f9708fa9bada185c1fa6010108f40f26795e3ce28a58feb4fb6cc4b40996b9"
    );
    assert_eq!(
        digest_of_lines(grid::testing::join_droops),
        "bf8fe03d82ff5cadf14f697a743fcb71794bb722f6cf52ff1495f37ea6128d2c",
        "these are 0.6.0's days"
    );
}

fn digest_of_lines(change: fn(&mut grid::Day)) -> String {
    let mut text = String::new();
    for mut case in cases(false).filter(|it| it.seed % SEEDS < 20) {
        change(&mut case.day);
        case.period = case.day.period(0);
        let patch = |(fit, slices)| Patch {
            points: Vec::new(),
            guides: vec![pulled(1, 0.0), pulled(2, 0.25), pulled(3, 0.5)],
            fit,
            slices,
            rounds: 1,
        };
        let plan = Plan {
            patches: [(Fit::Limits, 1), (Fit::Even, 3), (Fit::Extremes, 2)]
                .map(patch)
                .to_vec(),
            ..Plan::default()
        };
        let claim = plan.claim((&case.day, &case.period), (WITNESSES, &mut case.reader()));
        text += &format!("{:?}", claim.unwrap());
    }
    summary::Digest::of(text.as_bytes()).to_string()
}

/// The verifier gets its lines from a fresh prover.
#[test]
fn lines_do_not_depend_on_what_a_prover_did_before() {
    let guides = [1, 2, 3].map(|it| pulled(it, 0.0));
    let slices = Vec::from_iter(Slice::all(1, &guides, &[]).map(|it| it.suiting(Fit::Limits)));
    let mut used = Prover::default();
    for case in cases(false) {
        let [again, fresh] = [&mut used, &mut Prover::default()].map(|prover| {
            let (network, slots) = ((&case.day, &case.tree), Vec::from_iter(0..WITNESSES));
            prover.read(network, &case.period, &slots, &mut case.reader());
            format!("{:?}", prover.lines(network, &case.period, &slices))
        });
        assert!(again == fresh, "seed {}", case.seed);
    }
}

#[test]
fn no_blend_of_a_cell_is_below_its_height() {
    for (mut case, proof, mut prover) in proofs() {
        let nudges = Vec::from_iter((0..WITNESSES).map(|it| Complex::new(0.01, -0.02) * it as f64));
        let corner = |slot: usize| Corner {
            exchange: proof.vertex(slot).exchange.map(|it| it + nudges[slot]),
            error: proof.vertex(slot).error_mva,
            share: (slot % 3) as f64 / 2.0,
            pull: proof.vertex(slot).pull,
        };
        let mut triangulation = Triangulation {
            corners: (0..WITNESSES).map(corner).collect(),
            triangles: triangles(),
            sides: vec![Default::default(); 6],
            poles: POLES.map(|it| it as u8).to_vec(),
            to_poles: vec![Default::default(); WITNESSES * POLES.len()],
            swings: Vec::new(),
            compared: proof.sectors.clone().map(Compared::unbounded),
        };
        prover.patch((&case.day, &case.tree), &mut triangulation, &nudges);
        let cells = Vec::from_iter(triangulation.cells().chain(triangulation.boundary()));
        for own in cells.iter().cycle().take(72) {
            let (blends, mut weights) = (cell(&proof, own.corners), case.weights(3));
            let of_poles = *[0.0, 0.0, 0.3, 1.0].choose(&mut case.random).unwrap();
            weights.iter_mut().for_each(|it| *it *= 1.0 - of_poles);
            weights.extend(case.weights(POLES.len()).iter().map(|it| it * of_poles));
            let shares = Vec::from_iter((0..case.tree.busbars).map(|_| case.share()));
            let solved = case.solve(
                &Vec::from_iter(blends.iter().zip(weights.iter().copied())),
                &shares,
                false,
            );
            let slots = || {
                own.corners
                    .into_iter()
                    .map(usize::from)
                    .chain(POLES)
                    .zip(&weights)
            };
            let nudge: Complex = slots().map(|(slot, weight)| nudges[slot] * weight).sum();
            let used: f64 = slots()
                .take(3)
                .map(|(slot, weight)| corner(slot).share * weight)
                .sum();
            for turn in 0..12 {
                let (normal, slope) = (
                    Complex::cis(f64::from(turn) * std::f64::consts::TAU / 12.0),
                    f64::from(turn % 2),
                );
                let poles = triangulation.pole_view(normal, true).heights(own, 0.0);
                let least = triangulation.height(own, normal, slope) * (1.0 - of_poles)
                    + poles
                        .iter()
                        .zip(&weights[3..])
                        .map(|(height, weight)| height * weight)
                        .sum::<f64>();
                let height =
                    dot(normal, solved.exchange * case.day.network.base_mva + nudge) - slope * used;
                assert!(
                    (-1e3..=height + SLACK_MVA).contains(&least),
                    "seed {}: {height} is below {least}",
                    case.seed
                );
            }
        }
    }
}
