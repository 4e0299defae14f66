//! The limits on a busbar's whole current that its transformers' stand-ins don't already keep:
//! the ends and the steps of the taps, and the ratings under the current that circulates between unlike ratios.

use super::chain::{Chain, Disc};
use super::feeds::Feed;
use super::travel::{Swing, Travel, gapless, tap_range};
use super::{MOST_DROP, Regulation};
use crate::Complex;

/// A disc counts as within another that it passes by this share of its radius.
const ROUNDING: f64 = 1e-9;
/// A longer range of taps is judged at this many positions, evenly spaced.
const MOST_POSITIONS: f64 = 128.0;
/// About the most reactive power that the network behind a busbar loses at its rating, as a share of that.
const LOSS_SHARE: f64 = 0.1;
/// The last tap leaves room for a busbar to draw this share of its rating more at the bottom of the band than at the top.
const SPARE_SHARE: f64 = 0.025;

/// One or two discs that the current into a busbar must keep.
pub(super) struct Guard {
    pub name: String,
    pub discs: [Option<Disc>; 2],
    pub is_rating: bool,
}

/// Transformers in parallel, at one position of their taps.
pub(super) struct Bank {
    chains: Vec<Chain>,
    /// With a current i into the busbar in all, the high side has `a v + b i`.
    pub a: Complex,
    pub b: Complex,
}

impl Bank {
    fn new(chains: Vec<Chain>) -> Self {
        let b = chains.iter().map(|it| it.b.inv()).sum::<Complex>().inv();
        let a = b * chains.iter().map(|it| it.a / it.b).sum::<Complex>();
        Self { chains, a, b }
    }

    /// One transformer's limit, as a limit on the whole current.
    fn on_whole(&self, member: usize, disc: Disc) -> Disc {
        let Chain { a, b, .. } = self.chains[member];
        disc.through(self.b / b, (self.a - a) / b)
    }
}

/// The positions of taps that move in step, from the lowest ratio up: level with each other, and as
/// far apart as they were saved. There are none unless the file gives every transformer's taps.
fn runs(feeds: &[&Feed]) -> Option<Vec<Vec<Bank>>> {
    let taps: Vec<_> = feeds.iter().map(|it| it.taps).collect::<Option<_>>()?;
    let run = |offsets: Vec<f64>| {
        let ends = |end: usize| {
            taps.iter()
                .zip(&offsets)
                .map(move |(it, by)| it.range[end] - by)
        };
        let (first, last) = (ends(0).reduce(f64::max)?, ends(1).reduce(f64::min)?);
        let steps = (last - first).ceil().min(MOST_POSITIONS);
        let bank = |step: usize| {
            let position = first + (last - first) * step as f64 / steps.max(1.0);
            let chains = feeds.iter().zip(&offsets);
            Bank::new(chains.map(|(it, by)| it.at(position + by)).collect())
        };
        (first <= last).then(|| (0..=steps as usize).map(bank).collect())
    };
    let saved = taps.iter().map(|it| it.saved - taps[0].saved).collect();
    let runs = [vec![0.0; taps.len()], saved].into_iter().filter_map(run);
    Some(runs.collect::<Vec<_>>()).filter(|it| !it.is_empty())
}

/// Whether a run has every position. A longer range has more between them.
fn is_whole(run: &[Bank]) -> bool {
    run.len() as f64 <= MOST_POSITIONS
}

/// Two discs whose common part lies within all of `discs`. A blend of two discs holds their common
/// part, so the two that are furthest apart are shrunk until a blend fits in each of the others.
fn lens(discs: &[Disc], voltage: f64) -> Option<[Disc; 2]> {
    let furthest = |from: Disc| {
        let gap = |it: &Disc| (it.shunt - from.shunt).norm();
        discs
            .iter()
            .copied()
            .max_by(|a, b| gap(a).total_cmp(&gap(b)))
    };
    let one = furthest(*discs.first()?)?;
    let other = furthest(one)?;
    let excess = |disc: &Disc| {
        let along = ((disc.shunt - one.shunt) / (other.shunt - one.shunt)).re;
        let weight = if along.is_nan() {
            0.0
        } else {
            along.clamp(0.0, 1.0)
        };
        let blend = Disc {
            shunt: one.shunt + weight * (other.shunt - one.shunt),
            radius: one.radius + weight * (other.radius - one.radius),
        };
        blend.past(*disc, voltage)
    };
    let excess = discs.iter().map(excess).fold(0.0, f64::max);
    Some([one, other].map(|it| Disc {
        radius: it.radius - excess,
        ..it
    }))
}

/// The positions of a run at which some current up to `most` leaves the busbar in the band, and
/// one more on each side.
fn usable<'a>(run: &'a [Bank], regulation: &Regulation, most: f64) -> &'a [Bank] {
    let ([lowest, highest], [bottom, top]) = (regulation.supply, regulation.band);
    let first = (run.iter()).position(|it| it.a.norm() * top + it.b.norm() * most >= lowest);
    let last = (run.iter()).rposition(|it| it.a.norm() * bottom - it.b.norm() * most <= highest);
    let first = first.unwrap_or(run.len()).saturating_sub(1);
    let last = last.map_or(0, |it| it + 1).clamp(first, run.len() - 1);
    &run[first..=last]
}

/// Whole currents that hold all those which keep a bank's stated ratings.
pub(super) struct Allowed {
    ratings: Vec<Vec<Disc>>,
    voltage: f64,
}

impl Allowed {
    /// No such current makes `|i + shunt v|` larger.
    pub fn radius(&self, shunt: Complex) -> f64 {
        let centre = Disc { shunt, radius: 0.0 };
        let reach = |discs: &Vec<Disc>| {
            let reaches = discs.iter().map(|it| it.past(centre, self.voltage));
            reaches.fold(0.0, f64::max)
        };
        self.ratings.iter().map(reach).fold(f64::INFINITY, f64::min)
    }
}

/// A bank's transformers at each position of their taps.
pub(super) struct Positions<'a> {
    feeds: &'a [&'a Feed],
    regulation: &'a Regulation,
    runs: Vec<Vec<Bank>>,
    saved: Bank,
    /// The most whole current.
    most: f64,
    swing: Swing,
}

impl<'a> Positions<'a> {
    pub fn new(feeds: &'a [&'a Feed], regulation: &'a Regulation) -> Self {
        let rated = |feed: &&Feed| {
            let ends = feed
                .taps
                .iter()
                .flat_map(|it| it.range)
                .map(|it| feed.at(it));
            let reach = |chain: Chain| {
                let [high, low] = feed.discs(&chain, regulation);
                low.radius.min(high.reach(regulation.band[1]))
            };
            ends.chain([feed.chain]).map(reach).fold(0.0, f64::max)
        };
        Self {
            feeds,
            regulation,
            runs: runs(feeds).unwrap_or_default(),
            saved: Bank::new(feeds.iter().map(|it| it.chain).collect()),
            most: feeds.iter().map(rated).sum(),
            swing: Swing::default(),
        }
    }

    /// Leaves room in each step for what fixed outputs swing across the band: the losses, and the
    /// power of the shunts' `susceptance`. It is an estimate, since [`Travel`] judges the outputs.
    pub fn allow_for_swing(&mut self, susceptance: f64) {
        let ([bottom, top], impedance) =
            (self.regulation.band, (self.saved.b / self.saved.a).norm());
        let drop = impedance * (top * top - bottom * bottom);
        self.swing = Swing {
            fixed: drop * susceptance.max(0.0),
            per_square: drop * LOSS_SHARE / self.most.min(MOST_DROP / impedance),
        };
    }

    /// The voltage to which the last tap must lift the busbar, while that draws what it does at the top of the band.
    /// The bottom would do if it drew the same there. `None` unless [`Travel`] judges what it does draw.
    pub fn least_lift(&self) -> Option<f64> {
        let impedance = (self.saved.b / self.saved.a).norm();
        let current = self.most.min(MOST_DROP / impedance);
        let swing = self.swing.fixed + self.swing.per_square * current * current;
        (self.runs.iter().all(|it| is_whole(it)))
            .then(|| self.regulation.band[0] + swing + SPARE_SHARE * impedance * current)
    }

    pub fn travel(&self, is_shared: bool) -> Travel {
        let runs = self.runs.iter().filter(|it| is_whole(it));
        Travel {
            name: self.step_name(),
            is_shared,
            supply: self.regulation.supply,
            runs: runs
                .map(|run| run.iter().map(|it| [it.a, it.b]).collect())
                .collect(),
        }
    }

    fn step_name(&self) -> String {
        format!("the tap step of {}", self.feeds[0].name)
    }

    /// Those that the taps can have.
    fn banks(&self) -> impl Iterator<Item = &Bank> {
        let moved = self
            .runs
            .iter()
            .flat_map(|run| usable(run, self.regulation, self.most));
        moved.chain(self.runs.is_empty().then_some(&self.saved))
    }

    /// The most that one step moves the idle busbar, if it could then be on either side of the band.
    pub fn step_past_the_band(&self) -> Option<f64> {
        let ([lowest, highest], [bottom, top]) = (self.regulation.supply, self.regulation.band);
        let in_use = |run: &[Bank]| {
            let is_whole = is_whole(run);
            let pairs = run.windows(2).map(|it| [it[0].a.norm(), it[1].a.norm()]);
            let pairs = pairs
                .filter(move |it| is_whole && it[1] * top >= lowest && it[0] * bottom <= highest);
            pairs
                .map(|[lower, higher]| (bottom + self.swing.fixed) * higher / lower - bottom)
                .fold(0.0, f64::max)
        };
        let step = self.runs.iter().map(|run| in_use(run)).fold(0.0, f64::max);
        (step > top - bottom + ROUNDING).then_some(step)
    }

    /// Each stand-in's share of the whole current.
    pub fn shares(&self) -> impl Iterator<Item = Complex> {
        let admittances = self.feeds.iter().map(|it| it.chain.impedance().inv());
        let whole: Complex = admittances.clone().sum();
        admittances.map(move |it| it / whole)
    }

    /// The limits that the stand-ins put on the whole current, if they share it alone.
    pub fn kept_by_stand_ins(&self) -> Vec<Disc> {
        let discs = self
            .feeds
            .iter()
            .zip(self.shares())
            .flat_map(|(feed, share)| {
                (feed.discs(&feed.chain, self.regulation))
                    .map(|it| it.through(share, Complex::ZERO))
            });
        discs.collect()
    }

    /// For each rating, the discs of whole current that it allows: one for each position of the taps.
    pub fn allowed(&self) -> Allowed {
        let ratings = self.feeds.iter().enumerate().flat_map(|(member, feed)| {
            let discs = |bank: &Bank| {
                (feed.outer_discs(&bank.chains[member], self.regulation))
                    .map(|it| bank.on_whole(member, it))
            };
            let discs = Vec::from_iter(self.banks().map(discs));
            [0, 1].map(|side| discs.iter().map(|it| it[side]).collect())
        });
        Allowed {
            ratings: ratings.collect(),
            voltage: self.regulation.band[1],
        }
    }

    /// The most by which the current of the `chosen` transformers differs from their stand-ins' share.
    pub fn stray(&self, chosen: &[bool]) -> f64 {
        let stray = |bank: &Bank| {
            let members = bank
                .chains
                .iter()
                .zip(self.shares())
                .zip(chosen)
                .filter(|it| *it.1);
            let parts =
                members.map(|((it, share), _)| [bank.b / it.b - share, (bank.a - it.a) / it.b]);
            let [share, offset] = parts.fold([Complex::ZERO; 2], |a, b| [a[0] + b[0], a[1] + b[1]]);
            let unshared = if share.norm() < ROUNDING {
                0.0
            } else {
                share.norm() * self.most
            };
            unshared + offset.norm() * self.regulation.band[1]
        };
        self.banks().map(stray).fold(0.0, f64::max)
    }

    /// What the whole current must keep, beyond what is `kept` already. The taps must be able to
    /// lift the busbar to `lifted`.
    pub fn guards(&self, mut kept: Vec<Disc>, lifted: f64) -> Vec<Guard> {
        let (feeds, regulation, top) = (self.feeds, self.regulation, self.regulation.band[1]);
        let mut guards = Vec::new();
        let mut add = |name: String, discs: [Disc; 2], is_rating: bool| {
            let discs = discs.map(|disc| {
                let is_within = |it: &Disc| it.past(disc, top) <= ROUNDING * disc.radius;
                let is_new = !kept.iter().any(is_within);
                kept.extend(is_new.then_some(disc));
                is_new.then_some(disc)
            });
            if discs.iter().any(Option::is_some) {
                guards.push(Guard {
                    name,
                    discs,
                    is_rating,
                });
            }
        };
        for run in &self.runs {
            let name = format!("the tap range of {}", feeds[0].name);
            add(name, tap_range(run, regulation, lifted), false);
        }
        for (member, feed) in feeds.iter().enumerate() {
            for side in (0..2).filter(|&side| feed.limits[side].is_finite()) {
                let disc = |bank: &Bank| {
                    bank.on_whole(member, feed.discs(&bank.chains[member], regulation)[side])
                };
                let discs: Vec<Disc> = self.banks().map(disc).collect();
                // One that is no number has no room, and is passed on to be refused.
                let broken = discs.iter().find(|it| it.radius.is_nan());
                if let Some(pair) = broken.map(|&it| [it; 2]).or_else(|| lens(&discs, top)) {
                    add(format!("{} across its taps", feed.name), pair, true);
                }
            }
        }
        for run in self.runs.iter().filter(|it| is_whole(it)) {
            let name = self.step_name();
            let (part, steps) = gapless(run, regulation, lifted, self.swing);
            add(name.clone(), tap_range(part, regulation, lifted), false);
            for pair in steps.chunks(2) {
                add(name.clone(), [pair[0], pair[pair.len() - 1]], false);
            }
        }
        guards
    }
}
