//! An area's interface: its band, its substation, and the limits on its exchange.

use std::collections::BTreeMap;

use super::{Area, SETTINGS};
use crate::circuit::{Energised, Regulation, Scene, Substation, Tapped};
use crate::{Complex, Error, ExchangeLimits, Result};

/// The narrowest range of exchange that is accepted, in MW or Mvar: a few times the 1 kVA by which
/// any exchange may miss.
const LEAST_RANGE: f64 = 4e-3;

impl Area {
    pub(super) fn band(&self) -> [f64; 2] {
        self.settings.band.unwrap_or([self.circuit.setpoint; 2])
    }

    pub(super) fn energise(&self, branches: &BTreeMap<usize, bool>) -> Result<Energised> {
        let (settings, states) = (&self.settings, self.circuit.states(branches)?);
        if self.circuit.meaning.supply_range {
            self.check_supply()?;
        }
        let scene = || self.scene(&states);
        let substation = self.regulation().map(|it| scene().substation(&it));
        if substation.is_none()
            && self.circuit.meaning.tap_travel
            && settings.band.is_some()
            && settings.regulated_substation.is_none()
            && self.circuit.links.iter().any(|it| it.changes_taps(0))
        {
            scene().check_unregulated()?;
        }
        let stated = match settings.regulated_substation {
            Some(false) => scene().substation_transformers(),
            _ => Vec::new(),
        };
        let (substation, tapped) = (substation.transpose()?, self.tapped(&stated)?);
        for stated in settings
            .regulators
            .iter()
            .filter(|_| self.circuit.meaning.controls)
        {
            let at = self.branches().row(&stated.branch).map_or(0, |it| it - 1);
            if (substation.iter().flat_map(|it| &it.infeeds)).any(|it| it.links.contains(&at)) {
                let cause = format!(
                    "{} is the regulated substation's own, whose band is interface_voltage_pu: take it out, or set regulated_substation = false",
                    self.circuit.links[at].branch.name
                );
                return Err(Error::new(SETTINGS, "regulators", cause));
            }
        }
        let energised = (self.circuit).energise(&states, self.band(), substation, &tapped)?;
        if self.circuit.meaning.controls {
            (self.circuit).check_fixed_taps(&energised.fixed, settings.band.is_some(), &stated)?;
        }
        Ok(energised)
    }

    /// The links whose taps move, and can be modelled. Those of a `fixed` substation don't count unless they are listed.
    fn tapped(&self, fixed: &[usize]) -> Result<Vec<(usize, Tapped)>> {
        let (links, mut tapped) = (&self.circuit.links, BTreeMap::new());
        if !self.circuit.meaning.controls {
            return Ok(Vec::new());
        }
        for stated in &self.settings.regulators {
            let refusal = |cause| Error::new(crate::AreaFiles::SETTINGS, "regulators", cause);
            let at = self.branches().row(&stated.branch).map_err(refusal)? - 1;
            let named = |cause| refusal(format!("{}: {cause}", links[at].branch.name));
            if tapped
                .insert(
                    at,
                    links[at]
                        .tapped(Some(stated), self.circuit.meaning)
                        .map_err(named)?,
                )
                .is_some()
            {
                return Err(named("it is listed twice"));
            }
        }
        for (at, link) in links.iter().enumerate() {
            if link.is_automatic()
                && !fixed.contains(&at)
                && let Ok(own) = link.tapped(None, self.circuit.meaning)
            {
                tapped.entry(at).or_insert(own);
            }
        }
        Ok(tapped.into_iter().collect())
    }

    pub(super) fn scene<'a>(&'a self, states: &'a [[bool; 2]]) -> Scene<'a> {
        Scene::new(&self.circuit, states, self.devices.iter().map(|it| it.node))
    }

    /// A stated band is on the regulated side of any tap changers that feed the area.
    pub(super) fn regulation(&self) -> Option<Regulation> {
        let (settings, circuit) = (&self.settings, &self.circuit);
        let is_shown = || {
            circuit.meaning.substations
                && settings.band.is_some()
                && !self
                    .scene(&circuit.saved_states())
                    .tap_changers()
                    .is_empty()
        };
        let ranges =
            [0, 1].map(|axis| settings.exchange[axis].unwrap_or(circuit.exchange.ranges[axis]));
        let covers_losses =
            (0..2).any(|it| settings.exchange[it].is_none() && ranges[it][1].is_finite());
        let [p, q] = ranges.map(|[least, most]| most.max(-least) / circuit.base_mva);
        if !settings.regulated_substation.unwrap_or_else(is_shown) {
            return None;
        }
        let mut regulation = Regulation {
            supply: settings.supply_voltage.unwrap_or([circuit.setpoint; 2]),
            band: self.band(),
            is_stated: settings.regulated_substation.is_some(),
            most_exchange: covers_losses.then(|| p.hypot(q)),
        };
        if settings.supply_voltage.is_none() && circuit.meaning.supply_range {
            regulation.supply = (self.scene(&circuit.saved_states())).usual_supply(&regulation);
        }
        Some(regulation)
    }

    /// The ranges that hold every exchange which keeps the stated limits, whatever the substation loses.
    pub(super) fn outer_exchange(&self, substation: &Substation) -> [[f64; 2]; 2] {
        let (infeeds, [least_idle, most_idle]) = (
            &substation.infeeds,
            substation.idle.map(|it| [it.re, it.im]),
        );
        let [idle, most] = [0, 1].map(|load| {
            let lost: Complex = infeeds.iter().map(|it| it.outer_losses[load]).sum();
            [lost.re, lost.im].map(|it| if it >= 0.0 { it } else { f64::INFINITY })
        });
        [0, 1].map(|axis| {
            let ([low, high], base) = (self.circuit.exchange.ranges[axis], self.circuit.base_mva);
            (self.settings.exchange[axis]).unwrap_or([
                low - (most[axis] + most_idle[axis]) * base,
                high + (idle[axis] - least_idle[axis]) * base,
            ])
        })
    }

    /// The network file's limits are on the high side, so they must also cover the substation's losses,
    /// and what its idle branches draw.
    pub(super) fn exchange_limits(&self, substation: &Substation) -> Result<ExchangeLimits> {
        let (infeeds, idle) = (
            &substation.infeeds,
            substation.idle.map(|it| it * self.circuit.base_mva),
        );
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
            } else {
                let [least, most] = idle.map(|it| [it.re, it.im][axis]);
                range[0] -= least;
                if range[1].is_finite() {
                    range[1] -= lost + most;
                }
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
