//! Where areas start: a point well inside each set, and the point nearest its plan.

use super::columns::Columns;
use super::group::Group;
use super::iterate::{GroupIterate, Start};
use super::shape::Shape;
use super::{AreaSet, Point};
use crate::barrier::{Aim, BOUNDARY_SHARE};
use crate::lanes::C64s;

const MOST_STEPS: usize = 80;
/// The barrier that finds a centre, as a share of the area's size.
const CENTRING_BARRIER: f64 = 0.05;
/// A first barrier is at least this share of what the area's whole size would cost.
const FIRST_BARRIER_SHARE: f64 = 1e-3;
/// How far the nearest point may be from the truly nearest, as a share of the area's size.
const NEARNESS: f64 = 1e-6;

/// For each area that has an inside, a point well inside and the point nearest its plan.
pub fn centre_and_nearest(group: &Group) -> Vec<Option<[Point; 2]>> {
    let (mut iterate, centres) = find_inside(group);
    let wanted_gap = |(shape, centre): (&&Shape, &Option<Point>)| {
        let gap = NEARNESS * shape.size * group.periods() as f64;
        centre.as_ref().map(|_| gap)
    };
    iterate.solve(group.shapes.iter().zip(&centres).map(wanted_gap).collect());
    let areas = group.shapes.iter().zip(centres).zip(iterate.areas);
    let points = areas.map(|((shape, centre), area)| {
        let centre = centre?;
        let nearest = Some(area.place.point).filter(|point| shape.contains(point));
        let nearest = nearest.unwrap_or_else(|| centre.clone());
        Some([centre, nearest])
    });
    points.collect()
}

/// Starts on the plan, in a set relaxed until it holds the plan, and centres as the set tightens.
fn find_inside<'a>(group: &'a Group) -> (GroupIterate<'a>, Vec<Option<Point>>) {
    let start = |shape: &&Shape| {
        let point: Point = shape
            .plans
            .iter()
            .copied()
            .map(Columns::of_exchange)
            .collect();
        let barrier = CENTRING_BARRIER * shape.size;
        Start {
            relaxation: 2.0 * shape.excess(&point) + barrier,
            point,
            barrier,
            price: 1.0,
        }
    };
    let starts: Vec<_> = group.shapes.iter().map(start).collect();
    let mut aims: Vec<_> = (starts.iter().map(|s| Some(Aim::centre(s.barrier)))).collect();
    let mut iterate = GroupIterate::new(group, starts, 2);
    let mut bends = iterate.bends();
    for _ in 0..MOST_STEPS {
        let was_inside: Vec<_> = iterate
            .areas
            .iter()
            .map(|a| a.place.relaxation == 0.0)
            .collect();
        iterate.factor(&bends, 0.0);
        iterate.take_aim(aims.clone());
        let reaches = iterate.step(&[], BOUNDARY_SHARE, &mut bends);
        for ((aim, reach), was_inside) in aims.iter_mut().zip(reaches).zip(was_inside) {
            aim.take_if(|_| was_inside && reach.is_some_and(|reach| reach.step().primal == 1.0));
        }
        if aims.iter().all(Option::is_none) {
            break;
        }
    }
    let centres = group
        .shapes
        .iter()
        .zip(&iterate.areas)
        .map(|(shape, area)| {
            (area.place.relaxation == 0.0 && shape.contains(&area.place.point))
                .then(|| area.place.point.clone())
        });
    let centres = centres.collect();
    (iterate, centres)
}

impl<'a> GroupIterate<'a> {
    /// Starts at the centres, with barriers strong enough to stand up to the prices. Each set
    /// comes with its area's price for leaving the plan.
    pub fn at_centres(
        group: &'a Group<'a>,
        sets: &[(&AreaSet, f64)],
        prices: Vec<C64s>,
        least_barrier: f64,
    ) -> Self {
        let start = |(lane, &(set, price)): (usize, &(&AreaSet, f64))| {
            let sizes = prices.iter().map(|prices| prices.lane(lane).l1_norm());
            let dearest = sizes.fold(price.max(1.0), f64::max);
            Start {
                point: set.centre.clone(),
                relaxation: 0.0,
                barrier: least_barrier.max(FIRST_BARRIER_SHARE * dearest * set.shape.size),
                price,
            }
        };
        let mut iterate = Self::new(group, sets.iter().enumerate().map(start).collect(), 1);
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
            let predicted = self.predict(&[]).into_iter().zip(&wanted_gaps);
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
