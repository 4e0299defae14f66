//! Tells a search for witnesses how much of each limit the proof will set aside for forecast error.

use grid::Limit;

use super::disc::abs;
use super::model::{Model, corner};
use super::tile::{LANES, blocks, values};
use super::tube::Tube;

/// The room to leave at each limit in one period. It is advice: no proof relies on it.
#[derive(Clone, Debug)]
pub struct Reserves {
    voltages: Vec<f64>,
    currents: Vec<f64>,
}

impl Reserves {
    /// In per unit for a voltage, and as a share of the limit for a current.
    pub fn at(&self, limit: Limit) -> f64 {
        match limit {
            Limit::LowVoltage(bus) | Limit::HighVoltage(bus) => self.voltages[bus],
            Limit::Current(branch) => self.currents[branch],
        }
    }
}

impl Model<'_> {
    /// `None` if the day states no forecast error, or if no proof could cover it.
    ///
    /// It assumes that every device reaches its rating and every bus its least voltage, so the
    /// proof itself sets aside a little less.
    pub fn reserves(&self, period: usize) -> Option<Reserves> {
        let (day, period) = (self.day, self.day.period(period));
        if period.uncertainty.is_empty() {
            return None;
        }
        let fixed: Vec<f32> = period
            .fixed
            .iter()
            .map(|&power| abs(power) as f32)
            .collect();
        let mut most = fixed.clone();
        for (index, device) in day.devices.iter().enumerate() {
            most[device.bus] += abs(corner(day, &period, index)).min(device.s_max) as f32;
        }
        let floor: Vec<f32> = values(&self.lower).collect();
        let powers = [&blocks(&fixed, 0.0)[..], &blocks(&most, 0.0)];
        let tube = Tube::above(self, &period.uncertainty, &floor, powers).ok()?;

        let spent = values(&self.upper).zip(values(&tube.upper));
        let spent: Vec<f64> = spent
            .map(|(limit, left)| f64::from(1.0 - left / limit))
            .collect();
        let mut currents = vec![0.0; day.network.branches.len()];
        for (&branch, &share) in self
            .branches
            .iter()
            .zip(&spent[self.bus_blocks() * LANES..])
        {
            currents[branch] = share.max(currents[branch]);
        }
        let voltages = day
            .network
            .buses
            .iter()
            .zip(spent)
            .map(|(bus, share)| share * bus.v_max);
        Some(Reserves {
            voltages: voltages.collect(),
            currents,
        })
    }
}
