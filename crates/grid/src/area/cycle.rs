//! Applies a cycle's conditions to an area, which gives its day.

use std::ops::Range;

use super::shares::Role;
use super::{Area, Conditions, DEVICES, PROFILES};
use crate::error::quoted;
use crate::store::EnergyLimits;
use crate::{Day, Device, Edition, Error, Kind, Profile, Result, Store, limits};

impl Area {
    /// The area over one cycle's periods.
    pub fn day(&self, conditions: &Conditions) -> Result<Day> {
        self.check(conditions)?;
        let rows = self.forecast.rows(conditions.start, conditions.periods)?;
        let wiring = self.wiring(conditions)?;
        let series = wiring
            .columns
            .iter()
            .map(|it| self.series(it, rows.clone()));
        let series = series.collect::<Result<Vec<_>>>()?;
        let mut devices = wiring.devices.clone();
        // A range of reactive power holds all day, and a machine that stands still has none.
        for device in devices.iter_mut().filter(|it| it.kind == Kind::Chp) {
            if series[device.profile].iter().any(|&share| share <= 0.0) {
                (device.q_min, device.q_max) = (0.0, 0.0);
            }
        }
        let base = wiring.network.base_mva;
        let store = |&(place, own): &(usize, usize)| {
            let device = &self.devices[own];
            let state = conditions.stores.get(&device.id).unwrap_or(&device.energy);
            let energy = (state / base).clamp(device.energy_min / base, device.energy_max / base);
            let limits = self.energy_limits(device, energy, base);
            Store::new(
                (place, &devices[place]),
                device.efficiency,
                energy,
                limits,
                &series,
            )
        };
        let row = |period: usize| series.iter().map(|column| column[period]).collect();
        Ok(Day {
            area: self.settings.id.clone(),
            edition: self.circuit.edition,
            start: conditions.start,
            periods: conditions.periods,
            band: self.band(),
            exchange: wiring.exchange.clone(),
            network: wiring.network.clone(),
            flow: wiring.flow.clone(),
            stores: wiring.stores.iter().map(store).collect(),
            devices,
            is_held_firm: false,
            forecast_error: self.settings.forecast_error.unwrap_or_default(),
            loads: wiring.loads.clone(),
            profiles: (0..conditions.periods).map(row).collect(),
            wiring: wiring.digest,
        })
    }

    fn series(&self, (profile, role): &(Profile, Role), rows: Range<usize>) -> Result<Vec<f64>> {
        let Some(column) = self.forecast.profile(profile)? else {
            return Ok(vec![1.0; rows.len()]);
        };
        let values = column.values[rows].iter();
        Ok(match self.circuit.edition {
            Edition::Second | Edition::Current => values.map(|&it| role.clip(it)).collect(),
            Edition::First => values.copied().collect(),
        })
    }

    fn check(&self, conditions: &Conditions) -> Result<()> {
        if !(1..=limits::PERIODS).contains(&conditions.periods) {
            let cause = format!(
                "a day has 1 to {} periods, not {}",
                limits::PERIODS,
                conditions.periods
            );
            return Err(Error::new(PROFILES, "", cause));
        }
        let cause = "its state of charge isn't a number";
        match conditions
            .stores
            .iter()
            .find(|(_, state)| !state.is_finite())
        {
            Some((id, _)) => Err(Error::new(DEVICES, format!("device {}", quoted(id)), cause)),
            None => Ok(()),
        }
    }

    /// Per unit, for a store that starts with `energy`.
    fn energy_limits(&self, device: &Device, energy: f64, base: f64) -> EnergyLimits {
        let (mut least, most) = (device.energy_min / base, device.energy_max / base);
        let mut least_at_end = least;
        if device.kind == Kind::Battery {
            // A battery that starts below its reserve gives nothing more, but needn't charge at once.
            least = least.max((self.settings.battery_reserve * most).min(energy));
            least_at_end = least.max(self.settings.battery_end_charge * most);
        }
        EnergyLimits {
            least,
            least_at_end,
            most,
        }
    }
}
