//! Newton's method on the power balance, with dense matrices. It is slow, and easy to check.

use crate::{Branch, Complex, Network};

#[derive(Clone, Debug)]
pub struct Solution {
    pub voltages: Vec<Complex>,
    /// For each branch, the size of the current at its from end and its to end.
    pub currents: Vec<[f64; 2]>,
    pub exchange: Complex,
}

impl Solution {
    /// Whether every voltage and current is within its limit.
    pub fn is_within_limits(&self, network: &Network) -> bool {
        let mut voltages = network.buses.iter().zip(&self.voltages);
        let mut currents = network.branches.iter().zip(&self.currents);
        voltages.all(|(bus, voltage)| (bus.v_min..=bus.v_max).contains(&voltage.norm()))
            && currents
                .all(|(branch, ends)| ends[0] <= branch.limits[0] && ends[1] <= branch.limits[1])
    }
}

/// The currents into a branch, by following the circuit through its ideal transformer.
fn end_currents(branch: &Branch, voltages: &[Complex]) -> [Complex; 2] {
    let (inner, far) = (voltages[branch.from] / branch.tap, voltages[branch.to]);
    let series = (inner - far) / branch.impedance;
    [
        (series + inner * branch.shunts[0]) / branch.tap.conj(),
        far * branch.shunts[1] - series,
    ]
}

/// The current that each bus sends into the network.
fn bus_currents(network: &Network, voltages: &[Complex]) -> Vec<Complex> {
    let mut currents: Vec<Complex> = network
        .buses
        .iter()
        .zip(voltages)
        .map(|(bus, v)| bus.shunt * v)
        .collect();
    for branch in &network.branches {
        let [from, to] = end_currents(branch, voltages);
        currents[branch.from] += from;
        currents[branch.to] += to;
    }
    currents
}

/// The interface voltage, carried through the taps of a spanning tree.
fn start(network: &Network, interface_voltage: f64) -> Vec<Complex> {
    let mut voltages = vec![None; network.buses.len()];
    voltages[0] = Some(Complex::from(interface_voltage));
    while voltages.contains(&None) {
        for branch in &network.branches {
            match (voltages[branch.from], voltages[branch.to]) {
                (Some(from), None) => voltages[branch.to] = Some(from / branch.tap),
                (None, Some(to)) => voltages[branch.from] = Some(to * branch.tap),
                _ => {}
            }
        }
    }
    voltages.into_iter().flatten().collect()
}

/// Solves a case, or gives `None` if Newton's method doesn't converge.
pub fn newton(
    network: &Network,
    injections: &[Complex],
    interface_voltage: f64,
) -> Option<Solution> {
    let size = network.buses.len();
    let mut voltages = start(network, interface_voltage);
    for _ in 0..40 {
        let currents = bus_currents(network, &voltages);
        // Each unknown is the real or imaginary part of a voltage. The last column is the mismatch.
        let mut columns: Vec<Vec<Complex>> = Vec::new();
        for (bus, direction) in (1..size).flat_map(|bus| [(bus, Complex::ONE), (bus, Complex::I)]) {
            let mut step = vec![Complex::ZERO; size];
            step[bus] = direction;
            let change = bus_currents(network, &step);
            columns.push(
                (1..size)
                    .map(|at| step[at] * currents[at].conj() + voltages[at] * change[at].conj())
                    .collect(),
            );
        }
        columns.push(
            (1..size)
                .map(|at| injections[at] - voltages[at] * currents[at].conj())
                .collect(),
        );
        let part = |row: usize, cell: Complex| [cell.re, cell.im][row % 2];
        let rows = (0..2 * size - 2).map(|row| {
            columns
                .iter()
                .map(|column| part(row, column[row / 2]))
                .collect()
        });
        let steps = solve_dense(rows.collect());
        for (voltage, step) in voltages[1..].iter_mut().zip(steps.chunks(2)) {
            *voltage += Complex::new(step[0], step[1]);
        }
        if steps.iter().all(|step| step.abs() < 1e-11) {
            let ends = network
                .branches
                .iter()
                .map(|branch| end_currents(branch, &voltages).map(Complex::norm));
            let exchange = voltages[0] * bus_currents(network, &voltages)[0].conj() - injections[0];
            return Some(Solution {
                currents: ends.collect(),
                exchange,
                voltages,
            });
        }
    }
    None
}

/// Gauss-Jordan elimination with row pivoting. Each row ends with its right-hand side.
fn solve_dense(mut rows: Vec<Vec<f64>>) -> Vec<f64> {
    let size = rows.len();
    for at in 0..size {
        let largest = (at..size).max_by(|&a, &b| rows[a][at].abs().total_cmp(&rows[b][at].abs()));
        rows.swap(at, largest.unwrap_or(at));
        let pivot: Vec<f64> = rows[at].iter().map(|cell| cell / rows[at][at]).collect();
        for row in &mut rows {
            let factor = row[at];
            row.iter_mut()
                .zip(&pivot)
                .for_each(|(cell, pivot)| *cell -= factor * pivot);
        }
        rows[at] = pivot;
    }
    rows.iter().map(|row| row[size]).collect()
}
