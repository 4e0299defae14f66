//! How much of the plants' shortfall each witness is open to.
//!
//! A plant can lack only what it is asked beyond its firm power. A witness's *exposure* is a share θ
//! such that no bus can lack more than its firm shortfall, plus θ of the rest of its shortfall.

use grid::lanes::{F32, Simd, prelude::*};
use grid::{Day, Period};

use crate::physics::lanes::FORMULA_ROUNDING;

/// For each device. It is empty if none can lack anything.
#[derive(Clone, Debug, Default)]
pub struct Plants(Vec<Plant>);

#[derive(Clone, Copy, Debug, Default)]
struct Plant {
    cap: f32,
    /// The exposure for each unit of power beyond that.
    per_power: f32,
}

impl Plants {
    pub fn new(day: &Day, period: &Period) -> Self {
        let beyond = |(device, cap): (usize, &f64)| (device, period.p_max[device] - cap);
        let devices = || period.firm_cap.iter().enumerate().map(beyond);
        let plants = || devices().filter(|it| it.1 > 0.0);
        if plants().next().is_none() {
            return Self::default();
        }
        let mut sums = vec![0.0; period.firm_shortfall.len()];
        plants().for_each(|(device, beyond)| sums[day.devices[device].bus] += beyond);
        let plant = |(device, beyond): (usize, f64)| {
            let bus = day.devices[device].bus;
            let rest = (period.shortfall[bus] - period.firm_shortfall[bus]).max(0.0);
            let per_power = (sums[bus] / (rest * beyond)) as f32 * (1.0 + FORMULA_ROUNDING);
            Plant {
                cap: (period.firm_cap[device] as f32).next_down(),
                per_power: per_power.min(f32::MAX),
            }
        };
        let any = |it: (usize, f64)| {
            if it.1 > 0.0 {
                plant(it)
            } else {
                Plant::default()
            }
        };
        Self(devices().map(any).collect())
    }

    /// Raises some witnesses' exposures to what a device's active `power` calls for.
    #[inline(always)]
    pub fn expose<S: Simd>(&self, device: usize, power: F32<S>, exposures: &mut F32<S>) {
        if let Some(plant) = self.0.get(device) {
            *exposures = ((power - plant.cap) * plant.per_power).max(*exposures);
        }
    }
}
