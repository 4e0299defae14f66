//! Confirms that every blend of a cell's witnesses has a power flow within the network's limits, at every
//! voltage in the band and under any stated forecast error, and bounds its exchange.

mod estimate;
mod exchange;
mod gains;
mod limits;
mod state;
mod sweep;
mod terms;
mod tube;

use std::collections::BTreeMap;

use grid::{Day, Period};

use crate::network::Network;
use crate::numbers::{Disc, Region};
use crate::skeleton::{Skeleton, Star};
use crate::{Cause, Witness};
pub use exchange::Exchange;
use gains::Gains;
use limits::{Effect, Watched};
use state::{Misfits, State};
use sweep::{Deviation, Unit};
use terms::Term;
use tube::Tube;

const MOST_TUBES: usize = 10;

/// One period's witnesses, with their states.
pub struct Blends<'a> {
    day: &'a Day,
    network: &'a Network,
    index: usize,
    period: &'a Period,
    skeleton: &'a Skeleton,
    witnesses: &'a [Witness],
    /// Of each witness that is in a cell, at each end of the band.
    states: BTreeMap<usize, [State; 2]>,
    misfits: Misfits,
}

/// Something for each of the [terms].
#[derive(Clone)]
pub struct ByTerm<T> {
    pub edges: BTreeMap<[usize; 2], [T; 2]>,
    pub vertices: BTreeMap<usize, T>,
    pub errors: BTreeMap<usize, T>,
    pub misfits: T,
}

impl<T> ByTerm<T> {
    pub fn map<U>(&self, mut of: impl FnMut(&T) -> U) -> ByTerm<U> {
        ByTerm {
            edges: self
                .edges
                .iter()
                .map(|(&edge, it)| (edge, it.each_ref().map(&mut of)))
                .collect(),
            vertices: self.vertices.iter().map(|(&k, it)| (k, of(it))).collect(),
            errors: self.errors.iter().map(|(&k, it)| (k, of(it))).collect(),
            misfits: of(&self.misfits),
        }
    }
}

impl<'a> Blends<'a> {
    pub fn new(
        (day, network): (&'a Day, &'a Network),
        (index, period): (usize, &'a Period),
        skeleton: &'a Skeleton,
        witnesses: &'a [Witness],
    ) -> Result<Self, Cause> {
        let (mut states, mut misfits) = (BTreeMap::new(), vec![[0.0; 2]; network.len()]);
        for &k in skeleton.vertices.keys() {
            let [low, high] = [0, 1].map(|end| {
                let mut powers = Vec::from_iter(period.fixed.iter().copied().map(Disc::of));
                powers.resize(network.len(), Disc::ZERO);
                for (device, &output) in day.devices.iter().zip(&witnesses[k].outputs[end]) {
                    powers[device.bus] += output;
                }
                State::new(network, &powers, day.band[end], &mut misfits).ok_or(Cause::NoPowerFlow)
            });
            states.insert(k, [low?, high?]);
        }
        Ok(Self {
            day,
            network,
            index,
            period,
            skeleton,
            witnesses,
            states,
            misfits,
        })
    }

    /// Widens the tube from nothing until it holds all the deviations that its own gains give, and judges those.
    pub fn confirm(&self, needs_drift: bool) -> Result<Exchange, Cause> {
        let mut tube = Tube::none(self.network.len());
        for _ in 0..MOST_TUBES {
            let between = self.gains(self.states.keys(), [&tube; 2]);
            let unit = Unit::new(self.network, &between).ok_or(Cause::NearCollapse)?;
            let watched = self.watched(&tube);
            let (effects, reached) = self.follow((&tube, &unit), &watched);
            if !tube.holds(&reached) {
                tube = reached.grown();
                continue;
            }

            if let Some(limit) = self.broken(&watched, &effects) {
                return Err(Cause::Limit(self.day.network.describe(limit)));
            }
            let drawn = |ends: &[State; 2]| {
                let own = |&busbar: &usize| ends.each_ref().map(|it| Disc::of(it.f[busbar]).into());
                self.network.busbars.iter().map(own).collect()
            };
            let drifting = self.skeleton.vertices.iter().filter(|_| needs_drift);
            return Ok(Exchange {
                base_mva: self.day.network.base_mva,
                states: self
                    .states
                    .iter()
                    .map(|(&k, ends)| (k, drawn(ends)))
                    .collect(),
                terms: effects.map(|it| it.busbars.clone()),
                drifts: drifting
                    .map(|(&k, star)| self.drift(k, star, (&tube, &unit)))
                    .collect(),
            });
        }
        Err(Cause::NearCollapse)
    }

    /// Each term's effect, and how far all of them together can take a state from its blend.
    fn follow(&self, (tube, unit): (&Tube, &Unit), watched: &Watched) -> (ByTerm<Effect>, Tube) {
        let (network, blend) = (self.network, &Tube::none(self.network.len()));
        let follow = |gains: &Gains, term: &Term, reached: &mut Tube| {
            let y = Deviation::of(network, (gains, unit), term);
            reached.include(&y);
            watched.effect(network, &y)
        };
        let [mut by_misfits, mut by_vertices, mut by_errors, mut by_edges] =
            [blend; 4].map(Tube::clone);
        let gains = self.gains(self.states.keys(), [blend, tube]);
        let mut effects = ByTerm {
            misfits: follow(&gains, &self.misfit_term(), &mut by_misfits),
            vertices: BTreeMap::new(),
            errors: BTreeMap::new(),
            edges: BTreeMap::new(),
        };
        for (&k, star) in &self.skeleton.vertices {
            let gains = self.gains(star, [blend, tube]);
            let term = self.vertex_term(k, &gains.ranges);
            effects
                .vertices
                .insert(k, follow(&gains, &term, &mut by_vertices));
            effects
                .errors
                .insert(k, follow(&gains, &self.error_term(k), &mut by_errors));
        }
        for (&edge, star) in &self.skeleton.edges {
            let gains = self.gains(star, [blend, tube]);
            let terms = self.edge_terms(edge, &gains.ranges);
            effects
                .edges
                .insert(edge, terms.map(|term| follow(&gains, &term, &mut by_edges)));
        }
        let reached = by_misfits.plus(1.0, &by_vertices).plus(1.0, &by_errors);
        (effects, reached.plus(0.5, &by_edges))
    }

    /// A blend's solutions with and without forecast error are two states of the tube.
    fn drift(&self, k: usize, star: &Star, (tube, unit): (&Tube, &Unit)) -> Vec<Region> {
        let y = Deviation::of(
            self.network,
            (&self.gains(star, [tube; 2]), unit),
            &self.error_term(k),
        );
        self.network
            .busbars
            .iter()
            .map(|&busbar| y.f[busbar])
            .collect()
    }

    fn gains<'b>(&self, star: impl IntoIterator<Item = &'b usize>, tubes: [&Tube; 2]) -> Gains {
        let states = Vec::from_iter(star.into_iter().map(|k| &self.states[k]));
        Gains::new(self.network, &states, tubes)
    }
}
