//! A summary's facets and links, rearranged for the Newton step.

use grid::Complex;
use summary::Summary;

use super::columns::{Columns, WIDTH};
use super::facets::Facets;
use super::links::Links;
use super::{MARGIN, Unusable};
use crate::lanes::*;

/// The lower bound holds over this distance in a column that has no bounds of its own.
const MOST_EXTENT: f64 = 1e3;

/// A generous share of the terms' sizes for the rounding in a sum.
const ROUNDING: f64 = 1e-14;

pub struct Shape {
    /// How many columns each period has.
    pub widths: Vec<usize>,
    pub batches: Vec<Batch>,
    pub links: Links,
}

/// Eight periods in a row, or the last few.
pub struct Batch {
    pub plan: C64s,
    /// How far apart any two values of each column can be.
    pub extent: Columns,
    pub facets: Facets,
}

impl Shape {
    pub fn new(summary: &Summary) -> Result<Self, Unusable> {
        let widths: Vec<_> = summary.periods.iter().map(|p| p.columns.len()).collect();
        if widths.iter().any(|&width| width > WIDTH) {
            return Err(Unusable::TooManyColumns);
        }
        Ok(Self {
            widths,
            batches: summary.periods.chunks(LANES).map(Batch::new).collect(),
            links: Links::new(summary)?,
        })
    }

    /// Whether the registry will find the point inside, in whatever order it adds up the terms.
    pub fn contains(&self, point: &[Columns]) -> bool {
        let (excess, sizes) = dispatch!(simd => self.measure(simd, point));
        excess + ROUNDING * sizes <= 2.0 * MARGIN
    }

    /// How far the point is outside the worst facet or link. It is infinite for a broken point.
    pub fn excess(&self, point: &[Columns]) -> f64 {
        dispatch!(simd => self.measure(simd, point)).0
    }

    /// The excess, and the sum over periods and columns of the largest term in any facet or link.
    #[inline(always)]
    fn measure<S: Simd>(&self, simd: S, point: &[Columns]) -> (f64, f64) {
        let (mut excess, mut sizes) = (zero(simd), zero(simd));
        for ((batch, span), x) in self.batches.iter().zip(&self.links.batches).zip(point) {
            let mut largest = [zero(simd); WIDTH];
            batch.facets.each_slack(
                simd,
                x,
                #[inline(always)]
                |_, normal, slack| {
                    excess = worst(excess, -slack);
                    for (largest, a) in largest.iter_mut().zip(normal) {
                        *largest = largest.max(a.abs());
                    }
                },
            );
            for (column, a) in span.slots.clone().flat_map(|slot| self.links.terms(slot)) {
                largest[column] = largest[column].max(a.load(simd).abs());
            }
            for (largest, x) in largest.into_iter().zip(x.load(simd)) {
                sizes += largest * x.abs();
            }
        }
        for slacks in self.links.slacks(simd, point) {
            excess = worst(excess, -slacks.load(simd));
        }
        (excess.reduce_max(), sizes.reduce_sum())
    }
}

impl Batch {
    fn new(periods: &[summary::Period]) -> Self {
        let plan = |period: &summary::Period| Complex::new(period.plan[0], period.plan[1]);
        let mut extent = Columns::default();
        for (lane, period) in periods.iter().enumerate() {
            for (column, distance) in extent.0.iter_mut().zip(extents(&period.facets)) {
                column.0[lane] = distance;
            }
        }
        Self {
            plan: pairs_by_lane(|lane| periods.get(lane).map_or(Complex::ZERO, plan)),
            extent,
            facets: Facets::new(periods),
        }
    }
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
