//! A second AC model, from the case's raw numbers and with numerical derivatives.

use flexgate_optimiser::{Ending, Outcome};
use grid::Complex;
use grid::matpower::{Branch, BusKind, Case};

use crate::fleet::{Fleet, assert_near};

/// `x` holds each bus's angle and voltage in turn.
pub fn branch_powers(case: &Case, branch: &Branch, x: &[f64]) -> [Complex; 2] {
    let phasor = |bus: usize| Complex::from_polar(x[2 * bus + 1], x[2 * bus]);
    let (from, to) = (phasor(branch.from) / branch.tap(), phasor(branch.to));
    let power = |near: Complex, far: Complex| {
        let current = (near - far) / branch.impedance + near * Complex::I * branch.charging / 2.0;
        near * current.conj() * case.base_mva
    };
    [power(from, to), power(to, from)]
}

/// What leaves each bus through its branches, shunt and own load: P and Q in turn.
pub fn drawn(case: &Case, load: f64, x: &[f64]) -> Vec<f64> {
    let own =
        |(bus, x): (&grid::matpower::Bus, &[f64])| bus.load * load + bus.shunt.conj() * x[1] * x[1];
    let mut sums: Vec<Complex> = case.buses.iter().zip(x.chunks(2)).map(own).collect();
    for branch in &case.branches {
        let [from, to] = branch_powers(case, branch, x);
        sums[branch.from] += from;
        sums[branch.to] += to;
    }
    sums.iter().flat_map(|sum| [sum.re, sum.im]).collect()
}

/// Whether the voltages, outputs and setpoints bear out each period's stated violations.
pub fn check_stated_violations(fleet: &Fleet, outcome: &Outcome) -> Result<(), String> {
    for (period, (outlook, state)) in fleet.outlooks.iter().zip(&outcome.periods).enumerate() {
        let mut case = fleet.case.clone();
        let rows = case.branches.iter().enumerate();
        let running = rows.filter(|(row, _)| !outlook.branches_out.contains(row));
        case.branches = running.map(|(_, branch)| branch.clone()).collect();
        let x: Vec<_> = state
            .voltages
            .iter()
            .flat_map(|it| [it.arg(), it.norm()])
            .collect();
        let drawn = drawn(&case, outlook.load, &x);
        let mut lacking: Vec<_> = drawn
            .chunks(2)
            .map(|it| Complex::new(it[0], it[1]))
            .collect();
        let mut ranges: Vec<_> = (case.buses.iter().map(|it| [it.v_min, it.v_max]))
            .enumerate()
            .collect();
        for (unit, output) in case.generators.iter().zip(&state.generation) {
            lacking[unit.bus] -= output;
            if let Some([first, last]) = unit.capability.filter(|_| *output != Complex::ZERO) {
                let share = (output.re - first[0]) / (last[0] - first[0]);
                let [least, most] = [1, 2].map(|at| first[at] + share * (last[at] - first[at]));
                if !(least - 2e-3..=most + 2e-3).contains(&output.im) {
                    return Err(format!("period {period} has {output} past a curve"));
                }
            }
        }
        for (line, flows) in case.dc_lines.iter().zip(&state.dc_flows) {
            for (bus, flow) in line.buses.into_iter().zip(flows) {
                lacking[bus] += flow;
            }
        }
        for (member, setpoints) in fleet.members.iter().zip(&outcome.setpoints) {
            let exchange = Complex::new(setpoints[period][0], setpoints[period][1]);
            // At a dead bus, nothing makes up for anything else.
            match x[2 * member.bus + 1] {
                0.0 => lacking.push(exchange),
                _ => lacking[member.bus] += exchange,
            }
            ranges.extend(member.supply_pu.map(|range| (member.bus, range)));
        }
        let overloads = case
            .branches
            .iter()
            .filter(|it| it.rate_mva > 0.0)
            .flat_map(|branch| {
                branch_powers(&case, branch, &x).map(|end| end.norm() - branch.rate_mva)
            });
        let outside = ranges
            .iter()
            .map(|&(bus, [low, high])| (low - x[2 * bus + 1]).max(x[2 * bus + 1] - high));
        let stated = state.violations;
        for (kind, stated, found, tolerance) in [
            (
                "overload",
                stated.overload_mva,
                overloads.fold(0.0, f64::max),
                2e-3,
            ),
            (
                "voltage",
                stated.voltage_pu,
                outside.fold(0.0, f64::max),
                2e-6,
            ),
            (
                "unserved MW",
                stated.unserved_mw,
                lacking.iter().map(|it| it.re.abs()).sum(),
                2e-3 * lacking.len() as f64,
            ),
            (
                "unserved Mvar",
                stated.unserved_mvar,
                lacking.iter().map(|it| it.im.abs()).sum(),
                2e-3 * lacking.len() as f64,
            ),
        ] {
            if (stated - found).abs() > tolerance {
                return Err(format!(
                    "period {period} states {stated} of {kind}, and has {found}"
                ));
            }
        }
    }
    Ok(())
}

/// One row for each of the function's values.
pub fn jacobian(function: impl Fn(&[f64]) -> Vec<f64>, x: &[f64]) -> Vec<Vec<f64>> {
    let mut rows = vec![Vec::new(); function(x).len()];
    for index in 0..x.len() {
        let [above, below] = [1e-6, -1e-6].map(|nudge| {
            let mut nudged = x.to_vec();
            nudged[index] += nudge;
            function(&nudged)
        });
        for (row, (above, below)) in rows.iter_mut().zip(above.iter().zip(below)) {
            row.push((above - below) / 2e-6);
        }
    }
    rows
}

/// Newton's method from a flat start, given only the setpoints and the generators' P and voltage.
fn power_flow(fleet: &Fleet, outcome: &Outcome, period: usize) -> Vec<f64> {
    let (case, state) = (&fleet.case, &outcome.periods[period]);
    let errors = |x: &[f64]| {
        let mut errors = drawn(case, fleet.outlooks[period].load, x);
        for (member, setpoints) in fleet.members.iter().zip(&outcome.setpoints) {
            errors[2 * member.bus] += setpoints[period][0];
            errors[2 * member.bus + 1] += setpoints[period][1];
        }
        for (unit, output) in case.generators.iter().zip(&state.generation) {
            errors[2 * unit.bus] -= output.re;
            errors[2 * unit.bus + 1] = x[2 * unit.bus + 1] - state.voltages[unit.bus].norm();
        }
        let slack = case
            .buses
            .iter()
            .position(|bus| bus.kind == BusKind::Reference)
            .unwrap();
        errors[2 * slack] = x[2 * slack];
        errors
    };
    let mut x = [0.0, 1.0].repeat(case.buses.len());
    for _ in 0..8 {
        let step = eliminate(jacobian(errors, &x), errors(&x));
        x.iter_mut().zip(step).for_each(|(x, step)| *x -= step);
    }
    assert!(errors(&x).iter().all(|error| error.abs() < 1e-8));
    x
}

fn eliminate(mut rows: Vec<Vec<f64>>, right: Vec<f64>) -> Vec<f64> {
    rows.iter_mut()
        .zip(right)
        .for_each(|(row, right)| row.push(right));
    for k in 0..rows.len() {
        let best = (k..rows.len()).max_by(|&a, &b| rows[a][k].abs().total_cmp(&rows[b][k].abs()));
        rows.swap(k, best.unwrap());
        let pivot: Vec<f64> = rows[k].iter().map(|entry| entry / rows[k][k]).collect();
        for row in &mut rows {
            let multiple = row[k];
            row.iter_mut()
                .zip(&pivot)
                .for_each(|(entry, pivot)| *entry -= multiple * pivot);
        }
        rows[k] = pivot;
    }
    rows.iter().map(|row| row[row.len() - 1]).collect()
}

#[test]
fn another_power_flow_finds_every_limit_met() {
    for seed in 0..6 {
        let mut fleet = Fleet::generated(2 + 4 * seed as usize, 6, seed);
        // The generated grid has no taps, phase shifts or shunts of its own.
        fleet.case.branches[0].ratio = 0.98;
        fleet.case.branches[2].shift_degrees = 2.0;
        fleet.case.buses[3].shunt = Complex::new(0.2, 1.5);
        let (case, outcome) = (&fleet.case, fleet.solve());
        assert_eq!(
            (outcome.ending, outcome.violations),
            (Ending::Optimal, Default::default())
        );
        let mut fullest = 0.0_f64;
        for (period, state) in outcome.periods.iter().enumerate() {
            let x = power_flow(&fleet, &outcome, period);
            for (branch, claimed) in case.branches.iter().zip(&state.flows) {
                for (power, claimed) in branch_powers(case, branch, &x).iter().zip(claimed) {
                    assert_near((power - claimed).norm(), 0.0, 0.01);
                    fullest = fullest.max(power.norm() / branch.rate_mva);
                }
            }
            let own = case
                .buses
                .iter()
                .map(|bus| [bus.v_min, bus.v_max])
                .enumerate();
            let supplies = fleet
                .members
                .iter()
                .map(|member| (member.bus, member.supply_pu.unwrap()));
            for (bus, [low, high]) in own.chain(supplies) {
                assert!((low - 1e-5..=high + 1e-5).contains(&x[2 * bus + 1]));
            }
            for (unit, output) in case.generators.iter().zip(&state.generation) {
                assert!((unit.p_min..=unit.p_max).contains(&output.re));
                assert!((unit.q_min..=unit.q_max).contains(&output.im));
            }
        }
        // The grid is congested, and yet no branch is overloaded.
        assert_near(fullest, 1.0, 1e-3);
    }
}
