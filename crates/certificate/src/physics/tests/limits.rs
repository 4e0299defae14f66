//! Puts limits just inside the reference's bounds on a blend, which the prover must then leave out.

use grid::{Limit, narrow, widen};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cases::{self, Case, POLES};
use super::pair::{Pair, with_pair};
use crate::physics::reference::Quadratic;
use crate::physics::skeleton::Edge;
use crate::physics::{Claim, Model, Proof, Prover, Unproven, attempt};

/// The reference's.
fn quadratics(pair: &mut Pair) -> Vec<Quadratic> {
    let skeleton = pair.claim.skeleton;
    let mut found = pair.exact().into_iter().map(|(_, deviation)| deviation);
    let vertices = Vec::from_iter(found.by_ref().take(skeleton.vertices.len()));
    let both = |edge: &Edge| (edge.ends, [(); 2].map(|()| found.next().unwrap()));
    let edges = Vec::from_iter(skeleton.edges.iter().map(both));
    pair.tube
        .quadratics(&vertices, &edges, &found.next().unwrap())
}

fn prove(case: &Case) -> Result<Proof, Unproven> {
    let mut outputs = |slot, end, outputs: &mut _| case.write(slot, end, outputs);
    Prover::new(&Model::new(&case.day)?).prove(&case.period, &mut outputs, &cases::faces(), &POLES)
}

/// Its first try, with the witnesses as they stand.
fn prove_once(case: &Case) -> Result<Proof, Unproven> {
    let mut outputs = |slot, end, outputs: &mut _| case.write(slot, end, outputs);
    let claim = Claim {
        model: &Model::new(&case.day)?,
        period: &case.period,
        skeleton: &cases::skeleton(),
        is_thorough: false,
    };
    attempt(&mut Default::default(), claim, &mut outputs, &|_| 0.0)?.ok_or(Unproven::NearCollapse)
}

fn pulls(case: &Case, proof: &Proof) -> Vec<f64> {
    Vec::from_iter((0..case.outputs.len()).map(|slot| proof.vertex(slot).pull))
}

/// Moves the witnesses by half of their `first` pulls, as a second try does. Gives what is left of their `whole` ones.
fn pull_halfway(case: &mut Case, first: &[f64], whole: &[f64]) -> Vec<f64> {
    let centre = case.outputs[0].clone();
    for (ends, first) in case.outputs.iter_mut().zip(first) {
        for (own, central) in ends.iter_mut().flatten().zip(centre.iter().flatten()) {
            *own = widen(narrow(*own + (central - *own) * (first / 2.0)));
        }
    }
    let left = |(whole, first): (&f64, &f64)| (whole - first / 2.0) / (1.0 - first / 2.0);
    whole.iter().zip(first).map(left).collect()
}

/// Opens every limit, and then closes one of them in on the witnesses.
fn with_one_limit(mut case: Case, random: &mut ChaCha8Rng) -> Option<Case> {
    let network = &mut case.day.network;
    network
        .buses
        .iter_mut()
        .for_each(|bus| (bus.v_min, bus.v_max) = (0.5, 1.5));
    network
        .branches
        .iter_mut()
        .for_each(|branch| branch.limits = [f64::INFINITY; 2]);
    let solve = |(outputs, voltage): (&Vec<_>, f64)| {
        grid::testing::newton(
            &case.day.network,
            &case.day.injections(&case.period, outputs),
            voltage,
        )
    };
    let states = case
        .outputs
        .iter()
        .flat_map(|ends| ends.iter().zip(case.day.band))
        .map(solve);
    let states: Vec<_> = states.collect::<Option<_>>()?;
    let [bus, branch] = [
        case.day.network.buses.len(),
        case.day.network.branches.len(),
    ]
    .map(|count| random.random_range(0..count));
    let (kind, side, network) = (
        random.random_range(0..4),
        random.random_range(0..2),
        &mut case.day.network,
    );
    let mut values = Vec::from_iter(states.iter().map(|it| match kind {
        0 => -it.voltages[bus].norm(),
        1 => it.voltages[bus].norm(),
        _ => it.currents[branch][side],
    }));
    // Several witnesses are then at the limit or beyond it, and the centre has room.
    let central = values[0].max(values[1]);
    values.sort_by(|one, other| other.total_cmp(one));
    let limit = Some(values[random.random_range(0..6)])
        .filter(|&it| it > central + 1e-3 * central.abs())?;
    match kind {
        0 => network.buses[bus].v_min = -limit,
        1 => network.buses[bus].v_max = limit,
        _ => network.branches[branch].limits[side] = limit,
    }
    Some(case)
}

/// Along every edge of the pulled witnesses, and at random in their cells.
fn assert_kept(case: &Case, pulls: &[f64], quadratic: &Quadratic, random: &mut ChaCha8Rng) {
    let along = quadratic.c.iter().flat_map(|&([j, k], _)| {
        [0.0, 0.02, 0.25, 0.5, 0.75, 0.98, 1.0].map(|share| vec![(j, share), (k, 1.0 - share)])
    });
    let within = cases::faces().into_iter().map(|face| {
        let shares = [(); 5].map(|()| random.random::<f64>().powi(3));
        let total: f64 = shares.iter().sum();
        face.into_iter()
            .chain(POLES)
            .zip(shares.map(|it| it / total))
            .collect()
    });
    for blend in along.chain(within) {
        let mut weights = vec![0.0; case.outputs.len()];
        for &(slot, share) in &blend {
            weights[slot] += share * (1.0 - pulls[slot]);
            weights[0] += share * pulls[slot];
        }
        // The prover's bound on each edge may fall a little short of the reference's.
        let added: f64 = quadratic
            .c
            .iter()
            .map(|&([j, k], c)| weights[j] * weights[k] * c.abs())
            .sum();
        let excess = quadratic.at(&weights);
        assert!(
            excess <= 0.02 * added + 1e-7,
            "{}: {:?} by {excess} at {blend:?}",
            case.name,
            quadratic.limit
        );
    }
}

/// Counts those that are near their limits, by kind.
fn assert_all_kept(case: &Case, pulls: &[f64], tried: &mut [usize; 3], random: &mut ChaCha8Rng) {
    let quadratics = with_pair(case, false, quadratics).expect(&case.name);
    for quadratic in quadratics
        .iter()
        .filter(|it| it.g.iter().any(|&g| g > -0.2))
    {
        assert_kept(case, pulls, quadratic, random);
        tried[match quadratic.limit {
            Limit::LowVoltage(_) => 0,
            Limit::HighVoltage(_) => 1,
            Limit::Current(_) => 2,
        }] += 1;
    }
}

#[test]
fn the_pulls_keep_the_references_quadratics() {
    let [mut tried, mut tried_again] = [[0; 3]; 2];
    let [random, other] = &mut [0, 1].map(ChaCha8Rng::seed_from_u64);
    for case in (0..900)
        .map(cases::small)
        .chain((0..12).map(cases::generated))
    {
        let Some(mut case) = with_one_limit(case, random) else {
            continue;
        };
        let Ok(once) = prove_once(&case) else {
            continue;
        };
        let proof = prove(&case).expect(&case.name);
        let [first, whole] = [&once, &proof].map(|it| pulls(&case, it));
        assert_all_kept(&case, &first, &mut tried, random);
        if proof != once {
            let left = pull_halfway(&mut case, &first, &whole);
            assert_all_kept(&case, &left, &mut tried_again, other);
        }
    }
    assert!(
        tried.iter().all(|&count| count > 40) && !tried_again.contains(&0),
        "only {tried:?} were tried, and {tried_again:?} again"
    );
}
