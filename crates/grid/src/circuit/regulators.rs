//! Turns each tap changer inside the network into a chain of plain branches round one [`Regulator`].
//!
//! `docs/internals/regulators.md` draws the chain, and shows that it keeps the ratings and the ends of the taps.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::{Circuit, Drive, Equipment, Link, Node};
use crate::{Branch, Bus, Complex, Meaning, Reference, Regulator, limits};

/// What a stub drops at its rating, per unit.
const STUB_DROP: f64 = 1e-6;
/// The share of a rating that covers the stubs' losses, and rounding.
const LEFT_OUT: f64 = 2e-5;
/// Half of the usual dead band, for a transformer that gives only its setpoint.
const HALF_BAND: f64 = 0.01;
/// A transformer may drop less than this at its rating, so that a lower ratio always raises the voltage.
const MOST_DROP: f64 = limits::VOLTAGE[0];

/// One of `regulators` in `area.toml`. It adds to what a controller in the network file may do.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StatedRegulator {
    pub branch: Reference,
    /// The dead band of the branch's to bus.
    pub voltage_pu: [f64; 2],
    /// The least and greatest ratio at its from end, and what a step adds to that.
    pub ratio: Option<[f64; 2]>,
    pub step: Option<f64>,
}

impl StatedRegulator {
    pub(crate) fn is_sane(&self) -> bool {
        let [least, most] = limits::VOLTAGE;
        let is_range = |[low, high]: [f64; 2]| least <= low && low <= high && high <= most;
        is_range(self.voltage_pu)
            && match (self.ratio, self.step) {
                (Some(ratio), Some(step)) => is_range(ratio) && (0.0..=0.1).contains(&step),
                (ratio, step) => ratio.is_none() && step.is_none(),
            }
    }
}

/// A transformer, or several that move in step, whose taps hold the voltage at the to end.
#[derive(Clone, Debug)]
pub(crate) struct Tapped {
    branch: Branch,
    motion: Motion,
}

/// All that must be the same for parallel transformers to move in step.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Motion {
    /// The end that the taps are on.
    end: usize,
    /// The least and most that they multiply its rated voltage by, against the branch as it is.
    factors: [f64; 2],
    /// The most that a step changes that by, as a share.
    step: f64,
    /// The voltages at which they rest. With one alone, they take the nearest position.
    band: [f64; 2],
    least_half_band: f64,
    /// As [`super::Hold::shift`].
    shift: [f64; 2],
    tuning: String,
}

impl Link {
    /// What its taps do, if they move and enough is known of that.
    pub fn tapped(
        &self,
        stated: Option<&StatedRegulator>,
        meaning: Meaning,
    ) -> Result<Tapped, &'static str> {
        let mut branch = self.branch.clone();
        if matches!(self.drive, Drive::Still(_)) {
            return Err("its taps are locked, or can't move");
        }
        let (mut end, factors, step) = match (
            stated.and_then(|it| it.ratio.zip(it.step)),
            self.taps,
        ) {
            _ if self.label.id.starts_with("trafo3w") => return Err("it has three windings"),
            (Some((ratio, step)), _) => {
                (0, ratio.map(|it| it / branch.tap.norm()), step / ratio[0])
            }
            (None, Some(taps)) if taps.step.im.abs() <= 1e-9 => {
                let [a, b] = taps.range.map(|it| taps.factor(it).norm());
                (taps.end, [a.min(b), a.max(b)], taps.widest_step())
            }
            (None, Some(_)) => return Err("its taps shift the phase too"),
            (None, None) => {
                return Err(
                    "nothing gives its taps' range: list it in regulators, with its ratio and step",
                );
            }
        };
        let mut band = (stated.map(|it| it.voltage_pu).or(self.hold.voltages))
            .filter(|&[low, high]| {
                limits::VOLTAGE[0] <= low && low <= high && high <= limits::VOLTAGE[1]
            })
            .ok_or("nothing gives the voltage that it holds: list it in regulators")?;
        let mut shift = stated.map_or(self.hold.shift, |_| [0.0; 2]);
        let is_controlled = meaning.listed_controls && matches!(self.drive, Drive::Controlled(_));
        if let (Some(_), Some(own), true) = (stated, self.hold.voltages, is_controlled) {
            // The narrower band hunts more, so it is taken to move over both.
            let low = band[0].min(own[0] + self.hold.shift[0]);
            let high = band[1].max(own[1] + self.hold.shift[1]);
            band = std::cmp::min_by(band, own, |a, b| (a[1] - a[0]).total_cmp(&(b[1] - b[0])));
            shift = [low - band[0], high - band[1]];
        }
        if (stated.is_none() || is_controlled) && self.hold.node == Some(branch.from) {
            (branch, end) = (reversed(branch), 1 - end);
        }
        let is_vague = stated.is_none() && self.drive == Drive::Marked;
        let motion = Motion {
            end,
            factors,
            step,
            band,
            least_half_band: if is_vague { HALF_BAND } else { 0.0 },
            tuning: self.hold.tuning.clone(),
            shift,
        };
        let ratio = branch.tap.norm() * factors[1].max(1.0);
        let most = (ratio * ratio * branch.limits[0]).max(branch.limits[1] / band[0]);
        match branch.impedance.norm() * most < MOST_DROP && self.own_limit.is_none() {
            true if branch.impedance != Complex::ZERO => Ok(Tapped { branch, motion }),
            _ => Err(
                "it needs an impedance, a rating at which that drops under 0.5 pu, and no angle limit",
            ),
        }
    }

    /// Whether the file says that its taps move, and doesn't only show that they could.
    pub fn is_automatic(&self) -> bool {
        self.equipment == Equipment::TapChanger
            && matches!(self.drive, Drive::Marked | Drive::Controlled(_))
    }
}

/// The same two-port, seen from its other end.
pub(super) fn reversed(branch: Branch) -> Branch {
    let turns = branch.tap.norm_sqr();
    Branch {
        from: branch.to,
        to: branch.from,
        impedance: branch.impedance * turns,
        tap: branch.tap.inv(),
        shunts: [branch.shunts[1] / turns, branch.shunts[0] / turns],
        limits: [branch.limits[1], branch.limits[0]],
        name: branch.name,
    }
}

/// One branch for parallel ones of the same ratio, whose limits keep each of theirs. With a
/// `caution` of −1 in place of 1, theirs keep its limits instead.
pub(super) fn joined(members: &[&Branch], caution: f64) -> Branch {
    let impedance = members
        .iter()
        .map(|it| it.impedance.inv())
        .sum::<Complex>()
        .inv();
    let shunts = [0, 1].map(|end| members.iter().map(|it| it.shunts[end]).sum::<Complex>());
    let limit = |end: usize| {
        let whole = members.iter().map(|it| {
            let share = impedance / it.impedance;
            // Its core's current needn't be that share of theirs. No ratio and voltage make this 8 times more.
            (it.limits[end] - 8.0 * caution * (it.shunts[end] - share * shunts[end]).norm())
                / share.norm()
        });
        whole
            .fold(f64::INFINITY, f64::min)
            .max(1.0 / limits::MAGNITUDE)
    };
    Branch {
        name: Vec::from_iter(members.iter().map(|it| &*it.name)).join(" and "),
        impedance,
        shunts,
        limits: [0, 1].map(limit),
        ..members[0].clone()
    }
}

/// What takes the place of the tap changers.
#[derive(Default)]
pub(super) struct Chains {
    /// The number of the first new node.
    pub first: usize,
    pub buses: Vec<Bus>,
    pub branches: Vec<Branch>,
    /// For each of those, the limits that its transformers' own imply.
    pub outer_limits: Vec<[f64; 2]>,
    /// Each with the node that it holds, and its links. It has no branch yet.
    pub regulators: Vec<(usize, Vec<usize>, Regulator)>,
    /// For each of those, how it moves, and what its own load may multiply a step by.
    pub motions: Vec<(Motion, f64)>,
}

impl Circuit {
    /// `leaders` has each node's busbar. Parallel ones that don't move in step stay apart, and so make a loop.
    /// `widenings` has what the rest of the network multiplies each one's step by, once that is known.
    pub(super) fn chains<'a>(
        leaders: &[usize],
        tapped: impl Iterator<Item = &'a (usize, Tapped)>,
        widenings: Option<&[f64]>,
    ) -> Chains {
        let mut banks: BTreeMap<_, Vec<Vec<&(usize, Tapped)>>> = BTreeMap::new();
        for own @ (_, Tapped { branch, motion }) in tapped {
            let between = banks
                .entry([branch.from, branch.to].map(|it| leaders[it]))
                .or_default();
            let is_like =
                |it: &Tapped| it.motion == *motion && (it.branch.tap - branch.tap).norm() < 1e-12;
            match between.iter_mut().find(|it| is_like(&it[0].1)) {
                Some(bank) => bank.push(own),
                None => between.push(vec![own]),
            }
        }
        let mut chains = Chains {
            first: leaders.len(),
            ..Chains::default()
        };
        for bank in banks.into_values().flatten() {
            let members = Vec::from_iter(bank.iter().map(|it| &it.1.branch));
            let (branch, [near, far]) = (joined(&members, 1.0), joined(&members, -1.0).limits);
            let widening = widenings.map_or(1.0, |it| it[chains.regulators.len()]);
            let (held, regulator) = chains.add(branch, &bank[0].1.motion, widening);
            // Only the last has the far end's limit, and an outer limit never tightens a branch's own.
            chains
                .outer_limits
                .resize(chains.branches.len() - 1, [near; 2]);
            chains.outer_limits.push([far; 2]);
            chains
                .regulators
                .push((held, bank.iter().map(|it| it.0).collect(), regulator));
        }
        chains
    }
}

impl Motion {
    /// Where the voltage may stand, if the load can make a step `widening` times larger. Taps whose step
    /// jumps over their band hunt between the positions on either side of it.
    pub(super) fn reach(&self, widening: f64) -> [f64; 2] {
        let ([low, high], step) = (
            self.band,
            self.step * (self.band[1] + self.shift[1]) * widening,
        );
        let half = (step / 2.0).max(self.least_half_band);
        let [low, high] = match low == high {
            true => [low - half, high + half],
            false => [low.min(high - step), high.max(low + step)],
        };
        [low + self.shift[0], high + self.shift[1]]
    }

    /// Where hunting ends, with each step a share of the voltage that it starts from. [`Self::reach`] has a little to spare over this.
    pub(super) fn exact_reach(&self, widening: f64) -> [f64; 2] {
        let ([low, high], step) = (self.band, self.step * widening);
        let shares = match low == high {
            true => [2.0 / (2.0 + step), 2.0 - 2.0 / (2.0 + step)],
            false => [1.0 / (1.0 + step), 1.0 + step],
        };
        [
            (high + self.shift[0]) * shares[0],
            (low + self.shift[1]) * shares[1],
        ]
    }
}

impl Chains {
    /// Goes on from a node through a plain branch, to a new bus with these voltage limits.
    fn extend(
        &mut self,
        from: usize,
        name: &str,
        impedance: Complex,
        limit: f64,
        voltages: [f64; 2],
    ) -> usize {
        let to = self.first + self.buses.len();
        self.buses
            .push(Node::new(format!("{}{name}", Bus::IN_REGULATOR), None, voltages).bus);
        self.join([from, to], name, impedance, limit);
        to
    }

    fn join(&mut self, [from, to]: [usize; 2], name: &str, impedance: Complex, limit: f64) {
        self.branches.push(Branch {
            name: name.to_owned(),
            from,
            to,
            impedance,
            tap: Complex::ONE,
            shunts: [Complex::ZERO; 2],
            limits: [limit; 2],
        });
    }

    fn add(&mut self, own: Branch, motion: &Motion, widening: f64) -> (usize, Regulator) {
        const FREE: [f64; 2] = limits::VOLTAGE;
        let (name, z, [near, far]) = (&own.name, own.impedance, own.shunts);
        let stubs = own.limits.map(|it| Complex::new(0.0, STUB_DROP / it));
        let mut regulator = Regulator {
            branch: 0,
            band: motion.reach(widening),
            idle: Complex::ZERO,
            core: Complex::ZERO,
            doubt: LEFT_OUT * own.limits[1],
        };
        let mut loaded = 1.0;
        let held = if motion.end == 1 {
            let ends = [0, 1].map(|end| regulator.band[end] / motion.factors[1 - end]);
            let inner = self.extend(own.from, name, z, f64::INFINITY, ends);
            let winding = self.branches.last_mut().expect("it was just added");
            (winding.tap, winding.shunts, winding.limits[0]) = (own.tap, own.shunts, own.limits[0]);
            self.extend(inner, name, stubs[1], f64::INFINITY, FREE)
        } else {
            let drop = z.norm() * (own.limits[1] + far.norm() * FREE[1]);
            let band = motion.reach(widening * (motion.band[0] + drop) / (motion.band[0] - drop));
            loaded = (motion.band[0] + drop) / (motion.band[0] - drop);
            regulator.band = band;
            regulator.core = near.conj() * regulator.square();
            regulator.doubt += near.norm() * ((band[1] + drop).powi(2) - regulator.square());

            let mut node = self.extend(own.from, name, stubs[0], own.limits[0], FREE);
            // Each probe has the voltage that one end of the taps would give, at the present current.
            let (gain, mut passed) = (1.0 + z * near, Complex::ZERO);
            for end in 0..2 {
                let (ratio, mut voltages) = (own.tap.norm() * motion.factors[end], FREE);
                voltages[end] = ratio * band[end] / gain.norm();
                let depth = z * (ratio * ratio) / gain;
                // Taps with one position would leave no impedance between the two.
                node = self.extend(
                    node,
                    name,
                    depth - passed + stubs[0],
                    f64::INFINITY,
                    voltages,
                );
                passed = depth;
            }
            node = self.extend(node, name, -passed, f64::INFINITY, FREE);
            let held = self.extend(node, name, z, f64::INFINITY, FREE);
            self.buses[held - self.first].shunt = far;
            held
        };
        self.join([held, own.to], name, stubs[1], own.limits[1]);
        self.motions.push((motion.clone(), loaded));
        (held, regulator)
    }
}
