//! Applies a cycle's conditions to an area, which gives its day.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use super::shares::Role;
use super::{Area, Conditions, DEVICES, PROFILES};
use crate::circuit::Energised;
use crate::day::Load;
use crate::error::quoted;
use crate::store::EnergyLimits;
use crate::{
    Complex, Day, Device, Edition, Error, Flexible, Forecast, Kind, PowerFlow, Profile, Result,
    Store, limits,
};

impl Area {
    /// The area over one cycle's periods.
    pub fn day(&self, conditions: &Conditions) -> Result<Day> {
        self.check(conditions)?;
        let rows = self.forecast.rows(conditions.start, conditions.periods)?;
        let Energised {
            network,
            positions: buses,
            infeeds,
        } = self.energise(&conditions.branches)?;
        let flow = PowerFlow::new(&network).map_err(|bus| {
            let cause = "the admittances that meet here cancel, so there is no power flow";
            Error::new(&self.circuit.file, &network.buses[bus].name, cause)
        })?;

        let mut profiles = Profiles::new(&self.forecast, rows, self.circuit.edition);
        let (mut loads, mut devices, mut stores) = (Vec::new(), Vec::new(), Vec::new());
        let base = network.base_mva;
        for device in self
            .devices
            .iter()
            .filter(|it| !conditions.out_of_service.contains(&it.id))
        {
            let Some(bus) = buses[device.node] else {
                continue;
            };
            if device.kind == Kind::Load {
                let active = profiles.column(&device.profile, Role::Load)?;
                let reactive = device
                    .q_profile
                    .as_ref()
                    .map(|it| profiles.column(it, Role::Load));
                loads.push(Load {
                    bus,
                    power: device.power / base,
                    profiles: [active, reactive.unwrap_or(Ok(active))?],
                });
                continue;
            }
            let mut flexible = per_unit(device, bus, base, &mut profiles)?;
            if device.kind.is_store() {
                let state = conditions
                    .stores
                    .get(&device.id)
                    .copied()
                    .unwrap_or(device.energy);
                let energy =
                    (state / base).clamp(device.energy_min / base, device.energy_max / base);
                let limits = self.energy_limits(device, energy, base);
                flexible.store = Some(stores.len());
                let placed = (devices.len(), &flexible);
                stores.push(Store::new(
                    placed,
                    device.efficiency,
                    energy,
                    limits,
                    &profiles.rows,
                ));
            }
            devices.push(flexible);
        }
        Ok(Day {
            area: self.settings.id.clone(),
            start: conditions.start,
            periods: conditions.periods,
            band: self.band(),
            exchange: self.exchange_limits(&infeeds)?,
            network,
            flow,
            devices,
            stores,
            forecast_error: self.settings.forecast_error.unwrap_or_default(),
            loads,
            profiles: profiles.rows,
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
        let refuse =
            |id: &str, cause| Err(Error::new(DEVICES, format!("device {}", quoted(id)), cause));
        if let Some((id, _)) = conditions
            .stores
            .iter()
            .find(|(_, state)| !state.is_finite())
        {
            return refuse(id, "its state of charge isn't a number");
        }
        if conditions.out_of_service.is_empty() {
            return Ok(());
        }
        let known: HashSet<&String> = self.devices.iter().map(|device| &device.id).collect();
        match conditions
            .out_of_service
            .iter()
            .find(|id| !known.contains(id))
        {
            Some(id) => refuse(
                id,
                "it is said to be out of service, but there is no such device",
            ),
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

/// A flexible device with its ranges narrowed to what its apparent power allows.
fn per_unit<'a>(
    device: &'a Device,
    bus: usize,
    base: f64,
    profiles: &mut Profiles<'a>,
) -> Result<Flexible> {
    let within = |value: f64, most: f64| value.clamp(-most, most) / base;
    let least_reactive = device.q_min.max(-device.q_max).max(0.0);
    let active = (device.s_max.powi(2) - least_reactive.powi(2))
        .max(0.0)
        .sqrt();
    let [plan, limit] = Role::of(device.kind);
    let mut flexible = Flexible {
        id: device.id.clone(),
        kind: device.kind,
        bus,
        q_min: within(device.q_min, device.s_max),
        q_max: within(device.q_max, device.s_max),
        s_max: device.s_max / base,
        store: None,
        power: Complex::new(device.power.re / base, device.power.im / base),
        profile: profiles.column(&device.profile, plan)?,
        limit_profile: profiles.column(&device.limit_profile, limit)?,
        p_min: within(device.p_min, active),
        p_max: within(device.p_max, active),
    };
    // A range of reactive power holds all day, and a machine that stands still has none.
    if device.kind == Kind::Chp && profiles.rows.iter().any(|row| row[flexible.profile] <= 0.0) {
        (flexible.q_min, flexible.q_max) = (0.0, 0.0);
    }
    Ok(flexible)
}

/// The part of the forecast that a day uses. Leaving out the rest keeps it out of the day's digest.
struct Profiles<'a> {
    forecast: &'a Forecast,
    window: Range<usize>,
    edition: Edition,
    columns: HashMap<(&'a Profile, Role), usize>,
    rows: Vec<Vec<f64>>,
}

impl<'a> Profiles<'a> {
    fn new(forecast: &'a Forecast, window: Range<usize>, edition: Edition) -> Self {
        Self {
            forecast,
            rows: vec![vec![1.0]; window.len()],
            window,
            edition,
            columns: HashMap::new(),
        }
    }

    fn column(&mut self, profile: &'a Profile, role: Role) -> Result<usize> {
        if *profile == Profile::Constant {
            return Ok(0);
        }
        if let Some(&column) = self.columns.get(&(profile, role)) {
            return Ok(column);
        }
        let mut column = 0;
        if let Some(series) = self.forecast.profile(profile)? {
            column = self.rows[0].len();
            for (row, &value) in self
                .rows
                .iter_mut()
                .zip(&series.values[self.window.clone()])
            {
                row.push(match self.edition {
                    Edition::Current => role.clip(value),
                    Edition::First => value,
                });
            }
        }
        self.columns.insert((profile, role), column);
        Ok(column)
    }
}
