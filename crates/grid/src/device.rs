//! Loads, plants and stores as their files describe them, in MW, Mvar and MWh.

use std::fmt;

use serde::Serialize;

use crate::Complex;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Kind {
    /// Anything that can't be controlled, generation included.
    Load,
    Solar,
    Wind,
    Battery,
    Charger,
}

impl Kind {
    pub const ALL: [Self; 5] = [
        Self::Load,
        Self::Solar,
        Self::Wind,
        Self::Battery,
        Self::Charger,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Load => "load",
            Self::Solar => "solar",
            Self::Wind => "wind",
            Self::Battery => "battery",
            Self::Charger => "charger",
        }
    }

    pub fn is_store(self) -> bool {
        matches!(self, Self::Battery | Self::Charger)
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(self.name())
    }
}

/// One device, whether or not it is on. Power is positive when the device gives it.
#[derive(Clone, Debug, PartialEq)]
pub struct Device {
    pub id: String,
    pub kind: Kind,
    /// Its bus, by position in the network file.
    pub(crate) node: usize,
    /// Its plan where its profile is 1.
    pub power: Complex,
    /// The forecast column that scales the plan.
    pub profile: Option<usize>,
    /// The forecast column that scales a charger's `p_min`.
    pub limit_profile: Option<usize>,
    /// A solar or wind plant also never gives more than its plan.
    pub p_min: f64,
    pub p_max: f64,
    pub q_min: f64,
    pub q_max: f64,
    pub s_max: f64,
    /// What a battery holds, or how far a charger is ahead of its plan: at the start, at least and at most.
    pub energy: f64,
    pub energy_min: f64,
    pub energy_max: f64,
    pub efficiency: f64,
}
