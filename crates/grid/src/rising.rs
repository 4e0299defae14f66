//! Widens the band of a regulator whose loads give more, and whose lines lose less, as their voltage rises. Both widen its steps as shunts do.

use crate::circuit::Stride;
use crate::{AreaFiles, Day, Error, PowerFlow, Result};

pub(crate) const RISING: &str = "it gives more as its voltage rises, which widens the steps of the regulator in front of it: make it a shunt";
const BOUNDLESS: &str = "it gives more as its voltage rises, by so much that a step of the regulator in front of it has no bound";
/// A band moves by a multiple of this, so that most new forecasts leave the network as it is.
const NOTCH: f64 = 0.0005;
/// A band that is this much wider at each end leaves no set.
const MOST_OVERSHOOT: f64 = 0.4;

impl Day {
    /// Takes a stride for each regulator.
    pub(crate) fn with_wider_steps(mut self, strides: &[Stride]) -> Result<Self> {
        if strides.is_empty() {
            return Ok(self);
        }
        let (losses, mut has_moved) = (self.loss_powers(), false);
        for (index, power) in self.rising_powers(strides)?.into_iter().enumerate() {
            let beyond = strides[index].overshoot(power + losses[index]);
            for end in (0..2).filter(|&it| beyond[it] > 0.0) {
                let notches = beyond[end].min(MOST_OVERSHOOT) / NOTCH;
                self.widen_band(index, end, notches.ceil() * NOTCH);
                has_moved = true;
            }
        }
        if has_moved {
            let flow = PowerFlow::new(&self.network);
            self.flow = flow.expect("no admittance has changed").into();
            self.wiring = self.wiring_digest();
        }
        Ok(self)
    }

    /// For each regulator, the power of a shunt that widens its steps as much as its loads do in their worst period.
    fn rising_powers(&self, strides: &[Stride]) -> Result<Vec<f64>> {
        let (network, above) = (&self.network, self.network.regulators_above());
        let owner = |bus: usize| {
            let branch = above[bus]?.branch;
            Some(network.regulators.partition_point(|it| it.branch < branch))
        };
        let mut most = vec![0.0; strides.len()];
        for (period, profiles) in self.profiles.iter().enumerate() {
            let mut slopes = vec![[0.0; 2]; strides.len()];
            let mut steepest = vec![(0.0, 0); strides.len()];
            for it in self.responders.iter().filter(|it| !it.is_flexible) {
                let Some(index) = owner(it.bus) else {
                    continue;
                };
                let given = self.loads[it.place].injection(profiles);
                for (axis, given) in [given.re, given.im].into_iter().enumerate() {
                    let slope = given * (it.rule.current[axis] + 2.0 * it.rule.impedance[axis]);
                    slopes[index][axis] += slope + slope.abs() * self.forecast_error.load.min(1.0);
                    if slope > steepest[index].0 {
                        steepest[index] = (slope, it.bus);
                    }
                }
            }
            let mut powers = vec![0.0; strides.len()];
            for (index, regulator) in network.regulators.iter().enumerate().rev() {
                let [p, q] = slopes[index].map(|it: f64| it.max(0.0));
                let power: f64 = powers[index] + 0.5 * p.hypot(q) * regulator.band[1].powi(2);
                if strides[index].runs_away(power) {
                    let bus = &network.buses[steepest[index].1].name;
                    let place = format!("a load at {bus}, at {}", self.time(period));
                    return Err(Error::new(AreaFiles::DEVICES, place, BOUNDLESS));
                }
                most[index] = power.max(most[index]);
                // It may rest through a step of the one in front.
                if let Some(outer) = owner(network.branches[regulator.branch].from) {
                    powers[outer] += power;
                    if steepest[index] > steepest[outer] {
                        steepest[outer] = steepest[index];
                    }
                }
            }
        }
        Ok(most)
    }
}
