//! The limits of the transmission grid that a schedule breaks.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One element's, in one period.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    pub kind: Kind,
    pub element: Element,
    /// From 0.
    pub period: u32,
    /// In its kind's unit. It is negative only for a surplus.
    pub excess: f64,
}

/// Add new kinds at the end: schedules store the position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    UnservedP,
    UnservedQ,
    Overload,
    /// An angle past its limit counts as the MW that the excess drives.
    Angle,
    LowVoltage,
    HighVoltage,
    /// A generator's change into this period.
    Ramp,
}

impl Kind {
    pub fn unit(self) -> &'static str {
        match self {
            Self::UnservedP | Self::Angle | Self::Ramp => "MW",
            Self::UnservedQ => "Mvar",
            Self::Overload => "MVA",
            Self::LowVoltage | Self::HighVoltage => "pu",
        }
    }
}

/// Add new ones at the end: schedules store the position. Rows of the case count from 1.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Element {
    /// By its number.
    Bus(u64),
    Branch(u32),
    Generator(u32),
    Area(String),
}

impl Element {
    /// What it is, and which.
    pub fn label(&self) -> (&'static str, String) {
        match self {
            Self::Bus(number) => ("bus", number.to_string()),
            Self::Branch(row) => ("branch", row.to_string()),
            Self::Generator(row) => ("generator", row.to_string()),
            Self::Area(id) => ("area", id.clone()),
        }
    }
}

impl fmt::Display for Element {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (what, which) = self.label();
        write!(f, "{what} {which}")
    }
}

/// The extent of some violations, in the worst period for each figure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Violations {
    /// The worst element's. An angle past its limit counts as the MW that the excess drives.
    pub overload_mva: f64,
    pub voltage_pu: f64,
    pub ramp_mw: f64,
    /// The sums over all elements of what fails to balance, either way.
    pub unserved_mw: f64,
    pub unserved_mvar: f64,
}

impl Violations {
    pub fn of(all: &[Violation]) -> Self {
        let mut periods = std::collections::BTreeMap::<_, Self>::new();
        for it in all {
            periods
                .entry(it.period)
                .or_default()
                .add(it.kind, it.excess);
        }
        periods.into_values().fold(Self::default(), Self::worst)
    }

    /// Takes in one more of the same period.
    pub fn add(&mut self, kind: Kind, excess: f64) {
        match kind {
            Kind::UnservedP => self.unserved_mw += excess.abs(),
            Kind::UnservedQ => self.unserved_mvar += excess.abs(),
            Kind::Overload | Kind::Angle => self.overload_mva = self.overload_mva.max(excess),
            Kind::LowVoltage | Kind::HighVoltage => self.voltage_pu = self.voltage_pu.max(excess),
            Kind::Ramp => self.ramp_mw = self.ramp_mw.max(excess),
        }
    }

    pub fn is_none(&self) -> bool {
        *self == Self::default()
    }

    /// Of two periods.
    pub fn worst(self, other: Self) -> Self {
        Self {
            overload_mva: self.overload_mva.max(other.overload_mva),
            voltage_pu: self.voltage_pu.max(other.voltage_pu),
            ramp_mw: self.ramp_mw.max(other.ramp_mw),
            unserved_mw: self.unserved_mw.max(other.unserved_mw),
            unserved_mvar: self.unserved_mvar.max(other.unserved_mvar),
        }
    }
}
