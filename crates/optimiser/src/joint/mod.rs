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
use pace::Pace;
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
/// About the share to which a step brings the barrier, far from the end.
const BARRIER_FALL: f64 = 0.65;
const MOST_GRID_WEIGHT: f64 = 10.0;
/// One that lags aims at this share of what its own predictor suggests.
const OWN_TARGET_SHARE: f64 = 0.85;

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
    /// The gap of the areas' predictor, if they have taken it alone, at unchanged prices.
    predicted_alone: Option<Gap>,
    grid_weight: f64,
    pace: Pace,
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
            let team = TeamIterate::new(team, &prices, barrier, pace.damping);
            team.areas.system.drift(drifts);
            team
        });
        let period = |(index, grid)| Period::new(index, grid, day.model.sites.len());
        Self {
            roster,
            teams,
            periods: starts.into_iter().enumerate().map(period).collect(),
            changes,
            barrier,
            forecast: None,
            predicted_alone: None,
            grid_weight: grid_weight(day),
            pace,
            cost: f64::INFINITY,
            steps: 0,
            rounds: 0,
        }
    }

    /// Takes one predictor-corrector step, aiming no lower than `wanted_gap` needs. Returns the gap.
    pub fn improve(&mut self, wanted_gap: f64) -> f64 {
        if let Some(forecast) = self.forecast {
            self.barrier = forecast.bold_target(wanted_gap);
        }
        let (predicted, predicting) = match self.predicted_alone.take() {
            Some(of_areas) => (of_areas.plus(self.predict_periods()), None),
            None => {
                let (predicted, rounds) = self.predict_together();
                (predicted, Some(rounds))
            }
        };
        let correcting = self.reconcile(self.pace.corrector_error());

        let is_concave = self.periods.iter().any(|period| period.grid.is_concave());
        self.pace.follow(predicting, correcting, is_concave);
        self.rounds += predicting.unwrap_or(0) + correcting;
        self.steps += 1;
        let last = self.forecast.map_or(f64::INFINITY, |it| it.now);
        let is_alone = Pace::may_predict_alone(last / wanted_gap);
        let gap = self.advance(is_alone.then_some(BARRIER_FALL * self.barrier));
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

    /// Aims the periods at the barrier, once the areas are. Returns their predictor's gap.
    fn predict_periods(&mut self) -> Gap {
        let (roster, barrier) = (self.roster, self.grid_weight * self.barrier);
        let reaches = roster.day.crew.map(&mut self.periods, |period| {
            period.factor(roster, &self.teams, &self.changes);
            let reach = period.aim_corrector(barrier);
            period.drift(&self.changes);
            reach
        });
        self.of_grid(&reaches)
    }

    /// Finds the whole day's predictor, and aims all at the barrier. Returns the predictor's gap,
    /// and its rounds.
    fn predict_together(&mut self) -> (Gap, usize) {
        let (crew, roster) = (self.roster.day.crew, self.roster);
        crew.map(&mut self.periods, |period| {
            period.factor(roster, &self.teams, &self.changes);
        });
        let rounds = self.reconcile(self.pace.predictor_error());
        let barrier = self.grid_weight * self.barrier;
        let of_periods = crew.map(&mut self.periods, |it| it.aim_corrector(barrier));
        let rises = rises(&self.periods);
        let teams = self.teams.iter_mut().zip(self.changes.of_each_team());
        let of_teams = crew.map(teams, |(team, drifts)| {
            team.aim_corrector(&rises, self.barrier, drifts)
        });
        crew.map(&mut self.periods, |period| period.drift(&self.changes));
        (
            total(&of_teams.concat()).plus(self.of_grid(&of_periods)),
            rounds,
        )
    }

    fn of_grid(&self, reaches: &[Reach]) -> Gap {
        let mut gap = total(reaches);
        gap.limits = (self.grid_weight * gap.limits as f64) as usize;
        gap
    }

    /// Steps along the corrector, and returns the gap. With the next barrier, each team goes on to
    /// aim at that.
    fn advance(&mut self, next_barrier: Option<f64>) -> f64 {
        let crew = self.roster.day.crew;
        let periods = crew.map(&mut self.periods, |period| {
            (period.advance(), period.grid.site_prices())
        });
        let (periods, prices): (Vec<_>, Vec<_>) = periods.into_iter().unzip();
        let rises = rises(&self.periods);
        let teams = self.teams.iter_mut().zip(self.changes.of_each_team());
        let teams = crew.map(teams, |(team, drifts)| {
            let areas = team.advance(&rises, &prices, self.pace.damping);
            let predicted = next_barrier.map(|it| team.aim_corrector(&[], it, drifts));
            if predicted.is_none() {
                team.areas.system.drift(drifts);
            }
            (areas, predicted.unwrap_or_default())
        });
        let (areas, predicted): (Vec<_>, Vec<_>) = teams.into_iter().unzip();
        self.predicted_alone = next_barrier.map(|_| total(&predicted.concat()));
        let (reaches, costs): (Vec<_>, Vec<f64>) =
            areas.into_iter().flatten().chain(periods).unzip();
        self.cost = costs.iter().sum();
        total(&reaches).after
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
