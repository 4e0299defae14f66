//! Reconciles the periods' Newton steps with the areas' links, by conjugate gradients.
//!
//! A period's matrix knows how each area answers to that period's prices. It doesn't know that,
//! through the links, the area also answers to other periods' prices. This module finds that
//! further change in the exchanges, with the periods' own matrices as the preconditioner.
//!
//! A round has only two phases, one over areas and one over periods, since the curvature along a
//! search direction follows from the last one's.

use grid::Complex;

use crate::area::AreaIterate;
use crate::day::Day;
use crate::lanes::*;
use crate::network::GridIterate;

/// One period, with its part in the search. Its lists are by site.
pub struct Period<'a> {
    pub index: usize,
    pub grid: GridIterate<'a>,
    /// Whether its last step was short.
    pub is_jammed: bool,
    /// The change in prices from the last solve.
    pub rises: Vec<Complex>,
    terms: Vec<Term>,
    /// Whether `rises` and the grid's direction take in all of `extra`.
    is_steered: bool,
}

#[derive(Clone, Copy, Default)]
struct Term {
    /// The change in exchange at unchanged prices, and the further one that is being sought.
    drift: Complex,
    extra: Complex,
    /// How far `extra` is from what the areas would do.
    residual: Complex,
    /// The search direction as a change in `extra`, and the change in `residual` that it makes.
    cause: Complex,
    image: Complex,
}

/// A change in exchange for each area and period, in one piece, since every period reads across it.
pub struct Changes<'a> {
    day: &'a Day<'a>,
    batches: usize,
    values: Vec<C64s>,
}

impl<'a> Changes<'a> {
    pub fn new(day: &'a Day<'a>) -> Self {
        let batches = day.outlooks.len().div_ceil(LANES).max(1);
        let values = vec![C64s::ZERO; batches * day.flexible.len()];
        Self {
            day,
            batches,
            values,
        }
    }

    pub fn of_each_area(&mut self) -> impl Iterator<Item = &mut [C64s]> {
        self.values.chunks_mut(self.batches)
    }

    /// Each area's site and change.
    fn in_period(&self, period: usize) -> impl Iterator<Item = (usize, Complex)> {
        let batches = self
            .values
            .iter()
            .skip(period / LANES)
            .step_by(self.batches);
        let areas = self.day.flexible.iter().zip(batches);
        areas.map(move |(area, batch)| (area.site, batch.lane(period % LANES)))
    }
}

/// Something of each period, in an area's lanes.
pub fn series(periods: &[Period], value: impl Fn(&Period) -> Complex) -> Vec<C64s> {
    let batch =
        |periods: &[Period]| pairs_by_lane(|lane| periods.get(lane).map_or(Complex::ZERO, &value));
    periods.chunks(LANES).map(batch).collect()
}

impl<'a> Period<'a> {
    pub fn new(index: usize, grid: GridIterate<'a>, sites: usize) -> Self {
        Self {
            index,
            grid,
            is_jammed: false,
            rises: vec![Complex::ZERO; sites],
            terms: vec![Term::default(); sites],
            is_steered: false,
        }
    }

    /// Forgets the last search's answer, which the next would start from.
    pub fn forget(&mut self) {
        self.terms.fill(Term::default());
    }

    /// Begins a search, once the grid has taken aim.
    pub fn begin(&mut self, drifts: &Changes) {
        for term in &mut self.terms {
            *term = Term {
                extra: term.extra,
                residual: -term.extra,
                ..Term::default()
            };
        }
        for (site, drift) in drifts.in_period(self.index) {
            self.terms[site].drift += drift;
        }
        self.steer();
    }

    /// Ends a search: sets the grid's direction, and `rises` to its change in prices.
    pub fn finish(&mut self) {
        if self.is_steered {
            self.grid.read_rises(&mut self.rises);
        } else {
            self.steer();
        }
    }

    fn steer(&mut self) {
        self.grid
            .steer(self.terms.iter().map(|term| term.drift + term.extra));
        self.grid.read_rises(&mut self.rises);
        self.is_steered = true;
    }

    /// Moves along the next search direction.
    fn search(&mut self, answers: &Changes, keep: f64, length: f64) {
        for term in &mut self.terms {
            term.cause = term.cause * keep + term.residual;
            term.image = term.image * keep + term.residual;
        }
        for (site, answer) in answers.in_period(self.index) {
            self.terms[site].image -= answer;
        }
        for term in &mut self.terms {
            term.extra += term.cause * length;
            term.residual -= term.image * length;
        }
        self.is_steered = false;
    }

    /// Finds the rise in prices that the residual would cause, and returns what that would cost.
    fn probe(&mut self) -> f64 {
        let residuals = self.terms.iter().map(|term| term.residual);
        self.grid.probe(residuals.clone(), &mut self.rises);
        residuals
            .zip(&self.rises)
            .map(|(residual, rise)| along(residual, *rise))
            .sum()
    }
}

/// Searches until the error's effect on the cost is under `tolerance`, and returns the rounds taken.
/// Each period must have begun, and is left to finish. `answers` is only room to work in.
pub fn reconcile(
    areas: &[AreaIterate],
    periods: &mut [Period],
    answers: &mut Changes,
    tolerance: f64,
    most_rounds: usize,
) -> usize {
    let crew = answers.day.crew;
    ask(areas, periods, answers);
    let mut errors = crew.map(&mut *periods, |period| {
        for (site, answer) in answers.in_period(period.index) {
            period.terms[site].residual += answer;
        }
        period.probe()
    });
    let (mut last_error, mut curvature) = (f64::INFINITY, 0.0);
    for round in 0..most_rounds {
        // A period's part may be negative, since the AC equations aren't convex.
        if errors.iter().map(|error| error.abs()).sum::<f64>() <= tolerance {
            return round;
        }
        let error: f64 = errors.iter().sum();
        let keep = error / last_error;
        curvature = error - ask(areas, periods, answers) - keep * keep * curvature;
        let length = error / curvature;
        if !length.is_finite() {
            return round;
        }
        errors = crew.map(&mut *periods, |period| {
            period.search(answers, keep, length);
            period.probe()
        });
        last_error = error;
    }
    most_rounds
}

/// Sets the areas' answers to other periods' rises, and returns the sum of their products.
fn ask(areas: &[AreaIterate], periods: &[Period], answers: &mut Changes) -> f64 {
    let day = answers.day;
    let areas = areas.iter().zip(&day.flexible).zip(answers.of_each_area());
    let products = day.crew.map(areas, |((iterate, area), answers)| {
        let rises = series(periods, |period| period.rises[area.site]);
        iterate.response.across_periods(&rises, answers)
    });
    products.iter().sum()
}
