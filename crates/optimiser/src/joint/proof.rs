//! What the day's iterate proves: a schedule that can be carried, and a cost that none can beat.

use grid::Complex;

use super::Joint;
use super::period::Period;
use crate::area::Point;
use crate::day::{Candidate, Flexible};

/// The areas' part of the lower bound has this share of the barrier. A lower one is slower to reach.
const BARRIER_SHARE: f64 = 0.5;

/// A lower bound on the cost of an hour of each period.
pub struct Bound {
    pub cost: f64,
    /// For each period, where the AC equations were linearised.
    pub voltages: Vec<Vec<Complex>>,
}

impl Joint<'_> {
    /// Holds the areas where they are, and balances the grid around them.
    pub fn settle(&self) -> Candidate {
        let day = self.day;
        let inside = |(area, point): (&Flexible, &Point)| {
            // Should rounding have pushed an area out of its set, it goes back to its plan.
            let is_inside = area.set.shape.contains(point);
            if is_inside { point } else { &area.set.nearest }.clone()
        };
        let points = self.teams.iter().flat_map(|team| team.areas.points());
        let points = day.crew.map(day.flexible().zip(points), inside);
        let settle = |Period { index, grid, .. }: &Period| {
            let exchanges = day.exchanges(&points, *index);
            let settled = grid.settle(&exchanges, self.grid_weight * self.barrier);
            let mut dispatch = settled
                .unwrap_or_else(|| day.model.dispatch(&day.outlooks[*index], &exchanges, 0.0).0);
            // An area that is held can't set a price, as it does in the optimum.
            dispatch.state.prices = grid.prices();
            dispatch
        };
        let periods = day.crew.map(&self.periods, settle);
        day.candidate(points, periods)
    }

    /// The Lagrangian bound at the grid's present prices, or the floor if that is more.
    pub fn lower_bound(&self) -> Bound {
        let day = self.day;
        let areas = day.crew.map(&self.teams, |team| {
            team.areas
                .least_cost(&team.team.offers(), BARRIER_SHARE * self.barrier)
        });
        let periods = day.crew.map(&self.periods, |period| {
            period.grid.lower_bound_with(&day.fixed[period.index])
        });
        let mut bound = self.floor();
        bound.cost = bound.cost.max(areas.iter().chain(&periods).sum());
        bound
    }

    /// The bound with every price at zero, which is weak but can't break down.
    pub fn floor(&self) -> Bound {
        let periods = self.day.crew.map(&self.periods, |Period { grid, .. }| {
            (grid.least_generation_cost(), grid.voltages())
        });
        let (costs, voltages): (Vec<f64>, _) = periods.into_iter().unzip();
        Bound {
            cost: costs.iter().sum(),
            voltages,
        }
    }
}
