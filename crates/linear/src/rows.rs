//! A linear program.

use clarabel::algebra::CscMatrix;
use clarabel::solver::{
    DefaultSettings, DefaultSolution, DefaultSolver, IPSolver, NonnegativeConeT, SolverStatus,
};

/// The constraints `A x <= b` of a sparse linear program.
#[derive(Default)]
pub struct Rows {
    rows: Vec<usize>,
    columns: Vec<usize>,
    values: Vec<f64>,
    bounds: Vec<f64>,
}

impl Rows {
    pub fn push(&mut self, terms: impl IntoIterator<Item = (usize, f64)>, bound: f64) {
        for (column, value) in terms.into_iter().filter(|(_, value)| *value != 0.0) {
            self.rows.push(self.bounds.len());
            self.columns.push(column);
            self.values.push(value);
        }
        self.bounds.push(bound);
    }

    /// The most by which a point passes any row.
    pub fn breach(&self, point: &[f64]) -> f64 {
        let mut rests = self.bounds.clone();
        for ((&row, &column), value) in self.rows.iter().zip(&self.columns).zip(&self.values) {
            rests[row] -= value * point[column];
        }
        -rests.into_iter().fold(0.0, f64::min)
    }

    /// The solver's last iterate, which the caller must check.
    pub fn minimise(&self, costs: &[f64], gap: f64) -> Option<Vec<f64>> {
        let point = self.solve(costs, gap)?.x;
        point.iter().all(|it| it.is_finite()).then_some(point)
    }

    /// `None` if no point keeps the rows, or none is cheapest.
    pub fn optimum(&self, costs: &[f64]) -> Option<Vec<f64>> {
        let DefaultSolution { status, x, .. } = self.solve(costs, 1e-8)?;
        matches!(status, SolverStatus::Solved | SolverStatus::AlmostSolved).then_some(x)
    }

    fn solve(&self, costs: &[f64], gap: f64) -> Option<DefaultSolution<f64>> {
        let (height, width) = (self.bounds.len(), costs.len());
        let matrix = CscMatrix::new_from_triplets(
            height,
            width,
            self.rows.clone(),
            self.columns.clone(),
            self.values.clone(),
        );
        let settings = DefaultSettings {
            verbose: false,
            tol_feas: 1e-10,
            tol_gap_abs: gap,
            ..DefaultSettings::default()
        };
        let (quadratic, cones) = (CscMatrix::zeros((width, width)), [NonnegativeConeT(height)]);
        let mut solver =
            DefaultSolver::new(&quadratic, costs, &matrix, &self.bounds, &cones, settings).ok()?;
        solver.solve();
        Some(solver.solution)
    }
}
