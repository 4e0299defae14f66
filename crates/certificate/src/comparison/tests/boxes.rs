//! The boxes of any lines hold their blends' power flows.

use super::super::inputs::{SLICES, Slice};
use super::super::plan::pulled;
use super::super::rounds::{ABREAST, compare, measure, narrow};
use super::super::span::Spans;
use super::super::tree::Row;
use super::super::{Prover, Scene};
use super::*;

/// One point's, at one end of a slice. Lists are by row.
#[derive(Clone, Debug, Default, PartialEq)]
struct Found {
    w: Vec<[f64; 2]>,
    /// The ranges of P and Q under errors, without their discs.
    sent: Vec<[[f64; 2]; 2]>,
    radii: Vec<f64>,
    arriving: [Complex; 2],
}

/// For each point and each end of a slice. `None` if one has no boxes.
fn enclose(case: &Case, slice: Slice, rounds: usize, has_errors: bool) -> Option<Vec<[Found; 2]>> {
    let (mut prover, tree) = (Prover::default(), &case.tree);
    prover.read(
        (&case.day, tree),
        &case.period,
        &Vec::from_iter(0..WITNESSES),
        &mut case.reader(),
    )?;
    let Prover {
        given,
        inputs,
        columns,
        fitter,
        lines,
        rounds: batches,
        ..
    } = &mut prover;
    let tile = inputs.tile(case.day.band, &[slice]);
    let mut all = vec![<[Found; 2]>::default(); slice.points.len()];
    for block in &tree.blocks {
        let scene = Scene::new(tree, given, block, &tile.top);
        fitter.fit(scene, (inputs, &tile), columns, lines);
        for (points, ends) in tile.points.chunks(ABREAST).zip(all.chunks_mut(ABREAST)) {
            let batches = &mut batches[..points.len()];
            for (point, own) in points.iter().zip(&mut *batches) {
                inputs.gather(block, block.certain() + block.sites, point, columns);
                own.begin(scene, lines, columns, has_errors);
            }
            for _ in 0..rounds {
                compare(batches, scene, lines, has_errors);
                narrow(batches, scene, has_errors);
            }
            let sent = Vec::from_iter(batches.iter().map(|it| it.sent));
            measure(batches, scene, lines);
            for ((own, sent), ends) in batches.iter().zip(sent).zip(ends) {
                for (found, lane) in ends.iter_mut().zip([0, SLICES]) {
                    own.is_sound()[lane].then_some(())?;
                    let at = |range: &Spans| range.map(|it| f64::from(it.0[lane]));
                    for ((fixed, state), flows) in scene.fixed.iter().zip(&own.rows).zip(&own.flows)
                    {
                        found.w.push(at(&state.w));
                        found.sent.push(flows.sent.each_ref().map(at));
                        found.radii.push(fixed.radius.into());
                    }
                    for (side, sum) in found.arriving.iter_mut().enumerate() {
                        *sum += Complex::new(at(&sent[0])[side], at(&sent[1])[side]);
                    }
                }
            }
        }
    }
    Some(all)
}

/// Checks blends in one random slice. Gives how many had lawful voltages and lawful currents in their meshes, and so had to be in their boxes.
fn check(case: &mut Case, has_errors: bool) -> usize {
    let points = Vec::from_iter(
        (0..WITNESSES).map(|slot| pulled(slot, *[0.0, 0.6].choose(&mut case.random).unwrap())),
    );
    let count = case.random.random_range(1..=3);
    let guides = Vec::from_iter(points.choose_multiple(&mut case.random, count).cloned());
    let slices = Vec::from_iter(Slice::all(
        *[1, 1, 3, 40].choose(&mut case.random).unwrap(),
        &guides,
        &points,
    ));
    let (slice, rounds) = (
        *slices.choose(&mut case.random).unwrap(),
        case.random.random_range(1..=9),
    );
    let Some(found) = enclose(case, slice, rounds, has_errors) else {
        return 0;
    };
    let mut checked = 0;
    for _ in 0..30 {
        let (weights, t, seed) = (case.weights(WITNESSES), case.share(), case.seed);
        let blend = |own: &dyn Fn(&Found) -> f64| -> f64 {
            let each = found.iter().zip(&weights);
            each.map(|([low, high], weight)| weight * (own(low) * (1.0 - t) + own(high) * t))
                .sum()
        };
        let shares = vec![slice.ends[0] + (slice.ends[1] - slice.ends[0]) * t; case.tree.busbars];
        let solved = case.solve(
            &Vec::from_iter(points.iter().zip(weights.iter().copied())),
            &shares,
            has_errors,
        );
        let is_overloaded = |it: &Row| {
            it.is_meshed && case.day.network.branches[it.branch].loading(&solved.voltages) > 1.0
        };
        if case.tree.rows.iter().any(is_overloaded)
            || solved
                .voltages
                .iter()
                .any(|it| !(0.8..=1.2).contains(&it.norm()))
        {
            continue;
        }
        checked += 1;
        for (index, row) in case.tree.rows.iter().enumerate() {
            let w = solved.voltages[row.bus].norm_sqr() * row.scale;
            let [low, high] = [0, 1].map(|side| blend(&|it| it.w[index][side]));
            assert!(
                (low - SLACK..=high + SLACK).contains(&w),
                "seed {seed}: {w} is not from {low} to {high}"
            );
            let branch = &case.day.network.branches[row.branch];
            if has_errors && index > 0 {
                let loading = |(offset, rating): (Complex32, f32)| {
                    let part = |part: usize, factor: f32| {
                        let ends = [0, 1].map(|side| blend(&|it| it.sent[index][part][side]));
                        let sums =
                            ends.map(|it| [low, high].map(|w| (it + f64::from(factor) * w).abs()));
                        sums.into_iter().flatten().fold(0.0, f64::max)
                    };
                    let size =
                        part(0, offset.re).hypot(part(1, offset.im)) + found[0][0].radii[index];
                    size / low.sqrt() / f64::from(rating)
                };
                let ratings = row
                    .discs
                    .iter()
                    .copied()
                    .chain([(Complex32::ZERO, row.rating)]);
                // A rating that has its charging taken off is exact only at the limit.
                let most = ratings.map(loading).fold(0.0, f64::max);
                let most = most.max(0.995 * most + 0.005);
                assert!(
                    branch.loading(&solved.voltages) <= most + 1e-6,
                    "seed {seed}: {}",
                    branch.name
                );
            }
        }
        for part in [|it: Complex| it.re, |it: Complex| it.im]
            .into_iter()
            .filter(|_| !has_errors)
        {
            let ([low, high], own) = (
                [0, 1].map(|side| blend(&|it| part(it.arriving[side]))),
                -part(solved.exchange),
            );
            assert!(
                (low - SLACK..=high + SLACK).contains(&own),
                "seed {seed}: {own} is not from {low} to {high}"
            );
        }
    }
    checked
}

fn check_all(has_errors: bool) {
    let mut checked = [0; 2];
    for mut case in cases(true) {
        checked[usize::from(case.day.network.core > 1)] += check(&mut case, has_errors);
    }
    assert!(
        checked.iter().all(|&it| it > 3000),
        "only {checked:?} were checked"
    );
}

#[test]
fn under_errors_each_voltage_and_current_is_within_the_blend_of_the_boxes() {
    check_all(true);
}

#[test]
fn with_no_error_the_exchange_is_too() {
    check_all(false);
}

#[test]
fn a_points_boxes_have_the_same_bits_whichever_goes_beside_it() {
    let (points, mut compared) = (Vec::from_iter((0..WITNESSES).map(|it| pulled(it, 0.0))), 0);
    for (case, has_errors) in cases(true).zip([true, false].into_iter().cycle()) {
        let boxes = |own| enclose(&case, Slice::all(1, &points, own).next()?, 3, has_errors);
        let alone = points.chunks(1).map(|it| boxes(it)?.pop());
        let (alone, abreast): (Option<Vec<_>>, _) = (alone.collect(), boxes(&points));
        compared += usize::from(abreast.is_some());
        assert!(alone == abreast, "seed {}", case.seed);
    }
    assert!(compared > 100, "only {compared} had boxes");
}
