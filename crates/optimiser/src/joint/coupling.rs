//! Reconciles the periods' Newton steps with the areas' links, by conjugate gradients.
//!
//! A period's matrix knows how each area answers to that period's prices. It doesn't know that,
//! through the links, the area also answers to other periods' prices. This module finds that
//! further change in the exchanges, with the periods' own matrices as the preconditioner.
//!
//! A round has only two phases, one over teams and one over periods, since the curvature along a
//! search direction follows from the last one's.

use grid::Complex;

use super::period::Period;
use super::periods::Periods;
use super::team::TeamIterate;
use crate::lanes::C64s;
use crate::roster::Roster;

/// A change in exchange for each team and period, in one piece, since every period reads across it.
pub struct Changes<'a> {
    roster: &'a Roster<'a>,
    values: Vec<C64s>,
}

impl<'a> Changes<'a> {
    pub fn new(roster: &'a Roster<'a>) -> Self {
        let values = vec![C64s::ZERO; roster.day.outlooks.len() * roster.teams.len()];
        Self { roster, values }
    }

    pub fn of_each_team(&mut self) -> impl Iterator<Item = &mut [C64s]> {
        self.values
            .chunks_mut(self.roster.day.outlooks.len().max(1))
    }

    pub fn by_site(&self, period: usize) -> Vec<Complex> {
        let teams = self.values.iter().skip(period);
        self.roster
            .by_site(teams.step_by(self.roster.day.outlooks.len()).copied())
    }
}

/// Searches until the error's effect on the cost is under `tolerance`, and returns the rounds taken.
/// Each period must have taken aim, and is left to respond. `answers` is only room to work in.
pub fn reconcile(
    teams: &[TeamIterate],
    periods: &mut Periods,
    answers: &mut Changes,
    (tolerance, most_rounds): (f64, usize),
) -> usize {
    ask(teams, periods, answers);
    let mut errors = periods.probe_after(|period| period.begin_search(answers));
    let (mut last_error, mut curvature) = (f64::INFINITY, 0.0);
    for round in 0..most_rounds {
        // A period's part may be negative, since the AC equations aren't convex.
        if errors.iter().map(|error| error.abs()).sum::<f64>() <= tolerance {
            return round;
        }
        let error: f64 = errors.iter().sum();
        let keep = error / last_error;
        curvature = error - ask(teams, periods, answers) - keep * keep * curvature;
        let length = error / curvature;
        if !length.is_finite() {
            return round;
        }
        let search = |period: &mut Period| period.search(answers, keep, length);
        // Nothing would use the last round's probe.
        if round + 1 < most_rounds {
            errors = periods.probe_after(search);
        } else {
            answers.roster.day.crew.map(&mut periods.all, search);
        }
        last_error = error;
    }
    most_rounds
}

/// Sets the areas' answers to other periods' rises, and returns the sum of their products.
fn ask(teams: &[TeamIterate], periods: &Periods, answers: &mut Changes) -> f64 {
    let (crew, rises) = (answers.roster.day.crew, periods.rises());
    let teams = teams.iter().zip(answers.of_each_team());
    let products = crew.map(teams, |(TeamIterate { team, response, .. }, answers)| {
        response.across_periods(&team.series(&rises), answers)
    });
    products.iter().sum()
}
