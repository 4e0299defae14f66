//! How a period meets the [ramps](crate::ramp): they add a *toll* to the price that a unit gets.

use grid::Complex;

use super::GridIterate;
use super::block::{PRICE, Vector};
use super::output::Outputs;
use crate::lanes::*;
use crate::transmission::{Owner, Supply};

/// A period, whose generators' active power is numbered by unit.
pub struct Tolled<'g, 'a> {
    pub grid: &'g mut GridIterate<'a>,
    /// By generator's row.
    pub units: &'g [Option<usize>],
    pub count: usize,
}

/// How one unit answers to a change in its price.
#[derive(Clone, Copy)]
pub struct Tap<'a> {
    pub unit: usize,
    /// Any of its pieces, since all feed alike.
    supply: &'a Supply,
    pub elasticity: f64,
}

impl Tap<'_> {
    /// Adds the output that a rise in its toll calls for to a right-hand side.
    fn pull(&self, rise: f64, pull: &mut [Vector]) {
        self.pull_at(|bus| bus, rise, pull);
    }

    fn pull_at(&self, place: impl Fn(usize) -> usize, rise: f64, pull: &mut [Vector]) {
        for feed in &self.supply.feeds {
            pull[place(feed.bus)][PRICE] += feed.power.re * self.elasticity * rise;
            pull[place(feed.bus)][PRICE + 1] += feed.power.im * self.elasticity * rise;
        }
    }
}

fn unit(units: &[Option<usize>], supply: &Supply) -> Option<usize> {
    match supply.owner {
        Owner::Generator(row) if supply.is_generation() => units[row],
        _ => None,
    }
}

fn rise(supply: &Supply, direction: &[Vector]) -> f64 {
    supply.worth(|bus| Complex::new(direction[bus][PRICE], direction[bus][PRICE + 1]))
}

impl<'a> Tolled<'_, 'a> {
    pub fn outputs_mw(&self) -> Vec<f64> {
        self.sums(|outputs| outputs.value)
    }

    /// Along the direction, between steering and responding.
    pub fn changes_mw(&self) -> Vec<f64> {
        let grid = &*self.grid;
        self.sums(|outputs| {
            let rise = by_lane(|lane| rise(outputs.supplies[lane], &grid.direction));
            dispatch!(simd => {
                let price = outputs.price(simd, &grid.prices) + rise.load(simd);
                outputs.change_at(price, grid.aim).into()
            })
        })
    }

    /// One for each unit.
    pub fn taps(&self) -> Vec<Tap<'a>> {
        let sums = self.sums(|outputs| dispatch!(simd => outputs.elasticity(simd).into()));
        let supply = &self.grid.model.grid.idle;
        let tap = |(unit, elasticity)| Tap {
            unit,
            supply,
            elasticity,
        };
        let mut taps: Vec<_> = sums.into_iter().enumerate().map(tap).collect();
        for supply in self.grid.outputs.iter().flat_map(|it| it.supplies) {
            if let Some(unit) = unit(self.units, supply) {
                taps[unit].supply = supply;
            }
        }
        taps
    }

    pub fn set_tolls(&mut self, toll: impl Fn(usize) -> f64) {
        self.change(|it| &mut it.toll, |unit, _| toll(unit));
    }

    /// Curvature that shortens a unit's steps, but doesn't move the optimum.
    pub fn set_drags(&mut self, drag: impl Fn(usize) -> f64) {
        self.change(|it| &mut it.drag, |unit, _| drag(unit));
    }

    /// Sets the tolls' change along the direction, before taking aim.
    pub fn set_toll_rises(&mut self, rise: impl Fn(usize) -> f64) {
        self.change(|it| &mut it.toll_rise, |unit, _| rise(unit));
    }

    /// Adds to that change after steering, and steers accordingly.
    pub fn raise_tolls(&mut self, taps: &[Tap], rises: &[f64]) {
        let (mut by_unit, mut effect) = (vec![0.0; self.count], self.nothing());
        for (tap, &rise) in taps.iter().zip(rises) {
            by_unit[tap.unit] = rise;
            tap.pull(rise, &mut self.grid.pull);
            tap.pull(rise, &mut effect);
        }
        self.change(|it| &mut it.toll_rise, |unit, old| old + by_unit[unit]);
        self.grid
            .solve(&self.grid.matrix, &mut effect, std::iter::empty());
        let direction = self.grid.direction.as_flattened_mut();
        for (sum, more) in direction.iter_mut().zip(effect.as_flattened()) {
            *sum += more;
        }
    }

    /// The effect of changes in the sites' exchanges and the taps' tolls, and of nothing else. Sets
    /// `site_rises`, and returns what the change in prices adds to each tap's output.
    ///
    /// A tap can magnify a price's rounding a million times, so this is in double precision.
    pub fn probe(
        &self,
        changes: &[Complex],
        (taps, rises): (&[Tap], &[f64]),
        site_rises: &mut [Complex],
    ) -> Vec<f64> {
        let (grid, mut effect) = (&*self.grid, self.nothing());
        for (tap, &rise) in taps.iter().zip(rises) {
            tap.pull(rise, &mut effect);
        }
        grid.solve(&grid.matrix, &mut effect, changes.iter().copied());
        grid.read_prices(&effect, site_rises);
        let change = |tap: &Tap| tap.elasticity * rise(tap.supply, &effect);
        taps.iter().map(change).collect()
    }

    /// How much each tap's output rises with each one's toll, once the grid has answered.
    ///
    /// A tap pulls at few buses, so half a solve follows just one path to the root of the elimination
    /// tree, and two taps meet only where their paths do.
    pub fn responses(&self, taps: &[Tap]) -> Vec<Vec<f64>> {
        let (grid, mut pull) = (&*self.grid, self.nothing());
        let rank = |bus: usize| grid.guards.as_ref().map_or(bus, |it| it.wide().rank(bus));
        let path = |tap: &Tap| {
            tap.pull_at(rank, 1.0, &mut pull);
            let first = tap.supply.feeds.iter().map(|it| rank(it.bus)).min();
            dispatch!(simd => grid.matrix.climb(simd, grid.pattern(), first, &mut pull))
        };
        let paths: Vec<_> = taps.iter().map(path).collect();
        let mut responses = vec![vec![0.0; taps.len()]; taps.len()];
        for (a, own) in paths.iter().enumerate() {
            for (b, other) in paths[..=a].iter().enumerate() {
                let mut sums = [0.0; 4];
                let both = own.iter().rev().zip(other.iter().rev());
                for (own, other) in both.take_while(|it| it.0.0 == it.1.0) {
                    sums = std::array::from_fn(|at| sums[at] + own.1[at] * other.2[at]);
                }
                responses[a][b] = sums.iter().sum();
                responses[b][a] = responses[a][b];
            }
            responses[a][a] += taps[a].elasticity;
        }
        responses
    }

    fn nothing(&self) -> Vec<Vector> {
        vec![[0.0; 4]; self.grid.pull.len()]
    }

    fn sums(&self, value: impl Fn(&Outputs) -> F64s) -> Vec<f64> {
        let mut sums = vec![0.0; self.count];
        for outputs in &self.grid.outputs {
            for (supply, value) in outputs.supplies.iter().zip(value(outputs).0) {
                if let Some(unit) = unit(self.units, supply) {
                    sums[unit] += value;
                }
            }
        }
        sums
    }

    fn change(
        &mut self,
        field: impl for<'o> Fn(&'o mut Outputs<'a>) -> &'o mut F64s,
        new: impl Fn(usize, f64) -> f64,
    ) {
        for outputs in &mut self.grid.outputs {
            for (supply, value) in outputs.supplies.into_iter().zip(&mut field(outputs).0) {
                if let Some(unit) = unit(self.units, supply) {
                    *value = new(unit, *value);
                }
            }
        }
    }
}
