//! What the links let a witness do with each store. `docs/internals/energy.md` has the theorem, in these symbols.
//!
//! On each side, a store's reserve M must not be negative. A witness at level z may then take u ≤ π + z(kM + Σ G κ) from
//! that side, and pole r may take u ≤ π - Σ G ρ_r.

use grid::{PERIOD_HOURS, Store};

use crate::links::{Account, Entry};
use crate::numbers::{Interval, min, most};
use crate::{Claim, Refused};

/// How far a store may pass an energy limit, in per-unit hours, since baselines run right up to those.
const ROUNDING: f64 = 1e-9;
/// And by this share of its greatest energy, since sums over a long day round in proportion to that.
const ROUNDING_SHARE: f64 = 1e-11;
/// And by how much more with each period, so that a store on its baseline has a range to be in.
const LEAST_PLAY: f64 = 1e-12;

/// What a witness stands for in the summary's columns.
#[derive(Clone, Copy)]
pub enum Role {
    Level(f64),
    Pole(usize),
}

pub struct Energy<'a> {
    claim: &'a Claim<'a>,
    /// By period and side.
    entries: Vec<[Entry; 2]>,
    /// G, by store and class: its energy for each MWh of the class's.
    shares: Vec<Vec<f64>>,
    /// M, by store, side and period.
    reserves: Vec<[Vec<f64>; 2]>,
}

impl<'a> Energy<'a> {
    pub fn new(claim: &'a Claim, entries: Vec<[Entry; 2]>) -> Result<Self, Refused> {
        let (day, count) = (claim.day, claim.day.stores.len());
        let fits = |list: &Vec<f64>| list.len() == count && list.iter().all(|it| it.is_finite());
        let are_energies = |list: &Vec<f64>| fits(list) && list.iter().all(|&it| it >= 0.0);
        if !(claim.baselines.len() == day.periods
            && claim.baselines.iter().all(fits)
            && claim.patterns.len() == entries[0][0].accounts.len()
            && claim.patterns.iter().all(are_energies)
            && (claim.play.is_empty() || are_energies(&claim.play)))
        {
            return Err(Refused::malformed(
                "its baselines or classes are of other stores",
            ));
        }
        // Any shares that aren't negative will do, so their rounding doesn't count.
        let size = |pattern: &Vec<f64>| pattern.iter().sum::<f64>() * day.network.base_mva;
        let classes = Vec::from_iter(claim.patterns.iter().map(|it| (it, size(it))));
        let shares = |store: usize| {
            classes
                .iter()
                .map(|(pattern, size)| pattern[store] / size)
                .collect()
        };
        let shares = (0..count).map(shares).collect();
        let mut energy = Self {
            claim,
            entries,
            shares,
            reserves: Vec::new(),
        };
        for (index, store) in day.stores.iter().enumerate() {
            let reserves = [0, 1].map(|side| energy.reserves(index, side));
            if !reserves.iter().all(|it| it[0] >= 0.0) {
                return Err(Refused::Energy(day.devices[store.device].id.clone()));
            }
            energy.reserves.push(reserves);
        }
        Ok(energy)
    }

    /// For each period, the least headroom that the baseline, the play and the grants leave from then on.
    fn reserves(&self, index: usize, side: usize) -> Vec<f64> {
        let store = &self.claim.day.stores[index];
        let (mut energy, mut granted) = (Interval::of(store.energy), Interval::ZERO);
        let limits = store.energy_min.iter().chain(&store.energy_max);
        let slack = ROUNDING + ROUNDING_SHARE * most(limits.map(|it| it.abs()));
        let mut reserves = Vec::new();
        for (t, (baselines, entries)) in self.claim.baselines.iter().zip(&self.entries).enumerate()
        {
            energy = energy - slope(store, baselines[index]) * baselines[index];
            granted = granted + self.play(index) + self.part(index, &entries[side], |it| it.b);
            let headroom = [energy - store.energy_min[t], -energy + store.energy_max[t]][side];
            reserves.push((headroom - granted + slack).low);
        }
        for t in (1..reserves.len()).rev() {
            reserves[t - 1] = min(reserves[t - 1], reserves[t]);
        }
        reserves
    }

    /// The least and the most output that a store may have in a witness.
    pub fn powers(&self, t: usize, index: usize, role: Role) -> [f64; 2] {
        let [stock, room] = [0, 1].map(|side| {
            let entry = &self.entries[t][side];
            let booked = match role {
                Role::Level(z) => {
                    let own = Interval::of(entry.k) * self.reserves[index][side][t];
                    (own + self.part(index, entry, |it| it.kappa)) * z
                }
                Role::Pole(r) => -self.part(index, entry, |it| it.rho[r]),
            };
            booked + self.play(index) + LEAST_PLAY
        });
        let (store, baseline) = (
            &self.claim.day.stores[index],
            self.claim.baselines[t][index],
        );
        let m = slope(store, baseline);
        // An output p takes m(a - p) from the room, and d(p) - d(a) from the stock.
        let drain = (m * baseline + stock).low;
        [
            (-room / m + baseline).high,
            (Interval::of(drain) / slope(store, drain)).low,
        ]
    }

    /// A store's part of one figure of each class.
    fn part(&self, index: usize, entry: &Entry, figure: impl Fn(&Account) -> f64) -> Interval {
        let classes = self.shares[index].iter().zip(&entry.accounts);
        classes
            .map(|(&share, account)| Interval::of(share) * figure(account))
            .sum()
    }

    fn play(&self, index: usize) -> f64 {
        self.claim.play.get(index).copied().unwrap_or(0.0)
    }
}

/// The slope of d, the energy that an output takes from a store in one period.
fn slope(store: &Store, output: f64) -> Interval {
    match output > 0.0 {
        true => Interval::of(PERIOD_HOURS) / store.efficiency,
        false => Interval::of(PERIOD_HOURS) * store.efficiency,
    }
}
