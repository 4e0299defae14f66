//! The interior-point iterate of the whole day: every flexible area, and every period of the grid.
//!
//! All share one Newton direction, but each area and each period takes as long a step as it can,
//! and one that lags keeps a higher barrier. The next step puts right what that leaves unbalanced.
//!
//! Each side takes its predictor alone, the areas at unchanged prices. That serves the corrector
//! about as well as the whole day's would, and a step then reads each team from memory only once.

mod carry;
mod coupling;
mod pace;
mod period;
mod periods;
mod proof;
mod review;
mod surplus;
mod team;
mod unplanned;
mod waypoint;

use coupling::{Changes, reconcile};
use pace::Pace;
use period::Period;
use periods::Periods;
pub use proof::Bound;
use team::TeamIterate;
use unplanned::Unplanned;
pub use waypoint::Waypoint;

use crate::barrier::{Aim, Gap, Reach};
use crate::day::Day;
use crate::network::GridIterate;
use crate::ramp::Warm;
use crate::roster::Roster;

/// The least first barrier of an area, in MW at the dearest price.
const FIRST_BARRIER_MW: f64 = 0.005;
/// The periods start from this barrier, times their weight.
const WARMTH_MW: f64 = 0.015;
/// Where ramps must first join them, they are left apart at this one.
const APART_WARMTH_MW: f64 = 0.3;
/// With guards, the periods and the areas start at these. Prices may then have to go all the way
/// from a guard's penalty, in a pocket too small to show in the mean.
const GUARDED_MW: [f64; 2] = [1.0, 0.02];

/// About the share to which a step brings the barrier, by which teams aim before it is known.
const BARRIER_FALL: f64 = 0.65;
const MOST_GRID_WEIGHT: f64 = 10.0;
/// About what polishing leaves of a gradient.
const POLISHED_SHARE: f64 = 0.02;

/// One that lags aims at this share of what its own predictor suggests.
const OWN_TARGET_SHARE: f64 = 0.85;
/// On a large grid that is at most this share of its mean product.
const MOST_OWN_TARGET: f64 = 0.5;

pub struct Joint<'a> {
    roster: &'a Roster<'a>,
    teams: Vec<TeamIterate<'a>>,
    periods: Periods<'a>,
    /// The areas' drifts, and while a search runs, their answers.
    changes: Changes<'a>,
    /// The target for each of the areas' products: of the last step, and of the next.
    reached: f64,
    barrier: f64,
    grid_weight: f64,
    pace: Pace,
    /// Only if the plans have not been solved.
    unplanned: Option<Unplanned>,
    /// The cost of an hour of each period, as if the grid were in balance.
    pub cost: f64,
    /// The areas' part of that.
    of_areas: f64,
    /// How many Newton steps, and conjugate-gradient rounds, have run.
    pub steps: usize,
    pub rounds: usize,
}

impl<'a> Joint<'a> {
    /// The barrier at which to keep a period that is solved alone, in MW at its prices.
    pub fn warmth(day: &Day) -> f64 {
        match day.slopes.can_bind {
            true => APART_WARMTH_MW,
            false => Self::own_warmth(day),
        }
    }

    /// The one that the periods should start with here.
    pub fn own_warmth(day: &Day) -> f64 {
        (WARMTH_MW * grid_weight(day)).max(if day.is_guarded() { GUARDED_MW[0] } else { 0.0 })
    }

    pub fn new(roster: &'a Roster<'a>, starts: Warm<'a>) -> Self {
        let day = roster.day;
        let barrier = if day.is_guarded() {
            GUARDED_MW[1]
        } else {
            FIRST_BARRIER_MW
        } * day.model.dearest_mwh;
        let mut pace = Pace::new(day.flexible.len());
        if starts.is_exact {
            pace.make_exact();
        }
        let prices: Vec<_> = starts
            .periods
            .iter()
            .map(GridIterate::site_prices)
            .collect();
        let mut changes = Changes::new(roster);
        let teams = roster.teams.iter().zip(changes.of_each_team());
        let teams = day.crew.map(teams, |(team, drifts)| {
            TeamIterate::new(team, &prices, (barrier, pace.damping), drifts)
        });
        Self {
            roster,
            teams,
            periods: Periods::new(day, starts),
            changes,
            barrier,
            reached: barrier,
            grid_weight: grid_weight(day),
            pace,
            unplanned: None,
            cost: f64::INFINITY,
            of_areas: 0.0,
            steps: 0,
            rounds: 0,
        }
    }

    /// Takes one predictor-corrector step, aiming no lower than `wanted_gap` needs. Returns the gap.
    pub fn improve(&mut self, wanted_gap: f64) -> f64 {
        let (roster, barrier) = (self.roster, self.grid_weight * self.barrier);
        let reaches = self
            .periods
            .predict(roster, &self.teams, barrier, &self.changes);
        let mut of_grid = Gap::of_all(&reaches);
        of_grid.limits = (self.grid_weight * of_grid.limits as f64) as usize;
        let predicted = Gap::of_all(self.teams.iter().flat_map(|it| &it.predicted)).plus(of_grid);
        let (error, most_rounds) = self.limits();
        let leeway = if self.is_unplanned() {
            self.pace.leeway
        } else {
            1.0
        };
        let limits = (leeway * error, most_rounds);
        let rounds = reconcile(&self.teams, &mut self.periods, &mut self.changes, limits);

        let is_concave = self.periods.iter().any(|period| period.grid.is_concave());
        self.pace.follow(rounds, is_concave);
        self.rounds += rounds;
        self.steps += 1;
        let gap = self.advance();
        self.reached = self.barrier;
        let least_gap: f64 = self.periods.iter().map(|it| it.surplus.least_gap()).sum();
        self.barrier = (predicted.starting_at(gap)).bold_target(wanted_gap.max(least_gap));

        self.pace.approach(gap / wanted_gap);
        gap
    }

    /// The part of the cost that is for violations.
    pub fn penalty(&self) -> f64 {
        let own = self.periods.iter().map(|it| it.grid.penalty());
        own.sum::<f64>() + self.periods.ramp_penalty()
    }

    /// What a proof would lack besides the gap, where trying one is dear: broken guards that the steps have yet to take in, and gradients.
    pub fn unresolved(&self) -> f64 {
        let day = self.roster.day;
        let periods = self.periods.iter().filter(|_| day.is_intricate());
        let share = if day.finishes_apart() {
            POLISHED_SHARE
        } else {
            1.0
        };
        day.crew
            .map(periods, |it| {
                it.grid.unpaid_insecurity() + share * it.grid.doubt()
            })
            .iter()
            .sum()
    }

    /// Puts more into balance, since where only areas can restore it, settling is dear.
    pub fn tighten(&mut self) {
        self.pace.tighten();
        self.periods.all.iter_mut().for_each(Period::tighten);
    }

    /// Steps along the corrector, and returns the gap.
    fn advance(&mut self) -> f64 {
        let Day { crew, sentinel, .. } = *self.roster.day;
        let (periods, prices): (Vec<_>, Vec<_>) = self.periods.advance().into_iter().unzip();

        let rises = self.periods.rises();
        let dampings = self.periods.iter().map(|it| it.surplus.area_damping());
        let damping = dampings.fold(self.pace.damping, f64::max);
        let next = (BARRIER_FALL * self.barrier, damping);
        let teams = self.teams.iter_mut().zip(self.changes.of_each_team());
        let areas = crew.map(teams, |(team, drifts)| {
            let reaches = team.advance(&rises, &prices, next, drifts);
            sentinel.inspect(|it| team.show(it));
            reaches
        });
        self.of_areas = areas.iter().flatten().map(|it| it.1).sum();
        let (reaches, costs): (Vec<_>, Vec<f64>) =
            areas.into_iter().flatten().chain(periods).unzip();
        self.cost = costs.iter().sum::<f64>() + self.periods.ramp_penalty();
        Gap::of_all(&reaches).after
    }

    /// The error that a search may leave, and its most rounds.
    fn limits(&self) -> (f64, usize) {
        (self.pace.error * self.barrier, self.pace.most_rounds)
    }
}

/// Aims at the barrier, or higher for one that lags.
pub fn corrector(predictor: &Reach, barrier: f64) -> Aim {
    predictor.corrector((OWN_TARGET_SHARE * predictor.gap().target(0.0)).max(barrier))
}

/// The same for a period. Among a large grid's limits the predictor is always short, so it says little of who lags.
pub fn grid_corrector(grid: &GridIterate, predictor: &Reach, barrier: f64) -> Aim {
    let (mut aim, gap) = (corrector(predictor, barrier), predictor.gap());
    if grid.is_large() {
        aim.target = aim
            .target
            .min(MOST_OWN_TARGET * gap.now / gap.limits as f64)
            .max(barrier);
    }
    aim.target = aim.target.max(grid.least_barrier);
    aim
}

/// How much higher the grid's barrier is than the areas'. Giving each side about half of the gap
/// keeps a small grid's few limits from turning sharp while the areas still have far to go.
fn grid_weight(day: &Day) -> f64 {
    let facets = day
        .flexible
        .iter()
        .map(|area| area.set.shape.facets.count());
    let limits = day.model.limits() * day.outlooks.len();
    (facets.sum::<usize>() as f64 / limits as f64).clamp(1.0, MOST_GRID_WEIGHT)
}
