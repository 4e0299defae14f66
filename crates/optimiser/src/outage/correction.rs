//! The few rows in which a trial's Jacobian differs from the intact grid's.
//!
//! With `E` picking those rows and `V` holding their changes, Woodbury's identity gives
//! `(J + E V)⁻¹ r = J⁻¹ (r − E c)`, where `c = (I + V J⁻¹ E)⁻¹ V J⁻¹ r`.
//!
//! Releasing a bus changes its row in the same way in every trial. So where many are released, their part of
//! `V J⁻¹ E` is *shared* between trials, and only the rest is the trial's *own*.

use grid::Complex;

use super::{Point, Trial};
use crate::lanes::*;

/// With no more released buses than this, nothing is shared.
const FEW_RELEASED: usize = 2;

/// A bus, and 1 for its P or *i* for its Q.
pub type Equation = (usize, Complex);

#[derive(Default)]
pub struct Correction {
    /// Its own come first. One of those may be a shared one too.
    equations: Vec<Equation>,
    own: usize,
    /// Of `V`: the equation's place, a bus, and the coefficients of its unknowns.
    entries: Vec<(usize, usize, Complex)>,
    /// By columns, `I + V J⁻¹ E`, and then its inverse but for the `swaps` of its rows.
    matrix: Vec<F64s>,
    swaps: Vec<usize>,
    sums: Vec<f64>,
    column: Vec<F64s>,
}

/// What one end of a branch adds to an equation: buses, and the coefficients of their unknowns.
fn of_end(point: &Point, (place, end): (usize, usize), axis: Complex) -> [(usize, Complex); 2] {
    let buses = point.grid.branches[place].buses;
    let [near, far] = (point.powers.ends[place][end].slopes())
        .map(|it| Complex::new(along(it[0], axis), along(it[1], axis)));
    [(buses[end], near), (buses[1 - end], far)]
}

/// The root has the response in place of its angle.
fn without_angle_of(root: usize, (bus, it): (usize, Complex)) -> (usize, Complex) {
    (
        bus,
        Complex::new(if bus == root { 0.0 } else { it.re }, it.im),
    )
}

/// The same for the change in a bus's equation for Q when it gives up its voltage.
pub fn of_release(point: &Point, bus: usize, root: usize, mut each: impl FnMut(usize, Complex)) {
    let mut own = Complex::I * (2.0 * point.powers.shunts[bus].im - point.powers.stiffness[bus]);
    for &end in &point.topology.ends[bus] {
        let [near, far] = of_end(point, end, Complex::I).map(|it| without_angle_of(root, it));
        own += near.1;
        if point.topology.is_closed[end.0] {
            each(far.0, far.1);
        }
    }
    each(bus, own);
}

impl Correction {
    pub fn begin(&mut self, point: &Point, trial: &Trial, root: usize) {
        self.equations.clear();
        self.entries.clear();
        for (place, end, bus) in point.opened(trial.outage) {
            let has_q = !point.equations.is_held[bus] || trial.released.contains(&bus);
            for axis in [Complex::ONE, Complex::I]
                .into_iter()
                .take(1 + usize::from(has_q))
            {
                for entry in of_end(point, (place, end), axis) {
                    let (at, coefficients) = without_angle_of(root, entry);
                    self.add((bus, axis), at, -coefficients);
                }
            }
        }
        for &(bus, weight) in &trial.unweighted {
            self.add((bus, Complex::ONE), root, weight.into());
        }
        let are_few = trial.released.len() <= FEW_RELEASED;
        for &bus in trial.released.iter().filter(|_| are_few) {
            of_release(point, bus, root, |at, it| {
                self.add((bus, Complex::I), at, it)
            });
        }
        self.own = self.equations.len();
        for &bus in trial.released.iter().filter(|_| !are_few) {
            let place = self.equations.len();
            of_release(point, bus, root, |at, it| {
                self.entries.push((place, at, it))
            });
            self.equations.push((bus, Complex::I));
        }
        self.matrix.clear();
        (self.matrix).resize(self.equations.len() * self.height(), F64s::ZERO);
    }

    /// Of a column, in vectors.
    fn height(&self) -> usize {
        self.equations.len().div_ceil(LANES)
    }

    fn add(&mut self, equation: Equation, bus: usize, coefficients: Complex) {
        let known = self.equations.iter().position(|it| *it == equation);
        let place = known.unwrap_or(self.equations.len());
        if known.is_none() {
            self.equations.push(equation);
        }
        self.entries.push((place, bus, coefficients));
    }

    pub fn own(&self) -> &[Equation] {
        &self.equations[..self.own]
    }

    /// The buses of the other equations.
    pub fn shared(&self) -> impl ExactSizeIterator<Item = usize> {
        self.equations[self.own..].iter().map(|it| it.0)
    }

    /// Those whose equations change, or whose unknowns those read.
    pub fn buses(&self) -> impl Iterator<Item = usize> {
        let read = self.entries.iter().map(|it| it.1);
        read.chain(self.equations.iter().map(|it| it.0))
    }

    /// The entries of `V` in a row of its own.
    pub fn row(&self, row: usize) -> impl Iterator<Item = (usize, Complex)> {
        let own = self.entries.iter().take_while(|it| it.0 < self.own);
        own.filter(move |it| it.0 == row).map(|it| (it.1, it.2))
    }

    /// Sets `sums` to `V x`.
    fn read(&mut self, x: impl Fn(usize) -> Complex) {
        self.sums.clear();
        self.sums.resize(self.equations.len(), 0.0);
        for &(place, bus, coefficients) in &self.entries {
            self.sums[place] += along(coefficients, x(bus));
        }
    }

    /// Takes an entry of `V J⁻¹ E`.
    fn set(&mut self, row: usize, column: usize, value: f64) {
        let at = column * self.height() + row / LANES;
        self.matrix[at].0[row % LANES] = value + f64::from(row == column);
    }

    /// Takes a column of `J⁻¹ E`, if that is one of its own.
    pub fn set_column(&mut self, column: usize, x: impl Fn(usize) -> Complex) {
        if column < self.own {
            self.read(x);
            (0..self.sums.len()).for_each(|row| self.set(row, column, self.sums[row]));
        }
    }

    /// Takes a row of `V J⁻¹`, if that is one of its own.
    pub fn set_row(&mut self, row: usize, x: impl Fn(usize) -> Complex) {
        let own = self.own;
        for column in (own..self.equations.len()).filter(|_| row < own) {
            self.set(row, column, x(self.equations[column].0).im);
        }
    }

    /// Takes the shared entries. A column is asked for by its place among the shared, and then each of its rows.
    pub fn set_shared<C: Fn(usize) -> f32>(&mut self, shared: impl Fn(usize) -> C) {
        let (own, size) = (self.own, self.equations.len());
        for column in own..size {
            let entries = shared(column - own);
            (own..size).for_each(|row| self.set(row, column, entries(row - own).into()));
        }
    }

    /// Once it has every entry. This is Gauss and Jordan's method on the columns, in place.
    #[inline(always)]
    pub fn invert<S: Simd>(&mut self, simd: S) {
        let (size, height, matrix) = (self.equations.len(), self.height(), &mut self.matrix);
        self.swaps.clear();
        for at in 0..size {
            let (part, lane) = (at / LANES, at % LANES);
            let entry = |column: &usize| matrix[column * height + part].0[lane];
            let best = (at..size).max_by(|a, b| entry(a).abs().total_cmp(&entry(b).abs()));
            let best = best.unwrap_or(at);
            let scale = entry(&best).recip();
            self.swaps.push(best);
            self.column.clear();
            for part in 0..height {
                let own = matrix[best * height + part].load(simd) * scale;
                matrix[best * height + part] = matrix[at * height + part];
                self.column.push(own.into());
            }
            // The 1 takes away each other column's old entry.
            self.column[part].0[lane] = scale + 1.0;
            for column in matrix.chunks_exact_mut(height) {
                let share = -column[part].0[lane];
                for (own, pivot) in column.iter_mut().zip(&self.column) {
                    own.store(pivot.load(simd).mul_add(share, own.load(simd)));
                }
            }
            for (own, pivot) in matrix[at * height..].iter_mut().zip(&self.column) {
                *own = *pivot;
            }
            matrix[at * height + part].0[lane] = scale;
        }
    }

    /// Takes `J⁻¹ r`, and finds `c`.
    #[inline(always)]
    pub fn solve<S: Simd>(&mut self, simd: S, x: impl Fn(usize) -> Complex) {
        self.read(x);
        let height = self.height();
        for part in 0..height {
            let mut sum = zero(simd);
            for (column, factor) in self.sums.iter().enumerate() {
                sum = (self.matrix[column * height + part].load(simd)).mul_add(*factor, sum);
            }
            self.column[part].store(sum);
        }
        for (row, sum) in self.sums.iter_mut().enumerate() {
            *sum = self.column[row / LANES].0[row % LANES];
        }
        for (at, other) in self.swaps.iter().enumerate().rev() {
            self.sums.swap(at, *other);
        }
    }

    /// The entries of `E c`.
    pub fn solved(&self) -> impl Iterator<Item = (usize, Complex)> {
        let each = self.equations.iter().zip(&self.sums);
        each.map(|((bus, axis), value)| (*bus, axis * value))
    }

    pub fn clear(&mut self) {
        self.equations.clear();
        self.entries.clear();
        self.own = 0;
    }
}
