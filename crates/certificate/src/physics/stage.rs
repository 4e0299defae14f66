//! What the prover knows about one period before it sees any witness.
//!
//! It depends on nothing but the network and that period, so a proof can be repeated bit for bit
//! from any day that contains the period.

use grid::lanes::{C32s, F32s};
use grid::{Complex, Day, Limit, Period};
use num_complex::Complex32;

use super::disc::abs;
use super::model::{FORMULA_ROUNDING, Model};
use super::sweep::{Sweep, UNIT};
use super::tile::{LANES, blocks};

/// More than a square root loses when its argument underflows.
const UNDERFLOW: f32 = 1e-15;

/// The *quantities* that it watches are every bus's voltage, then every branch current that could
/// reach its limit in this period. Both parts are padded to whole blocks.
#[derive(Clone, Debug)]
pub struct Stage<'a> {
    pub day: &'a Day,
    pub model: &'a Model<'a>,
    pub period: Period,
    pub sweep: Sweep,
    /// Rounding in the sweep and in one formula, as a share of a current.
    pub rounding: f32,
    /// For each quantity, its value with no injections, at an interface voltage of 1.
    pub idle: Vec<C32s>,
    /// For each quantity, its greatest magnitude.
    pub upper: Vec<F32s>,
    /// For each bus, the most that its loads and devices can inject or draw.
    pub capacity: Vec<f32>,
    /// For each bus, the power that rounding and its leak may add to its injection.
    pub noise: Vec<F32s>,
    /// For each watched current, its branch.
    pub branches: Vec<usize>,
}

impl<'a> Stage<'a> {
    pub fn new(model: &'a Model<'a>, period: usize) -> Self {
        let (day, period) = (model.day, model.day.period(period));
        let mut capacity: Vec<f32> = period
            .fixed
            .iter()
            .map(|&power| abs(power) as f32)
            .collect();
        let mut roundings = vec![8.0; capacity.len()];
        for (index, device) in day.devices.iter().enumerate() {
            capacity[device.bus] += abs(corner(day, &period, index)).min(device.s_max) as f32;
            roundings[device.bus] += 1.0;
        }
        let (mut noise, mut currents) = (Vec::new(), Vec::new());
        for (bus, capacity) in capacity.iter_mut().enumerate() {
            // Outputs on a limit may round to just beyond it.
            *capacity *= 1.0001 + 2.0 * roundings[bus] * UNIT as f32;
            let leaked = model.leak[bus] * model.upper[bus] * model.upper[bus];
            let doubt = period
                .uncertainty
                .get(bus)
                .map_or(0.0, |&radius| radius as f32);
            noise.push(roundings[bus] * UNIT as f32 * *capacity + leaked + UNDERFLOW);
            currents.push((*capacity + doubt + leaked) / model.lower[bus]);
        }

        // A limit needs no watching if it holds for any injected currents up to those sizes.
        let (bounds, slack) = (
            model.sweep.bound_one(currents),
            1.0001 + 2.0 * model.sweep.rounding,
        );
        let is_watched: Vec<bool> = (model
            .gauges
            .iter()
            .zip(&bounds[model.sweep.first_terminal..]))
        .map(|(gauge, &bound)| {
            (gauge.terminal.idle.most() * day.band[1] + f64::from(bound)) * slack > gauge.limit
        })
        .collect();
        let watched: Vec<_> = (model.gauges.iter().zip(&is_watched))
            .filter_map(|(gauge, watched)| watched.then_some(gauge))
            .collect();

        let mut idle = vec![C32s::splat(Complex32::ONE); capacity.len().div_ceil(LANES)];
        for chunk in watched.chunks(LANES) {
            let mut block = C32s::ZERO;
            for (lane, gauge) in chunk.iter().enumerate() {
                block.set_lane(lane, super::narrow(gauge.terminal.idle.centre));
            }
            idle.push(block);
        }
        let limits: Vec<f32> = watched.iter().map(|gauge| gauge.limit as f32).collect();
        Self {
            day,
            model,
            period,
            sweep: model.sweep.only(&is_watched),
            rounding: model.sweep.rounding as f32 + FORMULA_ROUNDING,
            idle,
            upper: [blocks(&model.upper, 0.0), blocks(&limits, 1.0)].concat(),
            capacity,
            noise: blocks(&noise, 0.0),
            branches: watched.iter().map(|gauge| gauge.branch).collect(),
        }
    }

    pub fn bus_blocks(&self) -> usize {
        self.noise.len()
    }

    pub fn quantity_blocks(&self) -> usize {
        self.upper.len()
    }

    /// The limits are each quantity's upper one, then each bus's lower one.
    pub fn limit_blocks(&self) -> usize {
        self.quantity_blocks() + self.bus_blocks()
    }

    /// The limit at a position in those blocks. Padding stands for the entry before it.
    pub fn limit(&self, position: usize) -> Limit {
        let last_bus = self.day.network.buses.len() - 1;
        let (currents, lows) = (self.bus_blocks() * LANES, self.quantity_blocks() * LANES);
        if position >= lows {
            Limit::LowVoltage((position - lows).min(last_bus))
        } else if position >= currents {
            Limit::Current(self.branches[(position - currents).min(self.branches.len() - 1)])
        } else {
            Limit::HighVoltage(position.min(last_bus))
        }
    }
}

/// The largest |P| and |Q| that a device may give in a period.
fn corner(day: &Day, period: &Period, index: usize) -> Complex {
    let device = &day.devices[index];
    Complex::new(
        period.p_max[index].max(-period.p_min[index]),
        device.q_max.max(-device.q_min),
    )
}
