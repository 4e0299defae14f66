//! Checks the bounds whose errors would hide in other bounds' slack, each against its own definition.

use grid::lanes::{F32s, dispatch};
use grid::testing::random_day;
use grid::{Area, Complex, Conditions, Day, narrow};
use num_complex::Complex32;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::block::{Block, Range, State};
use super::gauge::Gauge;
use super::replay::MeshState;
use super::row::Row;
use super::scene::{Lanes, Scene};
use super::skeleton::Skeleton;
use super::sum::Sum;
use super::terms::{self, Residual, Residuals, Scales, Term};
use super::tile::{Ends, LANES, at};
use super::tube::{Gain, Widths};
use super::{Model, Prover, first_widths};

/// Four radial areas, and four with loops.
fn generated_days() -> impl Iterator<Item = Day> {
    let day = |seed: u64| {
        let area = Area::parse(&synthetic::area(seed, 400)).unwrap();
        area.day(&Conditions::new(area.forecast.start, 1)).unwrap()
    };
    let some = move |is_meshed| {
        (0..)
            .map(day)
            .filter(move |day| is_meshed == (day.network.core > 1))
    };
    some(false).take(4).chain(some(true).take(4))
}

/// How far `|F|²/w` of a blend of some states is above the blend of their own.
fn exact_residual(states: &[State], line: usize, weights: &[f64], along: f64) -> f64 {
    let (mut flow, mut square, mut loss) = (Complex::ZERO, 0.0, 0.0);
    for (state, weight) in states.iter().zip(weights) {
        let values = state.map(|values| f64::from(values.0[line]));
        for (&[re, im, own], share) in values.as_chunks().0.iter().zip([1.0 - along, along]) {
            let (ratio, mass) = (Complex::new(re, im), weight * share * own);
            (flow, square) = (flow + mass * ratio, square + mass);
            loss += mass * ratio.norm_sqr();
        }
    }
    flow.norm_sqr() / square - loss
}

/// Where the witnesses' w and ends are alike, nothing but rounding is left in the radii.
#[test]
fn the_terms_hold_every_blends_residual() {
    let day = random_day(0, 1);
    let (model, mut random) = (Model::new(&day).unwrap(), ChaCha8Rng::seed_from_u64(0));
    let terms = [Term::Vertex(0), Term::Vertex(1), Term::Edge([0, 1])];
    for case in 0..900 {
        let [in_square, in_band] = [case % 3, case / 3 % 3].map(|size| [0.0, 0.01, 0.4][size]);
        let mut block = Block::default();
        block.resize(1);
        for state in &mut block.states[0] {
            let mut near = |values: F32s, by: f32| {
                F32s(values.0.map(|it| it + by * random.random_range(-1.0..1.0)))
            };
            let low = [
                near(F32s::ZERO, 1.0),
                near(F32s::ZERO, 1.0),
                near(F32s::splat(1.0), in_square),
            ];
            let high = low.map(|values| near(values, in_band));
            state.copy_from_slice([low, high].as_flattened());
        }
        block.turn(2);
        let mut residuals = Residuals::default();
        dispatch!(simd => {
            let scales = Scales::new(simd, &model, &block.range, 0.0);
            terms::of_rows(simd, &terms, &block, &scales, &mut residuals);
        });
        for (line, [bits]) in residuals.into_iter().enumerate() {
            let [centres, radii]: [F32s; 2] = dispatch!(simd => {
                let (centres, radii) = Residual(bits).load(simd);
                [centres.into(), radii.into()]
            });
            let [share, along] =
                [(); 2].map(|()| random.random_range(-0.2..1.2_f64).clamp(0.0, 1.0));
            let weights = [1.0 - share, share, share * (1.0 - share)];
            let blend = |values: F32s| -> f64 {
                let weighted = weights.iter().zip(values.0);
                weighted
                    .map(|(weight, value)| weight * f64::from(value))
                    .sum()
            };
            let exact = exact_residual(&block.states[0], line, &weights[..2], along);
            assert!(
                (exact - blend(centres)).abs() <= blend(radii),
                "case {case}"
            );
        }
    }
}

/// A prover that has solved the witnesses of one cell round the plan, and that cell's terms.
fn solved_cell<'a>(model: &'a Model) -> (Prover<'a>, Lanes) {
    let (period, skeleton) = (model.day.period(0), Skeleton::new(&[[1, 2, 3]], &[]));
    let mut outputs = |slot: usize, _, outputs: &mut [Complex32]| {
        let mut random = ChaCha8Rng::seed_from_u64(slot as u64);
        for (device, output) in outputs.iter_mut().enumerate() {
            let size = 0.3 * (period.p_max[device] - period.p_min[device]);
            *output = narrow(
                period.plan[device] + Complex::from_polar(size, random.random_range(0.0..7.0)),
            );
        }
    };
    let (mut prover, lanes) = (Prover::new(model), Lanes::new(&skeleton));
    prover
        .witnesses
        .solve(model, &period, (4, &mut outputs))
        .unwrap();
    (prover, lanes)
}

/// Follows the terms of that cell, once `spoil` has had the witnesses' voltages.
/// Returns for each row the most that each term has its bus's squared voltage fall, and rise.
fn paths(model: &Model, spoil: impl FnMut(&mut Ends<F32s>)) -> Vec<[F32s; 2]> {
    let (period, (mut prover, lanes)) = (model.day.period(0), solved_cell(model));
    prover.witnesses.batches[0].voltages[..model.rows.len()]
        .iter_mut()
        .for_each(spoil);
    let reach = prover
        .find_tube(&period, &lanes, first_widths(model, 0.0))
        .unwrap();

    let mut paths = vec![[F32s::ZERO; 2]; model.rows.len() + 1];
    for (rows, step) in model
        .stretches
        .iter()
        .zip(&prover.ascent.spread.steps)
        .rev()
    {
        let mut path = paths[model.rows[rows.end - 1].parent as usize];
        for (way, path) in path.iter_mut().enumerate() {
            dispatch!(simd => path.accumulate(step.load(simd, way)));
            let mut told = path.0.iter().zip(reach.strays(way)[0].0);
            assert!(
                told.all(|(&path, most)| is_at_most(path, most)),
                "the tube wasn't told of a path"
            );
        }
        paths[rows.clone()].fill(path);
    }
    paths
}

/// Each step is rounded up by 1%, and may cancel others.
fn is_at_most(path: f32, bound: f32) -> bool {
    path <= bound + 0.05 * path.abs() + 1e-6
}

/// The same model, with a stretch for each bus.
fn singly<'a>(model: &Model<'a>) -> Model<'a> {
    let mut singly = model.clone();
    singly.stretches.clear();
    for (index, row) in singly.rows.iter_mut().enumerate() {
        row.tops = row.bus.map(|_| singly.stretches.len() as u32);
        singly.stretches.extend(row.bus.map(|_| index..index + 1));
    }
    singly
}

#[test]
fn a_stretch_bounds_each_of_its_buses() {
    for day in generated_days() {
        let model = Model::new(&day).unwrap();
        let is_fork = |row: &Row| row.bus.is_some() && row.tops.is_none() && row.onto != row.slot;
        assert!(model.rows.iter().any(is_fork), "no stretch branches");
        let [together, alone] = [&model, &singly(&model)].map(|model| paths(model, |_| ()));
        for rows in &model.stretches {
            let above = model.rows[rows.end - 1].parent as usize;
            for (row, way) in rows.clone().flat_map(|row| [(row, 0), (row, 1)]) {
                let holds = |lane: usize| {
                    let step =
                        |paths: &[[F32s; 2]]| paths[row][way].0[lane] - paths[above][way].0[lane];
                    is_at_most(step(&alone), step(&together))
                };
                assert!((0..LANES).all(holds), "{}: row {row}", day.area);
            }
        }
    }
}

#[test]
fn misfits_make_up_for_wrong_voltages() {
    for (day, error) in generated_days().zip([-1e-3, 1e-3].into_iter().cycle()) {
        let model = singly(&Model::new(&day).unwrap());
        let spoil =
            |ends: &mut Ends<F32s>| *ends = ends.map(|it| F32s(it.0.map(|square| square + error)));
        let paths = paths(&model, spoil);
        for rows in &model.stretches {
            let back = paths[rows.start][usize::from(error < 0.0)].0;
            // The power flow itself leaves a little.
            assert!(
                back[..4].iter().all(|&back| back > 0.8e-3),
                "{}: {back:?}",
                day.area
            );
        }
    }
}

/// The sweep down the stretches keeps each one's path in the slot of its top.
#[test]
fn a_stretch_hangs_from_the_slot_of_the_one_above() {
    for mut day in generated_days() {
        // Long branches here and there make for stretches of every shape.
        for branch in day.network.branches.iter_mut().step_by(7) {
            branch.impedance *= 100.0;
        }
        let Model {
            rows, stretches, ..
        } = Model::new(&day).unwrap();
        let mut tops = vec![None; rows.len() + 1];
        for stretch in stretches.into_iter().rev() {
            let top = rows[stretch.end - 1];
            assert!(tops[top.parent as usize].is_none_or(|slot| slot == top.onto));
            for index in stretch.clone() {
                assert!(
                    index + 1 == stretch.end || stretch.contains(&(rows[index].parent as usize))
                );
                assert_eq!(tops[index].replace(top.slot), None);
            }
        }
        assert_eq!(tops.iter().flatten().count(), day.network.buses.len());
    }
}

#[test]
fn a_sweep_for_some_terminals_gets_them_right() {
    let mut tried = 0;
    for day in generated_days() {
        let mesh = Model::new(&day).unwrap().mesh;
        let currents = || (0..=mesh.buses.len()).map(|bus| Complex32::new(1.0, bus as f32));
        let whole = mesh.sweep.solve_one(currents());
        for terminal in 0..mesh.terminals {
            let found = mesh.sweep.only_for(&[terminal]).solve_one(currents());
            let own = [mesh.sweep.interface, mesh.sweep.first_terminal + terminal];
            for slot in (0..=mesh.buses.len()).chain(own) {
                assert_eq!(found[slot], whole[slot]);
            }
            tried += 1;
        }
    }
    assert!(tried > 20, "only {tried} terminals were tried");
}

/// Up a chain of two buses whose steps cancel, the upper one's step must survive, and so must
/// the bits that a [`Step`](super::sum::Step) has no room for.
#[test]
fn a_stretchs_step_is_at_least_that_to_its_top() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let row = |rise: f32| {
        let mut row = Row::default();
        row.rise.value.re = rise;
        row
    };
    for _ in 0..100 {
        let mut sum = Sum::default();
        sum.centre.re = F32s([(); LANES].map(|()| random.random_range(-1.0..1.0)));
        let flows = sum.centre.re.0;
        let [falls, rises] = dispatch!(simd => {
            for rise in [-0.5, 1.0] {
                sum.advance(simd, &row(rise), &Gain::default(), Residual::default());
            }
            let step = sum.end_stretch(simd);
            [0, 1].map(|way| F32s::from(step.load(simd, way)).0)
        });
        for (flow, (fall, rise)) in flows.into_iter().zip(falls.into_iter().zip(rises)) {
            assert!(-fall <= flow && flow <= rise, "{flow} in {fall} and {rise}");
        }
    }
}

/// The states are the same at both ends of the band, so only the range of w widens a disc.
#[test]
fn the_mesh_terms_hold_every_blends_residual() {
    let day = random_day(0, 1);
    let (model, mut random) = (Model::new(&day).unwrap(), ChaCha8Rng::seed_from_u64(0));
    let terms = [Term::Vertex(0), Term::Vertex(1), Term::Edge([0, 1])];
    let squares = [0.8, 1.2].map(F32s::splat);
    let range = Range {
        squares,
        ..Range::default()
    };
    for _ in 0..50 {
        let mut states = [MeshState::default(); LANES];
        for (state, square) in states.iter_mut().zip(squares) {
            state[..6].fill_with(|| F32s([(); LANES].map(|()| random.random_range(-1.0..1.0))));
            state[6] = square;
        }
        let mut discs = [[F32s::ZERO; 3]; LANES];
        dispatch!(simd => terms::of_mesh(simd, &terms, (&[states], &range), &model, &mut discs));
        for (line, disc) in discs.into_iter().enumerate() {
            let share: f32 = random.random();
            let at = |part: usize| {
                (1.0 - share) * states[0][part].0[line] + share * states[1][part].0[line]
            };
            let [rise, current, rest] = [0, 2, 4].map(|it| Complex32::new(at(it), at(it + 1)));
            let exact = rest - rise.conj() * current / at(6);
            let [re, im, radius] = disc.map(|F32s([one, other, edge, ..])| {
                (1.0 - share) * one + share * other + share * (1.0 - share) * edge
            });
            assert!((exact - Complex32::new(re, im)).norm() <= radius);
        }
    }
}

#[test]
fn a_tube_that_is_too_narrow_is_widened() {
    for day in generated_days() {
        let model = Model::new(&day).unwrap();
        let (period, (mut prover, lanes)) = (day.period(0), solved_cell(&model));
        let flat = Widths {
            fall: 0.0,
            ..first_widths(&model, 0.0)
        };
        let widened = prover.find_tube(&period, &lanes, flat);
        let scene = Scene {
            model: &model,
            period: &period,
            witnesses: &prover.witnesses,
            lanes: &lanes,
        };
        let narrow = prover.ascent.run(scene, flat);
        let [widened, narrow] = [widened, narrow].map(|it| at(&it.unwrap().terms, lanes.unit));
        assert!(widened > narrow, "{}", day.area);
    }
}

#[test]
fn a_reading_holds_for_every_flow_within_the_radius() {
    let gauge = Gauge {
        branch: 0,
        row: 0,
        per_loss: 0.0,
        per_flow: Complex32::new(0.3, -0.4),
        per_square: 0.0,
        bound: 1.0,
    };
    let mut sum = Sum::default();
    (sum.centre.re, sum.centre.im, sum.radius) = [1.0, 2.0, 0.5].map(F32s::splat).into();
    let F32s([most, ..]) =
        dispatch!(simd => sum.reading(simd, &gauge, &Gain::default(), Residual::default()));
    for angle in 0..63 {
        let flow = Complex32::new(1.0, 2.0) + Complex32::from_polar(0.5, 0.1 * angle as f32);
        assert!((gauge.per_flow * flow).re <= most);
    }
}
