//! Random dispatches, and an independent power flow to judge them by.

use grid::testing::{Solution, newton_at_rest};
use grid::{Complex, Day, Period};
use num_complex::Complex32;
use rand::Rng;

/// Outputs within every device's limits, and mostly on them.
pub fn random_outputs(random: &mut impl Rng, day: &Day, period: &Period) -> Vec<Complex> {
    let mut within = |least: f64, most: f64| {
        least + (most - least) * random.random_range(-0.5..1.5_f64).clamp(0.0, 1.0)
    };
    let output = |(index, device): (usize, &grid::Flexible)| {
        let p = within(period.p_min[index], period.p_max[index]);
        let room = (device.s_max.powi(2) - p * p).max(0.0).sqrt();
        Complex::new(p, within(device.q_min.max(-room), device.q_max.min(room)))
    };
    day.devices.iter().enumerate().map(output).collect()
}

pub fn narrow(outputs: &[Complex]) -> Vec<Complex32> {
    let narrow = |output: &Complex| Complex32::new(output.re as f32, output.im as f32);
    outputs.iter().map(narrow).collect()
}

pub fn solve(day: &Day, period: &Period, outputs: &[Complex], voltage: f64) -> Option<Solution> {
    newton_at_rest(day, period, &day.injections(period, outputs), voltage)
}
