//! Samples proven cells of random networks against an independent Newton power flow.

mod sampling;

use flexgate_certificate::physics::{CENTRE, Model, Proof, Prover, Unproven};
use grid::testing::{Solution, newton_at_rest, random_day, responding_day};
use grid::{Area, Complex, Conditions, Day, ForecastError, Limit, Network, Period, PowerFlow};
use num_complex::Complex32;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sampling::{narrow, random_outputs, solve};

/// A ring of five round an inner ring of two.
const FACES: [[usize; 3]; 7] = [
    [1, 2, 6],
    [2, 3, 6],
    [3, 6, 7],
    [3, 4, 7],
    [4, 5, 7],
    [5, 6, 7],
    [5, 1, 6],
];
const POLES: [usize; 2] = [8, 9];

/// A ring of eighteen round one inner witness, which is more than one sweep has lanes for.
fn wide_faces() -> Vec<[usize; 3]> {
    let ring: Vec<usize> = (1..=20).filter(|slot| !POLES.contains(slot)).collect();
    let face = |place: usize| [21, ring[place], ring[(place + 1) % ring.len()]];
    (0..ring.len()).map(face).collect()
}

/// Some dispatches, each at both ends of the band. Many break a limit, so the pulls have work to do.
struct Case {
    faces: Vec<[usize; 3]>,
    day: Day,
    period: Period,
    witnesses: Vec<[Vec<Complex>; 2]>,
    random: ChaCha8Rng,
}

fn blend(one: &[Complex], other: &[Complex], share: f64) -> Vec<Complex> {
    one.iter()
        .zip(other)
        .map(|(a, b)| a + (b - a) * share)
        .collect()
}

impl Case {
    /// `None` if no dispatch with room at every limit turns up.
    fn new(day: Day, seed: u64, faces: &[[usize; 3]]) -> Option<Self> {
        let (period, mut random) = (day.period(0), ChaCha8Rng::seed_from_u64(seed));
        let mut draw = || random_outputs(&mut random, &day, &period);
        let excess = |outputs: &[Complex]| {
            let at = |voltage| {
                let found = solve(&day, &period, outputs, voltage);
                found.map_or(1.0, |found| day.network.worst_limit(&found.voltages).amount)
            };
            at(day.band[0]).max(at(day.band[1]))
        };
        let tries = (0..12)
            .map(|_| blend(&draw(), &draw(), 0.5))
            .map(|outputs| (excess(&outputs), outputs));
        let (worst, centre) = tries.min_by(|a, b| a.0.total_cmp(&b.0))?;
        let mut witnesses = vec![[centre.clone(), centre]];
        // Close witnesses make the bounds tight, and far ones make them large.
        let (spread, baseline) = ([1.0, 1.0, 0.2][seed as usize % 3], draw());
        for slot in 1..=*faces.as_flattened().iter().chain(&POLES).max()? {
            let low = blend(&baseline, &draw(), spread);
            let high = blend(&low, &draw(), if slot % 2 == 0 { 0.1 } else { 0.0 });
            witnesses.push([low, high]);
        }
        (worst < -0.002).then_some(Self {
            faces: faces.to_vec(),
            day,
            period,
            witnesses,
            random,
        })
    }

    fn prove(&self, poles: &[usize]) -> Result<Proof, Unproven> {
        self.prove_by(&mut Prover::new(&Model::new(&self.day)?), poles)
    }

    fn prove_by(&self, prover: &mut Prover, poles: &[usize]) -> Result<Proof, Unproven> {
        let mut outputs = |slot: usize, end: usize, outputs: &mut [Complex32]| {
            outputs.copy_from_slice(&narrow(&self.witnesses[slot][end]));
        };
        prover.prove(&self.period, &mut outputs, &self.faces, poles)
    }

    /// Moves each voltage limit in to the witnesses' worst, as far as the centre allows. Each then
    /// binds, and only what the edges add makes a pull.
    fn tighten(&mut self) -> Option<()> {
        let (day, period) = (&self.day, &self.period);
        let ends = self
            .witnesses
            .iter()
            .flat_map(|ends| ends.iter().zip(day.band));
        let solved = ends.map(|(outputs, voltage)| solve(day, period, outputs, voltage));
        let solutions: Vec<Solution> = solved.collect::<Option<_>>()?;
        let most = |value: &dyn Fn(&Solution) -> f64| {
            let room = |place: usize| if place < 2 { 0.003 } else { 1e-5 };
            let values = solutions
                .iter()
                .enumerate()
                .map(|(place, it)| value(it) + room(place));
            values.fold(f64::MIN, f64::max)
        };
        let network = &mut self.day.network;
        for (index, bus) in network.buses.iter_mut().enumerate().skip(1) {
            bus.v_min = -most(&|it| -it.voltages[index].norm());
            bus.v_max = most(&|it| it.voltages[index].norm());
        }
        Some(())
    }

    /// Weights on one cell. Most leave out some of its vertices, since edges are where bounds bind.
    fn weights(&mut self, poles: &[usize]) -> Vec<(usize, f64)> {
        let face = self.faces[self.random.random_range(0..self.faces.len())];
        let mut weights: Vec<(usize, f64)> = (face
            .iter()
            .chain(poles)
            .chain((!face.contains(&CENTRE)).then_some(&CENTRE)))
        .map(|&slot| (slot, self.random.random_range(-1.0..1.0_f64).max(1e-12)))
        .collect();
        weights.dedup_by_key(|(slot, _)| *slot);
        let total: f64 = weights.iter().map(|(_, weight)| weight).sum();
        weights.iter_mut().for_each(|(_, weight)| *weight /= total);
        weights
    }

    /// Checks random blends. Returns how near they come to a limit, and to the exchange's bound.
    fn sample(&mut self, proof: &Proof, poles: &[usize], samples: usize) -> [f64; 2] {
        let mut nearest = [f64::MIN; 2];
        for _ in 0..samples {
            let weights = self.weights(poles);
            let along = self.random.random_range(-0.5..1.5_f64).clamp(0.0, 1.0);
            let at = |slot: usize| blend(&self.witnesses[slot][0], &self.witnesses[slot][1], along);
            let mut outputs = vec![Complex::ZERO; self.day.devices.len()];
            let (mut exchange, mut error) = (Complex::ZERO, 0.0);
            for (place, &(slot, weight)) in weights.iter().enumerate() {
                let vertex = proof.vertex(slot);
                for (sum, output) in
                    outputs
                        .iter_mut()
                        .zip(blend(&at(slot), &at(CENTRE), vertex.pull))
                {
                    *sum += output * weight;
                }
                exchange +=
                    (vertex.exchange[0] * (1.0 - along) + vertex.exchange[1] * along) * weight;
                error += vertex.error_mva * weight;
                for &(other, others) in &weights[..place] {
                    exchange += proof.edge(slot, other).bend * weight * others;
                    error += proof.edge(slot, other).error_mva * weight * others;
                }
            }
            let (network, [low, high]) = (&self.day.network, self.day.band);
            let solve = |injections: &[Complex]| {
                newton_at_rest(
                    &self.day,
                    &self.period,
                    injections,
                    low + (high - low) * along,
                )
                .expect("a proven blend has a solution")
            };
            let mut injections = self.day.injections(&self.period, &outputs);
            let as_forecast = (!self.period.uncertainty.is_empty()).then(|| solve(&injections));
            for (power, &radius) in injections.iter_mut().zip(&self.period.uncertainty) {
                *power += Complex::from_polar(radius, self.random.random_range(0.0..7.0));
            }
            let found = solve(&injections);
            if let Some(as_forecast) = as_forecast {
                let moved = (found.exchange - as_forecast.exchange) * network.base_mva;
                for (own, [down, up]) in [moved.re, moved.im].into_iter().zip(proof.misses) {
                    assert!((-down..=up).contains(&own), "{own}: {:?}", proof.misses);
                }
            }
            // A proof by comparison networks has no edges. Its own tests judge its patches.
            let off = (found.exchange * network.base_mva - exchange).norm();
            let miss = f64::from(!self.day.is_compared()) * off / (error + proof.drift_mva);
            let excess = network.worst_limit(&found.voltages);
            assert!(
                found.is_within_limits(network),
                "{}: {excess:?} at {weights:?}",
                self.day.area
            );
            assert!(
                miss <= 1.0,
                "{}: the exchange is {miss} times its bound away",
                self.day.area
            );
            nearest = [nearest[0].max(excess.amount), nearest[1].max(miss)];
        }
        nearest
    }
}

/// Proves and samples the cases of some seeds, after changing their days. Returns the nearest of any.
fn sample_seeds(seeds: std::ops::Range<u64>, change: impl Fn(&mut Day)) -> [f64; 2] {
    let (mut nearest, mut proved) = ([f64::MIN; 2], 0);
    for seed in seeds.clone() {
        let mut day = random_day(seed, 1);
        change(&mut day);
        *day.flow = PowerFlow::new(&day.network).expect("the network is regular");
        let poles = &POLES[..(seed / 3 % 3) as usize];
        let Some(mut case) = Case::new(day, seed, &FACES) else {
            continue;
        };
        match case.prove(poles) {
            Ok(proof) => {
                let found = case.sample(&proof, poles, 100);
                nearest = [0, 1].map(|which| nearest[which].max(found[which]));
                proved += 1;
            }
            Err(Unproven::NoPowerFlow(slot)) if slot != CENTRE => {}
            Err(Unproven::Centre { .. }) if !case.period.uncertainty.is_empty() => {}
            Err(cause) => panic!("seed {seed}: {cause}"),
        }
    }
    assert!(
        proved >= seeds.count() / 5,
        "only {proved} cases were proved"
    );
    nearest
}

/// The first case from a seed on whose network has room for a centre.
fn some_case(from: u64) -> Case {
    (from..)
        .find_map(|seed| Case::new(random_day(seed, 1), seed, &FACES))
        .expect("some network has room")
}

#[test]
fn blends_keep_every_limit_and_come_close_to_them() {
    let [excess, miss] = sample_seeds(0..600, |_| {});
    assert!(
        excess > -1e-4,
        "no sample came nearer to a limit than {excess}"
    );
    assert!(miss > 0.5, "no exchange used more than {miss} of its bound");
}

#[test]
fn weak_networks_with_wide_limits_are_safe() {
    sample_seeds(1000..1300, |day| {
        for branch in &mut day.network.branches {
            branch.impedance *= 6.0;
        }
        for bus in &mut day.network.buses[1..] {
            (bus.v_min, bus.v_max) = (0.7, 1.15);
        }
    });
}

#[test]
fn tiny_impedances_are_safe() {
    sample_seeds(2000..2200, |day| {
        let untapped = |branch: &&mut grid::Branch| branch.tap == Complex::ONE;
        for branch in day.network.branches.iter_mut().filter(untapped).step_by(3) {
            branch.impedance *= 1e-4;
        }
    });
}

#[test]
fn limits_hold_under_forecast_error() {
    sample_seeds(3000..3300, |day| {
        day.forecast_error = ForecastError {
            load: 0.1,
            solar: 0.1,
        }
    });
}

/// A case on a weak network whose limits are too wide to bind.
fn unlimited_case(seed: u64) -> Option<Case> {
    let mut day = random_day(seed, 1);
    for branch in &mut day.network.branches {
        branch.impedance *= 3.0;
        branch.limits = [f64::INFINITY; 2];
    }
    for bus in &mut day.network.buses[1..] {
        (bus.v_min, bus.v_max) = (0.7, 1.3);
    }
    *day.flow = PowerFlow::new(&day.network).expect("the network is regular");
    Case::new(day, seed, &FACES)
}

#[test]
fn voltage_limits_that_all_bind_are_kept() {
    let mut nearest = f64::MIN;
    for mut case in (5000..5600).filter_map(unlimited_case) {
        if case.tighten().is_some() {
            let proof = case.prove(&[]).unwrap();
            nearest = nearest.max(case.sample(&proof, &[], 50)[0]);
        }
    }
    assert!(nearest > -2e-5, "no sample came nearer than {nearest}");
}

#[test]
fn limits_that_all_bind_are_kept_where_injections_follow_the_voltage() {
    let (mut nearest, mut proved) = ([f64::MIN; 2], 0);
    for seed in 0..400 {
        let mut day = responding_day(seed, 1);
        day.forecast_error.load = f64::from(seed % 4 == 1) * 0.1;
        let Some(mut case) = Case::new(day, seed / 3, &FACES) else {
            continue;
        };
        if seed % 2 == 0 {
            case.tighten();
        }
        if let Ok(proof) = case.prove(&[]) {
            let found = case.sample(&proof, &[], 50);
            nearest = [0, 1].map(|which| nearest[which].max(found[which]));
            proved += 1;
        }
    }
    assert!(
        proved > 300 && nearest[0] > -2e-5 && nearest[1] > 0.8,
        "{proved} {nearest:?}"
    );
}

/// Between drawing and giving power through a reactance, the proof lets a squared voltage rise by
/// over a half. No limit is near, so nothing may be pulled.
#[test]
fn a_very_weak_tree_has_a_tube() {
    let is_fit = |case: &Case| case.day.network.loops() == 0 && case.day.devices[0].bus > 0;
    let mut case = (5000..).filter_map(unlimited_case).find(is_fit).unwrap();
    for branch in &mut case.day.network.branches {
        (branch.impedance.re, branch.shunts) = (0.0, [Complex::ZERO; 2]);
    }
    for bus in &mut case.day.network.buses {
        (bus.v_min, bus.v_max, bus.shunt) = (0.3, 1.9, Complex::ZERO);
    }
    *case.day.flow = PowerFlow::new(&case.day.network).unwrap();
    case.day.band = [1.0; 2];
    case.period.fixed.fill(Complex::ZERO);
    let outputs = |power: f64| {
        let mut outputs = vec![Complex::ZERO; case.day.devices.len()];
        outputs[0].re = power;
        outputs
    };
    let is_past = |&power: &f64| solve(&case.day, &case.period, &outputs(power), 1.0).is_none();
    let collapse = (-1000..1000)
        .map(|it| 1.01_f64.powi(it))
        .find(is_past)
        .unwrap();
    let ends = |share: f64| [(); 2].map(|()| outputs(share * collapse));
    (case.witnesses, case.faces) = ([0.0, 0.81, -0.81].map(ends).to_vec(), vec![[CENTRE, 1, 2]]);
    assert_eq!(case.prove(&[]).unwrap().vertex(1).pull, 0.0);
}

/// Two witnesses and the centre keep the limit, but the middle of their edge just breaks it.
#[test]
fn a_limit_that_only_a_blend_breaks_causes_a_pull() {
    let mut tried = 0;
    for mut case in (6000..7500).filter_map(unlimited_case) {
        let [centre, one, other] = [CENTRE, 1, 3].map(|slot| case.witnesses[slot][1].clone());
        let states = [&centre, &one, &other, &blend(&one, &other, 0.5)]
            .map(|outputs| solve(&case.day, &case.period, outputs, case.day.band[1]));
        let Some(states) = states.into_iter().collect::<Option<Vec<_>>>() else {
            continue;
        };
        case.faces = vec![[CENTRE, 1, 3]];
        for bus in 1..case.day.network.buses.len() {
            let [centre, one, other, middle] =
                [0, 1, 2, 3].map(|place| states[place].voltages[bus].norm());
            if middle > (centre + 1e-3).max(one.max(other) + 2e-5) {
                case.day.network.buses[bus].v_max = middle - 1e-7;
                let proof = case.prove(&[]).unwrap();
                let pulls = proof.vertex(1).pull + proof.vertex(3).pull;
                assert!(pulls > 0.0, "{}: bus {bus}", case.day.area);
                (case.day.network.buses[bus].v_max, tried) = (1.3, tried + 1);
            }
        }
    }
    assert!(tried > 20, "only {tried} limits were tried");
}

/// The prover's power flows stop early, so its own figures for a witness may be on the safe side of
/// a limit that the witness breaks.
#[test]
fn a_limit_that_a_witness_just_breaks_causes_a_pull() {
    let mut tried = [0; 3];
    for mut case in (8000..8100).filter_map(unlimited_case) {
        // With no band, next to nothing is added to those figures.
        case.day.band[0] = case.day.band[1];
        let states = [CENTRE, 1].map(|slot| {
            let outputs = &case.witnesses[slot][0];
            solve(&case.day, &case.period, outputs, case.day.band[0])
        });
        let [Some(centre), Some(own)] = states else {
            continue;
        };
        case.faces = vec![[CENTRE, 1, 1]];
        let unlimited = case.day.network.clone();
        let mut try_limit = |kind: usize, limit: &dyn Fn(&mut Network)| {
            case.day.network = unlimited.clone();
            limit(&mut case.day.network);
            let pull = case.prove(&[]).unwrap().vertex(1).pull;
            assert!(pull > 0.0, "{}: a limit of kind {kind}", case.day.area);
            tried[kind] += 1;
        };
        for bus in 1..unlimited.buses.len() {
            let [centre, own] = [&centre, &own].map(|it| it.voltages[bus].norm());
            if own > centre + 2e-3 {
                try_limit(0, &|network| network.buses[bus].v_max = own - 1e-7);
            } else if own < centre - 2e-3 {
                try_limit(1, &|network| network.buses[bus].v_min = own + 1e-7);
            }
        }
        for branch in 0..unlimited.branches.len() {
            let [centre, own] = [&centre, &own].map(|it| it.currents[branch][1]);
            if own > 1.2 * centre {
                try_limit(2, &|network| {
                    network.branches[branch].limits[1] = own * (1.0 - 1e-7)
                });
            }
        }
    }
    assert!(
        tried.iter().all(|&count| count > 20),
        "only {tried:?} were tried"
    );
}

/// A witness whose ends differ has less loss inside the band than at its ends.
#[test]
fn witnesses_that_change_across_the_band_are_safe() {
    let mut nearest = f64::MIN;
    for mut case in (9000..9300).filter_map(unlimited_case) {
        case.witnesses[1][1] = case.witnesses[3][1].clone();
        case.witnesses[CENTRE] = case.witnesses[1].clone();
        case.faces = vec![[CENTRE, 1, 1]];
        if let Ok(proof) = case.prove(&[]) {
            nearest = nearest.max(case.sample(&proof, &[], 20)[1]);
        }
    }
    assert!(
        nearest > 0.9,
        "no exchange used more than {nearest} of its bound"
    );
}

/// Shunts that draw real power turn the no-load voltages, and so twist the flows.
#[test]
fn networks_with_large_shunts_are_safe() {
    sample_seeds(10_000..10_300, |day| {
        let buses = day.network.buses.len() as f64;
        for bus in &mut day.network.buses[1..] {
            bus.shunt += Complex::new(0.5, 0.2) / buses;
            (bus.v_min, bus.v_max) = (0.7, 1.15);
        }
        for branch in &mut day.network.branches {
            branch.limits = [f64::INFINITY; 2];
        }
    });
}

/// Inside a wide band the interface's squared voltage is well below its blend.
#[test]
fn wide_bands_are_safe() {
    sample_seeds(4000..4300, |day| day.band = [0.995, 1.035]);
}

/// Networks with loops under a transformer, whose limits are on long feeders.
#[test]
fn generated_areas_are_safe() {
    let (mut nearest, mut meshed) = (f64::MIN, 0);
    for seed in 0..16 {
        let area = Area::parse(&synthetic::area(seed, 60)).unwrap();
        let noon = area.forecast.start + grid::PERIOD * 48;
        let day = area.day(&Conditions::new(noon, 1)).unwrap();
        meshed += usize::from(day.network.core > 1);
        let Some(mut case) = Case::new(day, seed, &wide_faces()) else {
            continue;
        };
        let proof = case.prove(&POLES).unwrap();
        nearest = nearest.max(case.sample(&proof, &POLES, 40)[1]);
    }
    assert!(
        meshed > 0 && nearest > 0.2,
        "{meshed} had loops, and the nearest exchange was at {nearest}"
    );
}

/// A prover keeps its working space, with whatever a larger proof or a failed one left in it.
#[test]
fn a_proof_does_not_depend_on_earlier_ones() {
    for seed in 0..20 {
        let mut case = some_case(10 * seed);
        let model = Model::new(&case.day).unwrap();
        let mut prover = Prover::new(&model);
        let mut other = some_case(10 * seed);
        other.faces = wide_faces();
        other.witnesses = case.witnesses.iter().cycle().take(22).cloned().collect();
        assert_eq!(other.prove_by(&mut prover, &POLES), other.prove(&POLES));
        other.witnesses[20][0].fill(Complex::ONE * f64::NAN);
        assert!(other.prove_by(&mut prover, &POLES).is_err());
        case.faces.truncate(3);
        assert_eq!(case.prove_by(&mut prover, &[]), case.prove(&[]));
    }
}

#[test]
fn a_witness_with_no_power_flow_is_refused() {
    for factor in [100.0, f64::NAN] {
        let mut case = some_case(0);
        case.witnesses[4][1][0] += Complex::ONE * factor;
        assert_eq!(case.prove(&[]), Err(Unproven::NoPowerFlow(4)));
    }
}

#[test]
fn only_pulls_that_are_enough_are_confirmed() {
    let mut tried = 0;
    for case in (0..60).map(|seed| some_case(10 * seed)) {
        let (proof, model) = (case.prove(&POLES).unwrap(), Model::new(&case.day).unwrap());
        let confirm = |pulls: &[f64]| {
            let mut outputs = |slot: usize, end: usize, outputs: &mut [Complex32]| {
                outputs.copy_from_slice(&narrow(&case.witnesses[slot][end]));
            };
            Prover::new(&model).confirm(&case.period, &mut outputs, (&case.faces, &POLES), pulls)
        };
        let breaks_a_limit = |[low, _]: &[Vec<Complex>; 2]| {
            let found = solve(&case.day, &case.period, low, case.day.band[0]).unwrap();
            !found.is_within_limits(&case.day.network)
        };
        if case.witnesses.iter().any(breaks_a_limit) {
            assert!(matches!(confirm(&[]), Err(Unproven::Unpulled(_))));
            let pulls = Vec::from_iter((0..=POLES[1]).map(|slot| proof.vertex(slot).pull));
            assert_eq!(confirm(&pulls).unwrap().vertex(1).pull, pulls[1]);
            tried += 1;
        }
    }
    assert!(tried > 5, "only {tried} cases were tried");
}

/// It moves no voltage, so only the flow shows it.
#[test]
fn an_output_at_the_interface_that_is_not_a_number_is_refused() {
    let mut case = some_case(0);
    case.day.devices[0].bus = 0;
    case.witnesses[4][1][0].re = f64::NAN;
    assert_eq!(case.prove(&[]), Err(Unproven::NoPowerFlow(4)));
}

#[test]
fn a_centre_beyond_a_changed_limit_names_it() {
    let mut case = some_case(0);
    let centre = solve(
        &case.day,
        &case.period,
        &case.witnesses[CENTRE][0],
        case.day.band[0],
    )
    .unwrap();
    case.day.network.branches[1].limits[1] = 0.999 * centre.currents[1][1];
    assert!(matches!(
        case.prove(&[]),
        Err(Unproven::Centre {
            limit: Limit::Current(1),
            ..
        })
    ));
}

/// Runs itself again on AVX2 and with no fused operations, and compares every bit of many proofs.
#[test]
fn instruction_sets_agree() {
    const NAME: &str = "instruction_sets_agree";
    let proofs: Vec<_> = (0..40)
        .map(|seed| some_case(10 * seed).prove(&POLES))
        .collect();
    let digest = summary::Digest::of(format!("{proofs:?}").as_bytes()).to_string();
    println!("{digest}");
    if std::env::var_os("FLEXGATE_SIMD").is_none() {
        for level in ["avx2", "baseline"] {
            let mut again = std::process::Command::new(std::env::current_exe().unwrap());
            let again = again
                .args([NAME, "--nocapture"])
                .env("FLEXGATE_SIMD", level);
            let output = String::from_utf8(again.output().unwrap().stdout).unwrap();
            assert!(output.contains(&digest), "{level} differs");
        }
    }
}
