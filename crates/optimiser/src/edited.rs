//! What is true of a schedule whose areas were given other setpoints, with no solve.

use grid::Complex;
use summary::{Element, Kind, Shortage, VoltageShortage};

use crate::audit::Audit;
use crate::crew::Crew;
use crate::margin::{Voltages, stated, worst_by_branch};
use crate::{Bus, GridState, Outlook, Problem, Rules, WhatIf};

pub struct Edited {
    /// Their breaches are the overloads, and the voltages that are out of range.
    pub periods: Vec<GridState>,
    /// In the intact grid, each from the worst.
    pub shortages: Vec<Shortage>,
    pub voltage_shortages: Vec<VoltageShortage>,
}

impl Edited {
    /// Takes the areas as they now are, and for each period the solved dispatch and what is drawn besides.
    /// A period for which no power flow is found stays as it was solved.
    pub fn new(problem: Problem, solved: &[GridState], more: &[Vec<(Bus, Complex)>]) -> Self {
        let rules = &Rules {
            contingencies: Vec::new(),
            ..problem.rules.clone()
        };
        let Problem {
            grid,
            outlooks,
            areas,
            ..
        } = problem;
        Crew::with(problem.useful_threads(), |crew| {
            let each = outlooks.iter().zip(solved).zip(more);
            let periods = crew.map(each, |((outlook, state), more)| {
                let responses = &rules.responses;
                let what_if = WhatIf {
                    grid,
                    responses,
                    outlook,
                    state,
                };
                let found = what_if.with_more(more);
                found.map_or_else(|| state.clone(), |it| with_breaches(problem, outlook, it))
            });
            let audit = Audit {
                grid,
                rules,
                outlooks: outlooks.iter().collect(),
                states: periods.iter().collect(),
                misses: &stated(rules, outlooks.len(), areas),
            };
            let strains = (0..).zip(audit.branches(crew, &|| true));
            let shortages = strains.flat_map(|(period, it)| {
                (it.found.into_iter()).map(move |it| it.named(grid, rules, period))
            });
            Self {
                shortages: worst_by_branch(shortages.collect()),
                voltage_shortages: Voltages(problem)
                    .shortages(&periods, &audit.voltages(crew))
                    .0,
                periods,
            }
        })
    }
}

fn with_breaches(problem: Problem, outlook: &Outlook, mut state: GridState) -> GridState {
    let Problem { grid, areas, .. } = problem;
    for (row, mva) in grid
        .branches
        .iter()
        .filter_map(|it| Some((it.row, it.rating?)))
    {
        let excess = state.loading_mva(row) - mva;
        state.note(Kind::Overload, excess, || Element::Branch(row as u32 + 1));
    }
    let supplies = areas.iter().filter_map(|it| Some((it.bus, it.supply_pu?)));
    let ranges = grid.voltage_ranges(outlook, supplies);
    for (row, bus) in grid.numbers.iter().enumerate() {
        let pu = state.voltages[row].norm();
        if let Some(bus) = bus.filter(|_| pu > 0.0) {
            let element = || Element::Bus(grid.buses[bus].id);
            state.note(Kind::LowVoltage, ranges[bus][0] - pu, element);
            state.note(Kind::HighVoltage, pu - ranges[bus][1], element);
        }
    }
    state
}
