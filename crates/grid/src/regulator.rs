//! Tap changers inside the network, as the numerics see them. `docs/internals/regulators.md` has the model.

use serde::Serialize;

use crate::{Branch, Bus, Complex, Network};

/// An ideal transformer at the from end of a branch, whose ratio is whatever puts the to bus somewhere in a band.
///
/// That branch has no tap, shunt or limit. It alone feeds a tree, which draws nothing at no load.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Regulator {
    pub branch: usize,
    pub band: [f64; 2],
    /// What the tree's shunts really draw for each unit of the held squared voltage. The held bus's shunt cancels that.
    pub idle: Complex,
    /// About what the transformer's core draws from the from bus.
    pub core: Complex,
    /// The most by which that is off, with all else that the model leaves out.
    pub doubt: f64,
}

impl Regulator {
    /// The squared voltage in the middle of the band, at which exchanges are stated.
    pub fn square(&self) -> f64 {
        (self.band[0] * self.band[0]).midpoint(self.band[1] * self.band[1])
    }

    /// How far the squared voltage may be from that.
    pub fn play(&self) -> f64 {
        self.band[1] * self.band[1] - self.square()
    }
}

impl Bus {
    /// How the name of a bus inside a regulator's chain starts.
    pub(crate) const IN_REGULATOR: &str = "the taps of ";

    pub(crate) fn is_in_regulator(&self) -> bool {
        self.name.starts_with(Self::IN_REGULATOR)
    }
}

impl Network {
    /// The bus that a regulator holds.
    pub fn held_bus(&self, regulator: &Regulator) -> usize {
        self.branches[regulator.branch].to
    }

    /// Whether a branch only stands in for a part of a regulator, whose ratings others keep.
    pub(crate) fn is_in_regulator(&self, branch: &Branch) -> bool {
        [branch.from, branch.to]
            .iter()
            .all(|&it| self.buses[it].is_in_regulator())
    }

    /// For each bus, the nearest regulator that it is behind or held by.
    pub fn regulators_above(&self) -> Vec<Option<&Regulator>> {
        let mut above = vec![None; self.buses.len()];
        for regulator in &self.regulators {
            above[self.held_bus(regulator)] = Some(regulator);
        }
        for branch in &self.branches {
            let (low, high) = (branch.from.min(branch.to), branch.from.max(branch.to));
            above[high] = above[high].or(above[low]);
        }
        above
    }

    /// What the regulators and switched shunts add at their buses: each bus, its injection, and how far that may be off.
    pub fn regulated_powers(&self) -> impl Iterator<Item = (usize, Complex, f64)> {
        let switched = self
            .switched
            .iter()
            .map(|it| (it.bus, Complex::ZERO, it.swing));
        switched.chain(self.regulators.iter().flat_map(|it| {
            let (branch, swing) = (
                &self.branches[it.branch],
                it.idle.norm_sqr().sqrt() * it.play(),
            );
            [
                (branch.from, -it.core, it.doubt),
                (branch.to, -it.idle * it.square(), swing),
            ]
        }))
    }

    /// For each bus of a regulator's chain, the voltages that the real limits leave it, even once the taps have run out.
    pub fn lawful_in_regulators(&self, band: [f64; 2]) -> Vec<Option<[f64; 2]>> {
        let mut ranges = vec![None; self.buses.len()];
        // By bus: its chain's voltages at no load, its greatest current, and the impedance so far.
        let mut paths = vec![([0.0; 2], 0.0, Complex::ZERO); self.buses.len()];
        let own = |bus: usize| {
            if bus == 0 {
                band
            } else {
                [self.buses[bus].v_min, self.buses[bus].v_max]
            }
        };
        for it in self
            .branches
            .iter()
            .take_while(|_| !self.regulators.is_empty())
        {
            let (z, turns) = (it.impedance, it.tap.norm());
            let (bus, path) = match [it.from, it.to].map(|bus| self.buses[bus].is_in_regulator()) {
                [false, false] => continue,
                [false, true] => {
                    let gain = (1.0 + z * it.shunts[0]).norm() / turns;
                    (
                        it.to,
                        (own(it.from).map(|v| v * gain), it.limits[0] * turns, z),
                    )
                }
                [true, true] => (
                    it.to,
                    (paths[it.from].0, paths[it.from].1, paths[it.from].2 + z),
                ),
                // The last stub comes last, so this is what the held bus ends up with.
                [true, false] => (it.from, (own(it.to), it.limits[1], z)),
            };
            let ([low, high], drop) = (path.0, path.1 * path.2.norm());
            (paths[bus], ranges[bus]) = (path, Some([(low - drop).max(1e-3), high + drop]));
        }
        ranges
    }

    /// The first regulator whose branch isn't the only way into a tree.
    pub(crate) fn misplaced_regulator(&self) -> Option<&Regulator> {
        let is_misplaced = |it: &&Regulator| {
            let branch = &self.branches[it.branch];
            branch.to < self.core || branch.to < branch.from
        };
        self.regulators.iter().find(is_misplaced).or_else(|| {
            let ends = Vec::from_iter(self.branches.iter().map(|it| it.from.max(it.to)));
            let (above, mut pairs) = (self.regulators_above(), ends.windows(2));
            pairs.find_map(|it| above[it[0]].filter(|_| it[0] == it[1]))
        })
    }

    /// Moves what each regulator's tree draws at no load from the shunts to its `idle`.
    pub(crate) fn cancel_idle_powers(&mut self) {
        let mut below = Vec::from_iter(self.buses.iter().map(|it| it.shunt));
        let mut regulators = self.regulators.iter_mut().rev().peekable();
        for (index, branch) in self.branches.iter().enumerate().rev() {
            if let Some(regulator) = regulators.next_if(|it| it.branch == index) {
                let drawn = std::mem::take(&mut below[branch.to]);
                self.buses[branch.to].shunt -= drawn;
                regulator.idle += drawn.conj();
            }
            let through = |far: Complex| far / (1.0 + branch.impedance * far);
            let ([near, far], turns) = (branch.shunts, branch.tap.norm_sqr());
            let (parent, drawn) = match branch.from < branch.to {
                true => (
                    branch.from,
                    (near + through(far + below[branch.to])) / turns,
                ),
                false => (branch.to, far + through(near + below[branch.from] * turns)),
            };
            below[parent] += drawn;
        }
    }

    /// Whether its regulators are all that a [`Regulator`] promises.
    pub(crate) fn has_sound_regulators(&self) -> bool {
        let is_plain = |it: &Regulator| {
            let is_bare = |it: &Branch| {
                it.tap == Complex::ONE && it.shunts == [Complex::ZERO; 2] && !it.is_rated()
            };
            self.branches.get(it.branch).is_some_and(is_bare)
                && 0.0 < it.band[0]
                && it.play() >= 0.0
        };
        let draws_nothing = || {
            let mut again = self.clone();
            again.cancel_idle_powers();
            let mut pairs = self.regulators.iter().zip(&again.regulators);
            pairs.all(|(own, again)| 10.0 * (own.idle - again.idle).norm() <= own.doubt)
        };
        self.regulators.is_empty()
            || self.regulators.is_sorted_by(|a, b| a.branch < b.branch)
                && self.regulators.iter().all(is_plain)
                && self.misplaced_regulator().is_none()
                && draws_nothing()
    }
}
