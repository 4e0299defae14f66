//! Holds the boxes against power flows, on random networks whose lines are partly chosen at random.

use grid::testing::{
    Solution, curved_busbars, curved_regulators, curved_rings, newton, random_area, responding_area,
};
use grid::{Area, Conditions, PowerFlow};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::Lines;
use crate::physics::tests::cases::{Blend, Case};

const SEEDS: u64 = 600;
/// These have closed rings.
const WITH_RINGS: std::ops::Range<u64> = SEEDS..SEEDS + 200;
const BLENDS: usize = 24;
/// How far a power flow may be from its exact solution.
const SLACK: f64 = 1e-8;

struct Trial {
    seed: u64,
    case: Case,
    comparison: Comparison,
    random: ChaCha8Rng,
}

/// Each random network whose limits and contraction are confirmed.
fn trials() -> impl Iterator<Item = Trial> {
    let all = Vec::from_iter((0..SEEDS).chain(WITH_RINGS).filter_map(Trial::new));
    for kind in 0..7 {
        let count = all.iter().filter(|it| kind_of(it.seed) == kind).count();
        assert!(count >= 20, "only {count} of kind {kind} are confirmed");
    }
    all.into_iter()
}

fn kind_of(seed: u64) -> u64 {
    if seed < SEEDS { seed % 6 } else { 6 }
}

/// Half of the rings have no Q(P), so that their loads may err by the whole of their discs.
fn has_plain_plants(seed: u64) -> bool {
    WITH_RINGS.contains(&seed) && seed % 4 < 2
}

impl Trial {
    fn new(seed: u64) -> Option<Self> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let files = match kind_of(seed) {
            0 => random_area(seed / 6),
            1 => curved_regulators(seed / 6),
            2 => curved_busbars(&mut random),
            6 => curved_rings(seed),
            _ => responding_area(seed),
        };
        let area = Area::parse(&files).unwrap();
        let mut day = area.day(&Conditions::new(area.forecast.start, 1)).unwrap();
        for branch in &mut day.network.branches {
            branch.limits = [if kind_of(seed) == 6 { 1.5 } else { 100.0 }; 2];
            if branch.impedance.norm() > 1e-3
                && random.random_bool(0.1)
                && matches!(kind_of(seed), 3..6)
            {
                branch.impedance.im *= -0.5;
            }
        }
        for device in day.devices.iter_mut().filter(|_| has_plain_plants(seed)) {
            device.curve = None;
        }
        for bus in &mut day.network.buses {
            (bus.v_min, bus.v_max) = (0.8, 1.2);
        }
        if random.random_bool(0.3) {
            day.band = [0.97, 1.06];
        }
        [day.forecast_error.load, day.forecast_error.solar] =
            [(); 2].map(|()| *[0.0, 0.0, 0.1, 0.4].choose(&mut random).unwrap());
        *day.flow = PowerFlow::new(&day.network).unwrap();
        (day.network.core == 1 || kind_of(seed) == 6).then_some(())?;
        Tree::new(&day).ok()?;
        let (case, mut random) = Case::of(day, seed / 6, random);
        let patch = Patch {
            points: (0..6).collect(),
            slices: (0..random.random_range(1..=3))
                .map(|_| lines(&case, &mut random))
                .collect(),
            rounds: random.random_range(2..=8),
        };
        let comparison = Comparison {
            cuts: Vec::new(),
            sectors: vec![patch.clone()],
            patches: vec![patch],
        };
        let trial = Self {
            seed,
            case,
            comparison,
            random,
        };
        trial.confirm().is_ok().then_some(trial)
    }

    fn with_boxes<T>(&self, then: impl FnOnce(&Boxes) -> Result<T, Cause>) -> Result<T, Cause> {
        let Case {
            day, period, cells, ..
        } = &self.case;
        let (tree, cells) = (Tree::new(day)?, (cells, &cells.witnesses[..]));
        then(&Boxes::new(
            (day, &tree),
            (0, period),
            cells,
            &self.comparison,
        )?)
    }

    fn confirm(&self) -> Result<Moves, Cause> {
        self.with_boxes(|it| it.confirm())
    }

    /// Some blends, each with a power flow under its error and at an edge of the dead bands, and one with neither.
    fn solved(&mut self) -> Vec<(Blend, [Solution; 2])> {
        let (case, random) = (&self.case, &mut self.random);
        let (day, flows) = (&case.day, Vec::from_iter(case.day.flow.edges()));
        let solve = |flow: &PowerFlow, blend: &Blend| {
            if day.network.regulators.is_empty() {
                return case.solve(blend);
            }
            let (given, mut voltages) = (case.injections(blend), flow.cold_start());
            let given = (&given[..], &case.period.responses[..]);
            let exchange = flow.solve_with(given, case.voltage(blend), &mut voltages);
            Solution {
                exchange: exchange.unwrap(),
                currents: Vec::new(),
                voltages,
            }
        };
        Vec::from_iter((0..BLENDS).map(|_| {
            let mut blend = case.blend(random);
            // A disc that has a curve's swing or a dead band's must leave room for those themselves.
            if matches!(kind_of(self.seed), 1 | 2 | 6) && !has_plain_plants(self.seed) {
                blend.error.0 = Complex::ZERO;
            }
            let edge = flows.choose(random).copied().unwrap_or(&day.flow);
            let both = [solve(edge, &blend), solve(&day.flow, &blend.on_forecast())];
            (blend, both)
        }))
    }
}

/// Half are the best for one witness, and so leave no slack there.
fn lines(case: &Case, random: &mut ChaCha8Rng) -> Lines {
    let (day, is_wild) = (&case.day, random.random_bool(0.5));
    let mut shares = |count: usize| {
        let mut share = || *[0.0, 1.0, 1.0, random.random()].choose(random).unwrap();
        Vec::from_iter((0..count).map(|_| [share(), share()]))
    };
    let (responses, buses) = (&case.period.responses, day.network.buses.len());
    let tree = Tree::new(day).unwrap();
    let places = tree.len() + 1 - tree.busbars.len();
    let curves = day.devices.iter().filter_map(|it| it.curve.as_deref());
    let mut lines = Lines {
        credits: shares(places),
        ramps: shares(responses.iter().map(|it| it.ramps.len()).sum()),
        curves: shares(curves.map(|it| it.points().len() - 1).sum()),
        touches: vec![random.random_range(0.9..1.1); responses.len()],
        tangents: day.injections(&case.period, &case.cells.witnesses[0].outputs[0]),
    };
    lines.tangents.resize(places, Complex::ZERO);
    for span in tree.all_spans().rev() {
        let own = lines.tangents[span.bus];
        lines.tangents[span.parent % buses] += own * f64::from(span.parent < buses);
        lines.tangents[span.bus] *= if is_wild {
            random.random_range(-1.0..2.0)
        } else {
            1.0
        };
    }
    lines
}

fn axes() -> [Complex; 4] {
    [Complex::ONE, Complex::I, -Complex::ONE, -Complex::I]
}

#[test]
fn each_blend_has_its_voltages_within_the_blend_of_the_boxes() {
    for mut trial in trials() {
        let (solved, sector) = (trial.solved(), &trial.comparison.sectors[0]);
        let verdict = trial.with_boxes(|boxes| {
            for (blend, [solution, _]) in &solved {
                let count = sector.slices.len();
                let slice = ((blend.t * count as f64) as usize).min(count - 1);
                let (t, lines) = (blend.t * count as f64 - slice as f64, &sector.slices[slice]);
                let mut sums = vec![Interval::ZERO; boxes.tree.len()];
                for (k, &weight) in blend.weights.iter().enumerate().filter(|it| *it.1 > 0.0) {
                    for (place, share) in given::places(slice, count).into_iter().zip([1.0 - t, t])
                    {
                        let given = boxes.doubted(k, place, lines);
                        let own = boxes.narrow(&given, lines, sector.rounds).w;
                        for (sum, own) in sums.iter_mut().zip(own) {
                            *sum = *sum + own * (weight * share);
                        }
                    }
                }
                for (bus, voltage) in solution.voltages.iter().enumerate() {
                    let (w, sum) = (voltage.norm_sqr() * boxes.tree.scales[bus].low, sums[bus]);
                    let is_within = (sum.low - SLACK..sum.high + SLACK).contains(&w);
                    assert!(is_within, "seed {}, bus {bus}: {w} in {sum:?}", trial.seed);
                }
            }
            Ok(())
        });
        assert_eq!(verdict, Ok(()));
    }
}

#[test]
fn each_exchange_is_beyond_the_blend_of_the_heights_and_drifts_by_no_more_than_its_bound() {
    for mut trial in trials() {
        let (solved, moves) = (trial.solved(), trial.confirm().unwrap());
        let (seed, base) = (trial.seed, trial.case.day.network.base_mva);
        let verdict = trial.with_boxes(|boxes| {
            for ((blend, [erring, exact]), axis) in
                solved.iter().flat_map(|it| axes().map(|axis| (it, axis)))
            {
                let along = |power: Complex| (power * axis.conj()).re * base;
                let weights = blend.weights.iter().enumerate().filter(|it| *it.1 > 0.0);
                let least: f64 = weights
                    .map(|(k, weight)| boxes.height(0, k, axis).low * weight)
                    .sum();
                assert!(along(exact.exchange) > least - SLACK * base, "seed {seed}");
                let moved = erring.exchange - exact.exchange;
                assert!(
                    along(moved) < moves.drift(axis) + SLACK * base,
                    "seed {seed}"
                );
                if blend.error == Default::default() {
                    assert!(along(moved) < moves.play_mva + SLACK * base, "seed {seed}");
                }
            }
            Ok(())
        });
        assert_eq!(verdict, Ok(()));
    }
}

#[test]
fn a_limit_just_inside_any_blend_is_refused() {
    for mut trial in trials() {
        let (solved, network) = (trial.solved(), trial.case.day.network.clone());
        let mut changes = Vec::<Box<dyn Fn(&mut grid::Network)>>::new();
        for bus in 1..network.buses.len() {
            let voltages = solved.iter().map(|it| it.1[0].voltages[bus].norm());
            let (low, high) = (
                voltages.clone().fold(2.0, f64::min),
                voltages.fold(0.0, f64::max),
            );
            changes.push(Box::new(move |it| it.buses[bus].v_min = low + SLACK));
            changes.push(Box::new(move |it| it.buses[bus].v_max = high - SLACK));
        }
        for branch in 0..solved[0].1[0].currents.len() {
            for end in [0, 1] {
                let currents = solved.iter().map(|it| it.1[0].currents[branch][end]);
                let most = currents.fold(0.0, f64::max) - 1e-6;
                changes.push(Box::new(move |it| it.branches[branch].limits[end] = most));
            }
        }
        for (index, change) in changes.iter().enumerate() {
            trial.case.day.network = network.clone();
            change(&mut trial.case.day.network);
            let is_refused = matches!(trial.confirm(), Err(Cause::Limit(_)));
            assert!(is_refused, "seed {}, change {index}", trial.seed);
        }
    }
}

/// With no band and no error, only Dido's bound and the lines keep a mesh's flows from being exact.
#[test]
fn one_point_has_its_flows_round_each_loop_within_narrow_boxes() {
    let (mut widths, mut misses) = (Vec::new(), 0);
    for mut trial in trials().filter(|it| kind_of(it.seed) == 6) {
        let case = &mut trial.case;
        (case.day.band, case.period.responses) = ([1.02; 2], Vec::new());
        case.day.devices.iter_mut().for_each(|it| it.curve = None);
        let given = (case.day).injections(&case.period, &case.cells.witnesses[0].outputs[0]);
        let exact = newton(&case.day.network, &given, 1.02).unwrap().voltages;
        let (tree, mut lines) = (
            Tree::new(&case.day).unwrap(),
            lines(case, &mut trial.random),
        );
        let sent = |mesh: &mesh::Mesh, it: &mesh::Member| {
            let own = exact[mesh
                .members
                .get(it.original.unwrap_or(usize::MAX))
                .unwrap_or(it)
                .span
                .bus];
            let z = Complex::new(it.span.z.p.low, it.span.z.q.low) / tree.scales[it.span.bus].low;
            (
                own * ((own - exact[it.span.parent]) / z).conj(),
                own.norm_sqr(),
            )
        };
        let in_loops = || {
            let each = tree
                .meshes
                .iter()
                .flat_map(|mesh| mesh.loops.iter().map(move |it| (mesh, it)));
            each.flat_map(|(mesh, it)| it.members.iter().map(move |it| (mesh, &mesh.members[it.0])))
        };
        for (mesh, member) in in_loops() {
            let (flow, w) = sent(mesh, member);
            lines.tangents[member.span.bus] = flow / w;
        }
        trial.comparison.sectors[0].slices = vec![lines.clone()];
        trial.comparison.patches.clear();
        let flows = trial.with_boxes(|boxes| {
            let given = boxes.given(0, given::places(0, 1)[0], &lines);
            let own = boxes.narrow(&given, &lines, 30);
            Ok(boxes.flows(&given, &lines, (&own.w, &own.losses), false))
        });
        let flows = flows.unwrap();
        for (mesh, member) in in_loops() {
            let (flow, Power { p, q }) = (sent(mesh, member).0, flows[member.span.bus].whole);
            for (own, range) in [(flow.re, p), (flow.im, q)] {
                let is_within = (range.low - SLACK..range.high + SLACK).contains(&own);
                assert!(is_within, "seed {}: {own} in {range:?}", trial.seed);
                let width = range.high - range.low;
                misses += usize::from((own - range.low.midpoint(range.high)).abs() > 0.05 * width);
                widths.push(width);
            }
        }
    }
    widths.sort_by(f64::total_cmp);
    let median = widths[widths.len() / 2];
    assert!(
        median < 3e-3 && misses > 0,
        "{median}, and {misses} off their middles"
    );
}

#[test]
fn one_point_with_its_own_tangents_has_next_to_no_slack() {
    let mut count = 0;
    for mut trial in trials().filter(|it| kind_of(it.seed) == 0) {
        let (case, patch) = (&mut trial.case, &mut trial.comparison.patches[0]);
        case.day.band = [1.02; 2];
        case.cells.witnesses[0].outputs[1] = case.cells.witnesses[0].outputs[0].clone();
        let given = (case.day).injections(&case.period, &case.cells.witnesses[0].outputs[0]);
        let exact = newton(&case.day.network, &given, 1.02).unwrap();
        let (tree, lines) = (Tree::new(&case.day).unwrap(), &mut patch.slices);
        lines.truncate(1);
        for span in &tree.spans {
            let current = |it: &grid::Branch| {
                let inner = exact.voltages[it.from] / it.tap;
                let (drop, far) = (inner - exact.voltages[it.to], exact.voltages[it.to]);
                match [it.from, it.to] {
                    ends if ends == [span.bus, span.parent] => inner * (drop / it.impedance).conj(),
                    ends if ends == [span.parent, span.bus] => far * (-drop / it.impedance).conj(),
                    _ => Complex::ZERO,
                }
            };
            let sent: Complex = case.day.network.branches.iter().map(current).sum();
            lines[0].tangents[span.bus] = sent / exact.voltages[span.bus].norm_sqr();
        }
        patch.rounds = 30;
        let base = case.day.network.base_mva;
        for axis in axes() {
            let height = trial.with_boxes(|it| Ok(it.height(0, 0, axis).low / base));
            let slack = (exact.exchange * axis.conj()).re - height.unwrap();
            assert!(slack.abs() < SLACK, "seed {}: {slack}", trial.seed);
            count += 1;
        }
    }
    assert!(count > 0);
}

/// `grid` would offer none of these loops, but the verifier doesn't take its word.
#[test]
fn a_loop_that_is_no_plain_mesh_is_refused() {
    let day_of = |files| {
        let area = Area::parse(&files).unwrap();
        let mut day = area.day(&Conditions::new(area.forecast.start, 1)).unwrap();
        (day.network.branches.iter_mut()).for_each(|it| it.limits = [1.0; 2]);
        day
    };
    let accepts = |day: &Day, [from, to]: [usize; 2], spoil: fn(&mut grid::Branch)| {
        let (mut day, impedance) = (day.clone(), Complex::new(0.01, 0.01));
        let mut tie = grid::Branch {
            from,
            to,
            impedance,
            tap: Complex::ONE,
            ..day.network.branches[0].clone()
        };
        spoil(&mut tie);
        day.network.branches.push(tie);
        Tree::opened_at(&day, &[[from, to]]).is_ok()
    };
    let mut regulated = day_of(curved_regulators(1));
    assert!(accepts(&regulated, [0, 2], |_| ()));
    assert!(!accepts(&regulated, [0, 2], |it| it.tap *= 1.01));
    assert!(!accepts(&regulated, [0, 2], |it| it.impedance.im = -0.01));
    assert!(!accepts(&regulated, [0, 2], |it| it.limits = [f64::INFINITY; 2]));
    for branch in &mut regulated.network.branches {
        branch.impedance.im = branch.impedance.im.abs();
    }
    let held = regulated.network.branches[regulated.network.regulators[0].branch].to;
    assert!(!accepts(&regulated, [0, held], |_| ()));

    let mut split = day_of(curved_busbars(&mut ChaCha8Rng::seed_from_u64(0)));
    let heads = [0, 1].map(|it| split.network.branches[split.split_busbars[it]].to);
    assert!(!accepts(&split, heads, |_| ()));
    split.split_busbars.clear();
    assert!(accepts(&split, heads, |_| ()));
}

/// A series capacitor turns a falling curve's feedback round, so that the bus can rest at three voltages.
#[test]
fn a_network_with_several_states_is_refused() {
    for (x, expected) in [(0.1, Ok(())), (-0.1, Err(Cause::NearCollapse))] {
        let mut files = random_area(1);
        files.settings = "id = 'a'\noperator = 'o'\nnetwork = 'network.m'\n".into();
        files.network = "mpc.version = '2'; mpc.baseMVA = 1;
             mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9];
             mpc.gen = [1 0 0 0 0 1 1 1 0 0]; mpc.branch = [1 2 0.001 0.1 0 0 0 0 0 0 1 -360 360];"
            .into();
        files.devices = Some("id,bus,kind,p_mw,q_of_u\nr,2,load,-0.1,0.99:-0.2 1.01:0.2\n".into());
        let area = Area::parse(&files).unwrap();
        let mut day = area.day(&Conditions::new(area.forecast.start, 1)).unwrap();
        day.network.branches[0].impedance.im = x;
        let (case, mut random) = Case::of(day, 0, ChaCha8Rng::seed_from_u64(0));
        let mut lines = lines(&case, &mut random);
        // With no shares, the bounds are the curve's whole range.
        lines.ramps.fill([0.0; 2]);
        let sectors = vec![Patch {
            points: (0..6).collect(),
            slices: vec![lines],
            rounds: 4,
        }];
        let comparison = Comparison {
            sectors,
            ..Comparison::default()
        };
        let trial = Trial {
            seed: 0,
            case,
            comparison,
            random,
        };
        assert_eq!(trial.confirm().map(drop), expected);
    }
}
