//! No state has more losses than a ceiling allows, and some come close.

use std::array::from_fn;

use certificate::physics::circuit::Circuit;
use certificate::physics::disc::Disc;
use grid::lanes::{C32s, F32s, dispatch};
use grid::testing::random_day;
use grid::{Complex, Day, widen};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use summary::polygon::dot;

use super::{SEEDS, Sample, confine, strained};
use crate::ceilings::Flows;
use crate::ceilings::envelope::{Cap, Envelope};
use crate::ceilings::offsets::Offset;
use crate::ceilings::totals::{Buses, Row};
use crate::{Bounder, LANES, Lines, Rooted};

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
        let bounder = Bounder::in_full(&day).unwrap();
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

fn value(row: Row, (power, loss, square): (Complex, f64, f64)) -> f64 {
    dot(widen(row.power), power) + f64::from(row.current) * loss + f64::from(row.voltage) * square
}

#[test]
fn the_totals_restate_each_buss_offset_exactly() {
    let mut judged = 0;
    for seed in 0..4 * SEEDS {
        let (day, samples) = strained(seed, 1, [0.0, 0.02]);
        let (bounder, period) = (Bounder::in_full(&day).unwrap(), day.period(0));
        let (lines, flows) = (&bounder.lines, bounder.problem(&period, &[], 0.0).flows);
        let (sample, count) = (&samples[0], lines.core_buses);
        let outputs = Vec::from_iter(sample.outputs.iter().copied().map(widen));
        let (powers, states) = (
            day.injections(&period, &outputs),
            branch_flows(&day, lines, sample),
        );
        let hanging = &lines.lines[lines.core_lines..];
        for (index, line) in lines.lines[..lines.core_lines]
            .iter()
            .enumerate()
            .skip(lines.loops.len())
        {
            if hanging.iter().any(|it| it.parent == line.child) {
                continue;
            }
            let offset = Offset {
                power: Complex::new(0.7, -0.4),
                voltage: -0.3,
                bound: 0.0,
            };
            let sum = |weight: f64| {
                let mut weights = vec![Complex::ZERO; count];
                weights[line.child].re = weight;
                let buses = Buses {
                    injected: vec![Disc::default(); count],
                    rises: vec![Disc::default(); count],
                    voltages: vec![Disc::ONE; count],
                    offsets: vec![offset; count],
                    weights,
                };
                let rows = buses.totals(lines, &flows, Complex::ZERO).rows;
                rows.iter()
                    .zip(&states)
                    .map(|(rows, &state)| value(rows[0], state))
                    .sum::<f64>()
            };
            let own = dot(offset.power, powers[line.child]) + offset.voltage * states[index].2;
            assert!(
                (sum(0.0) - sum(1.0) - own).abs() < 1e-5,
                "seed {seed}, line {index}"
            );
            judged += 1;
        }
    }
    assert!(judged > 200, "{judged} buses judged");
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
                    let z = lines.lines[index].impedance;
                    room -= value(rows[part], (power, loss, square));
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
