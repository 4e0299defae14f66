//! What an area declares to the registry besides its summary: its terms and its fallback.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Context;
use grid::{Area, Conditions, Kind};
use jiff::Timestamp;
use ledger::{Fallback, ForecastError, Limits, Terms};

use crate::Tie;

pub fn terms(area: &Area) -> Terms {
    Terms {
        price_per_mwh: area.settings.price_per_mwh,
        price_per_mvarh: area.settings.price_per_mvarh,
        supply_voltage_pu: area.settings.supply_voltage,
        interface_voltage_pu: area.settings.band,
        forecast_error: area.settings.forecast_error.map(|error| ForecastError {
            load: error.load,
            solar: error.solar,
        }),
        limits: None,
    }
}

/// Limits for an operator that states none: all its devices and shunts at once, with room for losses,
/// and for loads to grow with the season.
pub fn limits(area: &Area) -> anyhow::Result<Limits> {
    const LOSSES: f64 = 1.5;
    const GROWTH: f64 = 2.0;
    let network = area.day(&Conditions::new(area.forecast.start, 1))?.network;
    let of_branches = network.branches.iter().flat_map(|branch| branch.shunts);
    let shunts = network.buses.iter().map(|bus| bus.shunt).chain(of_branches);
    let mut mva = network.base_mva * shunts.map(|shunt| shunt.norm()).sum::<f64>();
    let mut peaks = HashMap::new();
    for device in area.devices.iter() {
        let profile = &device.profile;
        let peak = *(peaks.entry(profile)).or_insert_with(|| area.forecast.peak(profile));
        let ends = [device.p_min, device.p_max, device.q_min, device.q_max];
        let ratings = ends.into_iter().map(|end| end.abs().min(device.s_max));
        let ratings = ratings.filter(|rating| rating.is_finite());
        let growth = if device.kind == Kind::Load {
            GROWTH
        } else {
            1.0
        };
        mva += growth * ratings.fold(device.power.norm() * peak.max(1.0), f64::max);
    }
    Ok(Limits::either_way((LOSSES * mva).ceil().max(1.0)))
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
    let as_it_is = match ties {
        [] => [0.0; 2],
        _ => plan(area, conditions)?,
    };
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
