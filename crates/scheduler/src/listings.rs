//! The generator schedules, flows, voltages, prices and violations behind a schedule, as it holds them.
//!
//! They are published with it, since a second solve may find other outputs and prices, and its
//! inputs may have changed.

use std::collections::HashMap;

use grid::Complex;
use grid::matpower::Case;
use optimiser::GridState;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use summary::{Schedule, Security, Violation};

use crate::desk;

/// Values are kept in millionths.
const PER_UNIT: f64 = 1e6;

/// One CSV file, and the list of the same name in the JSON file.
pub struct Listing {
    pub name: &'static str,
    /// The columns that say which element a row is for, and those that change with the period.
    pub labels: &'static [&'static str],
    pub series: &'static [&'static str],
    elements: fn(&Case) -> Vec<Vec<u64>>,
    values: fn(&GridState, usize) -> Vec<f64>,
}

pub const LISTINGS: [Listing; 4] = [
    Listing {
        name: "generators",
        labels: &["generator", "bus"],
        series: &["p_mw", "q_mvar"],
        elements: |case| {
            let rows = (1..).zip(&case.generators);
            rows.map(|(row, unit)| vec![row, case.buses[unit.bus].id])
                .collect()
        },
        values: |state, row| vec![state.generation[row].re, state.generation[row].im],
    },
    Listing {
        name: "flows",
        labels: &["branch", "from_bus", "to_bus"],
        series: &["p_mw", "q_mvar", "loading_mva"],
        elements: |case| {
            let rows = (1..).zip(&case.branches);
            rows.map(|(row, branch)| {
                vec![row, case.buses[branch.from].id, case.buses[branch.to].id]
            })
            .collect()
        },
        values: |state, row| {
            vec![
                state.flows[row][0].re,
                state.flows[row][0].im,
                state.loading_mva(row),
            ]
        },
    },
    Listing {
        name: "dc_lines",
        labels: &["dc_line"],
        series: &["p_from_mw", "q_from_mvar", "p_to_mw", "q_to_mvar"],
        elements: |case| {
            (1..)
                .zip(&case.dc_lines)
                .map(|(row, _)| vec![row])
                .collect()
        },
        values: |state, row| {
            let [from, to] = state.dc_flows[row];
            vec![from.re, from.im, to.re, to.im]
        },
    },
    Listing {
        name: "buses",
        labels: &["bus"],
        series: &["voltage_pu", "angle_degrees", "price_per_mwh"],
        elements: |case| case.buses.iter().map(|bus| vec![bus.id]).collect(),
        values: |state, row| {
            let (voltage, angle) = state.voltages[row].to_polar();
            vec![voltage, angle.to_degrees(), state.prices[row]]
        },
    },
];

/// For each of the [`LISTINGS`], its elements.
pub type Lists = [Vec<Element>; LISTINGS.len()];

#[derive(Clone, Serialize, Deserialize)]
pub struct Element {
    pub labels: Vec<u64>,
    /// For each series, its change from each period to the next, which takes fewer bytes.
    changes: Vec<Vec<i64>>,
}

impl Element {
    /// Takes each period's values, `width` of them.
    pub fn new(labels: Vec<u64>, width: usize, periods: impl Iterator<Item = Vec<f64>>) -> Self {
        let periods = Vec::from_iter(periods);
        let series =
            |at: usize| changes(periods.iter().map(|it| (it[at] * PER_UNIT).round() as i64));
        let changes = (0..width).map(series).collect();
        Self { labels, changes }
    }

    pub fn series(&self) -> Vec<Vec<f64>> {
        let values = |changes: &Vec<i64>| sums(changes).map(|it| it as f64 / PER_UNIT).collect();
        self.changes.iter().map(values).collect()
    }
}

pub fn changes(values: impl Iterator<Item = i64>) -> Vec<i64> {
    let mut last = 0;
    Vec::from_iter(values.map(|value| value.wrapping_sub(std::mem::replace(&mut last, value))))
}

pub fn sums(changes: &[i64]) -> impl Iterator<Item = i64> {
    changes.iter().scan(0_i64, |sum, change| {
        *sum = sum.wrapping_add(*change);
        Some(*sum)
    })
}

pub fn encode(
    case: &Case,
    periods: &[GridState],
    violations: &[Violation],
    security: &Security,
    desk: &desk::Stored,
) -> Vec<u8> {
    join(&lists(case, periods), violations, security, desk)
}

/// With these periods' flows and voltages, and the generators' schedules as they were.
pub fn with_flows([generators, ..]: Lists, case: &Case, periods: &[GridState]) -> Lists {
    let [_, flows, dc_lines, buses] = lists(case, periods);
    [generators, flows, dc_lines, buses]
}

fn lists(case: &Case, periods: &[GridState]) -> Lists {
    LISTINGS.map(|listing| {
        let element = |(row, labels)| {
            let values = periods.iter().map(|state| (listing.values)(state, row));
            Element::new(labels, listing.series.len(), values)
        };
        (listing.elements)(case)
            .into_par_iter()
            .enumerate()
            .map(element)
            .collect()
    })
}

pub fn join(
    lists: &Lists,
    violations: &[Violation],
    security: &Security,
    desk: &desk::Stored,
) -> Vec<u8> {
    postcard::to_stdvec(&(lists, violations, security, desk)).expect("numbers always encode")
}

/// In the same form, but with only the generators' P, and the guards if they fit too.
pub fn extract(whole: &[u8], most_bytes: usize) -> Option<Vec<u8>> {
    let Listed {
        mut lists,
        security,
        ..
    } = decode(whole).ok()?;
    lists[1..].fill_with(Vec::new);
    lists[0].iter_mut().for_each(|it| it.changes.truncate(1));
    [security.carried, Vec::new()]
        .into_iter()
        .find_map(|carried| {
            let security = Security {
                carried,
                ..Security::default()
            };
            let bytes = postcard::to_stdvec(&(&lists, Vec::<Violation>::new(), security));
            bytes.ok().filter(|it| it.len() <= most_bytes)
        })
}

pub struct Listed {
    pub lists: Lists,
    /// Schedules of release 0.3.0 list none, though they may have had some.
    pub violations: Option<Vec<Violation>>,
    pub security: Security,
    /// Schedules up to release 0.5.0 have none.
    pub desk: Option<desk::Stored>,
}

impl Listed {
    /// Each period's voltages, outputs and DC flows, if they are for this case.
    pub fn states(&self, case: &Case) -> Option<Vec<GridState>> {
        let fits = |(listing, list): (&Listing, &Vec<Element>)| {
            list.iter()
                .map(|it| &it.labels)
                .eq(&(listing.elements)(case))
        };
        LISTINGS.iter().zip(&self.lists).all(fits).then_some(())?;
        let [generators, _, dc_lines, buses] = &self.lists;
        let [generators, dc_lines, buses] = [generators, dc_lines, buses]
            .map(|list| Vec::from_iter(list.iter().map(Element::series)));
        let state = |at: usize| {
            let power = |it: &[Vec<f64>]| Complex::new(it[0][at], it[1][at]);
            GridState {
                voltages: buses
                    .iter()
                    .map(|it| Complex::from_polar(it[0][at], it[1][at].to_radians()))
                    .collect(),
                generation: generators.iter().map(|it| power(it)).collect(),
                dc_flows: dc_lines
                    .iter()
                    .map(|it| [power(it), power(&it[2..])])
                    .collect(),
                ..GridState::default()
            }
        };
        Some((0..buses.first()?.first()?.len()).map(state).collect())
    }

    /// By bus's number.
    pub fn prices(&self) -> HashMap<u64, Vec<f64>> {
        let prices = |it: &Element| Some((*it.labels.first()?, it.series().into_iter().nth(2)?));
        self.lists[3].iter().filter_map(prices).collect()
    }

    /// For each generator, its bus's number and its P.
    pub fn outputs_mw(&self) -> impl Iterator<Item = (u64, Vec<f64>)> {
        let output = |it: &Element| Some((*it.labels.get(1)?, it.series().into_iter().next()?));
        self.lists[0].iter().map_while(output)
    }
}

/// Each generator's P in each period, if the schedule holds them.
pub fn outputs_mw(schedule: &Schedule) -> Option<Vec<Vec<f64>>> {
    Some(
        decode(schedule.grid()?)
            .ok()?
            .outputs_mw()
            .map(|it| it.1)
            .collect(),
    )
}

/// Each release has added its part at the end, and passes over any that it doesn't know.
pub fn decode(bytes: &[u8]) -> postcard::Result<Listed> {
    fn next<'a, T: Deserialize<'a>>(rest: &mut &'a [u8]) -> postcard::Result<Option<T>> {
        if rest.is_empty() {
            return Ok(None);
        }
        let part;
        (part, *rest) = postcard::take_from_bytes(rest)?;
        Ok(Some(part))
    }
    let (lists, mut rest) = postcard::take_from_bytes(bytes)?;
    Ok(Listed {
        lists,
        violations: next(&mut rest)?,
        security: next(&mut rest)?.unwrap_or_default(),
        desk: next(&mut rest)?,
    })
}
