//! One model of energy for batteries and chargers.

use serde::Serialize;

use crate::{Flexible, Kind, PERIOD_HOURS};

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
    #[serde(skip)]
    pub energy_min: Vec<f64>,
    #[serde(skip)]
    pub energy_max: Vec<f64>,
    /// The planned active power, clipped so that it keeps the power and energy limits.
    #[serde(skip)]
    pub plan: Vec<f64>,
    /// How much more a battery holds than it would if nobody had asked anything of it. Its plan doesn't count on that.
    // Digests of days with none stay as they were.
    #[serde(skip_serializing_if = "is_zero")]
    pub held: f64,
    /// What it would then hold after the first period.
    #[serde(skip)]
    unasked: f64,
    /// The three series follow from these, the device and its profiles, so a digest can skip them.
    pub(crate) limits: EnergyLimits,
}

fn is_zero(energy: &f64) -> bool {
    *energy == 0.0
}

/// The limits on a battery's charge, or on how far a charger is ahead of its plan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub(crate) struct EnergyLimits {
    pub least: f64,
    /// The least after the last period.
    pub least_at_end: f64,
    pub most: f64,
}

impl EnergyLimits {
    /// For a store that may hold this much less or more than `energy`. It may stay as it is, but for
    /// its end charge.
    pub fn narrowed(mut self, energy: f64, [less, more]: [f64; 2]) -> Self {
        if less > 0.0 {
            if self.least_at_end > self.least {
                self.least_at_end = (self.least_at_end + less).min(self.most);
            }
            self.least = (self.least + less).min(energy);
            self.least_at_end = self.least_at_end.max(self.least);
        }
        if more > 0.0 {
            self.most = (self.most - more).max(energy);
            self.least_at_end = self.least_at_end.min(self.most);
        }
        self
    }
}

impl Store {
    /// The store of `device`, which is at `index` in its day. `series` has each profile's values.
    pub(crate) fn new(
        (index, device): (usize, &Flexible),
        efficiency: f64,
        [energy, held]: [f64; 2],
        limits: EnergyLimits,
        series: &[Vec<f64>],
    ) -> Self {
        let shares = series[device.limit_profile].iter();
        let ranges: Vec<(f64, f64)> = shares.map(|&it| device.store_range(it)).collect();
        let plan = series[device.profile].iter().map(|it| device.power.re * it);
        let periods = ranges.len();
        let mut store = Self {
            device: index,
            efficiency,
            energy,
            held,
            unasked: energy,
            energy_min: vec![limits.least; periods],
            energy_max: vec![limits.most; periods],
            plan: plan.collect(),
            limits,
        };
        store.energy_min[periods - 1] = limits.least_at_end;
        if device.kind == Kind::Charger {
            store.follow_plan(&ranges);
        }
        // A battery that may stand idle all day reaches its bounds, and needs no more if that is its plan.
        let may_idle = device.kind == Kind::Battery
            && limits.least_at_end == limits.least
            && (device.p_min..=device.p_max).contains(&0.0)
            && (limits.least..=limits.most).contains(&energy);
        if !may_idle {
            store.fit_bounds(&ranges);
        }
        if !may_idle || device.power.re != 0.0 {
            // A plan that was clipped by the real charge alone would give held energy again in every cycle.
            let unasked = store.unasked_at_start();
            store.fit_plan(unasked, &ranges);
            store.unasked = unasked - store.drain(store.plan[0]);
            if unasked != energy {
                store.fit_plan(energy, &ranges);
            }
        }
        store
    }

    /// What [`Self::held`] is after a first period in which the store gains nothing.
    ///
    /// A doubt of `less` and `more` has narrowed its limits, but passes. So what it hides from the plan still counts.
    pub fn held_if_idle(&self, [less, more]: [f64; 2]) -> f64 {
        let hidden = self.unasked_at_start() - (self.energy - self.held);
        self.energy - self.unasked + hidden.min(less).max(-more)
    }

    /// What it would hold if nobody had asked anything of it, as far as its limits allow.
    fn unasked_at_start(&self) -> f64 {
        let (energy, limits) = (self.energy, self.limits);
        let unasked = (energy - self.held).min(limits.most.max(energy));
        unasked.max(limits.least.min(energy))
    }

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

    /// Raises a charger's bounds by what it plans to have drawn.
    fn follow_plan(&mut self, ranges: &[(f64, f64)]) {
        let (mut planned, mut missed) = (0.0, 0.0);
        for (period, (&plan, &(limit, _))) in self.plan.iter().zip(ranges).enumerate() {
            planned -= PERIOD_HOURS * plan.max(limit);
            // The vehicles still want what the limit clips off, so it uses up their leeway.
            missed =
                (missed + PERIOD_HOURS * (limit - plan).max(0.0)).min(self.limits.most.max(0.0));
            self.energy_min[period] += planned + missed;
            self.energy_max[period] += planned;
        }
    }

    /// A lower bound that charging at full power can't reach is lowered until it can. One that
    /// needs charging ahead is carried back to the earlier periods.
    fn fit_bounds(&mut self, ranges: &[(f64, f64)]) {
        let mut fullest = self.energy;
        for (period, &(least, _)) in ranges.iter().enumerate() {
            fullest = (fullest - self.drain(least)).min(self.energy_max[period]);
            self.energy_min[period] = self.energy_min[period].min(fullest);
        }
        for period in (1..ranges.len()).rev() {
            let needed = self.energy_min[period] + self.drain(ranges[period].0);
            if needed > self.energy_min[period - 1] {
                self.energy_min[period - 1] = needed;
            }
        }
    }

    /// Clips the plan to the energy bounds and each period's range of output, first period first.
    fn fit_plan(&mut self, mut energy: f64, ranges: &[(f64, f64)]) {
        for (period, &(least, most)) in ranges.iter().enumerate() {
            let mut p = self.plan[period].max(least).min(most);
            let (lowest, highest) = (self.energy_min[period], self.energy_max[period]);
            let after = energy - self.drain(p);
            // Most plans fit, and then no period waits for the divisions of the one before.
            if after < lowest || after > highest {
                let bound = after.min(highest).max(lowest);
                p = self.output_for(energy - bound).max(least).min(most);
            }
            self.plan[period] = p;
            energy -= self.drain(p);
        }
    }
}
