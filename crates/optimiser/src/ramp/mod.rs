//! Generators' ramps, which join each period's Newton step to its neighbours'.
//!
//! A ramp's multiplier `y` is a toll on its unit: `−y` in the period that it leads into, and `y` in the one
//! before. If `R` is how a period's outputs answer to tolls, `D` takes differences between periods,
//! and `W` holds the ramps' weights, the step in `y` solves
//!
//! ```text
//! (W⁻¹ + D R Dᵀ) Δy = W⁻¹ shift + D (the outputs' step at unchanged tolls)
//! ```
//!
//! Generators set the prices, so `R` is dense, and no diagonal stands in for it. Only the *held* ramps
//! are in that system, which is block tridiagonal. Each of the others takes its shift, and adds twice its weight
//! to its unit's curvature in both periods, which is no less than its true effect.

mod band;
mod chain;
mod corridor;
mod footing;
mod join;
mod link;
mod slopes;

use grid::Complex;

use band::{Band, Block, in_lanes};
pub use chain::Chain;
pub use corridor::Corridors;
pub use footing::{Foothold, Footing};
pub use join::{Warm, join, join_afresh};
use link::{Account, Link};
pub use slopes::Slopes;

use crate::barrier::{Aim, Reach};
use crate::day::Day;
use crate::dense::Dense;
use crate::network::{GridIterate, Taps, Tolled};

/// A ramp's *grip* is its weight times its unit's elasticities. With less than this it isn't held.
const LEAST_GRIP: f64 = 1.0;
/// The most that a period holds. The work is cubic in it.
const MOST_HELD: usize = 512;
/// A period's step is at most its neighbour's, divided by this. What unequal steps leave of a ramp, the next must mend.
const NEIGHBOURS_SHARE: f64 = 0.6;

/// The ramps' part of an iterate. Each method takes every period.
pub struct Ramps<'a> {
    day: &'a Day<'a>,
    links: Vec<Link<'a>>,
    /// The rest is for the step in hand.
    stages: Vec<Stage<'a>>,
    band: Band,
}

/// One period's, with the ramps into it.
#[derive(Default)]
struct Stage<'a> {
    /// By unit: the ramps' weights, and how far their prices' steps are above their shifts.
    weights: Vec<f64>,
    strains: Vec<f64>,
    /// Units, in order.
    held: Vec<usize>,
    /// For the units of those and of the next period's.
    taps: Taps<'a>,
    /// By unit, its place among the taps.
    places: Vec<usize>,
    aim: Aim,
}

impl<'a> Ramps<'a> {
    pub fn new(day: &'a Day<'a>, periods: &mut [impl Period<'a>]) -> Self {
        let (slopes, mut it) = (&day.slopes, Self::of(day, Vec::new()));
        let rises = it.rises(periods, |it| it.outputs_mw());
        let barriers = it.each(periods, |_, period| period.grid.barrier());
        let barrier = barriers.iter().sum::<f64>() / barriers.len() as f64;
        let penalty = day.model.penalties.ramp_per_mw;
        it.links = day
            .crew
            .map(slopes.allowed.iter().zip(rises), |(allowed, rises)| {
                Link::new(allowed, slopes.ramps, &rises, penalty, barrier)
            });
        it.set_tolls(periods);
        it
    }

    fn of(day: &'a Day<'a>, links: Vec<Link<'a>>) -> Self {
        let (stages, band) = Default::default();
        Self {
            day,
            links,
            stages,
            band,
        }
    }

    /// Chooses the ramps to hold. Call it before the periods are factored.
    pub fn choose(&mut self, periods: &mut [impl Period<'a>]) {
        let taps = self.each(periods, |_, mut period| {
            period.set_drags(|_| 0.0);
            period.taps()
        });
        self.stages = self
            .day
            .crew
            .map(self.links.iter().enumerate(), |(at, link)| {
                let weights = link.weights();
                let grip = |unit: usize| {
                    let both = taps[at.saturating_sub(1)..=at].iter();
                    weights[unit] * both.map(|taps| taps[unit].elasticity).sum::<f64>()
                };
                let held = worth_holding(&Vec::from_iter((0..weights.len()).map(grip)));
                Stage {
                    weights,
                    held,
                    ..Stage::default()
                }
            });
        self.each(periods, |at, mut period| {
            period.set_drags(|unit| {
                let loose = self.stages[at..].iter().take(2);
                let loose = loose.filter(|it| it.held.binary_search(&unit).is_err());
                loose.map(|it| 2.0 * it.weights[unit]).sum()
            });
        });
    }

    /// `first` must factor a period, which is then still in the cache.
    pub fn factor<P: Period<'a>>(&mut self, periods: &mut [P], first: impl Fn(&mut P) + Sync) {
        let found = self
            .day
            .crew
            .map(periods.iter_mut().enumerate(), |(at, period)| {
                first(period);
                self.tolled(period).responses(|unit| {
                    self.stages[at..]
                        .iter()
                        .take(2)
                        .any(|it| it.held.binary_search(&unit).is_ok())
                })
            });
        let mut responses = Vec::new();
        for (stage, (taps, of_taps)) in self.stages.iter_mut().zip(found) {
            stage.places = vec![usize::MAX; stage.weights.len()];
            for (place, tap) in taps.all.iter().enumerate() {
                stage.places[tap.unit] = place;
            }
            stage.taps = taps;
            responses.push(of_taps);
        }
        let response = |at: usize, a: usize, b: usize| {
            let Stage { places, taps, .. } = &self.stages[at];
            let (a, b) = (places[a], places[b]);
            responses[at].at(a.min(b), a.max(b)) + if a == b { taps.all[a].elasticity } else { 0.0 }
        };
        let blocks = self
            .day
            .crew
            .map(self.stages.iter().enumerate(), |(at, stage)| {
                let (held, next) = (
                    &stage.held,
                    self.stages.get(at + 1).map_or(&[][..], |it| &it.held),
                );
                let compliance = |row: usize| stage.weights[held[row]].recip();
                let own = |a: usize, b: usize| {
                    let both = (at.saturating_sub(1)..=at).map(|at| response(at, held[a], held[b]));
                    both.sum::<f64>() + if a == b { compliance(a) } else { 0.0 }
                };
                let onward = |a: usize, b: usize| -response(at, held[a], next[b]);
                Block {
                    own: Dense::from_fn(held.len(), held.len(), own),
                    least_pivots: (0..held.len()).map(compliance).collect(),
                    onward: Dense::from_fn(held.len(), next.len(), onward),
                }
            });

        self.band = Band::factor(self.day.crew, blocks);
    }

    /// Call it before the periods take the same aims.
    pub fn take_aim(&mut self, periods: &mut [impl Period<'a>], aims: &[Aim]) {
        let each = self.stages.iter_mut().zip(&self.links).zip(aims);
        let steps = self.day.crew.map(each, |((stage, link), &aim)| {
            let mut steps = link.shifts(aim);
            (stage.aim, stage.strains) = (aim, vec![0.0; steps.len()]);
            // A held ramp's shift may be huge, and nearly all of it would be taken back.
            for &unit in &stage.held {
                stage.strains[unit] = -std::mem::take(&mut steps[unit]);
            }
            steps
        });
        self.each(periods, |at, mut period| {
            period.set_toll_rises(|unit| toll(&steps, at, unit))
        });
    }

    /// Finishes the periods' directions so that they keep the held ramps. Call it once they are steered halfway.
    pub fn steer(&mut self, periods: &mut [impl Period<'a>]) {
        let outputs = self.each(periods, |at, period| {
            period.changes_at(&self.stages[at].taps)
        });
        let steps = self.solve(|at, unit| {
            self.rise(&outputs, at, unit)
                - self.stages[at].strains[unit] / self.stages[at].weights[unit]
        });
        for (stage, steps) in self.stages.iter_mut().zip(&steps) {
            for (&unit, step) in stage.held.iter().zip(steps) {
                stage.strains[unit] += step;
            }
        }
        self.each(periods, |at, mut period| {
            period.raise_tolls(&self.stages[at].taps, &self.toll_rises(&steps, at));
        });
    }

    /// The rise in each site's prices that these changes in the exchanges alone would cause.
    pub fn probe(
        &self,
        periods: &mut [impl Period<'a>],
        changes: &[Vec<Complex>],
    ) -> Vec<Vec<Complex>> {
        let begun = self.each(periods, |at, period| {
            period.begin_probe(&changes[at], &self.stages[at].taps)
        });
        let (halfway, outputs): (Vec<_>, Vec<_>) = begun.into_iter().unzip();
        let steps = self.solve(|at, unit| self.rise(&outputs, at, unit));
        self.day.crew.map(
            periods.iter_mut().zip(halfway).enumerate(),
            |(at, (period, halfway))| {
                self.tolled(period).end_probe(
                    halfway,
                    &self.stages[at].taps,
                    &self.toll_rises(&steps, at),
                )
            },
        )
    }

    /// Of a held unit since the period before, given a value for each period's taps.
    fn rise(&self, values: &[Vec<f64>], at: usize, unit: usize) -> f64 {
        let value = |at: usize| values[at][self.stages[at].places[unit]];
        value(at) - at.checked_sub(1).map_or(0.0, value)
    }

    /// Completes the direction, before the periods do. Returns the reach of the ramps into each.
    pub fn respond(&mut self, periods: &mut [impl Period<'a>]) -> Vec<Reach> {
        let rises = self.rises(periods, |it| it.changes_mw());
        let each = self.links.iter_mut().zip(&self.stages).zip(rises);
        self.day.crew.map(each, |((link, stage), mut rises)| {
            // The same but for rounding, which a large weight would make into a price.
            for &unit in &stage.held {
                rises[unit] = stage.strains[unit] / stage.weights[unit];
            }
            link.respond(&rises, stage.aim)
        })
    }

    /// Call it once the periods have taken the same steps.
    pub fn advance(&mut self, periods: &mut [impl Period<'a>], reaches: &[Reach]) {
        let rises = self.rises(periods, |it| it.outputs_mw());
        let each = self.links.iter_mut().zip(&self.stages).zip(reaches);
        self.day
            .crew
            .map(each.zip(rises), |(((link, stage), reach), rises)| {
                link.advance(
                    reach.step(),
                    self.day.model.least_product(stage.aim, reach.step()),
                );
                link.measure(&rises);
            });
        self.set_tolls(periods);
    }

    /// Call it once periods have moved on their own. The tolls stay as they are.
    pub fn measure(&mut self, periods: &mut [impl Period<'a>]) {
        let rises = self.rises(periods, |it| it.outputs_mw());
        let each = self.links.iter_mut().zip(rises);
        self.day
            .crew
            .map(each, |(link, rises)| link.measure(&rises));
    }

    pub fn penalty(&self) -> f64 {
        let excess_mw: f64 = self.accounts().iter().map(|it| it.excess_mw).sum();
        excess_mw * self.day.model.penalties.ramp_per_mw
    }

    /// What to add to the periods' lower bounds.
    pub fn lagrangian(&self) -> f64 {
        self.accounts().iter().map(|it| it.lagrangian).sum()
    }

    fn accounts(&self) -> Vec<Account> {
        self.day.crew.map(&self.links, Link::account)
    }

    fn set_tolls(&self, periods: &mut [impl Period<'a>]) {
        let prices = self.day.crew.map(&self.links, Link::prices);
        self.each(periods, |at, mut period| {
            period.set_tolls(|unit| toll(&prices, at, unit));
            period.set_toll_rises(|_| 0.0);
        });
    }

    /// The step in each held ramp's price, given the right-hand side by period and unit.
    fn solve(&self, side: impl Fn(usize, usize) -> f64) -> Vec<Vec<f64>> {
        let list = |(at, stage): (usize, &Stage)| {
            in_lanes(stage.held.len(), |row| side(at, stage.held[row])).collect()
        };
        let steps = self.band.solve(
            self.day.crew,
            self.stages.iter().enumerate().map(list).collect(),
        );
        steps
            .iter()
            .map(|it| it.iter().flat_map(|it| it.0).collect())
            .collect()
    }

    /// What those steps add to the toll of each of one period's taps.
    fn toll_rises(&self, steps: &[Vec<f64>], at: usize) -> Vec<f64> {
        let mut rises = vec![0.0; self.stages[at].taps.all.len()];
        for ((stage, steps), sign) in self.stages[at..].iter().zip(&steps[at..]).zip([-1.0, 1.0]) {
            for (&unit, step) in stage.held.iter().zip(steps) {
                rises[self.stages[at].places[unit]] += sign * step;
            }
        }
        rises
    }

    /// For each period and unit, how much something has risen since the period before.
    fn rises(
        &self,
        periods: &mut [impl Period<'a>],
        of: fn(&Tolled<'_, 'a>) -> Vec<f64>,
    ) -> Vec<Vec<f64>> {
        let mut values = self.each(periods, |_, period| of(&period));
        for at in (1..values.len()).rev() {
            let (before, after) = values.split_at_mut(at);
            for (value, before) in after[0].iter_mut().zip(&before[at - 1]) {
                *value -= before;
            }
        }
        values
    }

    fn each<R: Send>(
        &self,
        periods: &mut [impl Period<'a>],
        work: impl Fn(usize, Tolled<'_, 'a>) -> R + Sync,
    ) -> Vec<R> {
        self.day
            .crew
            .map(periods.iter_mut().enumerate(), |(at, period)| {
                work(at, self.tolled(period))
            })
    }

    fn tolled<'g>(&self, period: &'g mut impl Period<'a>) -> Tolled<'g, 'a> {
        let (units, count, grid) = (
            &self.day.slopes.units[..],
            self.day.slopes.ramps.len(),
            period.grid(),
        );
        Tolled { grid, units, count }
    }
}

pub trait Period<'a>: Send {
    fn grid(&mut self) -> &mut GridIterate<'a>;
}

impl<'a> Period<'a> for &mut GridIterate<'a> {
    fn grid(&mut self) -> &mut GridIterate<'a> {
        self
    }
}

impl<'a> Period<'a> for GridIterate<'a> {
    fn grid(&mut self) -> &mut Self {
        self
    }
}

/// Each period's reach, with that of the ramps into it.
pub fn together(periods: Vec<Reach>, ramps: &[Reach]) -> Vec<Reach> {
    let both = periods.into_iter().zip(ramps);
    let mut all: Vec<_> = both.map(|(own, ramps)| own.and(*ramps)).collect();
    for at in 1..all.len() {
        all[at] = all[at].held_by(&all[at - 1], NEIGHBOURS_SHARE);
    }
    for at in (1..all.len()).rev() {
        all[at - 1] = all[at - 1].held_by(&all[at], NEIGHBOURS_SHARE);
    }
    all
}

/// From the price of each ramp, by period and unit.
fn toll(prices: &[Vec<f64>], at: usize, unit: usize) -> f64 {
    prices.get(at + 1).map_or(0.0, |next| next[unit]) - prices[at][unit]
}

fn worth_holding(grips: &[f64]) -> Vec<usize> {
    let mut units = Vec::from_iter((0..grips.len()).filter(|&unit| grips[unit] > LEAST_GRIP));
    units.sort_by(|a, b| grips[*b].total_cmp(&grips[*a]));
    units.truncate(MOST_HELD);
    units.sort_unstable();
    units
}
