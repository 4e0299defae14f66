//! The interior-point iterate of the whole day: every flexible area, and every period of the grid.
//!
//! All share one Newton direction, but each area and each period takes as long a step as it can,
//! and one that lags keeps a higher barrier. The next step puts right what that leaves unbalanced.

use crate::area::{AreaIterate, Elasticity};
use crate::barrier::{Aim, Gap, Newton, Reach};
use crate::coupling::Coupling;
use crate::day::{Candidate, Day, Flexible};
use crate::network::GridIterate;

/// The areas' first barrier, in MW at the dearest price.
const FIRST_BARRIER_MW: f64 = 0.1;
const MOST_GRID_WEIGHT: f64 = 10.0;
/// How many barriers' worth of error the predictor's and the corrector's coupling may have.
const COUPLING_ERRORS: [f64; 2] = [1000.0, 30.0];
/// A larger fleet than this gets that much for each such part of it, or rounds would grow with it.
const COUPLED_AREAS: f64 = 250.0;
/// Lets each site's balance give a little, in MW for each unit of price. A blocked area's
/// shortfall then can't throw the prices behind a full line.
const SITE_GIVE: f64 = 1e-3;
/// The areas' damping: at first, at least and at most. More of it takes fewer rounds but more steps.
const DAMPINGS: [f64; 3] = [1e-3, 1e-5, 1e-2];
const WANTED_ROUNDS: f64 = 12.0;

pub struct Member<'a> {
    pub site: usize,
    pub iterate: AreaIterate<'a>,
    /// For each period.
    pub elasticities: Vec<Elasticity>,
}

pub struct Joint<'a> {
    day: &'a Day<'a>,
    areas: Vec<Member<'a>>,
    periods: Vec<GridIterate<'a>>,
    /// The last step's target for each of the areas' products.
    barrier: f64,
    grid_weight: f64,
    damping: f64,
    coupling_error: f64,
    /// How many Newton steps, and conjugate-gradient rounds, have run.
    pub steps: usize,
    pub rounds: usize,
}

impl<'a> Joint<'a> {
    /// The barrier that the periods should start with, in MW at their prices.
    pub fn warmth(day: &Day) -> f64 {
        FIRST_BARRIER_MW * grid_weight(day)
    }

    pub fn new(day: &'a Day<'a>, periods: Vec<GridIterate<'a>>) -> Self {
        let barrier = FIRST_BARRIER_MW * day.model.dearest_mwh;
        let areas = day.crew.map(&day.flexible, |area| {
            let prices = periods
                .iter()
                .map(|period| period.price(area.site))
                .collect();
            Member {
                site: area.site,
                iterate: area.set.start(area.price, prices, barrier),
                elasticities: Vec::new(),
            }
        });
        Self {
            day,
            areas,
            periods,
            barrier,
            grid_weight: grid_weight(day),
            damping: DAMPINGS[0],
            coupling_error: COUPLING_ERRORS[1],
            steps: 0,
            rounds: 0,
        }
    }

    /// Takes one predictor-corrector step, aiming no lower than `wanted_gap` needs. Returns the gap.
    pub fn improve(&mut self, wanted_gap: f64) -> f64 {
        let count = self.areas.len();
        let mut coupling = Coupling::new(
            self.day.crew,
            self.periods.len(),
            self.day.model.sites.len(),
        );
        let scale = (count as f64 / COUPLED_AREAS).max(1.0);
        let [rough, fine] = [COUPLING_ERRORS[0], self.coupling_error].map(|error| scale * error);
        let predictors = self.predict(&mut coupling, rough * self.barrier);

        let mut gap = total(&predictors);
        gap.limits +=
            ((self.grid_weight - 1.0) * total(&predictors[count..]).limits as f64) as usize;
        self.barrier = gap.target(wanted_gap);
        let aim = |(index, reach): (usize, &Reach)| {
            let weight = if index < count { 1.0 } else { self.grid_weight };
            reach.corrector(reach.gap().target(0.0).max(weight * self.barrier))
        };
        let aims: Vec<Aim> = predictors.iter().enumerate().map(aim).collect();
        let gap = self.correct(&aims, &mut coupling, fine * self.barrier);

        // Where the grid is concave, areas swing from step to step unless they are damped too.
        let is_concave = self.periods.iter().any(GridIterate::is_concave);
        let change = if is_concave {
            3.0
        } else {
            (coupling.rounds as f64 / WANTED_ROUNDS).clamp(0.3, 3.0)
        };
        self.damping = (self.damping * change).clamp(DAMPINGS[1], DAMPINGS[2]);
        (self.steps, self.rounds) = (self.steps + 1, self.rounds + coupling.rounds);
        gap.after
    }

    /// Puts more into balance, since where only areas can restore it, settling is dear.
    pub fn tighten(&mut self) {
        self.coupling_error /= 30.0;
        self.periods.iter_mut().for_each(GridIterate::calm);
    }

    /// The cost of an hour of each period, as if the grid were in balance.
    pub fn cost(&self) -> f64 {
        let points = self.areas.iter().map(|area| &area.iterate.point);
        let grid = self.day.crew.map(&self.periods, GridIterate::cost);
        self.day.payments(points) + grid.iter().sum::<f64>()
    }

    /// Holds the areas where they are, and balances the grid around them.
    pub fn settle(&self) -> Candidate {
        let day = self.day;
        let point = |(area, member): (&Flexible, &Member)| {
            // Should rounding have pushed an area out of its set, it goes back to its plan.
            let is_inside = area.set.contains(&member.iterate.point);
            if is_inside {
                &member.iterate.point
            } else {
                &area.set.nearest
            }
            .clone()
        };
        let points = day.crew.map(day.flexible.iter().zip(&self.areas), point);
        let settle = |(index, period): (usize, &GridIterate)| {
            let exchanges = day.exchanges(&points, index);
            let settled = period.settle(&exchanges, self.grid_weight * self.barrier);
            let mut dispatch = settled
                .unwrap_or_else(|| day.model.dispatch(&day.outlooks[index], &exchanges, 0.0).0);
            // An area that is held can't set a price, as it does in the optimum.
            dispatch.state.prices = period.prices();
            dispatch
        };
        let periods = day.crew.map(self.periods.iter().enumerate(), settle);
        day.candidate(points, periods)
    }

    /// The Lagrangian bound at the grid's present prices.
    pub fn lower_bound(&self) -> f64 {
        let day = self.day;
        let areas = day
            .crew
            .map(day.flexible.iter().zip(&self.areas), |(area, member)| {
                let prices = self.periods.iter().map(|period| period.price(area.site));
                area.set
                    .least_cost(&member.iterate, area.price, prices.collect(), self.barrier)
            });
        let periods = day
            .crew
            .map(self.periods.iter().enumerate(), |(index, period)| {
                period.lower_bound_with(&day.exchanges([], index))
            });
        areas.iter().chain(&periods).sum()
    }

    /// The bound with every price at zero, which is weak but can't break down.
    pub fn floor(&self) -> f64 {
        self.periods
            .iter()
            .map(GridIterate::least_generation_cost)
            .sum()
    }

    /// Factors, and finds the direction that aims at zero. Reaches have the areas first.
    fn predict(&mut self, coupling: &mut Coupling, tolerance: f64) -> Vec<Reach> {
        let (day, aim, damping, periods) = (self.day, Aim::default(), self.damping, &self.periods);
        let start_area = |area: &mut Member| {
            area.iterate.prices = periods
                .iter()
                .map(|period| period.price(area.site))
                .collect();
            area.iterate.damping = damping;
            area.iterate.factor();
            area.elasticities = area.iterate.elasticities();
            area.iterate.take_aim(aim)
        };
        let drifts = day.crew.map(&mut self.areas, start_area);
        let areas = &self.areas;
        day.crew
            .map(self.periods.iter_mut().enumerate(), |(index, period)| {
                period.set_exchanges(
                    day.exchanges(areas.iter().map(|area| &area.iterate.point), index),
                );
                period.elasticities.fill([SITE_GIVE, 0.0, SITE_GIVE]);
                for area in areas {
                    let sums = period.elasticities[area.site].iter_mut();
                    sums.zip(area.elasticities[index])
                        .for_each(|(sum, more)| *sum += more);
                }
                period.factor();
                period.take_aim(aim);
            });
        coupling.reconcile(&self.areas, &mut self.periods, &drifts, tolerance);
        let areas = day.crew.map(&mut self.areas, |area| {
            area.iterate.respond(coupling.rises(area.site), aim)
        });
        [
            areas,
            day.crew
                .map(&mut self.periods, |period| period.respond(aim)),
        ]
        .concat()
    }

    /// Finds the direction for these aims, which have the areas first, and steps along it.
    fn correct(&mut self, aims: &[Aim], coupling: &mut Coupling, tolerance: f64) -> Gap {
        let (crew, (of_areas, of_periods)) = (self.day.crew, aims.split_at(self.areas.len()));
        let drifts = crew.map(self.areas.iter_mut().zip(of_areas), |(area, aim)| {
            area.iterate.take_aim(*aim)
        });
        crew.map(self.periods.iter_mut().zip(of_periods), |(period, aim)| {
            period.take_aim(*aim)
        });
        coupling.reconcile(&self.areas, &mut self.periods, &drifts, tolerance);
        let areas = crew.map(self.areas.iter_mut().zip(of_areas), |(area, aim)| {
            let reach = area.iterate.respond(coupling.rises(area.site), *aim);
            area.iterate.advance(reach.step());
            reach
        });
        let periods = crew.map(self.periods.iter_mut().zip(of_periods), |(period, aim)| {
            let reach = period.respond(*aim);
            period.advance(reach.step());
            reach
        });
        total(&areas).plus(total(&periods))
    }
}

/// How much higher the grid's barrier is than the areas'. Giving each side about half of the gap
/// keeps a small grid's few limits from turning sharp while the areas still have far to go.
fn grid_weight(day: &Day) -> f64 {
    let facets: usize = day.flexible.iter().map(|area| area.set.facets()).sum();
    let limits = day.model.limits() * day.outlooks.len();
    (facets as f64 / limits as f64).clamp(1.0, MOST_GRID_WEIGHT)
}

fn total(reaches: &[Reach]) -> Gap {
    reaches
        .iter()
        .map(Reach::gap)
        .fold(Gap::default(), Gap::plus)
}
