//! MATPOWER version 2 cases, in the file's own units and order.

mod circuit;
mod constants;
mod elements;
mod expression;
mod extras;
mod foreign;
mod matrix;
mod program;
mod scanner;
mod tables;
mod write;

use crate::{Complex, Meaning, Result, TwoPort, limits, text};
pub use elements::Part;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Case {
    pub base_mva: f64,
    pub buses: Vec<Bus>,
    /// `bus_name`, if it has one for each bus.
    pub bus_names: Vec<String>,
    pub generators: Vec<Generator>,
    pub branches: Vec<Branch>,
    pub dc_lines: Vec<DcLine>,
    /// The fields that hold limits or costs and are not read, each with what it holds.
    pub unread: Vec<(&'static str, &'static str)>,
    /// The tables of numbers that MATPOWER doesn't define, and that may hold equipment or limits.
    pub other_tables: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BusKind {
    #[default]
    Load = 1,
    VoltageControlled = 2,
    Reference = 3,
    Isolated = 4,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Bus {
    pub id: u64,
    pub kind: BusKind,
    /// `Pd` and `Qd`, in MW and Mvar.
    pub load: Complex,
    /// `Gs` and `Bs`, in MW and Mvar at 1 pu.
    pub shunt: Complex,
    pub vm: f64,
    pub va_degrees: f64,
    pub base_kv: f64,
    pub v_max: f64,
    pub v_min: f64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Generator {
    /// An index into [`Case::buses`].
    pub bus: usize,
    /// `Pg` and `Qg`.
    pub power: Complex,
    pub q_max: f64,
    pub q_min: f64,
    pub vg: f64,
    pub in_service: bool,
    pub p_max: f64,
    pub p_min: f64,
    /// Its row of `gencost`, if the case has that table.
    pub cost: Option<Cost>,
    /// Its row of the second half of `gencost`, for an output in Mvar.
    pub reactive_cost: Option<Cost>,
    /// Two points of its capability curve, each a P with the least and the most Q there.
    pub capability: Option<[[f64; 3]; 2]>,
    /// `ramp_agc` in MW a minute, `ramp_10` and `ramp_30` in MW, and `ramp_q` in Mvar a minute, where they are limits.
    pub ramps: [Option<f64>; 4],
}

/// It draws a power at its from end, and gives that less its losses at the other.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DcLine {
    /// Indices into [`Case::buses`]: the from end and the to end.
    pub buses: [usize; 2],
    pub in_service: bool,
    /// The least and the most that it draws.
    pub p_range: [f64; 2],
    /// The least and the most Q that each end gives.
    pub q_ranges: [[f64; 2]; 2],
    /// In MW, and as a share of what it draws.
    pub losses: [f64; 2],
    /// Its row of `dclinecost`, if the case has that table.
    pub cost: Option<Cost>,
}

/// The cost of an hour at an output in MW.
#[derive(Clone, Debug, PartialEq)]
pub enum Cost {
    /// Coefficients from the constant upwards.
    Polynomial(Vec<f64>),
    /// Pairs of output and cost.
    Piecewise(Vec<(f64, f64)>),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Branch {
    /// Indices into [`Case::buses`].
    pub from: usize,
    pub to: usize,
    pub impedance: Complex,
    pub charging: f64,
    /// `rateA`. Zero means no limit.
    pub rate_mva: f64,
    /// The emergency ratings, if they are stated.
    pub rate_b_mva: Option<f64>,
    pub rate_c_mva: Option<f64>,
    /// Zero means 1.
    pub ratio: f64,
    pub shift_degrees: f64,
    pub in_service: bool,
    /// The least and the most that the from end's angle may lead the other's by.
    pub angle_limits_degrees: [Option<f64>; 2],
}

impl Branch {
    pub fn tap(&self) -> Complex {
        let ratio = if self.ratio == 0.0 { 1.0 } else { self.ratio };
        Complex::from_polar(ratio, self.shift_degrees.to_radians())
    }

    /// Infinity if it has none.
    fn limit_mva(&self) -> f64 {
        match self.rate_mva {
            0.0 => f64::INFINITY,
            rate => rate,
        }
    }

    /// The lesser of `rateB` and `rateC`. What it may not carry in an emergency, it may not carry for good.
    pub fn least_emergency_mva(&self) -> Option<f64> {
        self.rate_b_mva
            .into_iter()
            .chain(self.rate_c_mva)
            .reduce(f64::min)
    }

    pub fn shunts(&self) -> [Complex; 2] {
        [Complex::new(0.0, self.charging / 2.0); 2]
    }

    pub fn two_port(&self) -> TwoPort {
        TwoPort::new(self.impedance, self.tap(), self.shunts())
    }
}

impl Case {
    /// Runs a case file. `file` names it in messages.
    pub fn parse(file: &str, bytes: &[u8]) -> Result<Self> {
        Self::parse_as(Meaning::default(), file, bytes)
            .map_err(|error| foreign::refusal(file, bytes).unwrap_or(error))
    }

    pub(crate) fn parse_as(meaning: Meaning, file: &str, bytes: &[u8]) -> Result<Self> {
        // Published cases have headers in many encodings, and only ASCII carries meaning.
        let fields = program::run(
            meaning,
            file,
            &text::decode_lossy(file, bytes, limits::MATPOWER_BYTES)?,
        )?;
        tables::read(meaning, file, &fields)
    }
}
