//! How much of the plants' shortfall each witness is open to.
//!
//! A plant can lack only what it is asked beyond its firm power. A witness's *exposure* is a share θ
//! such that no bus can lack more than its firm shortfall, plus θ of the rest of its shortfall.

use std::hint::select_unpredictable;

use grid::Period;
use grid::lanes::{F32, Simd, prelude::*};

use crate::physics::lanes::{FORMULA_ROUNDING, rounded_up};
use crate::physics::model::Model;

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
    pub fn new(model: &Model, period: &Period) -> Self {
        let (mut sums, mut plants) = (vec![0.0; period.firm_shortfall.len()], Vec::new());
        let devices = model.device_sources.iter().zip(&period.p_max);
        let devices = (devices.zip(&period.firm_cap))
            .map(|((it, most), &cap)| (it.bus as usize, cap, most - cap));
        if !devices.clone().any(|it| it.2 > 0.0) {
            return Self(plants);
        }
        devices
            .clone()
            .for_each(|(bus, _, beyond)| sums[bus] += beyond.max(0.0));
        // Plants and stores come in no order, so this doesn't branch.
        plants.extend(devices.map(|(bus, cap, beyond)| {
            let rest = (period.shortfall[bus] - period.firm_shortfall[bus]).max(0.0);
            let per_power = (sums[bus] / (rest * beyond)) as f32 * (1.0 + FORMULA_ROUNDING);
            Plant {
                cap: -rounded_up(-cap),
                per_power: select_unpredictable(beyond > 0.0, per_power.min(f32::MAX), 0.0),
            }
        }));
        Self(plants)
    }

    /// Raises some witnesses' exposures to what a device's active `power` calls for.
    #[inline(always)]
    pub fn expose<S: Simd>(&self, device: usize, power: F32<S>, exposures: &mut F32<S>) {
        if let Some(plant) = self.0.get(device) {
            *exposures = ((power - plant.cap) * plant.per_power).max(*exposures);
        }
    }
}
