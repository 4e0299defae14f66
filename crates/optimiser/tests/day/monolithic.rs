//! The whole day as one quadratic program for Clarabel, with the grid linearised at given voltages.
//!
//! Each linearisation is a model of its own, with its own optimum. The lower bound is for one, and
//! the schedule is a point of another.

use clarabel::algebra::CscMatrix;
use clarabel::solver::{
    DefaultSettings, DefaultSolver, IPSolver, NonnegativeConeT, SolverStatus, ZeroConeT,
};
use flexgate_optimiser::{Outcome, Prices};
use grid::matpower::Cost;
use grid::{Complex, PERIOD_HOURS};

use crate::ac::{branch_powers, drawn, jacobian};
use crate::fleet::{Fleet, Member};

/// The distance, in radians and per unit, over which the lower bound is promised.
const RADIUS: f64 = 0.1;

type Row = (Vec<(usize, f64)>, f64);

#[derive(Default)]
struct Program {
    linear: Vec<f64>,
    quadratic: Vec<f64>,
    equal: Vec<Row>,
    at_most: Vec<Row>,
    /// Each generator's P, period after period.
    outputs: Vec<usize>,
}

impl Program {
    fn variable(&mut self, linear: f64, quadratic: f64) -> usize {
        self.linear.push(linear);
        self.quadratic.push(2.0 * quadratic);
        self.linear.len() - 1
    }

    fn bound(&mut self, variable: usize, least: f64, most: f64) -> usize {
        self.at_most.extend([
            (vec![(variable, 1.0)], most),
            (vec![(variable, -1.0)], -least),
        ]);
        variable
    }

    /// Returns each period's variables.
    fn add_area(&mut self, member: &Member, stored_price: f64) -> Vec<Vec<usize>> {
        let (summary, prices) = (&member.summary, Prices::new(member.price, member.q_price));
        let mut periods = Vec::new();
        for period in &summary.periods {
            let is_last = periods.len() + 1 == summary.periods.len();
            let worth =
                |name: &str| f64::from(is_last && is_stored(name)) * stored_price / PERIOD_HOURS;
            let x: Vec<_> = period
                .columns
                .iter()
                .map(|name| self.variable(-worth(name), 0.0))
                .collect();
            for (axis, price) in [prices.per_mwh, prices.per_mvarh].into_iter().enumerate() {
                let away = self.variable(price, 0.0);
                let side = |sign: f64| {
                    (
                        vec![(x[axis], sign), (away, -1.0)],
                        sign * period.plan[axis],
                    )
                };
                self.at_most.extend([1.0, -1.0].map(side));
            }
            let facets = period
                .facets
                .iter()
                .map(|(a, b)| (x.iter().copied().zip(a.to_vec()).collect(), b));
            self.at_most.extend(facets);
            periods.push(x);
        }
        for link in &summary.links {
            let terms = link
                .terms
                .iter()
                .map(|&(t, column, a)| (periods[t][column], a));
            self.at_most.push((terms.collect(), link.max));
        }
        periods
    }

    fn add_period(
        &mut self,
        fleet: &Fleet,
        voltages: &[Complex],
        areas: &[Vec<Vec<usize>>],
        t: usize,
    ) {
        let case = &fleet.case;
        let x: Vec<f64> = voltages.iter().flat_map(|v| [v.arg(), v.norm()]).collect();
        let moves: Vec<usize> = x.iter().map(|_| self.variable(0.0, 0.0)).collect();
        for &variable in &moves {
            self.bound(variable, -RADIUS, RADIUS);
        }
        let own = case
            .buses
            .iter()
            .map(|bus| [bus.v_min, bus.v_max])
            .enumerate();
        for (bus, [low, high]) in
            own.chain(fleet.members.iter().map(|m| (m.bus, m.supply_pu.unwrap())))
        {
            self.bound(
                moves[2 * bus + 1],
                low - x[2 * bus + 1],
                high - x[2 * bus + 1],
            );
        }
        let linearised = |function: &dyn Fn(&[f64]) -> Vec<f64>| -> Vec<Row> {
            let rows = jacobian(function, &x).into_iter().zip(function(&x));
            rows.map(|(slopes, value)| (moves.iter().copied().zip(slopes).collect(), -value))
                .collect()
        };
        self.at_most.extend(linearised(&|x| {
            let excess = |b: &grid::matpower::Branch| {
                branch_powers(case, b, x).map(|s| (s.norm_sqr() / b.rate_mva - b.rate_mva) / 2.0)
            };
            case.branches.iter().flat_map(excess).collect()
        }));
        let mut balances = linearised(&|x| drawn(case, fleet.outlooks[t].load, x));
        for (member, variables) in fleet.members.iter().zip(areas) {
            balances[2 * member.bus].0.push((variables[t][0], 1.0));
            balances[2 * member.bus + 1].0.push((variables[t][1], 1.0));
        }
        for (row, unit) in case.generators.iter().enumerate() {
            let Some(Cost::Polynomial(cost)) = &unit.cost else {
                unreachable!()
            };
            let (p, q) = (self.variable(cost[1], cost[2]), self.variable(0.0, 0.0));
            if let Some(bid) = fleet.outlooks[t].bid(row) {
                (self.linear[p], self.quadratic[p]) = (0.0, 0.0);
                let paid = self.variable(1.0, 0.0);
                let side = |slope: f64| (vec![(p, slope), (paid, -1.0)], slope * bid.plan_mw);
                self.at_most
                    .extend([bid.price_up, -bid.price_down].map(side));
            }
            self.outputs.push(p);
            balances[2 * unit.bus]
                .0
                .push((self.bound(p, unit.p_min, unit.p_max), -1.0));
            balances[2 * unit.bus + 1]
                .0
                .push((self.bound(q, unit.q_min, unit.q_max), -1.0));
        }
        self.equal.extend(balances);
    }

    fn minimum(self) -> f64 {
        let (size, rows) = (self.linear.len(), [&self.equal[..], &self.at_most].concat());
        let entries = rows
            .iter()
            .enumerate()
            .flat_map(|(i, row)| row.0.iter().map(move |&(j, a)| (i, j, a)));
        let (is, js, values) = entries.filter(|entry| entry.2 != 0.0).collect();
        let a = CscMatrix::new_from_triplets(rows.len(), size, is, js, values);
        let p = CscMatrix::new_from_triplets(
            size,
            size,
            (0..size).collect(),
            (0..size).collect(),
            self.quadratic,
        );
        let b: Vec<f64> = rows.iter().map(|row| row.1).collect();
        let cones = [
            ZeroConeT(self.equal.len()),
            NonnegativeConeT(self.at_most.len()),
        ];
        let settings = DefaultSettings {
            verbose: false,
            ..Default::default()
        };
        let mut solver = DefaultSolver::new(&p, &self.linear, &a, &b, &cones, settings).unwrap();
        solver.solve();
        assert_eq!(solver.solution.status, SolverStatus::Solved);
        solver.solution.obj_val
    }
}

fn is_stored(column: &str) -> bool {
    column.ends_with("stored_mwh")
}

fn optimum<'a>(
    fleet: &Fleet,
    outcome: &Outcome,
    voltages: impl Iterator<Item = &'a Vec<Complex>>,
) -> f64 {
    let mut program = Program::default();
    let members = fleet.members.iter().zip(&outcome.stored_energy_prices);
    let areas: Vec<_> = (members
        .clone()
        .map(|(member, price)| program.add_area(member, *price)))
    .collect();
    // Costs count stored energy from what the plans leave.
    let mut worth_on_plan = outcome.stored_energy_spent;
    for ((member, price), setpoints) in members.zip(&outcome.setpoints) {
        let last = member
            .summary
            .periods
            .last()
            .unwrap()
            .columns
            .iter()
            .zip(setpoints.last().unwrap());
        worth_on_plan += price
            * last
                .filter(|it| is_stored(it.0))
                .map(|it| it.1)
                .sum::<f64>();
    }
    for (t, voltages) in voltages.enumerate() {
        program.add_period(fleet, voltages, &areas, t);
    }
    for ramp in &fleet.rules.ramps {
        let outputs = program.outputs[ramp.generator..]
            .iter()
            .step_by(fleet.case.generators.len());
        for (&before, &after) in outputs.clone().zip(outputs.skip(1)) {
            let side = |sign: f64| (vec![(after, sign), (before, -sign)], ramp.mw);
            program.at_most.extend([1.0, -1.0].map(side));
        }
    }
    program.minimum() * PERIOD_HOURS + worth_on_plan
}

#[test]
fn the_bound_is_under_its_models_optimum_and_the_cost_is_near_its_own() {
    for seed in 0..8 {
        let mut fleet = Fleet::generated(3 + 3 * (seed % 5) as usize, 12, seed);
        if seed >= 5 {
            fleet = fleet.with_ramps(0.1);
        }
        let outcome = fleet.solve();
        let costs = outcome.costs;
        let bounded = optimum(&fleet, &outcome, outcome.bound_voltages.iter());
        let published = optimum(
            &fleet,
            &outcome,
            outcome.periods.iter().map(|state| &state.voltages),
        );
        let savings = costs.cost_on_plan - published;
        let report = format!("{outcome} against {bounded} and {published}");

        assert!(savings > 0.01 * published, "{report}");
        assert!(costs.cost_lower_bound <= (1.0 + 1e-8) * bounded, "{report}");
        assert!(published <= (1.0 + 1e-6) * costs.cost, "{report}");
        assert!(costs.cost - published <= 2e-3 * savings, "{report}");
        assert!(
            costs.cost - costs.cost_lower_bound <= 2e-3 * savings,
            "{report}"
        );
    }
}

#[test]
fn a_redispatch_costs_within_a_thousandth_of_the_least() {
    for seed in 0..8 {
        let mut fleet = Fleet::generated(3 + 3 * (seed % 5) as usize, 12, seed);
        if seed >= 5 {
            fleet = fleet.with_ramps(0.1);
        }
        let fleet = fleet.with_market();
        let outcome = fleet.solve();
        crate::ac::check_stated_violations(&fleet, &outcome).unwrap();
        let (costs, voltages) = (outcome.costs, outcome.periods.iter().map(|it| &it.voltages));
        let bounded = optimum(&fleet, &outcome, outcome.bound_voltages.iter());
        let published = optimum(&fleet, &outcome, voltages);
        let report = format!("{seed}: {outcome} against {bounded} and {published}");
        assert!(
            costs.cost_lower_bound <= bounded + 1e-6 * bounded.abs(),
            "{report}"
        );
        assert!((costs.cost / published - 1.0).abs() <= 1e-3, "{report}");
    }
}
