//! The stores' headroom, and how many patterns of each class fit within it.

use std::array::from_fn;

use grid::Day;

use super::PerClass;
use crate::Patterns;

/// So many stores go through the day together. Their figures for a period fill a cache line.
const TILE: usize = 8;

/// For each side and period, how far its baseline leaves each store from that energy limit.
pub struct Headroom(pub [Vec<Vec<f64>>; 2]);

impl Headroom {
    /// `baselines` has every store's output for each period.
    pub fn new(day: &Day, baselines: &[&[f64]]) -> Self {
        let table = || vec![vec![0.0; day.stores.len()]; baselines.len()];
        let (mut stocks, mut rooms) = (table(), table());
        for (stores, first) in day.stores.chunks(TILE).zip((0..).step_by(TILE)) {
            let mut energies: [f64; TILE] =
                from_fn(|it| stores.get(it).map_or(0.0, |it| it.energy));
            for (period, baseline) in baselines.iter().enumerate() {
                let sides = stocks[period][first..]
                    .iter_mut()
                    .zip(&mut rooms[period][first..]);
                let stores = stores.iter().zip(&mut energies).zip(&baseline[first..]);
                for (((store, energy), &output), (stock, room)) in stores.zip(sides) {
                    *energy -= store.drain(output);
                    *stock = *energy - store.energy_min[period];
                    *room = store.energy_max[period] - *energy;
                }
            }
        }
        Self([stocks, rooms])
    }

    /// Sets aside each store's `play` in every period, on both sides.
    pub fn less(mut self, play: &[f32]) -> Self {
        for (figures, periods) in self.0.iter_mut().flat_map(|side| side.iter_mut().zip(1..)) {
            for (figure, &play) in figures.iter_mut().zip(play) {
                *figure -= f64::from(periods) * f64::from(play);
            }
        }
        self
    }

    /// Lowers each figure to the least that its store has from then on.
    pub fn make_lasting(&mut self) {
        for side in &mut self.0 {
            for period in (1..side.len()).rev() {
                let (earlier, later) = side.split_at_mut(period);
                for (now, &next) in earlier[period - 1].iter_mut().zip(&later[0]) {
                    *now = if next < *now { next } else { *now };
                }
            }
        }
    }
}

/// One store's part in a class.
struct Member {
    store: usize,
    energy: f64,
    /// One over that energy, and over the store's energy in all classes.
    per_energy: f64,
    per_total: f64,
}

/// The stores of each class.
pub struct Classes(Vec<Vec<Member>>);

impl Classes {
    pub fn new(patterns: &Patterns) -> Self {
        let total = |store: usize| patterns.iter().map(|it| f64::from(it[store])).sum::<f64>();
        let member = |(store, &energy): (usize, &f32)| {
            (energy > 0.0).then(|| Member {
                store,
                energy: energy.into(),
                per_energy: f64::from(energy).recip(),
                per_total: total(store).recip(),
            })
        };
        let members = |pattern: &Vec<f32>| pattern.iter().enumerate().filter_map(member).collect();
        Self(patterns.iter().map(members).collect())
    }

    /// Each pattern's energy over all stores, per unit.
    pub fn sizes(&self) -> PerClass {
        let members = |class: usize| self.0.get(class).into_iter().flatten();
        from_fn(|class| members(class).map(|member| member.energy).sum())
    }

    /// Takes a share of each pattern off the stores' `energies`.
    pub fn take(&self, energies: &mut [f64], shares: PerClass) {
        for (members, share) in self.0.iter().zip(shares).filter(|(_, share)| *share != 0.0) {
            for member in members {
                energies[member.store] -= share * member.energy;
            }
        }
    }

    /// Shares of the patterns, up to `most`, that together fit within the stores' `energies`. Each
    /// class first takes its part of every store, and then in turn whatever is left.
    pub fn fit(&self, energies: &[f64], most: f64) -> PerClass {
        let least = |class: usize, energies: &[f64], per: fn(&Member) -> f64, most: f64| {
            let ratios = self.0[class].iter().map(|it| energies[it.store] * per(it));
            ratios.fold(
                most,
                |least, ratio| if ratio < least { ratio } else { least },
            )
        };
        let (mut shares, mut left) = (PerClass::default(), energies.to_vec());
        for (class, share) in shares.iter_mut().enumerate().take(self.0.len()) {
            *share = least(class, energies, |it| it.per_total, most);
        }
        self.take(&mut left, shares);
        for (class, share) in shares.iter_mut().enumerate().take(self.0.len()) {
            let more = least(class, &left, |it| it.per_energy, most - *share);
            if more > 1e-9 {
                self.take(
                    &mut left,
                    from_fn(|it| if it == class { more } else { 0.0 }),
                );
                *share += more;
            }
        }
        shares
    }
}
