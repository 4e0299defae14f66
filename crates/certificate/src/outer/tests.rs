//! The careful pass's ceilings and bounds, against Newton's method on networks with heavy losses.

use std::array::from_fn;

use grid::lanes::{C32s, F32s, Level, dispatch};
use grid::testing::{Solution, newton, random_day};
use grid::{Complex, Day, Kind, Limit, Period, narrow, widen};
use num_complex::Complex32;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::envelope::{Cap, Envelope};
use super::flows::Flows;
use super::lines::Lines;
use super::polygon::{Curve, cut};
use super::{Bounder, Hint, Hinted, LANES, Loops, Problem, Rooted};
use crate::physics::circuit::Circuit;
use crate::polygon::{Polygon, dot};

const SEEDS: u64 = 150;

/// A dispatch at the devices' limits, most of them towards one direction.
struct Sample {
    outputs: Vec<Complex32>,
    solution: Solution,
}

/// One dispatch, at each end of the band.
fn sample(random: &mut impl Rng, day: &Day) -> Option<[Sample; 2]> {
    let (period, angle) = (day.period(0), random.random_range(0.0..6.3));
    let output = |(index, device): (usize, &grid::Flexible)| {
        let stray = random.random_range(0.0..6.3) * f64::from(random.random_bool(0.2));
        let aim = Complex::from_polar(device.s_max * random.random_range(1.0..3.0), angle + stray);
        let p = aim.re.clamp(period.p_min[index], period.p_max[index]);
        let room = (device.s_max.powi(2) - p * p).max(0.0).sqrt();
        Complex::new(
            p,
            aim.im
                .clamp(device.q_min.max(-room), device.q_max.min(room)),
        )
    };
    let outputs: Vec<Complex> = day.devices.iter().enumerate().map(output).collect();
    let at = |voltage| {
        Some(Sample {
            solution: newton(&day.network, &day.injections(&period, &outputs), voltage)?,
            outputs: outputs.iter().copied().map(narrow).collect(),
        })
    };
    Some([at(day.band[0])?, at(day.band[1])?])
}

/// A weak network, and some states that keep its limits. They reach each rating, and come within a margin of each voltage limit.
fn strained(seed: u64, count: usize, [band, margin]: [f64; 2]) -> (Day, Vec<Sample>) {
    let (mut day, random) = (random_day(seed, 1), &mut ChaCha8Rng::seed_from_u64(seed));
    day.band[1] = day.band[0] + band;
    // The shunts shrink to match, which leaves the voltages with no load as they were.
    for branch in &mut day.network.branches {
        branch.impedance *= 3.0;
        branch.shunts = branch.shunts.map(|shunt| shunt / 3.0);
    }
    for bus in &mut day.network.buses {
        bus.shunt /= 3.0;
    }
    let tries = std::iter::repeat_with(|| sample(random, &day));
    let samples: Vec<Sample> = tries.flatten().take(count).flatten().collect();
    let solutions = || samples.iter().map(|sample| &sample.solution);
    for (index, bus) in day.network.buses.iter_mut().enumerate() {
        let sizes = || solutions().map(|it| it.voltages[index].norm());
        bus.v_min = sizes().fold(f64::MAX, f64::min) - margin;
        bus.v_max = sizes().fold(0.0, f64::max) + margin;
    }
    for (index, branch) in day.network.branches.iter_mut().enumerate() {
        let most = |end: usize| solutions().fold(0.0, |most, it| it.currents[index][end].max(most));
        branch.limits = [most(0) + 1e-9, most(1) + 1e-9];
    }
    (day, samples)
}

/// Narrows each device's range to its outputs in the samples.
fn confine(day: &mut Day, samples: &[Sample]) -> Period {
    let mut period = day.period(0);
    for (index, device) in day.devices.iter_mut().enumerate() {
        let range = |part: fn(Complex) -> f64| {
            let parts = || samples.iter().map(|it| part(widen(it.outputs[index])));
            (
                parts().fold(f64::MAX, f64::min) - 1e-7,
                parts().fold(f64::MIN, f64::max) + 1e-7,
            )
        };
        (period.p_min[index], period.p_max[index]) = range(|output| output.re);
        (device.q_min, device.q_max) = range(|output| output.im);
    }
    period
}

/// Each line's S, l and w.
fn branch_flows(day: &Day, lines: &Lines, sample: &Sample) -> Vec<(Complex, f64, f64)> {
    let no_load = Circuit::new(day).no_load;
    let voltage = |bus: usize| sample.solution.voltages[bus] / no_load[bus];
    let flows = lines.lines.iter().map(|line| {
        let child = voltage(line.child);
        let current = (child - voltage(line.parent)) / widen(line.impedance);
        (child * current.conj(), current.norm_sqr(), child.norm_sqr())
    });
    flows.collect()
}

/// Networks with no laterals, and their samples' branch flows. Every other one's devices can go no further than those.
fn enclosed(seeds: u64, mut judge: impl FnMut(u64, &Lines, &Flows, &[Vec<(Complex, f64, f64)>])) {
    for seed in 0..seeds {
        let band = [0.0, 0.05][seed as usize / 2 % 2];
        let (mut day, samples) = strained(seed, [1, 3, 20][seed as usize % 3], [band, 1e-9]);
        let period = match seed % 2 {
            0 => day.period(0),
            _ => confine(&mut day, &samples),
        };
        let bounder = Bounder::whole(&day).unwrap();
        let states = samples
            .iter()
            .map(|it| branch_flows(&day, &bounder.lines, it));
        let flows = bounder.problem(&period, &[], 0.0).flows;
        judge(seed, &bounder.lines, &flows, &Vec::from_iter(states));
    }
}

#[test]
fn every_corridor_holds_each_state_and_many_touch_one() {
    let mut touching = [0; 2];
    enclosed(4 * SEEDS, |seed, lines, flows, states| {
        let corridors = dispatch!(simd => lines.corridors(simd, flows));
        for (index, both) in (lines.core_lines..).zip(corridors) {
            for (own, touching) in both.iter().zip(&mut touching) {
                let room = |lane: usize, (power, _, square): (Complex, f64, f64)| {
                    let value = dot(widen(own.slope.lane(lane)), power) + square;
                    (value - f64::from(own.low.0[lane])).min(f64::from(own.high.0[lane]) - value)
                };
                let least = |lane| {
                    states
                        .iter()
                        .map(|it| room(lane, it[index]))
                        .fold(f64::MAX, f64::min)
                };
                assert!(
                    (0..LANES).all(|lane| least(lane) >= 0.0),
                    "seed {seed}, line {index}"
                );
                *touching += usize::from(least(0) < 1e-4 && own.distance > 0.01);
            }
        }
    });
    assert!(touching.iter().all(|&it| it > 50), "{touching:?} touch");
}

#[test]
fn a_cap_with_any_centre_is_above_the_losses_and_some_touch_them() {
    let mut touching = 0;
    enclosed(4 * SEEDS, |seed, lines, flows, states| {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut envelopes = vec![Envelope::default(); lines.lines.len() - lines.core_lines];
        dispatch!(simd => lines.fit_envelopes(simd, flows, &mut envelopes));
        for (index, envelope) in (lines.core_lines..).zip(envelopes) {
            let (line, power) = (&lines.lines[index], envelope.power);
            let mut part = |size: f32| F32s(from_fn(|_| size * random.random_range(-1.5..1.5)));
            let mut cap = Cap {
                centre: C32s {
                    re: part(power),
                    im: part(power),
                },
                voltage: part(power * power),
                bound: F32s::ZERO,
            };
            let squares = part(1.0);
            dispatch!(simd => { envelope.lower(line, &mut cap, squares.load(simd)); });
            let room = |lane: usize, (power, loss, square): (Complex, f64, f64)| {
                let linear = 2.0 * dot(widen(cap.centre.lane(lane)), power);
                linear + f64::from(cap.voltage.0[lane]) * square + f64::from(cap.bound.0[lane])
                    - loss
            };
            let rooms =
                (0..LANES).flat_map(|lane| states.iter().map(move |it| room(lane, it[index])));
            let least = rooms.fold(f64::MAX, f64::min) / f64::from(power).powi(2);
            assert!(least >= 0.0, "seed {seed}, line {index}: {least} below");
            let [low, high] = lines.buses[line.child].squares;
            touching += usize::from(least < 0.005 && high - low > 0.05);
        }
    });
    assert!(touching > 200, "{touching} caps touch");
}

#[test]
fn the_totals_are_above_a_meshs_losses_and_some_come_close() {
    let mut close = 0;
    for seed in 0..4 * SEEDS {
        if random_day(seed, 1).network.loops() == 0 {
            continue;
        }
        let band = [0.0, 0.08][seed as usize % 2];
        let (mut day, samples) = strained(seed, [1, 2, 20][seed as usize % 3], [band, 1e-9]);
        let period = confine(&mut day, &samples);
        let bounder = Bounder::new(&day).unwrap();
        let lines = &bounder.lines;
        let flows = bounder.problem(&period, &[], 0.0).flows;
        let rooted = Rooted::new(&day, lines).unwrap();
        let totals = dispatch!(simd => rooted.totals(simd, lines, &flows));
        let mut least = f64::MAX;
        for sample in &samples {
            let flows = branch_flows(&day, lines, sample);
            for (part, mut room) in totals.bounds.into_iter().enumerate() {
                let mut size = 0.0;
                for (index, (&(power, loss, square), rows)) in
                    flows.iter().zip(&totals.rows).enumerate()
                {
                    let (row, z) = (rows[part], lines.lines[index].impedance);
                    room -= dot(widen(row.power), power)
                        + f64::from(row.current) * loss
                        + f64::from(row.voltage) * square;
                    size +=
                        f64::from([z.re, z.im][part]) * loss * f64::from(lines.feed != Some(index));
                }
                assert!(room >= 0.0, "seed {seed}: {room} below");
                least = least.min(room / size);
            }
        }
        close += usize::from(least < 0.25);
    }
    assert!(close > 10, "{close} totals come close");
}

#[test]
fn short_loops_price_each_line_as_the_trees_loops_do() {
    let mut shortened = 0;
    for seed in 0..SEEDS {
        let lines = Lines::new(&random_day(seed, 1), 0.0).unwrap();
        let prices = Vec::from_iter((0..lines.loops.len()).map(|it| F32s::splat((1 << it) as f32)));
        let by_line = |paths: &[Vec<(usize, f32)>], prices: &[F32s]| {
            let mut sums = vec![0.0; lines.core_lines];
            for (path, price) in paths.iter().zip(prices) {
                path.iter()
                    .for_each(|&(line, sign)| sums[line] += sign * price.0[0]);
            }
            sums
        };
        let ceilings = vec![Default::default(); lines.core_lines];
        let short = dispatch!(simd => Loops::new(&lines, &ceilings, true).prices(simd, &prices));
        assert_eq!(
            by_line(lines.short_loops(), &short),
            by_line(&lines.loops, &prices)
        );
        shortened += usize::from(short != prices);
    }
    assert!(shortened > 5, "{shortened} networks have shorter loops");
}

/// From none of the hanging lines to all of them, but for the interface's own.
const SHARES: [f64; 3] = [0.0, 0.3, 2.0];

#[test]
fn a_laterals_discs_hold_its_flows_and_some_touch_them() {
    let mut touching = 0;
    for seed in 0..4 * SEEDS {
        let (mut day, samples) = strained(seed, [1, 2, 20][seed as usize % 3], [0.0, 1e-9]);
        let period = confine(&mut day, &samples);
        let bounder = Bounder::with_laterals(&day, 2.0).unwrap();
        let (lines, flows) = (&bounder.lines, bounder.problem(&period, &[], 0.0).flows);
        for sample in &samples {
            let exchange = sample.solution.exchange;
            let holds = |&(normal, reach): &(Complex, f64)| dot(normal, exchange) <= reach;
            assert!(flows.exchange.iter().all(holds), "seed {seed}");
            let states = branch_flows(&day, lines, sample);
            for (&(power, loss, _), ceiling) in
                states.iter().zip(&flows.ceilings).skip(lines.trunk_lines)
            {
                let cut = 2.0 * dot(widen(ceiling.centre), power) + f64::from(ceiling.bound);
                assert!(
                    loss <= cut && loss.sqrt() <= ceiling.current.into(),
                    "seed {seed}"
                );
                touching += usize::from(cut < 1.001 * loss);
            }
        }
    }
    assert!(touching > 200, "{touching} ceilings touch");
}

/// One towards each of sixteen directions, from the sample that goes furthest.
fn hints(
    samples: &[Sample],
    mut prices: impl FnMut() -> Vec<(Limit, f32)>,
) -> [(Hint, &[Complex32]); LANES] {
    from_fn(|step| {
        let direction = Complex::cis(0.39 * step as f64);
        let along = |it: &&Sample| dot(direction, it.solution.exchange);
        let best = samples.iter().max_by(|a, b| along(a).total_cmp(&along(b)));
        let hint = Hint {
            direction: [direction.re as f32, direction.im as f32],
            end: 0,
            prices: prices(),
        };
        (hint, &best.unwrap().outputs[..])
    })
}

#[test]
fn no_price_in_a_lateral_cuts_off_a_state_and_many_bounds_touch_one() {
    let mut touching = 0;
    for seed in 0..4 * SEEDS {
        let (mut day, samples) = strained(seed, [1, 2, 30][seed as usize % 3], [0.0, 1e-9]);
        let (period, random) = (
            confine(&mut day, &samples),
            &mut ChaCha8Rng::seed_from_u64(seed),
        );
        // As for a plant with no inverter's rating, which only its forecast limits.
        for device in day.devices.iter_mut().filter(|it| it.kind == Kind::Solar) {
            (device.p_max, device.s_max) = (f64::INFINITY, f64::INFINITY);
        }
        let bounder = Bounder::with_laterals(&day, 2.0).unwrap();
        let hints = hints(&samples, || random_prices(random));
        let hints = Vec::from_iter(hints.iter().map(|(hint, outputs)| (hint, *outputs)));
        let (curves, ..) = bounder.curves(&bounder.problem(&period, &[], 0.0), &hints);
        assert!(curves.iter().all(|it| it.bound.is_finite()), "seed {seed}");
        let excesses = (curves.iter())
            .flat_map(|curve| samples.iter().map(|it| curve.excess(it.solution.exchange)));
        let most = excesses.fold(f64::MIN, f64::max);
        assert!(most <= 0.0, "seed {seed}: a bound cuts off {most}");
        touching += usize::from(most > -1e-4 && !bounder.lines.laterals.list.is_empty());
    }
    assert!(touching > 100, "{touching} touch");
}

#[test]
fn a_bound_does_not_depend_on_those_found_before_it() {
    for seed in 0..SEEDS {
        let (day, samples) = strained(seed, 20, [0.05, 0.02]);
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let [used, fresh] =
            [(); 2].map(|()| Bounder::with_laterals(&day, SHARES[seed as usize % 3]).unwrap());
        let period = day.period(0);
        let bounds = |bounder: &Bounder, hints: &[(Hint, &[Complex32])]| {
            let problem = bounder.problem(&period, &[], 0.0);
            let hints = Vec::from_iter(hints.iter().map(|(hint, outputs)| (hint, *outputs)));
            // Another thread may take the first pass's working space, so the careful one can't count on it.
            let careful = careful_curves(bounder, &problem, &hints);
            format!("{careful:?} {:?}", bounder.curves(&problem, &hints))
        };
        let [before, own] = [(); 2].map(|()| hints(&samples, || random_prices(random)));
        bounds(&used, &before);
        assert_eq!(
            bounds(&used, &own[3..9]),
            bounds(&fresh, &own[3..9]),
            "seed {seed}"
        );
    }
}

fn random_prices(random: &mut impl Rng) -> Vec<(Limit, f32)> {
    let price = |limit: fn(usize) -> Limit| {
        (
            limit(random.random_range(0..14)),
            random.random_range(-0.02..0.2),
        )
    };
    [Limit::HighVoltage, Limit::LowVoltage, Limit::Current]
        .map(price)
        .into()
}

/// Those of two stages.
fn careful_curves(bounder: &Bounder, problem: &Problem, hints: &[Hinted]) -> Vec<Curve> {
    let (mut all, mut stages) = (Vec::new(), 0);
    bounder.refine(problem, hints, |curves| {
        all.extend(curves);
        stages += 1;
        stages < 2
    });
    all
}

/// With few states the limits leave little else, so the bounds close in on those.
#[test]
fn no_careful_bound_cuts_off_a_state_and_many_come_closer_than_the_first() {
    let (mut closer, mut touching, mut rated) = (0, 0, 0);
    for seed in 0..2 * SEEDS {
        let margin = [1e-9, 0.02][seed as usize % 2];
        let (mut day, samples) = strained(seed, [1, 2, 30][seed as usize % 3], [0.0, margin]);
        let period = confine(&mut day, &samples);
        let share = SHARES[seed as usize / 6 % 3];
        let bounder = Bounder::with_laterals(&day, share).unwrap();
        let problem = bounder.problem(&period, &[], 0.0);
        let exchanges = Vec::from_iter(samples.iter().map(|it| it.solution.exchange));
        let hints = hints(&samples, Vec::new);
        let hints = Vec::from_iter(hints.iter().map(|(hint, outputs)| (hint, *outputs)));
        let loose = Polygon::within(problem.flows.exchange.iter().copied());
        let first = cut(loose, &bounder.curves(&problem, &hints).0);
        let curves = careful_curves(&bounder, &problem, &hints);
        let excesses =
            (curves.iter()).flat_map(|curve| exchanges.iter().map(|&it| curve.excess(it)));
        let most = excesses.fold(f64::MIN, f64::max);
        assert!(most <= 0.0, "seed {seed}: a bound cuts off {most}");
        touching += usize::from(most > -1e-4);

        let tangents = problem.feed_tangents(&Vec::from_iter(exchanges.iter().map(|it| it * 9.0)));
        let excesses = tangents
            .iter()
            .flat_map(|it| exchanges.iter().map(|&point| it.excess(point)));
        let most = excesses.fold(f64::MIN, f64::max);
        assert!(
            most <= 0.0,
            "seed {seed}: the feed's rating cuts off {most}"
        );
        rated += usize::from(most > -1e-3);

        let both = |bounder: &Bounder| {
            let problem = bounder.problem(&period, &[], 0.0);
            let first = bounder.curves(&problem, &hints);
            format!("{first:?} {:?}", careful_curves(bounder, &problem, &hints))
        };
        let unfused = Bounder {
            level: Level::baseline(),
            ..Bounder::with_laterals(&day, share).unwrap()
        };
        assert_eq!(both(&bounder), both(&unfused), "seed {seed}");
        let second = cut(first.clone(), &curves);
        closer += usize::from(second.area() < 0.95 * first.area());
    }
    assert!(
        closer > 80 && touching > 200 && rated > 0,
        "{closer} closer, {touching} touch, and {rated} reach the feed's rating"
    );
}
