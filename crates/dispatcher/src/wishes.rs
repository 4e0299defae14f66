//! Outputs that later periods need, and the energy that the period before each must leave for them.

use std::collections::BTreeMap;

use certificate::{Devices, Failure, power_range};
use grid::{Complex, Day, Period, Store};

/// Per unit. Energies that are summed in another order differ by less.
const ROUNDING: f64 = 1e-9;

pub struct Wishes<'a> {
    day: &'a Day,
    outputs: BTreeMap<usize, Vec<Complex>>,
}

impl<'a> Wishes<'a> {
    pub fn new(day: &'a Day) -> Self {
        let outputs = BTreeMap::new();
        Self { day, outputs }
    }

    pub fn get(&self, period: usize) -> Option<&[Complex]> {
        self.outputs.get(&period).map(Vec::as_slice)
    }

    pub fn set(&mut self, period: usize, outputs: Vec<Complex>) {
        self.outputs.insert(period, outputs);
    }

    /// Whether a period has left the stores as the next one wishes.
    pub fn check(&self, period: usize, after: &Devices) -> Result<(), Failure> {
        if self.get(period + 1).is_none() {
            return Ok(());
        }
        for (store, energy) in self.day.stores.iter().zip(after.energies()) {
            let [least, most] = self.energy_after(period, store);
            if !(least - ROUNDING..=most + ROUNDING).contains(energy) {
                return Err(Failure {
                    period,
                    limit: format!("the energy limit of {}", self.day.devices[store.device].id),
                    shortfall_mw: 0.0,
                });
            }
        }
        Ok(())
    }

    /// Each device's least and most P that leaves the stores so.
    pub fn powers(&self, period: usize, figures: &Period, before: &Devices) -> Vec<[f64; 2]> {
        let powers = before.powers(period, figures);
        match self.get(period + 1) {
            Some(_) => self.narrowed(period, powers, |at| [before.energies()[at]; 2]),
            None => powers,
        }
    }

    /// The same from any lawful energy, in a period after the first.
    pub fn powers_if_prepared(&self, period: usize, figures: &Period) -> Vec<[f64; 2]> {
        let own = |device| power_range(self.day, figures, device);
        let lawful = |at: usize| {
            let store = &self.day.stores[at];
            [store.energy_min[period - 1], store.energy_max[period - 1]]
        };
        self.narrowed(
            period,
            (0..self.day.devices.len()).map(own).collect(),
            lawful,
        )
    }

    fn narrowed(
        &self,
        period: usize,
        mut powers: Vec<[f64; 2]>,
        energy_before: impl Fn(usize) -> [f64; 2],
    ) -> Vec<[f64; 2]> {
        for (at, store) in self.day.stores.iter().enumerate() {
            let (before, after) = (energy_before(at), self.energy_after(period, store));
            let [least, most] = powers[store.device];
            let low = store.output_for(before[0] - after[1]).max(least);
            let high = store.output_for(before[1] - after[0]).min(most);
            powers[store.device] = [low.min(high.max(low - ROUNDING)), high];
        }
        powers
    }

    fn energy_after(&self, period: usize, store: &Store) -> [f64; 2] {
        let own = [store.energy_min[period], store.energy_max[period]];
        let Some(next) = self.get(period + 1) else {
            return own;
        };
        let drain = store.drain(next[store.device].re);
        let [least, most] = self.energy_after(period + 1, store);
        [own[0].max(least + drain), own[1].min(most + drain)]
    }
}
