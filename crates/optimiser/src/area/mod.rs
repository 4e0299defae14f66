//! An area's certified set, prepared for the optimiser before the gate closes.

mod iterate;
mod links;
mod period;

use std::ops::Range;

use grid::Complex;
use summary::Summary;

pub(crate) use iterate::{AreaIterate, Elasticity, stretch};
use links::Links;
use period::{add_scaled, dot};

use crate::barrier::Newton;

/// Every facet and link is moved out by this much, so that a flat set has an inside.
const MARGIN: f64 = 0.25 * summary::CONTAINMENT_TOLERANCE;
const MOST_STEPS: usize = 80;
/// Each Newton step costs the square of the links that share a period.
const MOST_LINK_PAIRS: usize = 4_000_000;

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Unusable {
    #[error("no series of setpoints meets all of its facets and links")]
    Empty,
    #[error("it has more than {MOST_LINK_PAIRS} pairs of links that share a period")]
    TooManyLinks,
}

/// A summary with two points that are known to lie in its set.
pub struct AreaSet {
    pub(crate) shape: Shape,
    /// Well inside the set.
    pub(crate) centre: Vec<f64>,
    /// As near the plan as the set allows.
    pub(crate) nearest: Vec<f64>,
}

impl AreaSet {
    /// Takes a summary that passes [`Summary::validate`].
    pub fn new(summary: Summary) -> Result<Self, Unusable> {
        let shape = Shape::new(summary)?;
        let mut iterate = shape.find_inside().ok_or(Unusable::Empty)?;
        let centre = iterate.point.clone();
        let mut nearest = centre.clone();
        let wanted_gap = 1e-7 * shape.size() * shape.summary.periods.len() as f64;
        for _ in 0..MOST_STEPS {
            let gap = iterate.improve(wanted_gap).gap().after;
            if gap.is_finite() {
                nearest.clone_from(&iterate.point);
            }
            if !gap.is_finite() || gap <= wanted_gap {
                break;
            }
        }
        drop(iterate);
        if !shape.contains(&nearest) {
            nearest.clone_from(&centre);
        }
        Ok(Self {
            shape,
            centre,
            nearest,
        })
    }

    pub fn summary(&self) -> &Summary {
        &self.shape.summary
    }
}

/// Where each period's columns and links are.
pub(crate) struct Shape {
    summary: Summary,
    starts: Vec<usize>,
    links: Links,
}

impl Shape {
    fn new(summary: Summary) -> Result<Self, Unusable> {
        let mut starts = vec![0];
        for period in &summary.periods {
            starts.push(starts[starts.len() - 1] + period.columns.len());
        }
        if summary.links.len().pow(2) > MOST_LINK_PAIRS {
            return Err(Unusable::TooManyLinks);
        }
        let links = Links::new(&summary);
        let pairs = links.periods.iter().map(|terms| terms.links.len().pow(2));
        if pairs.sum::<usize>() > MOST_LINK_PAIRS {
            return Err(Unusable::TooManyLinks);
        }
        Ok(Self {
            summary,
            starts,
            links,
        })
    }

    pub fn setpoints(&self, point: &[f64]) -> Vec<Vec<f64>> {
        self.spans().map(|span| point[span].to_vec()).collect()
    }

    pub fn exchange(&self, point: &[f64], period: usize) -> Complex {
        let start = self.starts[period];
        Complex::new(point[start], point[start + 1])
    }

    /// How far P is from the plan, summed over the periods.
    pub fn off_plan_mw(&self, point: &[f64]) -> f64 {
        let periods = self.summary.periods.iter().zip(&self.starts);
        periods
            .map(|(set, &start)| (point[start] - set.plan[0]).abs())
            .sum()
    }

    pub fn contains(&self, point: &[f64]) -> bool {
        self.summary.contains(&self.setpoints(point)).is_ok()
    }

    /// The largest planned exchange, or 1 MVA if that is more.
    pub fn size(&self) -> f64 {
        let plans = self.summary.periods.iter();
        plans.fold(1.0, |most, set| {
            Complex::new(set.plan[0], set.plan[1]).norm().max(most)
        })
    }

    /// Starts on the plan, in a set relaxed until it holds the plan, and centres as it tightens.
    fn find_inside(&self) -> Option<AreaIterate<'_>> {
        let mut point = vec![0.0; self.starts[self.starts.len() - 1]];
        let mut excess = 0.0_f64;
        for (set, span) in self.summary.periods.iter().zip(self.spans()) {
            point[span][..2].copy_from_slice(&set.plan);
            excess =
                (set.facets.iter()).fold(excess, |most, (a, b)| most.max(dot(&set.plan, a) - b));
        }
        let links = self.link_values(&point).into_iter().zip(&self.links.bounds);
        excess = links.fold(excess, |most, (value, bound)| most.max(value - bound));
        let barrier = 0.05 * self.size();
        let mut iterate = AreaIterate::new(self, point, [1.0; 2], 2.0 * excess + barrier, barrier);
        for _ in 0..MOST_STEPS {
            let was_inside = iterate.relaxation == 0.0;
            let step = iterate.centre(barrier);
            if was_inside && step.primal == 1.0 {
                break;
            }
        }
        (iterate.relaxation == 0.0 && self.contains(&iterate.point)).then_some(iterate)
    }

    fn spans(&self) -> impl Iterator<Item = Range<usize>> {
        self.starts.windows(2).map(|ends| ends[0]..ends[1])
    }

    /// `A x`.
    fn link_values(&self, x: &[f64]) -> Vec<f64> {
        let mut values = vec![0.0; self.links.bounds.len()];
        for (terms, span) in self.links.periods.iter().zip(self.spans()) {
            for (&link, a) in terms
                .links
                .iter()
                .zip(terms.coefficients.chunks_exact(span.len()))
            {
                values[link as usize] += dot(a, &x[span.clone()]);
            }
        }
        values
    }

    /// Subtracts `Aᵀ y`.
    fn subtract_links(&self, y: &[f64], sum: &mut [f64]) {
        for (terms, span) in self.links.periods.iter().zip(self.spans()) {
            for (&link, a) in terms
                .links
                .iter()
                .zip(terms.coefficients.chunks_exact(span.len()))
            {
                add_scaled(&mut sum[span.clone()], -y[link as usize], a);
            }
        }
    }
}
