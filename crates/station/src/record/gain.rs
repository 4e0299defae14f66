//! How far outputs move the stores.

use std::collections::BTreeMap;
use std::iter::Sum;
use std::ops::{Add, Mul};

use grid::{Complex, Day};
use serde::{Deserialize, Serialize};

/// A store within a watt-hour of where it was expected has not changed.
pub const SAME_MWH: f64 = 1e-6;

/// What one store gains, in MWh.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gain {
    pub mwh: f64,
    /// How much less and how much more that may be. The area knows neither the interface's voltage
    /// nor which columns its plant follows, and may lack a past period's forecast.
    pub spread: [f64; 2],
}

/// By device id.
pub type Gains = BTreeMap<String, Gain>;

impl From<f64> for Gain {
    fn from(mwh: f64) -> Self {
        let spread = [0.0; 2];
        Self { mwh, spread }
    }
}

impl Add for Gain {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            mwh: self.mwh + other.mwh,
            spread: [0, 1].map(|way| self.spread[way] + other.spread[way]),
        }
    }
}

impl Mul<f64> for Gain {
    type Output = Self;

    fn mul(self, share: f64) -> Self {
        Self {
            mwh: self.mwh * share,
            spread: self.spread.map(|it| it * share),
        }
    }
}

impl Sum for Gain {
    fn sum<I: Iterator<Item = Self>>(gains: I) -> Self {
        gains.fold(Self::default(), Add::add)
    }
}

pub fn exact(energies: BTreeMap<String, f64>) -> Gains {
    let energies = energies.into_iter();
    energies.map(|(id, mwh)| (id, mwh.into())).collect()
}

/// In a whole first period of `outputs`.
pub fn of_outputs(day: &Day, outputs: &[Complex]) -> Gains {
    // From nothing, so that the same outputs gain exactly the same from any charge. Otherwise booking
    // them again could change the charge, and that the gain, for ever.
    let mut gains = day.stores_gains(outputs);
    for gain in gains.values_mut() {
        *gain = (*gain * 1e9).round() / 1e9;
    }
    exact(gains)
}

/// The same, with a spread that holds the `others` too.
pub fn of_any<'a>(
    day: &Day,
    outputs: &[Complex],
    others: impl Iterator<Item = &'a Vec<Complex>>,
) -> Gains {
    let mut gains = of_outputs(day, outputs);
    for outputs in others {
        for (gain, other) in gains.values_mut().zip(of_outputs(day, outputs).values()) {
            let more = other.mwh - gain.mwh;
            if more.abs() > SAME_MWH {
                gain.spread = [gain.spread[0].max(-more), gain.spread[1].max(more)];
            }
        }
    }
    gains
}

/// `own`, with a spread that holds `other` too.
pub fn either(own: &Gains, other: &Gains) -> Gains {
    let of_store = |id: &String| {
        let [own, other] = [own, other].map(|it| it.get(id).copied().unwrap_or_default());
        let beyond = [own.mwh - other.mwh, other.mwh - own.mwh];
        let spread = [0, 1].map(|way| own.spread[way].max(beyond[way] + other.spread[way]));
        (id.clone(), Gain { spread, ..own })
    };
    own.keys().chain(other.keys()).map(of_store).collect()
}
