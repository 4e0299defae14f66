//! Tells a search for witnesses how much of each limit the proof will set aside for forecast error.

use grid::Limit;

use super::disc::abs;
use super::model::Model;
use super::stage::Stage;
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
    /// `None` if the day states no error of its loads, or if no proof could cover it.
    ///
    /// It assumes that every device reaches its rating and every bus its least voltage, so the
    /// proof itself sets aside a little less.
    pub fn reserves(&self, period: usize) -> Option<Reserves> {
        if self.day.forecast_error.load == 0.0 {
            return None;
        }
        let (day, stage) = (self.day, Stage::new(self, period));
        let fixed: Vec<f32> = stage
            .period
            .fixed
            .iter()
            .map(|&power| abs(power) as f32)
            .collect();
        let powers = [&blocks(&fixed, 0.0)[..], &blocks(&stage.capacity, 0.0)];
        let tube = Tube::above(&stage, &self.lower, powers).ok()?;

        let spent = values(&stage.upper).zip(values(&tube.upper));
        let spent: Vec<f64> = spent
            .map(|(limit, left)| f64::from(1.0 - left / limit))
            .collect();
        let mut currents = vec![0.0; day.network.branches.len()];
        for (&branch, &share) in stage
            .branches
            .iter()
            .zip(&spent[stage.bus_blocks() * LANES..])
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
