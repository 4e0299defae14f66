//! What is expected of the grid in one period.

use grid::matpower::Case;

use super::supply::range;
use super::{Bid, Bus};

/// Rows count from 0. A list by row may stop short.
#[derive(Clone, Debug, PartialEq)]
pub struct Outlook {
    /// Scales every bus's own load.
    pub load: f64,
    /// By bus's row: what scales its load instead.
    pub loads: Vec<Option<f64>>,
    /// By generator's row: its least and most MW, in place of the case's. Each is from 0, or a
    /// negative `Pmin`, to `Pmax`.
    pub outputs: Vec<Option<[f64; 2]>>,
    /// By generator's row: its plan and prices, in place of the case's cost of its P.
    pub bids: Vec<Option<Bid>>,
    pub branches_out: Vec<usize>,
    pub generators_out: Vec<usize>,
    pub dc_lines_out: Vec<usize>,
    /// The buses that keep only their own voltage limits, since their areas' supplies can't be kept.
    pub unsupplied: Vec<Bus>,
}

impl Outlook {
    pub fn intact(load: f64) -> Self {
        Self {
            load,
            loads: Vec::new(),
            outputs: Vec::new(),
            bids: Vec::new(),
            branches_out: Vec::new(),
            generators_out: Vec::new(),
            dc_lines_out: Vec::new(),
            unsupplied: Vec::new(),
        }
    }

    /// What scales the load of the bus in this row.
    pub fn load_scale(&self, row: usize) -> f64 {
        self.loads.get(row).copied().flatten().unwrap_or(self.load)
    }

    /// The least and the most MW of the generator in this row, if it runs.
    pub fn output_range(&self, case: &Case, row: usize) -> [f64; 2] {
        let unit = &case.generators[row];
        self.forecast_range(row).unwrap_or([unit.p_min, unit.p_max])
    }

    /// The same, as the solve holds it.
    pub(crate) fn finite_output_range(&self, case: &Case, row: usize) -> [f64; 2] {
        range(self.output_range(case, row)).unwrap_or_default()
    }

    pub(super) fn forecast_range(&self, row: usize) -> Option<[f64; 2]> {
        self.outputs.get(row).copied().flatten()
    }
}
