//! The interior-point iterate of the whole day: every flexible area, and every period of the grid.
//!
//! All share one Newton direction and one target, but each area and each period takes as long a
//! step as it can. What that leaves out of balance is put right by the next step.

use grid::Complex;
use rayon::prelude::*;

use crate::area::{AreaIterate, AreaSet, Elasticity};
use crate::barrier::{Aim, Gap, Newton, Reach};
use crate::coupling::Field;
use crate::network::{GridIterate, Model, along};

/// An area's bound holds over this distance in each column, even if rounding left a gradient.
const AREA_RADIUS: f64 = 1e3;
const MOST_RESTART_STEPS: usize = 60;
const MOST_POLISHING_STEPS: usize = 5;

pub struct Member<'a> {
    pub site: usize,
    pub set: &'a AreaSet,
    pub price: f64,
    pub iterate: AreaIterate<'a>,
    /// For each period.
    pub elasticities: Vec<Elasticity>,
}

impl Member<'_> {
    /// At most how much less than its present payment for power the area could spend in all.
    fn regret(&self, barrier: f64) -> f64 {
        let mut iterate = self.iterate.clone();
        let periods = iterate.prices.iter().zip(&iterate.point);
        let paid: f64 = periods.map(|(price, x)| along(*price, x.exchange())).sum();
        iterate.damping = 0.0;
        // A full step for the multipliers leaves no gradient.
        if !(0..MOST_POLISHING_STEPS).any(|_| iterate.centre(barrier).dual == 1.0) {
            if crate::knob("TRACE", 0.0) > 0.0 {
                eprint!("r");
            }
            iterate = self.set.start(self.price, iterate.prices, 0.0);
            let (mut wanted_gap, mut has_gradient) = (0.0, true);
            for _ in 0..MOST_RESTART_STEPS {
                let reach = iterate.improve(wanted_gap);
                wanted_gap = barrier * reach.limits as f64;
                has_gradient &= reach.step().dual < 1.0;
                if !has_gradient && reach.gap().after <= wanted_gap {
                    break;
                }
            }
        }
        paid - iterate.lower_bound(AREA_RADIUS)
    }
}

pub struct Joint<'a> {
    pub model: &'a Model<'a>,
    pub areas: Vec<Member<'a>>,
    pub periods: Vec<GridIterate<'a>>,
    /// What the other areas exchange.
    pub fixed: &'a Field,
    /// The last step's target for each product.
    pub barrier: f64,
    /// How many Newton steps, and conjugate-gradient rounds, have run.
    pub steps: usize,
    pub rounds: usize,
}

impl Joint<'_> {
    /// Takes one predictor-corrector step, and aims no lower than `wanted_gap` needs.
    pub fn improve(&mut self, wanted_gap: f64) -> Gap {
        self.steps += 1;
        self.factor();
        let mut extra = self.zero_field();
        let blocks = self.areas.len() + self.periods.len();
        let tol = crate::knob("TOL", 10.0);
        let predictors = self.direction(
            &vec![Aim::default(); blocks],
            &mut extra,
            crate::knob("TOLP", 10.0) * tol * self.barrier,
        );
        self.barrier = total(&predictors).target(wanted_gap);
        let aims: Vec<Aim> = predictors
            .iter()
            .map(|reach| {
                reach.corrector(
                    self.barrier
                        .max(crate::knob("OWN", 1.0) * reach.gap().target(0.0)),
                )
            })
            .collect();
        let reaches = self.direction(&aims, &mut extra, tol * self.barrier);
        let (of_areas, of_periods) = reaches.split_at(self.areas.len());
        if crate::knob("TRACE", 0.0) > 0.0 {
            let st = |r: &[Reach]| {
                let n = r.len() as f64;
                let s: Vec<_> = r.iter().map(|r| r.step()).collect();
                format!(
                    "p {:.2}/{:.2} d {:.2}/{:.2}",
                    s.iter().map(|s| s.primal).sum::<f64>() / n,
                    s.iter().map(|s| s.primal).fold(1.0, f64::min),
                    s.iter().map(|s| s.dual).sum::<f64>() / n,
                    s.iter().map(|s| s.dual).fold(1.0, f64::min)
                )
            };
            eprintln!(
                "mu {:.1e} gap {:.2e} areas {} grid {} cg {} mis {:.1e} damp {:.0e} cost {:.1} cert {:.1e}",
                self.barrier,
                total(&reaches).now,
                st(of_areas),
                st(of_periods),
                self.rounds,
                self.periods
                    .iter()
                    .map(|p| p.mismatch())
                    .fold(0.0, f64::max),
                self.periods.iter().map(|p| p.damping).fold(0.0, f64::max),
                self.periods.iter().map(|p| p.cost()).sum::<f64>(),
                self.periods
                    .iter()
                    .map(|p| p.cost() - p.lower_bound())
                    .sum::<f64>()
            );
        }
        (self.areas.par_iter_mut().zip(of_areas))
            .for_each(|(area, reach)| area.iterate.advance(reach.step()));
        (self.periods.par_iter_mut().zip(of_periods))
            .for_each(|(period, reach)| period.advance(reach.step()));
        self.connect();
        total(&reaches)
    }

    /// Gives the grid the areas' exchanges, and the areas the grid's prices.
    pub fn connect(&mut self) {
        let (model, areas, fixed) = (self.model, &self.areas, self.fixed);
        self.periods
            .par_iter_mut()
            .enumerate()
            .for_each(|(index, period)| {
                let flexible = areas
                    .iter()
                    .map(|area| (area.site, area.iterate.point[index].exchange()));
                period.set_exchanges(
                    model.gather(flexible.chain(fixed[index].iter().copied().enumerate())),
                );
            });
        let periods = &self.periods;
        self.areas.par_iter_mut().for_each(|area| {
            area.iterate.prices = periods
                .iter()
                .map(|period| period.price(area.site))
                .collect();
        });
    }

    /// The Lagrangian bound at the grid's present prices.
    pub fn lower_bound(&self) -> f64 {
        let areas = self.areas.par_iter().map(|area| -area.regret(self.barrier));
        let periods = self.periods.par_iter().map(GridIterate::lower_bound);
        areas.chain(periods).collect::<Vec<_>>().iter().sum()
    }

    pub fn zero_field(&self) -> Field {
        vec![vec![Complex::ZERO; self.model.sites.len()]; self.periods.len()]
    }

    /// Sums each area's series into its site's.
    pub fn by_site(&self, by_area: &[Vec<Complex>]) -> Field {
        let sum = |period: usize| {
            let values = self.areas.iter().zip(by_area);
            self.model
                .gather(values.map(|(area, series)| (area.site, series[period])))
        };
        (0..self.periods.len()).into_par_iter().map(sum).collect()
    }

    fn factor(&mut self) {
        self.areas.par_iter_mut().for_each(|area| {
            area.iterate.damping = crate::knob("RHO", 1e-4);
            area.iterate.factor();
            area.elasticities = area.iterate.elasticities();
        });
        let areas = &self.areas;
        self.periods
            .par_iter_mut()
            .enumerate()
            .for_each(|(index, period)| {
                let k = crate::knob("KAP", 1e-3);
                period.elasticities.fill([k, 0.0, k]);
                for area in areas {
                    let sum = period.elasticities[area.site].iter_mut();
                    sum.zip(area.elasticities[index])
                        .for_each(|(sum, more)| *sum += more);
                }
                period.factor();
            });
    }

    /// `aims` and the result have the areas first, and then the periods.
    fn direction(&mut self, aims: &[Aim], extra: &mut Field, tolerance: f64) -> Vec<Reach> {
        let (of_areas, of_periods) = aims.split_at(self.areas.len());
        let drifts: Vec<Vec<Complex>> = (self.areas.par_iter_mut().zip(of_areas))
            .map(|(area, aim)| area.iterate.take_aim(*aim))
            .collect();
        let drift = self.by_site(&drifts);
        (self.periods.par_iter_mut().zip(of_periods))
            .for_each(|(period, aim)| period.take_aim(*aim));
        let allowed = if aims[0].target == 0.0 || crate::knob("ETA", 0.3) > 1.0 {
            f64::INFINITY
        } else {
            (crate::knob("ETA", 0.3).powi(2)
                * self.periods.iter().map(|p| p.imbalance()).sum::<f64>())
            .max(1e-7)
        };
        self.rounds += self.reconcile(&drift, extra, tolerance, allowed);
        let rises = self.steer(&drift, extra);
        let areas = self.areas.par_iter_mut().zip(of_areas).map(|(area, aim)| {
            let own = rises.iter().map(|rises| rises[area.site]);
            area.iterate.respond(own, *aim)
        });
        let periods = self.periods.par_iter_mut().zip(of_periods);
        areas
            .chain(periods.map(|(period, aim)| period.respond(*aim)))
            .collect()
    }
}

fn total(reaches: &[Reach]) -> Gap {
    reaches
        .iter()
        .map(Reach::gap)
        .fold(Gap::default(), Gap::plus)
}
