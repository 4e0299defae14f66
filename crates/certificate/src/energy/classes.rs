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

impl Member {
    /// Whether it is in no other class.
    fn is_alone(&self) -> bool {
        self.per_total == self.per_energy
    }
}

/// The stores of each class.
pub struct Classes {
    members: Vec<Vec<Member>>,
    sizes: PerClass,
    /// The classes that have a store in common with another, and those that have none.
    joined: Vec<usize>,
    apart: Vec<usize>,
}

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
        let members: Vec<Vec<Member>> = patterns.iter().map(members).collect();
        let energies = |class: usize| members.get(class).into_iter().flatten().map(|it| it.energy);
        let (apart, joined) =
            (0..members.len()).partition(|&it| members[it].iter().all(Member::is_alone));
        Self {
            sizes: from_fn(|class| energies(class).sum()),
            members,
            joined,
            apart,
        }
    }

    /// Each pattern's energy over all stores, per unit.
    pub fn sizes(&self) -> PerClass {
        self.sizes
    }

    /// Takes a share of each pattern off the stores' `energies`.
    pub fn take(&self, energies: &mut [f64], shares: PerClass) {
        for (members, share) in self.members.iter().zip(shares).filter(|it| it.1 != 0.0) {
            for member in members {
                energies[member.store] -= share * member.energy;
            }
        }
    }

    /// For each period's energies, shares of the patterns up to `most` that together fit within them.
    pub fn fit<E: AsRef<[f64]>>(
        &self,
        periods: impl IntoIterator<Item = E>,
        most: f64,
    ) -> Vec<PerClass> {
        let mut last: Option<(E, PerClass)> = None;
        let fit = |own: E| {
            let energies = own.as_ref();
            // Only batteries are in two classes, and they stand idle for most of the day.
            let is_same = |before: &[f64]| {
                let mut members = self.joined.iter().flat_map(|&it| &self.members[it]);
                members.all(|it| before[it.store] == energies[it.store])
            };
            let same = last.as_ref().filter(|it| is_same(it.0.as_ref()));
            let mut shares = same.map_or_else(|| self.fit_joined(energies, most), |it| it.1);
            for &class in &self.apart {
                shares[class] = self.least(class, energies, |it| it.per_energy, most);
            }
            last = Some((own, shares));
            shares
        };
        periods.into_iter().map(fit).collect()
    }

    /// A store with a small part in one class would cost that class many times what it is off level. So a
    /// second start takes each share from the stores that are in that class alone, and the better is kept.
    fn fit_joined(&self, energies: &[f64], most: f64) -> PerClass {
        let plain = self.fit_from(PerClass::default(), energies, most);
        let mut alone = plain;
        for &class in &self.joined {
            let members = self.members[class].iter().filter(|it| it.is_alone());
            let shares = members.map(|it| (energies[it.store] * it.per_energy).min(most));
            alone[class] = shares.reduce(f64::min).unwrap_or(plain[class]);
        }
        let other = self.fit_from(alone, energies, most);
        let gain = |&class: &usize| self.sizes[class] * (other[class] - plain[class]);
        if self.joined.iter().map(gain).sum::<f64>() <= 0.0 {
            return plain;
        }
        // Any blend of the two fits too. It must leave no debt where the plain fit has none.
        let way = |(plain, other): (&f64, f64)| match *plain >= 0.0 && other < 0.0 && most > 0.0 {
            true => plain / (plain - other),
            false => 1.0,
        };
        let way = plain.iter().zip(other).map(way).fold(1.0, f64::min);
        from_fn(|it| plain[it] + way * (other[it] - plain[it]))
    }

    /// Beyond its `start`, each class first takes its part of every store, and then in turn whatever is left.
    fn fit_from(&self, start: PerClass, energies: &[f64], most: f64) -> PerClass {
        let (mut shares, mut left) = (PerClass::default(), energies.to_vec());
        self.take(&mut left, start);
        for &class in &self.joined {
            shares[class] = self.least(class, &left, |it| it.per_total, most - start[class]);
        }
        self.take(&mut left, shares);
        shares = from_fn(|class| start[class] + shares[class]);
        for &class in &self.joined {
            let more = self.least(class, &left, |it| it.per_energy, most - shares[class]);
            if more > 1e-9 {
                self.take(
                    &mut left,
                    from_fn(|it| if it == class { more } else { 0.0 }),
                );
                shares[class] += more;
            }
        }
        shares
    }

    /// The least of `most`, and of each member's energy times what `per` gives.
    fn least(
        &self,
        class: usize,
        energies: &[f64],
        per: impl Fn(&Member) -> f64,
        most: f64,
    ) -> f64 {
        let ratios = self.members[class]
            .iter()
            .map(|it| energies[it.store] * per(it));
        ratios.fold(
            most,
            |least, ratio| if ratio < least { ratio } else { least },
        )
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_small_part_of_a_store_costs_its_class_little() {
        let classes = Classes::new(&[vec![1.0, 0.0, 0.03], vec![0.0, 1.0, 0.97]].into());
        // The third store is 0.4% off level.
        let [long, short, ..] = classes.fit([[0.9, 0.1, 0.03 * 0.9 + 0.97 * 0.1 - 0.004]], 1.0)[0];
        assert!(long > 0.89 && short > 0.09, "{long}, {short}");
    }

    proptest! {
        #[test]
        fn the_shares_fit_every_store(stores in vec((0..4_u8, 0.03..0.97_f32, -1.0..2.0), 1..12)) {
            let parts = |&(kind, part, _): &(u8, f32, f64)| match kind {
                0 => [1.0, 0.0],
                1 => [0.0, 1.0],
                _ => [part, 1.0 - part],
            };
            let pattern = |class: usize| stores.iter().map(|it| parts(it)[class]).collect();
            let classes = Classes::new(&[pattern(0), pattern(1)].into());
            // A period may repeat the last in all stores, or in all but one.
            let first = Vec::from_iter(stores.iter().map(|it| it.2));
            let mut periods = vec![first; 3];
            periods[2][0] -= 1.0;
            for (shares, mut energies) in classes.fit(&periods, 1.0).into_iter().zip(periods) {
                classes.take(&mut energies, shares);
                prop_assert!(energies.iter().all(|left| *left > -1e-12), "{energies:?}");
            }
        }
    }
}
