//! What is expected of the grid in one period.

use std::borrow::Cow;
use std::sync::Arc;

use grid::matpower::Case;

use super::supply::{Way, range};
use super::{Bid, Bus};
use crate::margin::Margins;
use crate::secure::Watch;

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

/// An outlook, and the way that each DC line may not run, if that has been settled.
#[derive(Clone)]
pub struct Conditions<'a> {
    outlook: Cow<'a, Outlook>,
    /// The mean of the buses' scales.
    level: f64,
    pub(super) worth_of_plans: f64,
    pub dc_ways_closed: Vec<Way>,
    /// If there are contingencies.
    pub watch: Option<Arc<Watch>>,
    pub margins: Margins,
}

impl Conditions<'_> {
    /// Whether the two differ only in their forecasts.
    pub fn has_equipment_of(&self, other: &Conditions) -> bool {
        // A plant that can give nothing keeps no island live.
        let can_give = |range: &Option<[f64; 2]>| range.map(|it| it[1] > 0.0);
        self.dc_ways_closed == other.dc_ways_closed
            && self.branches_out == other.branches_out
            && self.generators_out == other.generators_out
            && self.dc_lines_out == other.dc_lines_out
            && (self.outputs.iter().map(can_give)).eq(other.outputs.iter().map(can_give))
            && (self.bids.iter().map(Option::is_some)).eq(other.bids.iter().map(Option::is_some))
    }

    /// Of these, the nearest in load that has the same equipment.
    pub fn nearest<'c, T>(
        &self,
        others: impl Iterator<Item = (&'c Conditions<'c>, T)>,
    ) -> Option<T> {
        let twins = others.filter(|it| self.has_equipment_of(it.0));
        let distance = |other: &Conditions| (other.level - self.level).abs();
        Some(
            twins
                .min_by(|a, b| distance(a.0).total_cmp(&distance(b.0)))?
                .1,
        )
    }

    /// The same, with the generators in these rows held to these ranges.
    pub fn within(&self, ranges: impl Iterator<Item = (usize, [f64; 2])>) -> Conditions<'static> {
        let mut narrow = self.owned();
        let outputs = &mut narrow.outlook.to_mut().outputs;
        for (row, range) in ranges {
            outputs.resize(outputs.len().max(row + 1), None);
            outputs[row] = Some(range);
        }
        narrow.watch.clone_from(&self.watch);
        narrow
    }

    /// With no watch.
    pub fn owned(&self) -> Conditions<'static> {
        Conditions {
            outlook: Cow::Owned(Outlook::clone(self)),
            level: self.level,
            worth_of_plans: self.worth_of_plans,
            dc_ways_closed: self.dc_ways_closed.clone(),
            margins: self.margins.clone(),
            watch: None,
        }
    }
}

impl<'a> From<&'a Outlook> for Conditions<'a> {
    fn from(outlook: &'a Outlook) -> Self {
        let rows = outlook.loads.len().max(1);
        Self {
            outlook: Cow::Borrowed(outlook),
            level: (0..rows).map(|row| outlook.load_scale(row)).sum::<f64>() / rows as f64,
            worth_of_plans: outlook.worth_of_plans(),
            dc_ways_closed: Vec::new(),
            margins: Margins::default(),
            watch: None,
        }
    }
}

impl std::ops::Deref for Conditions<'_> {
    type Target = Outlook;

    fn deref(&self) -> &Outlook {
        &self.outlook
    }
}
