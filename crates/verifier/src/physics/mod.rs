//! Confirms that every blend of a cell's witnesses has a power flow within the network's limits, at every
//! voltage in the band and under any stated forecast error, and bounds its exchange.

mod couplings;
mod estimate;
mod exchange;
mod gains;
mod limits;
mod outwards;
mod relief;
mod responses;
mod saturation;
mod state;
mod sweep;
mod terms;
#[cfg(test)]
pub mod tests;
mod tube;

use std::collections::{BTreeMap, BTreeSet};

use grid::{Day, Period};

use crate::budget::Tally;
use crate::network::{Network, Part};
use crate::numbers::{Disc, Interval, Region, up};
use crate::skeleton::{Edges, Skeleton, Star};
use crate::{Cause, Setback, Witness};
use estimate::estimate;
pub use exchange::{Exchange, Exchanges};
use gains::Gains;
use limits::{Effect, Watched};
use outwards::Outwards;
use state::{Misfits, State};
pub use sweep::Effort;
use sweep::{Deviation, Sweeper};
use terms::Term;
pub use tube::Tube;

const MOST_TUBES: usize = 30;
/// So many edges are blamed where no tube holds.
const LONGEST: usize = 16;

/// One period's witnesses, with their states.
pub struct Blends<'a> {
    day: &'a Day,
    network: &'a Network,
    index: usize,
    period: &'a Period,
    skeleton: &'a Skeleton,
    witnesses: &'a [Witness],
    /// Its band is the day's, between these shares of the way up.
    shares: [f64; 2],
    /// Of each witness that is in a cell, at each end of the band.
    states: BTreeMap<usize, [State; 2]>,
    misfits: Misfits,
    tally: Tally<'a>,
}

/// Something for each of the [terms].
#[derive(Clone)]
pub struct ByTerm<T> {
    pub edges: BTreeMap<[usize; 2], [T; 2]>,
    pub vertices: BTreeMap<usize, T>,
    pub errors: BTreeMap<usize, [T; 2]>,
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
            errors: self
                .errors
                .iter()
                .map(|(&k, it)| (k, it.each_ref().map(&mut of)))
                .collect(),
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
        shares: [f64; 2],
    ) -> Result<Self, Cause> {
        if (period.responses.iter()).any(|it| network.frames[it.bus] != it.bus) {
            return Err(Cause::Malformed(
                "an injection in a mesh follows its voltage",
            ));
        }
        let tally = skeleton.charge(network.len())?;
        let (states, misfits) = (BTreeMap::new(), vec![[0.0; 2]; network.len()]);
        let mut blends = Self {
            day,
            network,
            index,
            period,
            skeleton,
            witnesses,
            shares,
            states,
            misfits,
            tally,
        };
        for &k in skeleton.vertices.keys() {
            let [low, high] = [0, 1].map(|end| {
                let (mut injected, voltage) = (blends.injected(k, end), blends.voltage(end));
                let state = State::new(
                    network,
                    estimate(network, (&injected, &period.responses), voltage.low),
                );
                let state = state.ok_or(Cause::NoPowerFlow)?;
                for it in &period.responses {
                    injected[it.bus] += responses::flow(network, it, state.squares[it.bus]);
                }
                state.measure(network, (injected, voltage), &mut blends.misfits);
                Ok(state)
            });
            blends.states.insert(k, [low?, high?]);
        }
        Ok(blends)
    }

    /// The flow that each bus injects in a witness at one end of the band, times its twist.
    fn injected(&self, k: usize, end: usize) -> Vec<Disc> {
        let mut powers = Vec::from_iter(self.period.fixed.iter().copied().map(Disc::of));
        powers.resize(self.network.len(), Disc::ZERO);
        for (place, device) in self.day.devices.iter().enumerate() {
            powers[device.bus] += self.output(k, end, place);
        }
        let twists = powers.iter().zip(&self.network.twists);
        twists.map(|(power, &twist)| power.conj() * twist).collect()
    }

    fn output(&self, k: usize, end: usize, device: usize) -> Disc {
        let t = self.shares[end];
        let part = |(&given, &weight): (&usize, &f64)| {
            let [low, high] = &self.witnesses[given].outputs;
            (Disc::of(low[device]) * (1.0 - t) + Disc::of(high[device]) * t) * weight
        };
        self.skeleton.weights[k].iter().map(part).sum()
    }

    fn voltage(&self, end: usize) -> Interval {
        let (t, [low, high]) = (self.shares[end], self.day.band.map(Interval::of));
        low * (1.0 - t) + high * t
    }

    /// Confirms every limit of the network. It tries the `tube` first, and leaves there the one that held.
    pub fn confirm(
        &self,
        needs_drift: bool,
        effort: Effort,
        tube: &mut Tube,
    ) -> Result<Exchange, Setback> {
        let (sweeper, watched, effects) = self.enclose(effort, tube).map_err(|cause| {
            *tube = Tube::default();
            cause.at(self.longest_edges())
        })?;
        let outwards =
            (self.skeleton.is_last_resort).then(|| Outwards::new(self, (tube, &sweeper)));
        self.keeps_limits(&watched, &effects, outwards.as_ref())?;
        let drawn = |ends: &[State; 2]| {
            let own = |&busbar: &usize| ends.each_ref().map(|it| Disc::of(it.f[busbar]).into());
            self.network.busbars.iter().map(own).collect()
        };
        let states = self.states.iter().map(|(&k, ends)| (k, drawn(ends)));
        let drifting = self.skeleton.vertices.iter().filter(|_| needs_drift);
        let drifts = drifting.map(|(&k, star)| self.drift(k, star, (tube, &sweeper)));
        Ok(Exchange {
            base_mva: self.day.network.base_mva,
            states: states.collect(),
            terms: effects.map(|it| it.busbars.clone()),
            drifts: drifts.collect(),
            play_mva: self.play_mva(tube, &sweeper),
        })
    }

    /// Those that change the drops most, and so call for the widest tube.
    fn longest_edges(&self) -> Edges {
        let mut drops = vec![1.0; self.network.len()];
        self.network.busbars.iter().for_each(|&it| drops[it] = 0.0);
        for &part in &self.network.parts {
            if let Part::Branch { bus, z, .. } = part {
                drops[bus] = z.size;
            }
        }
        let mut edges = Vec::from_iter(self.skeleton.edges.keys().map(|&edge| {
            let [one, other] = edge.map(|k| &self.states[&k][0].u);
            let change = |(bus, drop): (usize, &f64)| drop * (one[bus] - other[bus]).norm();
            (drops.iter().enumerate().map(change).sum::<f64>(), edge)
        }));
        edges.sort_by(|a, b| b.0.total_cmp(&a.0));
        edges.iter().take(LONGEST).map(|it| it.1).collect()
    }

    /// Widens the tube until it holds the deviations that its own gains give. The utmost effort then trims it.
    fn enclose(
        &self,
        effort: Effort,
        tube: &mut Tube,
    ) -> Result<(Sweeper<'_>, Watched<'a>, ByTerm<Effect>), Cause> {
        tube.0.resize(self.network.len(), Default::default());
        let mut is_to_trim = effort == Effort::Utmost;
        for _ in 0..MOST_TUBES {
            self.tally.may_go_on()?;
            let between = self.gains(self.states.keys(), [&*tube; 2]);
            let sweeper = Sweeper::new(self.network, &between, effort, &self.tally)
                .ok_or(Cause::NearCollapse)?;
            let watched = self.watched(tube);
            let (effects, reached) =
                self.follow((tube, &sweeper), |y| watched.effect(self.network, &y));
            let reached = self.saturated(tube, reached);
            *tube = match tube.holds(&reached) {
                false => reached.grown([0.25, 0.05][effort as usize]),
                true if std::mem::take(&mut is_to_trim) => reached.grown(1e-3),
                true => return Ok((sweeper, watched, effects)),
            };
        }
        Err(Cause::NearCollapse)
    }

    /// What is `kept` of each term's deviation, and how far all of them together can take a state from its blend.
    fn follow<T>(
        &self,
        within: (&Tube, &Sweeper),
        kept: impl Fn(Deviation) -> T,
    ) -> (ByTerm<T>, Tube) {
        let (found, reached) = self.follow_terms(within, true, kept);
        if !self.period.has_ramps() || within.0.holds(&reached) {
            return (found, reached);
        }
        // Many edges' gaps come to far more than any blend's.
        let gains = self.gains(
            self.states.keys(),
            [&Tube::none(self.network.len()), within.0],
        );
        let mut by_gaps = Tube::none(self.network.len());
        by_gaps.include(
            &within
                .1
                .deviation(&gains, &self.whole_gaps(&gains.ranges), None),
        );
        let (_, without) = self.follow_terms(within, false, drop);
        (found, reached.meet(&without.plus(1.0, &by_gaps)))
    }

    /// The same by the terms alone, which may go without the responses' gaps.
    fn follow_terms<T>(
        &self,
        (tube, sweeper): (&Tube, &Sweeper),
        has_gaps: bool,
        kept: impl Fn(Deviation) -> T,
    ) -> (ByTerm<T>, Tube) {
        let blend = &Tube::none(self.network.len());
        let follow = |gains: &Gains, term: Term| sweeper.deviation(gains, &term, None);
        let keep = |y: Deviation, reached: &mut Tube| {
            reached.include(&y);
            kept(y)
        };
        let [mut by_misfits, mut by_vertices, mut by_edges] = [blend; 3].map(Tube::clone);
        let [mut by_loads, mut by_plants] = [blend; 2].map(Tube::clone);
        let gains = self.gains(self.states.keys(), [blend, tube]);
        let mut found = ByTerm {
            misfits: keep(follow(&gains, self.misfit_term()), &mut by_misfits),
            vertices: BTreeMap::new(),
            errors: BTreeMap::new(),
            edges: BTreeMap::new(),
        };
        let Skeleton {
            vertices, edges, ..
        } = self.skeleton;
        for star in BTreeSet::from_iter(vertices.values().chain(edges.values())) {
            let gains = self.gains(star, [blend, tube]);
            for (&k, _) in vertices.iter().filter(|it| it.1 == star) {
                let mut term = self.vertex_term(k, &gains.ranges);
                if has_gaps {
                    self.add_own_gaps(&self.states[&k], &gains.ranges, &mut term);
                }
                let y = follow(&gains, term);
                found.vertices.insert(k, keep(y, &mut by_vertices));
                let [loads, plants] = self.error_terms(k).map(|term| follow(&gains, term));
                let both = [keep(loads, &mut by_loads), keep(plants, &mut by_plants)];
                found.errors.insert(k, both);
            }
            for (&edge, _) in edges.iter().filter(|it| it.1 == star) {
                let mut terms = self.edge_terms(edge, &gains.ranges);
                if has_gaps {
                    self.add_gaps(edge.map(|k| &self.states[&k]), &gains.ranges, &mut terms);
                }
                let [low, high] = terms;
                let low = follow(&gains, low);
                let high = sweeper.deviation(&gains, &high, Some(&low));
                let ends = [low, high].map(|y| keep(y, &mut by_edges));
                found.edges.insert(edge, ends);
            }
        }
        // The edges' weights sum to less than ½, and those of each other kind to at most 1.
        let by_errors = by_loads.plus(1.0, &by_plants);
        let reached = by_misfits.plus(1.0, &by_vertices).plus(1.0, &by_errors);
        (found, reached.plus(0.5, &by_edges))
    }

    /// A blend's solutions with and without forecast error are two states of the tube.
    fn drift(&self, k: usize, star: &Star, (tube, sweeper): (&Tube, &Sweeper)) -> Vec<Region> {
        let gains = self.gains(star, [tube; 2]);
        let [loads, plants] = (self.error_terms(k)).map(|it| sweeper.deviation(&gains, &it, None));
        let busbars = self.network.busbars.iter();
        busbars.map(|&it| loads.f[it] + plants.f[it]).collect()
    }

    /// So are those with the regulators in the middles of their bands, and anywhere else.
    fn play_mva(&self, tube: &Tube, sweeper: &Sweeper) -> Vec<f64> {
        if !self.day.network.has_play() {
            return vec![0.0; self.network.busbars.len()];
        }
        let gains = self.gains(self.states.keys(), [tube; 2]);
        let y = sweeper.deviation(&gains, &self.play_term(), None);
        let size = |&busbar: &usize| up(y.f[busbar].size() * self.day.network.base_mva);
        self.network.busbars.iter().map(size).collect()
    }

    fn gains<'b>(&self, star: impl IntoIterator<Item = &'b usize>, tubes: [&Tube; 2]) -> Gains {
        let states = Vec::from_iter(star.into_iter().map(|k| &self.states[k]));
        let mut gains = Gains::new(self.network, &states, tubes);
        if self.day.responds() {
            let slopes = self.response_slopes(&gains.ranges, tubes);
            gains.couplings = couplings::couplings(self.network, &gains, slopes);
        }
        gains
    }
}
