//! Holds the bound from a limit outwards against exact states, with each bus's error turned its own worst way.

use grid::testing::RegulatedArea;
use grid::{Area, Complex, Conditions};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cases::{Case, RESPONDING};
use crate::numbers::Disc;
use crate::physics::outwards::Outwards;
use crate::physics::{Blends, Effort, Tube};
use crate::skeleton::Skeleton;

fn regulated(seed: u64) -> (Case, ChaCha8Rng) {
    let area = Area::parse(&RegulatedArea::new(seed).files).unwrap();
    let day = area.day(&Conditions::new(area.forecast.start, 1)).unwrap();
    Case::of(day, seed, ChaCha8Rng::seed_from_u64(seed))
}

/// The most that the loads' error is found to add to Re(a F) + b w at a bus.
fn worst(blends: &Blends, bus: usize, (a, b): (Complex, f64)) -> f64 {
    let value = |errors: &[(usize, Complex)]| {
        let mut period = blends.period.clone();
        errors.iter().for_each(|&(at, it)| period.fixed[at] += it);
        let within = (blends.day, blends.network);
        let moved = Blends::new(
            within,
            (0, &period),
            blends.skeleton,
            blends.witnesses,
            [0.0, 1.0],
        );
        let state = &moved.unwrap().states[&0][0];
        (a * state.f[bus]).re + b * state.squares[bus]
    };
    let plain = value(&[]);
    let errors = blends
        .period
        .uncertainty
        .iter()
        .enumerate()
        .map(|(at, &radius)| {
            let [re, im] = [Complex::ONE, Complex::I].map(|it| value(&[(at, it * 1e-4)]) - plain);
            (at, Complex::from_polar(radius, im.atan2(re)))
        });
    value(&Vec::from_iter(errors)) - plain
}

#[test]
fn it_holds_the_worst_error_and_in_a_tree_little_more() {
    let seeds = (1..400).chain(RESPONDING).filter(|it| it % 40 > 0);
    let (mut tried, mut tight) = (0, 0);
    for (mut case, mut random) in seeds.map(Case::new).chain((0..30).map(regulated)) {
        case.day.forecast_error.load = [0.01, 0.2][random.random_range(0..2)];
        (case.day.forecast_error.solar, case.day.band[1]) = (0.0, case.day.band[0]);
        case.period = case.day.period(0);
        let outputs = &mut case.cells.witnesses[0].outputs;
        outputs[1] = outputs[0].clone();
        _ = case.with_part((&Skeleton::lone(), [0.0, 1.0]), |blends| {
            let mut tube = Tube::default();
            let (sweeper, ..) = blends.enclose(Effort::Utmost, &mut tube)?;
            let outwards = Outwards::new(blends, (&tube, &sweeper));
            for bus in 1..case.day.network.buses.len() {
                let has_flow = blends.network.frames[bus] == bus && random.random();
                let a =
                    Complex::from_polar(0.1 * f64::from(has_flow), random.random_range(0.0..7.0));
                let b = [-1.0, 1.0][random.random_range(0..2)];
                let bound = outwards.bound((0, 0), bus, (Disc::of(a), b.into())).high;
                let found = worst(blends, bus, (a, b));
                assert!(found <= bound + 1e-9, "{found} is over {bound}");
                tight += usize::from(found > 0.99 * bound);
                tried += 1;
            }
            Ok(())
        });
    }
    assert!(tried > 1000 && 10 * tight > tried, "{tight} of {tried}");
}
