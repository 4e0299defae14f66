//! An area's certified set, prepared for the optimiser before the gate closes.

mod bound;
mod facet_iterate;
mod facets;
mod group;
mod iterate;
mod layout;
mod mark;
mod orders;
mod response;
mod room;
mod scaling;
mod shape;
mod spare;
mod start;
mod step;
mod system;
mod table;
mod triangle;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use grid::Complex;
use summary::Summary;

pub(crate) use bound::Care;
pub(crate) use group::Group;
pub use group::{TEAM, grouped};
pub(crate) use iterate::{Bends, GroupIterate};
pub(crate) use mark::Mark;
pub use orders::{Bounds, ORDER_TOLERANCE_MW};
pub(crate) use response::{Elasticity, Response};
pub use room::Room;
pub use shape::Shape;

use crate::lanes::along;

/// Every facet and link is moved out by this much, so that a flat set has an inside.
const MARGIN: f64 = 0.25 * summary::CONTAINMENT_TOLERANCE;

/// Far past any real exchange or store. A column that can run off would swamp every other cost.
const MOST_VALUE: f64 = 1e5;

/// The shares of a last change that are tried.
const NUDGE_SHARES: [f64; 5] = [1.0, 0.8, 0.6, 0.4, 0.2];
/// The grids that setpoints are tried on, and the most steps that a column may be from zero.
const GRID_STEPS: [f64; 2] = [1.0 / (1 << 26) as f64, 1.0 / (1 << 30) as f64];
const MOST_GRID_STEPS: f64 = (1 << 30) as f64;

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Unusable {
    #[error("no series of setpoints was found that meets all of its facets and links")]
    Empty,
    #[error("it has too many links, or too many that share a period")]
    TooManyLinks,
    #[error("one of its columns has no end, or none within {MOST_VALUE}")]
    Endless,
}

/// Each period's columns.
pub(crate) type Point = table::Table<f64>;

/// What an area's choices cost besides its power, for an hour of each period.
#[derive(Clone, Copy)]
pub(crate) struct Tariff {
    /// For each MW, and each Mvar, away from the plan.
    pub off_plan: [f64; 2],
    /// What it gains for each MWh that is left in store.
    pub stored: f64,
}

/// A summary's set, with two points that are known to lie in it.
pub struct AreaSet {
    pub(crate) shape: Shape,
    points: start::Points,
    /// A scheduler asks for these at each look at its fleet.
    extremes: [[[f64; 2]; 2]; 2],
    largest_miss: f64,
    /// No other set of this process has it.
    id: u64,
    /// What it was last found to be [within](Self::within) some bounds.
    ordered: Mutex<Option<(Bounds, Arc<Self>)>>,
    /// If it is itself such a part of a set, that whole set's nearest point.
    unordered: Option<Point>,
}

static SETS_MADE: AtomicU64 = AtomicU64::new(0);

impl AreaSet {
    /// Takes summaries that pass [`Summary::validate`]. No set depends on the other summaries.
    pub fn prepare(summaries: &[Summary]) -> Vec<Result<Self, Unusable>> {
        let (mut sets, mut shapes) = (Vec::new(), Vec::new());
        for (index, summary) in summaries.iter().enumerate() {
            match Shape::new(summary) {
                Ok(shape) => shapes.push((index, shape)),
                Err(cause) => sets.push((index, Err(cause))),
            }
        }
        sets.extend(
            grouped(shapes, |it| &it.1)
                .into_iter()
                .flat_map(Self::of_group),
        );
        sets.sort_by_key(|it| it.0);
        sets.into_iter().map(|it| it.1).collect()
    }

    /// Takes one of the lists that [`grouped`] makes, with a name for each shape.
    pub fn of_group<T>(members: Vec<(T, Shape)>) -> Vec<(T, Result<Self, Unusable>)> {
        let found = start::points(&Group::new(members.iter().map(|it| &it.1).collect()));
        let set = |((name, shape), points): ((T, Shape), Option<start::Points>)| {
            let is_sane = |point: &Point| point.cells.iter().all(|x| x.abs() <= MOST_VALUE);
            let set = match points {
                None => Err(Unusable::Empty),
                Some(it) if !is_sane(&it.centre) || !is_sane(&it.nearest) => Err(Unusable::Endless),
                Some(points) => Ok(Self {
                    extremes: [&points.nearest, &points.centre].map(|point| {
                        extremes((0..shape.widths.len()).map(|period| exchange_in(point, period)))
                    }),
                    largest_miss: shape.largest_miss(),
                    shape,
                    points,
                    id: SETS_MADE.fetch_add(1, Ordering::Relaxed),
                    ordered: Mutex::default(),
                    unordered: None,
                }),
            };
            (name, set)
        };
        members.into_iter().zip(found).map(set).collect()
    }

    /// Each one's first period alone. That holds all that the whole set allows in it, and may hold more.
    pub fn first_periods<'a>(sets: impl Iterator<Item = &'a Self>) -> Vec<Result<Self, Unusable>> {
        Self::prepare(&Vec::from_iter(sets.map(|it| it.shape.first.clone())))
    }

    /// The setpoints that are as near its plan as it allows.
    pub fn on_plan(&self) -> Vec<Vec<f64>> {
        self.setpoints(self.nearest())
    }

    /// Their P and Q.
    pub fn exchanges_on_plan(&self) -> impl Iterator<Item = Complex> {
        (0..self.periods()).map(|period| exchange_in(self.nearest(), period))
    }

    /// The least P and Q of the setpoints that are nearest its plan, and the most.
    pub fn extremes_on_plan(&self) -> [[f64; 2]; 2] {
        self.extremes[0]
    }

    /// The same of those from which a solve starts.
    pub fn extremes_at_start(&self) -> [[f64; 2]; 2] {
        self.extremes[1]
    }

    /// Whether its summary says how far forecast error may move it.
    pub fn states_misses(&self) -> bool {
        !self.shape.misses.is_empty()
    }

    /// The largest figure of any period's miss or tolerance.
    pub fn largest_miss(&self) -> f64 {
        self.largest_miss
    }

    /// Each period's P and Q on plan, whether or not the set holds them.
    pub fn plans(&self) -> &[Complex] {
        &self.shape.plans
    }

    pub fn periods(&self) -> usize {
        self.shape.widths.len()
    }

    /// Whether setpoints that the optimiser chose show that a column has no end.
    pub fn is_endless(setpoints: &[Vec<f64>]) -> bool {
        setpoints.iter().flatten().any(|x| x.abs() > MOST_VALUE)
    }

    /// Where a solve starts.
    pub(crate) fn centre(&self) -> &Point {
        &self.points.centre
    }

    /// As near the plan as the set allows.
    pub(crate) fn nearest(&self) -> &Point {
        &self.points.nearest
    }

    /// The same with its orders lifted, if it has any.
    pub(crate) fn unordered(&self) -> Option<&Point> {
        self.unordered.as_ref()
    }

    /// The point, after as much of a change as keeps it inside.
    pub(crate) fn nudged(&self, point: Point, change: &Point) -> Point {
        let mut moved = point.clone();
        for share in NUDGE_SHARES {
            for ((moved, x), change) in moved.cells.iter_mut().zip(&point.cells).zip(&change.cells)
            {
                *moved = x + share * change;
            }
            if self.shape.measure(&moved).0 <= 0.0 {
                return moved;
            }
        }
        point
    }

    /// The point, on a grid if that keeps it inside, since its schedule then packs into fewer bytes.
    /// `None` if arithmetic has pushed it out of the set.
    pub(crate) fn publishable(&self, point: Point) -> Option<Point> {
        let mut rounded = GRID_STEPS.iter().map(|&step| on_grid(&point, step));
        let is_inside = |point: &Point| self.shape.contains(point);
        (rounded.find(is_inside)).or_else(|| is_inside(&point).then_some(point))
    }

    pub(crate) fn stored_mwh(&self, point: &Point) -> f64 {
        self.shape.stored_mwh(point)
    }

    /// How much more than on plan its stores could hold, at most.
    pub(crate) fn most_gain_mwh(&self) -> f64 {
        self.shape.stored_mwh(&self.shape.extents)
    }

    /// What it is paid for leaving its plan, less what its stored energy is worth.
    pub(crate) fn payment(&self, point: &Point, tariff: Tariff) -> f64 {
        let [p, q] = off_plan(&self.shape, point);
        tariff.off_plan[0] * p + tariff.off_plan[1] * q - tariff.stored * self.stored_mwh(point)
    }

    /// The same, and its power at each period's prices.
    pub(crate) fn bill(
        &self,
        point: &Point,
        tariff: Tariff,
        price: impl Fn(usize) -> Complex,
    ) -> f64 {
        let power = (0..point.rows()).map(|t| along(price(t), exchange_in(point, t)));
        self.payment(point, tariff) + power.sum::<f64>()
    }

    pub(crate) fn setpoints(&self, point: &Point) -> Vec<Vec<f64>> {
        let widths = self.shape.widths.iter().enumerate();
        widths
            .map(|(t, &width)| point[t][..width].to_vec())
            .collect()
    }
}

/// The least P and Q, and the most.
pub(crate) fn extremes(exchanges: impl Iterator<Item = Complex>) -> [[f64; 2]; 2] {
    let none = [[f64::INFINITY; 2], [f64::NEG_INFINITY; 2]];
    exchanges.fold(none, |[least, most], it| {
        [
            [least[0].min(it.re), least[1].min(it.im)],
            [most[0].max(it.re), most[1].max(it.im)],
        ]
    })
}

pub(crate) fn exchange_in(point: &Point, period: usize) -> Complex {
    Complex::new(point[period][0], point[period][1])
}

/// A column of large values gets a longer step.
fn on_grid(point: &Point, least_step: f64) -> Point {
    let step = |column: usize| {
        let largest = (0..point.rows()).fold(0.0, |most, t| point[t][column].abs().max(most));
        least_step.max((largest / MOST_GRID_STEPS).log2().ceil().exp2())
    };
    let steps: Vec<_> = (0..point[0].len()).map(step).collect();
    Point::from_fn(point.rows(), steps.len(), |t, column| {
        // Adding and taking away this rounds to a multiple of the step, and never leaves −0.
        let shift = 1.5 * steps[column] / f64::EPSILON;
        point[t][column] + shift - shift
    })
}

/// How far P, and Q, are from the plan, summed over the periods.
fn off_plan(shape: &Shape, point: &Point) -> [f64; 2] {
    let away = shape
        .plans
        .iter()
        .enumerate()
        .map(|(t, plan)| exchange_in(point, t) - plan);
    away.fold([0.0; 2], |[p, q], away| {
        [p + away.re.abs(), q + away.im.abs()]
    })
}
