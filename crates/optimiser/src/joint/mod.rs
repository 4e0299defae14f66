//! The interior-point iterate of the whole day: every flexible area, and every period of the grid.
//!
//! All share one Newton direction, but each area and each period takes as long a step as it can,
//! and one that lags keeps a higher barrier. The next step puts right what that leaves unbalanced.

mod coupling;
mod pace;
mod period;
mod proof;
mod team;

use coupling::{Changes, reconcile};
pub use pace::{Coupling, Pace};
use period::{Period, rises};
pub use proof::Bound;
use team::TeamIterate;

use crate::barrier::{Aim, Gap, Reach};
use crate::day::Day;
use crate::network::GridIterate;
use crate::roster::Roster;

/// The least first barrier of an area, in MW at the dearest price.
const FIRST_BARRIER_MW: f64 = 0.005;
/// The periods start from this barrier, times their weight.
const WARMTH_MW: f64 = 0.015;
const MOST_GRID_WEIGHT: f64 = 10.0;
/// One that lags aims at this share of what its own predictor suggests.
const OWN_TARGET_SHARE: f64 = 0.7;

pub struct Joint<'a> {
    roster: &'a Roster<'a>,
    teams: Vec<TeamIterate<'a>>,
    periods: Vec<Period<'a>>,
    /// The areas' drifts, and while a search runs, their answers.
    changes: Changes<'a>,
    /// The last step's target for each of the areas' products.
    barrier: f64,
    /// What the next predictor will do, if it gets as far as the last. Aiming by this lets a team
    /// go from its predictor to its corrector while its numbers are in the cache.
    forecast: Option<Gap>,
    grid_weight: f64,
    pub pace: Pace,
    /// The cost of an hour of each period, as if the grid were in balance.
    pub cost: f64,
    /// How many Newton steps, and conjugate-gradient rounds, have run.
    pub steps: usize,
    pub rounds: usize,
}

impl<'a> Joint<'a> {
    /// The barrier that the periods should start with, in MW at their prices.
    pub fn warmth(day: &Day) -> f64 {
        WARMTH_MW * grid_weight(day)
    }

    pub fn new(roster: &'a Roster<'a>, starts: Vec<GridIterate<'a>>) -> Self {
        let day = roster.day;
        let barrier = FIRST_BARRIER_MW * day.model.dearest_mwh;
        let pace = Pace::new(day.flexible.len());
        let prices: Vec<_> = starts.iter().map(GridIterate::site_prices).collect();
        let mut changes = Changes::new(roster);
        let teams = roster.teams.iter().zip(changes.of_each_team());
        let teams = day.crew.map(teams, |(team, drifts)| {
            TeamIterate::new(team, &prices, barrier, pace.damping, drifts)
        });
        let period = |(index, grid)| Period::new(index, grid, day.model.sites.len());
        Self {
            roster,
            teams,
            periods: starts.into_iter().enumerate().map(period).collect(),
            changes,
            barrier,
            forecast: None,
            grid_weight: grid_weight(day),
            pace,
            cost: f64::INFINITY,
            steps: 0,
            rounds: 0,
        }
    }

    /// Takes one predictor-corrector step, aiming no lower than `wanted_gap` needs. Returns the gap.
    pub fn improve(&mut self, wanted_gap: f64) -> f64 {
        let (crew, roster) = (self.roster.day.crew, self.roster);
        crew.map(&mut self.periods, |period| {
            period.factor(roster, &self.teams);
            period.grid.take_aim(Aim::default());
            period.drift(&self.changes);
        });
        let predicting = self.reconcile(self.pace.predictor_error());
        if let Some(forecast) = self.forecast {
            self.barrier = forecast.bold_target(wanted_gap);
        }
        let predicted = self.aim_corrector();
        let correcting = self.reconcile(self.pace.corrector_error());

        let is_concave = self.periods.iter().any(|period| period.grid.is_concave());
        self.pace.follow([predicting, correcting], is_concave);
        self.rounds += predicting + correcting;
        self.steps += 1;
        let gap = self.advance().after;
        self.forecast = Some(predicted.starting_at(gap));
        self.pace.approach(gap / wanted_gap);
        gap
    }

    /// Puts more into balance, since where only areas can restore it, settling is dear.
    pub fn tighten(&mut self) {
        self.pace.tighten();
        for period in &mut self.periods {
            period.grid.calm();
        }
    }

    /// Completes the predictor, and aims all at the barrier. Returns the predictor's gap.
    fn aim_corrector(&mut self) -> Gap {
        let crew = self.roster.day.crew;
        let of_periods = crew.map(&mut self.periods, |period| {
            let (reach, barrier) = (period.respond(), self.grid_weight * self.barrier);
            period
                .grid
                .take_aim(corrector(&reach, period.relief() * barrier));
            reach
        });
        let rises = rises(&self.periods);
        let teams = self.teams.iter_mut().zip(self.changes.of_each_team());
        let of_teams = crew.map(teams, |(team, drifts)| {
            team.aim_corrector(&rises, self.barrier, drifts)
        });
        crew.map(&mut self.periods, |period| period.drift(&self.changes));
        let mut of_grid = total(&of_periods);
        of_grid.limits = (self.grid_weight * of_grid.limits as f64) as usize;
        total(of_teams.iter().flatten()).plus(of_grid)
    }

    /// Steps along the corrector.
    fn advance(&mut self) -> Gap {
        let crew = self.roster.day.crew;
        let periods = crew.map(&mut self.periods, |period| {
            (period.advance(), period.grid.site_prices())
        });
        let (periods, prices): (Vec<_>, Vec<_>) = periods.into_iter().unzip();
        let rises = rises(&self.periods);
        let teams = self.teams.iter_mut().zip(self.changes.of_each_team());
        let areas = crew.map(teams, |(team, drifts)| {
            team.advance(&rises, &prices, self.pace.damping, drifts)
        });
        let (reaches, costs): (Vec<_>, Vec<f64>) =
            areas.into_iter().flatten().chain(periods).unzip();
        self.cost = costs.iter().sum();
        total(&reaches)
    }

    /// Returns the rounds that it took. `error` is in barriers.
    fn reconcile(&mut self, error: f64) -> usize {
        let limits = (error * self.barrier, self.pace.most_rounds);
        reconcile(&self.teams, &mut self.periods, &mut self.changes, limits)
    }
}

/// Aims at the barrier, or higher for one that lags.
fn corrector(predictor: &Reach, barrier: f64) -> Aim {
    predictor.corrector((OWN_TARGET_SHARE * predictor.gap().target(0.0)).max(barrier))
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

fn total<'r>(reaches: impl IntoIterator<Item = &'r Reach>) -> Gap {
    let gaps = reaches.into_iter().map(Reach::gap);
    gaps.fold(Gap::default(), Gap::plus)
}
