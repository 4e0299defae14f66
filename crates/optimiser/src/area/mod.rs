//! An area's certified set, prepared for the optimiser before the gate closes.

mod columns;
mod facets;
mod iterate;
mod links;
mod response;
mod shape;

use summary::Summary;

use columns::Columns;
pub(crate) use iterate::AreaIterate;
pub(crate) use response::Elasticity;
use shape::Shape;

use crate::barrier::Newton;
use crate::lanes::{C64s, LANES};

/// Every facet and link is moved out by this much, so that a flat set has an inside.
const MARGIN: f64 = 0.25 * summary::CONTAINMENT_TOLERANCE;
const MOST_STEPS: usize = 80;
const MOST_POLISHING_STEPS: usize = 8;
/// A barrier is at least this share of what the area's whole size would cost.
const FIRST_BARRIER_SHARE: f64 = 1e-3;
/// A bound is tight once rounding takes no more off it than this many barriers.
const DOUBT_IN_BARRIERS: f64 = 300.0;
/// How far the nearest point may be from the truly nearest, as a share of the area's size.
const NEARNESS: f64 = 1e-6;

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
    shape: Shape,
    /// The largest planned exchange, or 1 MVA if that is more.
    size: f64,
    /// Well inside the set.
    centre: Point,
    /// As near the plan as the set allows.
    pub(crate) nearest: Point,
}

impl AreaSet {
    /// Takes a summary that passes [`Summary::validate`].
    pub fn new(summary: &Summary) -> Result<Self, Unusable> {
        let shape = Shape::new(summary)?;
        let size = shape
            .batches
            .iter()
            .flat_map(|batch| (0..LANES).map(|lane| batch.plan.lane(lane).norm()))
            .fold(1.0, f64::max);
        let mut iterate = find_inside(&shape, 0.05 * size).ok_or(Unusable::Empty)?;

        let centre = iterate.point.clone();
        let wanted_gap = NEARNESS * size * shape.widths.len() as f64;
        let mut nearest = centre.clone();
        for _ in 0..MOST_STEPS {
            let gap = iterate.improve(wanted_gap).gap().after;
            if gap.is_finite() {
                nearest.clone_from(&iterate.point);
            }
            if !gap.is_finite() || gap <= wanted_gap {
                break;
            }
        }
        let mut set = Self {
            shape,
            size,
            centre,
            nearest,
        };
        if !set.contains(&set.nearest) {
            set.nearest.clone_from(&set.centre);
        }
        Ok(set)
    }

    pub fn periods(&self) -> usize {
        self.shape.widths.len()
    }

    /// Starts at the centre, with a barrier strong enough to stand up to the prices.
    pub(crate) fn start(
        &self,
        price: f64,
        prices: Vec<C64s>,
        least_barrier: f64,
    ) -> AreaIterate<'_> {
        let dearest = prices
            .iter()
            .flat_map(|prices| (0..LANES).map(|lane| prices.lane(lane).l1_norm()))
            .fold(price.max(1.0), f64::max);
        let barrier = least_barrier.max(FIRST_BARRIER_SHARE * dearest * self.size);
        let mut iterate =
            AreaIterate::new(&self.shape, self.centre.clone(), &[price], 0.0, barrier);
        iterate.prices = prices;
        iterate
    }

    /// No point of the set costs less, in payment for leaving the plan plus power at the prices
    /// of `near`, which is an iterate for them. The bound is as tight as `barrier` allows.
    pub(crate) fn least_cost(&self, near: &AreaIterate, price: f64, barrier: f64) -> f64 {
        let mut bound = f64::NEG_INFINITY;
        let mut is_tight = |iterate: &AreaIterate| {
            let (value, doubt) = iterate.lagrangian();
            bound = bound.max(value - doubt);
            doubt <= DOUBT_IN_BARRIERS * barrier
        };
        let mut iterate = near.clone();
        iterate.damping = 0.0;
        // A full step for the multipliers leaves no gradient but for rounding.
        if (0..MOST_POLISHING_STEPS)
            .any(|_| iterate.centre(barrier).dual == 1.0 && is_tight(&iterate))
        {
            return bound;
        }
        let (mut iterate, mut wanted_gap) = (self.start(price, iterate.prices, 0.0), 0.0);
        for _ in 0..MOST_STEPS / 2 {
            let reach = iterate.improve(wanted_gap);
            wanted_gap = 2.0 * barrier * reach.gap().limits as f64;
            if is_tight(&iterate) && reach.gap().after <= wanted_gap {
                break;
            }
        }
        bound
    }

    pub(crate) fn facets(&self) -> usize {
        self.shape
            .batches
            .iter()
            .map(|batch| batch.facets.rows() * LANES)
            .sum()
    }

    pub(crate) fn contains(&self, point: &[Columns]) -> bool {
        self.shape.contains(point)
    }

    /// How far P is from the plan, summed over the periods.
    pub(crate) fn off_plan_mw(&self, point: &[Columns]) -> f64 {
        let batches = self.shape.batches.iter().zip(point);
        let periods = batches.flat_map(|(batch, x)| x.0[0].0.iter().zip(&batch.plan.re.0));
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

/// Starts on the plan, in a set relaxed until it holds the plan, and centres as the set tightens.
fn find_inside(shape: &Shape, barrier: f64) -> Option<AreaIterate<'_>> {
    let plan: Point = shape
        .batches
        .iter()
        .map(|batch| Columns::of_exchange(batch.plan))
        .collect();
    let relaxation = 2.0 * shape.excess(&plan) + barrier;
    let mut iterate = AreaIterate::new(shape, plan, &[1.0; 2], relaxation, barrier);
    for _ in 0..MOST_STEPS {
        let was_inside = iterate.relaxation == 0.0;
        if iterate.centre(barrier).primal == 1.0 && was_inside {
            break;
        }
    }
    (iterate.relaxation == 0.0 && shape.contains(&iterate.point)).then_some(iterate)
}
