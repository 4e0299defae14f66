//! The power flow's Jacobian, factored as L D U in blocks of two on the grid's own pattern.
//!
//! A bus's unknowns are its change in angle and its relative change in voltage, and its equations
//! are its P and its Q. Each pair is kept as one complex number. A bus that is held has "no change
//! in voltage" in place of its Q. The last live bus, the *root*, has the response in place of its angle.

use grid::Complex;

use crate::Transmission;
use crate::lanes::along;

/// A real 2×2 matrix, by its columns.
pub type Pair = [Complex; 2];

pub fn apply(matrix: &Pair, x: Complex) -> Complex {
    matrix[0] * x.re + matrix[1] * x.im
}

pub fn apply_transposed(matrix: &Pair, x: Complex) -> Complex {
    Complex::new(along(matrix[0], x), along(matrix[1], x))
}

fn times(a: &Pair, b: &Pair) -> Pair {
    [apply(a, b[0]), apply(a, b[1])]
}

fn subtract(sum: &mut Pair, [first, second]: Pair) {
    *sum = [sum[0] - first, sum[1] - second];
}

fn inverse([a, b]: Pair) -> Pair {
    let scale = (a.re * b.im - a.im * b.re).recip();
    [
        Complex::new(b.im, -a.im) * scale,
        Complex::new(-b.re, a.re) * scale,
    ]
}

#[derive(Clone)]
pub struct Equations {
    pub is_live: Vec<bool>,
    pub is_held: Vec<bool>,
    /// Each bus's share of the response.
    pub weights: Vec<f64>,
    /// For each branch.
    pub is_closed: Vec<bool>,
    /// The places of closed branches that have only this share of their admittance.
    pub fading: (Vec<usize>, f64),
}

/// One end of a branch.
#[derive(Clone, Copy, Default)]
pub struct End {
    pub power: Complex,
    /// The part of that in which the far bus takes part.
    pub across: Complex,
}

impl End {
    /// In the near bus's unknowns, and in the far one's.
    pub fn slopes(&self) -> [Pair; 2] {
        let turned = self.across * Complex::I;
        [
            [turned, 2.0 * self.power - self.across],
            [-turned, self.across],
        ]
    }

    /// The power once each bus's voltage has changed by this share of itself.
    pub fn after(&self, near: Complex, far: Complex) -> Complex {
        self.power * (1.0 + near).norm_sqr() + self.across * (1.0 + near) * (far - near).conj()
    }
}

pub struct Powers {
    /// Zero for a branch that isn't closed.
    pub ends: Vec<[End; 2]>,
    /// What each bus's shunt draws, and the same with its branches.
    pub shunts: Vec<Complex>,
    pub drawn: Vec<Complex>,
    /// About the Mvar that it takes to raise each bus by 1 pu. It scales a held bus's equation.
    pub stiffness: Vec<f64>,
}

impl Powers {
    pub fn at(grid: &Transmission, equations: &Equations, voltages: &[Complex]) -> Self {
        let mut shunts = vec![Complex::ZERO; voltages.len()];
        for (at, bus) in grid.buses.iter().enumerate() {
            if equations.is_live[at] {
                shunts[at] = bus.shunt.conj() * voltages[at].norm_sqr();
            }
        }
        let (mut drawn, mut stiffness) = (shunts.clone(), vec![1.0; voltages.len()]);
        let mut ends = vec![[End::default(); 2]; grid.branches.len()];
        let all = grid
            .branches
            .iter()
            .zip(&mut ends)
            .zip(&equations.is_closed);
        for (place, ((branch, ends), _)) in all.enumerate().filter(|it| *it.1.1) {
            let (fading, left) = &equations.fading;
            let share = if fading.contains(&place) { *left } else { 1.0 };
            for (side, end) in ends.iter_mut().enumerate() {
                let (near, far) = (branch.buses[side], branch.buses[1 - side]);
                end.across = share * branch.across[side] * voltages[near] * voltages[far].conj();
                end.power = share * branch.own[side] * voltages[near].norm_sqr() + end.across;
                drawn[near] += end.power;
                stiffness[near] += end.across.l1_norm();
            }
        }
        Self {
            ends,
            shunts,
            drawn,
            stiffness,
        }
    }
}

pub struct Factor {
    pub root: usize,
    /// The inverses of D.
    pub pivots: Vec<Pair>,
    /// Both in the order of the pattern's entries below its diagonal.
    pub lower: Vec<Pair>,
    pub upper: Vec<Pair>,
    /// The response's column of U, which is dense.
    pub response: Vec<Complex>,
}

impl Factor {
    pub fn new(grid: &Transmission, equations: &Equations, powers: &Powers) -> Self {
        Self::eliminate(Self::assemble(grid, equations, powers), grid)
    }

    /// The same with each mismatch over its bus's voltage, unless that is held.
    pub fn of_currents(
        grid: &Transmission,
        equations: &Equations,
        powers: &Powers,
        mismatches: &[Complex],
    ) -> Self {
        let mut it = Self::assemble(grid, equations, powers);
        for (bus, &mismatch) in mismatches.iter().enumerate() {
            if !equations.is_held[bus] {
                subtract(&mut it.pivots[bus], [mismatch * Complex::I, mismatch]);
            }
        }
        Self::eliminate(it, grid)
    }

    fn eliminate(mut it: Self, grid: &Transmission) -> Self {
        let (pattern, rows) = (&grid.pattern, grid.pattern.rows());
        for bus in 0..=it.root {
            if bus == it.root {
                it.pivots[bus][0] = std::mem::take(&mut it.response[bus]);
            }
            let (pivot, column) = (inverse(it.pivots[bus]), pattern.column(bus));
            let response = it.response[bus];
            for at in column.clone() {
                it.lower[at] = times(&it.lower[at], &pivot);
            }
            for at in column.clone() {
                let (row, lower, upper) = (rows[at] as usize, it.lower[at], it.upper[at]);
                subtract(&mut it.pivots[row], times(&lower, &upper));
                it.response[row] -= apply(&lower, response);
                let mut target = pattern.column(row).start;
                for (below, far) in (at + 1..column.end).zip(&rows[at + 1..]) {
                    target = pattern.seek(target, *far);
                    let fill = [
                        times(&it.lower[below], &upper),
                        times(&lower, &it.upper[below]),
                    ];
                    subtract(&mut it.lower[target], fill[0]);
                    subtract(&mut it.upper[target], fill[1]);
                }
                it.upper[at] = times(&pivot, &upper);
            }
            (it.pivots[bus], it.response[bus]) = (pivot, apply(&pivot, response));
        }
        it
    }

    fn assemble(grid: &Transmission, equations: &Equations, powers: &Powers) -> Self {
        let (size, below) = (grid.pattern.size(), grid.pattern.rows().len());
        let root = equations.is_live.iter().rposition(|it| *it);
        let shunts = powers.shunts.iter();
        let mut it = Self {
            root: root.expect("some bus is live"),
            pivots: shunts.map(|it| [Complex::ZERO, 2.0 * it]).collect(),
            lower: vec![Pair::default(); below],
            upper: vec![Pair::default(); below],
            response: equations.weights.iter().map(|it| (-it).into()).collect(),
        };
        for (branch, ends) in grid.branches.iter().zip(&powers.ends) {
            let position = grid.pattern.position(branch.buses[0], branch.buses[1]);
            for (side, end) in ends.iter().enumerate() {
                let (near, far) = (branch.buses[side], branch.buses[1 - side]);
                for (bus, mut slopes) in [near, far].into_iter().zip(end.slopes()) {
                    if bus == it.root {
                        slopes[0] = Complex::ZERO;
                    }
                    if equations.is_held[near] {
                        slopes = slopes.map(|it| it.re.into());
                    }
                    let sum = match side {
                        _ if bus == near => &mut it.pivots[near],
                        0 => &mut it.lower[position - size],
                        _ => &mut it.upper[position - size],
                    };
                    subtract(sum, slopes.map(|it| -it));
                }
            }
        }
        for (bus, pivot) in it.pivots.iter_mut().enumerate() {
            if !equations.is_live[bus] {
                *pivot = [Complex::ONE, Complex::I];
            } else if equations.is_held[bus] {
                pivot[1].im = powers.stiffness[bus];
            }
        }
        it
    }

    pub fn solve(&self, grid: &Transmission, x: &mut [Complex]) {
        let (pattern, rows) = (&grid.pattern, grid.pattern.rows());
        for bus in 0..=self.root {
            let own = x[bus];
            for at in pattern.column(bus) {
                x[rows[at] as usize] -= apply(&self.lower[at], own);
            }
        }
        for bus in (0..=self.root).rev() {
            let mut known = Complex::ZERO;
            for at in pattern.column(bus) {
                known += apply(&self.upper[at], x[rows[at] as usize]);
            }
            known += self.response[bus] * x[self.root].re;
            x[bus] = apply(&self.pivots[bus], x[bus]) - known;
        }
    }

    pub fn solve_transposed(&self, grid: &Transmission, x: &mut [Complex]) {
        let (pattern, rows) = (&grid.pattern, grid.pattern.rows());
        for bus in 0..=self.root {
            let own = x[bus];
            for at in pattern.column(bus) {
                x[rows[at] as usize] -= apply_transposed(&self.upper[at], own);
            }
            x[self.root].re -= along(self.response[bus], own);
            x[bus] = apply_transposed(&self.pivots[bus], own);
        }
        for bus in (0..=self.root).rev() {
            let mut known = Complex::ZERO;
            for at in pattern.column(bus) {
                known += apply_transposed(&self.lower[at], x[rows[at] as usize]);
            }
            x[bus] -= known;
        }
    }
}
