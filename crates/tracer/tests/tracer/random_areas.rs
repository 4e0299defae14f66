//! Small random networks with loops, taps, phase shifts and shunts, against a search that knows
//! nothing of gradients.

use flexgate_tracer::{Goal, Model, Ring, Status, Task, Tracer};
use grid::testing::random_day;
use grid::{Complex, Day, Limit, Period};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{assert_sound, compass, complex, diameter, direction, outputs, support, trace_cold};

/// Lines with a fifth of their ratings, so that most devices are far too large for them.
fn with_thin_lines(mut day: Day) -> Day {
    for branch in &mut day.network.branches {
        branch.limits = branch.limits.map(|limit| limit / 5.0);
    }
    day
}

/// The exchange, if the dispatch keeps a little more than the default margin.
fn feasible_exchange(
    day: &Day,
    figures: &Period,
    outputs: &[Complex],
    voltage: f64,
) -> Option<Complex> {
    let mut voltages = day.flow.cold_start();
    let exchange = day
        .flow
        .solve(&day.injections(figures, outputs), voltage, &mut voltages)?;
    let margin = |limit| {
        if matches!(limit, Limit::Current(_)) {
            4e-3
        } else {
            4e-4
        }
    };
    day.network
        .excesses(&voltages)
        .all(|excess| excess.amount < -margin(excess.limit))
        .then_some(exchange)
}

/// Moves each output at random by up to `reach` of its range, within the device's limits.
fn shaken(
    day: &Day,
    figures: &Period,
    outputs: &[Complex],
    reach: f64,
    random: &mut ChaCha8Rng,
) -> Vec<Complex> {
    let mut shake = |value: f64, least: f64, most: f64| {
        (value + (most - least) * random.random_range(-reach..reach)).clamp(least, most)
    };
    let shake = |(index, (device, output)): (usize, (&grid::Flexible, &Complex))| {
        let p = shake(output.re, figures.p_min[index], figures.p_max[index]);
        let room = (device.s_max.powi(2) - p * p).max(0.0).sqrt();
        Complex::new(
            p,
            shake(output.im, device.q_min, device.q_max).clamp(-room, room),
        )
    };
    day.devices
        .iter()
        .zip(outputs)
        .enumerate()
        .map(shake)
        .collect()
}

#[test]
fn every_lane_of_a_feasible_period_finds_a_sound_witness() {
    let mut feasible = 0;
    for day in (0..400)
        .map(|seed| random_day(seed, 8))
        .chain((0..200).map(|seed| with_thin_lines(random_day(seed, 8))))
    {
        let model = Model::new(&day);
        let (mut tracer, mut ring) = (Tracer::new(&model), Ring::default());
        let centres: Vec<Task> = (0..8)
            .map(|period| Task::new(period, Goal::Centre))
            .collect();
        let centres = tracer.trace(&mut Ring::default(), &centres);
        for (period, centre) in centres.iter().enumerate() {
            let witnesses = tracer.trace(&mut ring, &compass(period));
            if centre.slack > 0.02 {
                feasible += 1;
                witnesses
                    .iter()
                    .chain([centre])
                    .for_each(|witness| assert_sound(&day, period, witness));
            }
        }
    }
    assert!(feasible > 4000, "only {feasible} periods were feasible");
}

#[test]
fn a_period_is_called_infeasible_only_if_no_random_dispatch_is_feasible() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let mut infeasible = 0;
    for seed in 0..300 {
        let day = with_thin_lines(random_day(seed, 1));
        let centre = trace_cold(&day, &[Task::new(0, Goal::Centre)]).remove(0);
        if centre.status == Status::Infeasible {
            infeasible += 1;
            let figures = day.period(0);
            for _ in 0..300 {
                let outputs = shaken(&day, &figures, &figures.plan, 1.0, random);
                let holds =
                    |&voltage: &f64| feasible_exchange(&day, &figures, &outputs, voltage).is_some();
                assert!(!day.band.iter().all(holds), "seed {seed}");
            }
        }
    }
    assert!(infeasible > 20, "only {infeasible} areas were infeasible");
}

#[test]
fn no_nearby_dispatch_reaches_further() {
    let random = &mut ChaCha8Rng::seed_from_u64(2);
    for seed in 0..100 {
        let day = random_day(seed, 1);
        let (figures, model) = (day.period(0), Model::new(&day));
        let mut tracer = Tracer::new(&model);
        let witnesses = tracer.trace(&mut Ring::default(), &compass(0));
        let found = witnesses
            .iter()
            .enumerate()
            .filter(|(_, witness)| witness.status != Status::Infeasible);
        for (lane, witness) in found {
            let end = tracer.prices(lane).end;
            let traced = support(direction(lane), complex(witness.ends[end].exchange));
            let (mut best, mut furthest) = (outputs(&witness.ends[end]), traced);
            for _ in 0..300 {
                let trial = shaken(&day, &figures, &best, 0.02, random);
                let reached = feasible_exchange(&day, &figures, &trial, day.band[end])
                    .map(|exchange| support(direction(lane), exchange));
                if let Some(reached) = reached.filter(|&reached| reached > furthest) {
                    (best, furthest) = (trial, reached);
                }
            }
            let short = (furthest - traced) / diameter(&witnesses);
            assert!(
                short < 0.005,
                "seed {seed}, lane {lane} is {short} of the diameter short"
            );
        }
    }
}
