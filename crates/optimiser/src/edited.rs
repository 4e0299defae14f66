//! What is true of a schedule whose areas were given other setpoints, with no solve.

use grid::Complex;
use summary::{Element, Kind, Shortage, VoltageShortage};

use crate::audit::Audit;
use crate::crew::Crew;
use crate::margin::{Voltages, stated, worst_by_branch, worst_by_bus};
use crate::{Bus, GridState, Outcome, Outlook, Problem, Rules, WhatIf};

/// The time is looked at after so many periods for each thread.
const PERIODS_A_LOOK: usize = 4;
/// How many times the search for the largest share with a power flow halves its range.
const HALVINGS: usize = 6;

pub struct Edited {
    /// Their breaches are the overloads, and the angles and voltages that are out of range.
    pub periods: Vec<GridState>,
    /// How many of them there was time for. The rest are as they were solved.
    pub studied: usize,
    /// The periods for which no power flow was found. Each has the last one on the way to its setpoints.
    pub collapsed: Vec<usize>,
    /// In the intact grid, each from the worst.
    pub shortages: Vec<Shortage>,
    pub voltage_shortages: Vec<VoltageShortage>,
}

impl Edited {
    /// Takes the areas as they now are, and for each period the solved dispatch and what is drawn besides.
    /// The first is always studied, since it is acted on, and the others in order while it `has_time`.
    pub fn new(
        problem: Problem,
        solved: &Outcome,
        more: &[Vec<(Bus, Complex)>],
        has_time: &dyn Fn() -> bool,
    ) -> Self {
        let rules = &Rules {
            contingencies: Vec::new(),
            ..problem.rules.clone()
        };
        let (grid, outlooks, threads) = (problem.grid, problem.outlooks, problem.useful_threads());
        let misses = stated(rules, outlooks.len(), problem.areas);
        let flow = |period: usize| {
            let (outlook, state) = (&outlooks[period], &solved.periods[period]);
            let what_if = WhatIf {
                grid,
                responses: &rules.responses,
                outlook,
                state,
            };
            let found = what_if.with_more(&more[period]);
            let is_collapsed = found.is_none();
            let found = found.or_else(|| nearest(what_if, &more[period]));
            let state =
                found.map_or_else(|| state.clone(), |it| with_breaches(problem, outlook, it));
            (state, is_collapsed)
        };
        let (mut periods, mut shortages, mut needs) = (Vec::new(), Vec::new(), Vec::new());
        let mut collapsed = Vec::new();
        Crew::with(threads, |crew| {
            while periods.len() < outlooks.len() {
                let count = match (periods.len(), has_time()) {
                    (_, true) => PERIODS_A_LOOK * threads.max(1),
                    (0, false) => 1,
                    (_, false) => break,
                };
                let some = periods.len()..outlooks.len().min(periods.len() + count);
                for (state, is_collapsed) in crew.map(some.clone(), flow) {
                    collapsed.extend(is_collapsed.then_some(periods.len()));
                    periods.push(state);
                }
                let audit = Audit {
                    grid,
                    rules,
                    outlooks: outlooks[some.clone()].iter().collect(),
                    states: periods[some.clone()].iter().collect(),
                    misses: &misses[some.clone()],
                };
                for (period, strains) in some.zip(audit.branches(crew, &[], &|| true)) {
                    let found = strains.found.iter().chain(&strains.worsened);
                    shortages.extend(found.map(|it| it.named(grid, rules, period as u32)));
                }
                needs.extend(audit.voltages(crew));
            }
        });
        let studied = periods.len();
        let is_left = |period: u32| period as usize >= studied;
        let left = solved.shortages.iter().filter(|it| is_left(it.period));
        shortages.extend(left.filter(|it| it.contingency.is_none()).cloned());
        let mut voltage_shortages = Voltages(problem).shortages(&periods, &needs).0;
        let left = solved.voltage_shortages.iter();
        voltage_shortages.extend(left.filter(|it| is_left(it.period)).cloned());
        periods.extend_from_slice(&solved.periods[studied..]);
        Self {
            periods,
            studied,
            collapsed,
            shortages: worst_by_branch(shortages),
            voltage_shortages: worst_by_bus(voltage_shortages),
        }
    }
}

/// The grid with the largest share of what is drawn besides for which a power flow is found.
fn nearest(what_if: WhatIf, more: &[(Bus, Complex)]) -> Option<GridState> {
    let (mut share, mut step, mut last) = (0.0, 1.0, None);
    for _ in 0..HALVINGS {
        step /= 2.0;
        let part = Vec::from_iter(more.iter().map(|it| (it.0, it.1 * (share + step))));
        if let Some(found) = what_if.with_more(&part) {
            (share, last) = (share + step, Some(found));
        }
    }
    last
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
    let mut voltages = vec![Complex::ZERO; grid.buses.len()];
    for (bus, voltage) in grid.numbers.iter().zip(&state.voltages) {
        bus.inspect(|it| voltages[*it] = *voltage);
    }
    for branch in (grid.branches.iter()).filter(|it| !outlook.branches_out.contains(&it.row)) {
        let ([first, second], shift) = (branch.buses.map(|it| voltages[it]), branch.log_tap.im);
        // Voltages tell an angle only to within whole turns.
        let angle = shift + (first * second.conj() * Complex::cis(-shift)).arg();
        let excess = f64::from(first != Complex::ZERO) * branch.angle_excess_mw(angle);
        state.note(Kind::Angle, excess, || {
            Element::Branch(branch.row as u32 + 1)
        });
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
