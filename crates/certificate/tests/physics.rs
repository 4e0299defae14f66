//! Samples proven cells of random networks against an independent Newton power flow.

mod sampling;

use flexgate_certificate::physics::{CENTRE, Dispatch, Model, Proof, Prover, Unproven};
use grid::testing::{newton, random_day};
use grid::{Complex, Day, ForecastError, Limit, Period, PowerFlow};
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

/// Ten dispatches, each at both ends of the band. Many break a limit, so the pulls have work to do.
struct Case {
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
    fn new(day: Day, seed: u64) -> Option<Self> {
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
        let (spread, anchor) = ([1.0, 1.0, 0.2][seed as usize % 3], draw());
        for slot in 1..10 {
            let low = blend(&anchor, &draw(), spread);
            let high = blend(&low, &draw(), if slot % 2 == 0 { 0.1 } else { 0.0 });
            witnesses.push([low, high]);
        }
        (worst < -0.002).then_some(Self {
            day,
            period,
            witnesses,
            random,
        })
    }

    fn prove_in(&self, order: &[usize], poles: &[usize]) -> Result<Proof, Unproven> {
        let model = Model::new(&self.day)?;
        let mut prover = Prover::new(&model);
        let outputs: Vec<_> = self
            .witnesses
            .iter()
            .map(|ends| ends.each_ref().map(|end| narrow(end)))
            .collect();
        let dispatch =
            |&slot: &usize| -> (usize, Dispatch) { (slot, [&outputs[slot][0], &outputs[slot][1]]) };
        let dispatches: Vec<_> = order.iter().map(dispatch).collect();
        prover.prove(&self.period, &dispatches, &FACES, poles)
    }

    fn prove(&self, poles: &[usize]) -> Result<Proof, Unproven> {
        self.prove_in(&[0, 1, 2, 3, 4, 5, 6, 7, 8, 9], poles)
    }

    /// Weights on one cell. Most leave out some of its vertices, since edges are where bounds bind.
    fn weights(&mut self, poles: &[usize]) -> Vec<(usize, f64)> {
        let face = FACES[self.random.random_range(0..FACES.len())];
        let mut weights: Vec<(usize, f64)> = (face.iter().chain(poles).chain(&[CENTRE]))
            .map(|&slot| (slot, self.random.random_range(-1.0..1.0_f64).max(1e-12)))
            .collect();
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
            let mut injections = self.day.injections(&self.period, &outputs);
            for (power, &radius) in injections.iter_mut().zip(&self.period.uncertainty) {
                *power += Complex::from_polar(radius, self.random.random_range(0.0..7.0));
            }
            let (network, [low, high]) = (&self.day.network, self.day.band);
            let found = newton(network, &injections, low + (high - low) * along)
                .expect("a proven blend has a solution");
            let miss =
                (found.exchange * network.base_mva - exchange).norm() / (error + proof.drift_mva);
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
        day.flow = PowerFlow::new(&day.network).expect("the network is regular");
        let poles = &POLES[..(seed / 3 % 3) as usize];
        let Some(mut case) = Case::new(day, seed) else {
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
        .find_map(|seed| Case::new(random_day(seed, 1), seed))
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

#[test]
fn a_proof_does_not_depend_on_the_order_of_solving() {
    let case = some_case(0);
    let proof = case.prove(&POLES).unwrap();
    assert_eq!(
        case.prove_in(&[9, 3, 1, 8, 5, 0, 7, 4, 2, 6], &POLES),
        Ok(proof)
    );
}

#[test]
fn a_witness_beyond_its_devices_is_refused() {
    for factor in [100.0, f64::NAN] {
        let mut case = some_case(0);
        case.witnesses[4][1][0] += Complex::ONE * factor;
        assert_eq!(case.prove(&[]), Err(Unproven::NoPowerFlow(4)));
    }
}

#[test]
fn a_witness_that_was_not_solved_is_refused() {
    let proof = some_case(0).prove_in(&[0, 1, 2, 3, 4, 5, 7], &[]);
    assert_eq!(proof, Err(Unproven::NoWitness(6)));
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

/// Runs itself again on AVX2, and compares every bit of many proofs.
#[test]
fn instruction_sets_agree() {
    const NAME: &str = "instruction_sets_agree";
    let proofs: Vec<_> = (0..40)
        .map(|seed| some_case(10 * seed).prove(&POLES))
        .collect();
    let digest = summary::Digest::of(format!("{proofs:?}").as_bytes()).to_string();
    println!("{digest}");
    if std::env::var_os("FLEXGATE_SIMD").is_none() {
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        let output = again
            .args([NAME, "--nocapture"])
            .env("FLEXGATE_SIMD", "avx2")
            .output()
            .unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains(&digest));
    }
}
