//! An area's certified set, prepared for the optimiser before the gate closes.

mod bound;
mod columns;
mod facet_iterate;
mod facets;
mod group;
mod iterate;
mod links;
mod response;
mod shape;
mod start;

use summary::Summary;

use columns::Columns;
pub(crate) use group::{Group, grouped};
pub(crate) use iterate::{Bends, GroupIterate};
pub(crate) use response::{Elasticity, Response};
use shape::Shape;

use crate::lanes::LANES;

/// Every facet and link is moved out by this much, so that a flat set has an inside.
const MARGIN: f64 = 0.25 * summary::CONTAINMENT_TOLERANCE;

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Unusable {
    #[error("no series of setpoints was found that meets all of its facets and links")]
    Empty,
    #[error("a period has more than {} columns", columns::WIDTH)]
    TooManyColumns,
    #[error("it has too many links")]
    TooManyLinks,
}

/// Each period's columns, eight periods at a time.
pub(crate) type Point = Vec<Columns>;

/// A summary's set, with two points that are known to lie in it.
pub struct AreaSet {
    pub(crate) shape: Shape,
    /// Well inside the set.
    centre: Point,
    /// As near the plan as the set allows.
    pub(crate) nearest: Point,
}

impl AreaSet {
    /// [`prepare`](Self::prepare) takes least time for each summary when it gets this many.
    pub const BATCH: usize = LANES;

    /// Takes summaries that pass [`Summary::validate`]. No set depends on the other summaries.
    pub fn prepare(summaries: &[Summary]) -> Vec<Result<Self, Unusable>> {
        let shapes: Vec<_> = summaries.iter().map(Shape::new).collect();
        let usable = shapes.iter().enumerate();
        let usable = usable.filter_map(|(index, shape)| Some((index, shape.as_ref().ok()?)));
        let mut points = vec![None; shapes.len()];
        for members in grouped(usable.collect(), |member| member.1) {
            let (indices, shapes): (Vec<_>, _) = members.into_iter().unzip();
            let found = start::centre_and_nearest(&Group::new(shapes));
            for (index, found) in indices.into_iter().zip(found) {
                points[index] = found;
            }
        }
        let set = |(shape, points): (Result<Shape, Unusable>, Option<_>)| {
            let shape = shape?;
            let [centre, nearest] = points.ok_or(Unusable::Empty)?;
            Ok(Self {
                shape,
                centre,
                nearest,
            })
        };
        shapes.into_iter().zip(points).map(set).collect()
    }

    pub fn periods(&self) -> usize {
        self.shape.widths.len()
    }

    /// How far P is from the plan, summed over the periods.
    pub(crate) fn off_plan_mw(&self, point: &[Columns]) -> f64 {
        let batches = self.shape.plans.iter().zip(point);
        let periods = batches.flat_map(|(plan, x)| x.0[0].0.iter().zip(&plan.re.0));
        periods.map(|(mw, plan)| (mw - plan).abs()).sum()
    }

    pub(crate) fn setpoints(&self, point: &[Columns]) -> Vec<Vec<f64>> {
        let setpoint = |(period, &width): (usize, &usize)| {
            let columns = point[period / LANES].0[..width].iter();
            columns.map(|column| column.0[period % LANES]).collect()
        };
        self.shape.widths.iter().enumerate().map(setpoint).collect()
    }
}
