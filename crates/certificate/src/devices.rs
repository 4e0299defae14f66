//! Holds every device to its exact limits, which takes out the rounding of a blend.

use std::sync::Arc;

use grid::{Complex, Day, Period, Store};

use crate::failure::ROUNDING;
use crate::{Failure, power_range};

/// The energy limit that changed one of a period's outputs most, if any did.
pub type Spent = Result<Option<String>, Failure>;

#[derive(Clone)]
pub struct Devices<'a> {
    day: &'a Day,
    energies: Vec<f64>,
    /// Each device's widest range of Q, and the devices whose range varies.
    q_ranges: Arc<[[f64; 2]]>,
    varying: Arc<[usize]>,
}

impl<'a> Devices<'a> {
    pub fn new(day: &'a Day) -> Self {
        Self {
            day,
            energies: day.stores.iter().map(|it| it.energy).collect(),
            q_ranges: day.devices.iter().map(|it| [it.q_min, it.q_max]).collect(),
            varying: (0..day.devices.len())
                .filter(|&it| day.devices[it].has_varying_q())
                .collect(),
        }
    }

    /// Each store's, after the periods so far.
    pub fn energies(&self) -> &[f64] {
        &self.energies
    }

    /// For the periods from `first` on, which must come in order. After one that fails, the rest mean nothing.
    pub fn keep_limits(
        &mut self,
        first: usize,
        periods: &mut [(&Period, &mut [Complex])],
    ) -> Vec<Spent> {
        let day = self.day;
        for (figures, outputs) in &mut *periods {
            self.keep_powers(figures, outputs);
        }
        let limit_of =
            |store: &Store| format!("the energy limit of {}", day.devices[store.device].id);
        let mut failures = vec![None; periods.len()];
        let mut most_changed = vec![(None, ROUNDING); periods.len()];
        // Store by store, since each one's limits for these periods lie together.
        for (store, energy) in day.stores.iter().zip(&mut self.energies) {
            let most_squared = day.devices[store.device].s_max.powi(2);
            let limits = store.energy_min[first..]
                .iter()
                .zip(&store.energy_max[first..]);
            for (index, ((figures, outputs), (&least, &most))) in
                periods.iter_mut().zip(limits).enumerate()
            {
                let output = &mut outputs[store.device];
                let after = *energy - store.drain(output.re);
                if (least <= after) & (after <= most) & (output.norm_sqr() <= most_squared) {
                    *energy = after;
                    continue;
                }
                let [lowest, highest] = [most, least].map(|it| store.output_for(*energy - it));
                let lawful = output.re.max(lowest).min(highest);
                let change = (lawful - output.re).abs();
                if change > most_changed[index].1 {
                    most_changed[index] = (Some(store), change);
                }
                let Period { p_min, p_max, .. } = figures;
                output.re = lawful.max(p_min[store.device]).min(p_max[store.device]);
                let shortfall = (output.re - lawful).abs();
                if shortfall > ROUNDING {
                    failures[index].get_or_insert_with(|| Failure {
                        period: first + index,
                        limit: limit_of(store),
                        shortfall_mw: shortfall * day.network.base_mva,
                    });
                }
                keep_circle(output, most_squared);
                *energy -= store.drain(output.re);
            }
        }
        let spent = |(failure, (store, _)): (Option<Failure>, (Option<&Store>, f64))| {
            failure.map_or_else(|| Ok(store.map(limit_of)), Err)
        };
        failures.into_iter().zip(most_changed).map(spent).collect()
    }

    /// As [`Self::keep_limits`] in any one period, but for the stores' energy.
    pub fn keep_ratings(&self, figures: &Period, outputs: &mut [Complex]) {
        self.keep_powers(figures, outputs);
        for store in &self.day.stores {
            let most_squared = self.day.devices[store.device].s_max.powi(2);
            if outputs[store.device].norm_sqr() > most_squared {
                keep_circle(&mut outputs[store.device], most_squared);
            }
        }
    }

    /// Takes the stores through the next period, which is `period`, with outputs that keep their ratings.
    /// Returns whether they have the energy for that. If not, later periods mean nothing.
    pub fn give(&mut self, period: usize, outputs: &[Complex]) -> bool {
        let mut has_all = true;
        for (store, energy) in self.day.stores.iter().zip(&mut self.energies) {
            *energy -= store.drain(outputs[store.device].re);
            has_all &=
                (store.energy_min[period] <= *energy) & (*energy <= store.energy_max[period]);
        }
        has_all
    }

    /// Each device's least and most P in the next period, which is `period`.
    pub fn powers(&self, period: usize, figures: &Period) -> Vec<[f64; 2]> {
        let own = |device| power_range(self.day, figures, device);
        let mut powers = Vec::from_iter((0..self.day.devices.len()).map(own));
        for (store, energy) in self.day.stores.iter().zip(&self.energies) {
            let limits = [store.energy_max[period], store.energy_min[period]];
            let [lowest, highest] = limits.map(|it| store.output_for(energy - it));
            let [least, most] = powers[store.device];
            // Rounding may leave a store that has no choice just short of its limit.
            let (low, high) = (lowest.max(least), highest.min(most));
            powers[store.device] = match low > high && low - high <= ROUNDING {
                true => [low.min(most); 2],
                false => [low, high],
            };
        }
        powers
    }

    fn keep_powers(&self, figures: &Period, outputs: &mut [Complex]) {
        // Unlike `max` and `min`, this vectorises. What isn't a number becomes `low`, as it does there.
        let within = |value: f64, low: f64, high: f64| {
            let value = if value > low { value } else { low };
            if value < high { value } else { high }
        };
        let in_p = figures.p_min.iter().zip(&figures.p_max);
        for ((output, &[q_min, q_max]), (&p_min, &p_max)) in
            outputs.iter_mut().zip(&*self.q_ranges).zip(in_p)
        {
            *output = Complex::new(
                within(output.re, p_min, p_max),
                within(output.im, q_min, q_max),
            );
        }
        for &index in &*self.varying {
            let output = &mut outputs[index];
            let [q_min, q_max] =
                self.day.devices[index].q_range_at(output.re, figures.p_max[index]);
            output.im = within(output.im, q_min, q_max);
        }
    }
}

fn keep_circle(output: &mut Complex, most_squared: f64) {
    let room_for_q = (most_squared - output.re.powi(2)).max(0.0).sqrt();
    output.im = output.im.clamp(-room_for_q, room_for_q);
}

/// Puts each plant of a blend back on its Q(P) curve. Only a compared day's blends can leave that.
pub fn follow_curves(day: &Day, figures: &Period, outputs: &mut [Complex]) {
    let devices = day.devices.iter().zip(&figures.p_max).zip(outputs);
    for ((device, &most), output) in devices.take_while(|_| day.is_compared()) {
        if let Some(curve) = device.curve_during(most) {
            output.im = curve.at(output.re);
        }
    }
}

/// The first period's outputs, held to the devices' limits.
pub fn lawful(day: &Day, mut outputs: Vec<Complex>) -> Vec<Complex> {
    for store in &day.stores {
        let limits = [store.energy_max[0], store.energy_min[0]];
        let [lowest, highest] = limits.map(|it| store.output_for(store.energy - it));
        let power = &mut outputs[store.device].re;
        *power = power.max(lowest).min(highest);
    }
    Devices::new(day).keep_powers(&day.period(0), &mut outputs);
    for (output, device) in outputs.iter_mut().zip(&day.devices) {
        keep_circle(output, device.s_max.powi(2));
    }
    outputs
}
