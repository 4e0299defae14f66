//! A period's dispatch, as it is published.

use grid::Complex;
use summary::{Element, Kind, Violations};

use crate::transmission::loading;

/// Smaller violations than these are rounding, in MW and in thousandths of a per unit.
pub const TOLERANCE: f64 = 1e-3;

/// One period's AC power flow. Each list has the case's own rows, with zero for what is off.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct GridState {
    pub voltages: Vec<Complex>,
    /// What one more MWh would cost at each bus.
    pub prices: Vec<f64>,
    pub generation: Vec<Complex>,
    /// The power that enters each branch at its from end, and at its to end.
    pub flows: Vec<[Complex; 2]>,
    /// The same for each DC line.
    pub dc_flows: Vec<[Complex; 2]>,
    pub bottlenecks: Vec<Bottleneck>,
    pub breaches: Vec<Breach>,
    /// Their extent.
    pub violations: Violations,
}

impl GridState {
    /// The larger of the powers at a branch's two ends.
    pub fn loading_mva(&self, row: usize) -> f64 {
        loading(self.flows[row])
    }

    /// Notes an excess, unless it is rounding.
    pub(crate) fn note(&mut self, kind: Kind, excess: f64, element: impl FnOnce() -> Element) {
        let is_real = match kind {
            Kind::UnservedP | Kind::UnservedQ => excess.abs() > 2.0 * TOLERANCE,
            Kind::Overload | Kind::Angle => excess > TOLERANCE,
            Kind::Ramp => excess > 3.0 * TOLERANCE,
            Kind::LowVoltage | Kind::HighVoltage => excess > 1e-3 * TOLERANCE,
        };
        if is_real {
            self.violations.add(kind, excess);
            let element = element();
            self.breaches.push(Breach {
                kind,
                element,
                excess,
            });
        }
    }

    pub(crate) fn forget_ramps(&mut self) {
        self.breaches.retain(|it| it.kind != Kind::Ramp);
        self.violations.ramp_mw = 0.0;
    }

    pub(crate) fn note_imbalance(&mut self, lacking: Complex, bus: u64) {
        self.note(Kind::UnservedP, lacking.re, || Element::Bus(bus));
        self.note(Kind::UnservedQ, lacking.im, || Element::Bus(bus));
    }
}

/// A violation in a period that is known.
#[derive(Clone, Debug, PartialEq)]
pub struct Breach {
    pub kind: Kind,
    pub element: Element,
    pub excess: f64,
}

/// A rating that holds a dispatch back.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bottleneck {
    /// Its row in the case, from 0.
    pub branch: usize,
    /// Its place among the rules' contingencies, if it binds after one. The loading is then its guard's.
    pub contingency: Option<usize>,
    pub loading_mva: f64,
    pub rating_mva: f64,
    /// What one more MVA of its rating would save in an hour.
    pub price: f64,
}
