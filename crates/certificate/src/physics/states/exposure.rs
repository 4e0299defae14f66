//! How much of the plants' shortfall each witness is open to.
//!
//! A plant can lack only what it is asked beyond its firm power. A witness's *exposure* is a share θ
//! such that no bus can lack more than its firm shortfall, plus θ of the rest of its shortfall.

use grid::{Day, Period};
use num_complex::Complex32;

use crate::physics::lanes::FORMULA_ROUNDING;

#[derive(Clone, Debug, Default)]
pub struct Plants(Vec<Plant>);

#[derive(Clone, Copy, Debug)]
struct Plant {
    device: usize,
    cap: f32,
    /// The exposure for each unit of power beyond that.
    per_power: f32,
}

impl Plants {
    pub fn new(day: &Day, period: &Period) -> Self {
        let beyond = |(device, cap): (usize, &f64)| (device, period.p_max[device] - cap);
        let plants = || (period.firm_cap.iter().enumerate().map(beyond)).filter(|it| it.1 > 0.0);
        let mut sums = vec![0.0; period.firm_shortfall.len()];
        plants().for_each(|(device, beyond)| sums[day.devices[device].bus] += beyond);
        let plant = |(device, beyond): (usize, f64)| {
            let bus = day.devices[device].bus;
            let rest = (period.shortfall[bus] - period.firm_shortfall[bus]).max(0.0);
            let per_power = (sums[bus] / (rest * beyond)) as f32 * (1.0 + FORMULA_ROUNDING);
            Plant {
                device,
                cap: (period.firm_cap[device] as f32).next_down(),
                per_power: per_power.min(f32::MAX),
            }
        };
        Self(plants().map(plant).collect())
    }

    /// From 0 to 1.
    pub fn exposure(&self, outputs: &[Complex32]) -> f32 {
        let own = |it: &Plant| (outputs[it.device].re - it.cap) * it.per_power;
        self.0.iter().map(own).fold(0.0, f32::max).min(1.0)
    }
}
