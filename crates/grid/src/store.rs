//! One model of energy for batteries and chargers.

use serde::Serialize;

use crate::PERIOD_HOURS;

/// A device whose energy links the periods, in per-unit hours.
///
/// Giving `p` for a period lowers the energy by [`Store::drain`]. After period t it must lie within
/// `energy_min[t]` and `energy_max[t]`. A battery's energy is its charge, and its bounds include the
/// reserve and the end charge. A charger is lossless: its energy is what it has drawn so far, and
/// its bounds rise with its plan.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Store {
    /// Its index among the day's flexible devices.
    pub device: usize,
    pub efficiency: f64,
    /// The energy when the first period starts.
    pub energy: f64,
    pub energy_min: Vec<f64>,
    pub energy_max: Vec<f64>,
    /// The planned active power, clipped so that it keeps the power and energy limits.
    pub plan: Vec<f64>,
}

impl Store {
    /// The energy that giving `p` for one period takes out of the store.
    #[inline]
    pub fn drain(&self, p: f64) -> f64 {
        PERIOD_HOURS
            * if p > 0.0 {
                p / self.efficiency
            } else {
                p * self.efficiency
            }
    }

    /// The output that takes `energy` out of the store in one period: the inverse of [`Store::drain`].
    #[inline]
    pub fn output_for(&self, energy: f64) -> f64 {
        (if energy > 0.0 {
            energy * self.efficiency
        } else {
            energy / self.efficiency
        }) / PERIOD_HOURS
    }

    /// Makes the bounds and the plan agree with each period's least and greatest output.
    ///
    /// A lower bound that charging at full power can't reach is lowered until it can. One that
    /// needs charging ahead is carried back to the earlier periods. Then the plan is clipped,
    /// first period first.
    pub(crate) fn fit(&mut self, ranges: &[(f64, f64)]) {
        let mut fullest = self.energy;
        for (period, &(least, _)) in ranges.iter().enumerate() {
            fullest = (fullest - self.drain(least)).min(self.energy_max[period]);
            self.energy_min[period] = self.energy_min[period].min(fullest);
        }
        for period in (1..ranges.len()).rev() {
            let needed = self.energy_min[period] + self.drain(ranges[period].0);
            self.energy_min[period - 1] = self.energy_min[period - 1].max(needed);
        }
        let mut energy = self.energy;
        for (period, &(least, most)) in ranges.iter().enumerate() {
            self.plan[period] = self.plan[period]
                .max(self.output_for(energy - self.energy_max[period]))
                .min(self.output_for(energy - self.energy_min[period]))
                .max(least)
                .min(most);
            energy -= self.drain(self.plan[period]);
        }
    }
}
