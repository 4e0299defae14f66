//! Tells a search for witnesses how much of each limit the proof will set aside for forecast error.

use grid::Limit;

use super::disc::abs;
use super::model::Model;

/// Allows for the losses that a voltage's change moves in turn, which the estimate leaves out.
const FEEDBACK: f32 = 1.15;
/// A typical least squared voltage.
const LOW: f32 = 0.85;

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
    /// `None` if the day states no error of its loads.
    ///
    /// It assumes that every flow reaches what its devices and its rating allow, so the proof
    /// itself sets aside a little less.
    pub fn reserves(&self, period: usize) -> Option<Reserves> {
        if self.day.forecast_error.load == 0.0 {
            return None;
        }
        let (network, rows) = (&self.day.network, self.errors(period));
        let (mut squares, mut voltages) =
            (vec![0.0; rows.len() + 1], vec![0.0; network.buses.len()]);
        for (index, (row, [flow, loss])) in self.rows.iter().zip(&rows).enumerate().rev() {
            let step = FEEDBACK * (row.rise.size * flow + row.bow_size * loss);
            squares[index] = squares[row.parent as usize] + step;
            if let Some((bus, [lower, _])) = row.bus {
                let share = 0.5 * squares[index] / lower;
                voltages[bus as usize] = f64::from(share) * network.buses[bus as usize].v_min;
            }
        }
        let widest = squares.into_iter().fold(0.0, f32::max);
        let mut currents = vec![0.0; network.branches.len()];
        for gauge in &self.gauges {
            let share = rows[gauge.row][0] * (gauge.per_loss / LOW).sqrt() + 0.5 * widest / LOW;
            currents[gauge.branch] = f64::from(share).max(currents[gauge.branch]);
        }
        Some(Reserves { voltages, currents })
    }

    /// For each row, about how far forecast error moves its F and its l.
    fn errors(&self, period: usize) -> Vec<[f32; 2]> {
        let (day, period) = (self.day, self.day.period(period));
        // For each bus, and then for no bus: the largest flow, and its error.
        let own = |(&power, &radius)| [abs(power) as f32, radius as f32];
        let mut buses: Vec<[f32; 2]> = period
            .fixed
            .iter()
            .zip(&period.uncertainty)
            .map(own)
            .collect();
        buses.push([0.0; 2]);
        for (index, device) in day.devices.iter().enumerate() {
            let p = period.p_max[index].max(-period.p_min[index]);
            let corner = grid::Complex::new(p, device.q_max.max(-device.q_min));
            buses[device.bus][0] += abs(corner).min(device.s_max) as f32;
        }
        let mut ratings = vec![f32::MAX; self.rows.len() + self.mesh.terminals];
        for gauge in &self.gauges {
            ratings[gauge.row] = gauge.per_loss.sqrt().recip();
        }

        let mut sums = [vec![0.0; self.slots], vec![0.0; self.slots]];
        let (mut errors, mut terminals) = (Vec::new(), Vec::new());
        for (index, row) in self.rows.iter().enumerate() {
            for (part, sums) in sums
                .iter_mut()
                .enumerate()
                .filter(|_| index == self.hanging)
            {
                let flows = self
                    .mesh
                    .buses
                    .iter()
                    .map(|&bus| sums[bus] + buses[bus][part]);
                terminals = self.mesh.bound(flows.collect(), sums);
            }
            let [flow, error] = [0, 1].map(|part| {
                std::mem::take(&mut sums[part][row.slot as usize])
                    + buses[row.source as usize][part]
            });
            let flow = flow.min(ratings[index]);
            let loss = 2.0 * flow * error / LOW;
            sums[0][row.onto as usize] += row.passes * flow;
            sums[1][row.onto as usize] += row.passes * error + row.loss.size * loss;
            errors.push([error, loss]);
        }
        errors.extend(terminals.into_iter().map(|error| [error, 0.0]));
        errors
    }
}
