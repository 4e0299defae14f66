//! Where one area's iterate had got to, apart from its group, so that a later solve can start there.

use grid::Complex;

use super::facet_iterate::{Duals, FacetIterate};
use super::iterate::{Bends, GroupIterate};
use super::start::MOST_STEPS;
use super::table::Table;
use super::{AreaSet, Point};
use crate::barrier::Aim;
use crate::lanes::*;
use crate::limit::{Hard, Soft};

/// How much of the way to a boundary a step may go.
const BOUNDARY_SHARE: f64 = 0.95;
/// An area has caught up once it is within this multiple of its barrier, by a step at least this long.
const CAUGHT_UP: (f64, f64) = (1.5, 0.5);

pub struct Mark {
    set: u64,
    point: Point,
    duals: Duals,
    /// Every other limit's slack and multiplier.
    limits: Vec<[f64; 2]>,
    /// For each period, the prices that its multipliers balance. After short steps they lag behind the grid's.
    pub prices: Vec<Complex>,
    pub barrier: f64,
}

impl Mark {
    pub fn is_of(&self, set: &AreaSet) -> bool {
        self.set == set.id
    }
}

impl GroupIterate<'_> {
    /// Takes each area's set and barrier. It must have been factored since its last step.
    pub fn marks<'s>(&self, areas: impl Iterator<Item = (&'s AreaSet, f64)>) -> Vec<Mark> {
        let joined = self.group.layout.columns.joined;
        let mut forces = Table::zero(self.group.periods(), joined);
        let of_each = Vec::from_iter(self.areas.iter().map(FacetIterate::forces));
        forces.read_areas(&of_each, 0..joined);
        let mark = |(lane, (set, barrier)): (usize, (&AreaSet, f64))| {
            let felt = |(period, price): (usize, &C64s)| {
                let pull = |axis: usize| {
                    self.steady_pulls[period][axis].0[lane] - forces[period][axis].0[lane]
                };
                price.lane(lane) + Complex::new(pull(0), pull(1))
            };
            let deviations = self.deviations.as_flattened().iter().flat_map(Soft::sides);
            let limits = deviations.chain(&self.sides.cells).chain(&self.links);
            Mark {
                set: set.id,
                point: self.point(lane),
                duals: self.areas[lane].duals.clone(),
                limits: Vec::from_iter(limits.map(|it| [it.slack.0[lane], it.dual.0[lane]])),
                prices: self.prices.iter().enumerate().map(felt).collect(),
                barrier,
            }
        };
        areas.enumerate().map(mark).collect()
    }

    /// The mark must be [of](Mark::is_of) the set in that lane.
    pub fn go_to(&mut self, lane: usize, mark: &Mark) {
        let facets = &self.group.shapes[lane].facets;
        let point = Table::of_periods(&mark.point, facets.joined);
        self.areas[lane] = FacetIterate::at(facets, point, mark.duals.clone());
        for (own, x) in self.point.cells.iter_mut().zip(&mark.point.cells) {
            own.0[lane] = *x;
        }
        let deviations = self.deviations.as_flattened_mut().iter_mut();
        let limits = deviations.flat_map(Soft::sides_mut);
        let limits = limits.chain(&mut self.sides.cells).chain(&mut self.links);
        for (Hard { slack, dual, .. }, own) in limits.zip(&mark.limits) {
            [slack.0[lane], dual.0[lane]] = *own;
        }
    }

    /// Each area that is given a barrier steps alone, at its present prices, until it is centred there.
    pub fn catch_up(&mut self, mut barriers: Vec<Option<f64>>) -> Bends {
        let mut bends = self.bends();
        for _ in 0..MOST_STEPS {
            if barriers.iter().all(Option::is_none) {
                break;
            }
            self.factor(&bends, 0.0);
            self.take_aim(Vec::from_iter(
                barriers.iter().map(|it| it.map(|_| Aim::default())),
            ));
            let predicted = self.predict().into_iter().zip(&barriers);
            let aims = predicted.map(|(reach, barrier)| {
                barrier.map(|it| reach.corrector(reach.gap().target(0.0).max(it)))
            });
            self.take_aim(aims.collect());
            let reaches = self.step(&[], BOUNDARY_SHARE, &mut bends);
            for (barrier, reach) in barriers.iter_mut().zip(reaches) {
                barrier.take_if(|barrier| {
                    reach.is_none_or(|it| {
                        !it.gap().after.is_finite()
                            || it.gap().mean() <= CAUGHT_UP.0 * *barrier
                                && it.step().shorter() >= CAUGHT_UP.1
                    })
                });
            }
        }
        bends
    }
}
