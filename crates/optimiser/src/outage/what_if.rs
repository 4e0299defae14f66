//! Power flows that start from a period's dispatch: with everything on its plan, or with areas moved.

use grid::Complex;

use super::jacobian::Powers;
use super::sharing::Sharing;
use super::{Limited, Point, Topology, Trial, newton};
use crate::{Bus, Contingency, GridState, Outlook, Transmission};

/// A change too large for Newton's method is made in this many stages.
const STAGES: usize = 8;
/// Smaller overloads are rounding, in MVA.
const ROUNDING_MVA: f64 = 0.01;
/// The most power flows for one island's generators to settle within their limits.
const MOST_FLOWS: usize = 6;
const NUDGE_MW: f64 = 1.0;

/// One period of a schedule. Generators keep its voltages, and DC lines its transfers.
#[derive(Clone, Copy)]
pub struct WhatIf<'a> {
    pub grid: &'a Transmission,
    /// As in the [rules](crate::Rules::responses).
    pub responses: &'a [f64],
    pub outlook: &'a Outlook,
    pub state: &'a GridState,
}

type Solution = (Vec<Complex>, f64);

impl WhatIf<'_> {
    /// Each branch that would pass its rating, by row and with its MVA, if every generator that has
    /// a plan kept to it and the areas drew this much more. `None` if no power flow was found
    /// within the generators' limits on P.
    pub fn overloads_on_plan(self, more: &[(Bus, Complex)]) -> Option<Vec<(usize, f64)>> {
        let mut all = Vec::new();
        for island in &self.islands(&Contingency::default()) {
            let mut point = self.point(island);
            let areas = more.iter().map(|it| (it.0.0, it.1));
            let drawn = Vec::from_iter(areas.filter(|it| island.is_live[it.0]));
            let solution = self.balanced(&mut point, &drawn)?;
            for (place, branch) in self.grid.branches.iter().enumerate() {
                let mva = loading_mva(&point, place, &solution);
                if branch.rating.is_some_and(|it| mva > it + ROUNDING_MVA) {
                    all.push((branch.row, mva));
                }
            }
        }
        all.sort_by_key(|it| it.0);
        Some(all)
    }

    /// The MVA that a branch gains for each MW more that is drawn at a bus, after any contingency.
    pub fn share(self, bus: Bus, branch: usize, after: Option<&Contingency>) -> Option<f64> {
        let islands = self.islands(after.unwrap_or(&Contingency::default()));
        let island = islands.iter().find(|it| it.is_live[bus.0])?;
        let place = self.grid.branches.iter().position(|it| it.row == branch)?;
        let point = self.point(island);
        let loading = |mw: f64| {
            let trial = point.with_more(&point.trial(0), [(bus.0, mw.into())].into_iter());
            let solution = newton::solve(&point, &trial, |_| Complex::ZERO, 0.0)?;
            Some(loading_mva(&point, place, &solution))
        };
        Some((loading(NUDGE_MW)? - loading(-NUDGE_MW)?) / (2.0 * NUDGE_MW))
    }

    /// The grid if the areas draw this much more, and the generators take that up as they would a miss.
    /// They keep their limits on Q. It notes no breaches. `None` if no power flow was found.
    pub(crate) fn with_more(self, more: &[(Bus, Complex)]) -> Option<GridState> {
        let mut state = GridState {
            flows: vec![Default::default(); self.grid.case().branches.len()],
            breaches: Vec::new(),
            violations: Default::default(),
            ..self.state.clone()
        };
        for island in &self.islands(&Contingency::default()) {
            let point = self.point(island);
            let more = more
                .iter()
                .map(|it| (it.0.0, it.1))
                .filter(|it| island.is_live[it.0]);
            let trial = point.with_more(&point.trial(0), more.clone());
            let (changes, response) = within_q_limits(&point, &trial)?;
            let voltages = point.voltages.iter().zip(&changes);
            let voltages = Vec::from_iter(voltages.map(|(it, change)| it * (1.0 + change)));
            let powers = Powers::at(self.grid, &point.equations, &voltages);
            for (voltage, bus) in state.voltages.iter_mut().zip(&self.grid.numbers) {
                *voltage = bus
                    .filter(|it| island.is_live[*it])
                    .map_or(*voltage, |it| voltages[it]);
            }
            for (place, branch) in self
                .grid
                .branches
                .iter()
                .enumerate()
                .filter(|it| island.is_closed[it.0])
            {
                state.flows[branch.row] = powers.ends[place].map(|it| it.power);
                state.flows[branch.row].rotate_left(branch.is_reversed.into());
            }
            let rises = powers.drawn.iter().zip(&point.powers.drawn);
            let mut mvars = Vec::from_iter(rises.map(|(new, old)| new.im - old.im));
            more.clone().for_each(|(bus, power)| mvars[bus] += power.im);
            for (row, unit, mw) in point.given(more.map(|it| it.1.re).sum(), trial.outage) {
                state.generation[row].re += mw + unit.weights[0] * response;
                if unit.holds_voltage {
                    state.generation[row].im += std::mem::take(&mut mvars[unit.bus]);
                }
            }
        }
        Some(state)
    }

    fn islands(self, contingency: &Contingency) -> Vec<Topology> {
        let islands = self.grid.islands(self.outlook, &[]);
        let is_fed = Vec::from_iter(islands.iter().map(Option::is_some));
        let (out, list) = (
            &self.outlook.branches_out,
            std::slice::from_ref(contingency),
        );
        Topology::of_islands(self.grid, out, &is_fed, list)
    }

    fn point<'p>(&'p self, island: &'p Topology) -> Point<'p> {
        Point::new(
            (self.grid, island),
            self.outlook,
            self.responses,
            self.state,
        )
    }

    /// The power flow with this much more drawn. The change in losses is shared like the rest, so it
    /// is solved again if that takes a generator past a limit.
    fn balanced(self, point: &mut Point, drawn: &[(usize, Complex)]) -> Option<Solution> {
        let sharing = Sharing::new(point, self.outlook);
        let mut shares =
            sharing.of(drawn.iter().map(|it| it.1.re).sum::<f64>() - sharing.to_plans());
        for _ in 0..MOST_FLOWS {
            let mut drawn = drawn.to_vec();
            for (unit, share) in point.units.iter_mut().flatten().zip(&shares) {
                unit.weights = [share.weight; 2];
                drawn.push((
                    unit.bus,
                    (unit.output.re - share.plan_mw - share.more_mw).into(),
                ));
            }
            let solution =
                in_stages(point, &drawn, 1).or_else(|| in_stages(point, &drawn, STAGES))?;
            let given = Vec::from_iter(shares.iter().map(|it| it.more_mw + it.weight * solution.1));
            shares = sharing.of(given.iter().sum());
            let mut each = shares.iter().zip(given);
            if each.all(|(share, mw)| (share.more_mw - mw).abs() <= ROUNDING_MVA) {
                return Some(solution);
            }
        }
        None
    }
}

fn within_q_limits(point: &Point, trial: &Trial) -> Option<Solution> {
    let mut found = None;
    Limited::new(point).solve(std::slice::from_ref(trial), &|| true, |sweep, last, _| {
        // A sweep is in single precision.
        if sweep.is_solved[0] {
            found = newton::solve(
                point,
                &last[0],
                |bus| sweep.change(0, bus),
                sweep.response(0),
            );
        }
    });
    found
}

fn in_stages(point: &Point, drawn: &[(usize, Complex)], stages: usize) -> Option<Solution> {
    let first = (vec![Complex::ZERO; point.voltages.len()], 0.0);
    (1..=stages).try_fold(first, |(changes, response), stage| {
        let share = stage as f64 / stages as f64;
        let trial = Trial {
            drawn: drawn.iter().map(|it| (it.0, it.1 * share)).collect(),
            ..point.trial(0)
        };
        newton::solve(point, &trial, |bus| changes[bus], response)
    })
}

fn loading_mva(point: &Point, place: usize, (changes, _): &Solution) -> f64 {
    let [first, second] = point.grid.branches[place].buses.map(|bus| changes[bus]);
    let ends = &point.powers.ends[place];
    let squares =
        [ends[0].after(first, second), ends[1].after(second, first)].map(|it| it.norm_sqr());
    squares[0].max(squares[1]).sqrt()
}
