//! Reconciles the periods' Newton steps with the areas' links, by conjugate gradients.
//!
//! A period's matrix knows how each area answers to that period's prices. It doesn't know that,
//! through the links, the area also answers to other periods' prices. This module finds that
//! further change in the exchanges, with the periods' own matrices as the preconditioner.

use grid::Complex;
use rayon::prelude::*;

use crate::area::stretch;
use crate::joint::Joint;
use crate::network::along;

const MOST_ROUNDS: usize = 60;

/// A value for each period and site.
pub type Field = Vec<Vec<Complex>>;

impl Joint<'_> {
    /// Improves `extra`, the further change in exchanges beyond `drift`, until the error's effect
    /// on the cost is under `tolerance`. Returns the rounds that it took.
    pub fn reconcile(
        &mut self,
        drift: &Field,
        extra: &mut Field,
        tolerance: f64,
        allowed: f64,
    ) -> usize {
        let rises = self.steer(drift, extra);
        let mut residual = self.across_periods(&rises);
        combine(&mut residual, 1.0, extra, -1.0);
        // `search` is a change in prices, and `cause` the change in exchanges that gives it.
        let (mut search, mut cause) = (self.zero_field(), self.zero_field());
        let mut previous = f64::INFINITY;
        for round in 0..MOST_ROUNDS {
            let effect = self.probe(&residual);
            let (error, size) = inner(&residual, &effect);
            let left = inner(&residual, &residual).0;
            if (size <= tolerance && left <= allowed) || !size.is_finite() {
                return round;
            }
            combine(&mut search, error / previous, &effect, 1.0);
            combine(&mut cause, error / previous, &residual, 1.0);
            let mut image = self.across_periods(&search);
            combine(&mut image, -1.0, &cause, 1.0);
            let length = error / inner(&search, &image).0;
            if !length.is_finite() {
                return round;
            }
            combine(extra, 1.0, &cause, length);
            combine(&mut residual, 1.0, &image, -length);
            previous = error;
        }
        MOST_ROUNDS
    }

    /// Sets every period's direction, and returns its change in prices.
    pub fn steer(&mut self, drift: &Field, extra: &Field) -> Field {
        let periods = self.periods.par_iter_mut().zip(drift).zip(extra);
        let steer = periods.map(|((period, drift), extra)| {
            let changes: Vec<_> = drift.iter().zip(extra).map(|(a, b)| a + b).collect();
            period.steer(&changes);
            (0..changes.len()).map(|site| period.rise(site)).collect()
        });
        steer.collect()
    }

    fn probe(&mut self, changes: &Field) -> Field {
        let probe = self
            .periods
            .par_iter_mut()
            .zip(changes)
            .map(|(period, changes)| {
                period.probe(changes);
                (0..changes.len()).map(|site| period.rise(site)).collect()
            });
        probe.collect()
    }

    /// The change in each period's exchanges that the other periods' price rises cause.
    fn across_periods(&self, rises: &Field) -> Field {
        let by_area: Vec<Vec<Complex>> = (self.areas.par_iter())
            .map(|area| {
                let own: Vec<_> = rises.iter().map(|rises| rises[area.site]).collect();
                let mut falls = area.iterate.fall(&own);
                for ((fall, &elasticity), rise) in falls.iter_mut().zip(&area.elasticities).zip(own)
                {
                    *fall = stretch(elasticity, rise) - *fall;
                }
                falls
            })
            .collect();
        self.by_site(&by_area)
    }
}

/// `x ← keep · x + scale · y`.
fn combine(x: &mut Field, keep: f64, y: &Field, scale: f64) {
    for (x, y) in x.iter_mut().zip(y) {
        x.iter_mut()
            .zip(y)
            .for_each(|(x, y)| *x = *x * keep + y * scale);
    }
}

/// The inner product, and the sum of its periods' sizes, since a period's part may be negative.
fn inner(x: &Field, y: &Field) -> (f64, f64) {
    let period =
        |(x, y): (&Vec<_>, &Vec<_>)| x.iter().zip(y).map(|(x, y)| along(*x, *y)).sum::<f64>();
    let parts = x.iter().zip(y).map(period);
    parts.fold((0.0, 0.0), |(sum, size), part| {
        (sum + part, size + part.abs())
    })
}
