//! How a period meets the [ramps](crate::ramp): they add a *toll* to the price that a unit gets.

use grid::Complex;

use super::GridIterate;
use super::block::{PRICE, Vector};
use super::output::Outputs;
use super::paths::Paths;
use crate::dense::Dense;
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

/// Some units' taps, once the period is factored.
#[derive(Default)]
pub struct Taps<'a> {
    pub all: Vec<Tap<'a>>,
    paths: Paths,
}

impl Tap<'_> {
    /// What it gives to each bus for a unit rise in its toll.
    fn pulls(&self) -> impl Iterator<Item = (usize, Complex)> {
        self.supply
            .feeds
            .iter()
            .map(|it| (it.bus, it.power * self.elasticity))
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

    /// The change in each tap's output, once the period is steered halfway.
    pub fn changes_at(&self, taps: &Taps) -> Vec<f64> {
        let grid = &*self.grid;
        let own = self.sums(|outputs| dispatch!(simd => outputs.change_at(outputs.price(simd, &grid.prices), grid.aim).into()));
        let changes = taps.all.iter().zip(taps.paths.read(&grid.direction));
        changes
            .map(|(tap, by_prices)| own[tap.unit] + by_prices)
            .collect()
    }

    /// Adds to the tolls' change, and finishes steering.
    pub fn raise_tolls(&mut self, taps: &Taps, rises: &[f64]) {
        let mut by_unit = vec![0.0; self.count];
        for (tap, &rise) in taps.all.iter().zip(rises) {
            by_unit[tap.unit] = rise;
            for (bus, power) in tap.pulls() {
                self.grid.pull[bus][PRICE] += power.re * rise;
                self.grid.pull[bus][PRICE + 1] += power.im * rise;
            }
        }
        self.change(|it| &mut it.toll_rise, |unit, old| old + by_unit[unit]);
        taps.paths
            .add(&self.grid.matrix, rises, &mut self.grid.direction);
        self.grid.finish_steering();
    }

    /// Begins to find the effect of changes in the sites' exchanges, and of nothing else. Also returns what they add to each tap's output.
    ///
    /// A tap can magnify a price's rounding a million times, so this is in double precision.
    pub fn begin_probe(&self, changes: &[Complex], taps: &Taps) -> (Vec<Vector>, Vec<f64>) {
        let (grid, nothing) = (&*self.grid, vec![[0.0; 4]; self.grid.pull.len()]);
        let halfway = grid.forwards(&grid.matrix, nothing, changes.iter().copied());
        let outputs = taps.paths.read(&halfway);
        (halfway, outputs)
    }

    /// The rise in each site's prices, with that of the taps' tolls.
    pub fn end_probe(&self, mut halfway: Vec<Vector>, taps: &Taps, rises: &[f64]) -> Vec<Complex> {
        let (grid, mut prices) = (&*self.grid, self.grid.exchanges.clone());
        taps.paths.add(&grid.matrix, rises, &mut halfway);
        grid.read_prices(&grid.backwards(&grid.matrix, halfway), &mut prices);
        prices
    }

    /// These units' taps, and the upper triangle of how much the grid's answer to each one's toll adds to each one's output.
    pub fn responses(&self, is_held: impl Fn(usize) -> bool) -> (Taps<'a>, Dense) {
        let (grid, mut all) = (&*self.grid, self.taps());
        let rank = |bus: usize| grid.guards.as_ref().map_or(bus, |it| it.wide().rank(bus));
        all.retain(|it| is_held(it.unit));
        all.sort_by_cached_key(|it| it.pulls().map(|it| rank(it.0)).min());
        let pulls = |tap: &Tap| tap.pulls().map(|(bus, power)| (rank(bus), power)).collect();
        let (paths, responses) = Paths::new(
            &grid.matrix,
            grid.pattern(),
            &Vec::from_iter(all.iter().map(pulls)),
        );
        (Taps { all, paths }, responses)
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
