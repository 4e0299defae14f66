//! The few rows in which a trial's Jacobian differs from the intact grid's.
//!
//! With `E` picking those rows and `V` holding their changes, Woodbury's identity gives
//! `(J + E V)⁻¹ r = J⁻¹ (r − E c)`, where `c = (I + V J⁻¹ E)⁻¹ V J⁻¹ r`.

use grid::Complex;

use super::jacobian::Pair;
use super::{Point, Trial};
use crate::lanes::along;

/// A bus, and 1 for its P or *i* for its Q.
pub type Equation = (usize, Complex);

#[derive(Default)]
pub struct Correction {
    pub equations: Vec<Equation>,
    /// Of `V`: the equation's place, a bus, and the coefficients of its unknowns.
    entries: Vec<(usize, usize, Complex)>,
    /// By rows, `I + V J⁻¹ E`, and then its inverse.
    matrix: Vec<f64>,
    sums: Vec<f64>,
}

impl Correction {
    pub fn begin(&mut self, point: &Point, trial: &Trial, root: usize) {
        self.equations.clear();
        self.entries.clear();
        for (place, end, bus) in point.opened(trial.outage) {
            self.add_end(point, (place, end), Complex::ONE, -1.0);
            if !point.equations.is_held[bus] || trial.released.contains(&bus) {
                self.add_end(point, (place, end), Complex::I, -1.0);
            }
        }
        for &bus in &trial.released {
            for &end in &point.topology.ends[bus] {
                self.add_end(point, end, Complex::I, 1.0);
            }
            let own = 2.0 * point.powers.shunts[bus].im - point.powers.stiffness[bus];
            self.add((bus, Complex::I), bus, Complex::new(0.0, own));
        }
        for entry in self.entries.iter_mut().filter(|it| it.1 == root) {
            entry.2.re = 0.0;
        }
        for &(bus, weight) in &trial.unweighted {
            self.add((bus, Complex::ONE), root, weight.into());
        }
        self.matrix.clear();
        self.matrix.resize(self.equations.len().pow(2), 0.0);
    }

    fn add_end(&mut self, point: &Point, (place, end): (usize, usize), axis: Complex, sign: f64) {
        let buses = point.grid.branches[place].buses;
        let slopes: [Pair; 2] = point.powers.ends[place][end].slopes();
        for (bus, slopes) in [buses[end], buses[1 - end]].into_iter().zip(slopes) {
            let row = Complex::new(along(slopes[0], axis), along(slopes[1], axis));
            self.add((buses[end], axis), bus, sign * row);
        }
    }

    fn add(&mut self, equation: Equation, bus: usize, coefficients: Complex) {
        let known = self.equations.iter().position(|it| *it == equation);
        let place = known.unwrap_or(self.equations.len());
        if known.is_none() {
            self.equations.push(equation);
        }
        self.entries.push((place, bus, coefficients));
    }

    /// Those whose equations change, or whose unknowns those read.
    pub fn buses(&self) -> impl Iterator<Item = usize> {
        let read = self.entries.iter().map(|it| it.1);
        read.chain(self.equations.iter().map(|it| it.0))
    }

    /// Sets `sums` to `V x`.
    fn read(&mut self, x: impl Fn(usize) -> Complex) {
        self.sums.clear();
        self.sums.resize(self.equations.len(), 0.0);
        for &(place, bus, coefficients) in &self.entries {
            self.sums[place] += along(coefficients, x(bus));
        }
    }

    /// Takes one column of `J⁻¹ E`.
    pub fn set_column(&mut self, column: usize, x: impl Fn(usize) -> Complex) {
        let size = self.equations.len();
        if column < size {
            self.read(x);
            for (row, sum) in self.sums.iter().enumerate() {
                self.matrix[row * size + column] = sum + f64::from(row == column);
            }
        }
    }

    /// Once it has every column. This is Gauss and Jordan's method, in place.
    pub fn invert(&mut self) {
        let (size, matrix) = (self.equations.len(), &mut self.matrix);
        let mut swaps = Vec::with_capacity(size);
        for at in 0..size {
            let height = |row: &usize| matrix[row * size + at].abs();
            let best = (at..size).max_by(|a, b| height(a).total_cmp(&height(b)));
            swaps.extend(best);
            (0..size).for_each(|column| matrix.swap(at * size + column, swaps[at] * size + column));
            let scale = std::mem::replace(&mut matrix[at * size + at], 1.0).recip();
            matrix[at * size..][..size]
                .iter_mut()
                .for_each(|it| *it *= scale);
            for row in (0..size).filter(|row| *row != at) {
                let share = std::mem::take(&mut matrix[row * size + at]);
                for column in 0..size {
                    matrix[row * size + column] -= share * matrix[at * size + column];
                }
            }
        }
        for (at, other) in swaps.into_iter().enumerate().rev() {
            (0..size).for_each(|row| matrix.swap(row * size + at, row * size + other));
        }
    }

    /// Given `J⁻¹ r`, the entries of `E c`.
    pub fn of(&mut self, x: impl Fn(usize) -> Complex) -> impl Iterator<Item = (usize, Complex)> {
        self.read(x);
        let rows = self.matrix.chunks(self.equations.len().max(1));
        rows.zip(&self.equations).map(|(row, (bus, axis))| {
            let products = row.iter().zip(&self.sums).map(|(a, b)| a * b);
            (*bus, axis * products.sum::<f64>())
        })
    }
}
