//! How far a certified set goes in one period, by linear programming.

use summary::{Link, Period};

use crate::Rows;

/// The exchange of period `index` that lies furthest in `direction`, with the other periods free.
/// `None` if there is none, or no furthest.
pub fn furthest(
    periods: &[Period],
    links: &[Link],
    index: usize,
    direction: [f64; 2],
) -> Option<[f64; 2]> {
    let mut rows = Rows::default();
    // Where each period's columns begin.
    let mut firsts = vec![0];
    for (period, own) in periods.iter().enumerate() {
        for (normal, bound) in own.facets.iter() {
            rows.push((firsts[period]..).zip(normal.iter().copied()), bound);
        }
        firsts.push(firsts[period] + own.columns.len());
    }
    for link in links {
        let terms = link.terms.iter();
        rows.push(
            terms.map(|&(period, column, weight)| (firsts[period] + column, weight)),
            link.max,
        );
    }

    let (mut costs, first) = (vec![0.0; firsts[periods.len()]], firsts[index]);
    costs[first..first + 2].copy_from_slice(&direction.map(|part| -part));
    let point = rows.optimum(&costs)?;
    Some([point[first], point[first + 1]])
}
