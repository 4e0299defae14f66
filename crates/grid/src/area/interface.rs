//! An area's interface: its band, its substation, and the limits on its exchange.

use std::collections::BTreeMap;

use super::{Area, SETTINGS};
use crate::circuit::{Energised, Infeed, Regulation};
use crate::{Complex, Edition, Error, ExchangeLimits, Result};

/// The narrowest range of exchange that is accepted, in MW or Mvar: a few times the 1 kVA by which
/// any exchange may miss.
const LEAST_RANGE: f64 = 4e-3;

impl Area {
    pub(super) fn band(&self) -> [f64; 2] {
        self.settings.band.unwrap_or([self.circuit.setpoint; 2])
    }

    pub(super) fn energise(&self, branches: &BTreeMap<usize, bool>) -> Result<Energised> {
        self.circuit
            .energise(branches, self.band(), self.regulation())
    }

    /// A stated band is on the regulated side of any tap changers that feed the area.
    pub(super) fn regulation(&self) -> Option<Regulation> {
        let (settings, circuit) = (&self.settings, &self.circuit);
        let is_shown = || {
            circuit.edition >= Edition::Second
                && settings.band.is_some()
                && circuit.has_tap_changers()
        };
        settings
            .regulated_substation
            .unwrap_or_else(is_shown)
            .then(|| Regulation {
                lowest_supply: settings.supply_voltage.map_or(circuit.setpoint, |it| it[0]),
                highest_busbar: self.band()[1],
            })
    }

    /// The network file's limits are on the high side, so they must also cover the `infeeds`' losses.
    pub(super) fn exchange_limits(&self, infeeds: &[Infeed]) -> Result<ExchangeLimits> {
        let mut limits = self.circuit.exchange.clone();
        let lost: Complex = infeeds
            .iter()
            .map(|it| it.most_loss * self.circuit.base_mva)
            .sum();
        for (axis, lost) in [lost.re, lost.im].into_iter().enumerate() {
            let (range, key) = (&mut limits.ranges[axis], ExchangeLimits::KEYS[axis]);
            if let Some(stated) = self.settings.exchange[axis] {
                *range = stated;
                limits.sources[axis] = format!("{SETTINGS}, {key}");
            } else if range[1].is_finite() {
                range[1] -= lost;
            }
            if !(LEAST_RANGE..=f64::INFINITY).contains(&(range[1] - range[0])) {
                let cause = format!(
                    "limits of {} and {} leave the exchange no room: state the real ones as {key} in {SETTINGS}",
                    range[0], range[1]
                );
                return Err(Error::new(&limits.sources[axis], "", cause));
            }
        }
        Ok(limits)
    }
}
