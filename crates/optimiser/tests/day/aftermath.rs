//! A second power flow after a contingency: dense, from the case's raw numbers, and with numerical derivatives.

use flexgate_optimiser::{Contingency, Outcome};
use grid::Complex;
use grid::matpower::{Bus, Case};
use summary::{Element, Kind};

use crate::ac::{branch_powers, drawn};
use crate::fleet::Fleet;

pub struct Aftermath {
    /// By branch's row, with zero for one that carries nothing.
    pub loadings_mva: Vec<f64>,
    /// The furthest that any generator's share takes it past a limit.
    pub excess_mw: f64,
    pub buses_lost: usize,
    /// A bus that is lost keeps its own.
    pub voltages_pu: Vec<f64>,
}

/// For each bus, the first of those that it is connected to.
fn parts(case: &Case) -> Vec<usize> {
    let mut labels = Vec::from_iter(0..case.buses.len());
    for branch in case
        .branches
        .iter()
        .cycle()
        .take(labels.len() * case.branches.len())
    {
        let least = labels[branch.from].min(labels[branch.to]);
        (labels[branch.from], labels[branch.to]) = (least, least);
    }
    labels
}

/// Whether each bus is in the largest part of its island.
fn largest_parts(case: &Case, islands: &[usize]) -> Vec<bool> {
    let labels = parts(case);
    let size = |label: &usize| labels.iter().filter(|it| *it == label).count();
    let largest = |island| {
        (0..labels.len())
            .rev()
            .filter(|it| islands[*it] == island)
            .max_by_key(size)
    };
    labels
        .iter()
        .zip(islands)
        .map(|(it, island)| Some(*it) == largest(*island))
        .collect()
}

fn newton(mut x: Vec<f64>, equations: impl Fn(&[f64]) -> Vec<f64>) -> Option<Vec<f64>> {
    for _ in 0..20 {
        let left = equations(&x);
        if left.iter().all(|it| it.abs() < 1e-6) {
            return Some(x);
        }
        let mut rows = vec![Vec::new(); x.len()];
        for column in 0..x.len() {
            let mut moved = x.clone();
            moved[column] += 1e-7;
            for (row, (new, old)) in rows.iter_mut().zip(equations(&moved).iter().zip(&left)) {
                row.push((new - old) / 1e-7);
            }
        }
        rows.iter_mut().zip(left).for_each(|(row, it)| row.push(it));
        for at in 0..x.len() {
            let best =
                (at..x.len()).max_by(|a, b| rows[*a][at].abs().total_cmp(&rows[*b][at].abs()));
            rows.swap(at, best?);
            let pivot = rows[at].clone();
            for (_, row) in rows.iter_mut().enumerate().filter(|it| it.0 != at) {
                let share = row[at] / pivot[at];
                row.iter_mut()
                    .zip(&pivot)
                    .for_each(|(it, by)| *it -= share * by);
            }
        }
        for (at, (x, row)) in x.iter_mut().zip(&rows).enumerate() {
            *x -= row[rows.len()] / row[at];
        }
    }
    None
}

/// `None` if it finds no power flow.
pub fn aftermath(
    fleet: &Fleet,
    outcome: &Outcome,
    period: usize,
    trips: &Contingency,
) -> Option<Aftermath> {
    with_q_limits(fleet, outcome, period, trips, None)
}

/// With a list, generators keep their limits on Q. It has the buses that give their least or most so far,
/// and the round, since those can go round in a circle.
pub fn with_q_limits(
    fleet: &Fleet,
    outcome: &Outcome,
    period: usize,
    trips: &Contingency,
    limited: Option<(&[(usize, usize)], usize)>,
) -> Option<Aftermath> {
    let (whole, outlook, state) = (
        &fleet.case,
        &fleet.outlooks[period],
        &outcome.periods[period],
    );
    let is_closed =
        |row: &usize| !outlook.branches_out.contains(row) && !trips.branches.contains(row);
    let mut case = whole.clone();
    let planned = (0..whole.branches.len()).filter(|row| !outlook.branches_out.contains(row));
    case.branches = planned.map(|row| whole.branches[row].clone()).collect();
    let islands = parts(&case);
    let closed = (0..whole.branches.len()).filter(is_closed);
    case.branches = closed.map(|row| whole.branches[row].clone()).collect();
    let (is_live, size) = (largest_parts(&case, &islands), case.buses.len());
    let runs = |row: &usize| {
        let is_out = outlook.generators_out.contains(row) || trips.generators.contains(row);
        !is_out && is_live[case.generators[*row].bus]
    };
    let running = Vec::from_iter((0..case.generators.len()).filter(runs));
    // From the manual, and MATPOWER's: a load only draws, at one power factor, and keeps its power.
    let is_load = |row: usize| {
        let unit = &case.generators[row];
        unit.p_min < 0.0 && unit.p_max == 0.0 && unit.q_min * unit.q_max == 0.0
    };
    let is_idle = |row: usize| {
        case.generators[row].p_max > 0.0 && outlook.output_range(&case, row) == [0.0; 2]
    };
    let stated = |row: usize| {
        fleet
            .rules
            .responses
            .get(row)
            .filter(|_| !is_idle(row))
            .map_or(0.0, |it| *it)
    };
    let island = |row: usize| islands[case.generators[row].bus];
    let weight = |row: usize| match running
        .iter()
        .any(|it| island(*it) == island(row) && stated(*it) > 0.0)
    {
        true => stated(row),
        false if is_load(row) => 0.0,
        false => outlook.output_range(&case, row)[1] - outlook.output_range(&case, row)[0],
    };
    let (mut given, mut is_held) = (vec![Complex::ZERO; size], vec![false; size]);
    let (mut weights, mut q_ranges) = (vec![0.0; size], vec![[0.0; 2]; size]);
    for &row in &running {
        let unit = &case.generators[row];
        given[unit.bus] += state.generation[row];
        weights[unit.bus] += weight(row);
        let [least, most] = match is_load(row) || is_idle(row) {
            true => [state.generation[row].im; 2],
            false => [unit.q_min, unit.q_max],
        };
        is_held[unit.bus] |= most > least;
        q_ranges[unit.bus][0] += least;
        q_ranges[unit.bus][1] += most;
    }
    for &(bus, side) in limited.unwrap_or_default().0 {
        (given[bus].im, is_held[bus]) = (q_ranges[bus][side], false);
    }
    let generated = given.clone();
    for (row, (line, flows)) in case.dc_lines.iter().zip(&state.dc_flows).enumerate() {
        if !trips.dc_lines.contains(&row) && line.buses.iter().all(|bus| is_live[*bus]) {
            line.buses
                .iter()
                .zip(flows)
                .for_each(|(bus, flow)| given[*bus] -= flow);
        }
    }
    for (member, setpoints) in fleet.members.iter().zip(&outcome.setpoints) {
        given[member.bus] -= Complex::new(setpoints[period][0], setpoints[period][1]);
    }
    // What was unserved stays so.
    for breach in &state.breaches {
        let is_here = |bus: &Bus| breach.element == Element::Bus(bus.id);
        match (breach.kind, case.buses.iter().position(is_here)) {
            (Kind::UnservedP, Some(bus)) => given[bus].re += breach.excess,
            (Kind::UnservedQ, Some(bus)) => given[bus].im += breach.excess,
            _ => {}
        }
    }
    let polar = state.voltages.iter().flat_map(|it| [it.arg(), it.norm()]);
    let is_beside = |a: usize, b: usize| is_live[a] && islands[a] == islands[b];
    let references =
        (0..size).filter(|bus| (0..size).find(|it| is_beside(*it, *bus)) == Some(*bus));
    let references = Vec::from_iter(references);
    let response = |bus: usize| {
        2 * size
            + references
                .iter()
                .position(|it| is_beside(*it, bus))
                .unwrap()
    };
    let first = Vec::from_iter(polar.chain(references.iter().map(|_| 0.0)));
    let x = newton(first.clone(), |x| {
        let mut left = drawn(&case, outlook.load, &x[..2 * size]);
        for (bus, left) in left.chunks_mut(2).enumerate() {
            left[0] -= given[bus].re + weights[bus] * x[response(bus)];
            left[1] -= given[bus].im;
            for axis in [0, 1]
                .into_iter()
                .filter(|it| !is_live[bus] || *it == 1 && is_held[bus])
            {
                left[axis] = x[2 * bus + axis] - first[2 * bus + axis];
            }
        }
        left.extend(references.iter().map(|bus| x[2 * bus] - first[2 * bus]));
        left
    })?;
    if let Some((limited, round)) = limited {
        let needed = drawn(&case, outlook.load, &x[..2 * size]);
        let is_limited = |&(bus, side): &(usize, usize)| {
            let (sign, q) = (
                [-1.0, 1.0][side],
                needed[2 * bus + 1] - given[bus].im + generated[bus].im,
            );
            let sags = round > 6 || sign * (x[2 * bus + 1] - first[2 * bus + 1]) < 1e-4;
            is_held[bus] && sign * (q - q_ranges[bus][side]) > 0.5
                || limited.contains(&(bus, side)) && sags
        };
        let next = Vec::from_iter((0..2 * size).map(|it| (it / 2, it % 2)).filter(is_limited));
        if next != limited {
            return with_q_limits(fleet, outcome, period, trips, Some((&next, round + 1)));
        }
    }
    let loading = |(row, branch)| {
        let [from, to] = branch_powers(&case, branch, &x);
        from.norm().max(to.norm()) * f64::from(is_closed(&row) && is_live[branch.from])
    };
    let excess = |&row: &usize| {
        let [least, most] = outlook.output_range(&case, row);
        let output = state.generation[row].re + weight(row) * x[response(case.generators[row].bus)];
        (output - most).max(least - output)
    };
    Some(Aftermath {
        loadings_mva: whole.branches.iter().enumerate().map(loading).collect(),
        excess_mw: running.iter().map(excess).fold(0.0, f64::max),
        voltages_pu: x.iter().skip(1).step_by(2).copied().collect(),
        buses_lost: is_live.iter().filter(|it| !**it).count(),
    })
}
