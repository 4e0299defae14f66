//! How much less the lines behind a regulator lose when its taps rise. `docs/internals/regulators.md` derives it.

use crate::Day;

/// No voltage is taken to be nearer to collapse, which comes at half of the held one, than this share of that.
const LEAST_SHARE: f64 = 0.6;

impl Day {
    /// For each regulator, the power of a shunt that widens its steps as much as its tree's losses may.
    pub(crate) fn loss_powers(&self) -> Vec<f64> {
        let (network, above) = (&self.network, self.network.regulators_above());
        let behind = network
            .branches
            .iter()
            .filter(|it| above[it.from.min(it.to)].is_some());
        let (mut sizes, mut powers) = (self.greatest_powers(), vec![0.0; above.len()]);
        for branch in behind.rev() {
            let (parent, bus) = (branch.from.min(branch.to), branch.from.max(branch.to));
            let [low, high] = above[bus].expect("it is behind its parent's").band;
            let own = &network.buses[bus];
            // A further regulator's chain has no limits of its own.
            let least = if own.is_in_regulator() {
                low
            } else {
                own.v_min.clamp(LEAST_SHARE * low, low)
            };
            let rating = (branch.limits[0] * branch.tap.norm()).min(branch.limits[1]);
            // Devices may be far larger than their line, which is taken to drop at most twice the lawful range.
            let (z, range) = (branch.impedance.norm(), own.v_max.max(high) - least);
            let current = (sizes[bus] / least).min(rating).min(2.0 * range / z);
            let loss = z * current * current;
            sizes[parent] += current * least + loss;
            powers[parent] += powers[bus] + loss * low / (2.0 * least - low);
        }
        network
            .regulators
            .iter()
            .map(|it| powers[network.held_bus(it)])
            .collect()
    }

    /// For each bus, the most apparent power that its loads, devices and curves inject at any time of the day.
    fn greatest_powers(&self) -> Vec<f64> {
        let mut sizes = vec![0.0; self.network.buses.len()];
        let column = |at: usize| {
            self.profiles
                .iter()
                .fold(0.0, |most, row| row[at].abs().max(most))
        };
        let peaks = Vec::from_iter((0..self.profiles[0].len()).map(column));
        for load in &self.loads {
            sizes[load.bus] += load.injection(&peaks).norm() * (1.0 + self.forecast_error.load);
        }
        for device in &self.devices {
            sizes[device.bus] += device.size();
        }
        for it in &self.responders {
            let [least, most] =
                (it.rule.q_of_u.as_ref()).map_or([0.0; 2], |own| own.span(it.voltages, 0.0));
            sizes[it.bus] += most.max(-least);
        }
        sizes
    }
}
