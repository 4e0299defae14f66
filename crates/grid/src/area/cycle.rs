//! Applies a cycle's conditions to an area, which gives its day.

use std::ops::Range;

use super::shares::Role;
use super::{Area, Conditions, DEVICES, PROFILES};
use crate::error::quoted;
use crate::store::EnergyLimits;
use crate::{Day, Device, Error, Kind, Profile, Result, Store, limits};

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
        let row = |period: usize| series.iter().map(|column| column[period]).collect();
        let profiles: Vec<Vec<f64>> = (0..conditions.periods).map(row).collect();
        let mut devices = wiring.devices.clone();
        // A machine that stands still has no reactive power to offer.
        for place in (0..devices.len()).filter(|&it| wiring.devices[it].kind == Kind::Chp) {
            let device = &mut devices[place];
            let is_off = |row: &Vec<f64>| {
                row[device.profile] <= 0.0 || (device.p_min > 0.0 && device.range(row).1 == 0.0)
            };
            device.stops = profiles.iter().any(is_off);
            // The earlier editions gave it none all day.
            if device.stops && !self.circuit.meaning.device_ranges {
                let planned = device.q_profile.map_or(device.power.im, |_| 0.0);
                device.q_min = planned.clamp(device.q_min, device.q_max);
                (device.q_max, device.stops) = (device.q_min, false);
            }
        }
        for &(place, own) in &wiring.stores {
            let Device { id, kind, .. } = &self.devices[own];
            if *kind == Kind::Battery && conditions.stores.get(id) == Some(&Conditions::UNKNOWN) {
                let idle = &mut devices[place];
                (idle.p_min, idle.p_max, idle.power.re) = (0.0, 0.0, 0.0);
            }
        }
        let base = wiring.network.base_mva;
        let store = |&(place, own): &(usize, usize)| {
            let device = &self.devices[own];
            let state = conditions.stores.get(&device.id).unwrap_or(&device.energy);
            // A battery may hold less than it should, and raising its charge would invent energy.
            let emptiest = match (device.kind, self.circuit.meaning.device_ranges) {
                (Kind::Battery, true) => device.energy_min.min(0.0),
                _ => device.energy_min,
            };
            let energy = (state / base).clamp(emptiest / base, device.energy_max / base);
            let (energy, limits) = match *state {
                Conditions::UNKNOWN => (0.0, EnergyLimits::default()),
                _ => {
                    let spread = conditions.spreads.get(&device.id).unwrap_or(&[0.0; 2]);
                    let limits = self.energy_limits(device, energy, base);
                    (energy, limits.narrowed(energy, spread.map(|it| it / base)))
                }
            };
            let held = (conditions.held.get(&device.id)).filter(|_| devices[place].may_hold_back());
            Store::new(
                (place, &devices[place]),
                device.efficiency,
                [energy, held.map_or(0.0, |it| it / base)],
                limits,
                &series,
            )
        };
        let mut day = Day {
            caps: Vec::new(),
            area: self.settings.id.clone(),
            covers_drift: true,
            covers_surplus: self.circuit.meaning.surplus,
            start: conditions.start,
            periods: conditions.periods,
            band: self.band(),
            exchange: wiring.exchange.clone(),
            network: wiring.network.clone(),
            split_busbars: wiring.split_busbars.clone(),
            travels: wiring.travels.clone(),
            outer_limits: wiring.outer_limits.clone(),
            flow: wiring.flow.clone(),
            stores: wiring.stores.iter().map(store).collect(),
            devices,
            is_held_firm: false,
            is_compared: wiring.is_compared,
            has_curves: wiring.has_curves,
            forecast_error: self
                .settings
                .forecast_error
                .unwrap_or(self.settings.lone_error),
            loads: wiring.loads.clone(),
            responders: wiring.responders.clone(),
            profiles,
            wiring: wiring.digest,
        };
        if self.circuit.meaning.rising_loads {
            day = day.with_wider_steps(&wiring.strides)?;
        }
        Ok(day
            .with_last_taps(self.circuit.meaning.erring_taps)
            .with_caps())
    }

    /// Refuses a forecast that would leave some cycle without a day, as the area is switched in `conditions`.
    pub fn check_forecast(&self, mut conditions: Conditions) -> Result<()> {
        let responds = |it: &Device| it.kind == Kind::Load && it.rule.is_some();
        let is_regulated = || {
            self.wiring(&conditions)
                .is_ok_and(|it| !it.strides.is_empty())
        };
        if !(self.devices.iter().any(responds) && is_regulated()) {
            return Ok(());
        }
        for first in (0..self.forecast.periods).step_by(limits::PERIODS) {
            let hours = first as f64 * crate::PERIOD_HOURS;
            conditions.start =
                self.forecast.start + jiff::SignedDuration::from_secs_f64(3600.0 * hours);
            conditions.periods = limits::PERIODS.min(self.forecast.periods - first);
            self.day(&conditions)?;
        }
        Ok(())
    }

    /// Whether the network file has the branch in that row closed.
    pub fn is_closed(&self, row: usize) -> bool {
        self.circuit.saved_states().get(row.wrapping_sub(1)) == Some(&[true; 2])
    }

    fn series(&self, (profile, role): &(Profile, Role), rows: Range<usize>) -> Result<Vec<f64>> {
        let Some(column) = self.forecast.profile(profile)? else {
            return Ok(vec![1.0; rows.len()]);
        };
        let values = column.values[rows].iter();
        Ok(match self.circuit.meaning.stated_limits {
            true => values.map(|&it| role.clip(it)).collect(),
            false => values.copied().collect(),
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
            least = least.max(self.settings.battery_reserve * most).min(energy);
            least_at_end = least.max(self.settings.battery_end_charge * most);
        }
        EnergyLimits {
            least,
            least_at_end,
            most,
        }
    }
}
