//! Where areas start: a point well inside each set, and the point nearest its plan.

use grid::PERIOD_HOURS;

use super::group::Group;
use super::iterate::{GroupIterate, Start};
use super::shape::Shape;
use super::{AreaSet, Point, Tariff};
use crate::barrier::{Aim, BOUNDARY_SHARE};
use crate::lanes::C64s;

pub(super) const MOST_STEPS: usize = 60;
/// The barrier that finds the inside, as a share of the area's size.
const INSIDE_BARRIER: f64 = 0.05;
/// The centre's barrier, as a share of what the area's whole size would cost at the flat price.
const CENTRE_BARRIER_SHARE: f64 = 2.5e-3;
/// A first barrier is at least this share of what the area's whole size would cost.
const FIRST_BARRIER_SHARE: f64 = 1e-3;
/// How far the nearest point may be from the truly nearest, as a share of the area's size.
const NEARNESS: f64 = 1e-6;
/// The search for it prices power and stored energy alike, and too low to draw an area off its plan.
const FLAT_PRICE: f64 = 0.5;
const TARIFF: Tariff = Tariff {
    off_plan: [1.0, 0.1],
    stored: FLAT_PRICE / PERIOD_HOURS,
};

pub struct Points {
    /// Well inside the set, on the way to the nearest point. The stores' multipliers there already
    /// balance the worth of their energy.
    pub centre: Point,
    /// As near the plan as the set allows, with as much energy stored as that leaves.
    pub nearest: Point,
}

/// For each area that has an inside.
pub fn points(group: &Group) -> Vec<Option<Points>> {
    let (mut iterate, mut found) = find_inside(group);
    iterate.prices.fill(C64s::splat(FLAT_PRICE.into()));
    iterate.tariffs.fill(TARIFF);
    let mut go_on = |gap: &dyn Fn(&Shape) -> f64| {
        let lanes = group.shapes.iter().zip(&found);
        iterate.solve(
            lanes
                .map(|(shape, it)| it.as_ref().map(|_| gap(shape)))
                .collect(),
        );
        for (lane, found) in found.iter_mut().enumerate() {
            let point = iterate.point(lane);
            if let Some(found) = found
                .as_mut()
                .filter(|_| group.shapes[lane].contains(&point))
            {
                *found = point;
            }
        }
        found.clone()
    };
    let centres = go_on(&|shape| {
        2.0 * CENTRE_BARRIER_SHARE * FLAT_PRICE * shape.size * shape.limits() as f64
    });
    let nearest = go_on(&|shape| NEARNESS * shape.size * group.periods() as f64);
    let points = |(centre, nearest): (Option<Point>, Option<Point>)| {
        let (centre, nearest) = centre.zip(nearest)?;
        Some(Points { centre, nearest })
    };
    centres.into_iter().zip(nearest).map(points).collect()
}

/// Starts on the plan, in a set relaxed until it holds the plan, and centres as the set tightens.
fn find_inside<'a>(group: &'a Group) -> (GroupIterate<'a>, Vec<Option<Point>>) {
    let on_plan = |shape: &&Shape| {
        let mut point = Point::zero(group.periods(), group.layout.columns.width);
        for (period, plan) in shape.plans.iter().enumerate() {
            point[period][..2].copy_from_slice(&[plan.re, plan.im]);
        }
        point
    };
    let points: Vec<_> = group.shapes.iter().map(on_plan).collect();
    let starts = group.shapes.iter().zip(&points).map(|(shape, point)| {
        let barrier = INSIDE_BARRIER * shape.size;
        Start {
            relaxation: 2.0 * shape.measure(point).0.max(0.0) + barrier,
            point,
            barrier,
            tariff: Tariff {
                stored: 0.0,
                ..TARIFF
            },
        }
    });
    let starts: Vec<_> = starts.collect();
    let mut aims: Vec<_> = (starts.iter().map(|s| Some(Aim::centre(s.barrier)))).collect();
    let mut iterate = GroupIterate::new(group, &starts);
    let mut bends = iterate.bends();
    let mut centres = vec![None; starts.len()];
    for _ in 0..MOST_STEPS {
        iterate.factor(&bends, 0.0);
        iterate.take_aim(aims.clone());
        let reaches = iterate.step(&[], BOUNDARY_SHARE, &mut bends);
        for (lane, reach) in reaches.into_iter().enumerate() {
            if reach.is_some() && iterate.areas[lane].relaxation == 0.0 {
                let is_inside = |point: &Point| group.shapes[lane].contains(point);
                (aims[lane], centres[lane]) = (None, Some(iterate.point(lane)).filter(is_inside));
            }
        }
        if aims.iter().all(Option::is_none) {
            break;
        }
    }
    (iterate, centres)
}

impl<'a> GroupIterate<'a> {
    /// Starts at the centres, with barriers strong enough to stand up to the prices.
    pub fn at_centres(
        group: &'a Group<'a>,
        sets: &[(&AreaSet, Tariff)],
        prices: Vec<C64s>,
        least_barrier: f64,
    ) -> Self {
        let starts = sets.iter().enumerate().map(|(lane, &(set, tariff))| {
            let sizes = prices.iter().map(|prices| prices.lane(lane).l1_norm());
            let dearest = sizes.fold(tariff.off_plan[0].max(1.0), f64::max);
            let for_centre = CENTRE_BARRIER_SHARE * tariff.stored * PERIOD_HOURS;
            let share = for_centre.max(FIRST_BARRIER_SHARE * dearest);
            Start {
                point: &set.points.centre,
                relaxation: 0.0,
                barrier: least_barrier.max(share * set.shape.size),
                tariff,
            }
        });
        let mut iterate = Self::new(group, &starts.collect::<Vec<_>>());
        iterate.prices = prices;
        iterate
    }

    /// Takes predictor-corrector steps until each area that has a wanted gap is within it.
    pub(super) fn solve(&mut self, mut wanted_gaps: Vec<Option<f64>>) {
        let mut bends = self.bends();
        for _ in 0..MOST_STEPS {
            if wanted_gaps.iter().all(Option::is_none) {
                break;
            }
            self.factor(&bends, 0.0);
            let predictors = wanted_gaps.iter().map(|gap| gap.map(|_| Aim::default()));
            self.take_aim(predictors.collect());
            let predicted = self.predict().into_iter().zip(&wanted_gaps);
            let correctors = predicted
                .map(|(reach, gap)| gap.map(|gap| reach.corrector(reach.gap().target(gap))));
            self.take_aim(correctors.collect());
            let reaches = self.step(&[], BOUNDARY_SHARE, &mut bends);
            for (wanted, reach) in wanted_gaps.iter_mut().zip(reaches) {
                let gap = reach.map_or(0.0, |reach| reach.gap().after);
                wanted.take_if(|wanted| gap <= *wanted || !gap.is_finite());
            }
        }
    }
}
