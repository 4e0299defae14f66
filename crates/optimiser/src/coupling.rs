//! Reconciles the periods' Newton steps with the areas' links, by conjugate gradients.
//!
//! A period's matrix knows how each area answers to that period's prices. It doesn't know that,
//! through the links, the area also answers to other periods' prices. This module finds that
//! further change in the exchanges, with the periods' own matrices as the preconditioner.

use grid::Complex;

use crate::area::stretch;
use crate::crew::Crew;
use crate::joint::Member;
use crate::network::{GridIterate, along};

const MOST_ROUNDS: usize = 60;

pub struct Coupling<'a> {
    crew: &'a Crew,
    /// For each period and site.
    terms: Vec<Vec<Term>>,
    pub rounds: usize,
}

#[derive(Clone, Copy, Default)]
struct Term {
    /// The change in exchange at unchanged prices, and the further one that is being sought.
    drift: Complex,
    extra: Complex,
    /// How far `extra` is from what the areas would do.
    residual: Complex,
    /// The change in prices from the period's last solve.
    rise: Complex,
    /// The search direction in prices, the change in `extra` that gives it, and that in `residual`.
    search: Complex,
    cause: Complex,
    image: Complex,
}

impl<'a> Coupling<'a> {
    pub fn new(crew: &'a Crew, periods: usize, sites: usize) -> Self {
        let terms = crew.map(0..periods, |_| vec![Term::default(); sites]);
        Self {
            crew,
            terms,
            rounds: 0,
        }
    }

    /// A site's change in prices, period by period.
    pub fn rises(&self, site: usize) -> impl Iterator<Item = Complex> {
        self.terms.iter().map(move |terms| terms[site].rise)
    }

    /// Sets every period's direction, so that the error's effect on the cost is under `tolerance`.
    /// `drifts` has a series for each area. It starts from the last call's answer.
    pub fn reconcile(
        &mut self,
        areas: &[Member],
        periods: &mut [GridIterate],
        drifts: &[Vec<Complex>],
        tolerance: f64,
    ) {
        self.each(periods, |index, period, terms| {
            terms.iter_mut().for_each(|term| term.drift = Complex::ZERO);
            for (area, drift) in areas.iter().zip(drifts) {
                terms[area.site].drift += drift[index];
            }
            steer(period, terms)
        });
        let answers = self.across_periods(areas);
        let mut errors = self.each(periods, |index, period, terms| {
            terms
                .iter_mut()
                .for_each(|term| term.residual = -term.extra);
            for (area, answer) in areas.iter().zip(&answers) {
                terms[area.site].residual += answer[index];
            }
            probe(period, terms)
        });
        let mut previous = f64::INFINITY;
        for _ in 0..MOST_ROUNDS {
            // A period's part may be negative, since the AC equations aren't convex.
            if errors.iter().map(|error| error.abs()).sum::<f64>() <= tolerance {
                break;
            }
            let error: f64 = errors.iter().sum();
            let length = error / self.turn(areas, periods, error / previous);
            if !length.is_finite() {
                break;
            }
            errors = self.each(periods, |_, period, terms| {
                for term in &mut *terms {
                    term.extra += term.cause * length;
                    term.residual -= term.image * length;
                }
                probe(period, terms)
            });
            (previous, self.rounds) = (error, self.rounds + 1);
        }
        self.each(periods, |_, period, terms| steer(period, terms));
    }

    /// Makes the next search direction, and returns its curvature.
    fn turn(&mut self, areas: &[Member], periods: &mut [GridIterate], keep: f64) -> f64 {
        let answers = self.across_periods(areas);
        let curvatures = self.each(periods, |index, _, terms| {
            for term in &mut *terms {
                term.search = term.search * keep + term.rise;
                term.cause = term.cause * keep + term.residual;
                term.image = term.image * keep + term.residual;
            }
            for (area, answer) in areas.iter().zip(&answers) {
                terms[area.site].image -= answer[index];
            }
            terms
                .iter()
                .map(|term| along(term.search, term.image))
                .sum::<f64>()
        });
        curvatures.iter().sum()
    }

    /// For each area and period, the change in exchange that the other periods' rises cause.
    fn across_periods(&self, areas: &[Member]) -> Vec<Vec<Complex>> {
        let answer = |area: &Member| {
            let rises: Vec<_> = self.rises(area.site).collect();
            let mut falls = area.iterate.fall(&rises);
            for ((fall, &own), rise) in falls.iter_mut().zip(&area.elasticities).zip(rises) {
                *fall = stretch(own, rise) - *fall;
            }
            falls
        };
        self.crew.map(areas, answer)
    }

    fn each<T: Send>(
        &mut self,
        periods: &mut [GridIterate],
        work: impl Fn(usize, &mut GridIterate, &mut [Term]) -> T + Sync,
    ) -> Vec<T> {
        let periods = periods.iter_mut().zip(&mut self.terms).enumerate();
        self.crew.map(periods, |(index, (period, terms))| {
            work(index, period, terms)
        })
    }
}

fn steer(period: &mut GridIterate, terms: &mut [Term]) {
    period.steer(terms.iter().map(|term| term.drift + term.extra));
    read_rises(period, terms);
}

/// Finds the rise in prices that the residual would cause, and returns what that would cost.
fn probe(period: &mut GridIterate, terms: &mut [Term]) -> f64 {
    period.probe(terms.iter().map(|term| term.residual));
    read_rises(period, terms);
    terms
        .iter()
        .map(|term| along(term.residual, term.rise))
        .sum()
}

fn read_rises(period: &GridIterate, terms: &mut [Term]) {
    for (site, term) in terms.iter_mut().enumerate() {
        term.rise = period.rise(site);
    }
}
