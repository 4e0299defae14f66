//! The careful pass's ceilings and bounds, against Newton's method on networks with heavy losses.

use std::array::from_fn;

use grid::lanes::{C32s, F32s, Level, dispatch};
use grid::testing::{Solution, newton, random_day};
use grid::{Complex, Day, Period, narrow, widen};
use num_complex::Complex32;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::lines::Lines;
use super::polygon::cut;
use super::{Bounder, Hint, Hinted, LANES, Rooted};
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

#[test]
fn a_cap_with_any_centre_is_above_the_losses_and_some_touch_them() {
    let mut touching = 0;
    for seed in 0..SEEDS {
        let ((day, samples), random) = (
            strained(seed, 20, [0.0, 1e-9]),
            &mut ChaCha8Rng::seed_from_u64(seed),
        );
        let (bounder, period) = (Bounder::new(&day).unwrap(), day.period(0));
        let (lines, flows) = (
            &bounder.lines,
            bounder.problem(&period, &[], true, 0.0).flows,
        );
        let states: Vec<_> = (samples.iter().map(|it| branch_flows(&day, lines, it))).collect();
        for (index, corners) in
            (lines.core_lines..).zip(dispatch!(simd => lines.corners(simd, &flows)))
        {
            let mut part = || F32s(from_fn(|_| corners.power * random.random_range(-0.5..0.5)));
            let (line, centres) = (
                &lines.lines[index],
                C32s {
                    re: part(),
                    im: part(),
                },
            );
            let bus = &lines.buses[line.child];
            let cap = dispatch!(simd => corners.cap(line, bus, centres.load(simd)).0);
            let room = |lane: usize, (power, loss, square): (Complex, f64, f64)| {
                let linear = 2.0 * dot(widen(cap.centre.lane(lane)), power);
                linear + f64::from(cap.voltage.0[lane]) * square + f64::from(cap.bound.0[lane])
                    - loss
            };
            let rooms =
                (0..LANES).flat_map(|lane| states.iter().map(move |it| room(lane, it[index])));
            let least = rooms.fold(f64::MAX, f64::min) / f64::from(corners.power).powi(2);
            assert!(least >= 0.0, "seed {seed}, line {index}: {least} below");
            touching += usize::from(least < 0.005 && bus.squares[1] - bus.squares[0] > 0.05);
        }
    }
    assert!(touching > 50, "{touching} caps touch");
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
        let flows = bounder.problem(&period, &[], true, 0.0).flows;
        let totals = Rooted::new(&day, lines).unwrap().totals(lines, &flows);
        let mut least = f64::MAX;
        for sample in &samples {
            let (mut room, mut size) = (totals.bound, Complex::ZERO);
            let flows = branch_flows(&day, lines, sample).into_iter().enumerate();
            for ((index, (power, loss, _)), &centre) in flows.zip(&totals.centres) {
                room -= widen(lines.weight(index)) * (loss - 2.0 * dot(widen(centre), power));
                size += widen(lines.weight(index)) * loss;
            }
            assert!(
                room.re >= 0.0 && room.im >= 0.0,
                "seed {seed}: {room} below"
            );
            least = least.min(room.re / size.re).min(room.im / size.im);
        }
        close += usize::from(least < 0.25);
    }
    assert!(close > 10, "{close} totals come close");
}

#[test]
fn short_loops_price_each_line_as_the_trees_loops_do() {
    let mut shortened = 0;
    for seed in 0..SEEDS {
        let lines = Lines::new(&random_day(seed, 1)).unwrap();
        let prices = Vec::from_iter((0..lines.loops.len()).map(|it| F32s::splat((1 << it) as f32)));
        let by_line = |paths: &[Vec<(usize, f32)>], prices: &[F32s]| {
            let mut sums = vec![0.0; lines.core_lines];
            for (path, price) in paths.iter().zip(prices) {
                path.iter()
                    .for_each(|&(line, sign)| sums[line] += sign * price.0[0]);
            }
            sums
        };
        let short = dispatch!(simd => lines.short_prices(simd, &prices));
        assert_eq!(
            by_line(lines.short_loops(), &short),
            by_line(&lines.loops, &prices)
        );
        shortened += usize::from(short != prices);
    }
    assert!(shortened > 5, "{shortened} networks have shorter loops");
}

/// With few states the limits leave little else, so the bounds close in on those.
#[test]
fn no_careful_bound_cuts_off_a_state_and_many_come_closer_than_the_first() {
    let (mut closer, mut touching, mut rated) = (0, 0, 0);
    for seed in 0..2 * SEEDS {
        let margin = [1e-9, 0.02][seed as usize % 2];
        let (mut day, samples) = strained(seed, [1, 2, 30][seed as usize % 3], [0.0, margin]);
        let period = confine(&mut day, &samples);
        let bounder = Bounder::new(&day).unwrap();
        let problem = bounder.problem(&period, &[], true, 0.0);
        let exchanges = Vec::from_iter(samples.iter().map(|it| it.solution.exchange));
        let hint = |step: usize| {
            let direction = Complex::cis(0.39 * step as f64);
            let along = |it: &&Sample| dot(direction, it.solution.exchange);
            let best = samples
                .iter()
                .max_by(|a, b| along(a).total_cmp(&along(b)))
                .unwrap();
            let direction = [direction.re as f32, direction.im as f32];
            (
                Hint {
                    direction,
                    end: 0,
                    prices: Vec::new(),
                },
                &best.outputs[..],
            )
        };
        let hints: [_; LANES] = from_fn(hint);
        let hints: Vec<Hinted> = hints
            .iter()
            .map(|(hint, outputs)| (hint, *outputs))
            .collect();
        let loose = Polygon::within(problem.flows.exchange.iter().copied());
        let first = cut(loose, &bounder.curves(&problem, &hints).0);
        let (curves, hull) = (bounder.refine(&problem, &hints), first.clone());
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
            let problem = bounder.problem(&period, &[], true, 0.0);
            let first = bounder.curves(&problem, &hints);
            format!("{first:?} {:?}", bounder.refined(&problem, &hints, &hull))
        };
        let unfused = Bounder {
            level: Level::baseline(),
            ..Bounder::new(&day).unwrap()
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
