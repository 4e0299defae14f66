//! Works a [report](super::Report) out from a solve.

use std::collections::HashMap;

use grid::matpower::Case;
use grid::{Complex, PERIOD_HOURS};
use jiff::Timestamp;
use optimiser::{AreaSet, Outcome, Outlook, WhatIf};
use rayon::prelude::*;
use summary::Part;

use super::stored::{Area, Flexibility, Stored};
use super::{Bottleneck, Branch, PlanOverload};
use crate::listings::Element;
use crate::{Earlier, Inputs};

/// Takes each part's whole set, whatever its orders, unless it is on fallback.
pub fn gather(
    (inputs, start): (&Inputs, Timestamp),
    outlooks: &[Outlook],
    areas: &[(&Part, Option<&AreaSet>)],
    outcome: &Outcome,
) -> Stored {
    let case = inputs.grid.case();
    let area = |&(part, set): &(&Part, Option<&AreaSet>)| {
        let bounds = inputs.orders(&part.area, start, outlooks.len());
        let orders = bounds.into_iter().flatten().enumerate();
        Area {
            area: part.area.clone(),
            bus: inputs.bus(&part.area).map(|it| inputs.grid.number(it)),
            flexibility: set.map(|set| {
                let plans = set.plans().iter().map(|it| it.re);
                Flexibility::new(part, plans, &set.room(&part.setpoints))
            }),
            orders: orders
                .filter(|it| it.1.iter().any(|it| it.is_finite()))
                .collect(),
        }
    };
    let plan = |row: usize| {
        let period = |(outlook, state): (&Outlook, &optimiser::GridState)| {
            let bid = outlook.bid(row)?;
            Some(match inputs.grid.runs(row, outlook) {
                true => vec![
                    bid.plan_mw,
                    PERIOD_HOURS * bid.cost(state.generation[row].re),
                ],
                false => vec![0.0; 2],
            })
        };
        let periods: Option<Vec<_>> = outlooks.iter().zip(&outcome.periods).map(period).collect();
        let labels = vec![row as u64 + 1, case.buses[case.generators[row].bus].id];
        Some(Element::new(labels, 2, periods?.into_iter()))
    };
    let plans = Vec::from_iter((0..case.generators.len()).filter_map(plan));
    Stored {
        areas: areas.par_iter().map(area).collect(),
        congestion: congestion(case, outcome),
        plan_overloads: match plans.is_empty() {
            true => Vec::new(),
            false => plan_overloads((inputs, start), outlooks, areas, outcome),
        },
        plans,
    }
}

fn branch(case: &Case, row: usize) -> Branch {
    let it = &case.branches[row];
    Branch {
        row: row as u32 + 1,
        from_bus: case.buses[it.from].id,
        to_bus: case.buses[it.to].id,
    }
}

fn rounded(value: f64) -> f64 {
    (value * 1e3).round() / 1e3
}

fn congestion(case: &Case, outcome: &Outcome) -> Vec<Bottleneck> {
    let each = (0..).zip(&outcome.periods);
    let all = each.flat_map(|(period, state)| state.bottlenecks.iter().map(move |it| (period, it)));
    let key = |period: u32, it: &optimiser::Bottleneck| {
        Some((period, it.contingency? as u32, it.branch as u32 + 1))
    };
    // A guard only foresees what the check then finds.
    let mut checked = HashMap::<_, _>::from_iter(
        all.clone()
            .filter_map(|it| Some((key(it.0, it.1)?, it.1.loading_mva))),
    );
    for it in &outcome.security.loadings {
        (checked.entry((it.period, it.contingency, it.branch)))
            .and_modify(|mva| *mva = it.loading_mva.into());
    }
    Vec::from_iter(all.map(|(period, it)| Bottleneck {
        period,
        branch: branch(case, it.branch),
        contingency: it.contingency.map(|at| outcome.security.names[at].clone()),
        rating_mva: it.rating_mva,
        loading_mva: rounded(key(period, it).map_or(it.loading_mva, |it| checked[&it])),
        shadow_price: rounded(it.price),
    }))
}

fn plan_overloads(
    (inputs, start): (&Inputs, Timestamp),
    outlooks: &[Outlook],
    areas: &[(&Part, Option<&AreaSet>)],
    outcome: &Outcome,
) -> Vec<PlanOverload> {
    let (grid, rules) = (&*inputs.grid, inputs.rules(start, &Earlier::default()));
    let flexible = |(part, set): &(&Part, Option<&AreaSet>)| {
        let each = (*set)?.exchanges_on_plan().zip(&part.setpoints);
        let more = each.map(|(plan, it)| plan - Complex::new(it[0], it[1]));
        Some((inputs.bus(&part.area)?, Vec::from_iter(more)))
    };
    let areas: Vec<_> = areas.par_iter().filter_map(flexible).collect();
    let period = |(at, (outlook, state))| {
        let what_if = WhatIf {
            grid,
            responses: &rules.responses,
            outlook,
            state,
        };
        let more = Vec::from_iter(areas.iter().map(|(bus, more)| (*bus, more[at])));
        let overload = |found: Option<(usize, f64)>| PlanOverload {
            period: at as u32,
            branch: found.map(|it| branch(grid.case(), it.0)),
            rating_mva: found.map_or(0.0, |it| grid.case().branches[it.0].rate_mva),
            loading_mva: found.map_or(0.0, |it| rounded(it.1)),
        };
        match what_if.overloads_on_plan(&more) {
            Some(all) => all.into_iter().map(Some).map(overload).collect(),
            None => vec![overload(None)],
        }
    };
    let periods = outlooks.par_iter().zip(&outcome.periods).enumerate();
    periods.flat_map_iter(period).collect()
}
