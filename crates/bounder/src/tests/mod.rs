//! The ceilings and the bounds, against Newton's method on networks with heavy losses.

mod awkward;
mod bounds;
mod ceilings;
mod responses;

use grid::testing::{Solution, newton, random_day};
use grid::{Complex, Day, Period, narrow, widen};
use num_complex::Complex32;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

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
fn strained(seed: u64, count: usize, widths: [f64; 2]) -> (Day, Vec<Sample>) {
    strain(random_day(seed, 1), seed, count, widths)
}

fn strain(mut day: Day, seed: u64, count: usize, [band, margin]: [f64; 2]) -> (Day, Vec<Sample>) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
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
