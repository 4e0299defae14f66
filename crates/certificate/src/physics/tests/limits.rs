//! Puts limits just inside the reference's bounds on a blend, which the prover must then leave out.

use grid::Limit;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cases::{self, Case, POLES};
use super::pair::{Pair, with_pair};
use crate::physics::reference::Quadratic;
use crate::physics::skeleton::Edge;
use crate::physics::{Claim, Model, Proof, Unproven, attempt};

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

/// One proof of the witnesses as they stand. A second, from pulled ones, has other quadratics.
fn prove(case: &Case) -> Result<Proof, Unproven> {
    let mut outputs = |slot, end, outputs: &mut _| case.write(slot, end, outputs);
    let claim = Claim {
        model: &Model::new(&case.day)?,
        period: &case.period,
        skeleton: &cases::skeleton(),
        is_thorough: false,
    };
    attempt(&mut Default::default(), claim, &mut outputs, &|_| 0.0)?.ok_or(Unproven::NearCollapse)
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
fn assert_kept(case: &Case, proof: &Proof, quadratic: &Quadratic, random: &mut ChaCha8Rng) {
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
            weights[slot] += share * (1.0 - proof.vertex(slot).pull);
            weights[0] += share * proof.vertex(slot).pull;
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

#[test]
fn the_pulls_keep_the_references_quadratics() {
    let (mut tried, random) = ([0; 3], &mut ChaCha8Rng::seed_from_u64(0));
    for case in (0..900)
        .map(cases::small)
        .chain((0..12).map(cases::generated))
    {
        let Some(case) = with_one_limit(case, random) else {
            continue;
        };
        let (Ok(proof), Some(quadratics)) = (prove(&case), with_pair(&case, false, quadratics))
        else {
            continue;
        };
        for quadratic in quadratics
            .iter()
            .filter(|it| it.g.iter().any(|&g| g > -0.2))
        {
            assert_kept(&case, &proof, quadratic, random);
            tried[match quadratic.limit {
                Limit::LowVoltage(_) => 0,
                Limit::HighVoltage(_) => 1,
                Limit::Current(_) => 2,
            }] += 1;
        }
    }
    assert!(
        tried.iter().all(|&count| count > 40),
        "only {tried:?} were tried"
    );
}
