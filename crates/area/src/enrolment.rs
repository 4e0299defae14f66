//! What an area declares to the registry besides its summary: its terms and its fallback.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use grid::{Area, Conditions};
use jiff::Timestamp;
use ledger::{Fallback, ForecastError, Terms};

use crate::Tie;

pub fn terms(area: &Area) -> Terms {
    Terms {
        price_per_mwh: area.settings.price_per_mwh,
        supply_voltage_pu: area.settings.supply_voltage,
        interface_voltage_pu: area.settings.band,
        forecast_error: area.settings.forecast_error.map(|error| ForecastError {
            load: error.load,
            solar: error.solar,
        }),
    }
}

/// The fallback to enrol with: the plan in the period that begins at `start`. `fed` names the ties
/// that the area feeds.
pub fn first_fallback(
    area: &Area,
    start: Timestamp,
    ties: &[Tie],
    fed: &BTreeSet<String>,
) -> anyhow::Result<Fallback> {
    let mut conditions = Conditions::new(start, 1);
    let closed = ties.iter().map(|tie| (tie.branch, fed.contains(&tie.tie)));
    conditions.branches.extend(closed);
    split(area, &conditions, ties, (start, plan(area, &conditions)?))
}

/// Splits a metered exchange into a base and each tie section's load, which is what closing the
/// tie adds to the plan's exchange in the first period of `conditions`.
pub(crate) fn split(
    area: &Area,
    conditions: &Conditions,
    ties: &[Tie],
    (metered_at, mut base): (Timestamp, [f64; 2]),
) -> anyhow::Result<Fallback> {
    let mut sections = BTreeMap::new();
    let as_it_is = plan(area, conditions)?;
    for tie in ties {
        let closed = conditions.branches.get(&tie.branch) == Some(&true);
        let mut other = conditions.clone();
        other.branches.insert(tie.branch, !closed);
        let other = plan(area, &other)?;
        let change = [0, 1].map(|axis| other[axis] - as_it_is[axis]);
        if closed {
            base = [0, 1].map(|axis| base[axis] + change[axis]);
        }
        let load = if closed { change.map(|x| -x) } else { change };
        sections.insert(tie.tie.clone(), load);
    }
    Ok(Fallback {
        base,
        sections,
        metered_at,
    })
}

fn plan(area: &Area, conditions: &Conditions) -> anyhow::Result<[f64; 2]> {
    let exchange = area.day(conditions)?.plan_exchange(0);
    exchange.with_context(|| format!("the plan has no power flow at {}", conditions.start))
}
