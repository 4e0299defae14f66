//! Puts one limit just inside a blend's true value, and checks that the proof leaves that blend out.
//!
//! Only the blend's own witnesses differ from the centre, and they take any of the slots. So no
//! other witness's pull can hide a fault, in whichever batch or group it is.

mod sampling;

use flexgate_certificate::physics::{CENTRE, Model, Proof, Prover, Unproven};
use grid::testing::{random_day, responding_day};
use grid::{Complex, Day, Network, PowerFlow};
use num_complex::Complex32;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sampling::{narrow, random_outputs, solve};

/// The slots from 1 to this one are a ring round the centre, and fill more than one batch.
const RING: usize = 34;
const POLES: [usize; 2] = [RING + 1, RING + 2];

/// A weak network with no limit in reach. With no load, it has no current, a little, or much.
fn open_day(seed: u64) -> Day {
    let mut day = random_day(seed, 1);
    let idle = [0.0, 1.0, 8.0][seed as usize % 3];
    for branch in &mut day.network.branches {
        branch.impedance *= 2.0;
        branch.limits = [f64::INFINITY; 2];
        branch.shunts = branch.shunts.map(|shunt| shunt * idle * idle);
        branch.tap *= branch.tap.norm().powf(idle - 1.0);
    }
    for bus in &mut day.network.buses {
        (bus.v_min, bus.v_max, bus.shunt) = (0.5, 1.5, bus.shunt * idle);
    }
    *day.flow = PowerFlow::new(&day.network).expect("the network is regular");
    day
}

/// Each bus's voltage and its negative, and then each branch's currents: all that has an upper limit.
fn readings(day: &Day, outputs: &[Complex]) -> Option<Vec<f64>> {
    let found = solve(day, &day.period(0), outputs, day.band[1])?;
    let voltages = found.voltages.iter().map(|it| [it.norm(), -it.norm()]);
    Some(voltages.chain(found.currents).flatten().collect())
}

fn set_limit(network: &mut Network, reading: usize, limit: f64) {
    let (element, side) = (reading / 2, reading % 2);
    match (element.checked_sub(network.buses.len()), side) {
        (Some(branch), _) => network.branches[branch].limits[side] = limit,
        (None, 0) => network.buses[element].v_max = limit,
        (None, _) => network.buses[element].v_min = -limit,
    }
}

fn prove(day: &Day, witnesses: &[&[Complex]]) -> Result<Proof, Unproven> {
    let faces: Vec<_> = (1..=RING).map(|it| [CENTRE, it, it % RING + 1]).collect();
    let mut outputs = |slot: usize, _, outputs: &mut [Complex32]| {
        outputs.copy_from_slice(&narrow(witnesses[slot]));
    };
    Prover::new(&Model::new(day)?).prove(&day.period(0), &mut outputs, &faces, &POLES)
}

/// Tries every limit on one blend of two witnesses. Returns how many the witnesses break too, and
/// how many only the blend does.
fn try_limits(mut day: Day, seed: u64) -> Option<[usize; 2]> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    // With no band, next to nothing is added to a witness's own figures.
    day.band[0] = day.band[1];
    let [centre, one, other] = [(); 3].map(|()| random_outputs(random, &day, &day.period(0)));
    let first = random.random_range(1..RING);
    let slots = [first, [first + 1, POLES[0]][random.random_range(0..2)]];
    let share = [0.0, 0.5, 0.5][random.random_range(0..3)];
    let mut witnesses = [&centre[..]; RING + 3];
    witnesses[slots[0]] = &one;
    if share > 0.0 {
        witnesses[slots[1]] = &other;
    }
    let blend = one.iter().zip(&other).map(|(a, b)| a + (b - a) * share);
    let blended = readings(&day, &blend.collect::<Vec<_>>())?;
    let [central, ends @ ..] =
        [CENTRE, slots[0], slots[1]].map(|slot| readings(&day, witnesses[slot]));
    let (central, [at_one, at_other]) = (central?, ends);
    let (at_one, at_other) = (at_one?, at_other?);

    let (open, mut tried) = (day.network.clone(), [0; 2]);
    for (reading, value) in blended.into_iter().enumerate() {
        if value < central[reading] + 1e-3 {
            continue;
        }
        day.network = open.clone();
        set_limit(&mut day.network, reading, value - 1e-7);
        let Ok(proof) = prove(&day, &witnesses) else {
            continue;
        };
        let pulls = slots.map(|slot| proof.vertex(slot).pull);
        assert!(
            (1.0 - share) * pulls[0] + share * pulls[1] > 0.0,
            "seed {seed}: the proof keeps a blend that breaks limit {reading}"
        );
        tried[usize::from(value > at_one[reading].max(at_other[reading]) + 1e-7)] += 1;
    }
    Some(tried)
}

#[test]
fn a_blend_that_just_breaks_any_limit_is_left_out() {
    let tried: Vec<[usize; 2]> = (0..3000)
        .filter_map(|seed| try_limits(open_day(seed), seed))
        .collect();
    let [by_witnesses, by_blends] =
        [0, 1].map(|kind| tried.iter().map(|it| it[kind]).sum::<usize>());
    assert!(
        by_witnesses > 10_000 && by_blends > 50,
        "only {by_witnesses} and {by_blends} limits were tried"
    );
}

#[test]
fn so_it_is_where_injections_follow_the_voltage() {
    let tried = (0..600).filter_map(|seed| {
        let mut day = responding_day(seed, 1);
        for branch in &mut day.network.branches {
            branch.limits = [f64::INFINITY; 2];
        }
        for bus in &mut day.network.buses {
            (bus.v_min, bus.v_max) = (0.5, 1.5);
        }
        try_limits(day, seed)
    });
    let by_blends: usize = tried.map(|it| it[1]).sum();
    assert!(by_blends > 10, "only {by_blends} limits were tried");
}
