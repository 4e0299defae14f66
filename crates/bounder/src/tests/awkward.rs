//! No bound cuts off a state on networks and prices that the other tests' generator never makes.

use grid::matpower::{Branch, Bus, Case};
use grid::testing::random_area;
use grid::{Area, Complex, Conditions, Day};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use summary::polygon::dot;

use super::bounds::{SHARES, hints, most_excess, random_prices, staged_curves};
use super::{SEEDS, Sample, confine, strain};
use crate::{Bounder, MOST_STAGES};

/// A day with some negative resistances and reactances, tiny impedances, far taps and large shunts.
fn awkward(seed: u64) -> Day {
    let (mut files, random) = (random_area(seed), &mut ChaCha8Rng::seed_from_u64(!seed));
    let mut case = Case::parse("network.m", &files.network).unwrap();
    if seed.is_multiple_of(10) {
        divide(&mut case, random);
    }
    // Where only a few lines are odd, more bounds are tight.
    let odds = random.random_range(10..60);
    for branch in &mut case.branches {
        match random.random_range(0..odds) {
            0 => branch.impedance.re *= -0.5,
            1 | 2 => branch.impedance.im *= -0.7,
            3 => branch.impedance *= -0.3,
            4 => branch.impedance *= 1e-3,
            5 => branch.ratio = random.random_range(0.93..1.07),
            6 => branch.shift_degrees += 1.0,
            7 => branch.charging = 0.4,
            _ => {}
        }
    }
    files.network = case.to_text("network").into();
    let area = Area::parse(&files).unwrap();
    area.day(&Conditions::new(area.forecast.start, 1)).unwrap()
}

/// Cuts each branch in four, with a load at some of the new buses. A core then has several blocks of shares.
fn divide(case: &mut Case, random: &mut impl Rng) {
    for index in 0..case.branches.len() {
        case.branches[index].impedance /= 4.0;
        for _ in 0..3 {
            let (to, bus) = (case.branches[index].to, case.buses.len());
            case.buses.push(Bus {
                id: bus as u64 + 1,
                load: Complex::new(0.05, 0.02) * f64::from(random.random_bool(0.5)),
                shunt: Complex::ZERO,
                ..case.buses[1].clone()
            });
            case.branches[index].to = bus;
            case.branches.push(Branch {
                from: bus,
                to,
                ratio: 0.0,
                shift_degrees: 0.0,
                ..case.branches[index].clone()
            });
        }
    }
}

#[test]
fn no_stage_cuts_off_a_state_of_an_awkward_network_and_many_touch_one() {
    let mut touching = [0; 2];
    for seed in 0..4 * SEEDS {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let widths = [[0.0, 0.0, 0.06], [1e-9, 1e-9, 0.05]].map(|it| it[random.random_range(0..3)]);
        let (mut day, samples) = strain(awkward(seed), seed, [1, 2, 30][seed as usize % 3], widths);
        // A collapsed state leaves a lower limit below zero, which no area can have.
        if day.network.buses.iter().any(|it| it.v_min <= 0.0) {
            continue;
        }
        let period = match random.random_bool(0.75) {
            true => confine(&mut day, &samples),
            false => day.period(0),
        };
        for branch in day
            .network
            .branches
            .iter_mut()
            .filter(|_| random.random_bool(0.3))
        {
            branch.limits = [f64::INFINITY; 2];
        }
        let bounder = Bounder::with_laterals(&day, SHARES[random.random_range(0..3)]).unwrap();
        let problem = bounder.problem(&period, &[], 0.0);
        let scales = [0.0, 0.0, 0.0, 1.0, 1.0, 1e6, 1e30, f32::INFINITY, f32::NAN];
        let hints = hints(&samples, || {
            let scale = scales[random.random_range(0..scales.len())];
            let prices = random_prices(random).into_iter();
            prices
                .map(|(limit, price)| (limit, price * scale))
                .collect()
        });
        let hints = Vec::from_iter(hints.iter().map(|(hint, outputs)| (hint, *outputs)));
        let passes = [
            bounder.curves(&problem, &hints).0,
            staged_curves(&bounder, &problem, &hints, MOST_STAGES),
        ];
        for (curves, touching) in passes.iter().zip(&mut touching) {
            let most = most_excess(curves, &samples);
            assert!(most <= 0.0, "seed {seed}: a bound cuts off {most}");
            *touching += usize::from(most > -1e-4);
        }
        // With a band, a state's exchange may be out of reach at the other end.
        if day.band[0] < day.band[1] {
            continue;
        }
        for [p, q, bound] in bounder.facets(&period, &hints, 0.0) {
            let normal = Complex::new(p, q) * day.network.base_mva;
            let holds = |it: &Sample| dot(normal, it.solution.exchange) <= bound;
            assert!(samples.iter().all(holds), "seed {seed}");
        }
    }
    assert!(touching.iter().all(|&it| it > 200), "{touching:?} touch");
}
