//! The grid's side of a step. With no ramps each period does its part in one pass, while it is in the cache.

use grid::Complex;

use super::coupling::Changes;
use super::period::Period;
use super::team::TeamIterate;
use crate::barrier::{Aim, Reach};
use crate::crew::Crew;
use crate::day::Day;
use crate::ramp::{Ramps, Warm, together};
use crate::roster::Roster;

pub struct Periods<'a> {
    crew: &'a Crew,
    pub all: Vec<Period<'a>>,
    pub ramps: Option<Ramps<'a>>,
}

impl<'a> Periods<'a> {
    pub fn new(day: &'a Day, Warm { periods, ramps, .. }: Warm<'a>) -> Self {
        let period =
            |(index, grid)| Period::new(index, grid, day.model.sites.len(), ramps.is_some());
        let (crew, all) = (
            day.crew,
            periods.into_iter().enumerate().map(period).collect(),
        );
        Self { crew, all, ramps }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Period<'a>> {
        self.all.iter()
    }

    /// For each period, the change in each site's prices from its last solve.
    pub fn rises(&self) -> Vec<&[Complex]> {
        self.iter().map(|period| &period.rises[..]).collect()
    }

    pub fn ramp_penalty(&self) -> f64 {
        self.ramps.as_ref().map_or(0.0, Ramps::penalty)
    }

    /// Factors them, and readies a search.
    pub fn begin(&mut self, roster: &Roster, teams: &[TeamIterate], aim: Aim, drifts: &Changes) {
        let begin = |period: &mut Period<'a>| {
            period.factor(roster, teams);
            period.take_aim(aim, drifts);
        };
        let Some(ramps) = &mut self.ramps else {
            self.crew.map(&mut self.all, begin);
            return;
        };
        let aims = vec![aim; self.all.len()];
        ramps.choose(&mut self.all);
        ramps.take_aim(&mut self.all, &aims);
        ramps.factor(&mut self.all, begin);
        self.keep_ramps();
    }

    /// Takes the predictor, and readies the corrector's search. Returns each reach along the first.
    pub fn predict(
        &mut self,
        roster: &Roster,
        teams: &[TeamIterate],
        barrier: f64,
        drifts: &Changes,
    ) -> Vec<Reach> {
        if self.ramps.is_none() {
            return self.crew.map(&mut self.all, |period| {
                period.factor(roster, teams);
                period.take_aim(Aim::default(), drifts);
                let reach = period.respond();
                period.take_aim(period.corrector(&reach, barrier), drifts);
                reach
            });
        }
        self.begin(roster, teams, Aim::default(), drifts);
        let reaches = self.respond_together();
        let aims = self
            .iter()
            .zip(&reaches)
            .map(|(period, reach)| period.corrector(reach, barrier));
        self.take_aim(&Vec::from_iter(aims), drifts);
        reaches
    }

    /// Changes each period's residuals, finds the rise in prices that they would cause, and returns
    /// what that would cost.
    pub fn probe_after(&mut self, change: impl Fn(&mut Period) + Sync) -> Vec<f64> {
        let Some(ramps) = &self.ramps else {
            return self.crew.map(&mut self.all, |period| {
                change(period);
                period.probe()
            });
        };
        let residuals = self.crew.map(&mut self.all, |period| {
            change(period);
            period.residuals.clone()
        });
        let rises = ramps.probe(&mut self.all, &residuals);
        self.crew
            .map(self.all.iter_mut().zip(rises), |(period, rises)| {
                period.rises = rises;
                period.error()
            })
    }

    /// Sets the rises to the direction's change in prices.
    pub fn end_search(&mut self) {
        let has_moved = self.iter().any(|it| !it.is_steered);
        self.crew.map(&mut self.all, Period::end_search);
        if has_moved {
            self.keep_ramps();
        }
    }

    /// Steps along the corrector, as [`Period::advance`] does.
    pub fn advance(&mut self) -> Vec<((Reach, f64), Vec<Complex>)> {
        if self.ramps.is_none() {
            return self.crew.map(&mut self.all, |period| {
                let reach = period.respond();
                period.advance(reach)
            });
        }
        self.end_search();
        let reaches = self.respond_together();
        let after = self
            .crew
            .map(&mut self.all, |it| it.advance(reaches[it.index]));
        if let Some(ramps) = &mut self.ramps {
            ramps.advance(&mut self.all, &reaches);
        }
        after
    }

    fn take_aim(&mut self, aims: &[Aim], drifts: &Changes) {
        if let Some(ramps) = &mut self.ramps {
            ramps.take_aim(&mut self.all, aims);
        }
        self.crew
            .map(&mut self.all, |it| it.take_aim(aims[it.index], drifts));
        self.keep_ramps();
    }

    fn keep_ramps(&mut self) {
        if let Some(ramps) = &mut self.ramps {
            ramps.steer(&mut self.all);
            self.crew.map(&mut self.all, Period::end_search);
        }
    }

    fn respond_together(&mut self) -> Vec<Reach> {
        let ramps = self.ramps.as_mut().expect("only ramps join the periods");
        let of_ramps = ramps.respond(&mut self.all);
        together(self.crew.map(&mut self.all, Period::respond), &of_ramps)
    }
}
