//! How one device follows its voltage.

use serde::{Deserialize, Serialize};

use crate::{Curve, Device};

/// Its curves take the voltage in per unit, and count power as given.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rule {
    /// The shares of a load's P and Q that go with the voltage, and those that go with its square.
    pub current: [f64; 2],
    pub impedance: [f64; 2],
    /// Its Q, in place of its plan and its limits for that.
    pub q_of_u: Option<Curve>,
    /// The most P that it gives.
    pub p_of_u: Option<Curve>,
}

impl Rule {
    /// Shares that were fitted to measurements may be negative, or above 1.
    pub(crate) const MOST_SHARE: f64 = 20.0;

    pub(crate) fn of_shares(current: [f64; 2], impedance: [f64; 2]) -> Option<Box<Self>> {
        let rule = Self {
            current,
            impedance,
            ..Self::default()
        };
        rule.has_shares().then(|| rule.into())
    }

    pub(crate) fn has_shares(&self) -> bool {
        [self.current, self.impedance] != [[0.0; 2]; 2]
    }

    pub(crate) fn curves(&self) -> impl Iterator<Item = &Curve> {
        self.q_of_u.iter().chain(&self.p_of_u)
    }

    pub(crate) fn per_unit(&self, base: f64) -> Self {
        let scaled = |it: &Curve| it.scaled([1.0, base.recip()]);
        Self {
            q_of_u: self.q_of_u.as_ref().map(scaled),
            p_of_u: self.p_of_u.as_ref().map(scaled),
            ..*self
        }
    }
}

impl Device {
    /// Says why all that it follows isn't modelled, if so.
    pub(crate) fn check_rule(&self) -> Result<(), &'static str> {
        let Some(rule) = &self.rule else {
            return Ok(());
        };
        let kinds = [
            rule.has_shares(),
            rule.curves().next().is_some(),
            self.curve.is_some(),
        ];
        if kinds.into_iter().filter(|&it| it).count() > 1 {
            return Err(
                "only one of these is modelled at a time: shares that follow the voltage, curves of the voltage, and a curve of P",
            );
        }
        if rule.curves().any(Curve::rises) {
            return Err(
                "its curve gives more, or draws less, as the voltage rises, which isn't modelled: check its signs",
            );
        }
        match rule.p_of_u.as_ref().is_some_and(|it| it.at(f64::MAX) < 0.0) {
            true => Err("a curve that makes it draw active power by its voltage isn't modelled"),
            false => Ok(()),
        }
    }
}
