//! How far a certified set goes in one period, by linear programming.

use clarabel::algebra::CscMatrix;
use clarabel::solver::{DefaultSettings, DefaultSolver, IPSolver, NonnegativeConeT, SolverStatus};
use summary::{Link, Period};

/// The exchange of period `index` that lies furthest in `direction`, with the other periods free.
/// `None` if there is none, or no furthest.
pub fn furthest(
    periods: &[Period],
    links: &[Link],
    index: usize,
    direction: [f64; 2],
) -> Option<[f64; 2]> {
    let (mut rows, mut columns, mut values, mut bounds) = (vec![], vec![], vec![], vec![]);
    let mut add = |terms: &mut dyn Iterator<Item = (usize, f64)>, bound: f64| {
        for (column, value) in terms.filter(|(_, value)| *value != 0.0) {
            rows.push(bounds.len());
            columns.push(column);
            values.push(value);
        }
        bounds.push(bound);
    };
    // Where each period's columns begin.
    let mut firsts = vec![0];
    for (period, own) in periods.iter().enumerate() {
        for (normal, bound) in own.facets.iter() {
            add(&mut (firsts[period]..).zip(normal.iter().copied()), bound);
        }
        firsts.push(firsts[period] + own.columns.len());
    }
    for link in links {
        let terms = link.terms.iter();
        add(
            &mut terms.map(|&(period, column, weight)| (firsts[period] + column, weight)),
            link.max,
        );
    }

    let (height, width, first) = (bounds.len(), firsts[periods.len()], firsts[index]);
    let mut costs = vec![0.0; width];
    costs[first..first + 2].copy_from_slice(&direction.map(|part| -part));
    let matrix = CscMatrix::new_from_triplets(height, width, rows, columns, values);
    let settings = DefaultSettings {
        verbose: false,
        ..DefaultSettings::default()
    };
    let (quadratic, cones) = (CscMatrix::zeros((width, width)), [NonnegativeConeT(height)]);
    let mut solver =
        DefaultSolver::new(&quadratic, &costs, &matrix, &bounds, &cones, settings).ok()?;
    solver.solve();
    let solution = solver.solution;
    matches!(
        solution.status,
        SolverStatus::Solved | SolverStatus::AlmostSolved
    )
    .then(|| [solution.x[first], solution.x[first + 1]])
}
