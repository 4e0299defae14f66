//! A summary's facets and links, rearranged for the Newton step.

use grid::Complex;
use summary::Summary;

use super::columns::{Columns, WIDTH};
use super::facets::{Facets, Rows};
use super::links::Links;
use super::{MARGIN, Point, Unusable};
use crate::lanes::*;

/// The lower bound holds over this distance in a column that has no bounds of its own.
const MOST_EXTENT: f64 = 1e3;

/// A generous share of the terms' sizes for the rounding in a sum.
const ROUNDING: f64 = 1e-14;

pub struct Shape {
    /// How many columns each period has.
    pub widths: Vec<usize>,
    /// For each batch of eight periods.
    pub plans: Vec<C64s>,
    pub facets: Facets,
    pub links: Links,
    /// How far apart any two values of each column can be.
    pub extents: Point,
    /// The largest planned exchange, or 1 MVA if that is more.
    pub size: f64,
}

impl Shape {
    pub fn new(summary: &Summary) -> Result<Self, Unusable> {
        let widths: Vec<_> = summary.periods.iter().map(|p| p.columns.len()).collect();
        if widths.iter().any(|&width| width > WIDTH) {
            return Err(Unusable::TooManyColumns);
        }
        let sizes = summary.periods.iter().map(|p| p.plan[0].hypot(p.plan[1]));
        Ok(Self {
            widths,
            size: sizes.fold(1.0, f64::max),
            extents: summary.periods.chunks(LANES).map(batch_extents).collect(),
            plans: summary.periods.chunks(LANES).map(batch_plans).collect(),
            facets: Facets::new(&summary.periods),
            links: Links::new(summary)?,
        })
    }

    /// Whether the registry will find the point inside, in whatever order it adds up the terms.
    pub fn contains(&self, point: &[Columns]) -> bool {
        let (excess, sizes) = self.measure(point);
        excess + ROUNDING * sizes <= 2.0 * MARGIN
    }

    /// How far the point is outside the worst facet or link. It is infinite for a broken point.
    pub fn excess(&self, point: &[Columns]) -> f64 {
        self.measure(point).0
    }

    /// The excess, and the sizes of the links' terms and of each column's largest term in a facet.
    fn measure(&self, point: &[Columns]) -> (f64, f64) {
        let narrow = measure(&self.facets.narrow, point);
        let wide = measure(&self.facets.wide, point);
        let (slacks, link_sizes) = self.links.slacks(point);
        let excess = |slack: f64| {
            if slack.is_nan() {
                f64::INFINITY
            } else {
                -slack
            }
        };
        let excess = slacks
            .into_iter()
            .map(excess)
            .fold(narrow.0.max(wide.0), f64::max);
        (excess, narrow.1 + wide.1 + link_sizes)
    }
}

fn measure<const N: usize>(rows: &Rows<N>, point: &[Columns]) -> (f64, f64) {
    dispatch!(simd => {
        let (mut excess, mut sizes) = (zero(simd), zero(simd));
        for (batch, x) in rows.batches.iter().zip(point) {
            let mut largest = [zero(simd); N];
            rows.each_slack(simd, (batch, x, 0.0), #[inline(always)] |_, normal, slack| {
                excess = worst(excess, -slack);
                for (largest, a) in largest.iter_mut().zip(normal) {
                    *largest = largest.max(a.abs());
                }
            });
            for (largest, x) in largest.into_iter().zip(batch.scaled(simd, x)) {
                sizes += largest * x.abs();
            }
        }
        (excess.reduce_max(), sizes.reduce_sum())
    })
}

fn batch_plans(periods: &[summary::Period]) -> C64s {
    let plan = |period: &summary::Period| Complex::new(period.plan[0], period.plan[1]);
    pairs_by_lane(|lane| periods.get(lane).map_or(Complex::ZERO, plan))
}

fn batch_extents(periods: &[summary::Period]) -> Columns {
    let each: Vec<_> = periods.iter().map(|p| extents(&p.facets)).collect();
    Columns(std::array::from_fn(|column| of_each(&each, |e| e[column])))
}

/// Only a facet over one column gives it away cheaply.
fn extents(facets: &summary::Facets) -> [f64; WIDTH] {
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
    std::array::from_fn(|column| (most[column] - least[column]).min(MOST_EXTENT))
}
