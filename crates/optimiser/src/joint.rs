//! The interior-point iterate of the whole day: every flexible area, and every period of the grid.
//!
//! All share one Newton direction, but each area and each period takes as long a step as it can,
//! and one that lags keeps a higher barrier. The next step puts right what that leaves unbalanced.

use crate::area::{AreaIterate, Elasticity};
use crate::barrier::{Aim, Gap, Newton, Reach};
use crate::coupling::{Changes, Period, reconcile, series};
use crate::day::{Candidate, Day, Flexible};
use crate::lanes::{C64s, F64s, LANES};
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
const DAMPINGS: [f64; 3] = [1e-3, 1e-5, 3e-2];
/// Where the grid is concave, areas swing from step to step unless they are damped this much.
const CONCAVE_DAMPING: f64 = 3e-3;
const DAMPING_CHANGES: [f64; 2] = [0.3, 3.0];
const WANTED_ROUNDS: f64 = 6.0;
/// The most rounds in one search, at first and at last. The next step mends what a short one leaves.
const MOST_ROUNDS: [usize; 2] = [10, 60];
/// How much of the way to a boundary an area's step, and a period's, may go. With thousands of
/// limits, one that is all but met would cut the next step short.
const BOUNDARY_SHARES: [f64; 2] = [0.85, 0.97];
/// After a step shorter than this, an area centres itself, with its exchanges held by this damping.
/// A period's next barrier is this many times higher.
const SHORT_STEP: f64 = 0.55;
const HOLDING_DAMPING: f64 = 1.0;
const JAM_RELIEF: f64 = 3.0;
/// The areas' part of the lower bound has this share of the barrier, which costs no more steps.
const BOUND_BARRIER_SHARE: f64 = 0.3;

/// Between steps, the areas are already factored, and aimed at zero. That is done as each one
/// ends a step, while its facets are in the cache.
pub struct Joint<'a> {
    day: &'a Day<'a>,
    areas: Vec<AreaIterate<'a>>,
    /// For each area and batch of periods.
    elasticities: Vec<Vec<Elasticity<F64s>>>,
    /// The areas' drifts, and while a search runs, their answers.
    changes: Changes<'a>,
    periods: Vec<Period<'a>>,
    /// The last step's target for each of the areas' products.
    barrier: f64,
    grid_weight: f64,
    damping: f64,
    coupling_error: f64,
    most_rounds: usize,
    /// The cost of an hour of each period, as if the grid were in balance.
    pub cost: f64,
    /// How many Newton steps, and conjugate-gradient rounds, have run.
    pub steps: usize,
    pub rounds: usize,
}

impl<'a> Joint<'a> {
    /// The barrier that the periods should start with, in MW at their prices.
    pub fn warmth(day: &Day) -> f64 {
        FIRST_BARRIER_MW * grid_weight(day)
    }

    pub fn new(day: &'a Day<'a>, starts: Vec<GridIterate<'a>>) -> Self {
        let barrier = FIRST_BARRIER_MW * day.model.dearest_mwh;
        let period = |(index, grid)| Period::new(index, grid, day.model.sites.len());
        let periods: Vec<_> = starts.into_iter().enumerate().map(period).collect();
        let mut changes = Changes::new(day);
        let start = |(area, drifts): (&Flexible<'a>, _)| {
            let mut iterate = area.set.start(area.price, prices(&periods, area), barrier);
            let elasticities = begin_step(&mut iterate, DAMPINGS[0], drifts);
            (iterate, elasticities)
        };
        let started = day
            .crew
            .map(day.flexible.iter().zip(changes.of_each_area()), start);
        let (areas, elasticities) = started.into_iter().unzip();
        Self {
            day,
            areas,
            elasticities,
            changes,
            periods,
            barrier,
            grid_weight: grid_weight(day),
            damping: DAMPINGS[0],
            coupling_error: COUPLING_ERRORS[1],
            most_rounds: MOST_ROUNDS[0],
            cost: f64::INFINITY,
            steps: 0,
            rounds: 0,
        }
    }

    /// Takes one predictor-corrector step, aiming no lower than `wanted_gap` needs. Returns the gap.
    pub fn improve(&mut self, wanted_gap: f64) -> f64 {
        let rounds_before = self.rounds;
        let [of_areas, of_periods] = self.predict();

        let mut of_grid = total(&of_periods);
        of_grid.limits = (self.grid_weight * of_grid.limits as f64) as usize;
        self.barrier = total(&of_areas).plus(of_grid).target(wanted_gap);
        self.aim_corrector(&of_areas, &of_periods);

        self.adapt_damping(self.rounds - rounds_before);
        self.steps += 1;
        self.advance().after
    }

    /// Whether few areas set prices. Its steps are then all but exact, and it is nearer the optimum.
    pub fn is_loosely_coupled(&self) -> bool {
        self.damping < DAMPINGS[0]
    }

    /// Puts more into balance, since where only areas can restore it, settling is dear.
    pub fn tighten(&mut self) {
        self.coupling_error /= 30.0;
        self.most_rounds = (2 * self.most_rounds).min(MOST_ROUNDS[1]);
        self.periods
            .iter_mut()
            .for_each(|period| period.grid.calm());
    }

    /// Holds the areas where they are, and balances the grid around them.
    pub fn settle(&self) -> Candidate {
        let day = self.day;
        let point = |(area, iterate): (&Flexible, &AreaIterate)| {
            // Should rounding have pushed an area out of its set, it goes back to its plan.
            let is_inside = area.set.contains(&iterate.point);
            if is_inside {
                &iterate.point
            } else {
                &area.set.nearest
            }
            .clone()
        };
        let points = day.crew.map(day.flexible.iter().zip(&self.areas), point);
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

    /// The Lagrangian bound at the grid's present prices.
    pub fn lower_bound(&self) -> f64 {
        let day = self.day;
        let areas = day
            .crew
            .map(day.flexible.iter().zip(&self.areas), |(area, iterate)| {
                area.set
                    .least_cost(iterate, area.price, BOUND_BARRIER_SHARE * self.barrier)
            });
        let periods = day.crew.map(&self.periods, |period| {
            period
                .grid
                .lower_bound_with(&day.exchanges([], period.index))
        });
        areas.iter().chain(&periods).sum()
    }

    /// The bound with every price at zero, which is weak but can't break down.
    pub fn floor(&self) -> f64 {
        let periods = self.periods.iter();
        periods
            .map(|period| period.grid.least_generation_cost())
            .sum()
    }

    /// Factors the periods, and finds the direction that aims at zero: the areas' reaches, and theirs.
    fn predict(&mut self) -> [Vec<Reach>; 2] {
        let day = self.day;
        day.crew.map(&mut self.periods, |period| {
            let (index, grid) = (period.index, &mut period.grid);
            grid.set_exchanges(day.exchanges(self.areas.iter().map(|area| &area.point), index));
            grid.elasticities.fill([SITE_GIVE, 0.0, SITE_GIVE]);
            for (area, elasticities) in day.flexible.iter().zip(&self.elasticities) {
                let sums = grid.elasticities[area.site].iter_mut();
                sums.zip(&elasticities[index / LANES])
                    .for_each(|(sum, more)| *sum += more.0[index % LANES]);
            }
            grid.factor();
            grid.take_aim(Aim::default());
            period.forget();
            period.begin(&self.changes);
        });
        self.reconcile(COUPLING_ERRORS[0]);
        let periods = day
            .crew
            .map(&mut self.periods, |period| respond_period(period));
        let areas = self.areas.iter_mut().zip(&day.flexible);
        let areas = day.crew.map(areas, |(iterate, area)| {
            respond_area(iterate, area, &self.periods)
        });
        [areas, periods]
    }

    /// Aims at the barrier, given each area's and period's predictor. One that lags keeps a higher one.
    fn aim_corrector(&mut self, of_areas: &[Reach], of_periods: &[Reach]) {
        let aim =
            |reach: &Reach, barrier: f64| reach.corrector(reach.gap().target(0.0).max(barrier));
        let areas = self
            .areas
            .iter_mut()
            .zip(of_areas)
            .zip(self.changes.of_each_area());
        self.day.crew.map(areas, |((iterate, reach), drifts)| {
            iterate.take_aim(aim(reach, self.barrier));
            iterate.drift(drifts);
        });
        self.day.crew.map(
            self.periods.iter_mut().zip(of_periods),
            |(period, reach)| {
                let relief = if period.is_jammed { JAM_RELIEF } else { 1.0 };
                let barrier = relief * self.grid_weight * self.barrier;
                period.grid.take_aim(aim(reach, barrier));
                period.begin(&self.changes);
            },
        );
        self.reconcile(self.coupling_error);
    }

    /// Follows the rounds that a step took.
    fn adapt_damping(&mut self, rounds: usize) {
        let [slowest, fastest] = DAMPING_CHANGES;
        let mut damping = self.damping * (rounds as f64 / WANTED_ROUNDS).clamp(slowest, fastest);
        if self.periods.iter().any(|period| period.grid.is_concave()) {
            damping = damping.max((fastest * self.damping).min(CONCAVE_DAMPING));
        }
        self.damping = damping.clamp(DAMPINGS[1], DAMPINGS[2]);
    }

    /// Steps along the corrector.
    fn advance(&mut self) -> Gap {
        let day = self.day;
        let periods = day.crew.map(&mut self.periods, |period| {
            let reach = respond_period(period);
            period.grid.advance(reach.step());
            period.is_jammed = reach.step().shorter() < SHORT_STEP;
            (reach, period.grid.cost())
        });
        let areas = self.areas.iter_mut().zip(&mut self.elasticities);
        let areas = areas.zip(day.flexible.iter().zip(self.changes.of_each_area()));
        let areas = day
            .crew
            .map(areas, |((iterate, elasticities), (area, drifts))| {
                let reach = respond_area(iterate, area, &self.periods);
                iterate.advance(reach.step());
                iterate.prices = prices(&self.periods, area);
                if reach.step().shorter() < SHORT_STEP {
                    recentre(iterate, reach.gap());
                }
                *elasticities = begin_step(iterate, self.damping, drifts);
                (reach, area.payment(&iterate.point))
            });
        let (reaches, costs): (Vec<_>, Vec<_>) = areas.into_iter().chain(periods).unzip();
        self.cost = costs.iter().sum();
        total(&reaches)
    }

    /// `error` is in barriers.
    fn reconcile(&mut self, error: f64) {
        let scale = (self.areas.len() as f64 / COUPLED_AREAS).max(1.0);
        let tolerance = scale * error * self.barrier;
        self.rounds += reconcile(
            &self.areas,
            &mut self.periods,
            &mut self.changes,
            tolerance,
            self.most_rounds,
        );
    }
}

/// Factors an area and aims it at zero. Sets its drifts, and returns its elasticities.
fn begin_step(area: &mut AreaIterate, damping: f64, drifts: &mut [C64s]) -> Vec<Elasticity<F64s>> {
    area.damping = damping;
    area.factor();
    area.take_aim(Aim::default());
    area.drift(drifts);
    area.elasticities()
}

fn prices(periods: &[Period], area: &Flexible) -> Vec<C64s> {
    series(periods, |period| period.grid.price(area.site))
}

fn respond_period(period: &mut Period) -> Reach {
    period.finish();
    period.grid.respond().within(BOUNDARY_SHARES[1])
}

fn respond_area(iterate: &mut AreaIterate, area: &Flexible, periods: &[Period]) -> Reach {
    let rises = series(periods, |period| period.rises[area.site]);
    iterate.respond(&rises).within(BOUNDARY_SHARES[0])
}

/// A short step leaves an area off centre, and its next steps short too. This mends that while its
/// facets are in the cache, and with no work for the grid.
fn recentre(area: &mut AreaIterate, gap: Gap) {
    area.damping = HOLDING_DAMPING;
    area.factor();
    let aim = Aim {
        target: gap.after / gap.limits as f64,
        correction: 0.0,
    };
    let step = area.direction(aim).within(BOUNDARY_SHARES[0]).step();
    area.advance(step);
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
