//! What a schedule tells the control desk: what binds, what was moved, and what is left.
//!
//! It is kept in the grid's own part of the schedule, which operators can't read. For their own
//! areas they get the same figures, but for prices and orders, from [`AreaDay::of_summary`].

mod files;
mod gather;
mod stored;
#[cfg(test)]
mod tests;
mod why;

use std::collections::HashMap;

use optimiser::{Room, Shape};
use serde::{Deserialize, Serialize};
use summary::{Part, Schedule, Summary};

pub(crate) use files::{FILES, tables};
pub(crate) use gather::gather;
pub(crate) use stored::Stored;
pub use why::why_moved;

use crate::listings::{self, Listed};
use stored::Flexibility;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// In order of area.
    pub areas: Vec<AreaDay>,
    /// In order of period, branch and contingency.
    pub congestion: Vec<Bottleneck>,
    /// The generators that have plans, in order of row.
    pub moves: Vec<GeneratorDay>,
    /// In order of period and branch. It is empty if no generator has a plan.
    pub plan_overloads: Vec<PlanOverload>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct AreaDay {
    pub area: String,
    /// Its bus's number, if it has one and that isn't withheld.
    pub bus: Option<u64>,
    pub periods: Vec<AreaPeriod>,
}

/// Powers are imports, to the nearest kW. Each pair is for less import and then more, and none is negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct AreaPeriod {
    pub setpoint_mw: f64,
    /// `None` on fallback, when it also has no room.
    pub plan_mw: Option<f64>,
    /// How far its set lets P go at the same Q, in all periods at once. Orders don't limit it.
    pub room_mw: [f64; 2],
    /// The same with its stores at full power, whether or not they hold the energy.
    pub reach_mw: [f64; 2],
    pub price_per_mwh: Option<f64>,
    /// The least and the most that its orders allow.
    pub order_mw: [Option<f64>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// Its row in the case, from 1.
    pub row: u32,
    pub from_bus: u64,
    pub to_bus: u64,
}

/// A rating that binds in one period.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bottleneck {
    pub period: u32,
    pub branch: Branch,
    /// `None` in the intact grid.
    pub contingency: Option<String>,
    pub rating_mva: f64,
    /// It is under the rating by any room that is kept for the areas' errors.
    pub loading_mva: f64,
    /// What one more MVA of rating would save in an hour.
    pub shadow_price: f64,
}

/// Each list has a value for each period.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct GeneratorDay {
    /// Its row in the case, from 1.
    pub generator: u64,
    pub bus: u64,
    pub plan_mw: Vec<f64>,
    pub p_mw: Vec<f64>,
    /// What the difference costs in that period.
    pub cost: Vec<f64>,
}

/// What the intact grid would carry if every generator and area kept to its plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlanOverload {
    pub period: u32,
    /// `None` if no power flow was found. Both figures are then 0.
    pub branch: Option<Branch>,
    pub rating_mva: f64,
    pub loading_mva: f64,
}

impl Report {
    /// `None` if the grid's part is withheld, or the schedule is from release 0.5.0 or before.
    pub fn of(schedule: &Schedule) -> Option<Self> {
        Self::in_listed(&listings::decode(schedule.grid()?).ok()?, schedule.parts())
    }

    pub(crate) fn in_listed(listed: &Listed, parts: &[Part]) -> Option<Self> {
        let (stored, prices) = (listed.desk.as_ref()?, listed.prices());
        let kept = HashMap::<_, _>::from_iter(stored.areas.iter().map(|it| (&it.area, it)));
        let area = |part: &Part| {
            let kept = kept.get(&part.area);
            let mut day = AreaDay::new(part, kept.and_then(|it| it.flexibility.as_ref()));
            day.bus = kept.and_then(|it| it.bus);
            let own = day.bus.and_then(|it| prices.get(&it));
            for (period, price) in day.periods.iter_mut().zip(own.into_iter().flatten()) {
                period.price_per_mwh = Some(*price);
            }
            for (period, bounds) in kept.iter().flat_map(|it| &it.orders) {
                day.periods.get_mut(*period)?.order_mw =
                    bounds.map(|it| it.is_finite().then_some(it));
            }
            Some(day)
        };
        let generator = |it: &listings::Element| {
            let ([generator, bus], [plan_mw, cost]) =
                (it.labels[..].try_into().ok()?, it.series().try_into().ok()?);
            let own = listed.lists[0].get(usize::try_from(generator).ok()?.checked_sub(1)?)?;
            Some(GeneratorDay {
                generator,
                bus,
                plan_mw,
                p_mw: own.series().into_iter().next()?,
                cost,
            })
        };
        Some(Self {
            areas: parts.iter().map(area).collect::<Option<_>>()?,
            congestion: stored.congestion.clone(),
            moves: stored.plans.iter().map(generator).collect::<Option<_>>()?,
            plan_overloads: stored.plan_overloads.clone(),
        })
    }
}

impl AreaDay {
    /// Takes the summary that the part names, if it names one. It has no bus, prices or orders.
    pub fn of_summary(part: &Part, summary: Option<&Summary>) -> Self {
        let flexibility = summary.and_then(|summary| {
            (summary.periods.len() == part.setpoints.len()).then_some(())?;
            let rooms: Vec<Room> = Shape::new(summary).ok()?.room(&part.setpoints);
            let plans = summary.periods.iter().map(|it| it.plan[0]);
            Some(Flexibility::new(part, plans, &rooms))
        });
        Self::new(part, flexibility.as_ref())
    }

    fn new(part: &Part, flexibility: Option<&Flexibility>) -> Self {
        let fixed = |it: &Vec<f64>| AreaPeriod {
            setpoint_mw: stored::to_kw(it[0]) as f64 / 1e3,
            ..AreaPeriod::default()
        };
        let mut periods = Vec::from_iter(part.setpoints.iter().map(fixed));
        // An amended schedule has areas on fallback that were solved with their sets.
        if let Some(flexibility) = flexibility.filter(|_| part.basis.version().is_some()) {
            flexibility.fill(&mut periods);
        }
        Self {
            area: part.area.clone(),
            bus: None,
            periods,
        }
    }
}
