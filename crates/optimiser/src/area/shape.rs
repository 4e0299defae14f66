//! A summary's facets and links, rearranged for the Newton step.

use grid::Complex;
use summary::Summary;

use super::columns::{Columns, WIDTH};
use super::facets::Facets;
use super::{MARGIN, Unusable};
use crate::sparse::Pattern;

/// A Newton step costs the square of the links that share a period.
const MOST_LINKS: usize = 2_000;
const MOST_LINK_PAIRS: usize = 4_000_000;

/// The lower bound holds over this distance in a column that has no bounds of its own.
const MOST_EXTENT: f64 = 1e3;

/// A generous share of the terms' sizes for the rounding in a sum.
const ROUNDING: f64 = 1e-14;

pub struct Shape {
    pub periods: Vec<Period>,
    /// Sorted by their last period, which keeps a chain's factor banded.
    pub link_bounds: Vec<f64>,
    /// Two links are neighbours when they share a period.
    pub pattern: Pattern,
    /// Every period's links again, end to end, since the coupling reads them in every round.
    pub links: Vec<u32>,
    pub link_starts: Vec<usize>,
}

pub struct Period {
    pub plan: Complex,
    pub width: usize,
    /// How far apart any two values of each column can be.
    pub extent: Columns,
    /// Each column's largest coefficient in any facet or link.
    pub largest: Columns,
    pub facets: Facets,
    /// The links that involve it, ascending, and their coefficients.
    pub links: Vec<u32>,
    pub coefficients: Vec<Columns>,
}

impl Shape {
    pub fn new(summary: &Summary) -> Result<Self, Unusable> {
        if summary
            .periods
            .iter()
            .any(|period| period.columns.len() > WIDTH)
        {
            return Err(Unusable::TooManyColumns);
        }
        let period = |period: &summary::Period| Period {
            plan: Complex::new(period.plan[0], period.plan[1]),
            width: period.columns.len(),
            extent: extent(&period.facets),
            largest: largest(&period.facets),
            facets: Facets::new(&period.facets),
            links: Vec::new(),
            coefficients: Vec::new(),
        };
        let mut periods: Vec<_> = summary.periods.iter().map(period).collect();
        let mut links: Vec<_> = summary.links.iter().collect();
        links.sort_by_cached_key(|link| {
            (link.terms.iter().map(|term| term.0).max(), link.terms.len())
        });
        for (index, link) in (0..).zip(&links) {
            for &(period, column, coefficient) in &link.terms {
                let period = &mut periods[period];
                if period.links.last() != Some(&index) {
                    period.links.push(index);
                    period.coefficients.push(Columns::default());
                }
                period.coefficients[period.links.len() - 1].0[column] += coefficient;
                period.largest.0[column] = period.largest.0[column].max(coefficient.abs());
            }
        }
        let pairs: usize = periods.iter().map(|period| period.links.len().pow(2)).sum();
        if links.len() > MOST_LINKS || pairs > MOST_LINK_PAIRS {
            return Err(Unusable::TooManyLinks);
        }
        // Eliminating a period's first link fills in the pairs among its others.
        let pairs = periods.iter().flat_map(|period| {
            let links = period.links.iter();
            links.map(|&link| (period.links[0] as usize, link as usize))
        });
        let mut link_starts = vec![0];
        for period in &periods {
            link_starts.push(link_starts[link_starts.len() - 1] + period.links.len());
        }
        Ok(Self {
            link_bounds: links.iter().map(|link| link.max + MARGIN).collect(),
            pattern: Pattern::new(links.len(), pairs),
            links: periods
                .iter()
                .flat_map(|period| &period.links)
                .copied()
                .collect(),
            link_starts,
            periods,
        })
    }

    /// Whether the registry will find the point inside, in whatever order it adds up the terms.
    pub fn contains(&self, point: &[Columns]) -> bool {
        let sizes = self
            .periods
            .iter()
            .zip(point)
            .map(|(period, x)| period.largest.dot(&Columns(x.0.map(f64::abs))));
        self.excess(point) + ROUNDING * sizes.sum::<f64>() <= 2.0 * MARGIN
    }

    /// How far the point is outside the worst facet or link. It is infinite for a broken point.
    pub fn excess(&self, point: &[Columns]) -> f64 {
        let facets = self
            .periods
            .iter()
            .zip(point)
            .flat_map(|(period, x)| period.facets.slacks(x))
            .flatten();
        let worse = |most: f64, slack: f64| {
            if slack.is_nan() {
                f64::INFINITY
            } else {
                most.max(-slack)
            }
        };
        facets.chain(self.link_slacks(point)).fold(0.0, worse)
    }

    pub fn link_slacks(&self, point: &[Columns]) -> impl Iterator<Item = f64> {
        let values = self.link_values(point).into_iter();
        values
            .zip(&self.link_bounds)
            .map(|(value, bound)| bound - value)
    }

    /// `A x`.
    #[inline(always)]
    pub fn link_values(&self, x: &[Columns]) -> Vec<f64> {
        let mut values = vec![0.0; self.link_bounds.len()];
        for (period, x) in self.periods.iter().zip(x) {
            period.add_to_links(x, &mut values);
        }
        values
    }
}

fn largest(facets: &summary::Facets) -> Columns {
    let mut largest = Columns::default();
    for (normal, _) in facets.iter() {
        largest
            .0
            .iter_mut()
            .zip(normal)
            .for_each(|(most, a)| *most = most.max(a.abs()));
    }
    largest
}

/// Only a facet over one column gives it away cheaply.
fn extent(facets: &summary::Facets) -> Columns {
    let (mut least, mut most) = ([f64::NEG_INFINITY; WIDTH], [f64::INFINITY; WIDTH]);
    for (normal, bound) in facets.iter() {
        let mut used = normal.iter().enumerate().filter(|(_, a)| **a != 0.0);
        match (used.next(), used.next()) {
            (Some((column, &a)), None) if a > 0.0 => {
                most[column] = most[column].min((bound + MARGIN) / a)
            }
            (Some((column, &a)), None) => least[column] = least[column].max((bound + MARGIN) / a),
            _ => {}
        }
    }
    Columns(std::array::from_fn(|column| {
        (most[column] - least[column]).min(MOST_EXTENT)
    }))
}

impl Period {
    #[inline(always)]
    pub fn add_to_links(&self, x: &Columns, values: &mut [f64]) {
        for (&link, a) in self.links.iter().zip(&self.coefficients) {
            values[link as usize] += a.dot(x);
        }
    }

    /// Subtracts this period's part of `Aᵀ y`.
    #[inline(always)]
    pub fn subtract_links(&self, y: impl Fn(usize) -> f64, sum: &mut Columns) {
        for (&link, a) in self.links.iter().zip(&self.coefficients) {
            sum.add(-y(link as usize), a);
        }
    }
}
