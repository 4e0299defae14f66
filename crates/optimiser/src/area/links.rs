//! A summary's links, rearranged by period for the Newton step.

use summary::Summary;

use crate::sparse::Pattern;

pub struct Links {
    /// Sorted by their last period, which keeps a chain's factor banded.
    pub bounds: Vec<f64>,
    pub periods: Vec<Terms>,
    /// Two links are neighbours when they share a period.
    pub pattern: Pattern,
}

/// The links that involve one period.
#[derive(Clone, Default)]
pub struct Terms {
    pub links: Vec<u32>,
    /// For each of those links, a coefficient for each of the period's columns.
    pub coefficients: Vec<f64>,
}

impl Links {
    pub fn new(summary: &Summary) -> Self {
        let mut sorted: Vec<_> = summary.links.iter().collect();
        sorted.sort_by_cached_key(|link| {
            let last = link.terms.iter().map(|term| term.0).max();
            (last, link.terms.len())
        });
        let mut periods = vec![Terms::default(); summary.periods.len()];
        for (index, link) in (0..).zip(&sorted) {
            for &(period, column, coefficient) in &link.terms {
                let width = summary.periods[period].columns.len();
                let terms = &mut periods[period];
                if terms.links.last() != Some(&index) {
                    terms.links.push(index);
                    terms.coefficients.resize(terms.links.len() * width, 0.0);
                }
                terms.coefficients[(terms.links.len() - 1) * width + column] += coefficient;
            }
        }
        // Eliminating a period's first link fills in the pairs among its others.
        let pairs = periods.iter().flat_map(|terms| {
            let links = terms.links.iter();
            links.map(|&link| (terms.links[0] as usize, link as usize))
        });
        Self {
            bounds: sorted.iter().map(|link| link.max).collect(),
            pattern: Pattern::new(sorted.len(), pairs),
            periods,
        }
    }
}
