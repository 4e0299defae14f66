//! What the stated forecast errors may do to a period's injections.
//!
//! A load's error is a disc. The weather's is a segment along P: any plant may fall short, and one
//! that takes no orders may exceed its forecast too. Whatever moves Q joins the disc.

use crate::day::Load;
use crate::{Complex, Day, Flexible, ForecastError, Period};

/// How far the weather may move what one load gives.
#[derive(Clone, Copy, Default)]
pub(crate) struct Weathered {
    pub lack: f64,
    pub surplus: f64,
    /// Its Q either way, as it keeps its power factor.
    pub reactive: f64,
}

impl Day {
    /// Works out one period, in time proportional to the number of devices.
    pub fn period(&self, period: usize) -> Period {
        let error = self.forecast_error;
        let (buses, mut fixed_plants) = (self.network.buses.len(), Vec::new());
        let mut radii = vec![0.0; if error.load == 0.0 { 0 } else { buses }];
        let mut own = self.period_showing(period, |load, given| {
            if let Some(radius) = radii.get_mut(load.bus) {
                *radius += error.load * given.norm_sqr().sqrt();
            }
            if load.may_fall_short {
                fixed_plants.push((load.bus, self.weathered(load, given)));
            }
        });
        own.uncertainty = radii;
        let add = |list: &mut Vec<f64>, bus: usize, amount: f64| {
            list.resize(buses, 0.0);
            list[bus] += amount;
        };
        for (bus, swing) in self.swings(period) {
            add(&mut own.uncertainty, bus, swing);
        }
        for (bus, [down, up]) in self.curve_swings(period) {
            add(&mut own.one_way_q, bus, up - down);
        }
        if error.solar == 0.0 || self.is_held_firm && fixed_plants.is_empty() {
            return own;
        }
        let (mut whole, mut left, mut caps) =
            (vec![0.0; buses], vec![0.0; buses], own.p_max.clone());
        for (index, (device, cap)) in self.devices.iter().zip(&mut caps).enumerate() {
            if device.kind.is_weather() && !self.is_held_firm {
                let (firm, surplus) = (self.firm_part(*cap), self.surplus_of(device, *cap));
                if surplus > 0.0 {
                    add(&mut own.surplus, device.bus, surplus);
                }
                whole[device.bus] += error.solar * cap.max(0.0);
                *cap = firm.max(device.least_offered(own.p_min[index], *cap));
                left[device.bus] += *cap - firm;
            }
        }
        for (bus, it) in fixed_plants {
            whole[bus] += it.lack;
            left[bus] += it.lack;
            if it.surplus > 0.0 {
                add(&mut own.surplus, bus, it.surplus);
            }
            if it.reactive > 0.0 {
                add(&mut own.uncertainty, bus, it.reactive);
            }
        }
        (own.shortfall, own.firm_shortfall, own.firm_cap) = (whole, left, caps);
        own
    }

    /// For a load that is forecast to inject `given`.
    #[inline(always)]
    pub(crate) fn weathered(&self, load: &Load, given: Complex) -> Weathered {
        if !(load.may_fall_short && given.re > 0.0) {
            return Weathered::default();
        }
        let error = self.forecast_error.solar;
        let both_ways = f64::from(self.covers_surplus) * error;
        Weathered {
            lack: error * given.re,
            surplus: both_ways * given.re,
            reactive: f64::from(load.curve.is_none()) * both_ways * given.im.abs(),
        }
    }

    /// What a solar or wind plant may give beyond what is `available`, since no order turns it below its least.
    #[inline(always)]
    pub(crate) fn surplus_of(&self, plant: &Flexible, available: f64) -> f64 {
        let error = f64::from(self.covers_surplus) * self.forecast_error.solar;
        (plant.p_min - available).min(error * available).max(0.0)
    }

    /// Whether any period has a [`Period::surplus`].
    pub(crate) fn has_surplus(&self) -> bool {
        let (Some(first), true) = (self.profiles.first(), self.forecast_error.solar > 0.0) else {
            return false;
        };
        let extremes = Vec::from_iter((0..first.len()).map(|column| {
            let shares = self.profiles.iter().map(|row| row[column]);
            [f64::min, f64::max].map(|pick| shares.clone().fold(0.0, pick))
        }));
        let gives = |load: &Load| {
            let mut given = extremes[load.profiles[0]].iter().map(|it| load.power * it);
            given.any(|it| self.weathered(load, it).surplus > 0.0)
        };
        let is_unruly = |plant: &Flexible| {
            let mut available = self.profiles.iter().map(|row| plant.range(row).1);
            (plant.kind.is_weather() && plant.p_min > 0.0)
                && available.any(|it| self.surplus_of(plant, it) > 0.0)
        };
        self.loads.iter().any(gives) || self.devices.iter().any(is_unruly)
    }

    /// [`Period::shortfall`], if no plant is asked for more than its `cap`.
    pub fn shortfall_within(&self, period: usize, cap: impl Fn(usize) -> f64) -> Vec<f64> {
        let profiles = &self.profiles[period];
        let mut shortfall = vec![0.0; self.network.buses.len()];
        let devices = self.devices.iter().enumerate();
        for (index, plant) in devices.filter(|it| it.1.kind.is_weather()) {
            shortfall[plant.bus] += (cap(index) - self.firm_power(period, index)).max(0.0);
        }
        for load in self.loads.iter().filter(|it| it.may_fall_short) {
            shortfall[load.bus] += self.weathered(load, load.injection(profiles)).lack;
        }
        shortfall
    }

    /// Buses, each with how far a dead band may move its injection, or forecast error the Q of a device with a curve.
    pub(crate) fn swings(&self, period: usize) -> Vec<(usize, f64)> {
        let regulated = self.network.regulated_powers().map(|it| (it.0, it.2));
        let curved = self.curve_swings(period).into_iter();
        let curved = curved.map(|(bus, [down, up])| (bus, up.max(down)));
        (regulated.chain(self.scaled_errors(period)).chain(curved)).collect()
    }

    /// The bus of each device with a curve, and how far forecast error may lower and raise its Q.
    fn curve_swings(&self, period: usize) -> Vec<(usize, [f64; 2])> {
        let (profiles, error) = (&self.profiles[period][..], self.forecast_error);
        if !self.has_curves || error == ForecastError::default() {
            return Vec::new();
        }
        let fixed = self.loads.iter().filter_map(|load| {
            let (curve, given) = (load.curve.as_ref()?, load.injection(profiles));
            let (off, weather) = (
                error.load * given.norm_sqr().sqrt(),
                self.weathered(load, given),
            );
            let range = [
                given.re - weather.lack - off,
                given.re + off + weather.surplus,
            ];
            Some((load.bus, curve.swing(given.re, range)))
        });
        let devices = self.devices.iter().enumerate();
        let flexible = devices.filter_map(|(index, plant)| {
            let curve = plant.curve.as_ref().filter(|_| plant.kind.is_weather())?;
            // A shortfall lowers its Q only where its curve rises.
            let may_exceed = self.surplus_of(plant, self.available(period, index)) > 0.0;
            let (may_lower, swing) = (curve.rises() || may_exceed, self.curve_swing(period, index));
            Some((plant.bus, [f64::from(may_lower) * swing, swing]))
        });
        fixed.chain(flexible).collect()
    }

    /// How far a flexible plant's curve may move its Q, as the weather misses its forecast.
    pub(crate) fn curve_swing(&self, period: usize, device: usize) -> f64 {
        let plant = &self.devices[device];
        let Some(curve) = plant.curve.as_ref().filter(|_| plant.kind.is_weather()) else {
            return 0.0;
        };
        // One that falls short was asked for more than its firm power, and still has that.
        let most = self.available(period, device);
        let range = [self.firm_part(most), most + self.surplus_of(plant, most)];
        let [low, high] = curve.span(range, 0.0);
        high - low
    }
}
